package io.wharf.coordinator.session;

import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.monitoring.Query;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.statement.Results;
import io.wharf.coordinator.statement.SessionContext;
import io.wharf.coordinator.statement.StatementLifecycle;
import io.wharf.coordinator.transaction.Cursor;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.SessionMessages;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.text.DateOrder;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One client's session: passes session commands to {@link SessionCommandRunner}, and all other
 * statements to {@link StatementLifecycle}.
 */
final class Session implements ClientSession, SessionDirectory.Member {
  private final SessionContext context;
  private final TransactionController transactions;
  private final StatementLifecycle statements;
  private final SessionCommandRunner commands;
  private final DeferredUpserts deferred;
  private final SessionActivity activity;
  private final SessionDirectory directory;
  private final SessionMessages.Key key;

  Session(
      SessionContext context,
      StatementLifecycle statements,
      SessionActivity activity,
      SessionDirectory directory,
      SessionMessages.Key key) {
    this.context = context;
    this.transactions = context.transactions();
    this.statements = statements;
    this.commands = new SessionCommandRunner(transactions, context.channel(), context.objects());
    this.deferred = new DeferredUpserts(context.channel());
    this.activity = activity;
    this.directory = directory;
    this.key = key;
  }

  @Override
  public Prepared prepare(Statement statement, String text, List<Type> declaredTypes) {
    requireUsableTransaction(statement);
    if (statement instanceof SessionCommand.DeclareCursor declaration) {
      return new Prepared(
          statement,
          text,
          prepare(declaration.query(), text, declaredTypes).parameterTypes(),
          null,
          false,
          null);
    }
    if (statement instanceof SessionCommand.Fetch fetch && fetch.returnsRows()) {
      return new Prepared(
          statement,
          text,
          List.of(),
          transactions.getCursors().getCursor(fetch.cursorName()).getColumns(),
          false,
          null);
    }
    if (statement instanceof SessionCommand command) {
      return new Prepared(
          statement, text, List.of(), SessionCommandRunner.describe(command), false, null);
    }
    SourceStatement source = new SourceStatement(statement, text, null);
    BoundStatement bound =
        activity.runPreparation(source, () -> statements.describeStatement(source, declaredTypes));
    if (bound == null) {
      return new Prepared(
          statement, text, declaredTypes, null, false, transactions.getSettings().getConventions());
    }
    return new Prepared(
        statement,
        text,
        bound.parameterTypes(),
        bound.resultColumns().isEmpty() && !(bound instanceof BoundStatement.Select)
            ? null
            : bound.resultColumns(),
        bound instanceof BoundStatement.Select,
        transactions.getSettings().getConventions());
  }

  @Override
  public StatementResult execute(Prepared prepared, List<Expression.Constant> parameters) {
    transactions.countPreparedStatement();
    return execute(toSource(prepared), prepared.text(), parameters, prepared.resultColumns());
  }

  @Override
  public boolean canBatchWrites() {
    return FastPath.STATEMENT_BATCH.isEnabled() && transactions.canDeferWrite();
  }

  @Override
  public List<String> executeBatch(Prepared prepared, List<List<Expression.Constant>> executions) {
    if (!FastPath.STATEMENT_BATCH.admits(executions.size())) {
      return List.of();
    }
    requireUsableTransaction(prepared.statement());
    if (!deferred.canAppend(prepared, executions.size())) {
      deferred.runAll(this::runUpserts);
    }
    if (transactions.isExplicit()
        && !transactions.hasSavepoint()
        && transactions.findKeyedTransaction() == null
        && DeferredUpserts.isCandidate(prepared)
        && areUnconditionalUpserts(prepared, executions)
        && deferred.tryAppend(prepared, executions)) {
      return Collections.nCopies(executions.size(), DeferredUpserts.COMMAND_TAG);
    }
    deferred.runAll(this::runUpserts);
    return runBatch(prepared, executions);
  }

