package io.wharf.coordinator.statement;

import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.scheduler.BucketSlices;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.FileFinder;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.scheduler.SpoolOptions;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.coordinator.system.SystemTables;
import io.wharf.coordinator.validation.ReadPredicates;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.scan.KeySet;
import io.wharf.exec.spill.SpillFile;
import io.wharf.protocol.task.StatementContext;
import io.wharf.schema.Field;
import io.wharf.schema.TableKeys;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.InlineFiles;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.ScanRead;
import io.wharf.tuning.FastPath;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the plans of statements on the cluster, and describes what they read. Thread-safe. */
public final class StatementExecutor {
  /** Larger parts of a scan delay its first row, and smaller ones cost more tasks. */
  private static final long RESULT_PART_BYTES = 16 << 20;

  private final Scheduler scheduler;
  private final FileFinder fileFinder;
  private final ReadPredicates readPredicates;
  private final SystemTables systemTables;
  private final Supplier<SpillFile> spoolFiles;

  public StatementExecutor(
      Scheduler scheduler,
      FileFinder fileFinder,
      ReadPredicates readPredicates,
      SystemTables systemTables,
      Supplier<SpillFile> spoolFiles) {
    this.scheduler = scheduler;
    this.fileFinder = fileFinder;
    this.readPredicates = readPredicates;
    this.systemTables = systemTables;
    this.spoolFiles = spoolFiles;
  }

  /** See {@link Execution#openSpoolingCursor}. */
  ResultCursor openSpoolingCursor(StatementScope scope, Execution execution) {
    return execution.openSpoolingCursor(
        () -> createSpoolOptions(scope.transactions().getSettings()));
  }

  private SpoolOptions createSpoolOptions(Settings settings) {
    return new SpoolOptions(
        Math.min(
            Setting.parseSizeLimit(settings.get(Setting.RESULT_SPOOL_LIMIT)),
            Setting.parseSizeLimit(settings.get(Setting.TEMP_FILE_LIMIT))),
        FastPath.STREAMED_RESULT.scaleLimit(RESULT_PART_BYTES),
        spoolFiles);
  }

  /** See {@link Scheduler#getMinWorkerCacheBytes}. */
  long getMinWorkerCacheBytes() {
    return scheduler.getMinWorkerCacheBytes();
  }

  int getWorkerCount() {
    return scheduler.getWorkerCount();
  }

  BucketSlices getSlices() {
    return scheduler.getSlices();
  }

  /** Runs a plan that reads only tables and system tables. */
  Execution executeQuery(StatementScope scope, DistributedPlan plan) {
    return execute(scope, plan.fragments(), createInputs(scope));
  }

  Execution execute(StatementScope scope, List<Fragment> fragments, PlanInputs inputs) {
    return executeSkippingJoins(scope, fragments, fragments, inputs);
  }

  /**
   * Runs {@code fragments}, which are those of {@code plan} with the same ids, or parts of them,
   * for a statement that reserves its read set. A skip depends on timing and changes the read set,
   * so a retry skips nothing: its reservation must cover what is validated.
   */
  Execution executePart(
      StatementScope scope, List<Fragment> plan, List<Fragment> fragments, PlanInputs inputs) {
    return scope.transactions().isRetryingAfterConflict()
        ? scheduler.execute(
            fragments, inputs, createUserContext(scope, fragments), scope.cancellation())
        : executeSkippingJoins(scope, plan, fragments, inputs);
  }

  private Execution executeSkippingJoins(
      StatementScope scope, List<Fragment> plan, List<Fragment> fragments, PlanInputs inputs) {
    return scheduler.executeSkippingJoins(
        plan, fragments, inputs, () -> createUserContext(scope, fragments), scope.cancellation());
  }

  private StatementContext createUserContext(StatementScope scope, List<Fragment> fragments) {
    StatementContext context =
        (scope.profilesOperators() ? createContext(scope).withProfiling() : createContext(scope))
            .withUser(
                scope.session().user().getRole().name(),
                RoleLimits.findMemoryQuota(scope.session().user().getRole()),
                Setting.parseSizeLimit(
                    scope.transactions().getSettings().get(Setting.TEMP_FILE_LIMIT)));
    return fragments.stream().anyMatch(Fragment::writesTable)
        ? context.withModification(computeInlineAllowance(scope, fragments))
        : context;
  }

