package io.wharf.sql.optimizer;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes a total over many groups, such as {@code sum(sum(x)) OVER ()}, from the scanned rows.
 * The groups then stay on the workers, instead of passing through one task's window.
 */
final class GroupTotals {
  /** A group costs the window as much as this many rows cost the second scan. */
  private static final double MAX_ROWS_PER_GROUP = 32;

  private static final double MIN_GROUPS_PER_PARTITION = 8;

  private GroupTotals() {}

  /**
   * Returns a plan with a row for each partition of {@code window}, which has its keys and the
   * results of its calls, or null. The calls aggregate whole partitions.
   */
  static @Nullable PlanNode tryCreate(PlanNode.Window window, OptimizerContext context) {
    PlanNode node = window.input();
    Map<Variable, Expression> sources = Plans.indexByVariable(Plans.passThrough(node.outputs()));
    for (; node instanceof PlanNode.Project project; node = project.input()) {
      Map<Variable, Expression> definitions = Plans.indexByVariable(project.assignments());
      sources.replaceAll((_, source) -> ExpressionAnalysis.substitute(source, definitions));
    }
    if (!(node instanceof PlanNode.Aggregate groups)) {
      return null;
    }
    PlanNode rows = groups.input();
    if (PlanNodes.containsMatch(rows, PlanNode.Window.class::isInstance)
        || WindowAggregateJoiner.findScannedRows(rows) == null
        || !context.isCopyable(rows)) {
      return null;
    }
    List<Variable> keys = new ArrayList<>();
    List<Assignment> results = new ArrayList<>();
    for (Variable key : window.partitionKeys().stream().distinct().toList()) {
      if (!(sources.get(key) instanceof Variable source) || !groups.keys().contains(source)) {
        return null;
      }
      keys.add(source);
      results.add(new Assignment(key, source));
    }
    List<Assignment> arguments = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (WindowCall windowCall : window.calls()) {
      AggregateCall outer = ((WindowCall.Aggregated) windowCall).call();
      AggregateCall inner = findCombinedCall(outer, sources, groups);
      if (inner == null) {
        return null;
      }
      AggregateCall total = widenCall(inner, arguments, context);
      Type type = outer.output().type();
      calls.add(total);
      results.add(
          new Assignment(
              outer.output(),
              total.output().type().equals(type)
                  ? total.output()
                  : new Expression.Cast(total.output(), type, false)));
    }
    PlanNode totals =
        new PlanNode.Aggregate(
            Plans.appendColumns(rows, arguments),
            keys.stream().distinct().toList(),
            calls,
            PlanNode.Step.SINGLE);
    CardinalityEstimator estimator = context.getEstimator();
    double groupCount = estimator.estimateRowCount(groups);
    return estimator.estimateRowCount(rows) <= MAX_ROWS_PER_GROUP * groupCount
            && MIN_GROUPS_PER_PARTITION * estimator.estimateRowCount(totals) <= groupCount
        ? new PlanNode.Project(totals, results)
        : null;
  }

  /** Returns the call of {@code groups} whose results {@code outer} combines exactly, or null. */
  private static @Nullable AggregateCall findCombinedCall(
      AggregateCall outer, Map<Variable, Expression> sources, PlanNode.Aggregate groups) {
    if (outer.distinct() || outer.filter() != null || outer.arguments().size() != 1) {
      return null;
    }
    for (AggregateCall inner : groups.calls()) {
      Type type = inner.output().type();
      boolean isCombined =
          switch (inner.function()) {
            case COUNT, SUM -> outer.function() == AggregateFunction.SUM;
            case MIN, MAX -> outer.function() == inner.function();
            default -> false;
          };
      if (isCombined
          && inner.output().equals(sources.get(outer.arguments().getFirst()))
          && !inner.distinct()
          && CastUnwrapper.isExact(type)) {
        return inner;
      }
    }
    return null;
  }

  /** The sum of a narrower integer is a bigint, which could overflow for all groups together. */
  private static AggregateCall widenCall(
      AggregateCall call, List<Assignment> arguments, OptimizerContext context) {
    if (call.function() != AggregateFunction.SUM || !call.output().type().isInteger()) {
      return call.withOutput(context.duplicate(call.output()));
    }
    List<Type> types = List.of(Type.BIGINT);
    return new AggregateCall(
        context.allocate("sum", AggregateFunction.SUM.resolve(types).resultType()),
        AggregateFunction.SUM,
        List.of(
            context.toVariable(
                new Expression.Cast(call.arguments().getFirst(), Type.BIGINT, false), arguments)),
        types,
        false,
        call.filter(),
        List.of());
  }
}
