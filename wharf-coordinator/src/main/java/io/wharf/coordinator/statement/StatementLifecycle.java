package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.access.StatementPrivileges;
import io.wharf.coordinator.catalog.CatalogSources;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.transaction.KeyedTransaction;
import io.wharf.coordinator.transaction.RedoLog;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.transaction.WriteIntent;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.coordinator.workload.AdmissionQueue;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.coordinator.workload.SessionAdmission;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.StoredWrites.Effect;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each of a session's statements through binding, admission and its runner. It owns the
 * statement's cancellation and its admission slot, which the result releases when it is closed or
 * suspended. Confined to the session's thread, except for {@link #getCancellation}.
 */
public final class StatementLifecycle {
  private final SessionContext session;
  private final StatementBinder binder;
  private final SessionAdmission admission;
  private final StatementRunner runner;
  private volatile Cancellation cancellation = new Cancellation(Duration.ZERO);

  public StatementLifecycle(
      SessionContext session,
      CatalogSources catalogSources,
      SessionAdmission admission,
      StatementRunner runner) {
    this.session = session;
    this.binder = new StatementBinder(session, catalogSources);
    this.admission = admission;
    this.runner = runner;
    session.transactions().setCommitPreparation(this::prepareCommit);
    session
        .transactions()
        .setCommitListener(
            transaction -> session.objects().getTemporaryRelations().recordCommit(transaction));
  }

  /** Adds the changes that depend on which relations have which names at the transaction's end. */
  private void prepareCommit(Cancellation commitCancellation) {
    Transaction transaction = session.transactions().getTransaction();
    if (transaction.listChanges().stream().noneMatch(StatementLifecycle::mayChangeName)) {
      return;
    }
    transaction.setCancellationCheck(commitCancellation::throwIfRequested);
    try (MemoryAccount _ = session.objects().getStatementMemory()) {
      runner.prepareCommit(
          transaction,
          () ->
              new StatementScope(
                  binder.createScope(
                      new SourceStatement(new SessionCommand.Commit(), "COMMIT", null),
                      getStartMicroseconds(),
                      session.transactions().beginStatement(true),
                      commitCancellation),
                  List.of(),
                  commitCancellation,
                  false));
    }
    ReplacedTableNotices.listNotices(transaction).forEach(session.channel()::bufferNotice);
  }

  private static boolean mayChangeName(Change change) {
    return change instanceof Change.CreateTable
        || change instanceof Change.AlterTable
        || change instanceof Change.DropTable
        || change instanceof Change.CreateView
        || change instanceof Change.ReplaceView;
  }

  /** Returns the cancellation of the latest statement. */
  public Cancellation getCancellation() {
    return cancellation;
  }

  /**
   * Binds a statement without running it. Returns null for a write of a keyed retry that no longer
   * binds; it has {@code declaredTypes} and no result columns.
   */
  public @Nullable BoundStatement describeStatement(
      SourceStatement source, List<Type> declaredTypes) {
    cancellation =
        new Cancellation(session.getSettings().statementTimeout).limitRunTime(getMaxRunTime());
    session.transactions().getTransaction().setCancellationCheck(cancellation::throwIfRequested);
    try (MemoryAccount _ = session.objects().getStatementMemory()) {
      Supplier<StatementBinder.Bound> binding =
          () -> {
            session.objects().getStatementMemory().close();
            return binder.bindStatement(
                source, declaredTypes, getStartMicroseconds(), cancellation);
          };
      return session
          .transactions()
          .callWithRedo(cancellation, () -> callWithViewMemory(binding))
          .statement();
    } catch (WharfException e) {
      KeyedStatement keyed = KeyedStatement.tryCreate(session, source, List.of());
      if (keyed == null) {
        throw explainFailure(e);
      }
      keyed.handleDescriptionFailure(e, source, declaredTypes);
      return null;
    }
  }

  /** Starts a command that needs no snapshot, and returns its cancellation. */
  public Cancellation beginSessionCommand() {
    binder.resetReadBarrier();
    cancellation = createCancellation();
    return cancellation;
  }