  private static long computeInlineAllowance(StatementScope scope, List<Fragment> fragments) {
    Transaction transaction = scope.transactions().getTransaction();
    for (Fragment fragment : fragments) {
      Fragment.Destination destination =
          fragment.destination() instanceof Fragment.ToUpdates(_, var files)
              ? files
              : fragment.destination();
      if (destination instanceof Fragment.ToDataFiles files && FastPath.INLINE_FILE.isEnabled()) {
        return InlineFiles.computeAllowance(
            transaction.getBase(), transaction.listChanges(), files.table());
      }
    }
    return 0;
  }

  /** Returns the inputs of a plan that reads only tables and system tables. */
  PlanInputs createInputs(StatementScope scope) {
    return PlanInputs.ofFiles(
        (scan, keySets) -> listFiles(scope, scan, keySets),
        (sourceName, _) ->
            Objects.requireNonNullElseGet(
                scope.catalog().getLookups().findLocalInput(sourceName),
                () ->
                    Objects.requireNonNull(systemTables.findTable(sourceName))
                        .open(scope.binding())),
        scope.catalog().getLookups().findFileImports());
  }

  List<FileVersion> listFiles(
      StatementScope scope, PlanNode.Scan scan, Map<Integer, KeySet> keySets) {
    return fileFinder.listFiles(
        scope.catalog().getTable(scan), scan, keySets, scope.cancellation());
  }

  /**
   * Returns the read sets of {@code plan}, one for each of its reads, and those of its row
   * policies.
   *
   * @param execution the run that produced the key sets; if null, they do not narrow the read sets
   */
  List<ScanRead> describeReads(
      StatementScope scope, DistributedPlan plan, @Nullable Execution execution) {
    StatementContext context = createContext(scope);
    PolicyReads policyReads = new PolicyReads(this, scope);
    List<ScanRead> reads =
        Lists.mapAll(
            plan.reads(),
            read ->
                readPredicates.describe(
                    protectHiddenRows(read, scope.catalog(), policyReads),
                    scope.catalog().getTable(read.scan()).getDefinition(),
                    context,
                    execution));
    return Lists.concatenate(reads, policyReads.getSubqueryReads());
  }

  /** Returns a read set whose conflicts do not depend on the values of hidden rows. */
  private static DistributedPlan.TableRead protectHiddenRows(
      DistributedPlan.TableRead read, SnapshotCatalog catalog, PolicyReads policyReads) {
    if (!catalog.getLookups().hidesReadConditions(read.scan().tableId())) {
      return read;
    }
    DistributedPlan.TableRead reduced = removeHiddenConditions(read, catalog);
    boolean hasOnlyKeyConditions =
        reduced.scan().filter().equals(read.scan().filter())
            && reduced.scan().dynamicFilters().equals(read.scan().dynamicFilters())
            && !(read.scan().filter().equals(Expression.TRUE)
                && read.scan().dynamicFilters().isEmpty());
    return hasOnlyKeyConditions
        ? reduced
        : Objects.requireNonNullElse(policyReads.tryAddPolicies(read.scan()), reduced);
  }

  /** Conditions on the unique key remain, because an INSERT reveals which keys exist anyway. */
  private static DistributedPlan.TableRead removeHiddenConditions(
      DistributedPlan.TableRead read, SnapshotCatalog catalog) {
    PlanNode.Scan scan = read.scan();
    List<Integer> keyIds =
        Lists.mapAll(TableKeys.getUniqueKey(catalog.getTable(scan).getDefinition()), Field::id);
    List<Variable> key =
        scan.columns().stream()
            .filter(column -> keyIds.contains(column.field().id()))
            .map(PlanNode.ScanColumn::variable)
            .toList();
    return new DistributedPlan.TableRead(
        new PlanNode.Scan(
            scan.scanId(),
            scan.tableId(),
            scan.tableName(),
            scan.version(),
            scan.columns(),
            Expressions.combineConjuncts(
                Expressions.splitConjuncts(scan.filter()).stream()
                    .filter(conjunct -> key.containsAll(Expressions.collectVariables(conjunct)))
                    .toList()),
            scan.dynamicFilters().stream()
                .filter(filter -> key.containsAll(filter.keys()))
                .toList(),
            scan.replicated(),
            scan.outputs(),
            scan.buckets()),
        /* coveredByDeletes= */ false);
  }

  private StatementContext createContext(StatementScope scope) {
    return scheduler.createContext(
        scope.transactions().getEvaluationContext(),
        scope.catalog().getSnapshot().getSequence(),
        Priority.INTERACTIVE,
        scope.transactions().getSettings().isOn(Setting.RESULT_CACHE));
  }
}
