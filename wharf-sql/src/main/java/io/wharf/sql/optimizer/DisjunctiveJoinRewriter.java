package io.wharf.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives hash keys to a join on {@code a = x OR b = y}, which would compare every pair of rows.
 *
 * <p>An input whose operand differs between the equalities emits each row once for each of them,
 * with the equality's index and its operand as the key. A pair is kept only under the index of its
 * first true equality, so it is joined at most once.
 */
final class DisjunctiveJoinRewriter {
  private static final int MAX_EQUALITY_COUNT = 8;

  /** An input with its join key. {@code index} is null if its rows are not repeated. */
  private record KeyedInput(PlanNode plan, Expression key, @Nullable Variable index) {}

  private final OptimizerContext context;

  private DisjunctiveJoinRewriter(OptimizerContext context) {
    this.context = context;
  }

  /** Runs before joins have keys or a build side. */
  static PlanNode rewrite(PlanNode original, OptimizerContext context) {
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, context));
    return node instanceof Join join
        ? new DisjunctiveJoinRewriter(context).rewriteJoin(join)
        : node;
  }

  private PlanNode rewriteJoin(Join join) {
    List<Variable> leftColumns = join.left().outputs();
    List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
    if (!join.keys().isEmpty()
        || ExpressionAnalysis.isVolatile(join.condition())
        || conjuncts.stream()
            .anyMatch(conjunct -> ExpressionAnalysis.findEquality(conjunct, leftColumns) != null)) {
      return join;
    }
    for (Expression conjunct : conjuncts) {
      List<Comparison> equalities = findEqualities(conjunct, leftColumns);
      if (!equalities.isEmpty() && isApplicable(join, equalities)) {
        return addKeys(join, equalities);
      }
    }
    return join;
  }

  /** Returns equalities of which {@code predicate} implies at least one, or an empty list. */
  private static List<Comparison> findEqualities(Expression predicate, List<Variable> leftColumns) {
    List<Expression> alternatives =
        switch (predicate) {
          case Or(var operands) -> operands;
          case InList(var operand, var elements) ->
              Lists.mapAll(
                  elements, element -> new Comparison(ComparisonOperator.EQUAL, operand, element));
          case Variable _,
              Constant _,
              Expression.Parameter _,
              Expression.Call _,
              Cast _,
              Expression.Condition _,
              Case _,
              Expression.Coalesce _,
              Expression.Fail _,
              Expression.Subquery _ ->
              List.of();
        };
    List<Comparison> equalities = new ArrayList<>();
    for (Expression alternative : alternatives) {
      // A key is computed for every row, so it must not fail.
      for (Expression conjunct : Expressions.splitConjuncts(alternative)) {
        Comparison equality = ExpressionAnalysis.findEquality(conjunct, leftColumns);
        if (equality != null
            && equality.operator() == ComparisonOperator.EQUAL
            && !ExpressionAnalysis.mayFail(equality)) {
          equalities.add(equality);
          break;
        }
      }
    }
    return equalities.size() == alternatives.size()
        ? equalities.stream().distinct().toList()
        : List.of();
  }

  private boolean isApplicable(Join join, List<Comparison> equalities) {
    List<Expression> leftOperands = Lists.mapAll(equalities, Comparison::left);
    List<Expression> rightOperands = Lists.mapAll(equalities, Comparison::right);
    // An input may be repeated only if the join emits none of its rows by themselves.
    boolean mayRepeatRight = !join.kind().tracksBuildMatches();
    boolean mayRepeatLeft =
        join.kind() == JoinKind.INNER || (!mayRepeatRight && join.kind() != JoinKind.FULL);
    CardinalityEstimator estimator = context.getEstimator();
    return equalities.size() <= MAX_EQUALITY_COUNT
        && (mayRepeatLeft || areEqual(leftOperands))
        && (mayRepeatRight || areEqual(rightOperands))
        && findKeyType(leftOperands) != null
        && findKeyType(rightOperands) != null
        && FastPath.DISJUNCTIVE_JOIN.tryUse(
            Math.min(
                    estimator.estimateRowCount(join.left()),
                    estimator.estimateRowCount(join.right()))
                / equalities.size());
  }

  private PlanNode addKeys(Join join, List<Comparison> equalities) {
    KeyedInput left = repeatRows(join.left(), Lists.mapAll(equalities, Comparison::left));
    KeyedInput right = repeatRows(join.right(), Lists.mapAll(equalities, Comparison::right));
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(new Comparison(ComparisonOperator.EQUAL, left.key(), right.key()));
    if (left.index() != null && right.index() != null) {
      conjuncts.add(new Comparison(ComparisonOperator.EQUAL, left.index(), right.index()));
    }
    Variable index = left.index() != null ? left.index() : right.index();
    if (index != null) {
      List<When> branches = new ArrayList<>();
      for (Comparison equality : equalities.subList(0, equalities.size() - 1)) {
        branches.add(new When(equality, createIndex(branches.size())));
      }
      conjuncts.add(
          new Comparison(
              ComparisonOperator.EQUAL,
              index,
              new Case(branches, createIndex(branches.size()), Type.INTEGER)));
    }
    conjuncts.add(join.condition());
    return join.withInputs(left.plan(), right.plan()).withCondition(Connectives.conjoin(conjuncts));
  }

  private KeyedInput repeatRows(PlanNode input, List<Expression> operands) {
    if (areEqual(operands)) {
      return new KeyedInput(input, operands.getFirst(), null);
    }
    Variable key = context.allocate("key", requireNonNull(findKeyType(operands)));
    Variable index = context.allocate("alternative", Type.INTEGER);
    List<List<Expression>> projections = new ArrayList<>();
    for (Expression operand : operands) {
      List<Expression> projection = new ArrayList<>(input.outputs());
      projection.add(context.getSimplifier().simplify(new Cast(operand, key.type(), false)));
      projection.add(createIndex(projections.size()));
      projections.add(projection);
    }
    return new KeyedInput(
        new Expand(input, projections, Lists.concatenate(input.outputs(), List.of(key, index))),
        key,
        index);
  }

  /** Returns a type that holds all {@code operands} in their representation, or null. */
  private static @Nullable Type findKeyType(List<Expression> operands) {
    List<Type> types = Lists.mapAll(operands, Expression::type);
    if (areEqual(types)) {
      return types.getFirst();
    }
    if (types.stream().allMatch(Type::isInteger)) {
      return Type.BIGINT;
    }
    return types.stream().allMatch(Type::isString) ? Type.TEXT : null;
  }

  private static boolean areEqual(List<?> elements) {
    return elements.stream().allMatch(elements.getFirst()::equals);
  }

  private static Constant createIndex(int index) {
    return new Constant(Type.INTEGER, Value.of(index));
  }
}