  /**
   * Runs a statement until it has its first rows.
   *
   * @param expectedColumns null unless the client was told the columns before
   */
  public Results runStatement(
      SourceStatement source,
      List<Expression.Constant> parameters,
      @Nullable List<ResultColumn> expectedColumns) {
    Cancellation own = createCancellation();
    cancellation = own;
    long startMicroseconds = getStartMicroseconds();
    session.transactions().getTransaction().setCancellationCheck(own::throwIfRequested);
    KeyedStatement keyed = KeyedStatement.tryCreate(session, source, parameters);
    try {
      Supplier<StatementBinder.Bound> binding =
          () -> bindForExecution(source, parameters, expectedColumns, startMicroseconds);
      Supplier<Results> attempt = () -> bindAndRun(source, binding, parameters, keyed);
      // Other statements can consume input or have effects outside the transaction.
      boolean isRepeatable =
          source.statement() instanceof DataChange
              || source.statement() instanceof Command.ModifyingWith
              || source.statement() instanceof Query
              || source.statement() instanceof Command.Execute;
      Results results =
          isRepeatable ? session.transactions().callWithRedo(cancellation, attempt) : attempt.get();
      // A cancel request between two fetches must not end the query.
      return results
          .onSuspend(
              () -> {
                own.suspend();
                cancellation = createCancellation();
              })
          .onResume(
              () -> {
                own.restartTimeout(session.getSettings().statementTimeout);
                cancellation = own;
              });
    } catch (RuntimeException e) {
      if (keyed != null) {
        // The first run may commit between this write's check of the key and its execution.
        if (!session.transactions().hasChanges() && keyed.transaction().tryBecomeRetry()) {
          return runStatement(source, parameters, expectedColumns);
        }
        keyed.recordFailure(e);
      } else if (e instanceof WharfException failure) {
        throw explainFailure(failure);
      }
      throw e;
    } finally {
      binder.resetReadBarrier();
      session.objects().getStatementMemory().close();
    }
  }

  private Results bindAndRun(
      SourceStatement source,
      Supplier<StatementBinder.Bound> binding,
      List<Expression.Constant> parameters,
      @Nullable KeyedStatement keyed) {
    if (keyed != null) {
      binder.beginUnboundWrite(cancellation);
      Results stored = keyed.tryReplay(() -> callWithViewMemory(binding));
      if (stored != null) {
        return stored;
      }
    }
    return callWithViewMemory(
        () -> {
          StatementBinder.Bound first = binding.get();
          Supplier<Results> execution =
              () -> admitAndRun(first, binding, bound -> runBound(bound, parameters, keyed));
          return isSheddable(first)
              ? admission.runSheddableQuery(source.computeFingerprint(), cancellation, execution)
              : execution.get();
        });
  }

  /**
   * Runs a prefix of the {@code executions} of a prepared write together, and adds their command
   * tags to {@code commandTags}. See {@link BatchRunner}.
   */
  public Results runBatch(
      SourceStatement source,
      List<List<Expression.Constant>> executions,
      List<String> commandTags) {
    cancellation = createCancellation();
    long startMicroseconds = getStartMicroseconds();
    session.transactions().getTransaction().setCancellationCheck(cancellation::throwIfRequested);
    KeyedStatement keyed = KeyedStatement.tryCreate(session, source, executions.getFirst());
    Supplier<StatementBinder.Bound> binding =
        () -> bindForExecution(source, executions.getFirst(), null, startMicroseconds);
    Supplier<Results> attempt =
        () -> {
          if (keyed != null) {
            binder.beginUnboundWrite(cancellation);
            if (keyed.transaction().isRetry()) {
              return Results.ofTag("");
            }
            keyed.beginFirstRun();
          }
          return admitAndRun(
              binding.get(), binding, bound -> runBoundBatch(bound, executions, commandTags));
        };
    try {
      return session.transactions().callWithRedo(cancellation, () -> callWithViewMemory(attempt));
    } catch (RuntimeException e) {
      if (keyed != null) {
        keyed.recordFailure(e);
      }
      throw e;
    } finally {
      binder.resetReadBarrier();
      session.objects().getStatementMemory().close();
    }
  }

  /**
   * See {@link BatchRunner#areUnconditionalUpserts}. Throws the errors of binding {@code source}.
   */
  public boolean areUnconditionalUpserts(
      SourceStatement source, List<List<Expression.Constant>> executions) {
    cancellation = createCancellation();
    long startMicroseconds = getStartMicroseconds();
    session.transactions().getTransaction().setCancellationCheck(cancellation::throwIfRequested);
    Supplier<Boolean> attempt =
        () -> {
          StatementBinder.Bound bound =
              bindForExecution(source, executions.getFirst(), null, startMicroseconds);
          session.transactions().requireWritable("INSERT");
          return callValidated(
              bound,
              List.of(),
              true,
              scope -> new BatchRunner(runner, scope).areUnconditionalUpserts(executions));
        };
    try (MemoryAccount _ = session.objects().getStatementMemory()) {
      return session.transactions().callWithRedo(cancellation, () -> callWithViewMemory(attempt));
    } finally {
      binder.resetReadBarrier();
    }
  }

