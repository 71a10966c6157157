package io.wharf.sql.optimizer;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the build columns of an outer join that the operators above it read only in unmatched rows,
 * such as the source columns that a MERGE only inserts. The join need not fetch them for a match.
 */
final class MatchedRowAnalysis {
  private final Join join;

  /** The integers that a computed column can be in a matched row, if they are known. */
  private final Map<Variable, Set<Long>> possibleValues = new HashMap<>();

  private MatchedRowAnalysis(Join join) {
    this.join = join;
  }

  /** Annotates the join that only filters and projections separate from {@code root}, if any. */
  static PlanNode annotate(PlanNode root) {
    List<PlanNode> operators = new ArrayList<>();
    PlanNode node = root;
    for (; node instanceof Project || node instanceof Filter; node = getInput(node)) {
      operators.addFirst(node);
    }
    if (!(node instanceof Join join)
        || (join.kind() != JoinKind.RIGHT && join.kind() != JoinKind.FULL)) {
      return root;
    }
    Set<Variable> used = new MatchedRowAnalysis(join).collectUsedColumns(operators, root.outputs());
    PlanNode result =
        join.withUnmatchedOnlyOutputs(
            join.right().outputs().stream().filter(column -> !used.contains(column)).toList());
    for (PlanNode operator : operators) {
      PlanNode input = result;
      result = PlanNodes.mapChildren(operator, _ -> input);
    }
    return result;
  }

  private static PlanNode getInput(PlanNode node) {
    return PlanNodes.getChildren(node).getFirst();
  }

  /** Any expression but a copy counts even if its result is unused, because it may fail. */
  private Set<Variable> collectUsedColumns(List<PlanNode> operators, List<Variable> outputs) {
    Set<Variable> used = new HashSet<>(outputs);
    for (PlanNode operator : operators) {
      if (operator instanceof Filter filter) {
        used.addAll(Expressions.collectVariables(specialize(filter.predicate())));
        continue;
      }
      for (Assignment assignment : ((Project) operator).assignments()) {
        if (!assignment.expression().equals(assignment.variable())) {
          Expression value = specialize(assignment.expression());
          used.addAll(Expressions.collectVariables(value));
          Set<Long> values = findPossibleValues(value);
          if (values != null) {
            possibleValues.put(assignment.variable(), values);
          }
        }
      }
    }
    return used;
  }

  /** Returns {@code original} without the CASE branches that no matched row takes. */
  private Expression specialize(Expression original) {
    Expression expression = Expressions.mapChildren(original, this::specialize);
    if (!(expression instanceof Case(List<When> branches, Expression otherwise, var type))) {
      return expression;
    }
    List<When> reachable =
        branches.stream().filter(branch -> !isNeverTrue(branch.condition())).toList();
    return reachable.isEmpty() ? otherwise : new Case(reachable, otherwise, type);
  }

  private boolean isNeverTrue(Expression condition) {
    return switch (condition) {
      case IsNull(Variable column) -> Nullability.isNeverNull(column, join.left());
      case Comparison(var operator, Expression left, Constant(var _, Value.LongValue(long value)))
          when operator == ComparisonOperator.EQUAL && left instanceof Variable -> {
        Set<Long> values = findPossibleValues(left);
        yield values != null && !values.contains(value);
      }
      case Variable _,
          Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          false;
    };
  }

  private @Nullable Set<Long> findPossibleValues(Expression expression) {
    return switch (expression) {
      case Constant(var _, Value.LongValue(long value)) -> Set.of(value);
      case Variable variable -> possibleValues.get(variable);
      case Case(List<When> branches, Expression otherwise, var _) -> {
        List<Expression> results = new ArrayList<>(List.of(otherwise));
        branches.forEach(branch -> results.add(branch.result()));
        Set<Long> union = new HashSet<>();
        for (Expression result : results) {
          Set<Long> values = findPossibleValues(result);
          if (values == null) {
            yield null;
          }
          union.addAll(values);
        }
        yield union;
      }
      case Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          null;
    };
  }
}
