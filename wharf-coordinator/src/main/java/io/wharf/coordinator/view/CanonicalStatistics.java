package io.wharf.coordinator.view;

import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Statistics;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates under which an aggregation gets the plan that a view can replace: one fragment that
 * scans the largest table and probes the others. They are below the thresholds of all other plans.
 */
public record CanonicalStatistics(long largestTableId) implements Statistics {
  /** The coordinator builds the join tables that changed rows probe. */
  static final int MAX_JOINED_ROW_COUNT = 2_000_000;

  private static final int LARGEST_ROW_COUNT = 20_000;
  private static final int JOINED_ROW_COUNT = 10;

  /** Returns null unless {@code root} scans a table, and all but the largest are small. */
  public static @Nullable CanonicalStatistics tryCreate(PlanNode root, Snapshot snapshot) {
    List<TableState> tables =
        PlanNodes.collect(root, PlanNode.Scan.class).stream()
            .flatMap(scan -> Stream.ofNullable(snapshot.findTable(scan.tableId())))
            .sorted(Comparator.comparingLong(table -> -table.getLiveRowCount()))
            .toList();
    return tables.isEmpty()
            || (tables.size() > 1 && tables.get(1).getLiveRowCount() > MAX_JOINED_ROW_COUNT)
        ? null
        : new CanonicalStatistics(tables.getFirst().getDefinition().id());
  }

  @Override
  public long estimateRowCount(PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return scan.tableId() == largestTableId ? LARGEST_ROW_COUNT : JOINED_ROW_COUNT;
  }

  @Override
  public @Nullable ColumnStatistics findColumnStatistics(PlanNode.Scan scan, int fieldId) {
    return null;
  }

  @Override
  public int getWorkerCount() {
    return 1;
  }

  @Override
  public @Nullable BucketLayout findBucketLayout(PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return null;
  }
}
