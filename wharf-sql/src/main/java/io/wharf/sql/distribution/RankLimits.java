package io.wharf.sql.distribution;

import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.statistics.Domain;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Recognizes a top-N for each partition: a filter that bounds {@code row_number} or {@code rank}
 * from above. Most rows can then be dropped before they are exchanged and sorted.
 */
final class RankLimits {
  private static final int MAX_RANK_LIMIT = 10_000;

  private RankLimits() {}

  /** Returns the greatest rank in {@code window} that {@code predicate} accepts, if it is small. */
  static OptionalInt findLimit(Window window, Expression predicate) {
    // Other functions would read the dropped rows.
    if (window.ordering().isEmpty() || !window.calls().stream().allMatch(RankLimits::isRank)) {
      return OptionalInt.empty();
    }
    Map<Variable, Domain> domains = DomainExtractor.extract(predicate);
    for (WindowCall call : window.calls()) {
      Domain domain = domains.get(call.output());
      if (domain != null
          && !domain.ranges().isEmpty()
          && domain.ranges().getLast().high() instanceof Value.LongValue(long limit)
          && limit <= MAX_RANK_LIMIT
          && FastPath.RANK_LIMIT.tryUse()) {
        return OptionalInt.of((int) Math.max(1, limit));
      }
    }
    return OptionalInt.empty();
  }

  private static boolean isRank(WindowCall call) {
    return call instanceof WindowCall.Builtin builtin
        && (builtin.function() == WindowFunction.ROW_NUMBER
            || builtin.function() == WindowFunction.RANK);
  }
}
