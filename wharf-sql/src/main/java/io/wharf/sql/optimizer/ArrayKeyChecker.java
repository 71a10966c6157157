package io.wharf.sql.optimizer;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.resolution.ArrayCalls;
import java.util.List;

/**
 * Arrays are grouped by their text, so this refuses those whose equal values have several texts.
 */
final class ArrayKeyChecker {
  private ArrayKeyChecker() {}

  static void checkPlan(PlanNode root) {
    PlanVariables.visitAll(
        root,
        node -> {
          if (node instanceof PlanNode.Aggregate aggregate) {
            checkKeys(aggregate.keys());
            aggregate.calls().stream()
                .filter(AggregateCall::distinct)
                .forEach(call -> checkKeys(call.arguments()));
          } else if (node instanceof PlanNode.Window window) {
            checkKeys(window.partitionKeys());
          }
        });
  }

  private static void checkKeys(List<? extends Expression> keys) {
    keys.stream()
        .filter(key -> key.type().isArray())
        .forEach(key -> ArrayCalls.checkComparison("=", key));
  }
}
