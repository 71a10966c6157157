package io.wharf.sql.plan;

import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates for the optimizer, from the statement's snapshot. */
public interface Statistics {
  /** Returns the live rows in the files that {@code domains}, keyed by field id, do not prune. */
  long estimateRowCount(PlanNode.Scan scan, Map<Integer, Domain> domains);

  /**
   * The buckets of a scanned table.
   *
   * @param hasSmallResidual whether every worker can read all files without a bucket at about the
   *     cost of its own buckets
   */
  record BucketLayout(Bucketing bucketing, boolean hasSmallResidual) {}

  /** Returns the bounds and NULL count of a column over the whole table, or null if unknown. */
  @Nullable ColumnStatistics findColumnStatistics(PlanNode.Scan scan, int fieldId);

  /**
   * Returns null unless the scanned table is placed by buckets, which most of the rows in {@code
   * domains} are already in.
   */
  @Nullable BucketLayout findBucketLayout(PlanNode.Scan scan, Map<Integer, Domain> domains);

  /**
   * Counts a query that aggregates the rows of {@code scan} by {@code key}. Returns null unless the
   * workers cache most of the rows in {@code domains} as slices by the buckets of that key.
   */
  default @Nullable Bucketing findSliceBuckets(
      PlanNode.Scan scan, Map<Integer, Domain> domains, Field key) {
    return null;
  }

  int getWorkerCount();

  /** Returns the most bytes that a task should hold in distinct sets that cannot spill. */
  default long getMaxSetBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the most bytes of a join table on the whole table of {@code scan} that the workers
   * should keep for later statements. It is 0 until statements have joined its current rows
   * repeatedly.
   */
  default long getJoinTableBudget(PlanNode.Scan scan) {
    return 0;
  }

  /**
   * Returns whether every worker would keep a packed join table of the replicated plan {@code
   * build}, if its keys are unique.
   *
   * @param keySpan the greatest key minus the least, unsigned
   * @param payloadCount the number of distinct rows without their keys, at most 2,048
   */
  default boolean canKeepPackedTable(
      PlanNode build, long scannedRowCount, long keySpan, int payloadCount) {
    return false;
  }

  /** Returns false only if no commit is checked against the rows that the statement scans. */
  default boolean recordsReadSet() {
    return true;
  }

  /**
   * Returns the only column of the rows of {@code plan} in the statement's snapshot, or null if
   * they cannot be computed while planning. Its scans are replicated, and have no dynamic filter.
   */
  default @Nullable List<Value> tryEvaluateColumn(PlanNode plan) {
    return null;
  }
}
