package io.wharf.exec.cache;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The rules for using a plan as a cache key. Such a key must also hold the session's {@link
 * ZoneId}.
 */
public final class PlanKeys {
  private static final int BYTES_PER_NODE = 400;
  private static final int BYTES_PER_EXPRESSION = 100;

  private PlanKeys() {}

  /**
   * Returns whether no expression under {@code root} is volatile or reads the time, and no scan has
   * a dynamic filter.
   */
  public static boolean isReproducible(PlanNode root) {
    return !PlanNodes.containsMatch(root, PlanKeys::dependsOnStatement);
  }

  public static long estimateBytes(PlanNode node) {
    long bytes = BYTES_PER_NODE + estimateBytes(PlanNodes.getExpressions(node));
    for (PlanNode child : PlanNodes.getChildren(node)) {
      bytes += estimateBytes(child);
    }
    return bytes;
  }

  public static long estimateBytes(List<Expression> expressions) {
    long bytes = 0;
    for (Expression expression : expressions) {
      bytes += BYTES_PER_EXPRESSION + estimateBytes(Expressions.getChildren(expression));
      if (expression instanceof Expression.Constant(Type _, Value.BytesValue(byte[] data))) {
        bytes += data.length;
      }
    }
    return bytes;
  }

  private static boolean dependsOnStatement(PlanNode node) {
    for (Expression expression : PlanNodes.getExpressions(node)) {
      if (Expressions.containsMatch(expression, Expressions::dependsOnStatement)) {
        return true;
      }
    }
    return node instanceof PlanNode.Scan scan && !scan.dynamicFilters().isEmpty();
  }

  /** Returns whether {@code root} scans a table, and none that {@code filter} refuses. */
  public static boolean scansOnly(PlanNode root, LongPredicate filter) {
    List<PlanNode.Scan> scans = PlanNodes.collect(root, PlanNode.Scan.class);
    return !scans.isEmpty() && scans.stream().allMatch(scan -> filter.test(scan.tableId()));
  }
}
