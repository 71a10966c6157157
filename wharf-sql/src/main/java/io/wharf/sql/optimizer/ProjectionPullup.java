package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.SubqueryKind;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Moves the partial expressions and subqueries of a projection above the joins and filters that do
 * not read them, so that they are not evaluated for the rows that those drop.
 */
final class ProjectionPullup {
  /** A projection in two parts: {@code deferred} computes the columns that {@code plan} lacks. */
  record Split(PlanNode plan, List<Assignment> deferred) {}

  private ProjectionPullup() {}

  static PlanNode rewrite(PlanNode original, OptimizerContext context) {
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, context));
    if (!(node instanceof Project || node instanceof Filter || node instanceof Join)
        || PlanNodes.getChildren(node).stream()
            .noneMatch(
                child ->
                    child instanceof Project
                        && Plans.hasExpression(child, ProjectionPullup::isPartial))) {
      return node;
    }
    if (node instanceof Project project) {
      return mergeProjections(project, context);
    }
    Set<Variable> used = PlanVariables.collectFree(PlanNodes.getExpressions(node).getFirst());
    if (node instanceof Join join) {
      used.addAll(PlanVariables.collectFree(join.right()));
    }
    Predicate<Assignment> isDeferred = assignment -> isDeferrable(assignment, used);
    if (node instanceof Join join) {
      Split left =
          splitProjection(
              join.left(),
              isDeferred,
              join.kind() == JoinKind.FULL || join.kind() == JoinKind.RIGHT,
              context);
      // DependentJoin defers the projection of a lateral input.
      boolean isLateral =
          !DependentJoin.findCorrelatedVariables(join.left(), join.right()).isEmpty();
      Split right =
          splitProjection(
              join.right(),
              isDeferred.and(
                  assignment -> !isLateral && join.outputs().contains(assignment.variable())),
              join.kind() != JoinKind.INNER && join.kind() != JoinKind.RIGHT,
              context);
      return appendDeferred(
          createJoin(join.kind(), left.plan(), right.plan(), join.condition(), join.mark()),
          concatenate(left.deferred(), right.deferred()),
          join.outputs());
    }
    Split input = splitProjection(((Filter) node).input(), isDeferred, false, context);
    return appendDeferred(
        PlanNodes.mapChildren(node, _ -> input.plan()), input.deferred(), node.outputs());
  }

  /**
   * Removes the assignments that satisfy {@code isDeferred} from {@code node}, if it is a
   * projection.
   *
   * @param nullExtended whether an outer join lies between the two parts, whose unmatched rows must
   *     get NULL
   */
  static Split splitProjection(
      PlanNode node,
      Predicate<Assignment> isDeferred,
      boolean nullExtended,
      OptimizerContext context) {
    if (!(node instanceof Project(PlanNode input, List<Assignment> assignments))
        || assignments.stream().noneMatch(isDeferred)) {
      return new Split(node, List.of());
    }
    Set<Assignment> kept = new LinkedHashSet<>();
    Expression guard = Expression.TRUE;
    if (nullExtended) {
      Variable present = context.allocate("present", Type.BOOLEAN);
      kept.add(new Assignment(present, Expression.TRUE));
      guard = present;
    }
    List<Assignment> deferred = new ArrayList<>();
    Set<Variable> operands = new HashSet<>();
    for (Assignment assignment : assignments) {
      if (isDeferred.test(assignment)) {
        deferred.add(
            new Assignment(
                assignment.variable(),
                ExpressionAnalysis.addGuard(guard, assignment.expression())));
        operands.addAll(PlanVariables.collectFree(assignment.expression()));
      } else {
        kept.add(assignment);
      }
    }
    kept.addAll(Plans.passThrough(input.outputs().stream().filter(operands::contains).toList()));
    return new Split(new Project(input, List.copyOf(kept)), deferred);
  }

  private static PlanNode mergeProjections(Project project, OptimizerContext context) {
    if (!Plans.hasExpression(project, ExpressionAnalysis::containsSubquery)
        && !Plans.hasExpression(project.input(), ExpressionAnalysis::containsSubquery)
        && !Plans.hasExpression(project.input(), ExpressionAnalysis::isVolatile)) {
      return ProjectionMerger.merge(project, context.getSimplifier());
    }
    // ProjectionMerger does not look into subqueries, so only a mere copy of a column is replaced.
    Set<Variable> used = new HashSet<>();
    PlanNodes.getExpressions(project).stream()
        .filter(expression -> !(expression instanceof Variable))
        .forEach(expression -> used.addAll(PlanVariables.collectFree(expression)));
    Split input =
        splitProjection(
            project.input(), assignment -> isDeferrable(assignment, used), false, context);
    Map<Variable, Expression> definitions = Plans.indexByVariable(input.deferred());
    return PlanNodes.mapExpressions(
        new Project(input.plan(), project.assignments()),
        expression -> substitute(expression, definitions));
  }

  private static boolean isDeferrable(Assignment assignment, Set<Variable> usedColumns) {
    return !usedColumns.contains(assignment.variable())
        && isPartial(assignment.expression())
        && !Plans.containsVolatileCall(new Project(Plans.ONE_ROW, List.of(assignment)));
  }

  /** A subquery is partial if one of its expressions is, or if it may have too many rows. */
  private static boolean isPartial(Expression expression) {
    return !ExpressionAnalysis.isTrivial(expression)
        && (ExpressionAnalysis.isPartial(expression)
            || Expressions.containsMatch(
                expression,
                node ->
                    node instanceof Subquery subquery
                        && ((subquery.kind() == SubqueryKind.SCALAR
                                && !DependentJoin.hasExactlyOneRow(subquery.plan()))
                            || PlanNodes.containsMatch(
                                subquery.plan(),
                                inner ->
                                    Plans.hasExpression(inner, ProjectionPullup::isPartial)))));
  }

  private static PlanNode appendDeferred(
      PlanNode input, List<Assignment> deferred, List<Variable> outputs) {
    Map<Variable, Expression> definitions = Plans.indexByVariable(deferred);
    return deferred.isEmpty()
        ? selectColumns(input, outputs)
        : new Project(
            input,
            mapAll(
                outputs,
                output -> new Assignment(output, definitions.getOrDefault(output, output))));
  }
}
