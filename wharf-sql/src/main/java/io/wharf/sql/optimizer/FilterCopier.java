package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesAny;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesOnly;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.plan.Expressions.splitConjuncts;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Repeats conjuncts that cannot fail lower in a plan, where decorrelation needs them before {@link
 * PredicatePushdown} runs:
 *
 * <ul>
 *   <li>below each subquery and LATERAL join, because {@link OuterRows} copies their input;
 *   <li>if they are correlated, at the leaves below a partial expression, where {@link
 *       DependentJoin} then drops the rows that no outer row selects.
 * </ul>
 */
final class FilterCopier {
  private final Set<Variable> outerVariables;

  private FilterCopier(Set<Variable> outerVariables) {
    this.outerVariables = outerVariables;
  }

  static PlanNode rewrite(PlanNode root) {
    Set<Variable> outerVariables =
        Plans.containsPartialExpression(root) ? PlanVariables.collectFree(root) : Set.of();
    if (outerVariables.isEmpty()
        && !PlanNodes.containsMatch(root, FilterCopier::hasDependentPlan)) {
      return root;
    }
    return new FilterCopier(outerVariables).copyConjuncts(root, List.of(), false);
  }

  /**
   * The consumer of {@code node} drops the rows that fail {@code conjuncts}. With {@code
   * belowPartial}, it first evaluates a partial expression on them.
   */
  private PlanNode copyConjuncts(PlanNode node, List<Expression> conjuncts, boolean belowPartial) {
    if (node instanceof CteReference || PlanNodes.getChildren(node).isEmpty()) {
      List<Expression> correlated = conjuncts.stream().filter(this::isCorrelated).toList();
      return belowPartial && !correlated.isEmpty()
          ? new Barrier(addFilter(node, correlated))
          : node;
    }
    List<Expression> known = new ArrayList<>(conjuncts);
    if (node instanceof Filter || (node instanceof Join join && join.kind() == JoinKind.INNER)) {
      splitConjuncts(PlanNodes.getExpressions(node).getFirst()).stream()
          .filter(conjunct -> !ExpressionAnalysis.mayFail(conjunct))
          .forEach(known::add);
    }
    // DependentJoin itself orders the conjuncts of a filter, unless one is a join key.
    boolean isPartial =
        belowPartial
            || ((node instanceof Filter filter && !(filter.input() instanceof Join)
                        ? conjuncts
                        : known)
                    .stream().anyMatch(this::isCorrelated)
                && Plans.hasExpression(node, ExpressionAnalysis::isPartial));
    return PlanNodes.mapChildren(
        node,
        child -> {
          PlanNode input = copyConjuncts(child, translateToInput(node, child, known), isPartial);
          List<Expression> inherited = translateToInput(node, child, conjuncts);
          return !inherited.isEmpty()
                  && hasDependentPlan(node)
                  && child.equals(PlanNodes.getChildren(node).getFirst())
              ? addFilter(input, inherited)
              : input;
        });
  }

  private static boolean hasDependentPlan(PlanNode node) {
    return node instanceof Join join
        ? !(join.right() instanceof Scan) && !PlanVariables.collectFree(join.right()).isEmpty()
        : Plans.hasExpression(node, ExpressionAnalysis::containsSubquery);
  }

  /**
   * Returns what {@code conjuncts} on the rows of {@code node} require of its input {@code child}.
   */
  private List<Expression> translateToInput(
      PlanNode node, PlanNode child, List<Expression> conjuncts) {
    if (conjuncts.isEmpty() || node instanceof Filter || node instanceof Sort) {
      return conjuncts;
    }
    if (node instanceof Barrier) {
      return conjuncts.stream().filter(ExpressionAnalysis::isLeakproof).toList();
    }
    List<Assignment> columns;
    if (node instanceof Project project) {
      columns = project.assignments();
    } else if (node instanceof UnionAll) {
      columns = Plans.assignAll(node.outputs(), child.outputs());
    } else if (node instanceof Aggregate aggregate && !aggregate.keys().isEmpty()) {
      columns =
          Plans.passThrough(
              aggregate.keys().stream()
                  .filter(key -> !key.type().hasUnequalEquivalents())
                  .toList());
    } else if (node instanceof Join join
        && (join.kind() == JoinKind.INNER
            || (join.kind() == JoinKind.LEFT && child.equals(join.left())))) {
      columns = Plans.passThrough(child.outputs());
    } else {
      return List.of();
    }
    Map<Variable, Expression> aliases = Plans.indexByVariable(columns);
    aliases.values().removeIf(value -> !(value instanceof Variable));
    outerVariables.forEach(variable -> aliases.put(variable, variable));
    return conjuncts.stream()
        .filter(conjunct -> usesOnly(conjunct, aliases.keySet()))
        .map(conjunct -> substitute(conjunct, aliases))
        .toList();
  }

  private boolean isCorrelated(Expression conjunct) {
    return !outerVariables.isEmpty() && usesAny(conjunct, outerVariables);
  }
}
