package io.wharf.sql.distribution;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.Statistics;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.Value;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Statistics with a row count for each table and a range from 0 for some columns. No file is
 * pruned. The table {@code bucketed} has 300 buckets of its first column, and a small residual. The
 * workers have slices of the table {@code sliced} by any key.
 *
 * @param distinctCounts keyed by column name
 */
record FakeStatistics(
    Map<String, Long> rowCounts, Map<String, Long> distinctCounts, int workerCount)
    implements Statistics {
  @Override
  public long estimateRowCount(Scan scan, Map<Integer, Domain> domains) {
    return requireNonNull(
        rowCounts.get(scan.tableName().substring(scan.tableName().indexOf('.') + 1)));
  }

  @Override
  public @Nullable ColumnStatistics findColumnStatistics(Scan scan, int fieldId) {
    return scan.columns().stream()
        .filter(
            column ->
                column.field().id() == fieldId && distinctCounts.containsKey(column.field().name()))
        .map(
            column ->
                new ColumnStatistics(
                    fieldId,
                    Value.of(0),
                    Value.of(requireNonNull(distinctCounts.get(column.field().name())) - 1),
                    0,
                    0,
                    null))
        .findFirst()
        .orElse(null);
  }

  @Override
  public @Nullable BucketLayout findBucketLayout(Scan scan, Map<Integer, Domain> domains) {
    return scan.tableName().endsWith("bucketed")
        ? new BucketLayout(
            new Bucketing(scan.columns().getFirst().field().id(), 300, Map.of()), true)
        : null;
  }

  @Override
  public @Nullable Bucketing findSliceBuckets(Scan scan, Map<Integer, Domain> domains, Field key) {
    return scan.tableName().endsWith("sliced")
        ? new Bucketing(key.id(), workerCount, Map.of())
        : null;
  }

  @Override
  public int getWorkerCount() {
    return workerCount;
  }
}
