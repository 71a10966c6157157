package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Merges each projection into its input where that computes nothing twice. An inlined expression is
 * evaluated for the same rows as before, or for fewer.
 */
public final class ProjectionMerger {
  private ProjectionMerger() {}

  static PlanNode rewrite(PlanNode original, ExpressionSimplifier simplifier) {
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, simplifier));
    return node instanceof Project project ? merge(project, simplifier) : node;
  }

  /** Merges only {@code project}, not the projections below its input. */
  public static PlanNode merge(Project project, ExpressionSimplifier simplifier) {
    PlanNode input = project.input();
    List<Variable> outputs = project.outputs();
    if (project.assignments().stream()
        .allMatch(assignment -> assignment.expression().equals(assignment.variable()))) {
      if (outputs.equals(input.outputs())) {
        return input;
      }
      boolean distinct = new HashSet<>(outputs).size() == outputs.size();
      if (distinct && input instanceof Scan scan) {
        return scan.withOutputs(outputs);
      }
      if (distinct && input instanceof Join join) {
        return join.withOutputs(outputs);
      }
    }
    if (input instanceof Project(PlanNode source, var definitions)
        && canInline(definitions, project)) {
      return merge(new Project(source, inline(definitions, project, simplifier)), simplifier);
    }
    if (input instanceof Values values
        && values.rows().size() == 1
        && values.rows().getFirst().stream().allMatch(Constant.class::isInstance)) {
      List<Expression> row =
          mapAll(
              inline(
                  Plans.assignAll(values.outputs(), values.rows().getFirst()), project, simplifier),
              Assignment::expression);
      if (row.stream().allMatch(Constant.class::isInstance)) {
        return new Values(List.of(row), outputs);
      }
    }
    return project;
  }

  private static List<Assignment> inline(
      List<Assignment> definitions, Project project, ExpressionSimplifier simplifier) {
    Map<Variable, Expression> replacements = Plans.indexByVariable(definitions);
    return mapAll(
        project.assignments(),
        old -> {
          Expression inlined = substitute(old.expression(), replacements);
          return new Assignment(
              old.variable(),
              old.expression() instanceof Variable ? inlined : simplifier.simplify(inlined));
        });
  }

  private static boolean canInline(List<Assignment> definitions, Project project) {
    Map<Variable, Integer> useCounts = new HashMap<>();
    project.assignments().forEach(assignment -> countUses(assignment.expression(), useCounts));
    return definitions.stream()
        .allMatch(
            definition ->
                ExpressionAnalysis.isTrivial(definition.expression())
                    || useCounts.getOrDefault(definition.variable(), 0) <= 1);
  }

  private static void countUses(Expression expression, Map<Variable, Integer> useCounts) {
    if (expression instanceof Variable variable) {
      useCounts.merge(variable, 1, Integer::sum);
    } else {
      Expressions.getChildren(expression).forEach(child -> countUses(child, useCounts));
    }
  }
}
