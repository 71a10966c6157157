package io.wharf.coordinator.session;

import io.wharf.coordinator.access.StatementPrivileges;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.Snapshot;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One client's session: gives each statement a snapshot, binds it, and passes it to {@link
 * StatementRunner}.
 */
public final class Session implements ClientSession {
  final SessionServices services;
  final String user;
  final SessionUser login;
  final ClientChannel channel;
  final SessionState state;

  /** DISCARD ALL replaces it. */
  String temporarySchemaName;

  /** The rows that the last COPY FROM skipped. */
  List<RejectedRow> rejectedRows = List.of();

  final Map<String, BoundStatement.Prepare> preparedStatements = new HashMap<>();

  private final SessionDirectory.Key key;
  private final SessionWorkload workload;
  private final SessionCommandRunner commands;
  private final SessionActivity activity;
  private volatile Cancellation cancellation = new Cancellation(Duration.ZERO);

  /**
   * Whether the current message arrived before the last proof of freshness was requested, so that
   * the proof holds for it too (P1). Drivers send Parse and Execute together. Null once a statement
   * has executed, because the next one reads the newest snapshot however long that one took.
   */
  private @Nullable BooleanSupplier isMessageProven;

  public Session(
      SessionServices services,
      String user,
      Map<String, String> startupParameters,
      ClientChannel channel) {
    this.services = services;
    this.user = user;
    this.channel = channel;
    this.login = new SessionUser(services.commits(), user);
    this.key = services.sessions().createKey();
    this.state =
        new SessionState(
            services.commits(),
            channel,
            login,
            login.createSettings(startupParameters),
            () -> cancellation.throwIfRequested());
    this.commands = new SessionCommandRunner(state, channel, preparedStatements);
    this.activity =
        new SessionActivity(services.monitoring(), state, channel, key.processId(), user);
    this.workload = new SessionWorkload(this);
    services.sessions().register(key, login.getRole(), workload);
    this.temporarySchemaName = services.temporarySchemas().allocateSchemaName();
  }

  @Override
  public Prepared prepare(Statement statement, String text, List<Type> declaredTypes) {
    requireUsableTransaction(statement);
    if (statement instanceof SessionCommand command) {
      return new Prepared(statement, text, List.of(), SessionCommandRunner.describe(command));
    }
    BoundStatement bound;
    try {
      bound = bindOnAvailableSnapshot(statement, declaredTypes, List.of()).statement();
    } catch (WharfException e) {
      activity.recordFailure(statement, text, e);
      throw e;
    }
    state.endStatement();
    return new Prepared(
        statement,
        text,
        bound.parameterTypes(),
        bound.resultColumns().isEmpty() && !(bound instanceof BoundStatement.Select)
            ? null
            : bound.resultColumns());
  }

  @Override
  public StatementResult execute(Prepared prepared, List<Expression.Constant> parameters) {
    return execute(prepared.statement(), prepared.text(), parameters, prepared.resultColumns());
  }

  @Override
  public StatementResult execute(Statement statement, String text) {
    return execute(statement, text, List.of(), null);
  }

  private StatementResult execute(
      Statement statement,
      String text,
      List<Expression.Constant> parameters,
      @Nullable List<ResultColumn> expectedColumns) {
    requireUsableTransaction(statement);
    cancellation = new Cancellation(state.getSettings().statementTimeout);
    if (statement instanceof SessionCommand command) {
      if (command instanceof SessionCommand.DiscardAll) {
        rejectedRows = List.of();
        services.temporarySchemas().releaseSchemaName(temporarySchemaName);
        temporarySchemaName = services.temporarySchemas().allocateSchemaName();
      }
      isMessageProven = null;
      return activity.runCommand(command, text, () -> commands.run(command));
    }
    Cancellation statementCancellation = cancellation;
    return activity
        .runStatement(statement, text, () -> bindAndRun(statement, parameters, expectedColumns))
        .onResume(
            () -> {
              statementCancellation.restartTimeout();
              cancellation = statementCancellation;
            });
  }

  private Results bindAndRun(
      Statement statement,
      List<Expression.Constant> parameters,
      @Nullable List<ResultColumn> expectedColumns) {
    try {
      ScopedStatement first = bindForExecution(statement, parameters, expectedColumns);
      SessionWorkload.Slot slot =
          workload.admitStatement(() -> isAdministrative(first.statement()), cancellation);
      try {
        ScopedStatement bound =
            slot.hasWaited() ? bindForExecution(statement, parameters, expectedColumns) : first;
        Results results = new StatementRunner(bound.scope()).run(bound.statement());
        state.reportSnapshot();
        return results.onClose(slot.releaseAction());
      } catch (RuntimeException | Error e) {
        slot.releaseAction().run();
        throw e;
      }
    } finally {
      isMessageProven = null;
      state.endStatement();
    }
  }

  /** An administrator must be able to find and end an overload, so these are never queued. */
  private boolean isAdministrative(BoundStatement bound) {
    if (!login.getAuthorizer().role().isAdministrator()) {
      return false;
    }
    List<PlanNode> leaves = new ArrayList<>();
    if (bound instanceof BoundStatement.Select select) {
      collectLeaves(select.query().root(), leaves);
    }
    return bound instanceof BoundStatement.SignalSessions
        || bound instanceof BoundStatement.ChangeAccess
        || (!leaves.isEmpty() && leaves.stream().noneMatch(PlanNode.Scan.class::isInstance));
  }