  private Results runBoundBatch(
      StatementBinder.Bound bound,
      List<List<Expression.Constant>> executions,
      List<String> commandTags) {
    WriteIntent intent = requireNonNull(WriteIntents.describeWrite(bound.statement()));
    session.transactions().beginWrite(intent);
    List<WriteResult> writes = runBatchPrefix(bound, executions);
    for (WriteResult write : writes) {
      KeyedStatement keyed =
          KeyedStatement.tryCreate(
              session, bound.scope().source(), executions.get(commandTags.size()));
      if (keyed != null) {
        keyed.beginFirstRun();
        keyed.recordResult(bound, intent, Results.ofWrite(write));
      }
      session.transactions().countPreparedStatement();
      session.transactions().completeWrite(write);
      reportSnapshot();
      commandTags.add(write.commandTag());
    }
    if (!writes.isEmpty()) {
      auditWrite(bound, intent, writes.getFirst());
      logWrites(bound, executions.subList(0, writes.size()), writes);
    }
    return Results.ofTag("");
  }

  private List<WriteResult> runBatchPrefix(
      StatementBinder.Bound bound, List<List<Expression.Constant>> executions) {
    return callValidated(
        bound, List.of(), true, scope -> new BatchRunner(runner, scope).runPrefix(executions));
  }

  /**
   * Adds the {@code executions} of {@code bound}, which had the results {@code writes}, to the redo
   * log.
   */
  private void logWrites(
      StatementBinder.Bound bound,
      List<List<Expression.Constant>> executions,
      List<WriteResult> writes) {
    RedoLog log = session.transactions().getRedoLog();
    SourceStatement source = bound.scope().source();
    if (!RedoRules.canRunAgain(bound.statement(), session.transactions().isExplicit())) {
      log.discardWrites();
      return;
    }
    long startMicroseconds = bound.scope().startMicroseconds();
    WriteIntent intent = requireNonNull(WriteIntents.describeWrite(bound.statement()));
    SessionObjects.Prepared prepared =
        source.statement() instanceof Command.Execute execute
            ? session.objects().findPrepared(execute.name())
            : null;
    Supplier<List<WriteResult>> redo =
        () -> redoWrites(source, executions, startMicroseconds, intent);
    long retainedBytes = source.estimateHeapBytes() + MemoryAccount.estimateBytes(executions);
    log.addWrite(
        () ->
            writes.equals(
                prepared == null ? redo.get() : session.objects().callWithPrepared(prepared, redo)),
        retainedBytes,
        retainedBytes + (prepared == null ? 0 : prepared.source().estimateHeapBytes()));
  }

  private static BoundStatement getExecutedStatement(StatementBinder.Bound bound) {
    return bound.statement() instanceof BoundStatement.Execute execute
        ? execute.statement()
        : bound.statement();
  }

  /** Returns too few results if the statement's target is no longer that of {@code intent}. */
  private List<WriteResult> redoWrites(
      SourceStatement source,
      List<List<Expression.Constant>> executions,
      long startMicroseconds,
      WriteIntent intent) {
    List<WriteResult> writes = new ArrayList<>();
    while (writes.size() < executions.size()) {
      List<List<Expression.Constant>> remaining =
          executions.subList(writes.size(), executions.size());
      if (!writes.addAll(
          callWithViewMemory(() -> redoPrefix(source, remaining, startMicroseconds, intent)))) {
        break;
      }
    }
    return writes;
  }

  /** Runs at least one of the {@code executions}, unless the target has changed. */
  private List<WriteResult> redoPrefix(
      SourceStatement source,
      List<List<Expression.Constant>> executions,
      long startMicroseconds,
      WriteIntent intent) {
    session.transactions().getTransaction().setCancellationCheck(cancellation::throwIfRequested);
    try (MemoryAccount _ = session.objects().getStatementMemory()) {
      StatementBinder.Bound bound =
          bindForExecution(source, executions.getFirst(), null, startMicroseconds);
      if (!intent.equals(WriteIntents.describeWrite(bound.statement()))) {
        return List.of();
      }
      if (!intent.targetIds().isEmpty()) {
        session.transactions().getTransaction().beginDurableWrite();
      }
      List<WriteResult> writes = runBatchPrefix(bound, executions);
      if (!writes.isEmpty()) {
        return writes;
      }
      try (Results results =
          runValidated(
              bound, Lists.mapAll(executions.getFirst(), Expression.Constant::value), true)) {
        return List.of(requireNonNull(results.getWrite()));
      }
    } finally {
      binder.resetReadBarrier();
    }
  }

