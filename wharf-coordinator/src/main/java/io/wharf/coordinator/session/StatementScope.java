package io.wharf.coordinator.session;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.system.SessionView;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.pipeline.Priority;
import io.wharf.exec.scan.KeySet;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.distribution.Planner;
import io.wharf.sql.expression.ConstantEvaluator;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.FileVersion;
import io.wharf.table.Change;
import io.wharf.table.ScanRead;
import io.wharf.table.Snapshot;
import io.wharf.type.Value;
import io.wharf.worker.protocol.StatementContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One execution of one statement on one snapshot: what binding reads, and how its plans run.
 *
 * @param parameters the values of $1, $2 and so on
 */
record StatementScope(
    Session session,
    SnapshotCatalog catalog,
    List<Value> parameters,
    Cancellation cancellation,
    boolean profilesOperators)
    implements SessionView {
  StatementScope(
      Session session, SnapshotCatalog catalog, List<Value> parameters, Cancellation cancellation) {
    this(session, catalog, parameters, cancellation, false);
  }

  StatementScope withProfiling() {
    return new StatementScope(session, catalog, parameters, cancellation, true);
  }

  /** Returns this scope on a newer snapshot. */
  StatementScope refreshSnapshot() {
    return new StatementScope(
        session,
        new SnapshotCatalog(session.services, session.state.beginStatement(true)),
        parameters,
        cancellation,
        profilesOperators);
  }

  StatementScope withChanges(List<Change> changes) {
    return new StatementScope(session, catalog.withChanges(changes), parameters, cancellation);
  }

  StatementScope withParameters(List<Value> values) {
    return new StatementScope(session, catalog, values, cancellation, profilesOperators);
  }

  DistributedPlan plan(LogicalStatement statement) {
    return Planner.plan(
        statement, parameters, getConstantEvaluator(), catalog, cancellation::throwIfRequested);
  }

  /** Returns the inputs of a plan that reads only tables and system tables. */
  PlanInputs createInputs() {
    return new PlanInputs(
        this::listFiles,
        (sourceName, _) ->
            Objects.requireNonNull(session.services.systemTables().findTable(sourceName))
                .open(this),
        null);
  }

  List<FileVersion> listFiles(PlanNode.Scan scan, Map<Integer, KeySet> keySets) {
    return session
        .services
        .fileFinder()
        .listFiles(catalog.getTable(scan), scan, keySets, cancellation);
  }

  Execution execute(List<Fragment> fragments, PlanInputs inputs) {
    StatementContext context =
        (profilesOperators ? createContext().withProfiling() : createContext())
            .withQuota(RoleLimits.findMemoryQuota(session.login.getRole()));
    if (fragments.stream().anyMatch(Fragment::writesTable)) {
      context = context.withModification();
    }
    return session.services.scheduler().execute(fragments, inputs, context, cancellation);
  }

  /**
   * Returns the read sets of {@code plan}, one for each of its reads.
   *
   * @param execution the run that produced the key sets; if null, they do not narrow the read sets
   */
  List<ScanRead> describeReads(DistributedPlan plan, @Nullable Execution execution) {
    StatementContext context = createContext();
    return plan.reads().stream()
        .map(
            read ->
                session
                    .services
                    .readPredicates()
                    .describe(
                        read, catalog.getTable(read.scan()).getDefinition(), context, execution))
        .toList();
  }

  private StatementContext createContext() {
    SessionState state = session.state;
    return session
        .services
        .scheduler()
        .createContext(
            state.getEvaluationContext(),
            catalog.getSnapshot().getSequence(),
            Priority.INTERACTIVE,
            state.getSettings().isOn(Setting.RESULT_CACHE));
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public List<String> getSearchPath() {
    return session.state.getSettings().searchPath.stream()
        .map(name -> name.equals("$user") ? getUserName() : name)
        .toList();
  }

  @Override
  public String getTemporarySchemaName() {
    return session.temporarySchemaName;
  }

  @Override
  public List<RejectedRow> listRejectedRows() {
    return session.rejectedRows;
  }

  @Override
  public void sendNotice(String message) {
    session.channel.sendNotice(message);
  }

  @Override
  public Snapshot getSnapshot() {
    return catalog.getSnapshot();
  }

  @Override
  public Map<String, String> listSettings() {
    return Setting.ALL.stream()
        .collect(Collectors.toMap(Setting::name, session.state.getSettings()::get));
  }

  @Override
  public String getUserName() {
    return getAccessPolicy().role().name();
  }

  @Override
  public String getSessionUserName() {
    return session.user;
  }

  @Override
  public Authorizer getAccessPolicy() {
    return session.login.getAuthorizer();
  }

  @Override
  public String getDatabaseName() {
    return "wharf";
  }

  @Override
  public String getVersionText() {
    return "PostgreSQL " + Setting.SERVER_VERSION.defaultValue() + " (Wharf)";
  }

  @Override
  public int getBackendProcessId() {
    return session.getProcessId();
  }

  @Override
  public @Nullable String findSetting(String name) {
    Setting setting = Setting.find(name);
    return setting == null ? null : session.state.getSettings().get(setting);
  }

  @Override
  public BoundStatement.@Nullable Prepare findPreparedStatement(String name) {
    return session.preparedStatements.get(name);
  }

  @Override
  public long allocateTableId() {
    return UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
  }

  @Override
  public ConstantEvaluator getConstantEvaluator() {
    return ExpressionCompiler.createConstantEvaluator(session.state.getEvaluationContext());
  }
}
