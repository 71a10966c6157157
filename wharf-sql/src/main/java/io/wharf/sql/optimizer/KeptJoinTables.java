package io.wharf.sql.optimizer;

import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Decides which tables the workers keep as join tables between statements. A join with such a table
 * neither scans nor exchanges it, so it is the cheapest plan even for a smaller probe side.
 */
public final class KeptJoinTables {
  /** A coordinator, whose cache is small, may be the node that probes a table of this size. */
  private static final double MAX_LOOKUP_ROW_COUNT = 100_000;

  /** Every worker scans and indexes all rows at the first use. */
  private static final double MAX_ROW_COUNT = 16_000_000;

  /** For fewer probe rows, finding their keys in a large table never repays its index. */
  private static final double MAX_LARGE_TABLE_ROWS_PER_PROBE_ROW = 256;

  private static final int INDEX_BYTES_PER_ROW = 40;
  private static final int BYTES_PER_STRING = 48;

  private final Statistics statistics;
  private final CardinalityEstimator estimator;

  KeptJoinTables(Statistics statistics, CardinalityEstimator estimator) {
    this.statistics = statistics;
    this.estimator = estimator;
  }

  /** Returns whether {@code table}, which has no unused column, is kept for {@code probe}. */
  public boolean isKept(PlanNode table, PlanNode probe) {
    return isKept(table, probe, UnaryOperator.identity());
  }

  /** {@code pruner} removes the unused columns of a scan. */
  boolean isKept(PlanNode table, PlanNode probe, UnaryOperator<Scan> pruner) {
    Scan scan = Plans.findWholeScan(table);
    if (scan == null
        || !(scan.version() instanceof ScanVersion.Current)
        || !suitsProbe(scan, probe)) {
      return false;
    }
    long budget = statistics.getJoinTableBudget(scan);
    return FastPath.KEPT_JOIN_TABLE.recordUseIf(
        budget > 0 && estimateBytes(pruner.apply(scan)) <= budget);
  }

  private boolean suitsProbe(Scan table, PlanNode probe) {
    double rowCount = estimator.estimateRowCount(table);
    Scan source = Plans.findStreamedScan(probe);
    if (source == null) {
      return rowCount <= MAX_LOOKUP_ROW_COUNT;
    }
    // The smaller of two tables is taken to be the dimension.
    return rowCount < (double) statistics.estimateRowCount(source, Map.of())
        && rowCount
            <= Math.clamp(
                MAX_LARGE_TABLE_ROWS_PER_PROBE_ROW * estimator.estimateRowCount(probe),
                Plans.MAX_REPLICATED_ROW_COUNT,
                MAX_ROW_COUNT);
  }

  private double estimateBytes(Scan scan) {
    long rowBytes = INDEX_BYTES_PER_ROW;
    for (Variable column : scan.outputs()) {
      rowBytes +=
          switch (column.type().getPhysicalType()) {
            case LONG, DOUBLE -> Long.BYTES;
            case INT128 -> 2 * Long.BYTES;
            case BYTES -> BYTES_PER_STRING;
          };
    }
    return (double) rowBytes * estimator.estimateRowCount(scan);
  }
}
