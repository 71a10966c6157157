package io.wharf.sql.plan;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates for the optimizer, from the statement's snapshot. */
public interface Statistics {
  /** Returns the live rows in the files that {@code domains}, keyed by field id, do not prune. */
  long estimateRowCount(PlanNode.Scan scan, Map<Integer, Domain> domains);

  /** Returns the bounds and NULL count of a column over the whole table, or null if unknown. */
  @Nullable ColumnStatistics findColumnStatistics(PlanNode.Scan scan, int fieldId);

  int getWorkerCount();
}
