package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.error.WharfException;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.join.PackedTableSize;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Statistics;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The statistics of a query that runs on the snapshot on which it is planned. So its planner may
 * read the rows of small tables. Confined to the statement's thread.
 */
final class QueryStatistics implements Statistics {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryStatistics.class);

  /** A build on this many workers costs about as much as exchanging the table once. */
  private static final int WORKERS_PER_EARLIER_JOIN = 2;

  private final StatementScope scope;
  private final StatementExecutor executor;
  private final CoordinatorScans coordinatorScans;
  private final JoinHistory joinHistory;
  private final boolean allowsSlices;
  private final Map<Long, Long> budgetsByTableId = new HashMap<>();

  QueryStatistics(
      StatementScope scope,
      StatementExecutor executor,
      CoordinatorScans coordinatorScans,
      JoinHistory joinHistory,
      boolean allowsSlices) {
    this.allowsSlices = allowsSlices;
    this.coordinatorScans = coordinatorScans;
    this.scope = scope;
    this.executor = executor;
    this.joinHistory = joinHistory;
  }

  @Override
  public long estimateRowCount(PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return scope.catalog().estimateRowCount(scan, domains);
  }

  @Override
  public @Nullable ColumnStatistics findColumnStatistics(PlanNode.Scan scan, int fieldId) {
    return scope.catalog().findColumnStatistics(scan, fieldId);
  }

  @Override
  public @Nullable BucketLayout findBucketLayout(PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return scope.catalog().findBucketLayout(scan, domains);
  }

  @Override
  public @Nullable Bucketing findSliceBuckets(
      PlanNode.Scan scan, Map<Integer, Domain> domains, Field key) {
    return !allowsSlices || scope.transactions().getTransaction().hasChanges()
        ? null
        : executor
            .getSlices()
            .planScan(
                scope.catalog().getTable(scan),
                scope.catalog().getSnapshot().getSequence(),
                scan,
                domains,
                key);
  }

  @Override
  public int getWorkerCount() {
    return scope.catalog().getWorkerCount();
  }

  @Override
  public long getMaxSetBytes() {
    return scope.catalog().getMaxSetBytes();
  }

  @Override
  public long getJoinTableBudget(PlanNode.Scan scan) {
    // Workers cache no join table of uncommitted files.
    return scope.transactions().getTransaction().hasChanges()
        ? 0
        : budgetsByTableId.computeIfAbsent(scan.tableId(), _ -> computeBudget(scan));
  }

  private long computeBudget(PlanNode.Scan scan) {
    long statementCount = joinHistory.recordUse(scope.catalog().getTable(scan));
    return FastPath.KEPT_JOIN_TABLE.admits(statementCount)
            && statementCount * WORKERS_PER_EARLIER_JOIN >= getWorkerCount()
        ? DataCache.getMaxJoinTableBytes(executor.getMinWorkerCacheBytes())
        : 0;
  }

  @Override
  public boolean canKeepPackedTable(
      PlanNode build, long scannedRowCount, long keySpan, int payloadCount) {
    return FastPath.JOIN_TABLE_CACHE.isEnabled()
        && FastPath.PACKED_JOIN_TABLE.admits(scannedRowCount)
        && !scope.transactions().getTransaction().hasChanges()
        && PlanKeys.isReproducible(build)
        && new PackedTableSize(scannedRowCount, keySpan).estimateIndexBytes(payloadCount)
            <= DataCache.getMaxJoinTableBytes(executor.getMinWorkerCacheBytes());
  }

  @Override
  public boolean recordsReadSet() {
    return scope.transactions().getTransaction().pinsSnapshot();
  }

  /** After a failure the query's own tasks read the rows, and report the error if they meet it. */
  @Override
  public @Nullable List<Value> tryEvaluateColumn(PlanNode plan) {
    if (!PlanNodes.collect(plan, PlanNode.Scan.class).stream()
        .allMatch(scan -> scan.version() instanceof ScanVersion.Current)) {
      return null;
    }
    Fragment fragment =
        new Fragment(0, plan, Fragment.Distribution.SINGLE, new Fragment.ToClient());
    try (Execution execution =
        coordinatorScans.execute(scope, List.of(fragment), executor.createInputs(scope))) {
      List<Value> values = new ArrayList<>();
      ResultCursor cursor = execution.openCursor();
      for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          values.add(batch.getColumn(0).getValue(row));
        }
      }
      return values;
    } catch (WharfException e) {
      scope.cancellation().throwIfRequested();
      LOGGER.debug("cannot compute the keys of a join while planning: {}", e.getMessage());
      return null;
    }
  }
}