  private WharfException explainFailure(WharfException failure) {
    KeyedTransaction keyed = session.transactions().findKeyedTransaction();
    return keyed == null ? failure : keyed.explainFailure(failure);
  }

  private <T> T callWithViewMemory(Supplier<T> statement) {
    return session
        .objects()
        .getViewMemory()
        .callStatement(session.user().getRole().name(), cancellation, statement);
  }

  private Cancellation createCancellation() {
    return new Cancellation(
            session.getSettings().statementTimeout, StatementProgress.getCancellationCheck())
        .limitRunTime(getMaxRunTime());
  }

  private Duration getMaxRunTime() {
    return RoleLimits.getMaxRunTime(session.user().getRole());
  }

  /** A statement that has waited is bound again, because its snapshot is stale. */
  private Results admitAndRun(
      StatementBinder.Bound first,
      Supplier<StatementBinder.Bound> binding,
      Function<StatementBinder.Bound, Results> body) {
    BooleanSupplier isExempt = () -> isAdministrative(first);
    AdmissionQueue.Ticket ticket =
        admission.createTicket(session.user().getRole(), isQuery(first.statement()), cancellation);
    try {
      Results results = null;
      for (boolean isRestart = false; results == null; isRestart = true) {
        try {
          boolean hasWaited = admission.acquireSlot(ticket, isExempt);
          results = body.apply(hasWaited || isRestart ? binding.get() : first);
        } catch (WharfException e) {
          if (!ticket.clearPreemption()) {
            throw e;
          }
        }
      }
      ticket.beginResult(results.getRetainedBytes());
      return results
          .onFetch(() -> admission.acquireSlot(ticket, isExempt))
          .onSuspend(ticket::releaseSlot)
          .onClose(ticket::close)
          .onClose(session.objects().getStatementMemory().detachResultCharges()::release);
    } catch (RuntimeException | Error e) {
      ticket.close();
      throw e;
    }
  }

  /** {@code keyed} is null unless the statement is a write of a transaction with a key. */
  private Results runBound(
      StatementBinder.Bound bound,
      List<Expression.Constant> parameters,
      @Nullable KeyedStatement keyed) {
    TransactionController transactions = session.transactions();
    WriteIntent intent = WriteIntents.describeWrite(bound.statement());
    if (isQuery(bound.statement())) {
      transactions.endBatch();
    }
    if (intent != null) {
      transactions.beginWrite(intent);
    }
    if (intent == null || intent.effect() != Effect.PERMANENT) {
      session
          .history()
          .recordRead(bound.scope().source(), bound.statement(), transactions.getTransaction());
    }
    List<Value> values = parameters.stream().map(Expression.Constant::value).toList();
    // The query that sets the key has none yet, and returns the same row in every run.
    KeyedTransaction keyedTransaction = transactions.findKeyedTransaction();
    Results results = runValidated(bound, values, intent != null);
    if (keyedTransaction != null && results.getColumns() != null) {
      keyedTransaction.recordReturnedRows();
    }
    if (intent != null && transactions.findKeyedTransaction() != null) {
      requireNonNull(keyed, "WriteIntents.findWrite lacks this statement")
          .recordResult(bound, intent, results);
    }
    WriteResult write = results.getWrite();
    if (write != null) {
      transactions.completeWrite(write);
      auditWrite(bound, intent, write);
      logWrites(bound, List.of(parameters), List.of(write));
    } else if (intent != null) {
      transactions.getRedoLog().discardWrites();
    } else if (!bound.isQueryWithoutUserData()) {
      transactions.getRedoLog().recordDependentStatement();
    }
    reportSnapshot();
    return results;
  }

  private void auditWrite(
      StatementBinder.Bound bound, @Nullable WriteIntent intent, WriteResult write) {
    if (intent != null && intent.effect() == Effect.PERMANENT) {
      session
          .history()
          .listWriteEvents(
              bound.scope().source(), write.commandTag(), session.transactions().getTransaction())
          .forEach(session.transactions()::addAuditEvent);
    }
  }

  private void reportSnapshot() {
    if (session.getSettings().isOn(Setting.REPORT_VERSIONS)) {
      session
          .channel()
          .bufferNotice(
              "snapshot " + session.transactions().getTransaction().getSnapshotSequence());
    }
  }