  private ScopedStatement bindForExecution(
      Statement statement,
      List<Expression.Constant> parameters,
      @Nullable List<ResultColumn> expectedColumns) {
    ScopedStatement bound =
        bindOnAvailableSnapshot(
            statement,
            Expressions.getTypes(parameters),
            parameters.stream().map(Expression.Constant::value).toList());
    if (bound.statement().parameterTypes().size() > parameters.size()) {
      throw WharfException.format(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $%d",
          bound.statement().parameterTypes().size());
    }
    if (expectedColumns != null
        && !getKinds(expectedColumns).equals(getKinds(bound.statement().resultColumns()))) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
    StatementPrivileges.check(bound.statement(), login.getAuthorizer());
    return bound;
  }

  private record ScopedStatement(StatementScope scope, BoundStatement statement) {}

  /**
   * Without a proof of freshness, only a query that reads no current snapshot of a table can be
   * answered.
   */
  private ScopedStatement bindOnAvailableSnapshot(
      Statement statement, List<Type> parameterTypes, List<Value> parameters) {
    Snapshot snapshot;
    WharfException freshnessFailure = null;
    try {
      snapshot = beginFreshStatement();
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW || state.getTransaction().pinsSnapshot()) {
        throw e;
      }
      freshnessFailure = e;
      snapshot = state.beginStatement(false);
    }
    login.beginStatement(snapshot, state, temporarySchemaName);
    StatementScope scope =
        new StatementScope(this, new SnapshotCatalog(services, snapshot), parameters, cancellation);
    try {
      BoundStatement bound = Binder.bind(statement, parameterTypes, scope);
      if (freshnessFailure != null && !readsOnlyExplicitVersions(bound)) {
        throw freshnessFailure;
      }
      return new ScopedStatement(scope, bound);
    } catch (WharfException e) {
      throw freshnessFailure == null ? e : freshnessFailure;
    }
  }

  private Snapshot beginFreshStatement() {
    if (isMessageProven != null && isMessageProven.getAsBoolean()) {
      return state.beginStatement(false);
    }
    BooleanSupplier precedesProof = channel.markReceivedMessages();
    Snapshot snapshot = state.beginStatement(true);
    isMessageProven =
        state.getSettings().get(Setting.READ_MODE).equals("fresh") ? precedesProof : null;
    return snapshot;
  }

  /** A statement that names no table is refused too, so that a driver's health check fails over. */
  private static boolean readsOnlyExplicitVersions(BoundStatement bound) {
    if (!(bound instanceof BoundStatement.Select select)) {
      return false;
    }
    List<PlanNode> leaves = new ArrayList<>();
    collectLeaves(select.query().root(), leaves);
    return !leaves.isEmpty()
        && leaves.stream()
            .allMatch(
                leaf ->
                    leaf instanceof PlanNode.Scan scan
                        && !(scan.version() instanceof ScanVersion.Current));
  }

  private static void collectLeaves(PlanNode root, List<PlanNode> leaves) {
    PlanNodes.visitAll(
        root,
        node -> {
          if (node instanceof PlanNode.Scan || node instanceof PlanNode.ExternalInput) {
            leaves.add(node);
          }
          PlanNodes.getExpressions(node)
              .forEach(expression -> collectSubqueryLeaves(expression, leaves));
        });
  }

  private static void collectSubqueryLeaves(Expression expression, List<PlanNode> leaves) {
    if (expression instanceof Expression.Subquery subquery) {
      collectLeaves(subquery.plan(), leaves);
    }
    Expressions.getChildren(expression).forEach(child -> collectSubqueryLeaves(child, leaves));
  }

  private static List<TypeKind> getKinds(List<ResultColumn> columns) {
    return columns.stream().map(column -> column.type().kind()).toList();
  }

  private void requireUsableTransaction(Statement statement) {
    if (state.getStatus() == TransactionStatus.FAILED
        && !SessionCommandRunner.endsFailedTransaction(statement)) {
      throw new WharfException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  @Override
  public void commitImplicitTransaction() {
    if (!state.isExplicit()) {
      activity.commitImplicitTransaction();
    }
  }

  @Override
  public void abortStatement() {
    activity.finishUncommitted();
    state.abort();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return state.getStatus();
  }

  @Override
  public Map<String, String> getReportedSettings() {
    return state.getSettings().reportedValues;
  }

  @Override
  public ZoneId getTimeZone() {
    return state.getSettings().timeZone;
  }

  @Override
  public int getProcessId() {
    return key.processId();
  }

  @Override
  public int getCancelSecret() {
    return key.cancelSecret();
  }

  @Override
  public void cancel() {
    cancellation.request();
    channel.abortCopyIn();
  }

  @Override
  public void close() {
    services.sessions().unregister(key);
    activity.finishUncommitted();
    state.rollBack();
    services.temporarySchemas().releaseSchemaName(temporarySchemaName);
  }
}