  private boolean areUnconditionalUpserts(
      Prepared prepared, List<List<Expression.Constant>> executions) {
    SourceStatement source = toSource(prepared);
    return activity.runPreparation(
        source, () -> statements.areUnconditionalUpserts(source, executions));
  }

  private List<String> runBatch(Prepared prepared, List<List<Expression.Constant>> executions) {
    List<String> commandTags = new ArrayList<>();
    activity
        .runStatement(
            toSource(prepared),
            prepared.text(),
            () -> statements.runBatch(toSource(prepared), executions, commandTags))
        .close();
    return commandTags;
  }

  private void runUpserts(DeferredUpserts.Work work) {
    boolean _ =
        transactions.callRestoringWrites(
            () ->
                context
                    .channel()
                    .callWithWriteMemory(
                        getUserName(),
                        toSource(work.statement()).estimateHeapBytes()
                            + MemoryAccount.estimateBytes(work.executions()),
                        beginWait(),
                        () -> {
                          runValidUpserts(work);
                          return true;
                        }));
  }

  /** The rows were valid when the client got its replies, so a violation is a conflict. */
  private void runValidUpserts(DeferredUpserts.Work work) {
    try {
      runAndCompareCounts(work);
    } catch (WharfException e) {
      if (!e.getSqlState().isDataException() && !e.getSqlState().getCode().startsWith("23")) {
        throw e;
      }
      throw new WharfException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent change has invalidated an earlier upsert of this transaction: "
              + e.getMessage(),
          e);
    }
  }

  /** Throws 40001 unless each upsert has the row count that the client was told. */
  private void runAndCompareCounts(DeferredUpserts.Work work) {
    List<List<Expression.Constant>> remaining = work.executions();
    while (!remaining.isEmpty()) {
      List<String> commandTags = runBatch(work.statement(), remaining);
      if (commandTags.isEmpty()) {
        try (StatementResult result = execute(work.statement(), remaining.getFirst())) {
          commandTags = List.of(result.getCommandTag());
        }
      }
      if (!commandTags.stream().allMatch(DeferredUpserts.COMMAND_TAG::equals)) {
        throw new WharfException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: a concurrent statement has erased a key that an earlier upsert of this transaction sets");
      }
      remaining = remaining.subList(commandTags.size(), remaining.size());
    }
  }

  /** Runs the deferred upserts ahead of {@code next}, unless that undoes them. */
  private void settleDeferredUpserts(Statement next) {
    if (next instanceof SessionCommand.Rollback
        || next instanceof SessionCommand.RollbackToSavepoint) {
      deferred.discardAll();
      return;
    }
    try {
      deferred.runAll(this::runUpserts);
    } catch (RuntimeException e) {
      if (next instanceof SessionCommand.Commit) {
        transactions.rollBack();
      }
      throw e;
    }
  }

  private static SourceStatement toSource(Prepared prepared) {
    return new SourceStatement(prepared.statement(), prepared.text(), prepared.conventions());
  }

  @Override
  public StatementResult execute(SourceStatement statement, String displayedText) {
    return execute(statement, displayedText, List.of(), null);
  }

  private StatementResult execute(
      SourceStatement source,
      String displayedText,
      List<Expression.Constant> parameters,
      @Nullable List<ResultColumn> expectedColumns) {
    requireUsableTransaction(source.statement());
    settleDeferredUpserts(source.statement());
    if (source.statement() instanceof SessionCommand.DeclareCursor declaration) {
      if (!declaration.withHold()) {
        transactions.requireExplicit("DECLARE CURSOR");
      }
      SourceStatement query = new SourceStatement(declaration.query(), source.text(), null);
      transactions
          .getCursors()
          .declareCursor(declaration, () -> execute(query, displayedText, parameters, null));
      detachCancellation();
      return Results.ofTag("DECLARE CURSOR");
    }
    if (source.statement() instanceof SessionCommand.Fetch fetch) {
      Cursor cursor = transactions.getCursors().getCursor(fetch.cursorName());
      if (expectedColumns != null) {
        ResultColumn.requireUnchanged(expectedColumns, cursor.getColumns());
      }
      return cursor.startFetch(fetch, this::detachCancellation);
    }
    if (source.statement() instanceof SessionCommand command) {
      return activity.runCommand(
          source, displayedText, () -> commands.run(command, statements.beginSessionCommand()));
    }
    return activity.runStatement(
        source, displayedText, () -> statements.runStatement(source, parameters, expectedColumns));
  }

  /** A cancel request that arrives between two fetches must not end the cursor's query. */
  private void detachCancellation() {
    Cancellation _ = statements.beginSessionCommand();
  }

  @Override
  public @Nullable List<ResultColumn> findCursorColumns(String name) {
    Cursor cursor = transactions.getCursors().findCursor(name);
    return cursor == null ? null : cursor.getColumns();
  }

  @Override
  public boolean hasRunningCursor() {
    return transactions.getCursors().hasRunningQuery();
  }

  private void requireUsableTransaction(Statement statement) {
    if (SessionCommandRunner.endsFailedTransaction(statement)) {
      return;
    }
    if (transactions.getStatus() == TransactionStatus.FAILED) {
      throw new WharfException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
    transactions.requireAcknowledgedWrites();
  }

  @Override
  public void commitImplicitTransaction() {
    if (!transactions.isExplicit()) {
      activity.commitImplicitTransaction(statements.getCancellation());
    }
  }

  @Override
  public void abortStatement() {
    deferred.discardAll();
    activity.finishUncommitted();
    transactions.abortStatement();
    activity.recordRollback();
  }

  @Override
  public void endSkippedMessages() {
    transactions.endSkippedMessages();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return transactions.getStatus();
  }

  @Override
  public Map<String, String> getReportedSettings() {
    return transactions.getSettings().reportedValues;
  }

  @Override
  public ZoneId getTimeZone() {
    return transactions.getSettings().timeZone;
  }

  @Override
  public DateOrder getDateOrder() {
    return transactions.getSettings().dateOrder;
  }

  @Override
  public Duration getIdleInTransactionTimeout() {
    return transactions.getSettings().idleInTransactionTimeout;
  }

  @Override
  public int getProcessId() {
    return key.processId();
  }

  @Override
  public String getUserName() {
    return context.user().getRole().name();
  }

  @Override
  public Runnable beginWait() {
    return statements.beginSessionCommand()::throwIfRequested;
  }

  @Override
  public void throwIfCanceled() {
    statements.getCancellation().throwIfRequested();
  }

  @Override
  public int getPreparedTextLength(String name) {
    return context.objects().getPreparedTextLength(name);
  }

  @Override
  public int getCancelSecret() {
    return key.cancelSecret();
  }

  @Override
  public String getState() {
    return activity.getState();
  }

  @Override
  public String getApplicationName() {
    return getReportedSettings().getOrDefault("application_name", "");
  }

  @Override
  public void cancel() {
    statements.getCancellation().request();
    context.channel().abortCopyIn();
  }

  @Override
  public boolean cancelStatement(long queryId) {
    Query query = activity.findRunningQuery(queryId);
    if (query == null) {
      return false;
    }
    query.getProgress().cancel();
    if (query.getCommand() == CommandKind.COPY) {
      context.channel().abortCopyIn();
    }
    return true;
  }

  @Override
  public void terminate() {
    WharfException cause =
        new WharfException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    activity.recordTermination(cause);
    context.channel().terminate(cause);
    cancel();
  }

  @Override
  public void close() {
    directory.unregister(key);
    activity.finishUncommitted();
    deferred.discardAll();
    transactions.close();
    activity.endSession();
    context.objects().close();
  }
}
