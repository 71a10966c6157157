package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.expression.Expressions.splitConjuncts;
import static io.wharf.sql.optimizer.ExpressionAnalysis.mayFail;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesOnly;
import static io.wharf.sql.optimizer.Plans.addFilter;

import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Variable;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Repeats the filters of enclosing queries below each subquery and LATERAL join. {@link OuterRows}
 * copies the input of those, and {@link PredicatePushdown}, which runs later, would narrow only the
 * original.
 */
final class OuterFilterCopier {
  private OuterFilterCopier() {}

  static PlanNode rewrite(PlanNode root) {
    return copyConjuncts(root, List.of());
  }

  /**
   * The consumer of {@code node} drops the rows that fail {@code conjuncts}, which raise no error.
   */
  private static PlanNode copyConjuncts(PlanNode node, List<Expression> conjuncts) {
    if (node instanceof Join join) {
      boolean isInner = join.kind() == JoinKind.INNER;
      List<Expression> left =
          isInner || join.kind() == JoinKind.LEFT
              ? retainConjuncts(conjuncts, join.left().outputs())
              : List.of();
      List<Expression> right =
          isInner ? retainConjuncts(conjuncts, join.right().outputs()) : List.of();
      boolean filtersLateral =
          !left.isEmpty()
              && !(join.right() instanceof Scan)
              && !PlanVariables.collectFree(join.right()).isEmpty();
      return join.withInputs(
          addFilter(copyConjuncts(join.left(), left), filtersLateral ? left : List.of()),
          copyConjuncts(join.right(), right));
    }
    List<Expression> copied = translateToInput(node, conjuncts);
    boolean filtersSubquery =
        !copied.isEmpty() && Plans.hasExpression(node, ExpressionAnalysis::containsSubquery);
    List<Expression> passed = new ArrayList<>(copied);
    if (node instanceof Filter filter) {
      splitConjuncts(filter.predicate()).stream()
          .filter(conjunct -> !mayFail(conjunct))
          .forEach(passed::add);
    }
    return PlanNodes.mapChildren(
        node,
        child -> addFilter(copyConjuncts(child, passed), filtersSubquery ? copied : List.of()));
  }

  private static List<Expression> translateToInput(PlanNode node, List<Expression> conjuncts) {
    if (node instanceof Project project && !conjuncts.isEmpty()) {
      Map<Variable, Expression> aliases = Plans.indexByVariable(project.assignments());
      aliases.values().removeIf(value -> !(value instanceof Variable));
      return mapAll(
          retainConjuncts(conjuncts, aliases.keySet()), conjunct -> substitute(conjunct, aliases));
    }
    return node instanceof Filter || node instanceof Sort || node instanceof Barrier
        ? conjuncts
        : List.of();
  }

  private static List<Expression> retainConjuncts(
      List<Expression> conjuncts, Collection<Variable> columns) {
    return conjuncts.stream().filter(conjunct -> usesOnly(conjunct, columns)).toList();
  }
}
