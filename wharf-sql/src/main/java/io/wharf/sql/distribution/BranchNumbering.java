package io.wharf.sql.distribution;

import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.SortKey;
import io.wharf.type.Value;
import java.util.List;

/**
 * Recognizes {@code row_number() OVER ()} on the branches of a UNION ALL that have no order of
 * their own. A gather reads its branches one after another, so their rows need no sort.
 */
final class BranchNumbering {
  private BranchNumbering() {}

  /**
   * Returns {@code window} without its tie breaker if gathering {@code inputs} yields that order.
   */
  static Window removeSort(Window window, List<Branch> inputs) {
    return window.isPlainNumbering()
            && window.tieBreakers().size() == 1
            && ascendsByBranch(window.tieBreakers().getFirst(), inputs)
        ? new Window(
            window.input(), List.of(), List.of(), List.of(), window.calls(), window.rankLimit())
        : window;
  }

  private static boolean ascendsByBranch(SortKey key, List<Branch> inputs) {
    long previous = Long.MIN_VALUE;
    for (Branch input : inputs) {
      if (!(Plans.findConstant(input.root(), key.variable())
              instanceof Constant(var _, Value.LongValue(long value)))
          || value < previous) {
        return false;
      }
      previous = value;
    }
    return !key.descending();
  }
}