  private Results runValidated(StatementBinder.Bound bound, List<Value> values, boolean isWrite) {
    return callValidated(bound, values, isWrite, scope -> runner.run(scope, bound.statement()));
  }

  /**
   * The binding is recorded first, because the statement may move to a newer snapshot. Statements
   * on roles and privileges are authorized while they run.
   */
  private <T> T callValidated(
      StatementBinder.Bound bound,
      List<Value> values,
      boolean isWrite,
      Function<StatementScope, T> body) {
    Transaction transaction = session.transactions().getTransaction();
    if (mayUseCopiedRows(bound)) {
      session.transactions().validateErasedSources();
    }
    binder.recordBinding(bound.scope(), isWrite);
    if (getExecutedStatement(bound) instanceof BoundStatement.Modify modify
        && modify.kind() == BoundStatement.ModifyKind.UPSERT) {
      session.transactions().getRedoLog().beginUpsert();
    }
    try {
      T results = body.apply(new StatementScope(bound.scope(), values, cancellation, false));
      if (isWrite) {
        transaction.recordCatalogReads(session.user().listAccessReads());
      }
      return results;
    } finally {
      transaction.endStatement();
    }
  }

  /**
   * Returns false only for statements that neither show nor move rows, such as those that publish a
   * dbt model.
   */
  private static boolean mayUseCopiedRows(StatementBinder.Bound bound) {
    return switch (bound.statement()) {
      case BoundStatement.AlterTable _,
          BoundStatement.ChangeAccess _,
          BoundStatement.Comment _,
          BoundStatement.CreateView _,
          BoundStatement.RenameView _,
          BoundStatement.DropTables _,
          BoundStatement.DropViews _,
          BoundStatement.DropIndexes _,
          BoundStatement.DropMaterializedViews _,
          BoundStatement.NoOperation _ ->
          false;
      default -> !bound.isQueryWithoutUserData();
    };
  }

  private StatementBinder.Bound bindForExecution(
      SourceStatement source,
      List<Expression.Constant> parameters,
      @Nullable List<ResultColumn> expectedColumns,
      long startMicroseconds) {
    session.objects().getStatementMemory().close();
    session.transactions().reserveConflictedReads(source, cancellation);
    StatementBinder.Bound bound =
        binder.bindStatement(
            source, Expressions.getTypes(parameters), startMicroseconds, cancellation);
    requireTemporaryRelations(bound.scope());
    BoundStatement statement = bound.statement();
    if (statement.parameterTypes().size() > parameters.size()) {
      throw WharfException.format(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $%d",
          statement.parameterTypes().size());
    }
    if (expectedColumns != null) {
      ResultColumn.requireUnchanged(expectedColumns, statement.resultColumns());
    }
    // Binding has loaded the role's newest limits.
    cancellation.limitRunTime(getMaxRunTime());
    StatementPrivileges.check(statement, session.user().getAuthorizer());
    return bound;
  }

  /** Ends a session whose names may now refer to permanent relations instead of temporary ones. */
  private void requireTemporaryRelations(BindScope scope) {
    String lostName =
        session
            .objects()
            .getTemporaryRelations()
            .findLostName(session.transactions().getTransaction().getBase(), scope.getSearchPath());
    if (lostName != null) {
      WharfException cause =
          WharfException.format(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection, because its temporary relation \"%s\" was dropped outside this session, as when its coordinator leaves the cluster",
              lostName);
      session.channel().terminate(cause);
      throw cause;
    }
  }

  /** As in PostgreSQL, a statement outside BEGIN starts when its transaction does. */
  private long getStartMicroseconds() {
    return session.transactions().isExplicit()
        ? TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis())
        : session.transactions().getEvaluationContext().transactionMicroseconds();
  }

  /** A refusal aborts the transaction, so it must not follow a write. */
  private boolean isSheddable(StatementBinder.Bound bound) {
    return isQuery(bound.statement())
        && session.getSettings().isOn(Setting.LOAD_SHEDDING)
        && !session.transactions().hasWritten()
        && !isAdministrative(bound);
  }

  /** An administrator must be able to find and end an overload, so these are never queued. */
  private boolean isAdministrative(StatementBinder.Bound bound) {
    return session.user().getAuthorizer().role().isAdministrator()
        && (bound.statement() instanceof BoundStatement.SignalSessions
            || bound.statement() instanceof BoundStatement.ChangeAccess
            || bound.readsOnlySystemTables());
  }

  private static boolean isQuery(BoundStatement statement) {
    return statement instanceof BoundStatement.Select
        || (statement instanceof BoundStatement.Execute execute && isQuery(execute.statement()));
  }
}
