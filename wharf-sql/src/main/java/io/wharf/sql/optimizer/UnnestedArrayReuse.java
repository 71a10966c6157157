package io.wharf.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ComparisonKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes the array of an {@code unnest} once for each input row. The binder repeats its
 * expression below a Series of subscripts, for the length, and above it, for each element.
 */
final class UnnestedArrayReuse {
  private static final Set<ScalarFunction> LENGTH_FUNCTIONS =
      Set.of(
          ScalarFunction.CARDINALITY,
          ScalarFunction.JSON_ARRAY_LENGTH,
          ScalarFunction.JSON_OBJECT_SIZE);

  private final OptimizerContext context;

  /** The arrays of the Series at the bottom of one chain of projections and filters. */
  private final Map<Expression, Variable> variablesByArray = new LinkedHashMap<>();

  private UnnestedArrayReuse(OptimizerContext context) {
    this.context = context;
  }

  static PlanNode rewrite(PlanNode node, OptimizerContext context) {
    return Plans.selectColumns(new UnnestedArrayReuse(context).rewriteChain(node), node.outputs());
  }

  /** Returns a plan with the outputs of {@code node} and the variables of the arrays. */
  private PlanNode rewriteChain(PlanNode node) {
    if (node instanceof Project || node instanceof Filter) {
      PlanNode rewritten = PlanNodes.mapChildren(node, this::rewriteChain);
      return variablesByArray.isEmpty() ? rewritten : reuseArrays(rewritten);
    }
    PlanNode rewritten = PlanNodes.mapChildren(node, child -> rewrite(child, context));
    if (!(rewritten instanceof Series series && series.input() instanceof Project bounds)) {
      return rewritten;
    }
    collectArrays(requireNonNull(Plans.indexByVariable(bounds.assignments()).get(series.stop())));
    PlanNode arrays =
        Plans.appendColumns(
            bounds.input(),
            Plans.assignAll(
                List.copyOf(variablesByArray.values()), List.copyOf(variablesByArray.keySet())));
    return PlanNodes.mapChildren(
        series, _ -> reuseArrays(new Project(arrays, bounds.assignments())));
  }

  /** Descends only through calls, which evaluate all their arguments. */
  private void collectArrays(Expression length) {
    if (!(length instanceof Call call) || ExpressionAnalysis.isVolatile(call)) {
      return;
    }
    if (!LENGTH_FUNCTIONS.contains(call.function())) {
      call.arguments().forEach(this::collectArrays);
    } else if (!ExpressionAnalysis.isTrivial(call.arguments().getFirst())) {
      variablesByArray.computeIfAbsent(
          call.arguments().getFirst(), array -> context.allocate("array", array.type()));
    }
  }

  private PlanNode reuseArrays(PlanNode node) {
    PlanNode replaced = PlanNodes.mapExpressions(node, this::replaceArrays);
    return replaced instanceof Project(var input, var assignments)
        ? new Project(
            input,
            Lists.concatenate(
                assignments, Plans.passThrough(List.copyOf(variablesByArray.values()))))
        : replaced;
  }

  private Expression replaceArrays(Expression expression) {
    Variable variable =
        ComparisonKeys.isHeldAsText(expression.type()) ? variablesByArray.get(expression) : null;
    return variable != null ? variable : Expressions.mapChildren(expression, this::replaceArrays);
  }
}
