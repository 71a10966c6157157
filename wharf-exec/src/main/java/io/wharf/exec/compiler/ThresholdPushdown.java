package io.wharf.exec.compiler;

import io.wharf.exec.scan.ScanThresholds;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ScanThresholds} that a top-N or an aggregation allows in the scan below it. */
final class ThresholdPushdown {
  /** Returns the rows of a scan that its consumer needs. */
  interface RowSelector {
    BatchSource selectRows(TableScan scan);
  }

  private ThresholdPushdown() {}

  /** Returns null unless the first key is a column of a scan below only projections. */
  static @Nullable RowSelector findSelector(PlanNode.Sort sort, long rowLimit) {
    SortKey key = sort.keys().isEmpty() ? null : traceKey(sort.input(), sort.keys().getFirst());
    return key == null ? null : scan -> ScanThresholds.selectFirstRows(scan, key, rowLimit);
  }

  /**
   * Returns null unless {@code aggregate} has only minima, maxima and the row count of a whole
   * table.
   */
  static @Nullable RowSelector findSelector(PlanNode.Aggregate aggregate) {
    List<SortKey> keys = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (call.filter() != null) {
        return null;
      }
      if (call.function() == AggregateFunction.COUNT && call.arguments().isEmpty()) {
        continue;
      }
      boolean isMaximum = call.function() == AggregateFunction.MAX;
      SortKey key =
          isMaximum || call.function() == AggregateFunction.MIN
              ? traceKey(
                  aggregate.input(), new SortKey(call.arguments().getFirst(), isMaximum, false))
              : null;
      if (key == null) {
        return null;
      }
      keys.add(key);
    }
    return keys.isEmpty() || !aggregate.keys().isEmpty() || !isUnfiltered(aggregate.input())
        ? null
        : scan -> ScanThresholds.selectExtrema(scan, keys, keys.size() < aggregate.calls().size());
  }

  /** With a filter, bounds are seldom attained, and cached partial aggregates save more. */
  private static boolean isUnfiltered(PlanNode node) {
    return node instanceof PlanNode.Project project
        ? isUnfiltered(project.input())
        : node instanceof PlanNode.Scan scan && scan.filter().equals(Expression.TRUE);
  }

  private static @Nullable SortKey traceKey(PlanNode node, SortKey key) {
    if (node instanceof PlanNode.Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.variable().equals(key.variable())
            && assignment.expression() instanceof Variable source) {
          return traceKey(project.input(), new SortKey(source, key.descending(), key.nullsFirst()));
        }
      }
    }
    Type type = key.variable().type();
    return node instanceof PlanNode.Scan
            && (type.getPhysicalType() != PhysicalType.BYTES || type.isString())
        ? key
        : null;
  }
}
