package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.optimizer.ExpressionAnalysis.mayFail;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesOnly;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Fail;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Builds AND, OR and NOT in normal form: flat, without redundant operands, and with NOT innermost.
 */
final class Connectives {
  private Connectives() {}

  static Expression conjoin(List<Expression> operands) {
    List<Expression> flattened = new ArrayList<>();
    operands.forEach(operand -> flattened.addAll(splitConjuncts(operand)));
    return flattened.contains(Expression.FALSE)
        ? Expression.FALSE
        : combineConjuncts(removeDuplicates(flattened));
  }

  /** Also moves the conjuncts that all operands share out of the disjunction. */
  static Expression disjoin(List<Expression> operands) {
    List<Expression> flattened = new ArrayList<>();
    for (Expression operand : operands) {
      if (operand instanceof Or(var nested)) {
        flattened.addAll(nested);
      } else if (!operand.equals(Expression.FALSE)) {
        flattened.add(operand);
      }
    }
    if (flattened.contains(Expression.TRUE)) {
      return Expression.TRUE;
    }
    List<Expression> distinct = removeDuplicates(flattened);
    return switch (distinct.size()) {
      case 0 -> Expression.FALSE;
      case 1 -> distinct.getFirst();
      default -> extractCommonConjuncts(distinct);
    };
  }

  static Expression negate(Expression operand) {
    return switch (operand) {
      case Constant constant when !constant.value().isNull() ->
          constant.equals(Expression.TRUE) ? Expression.FALSE : Expression.TRUE;
      case Constant _, Fail _ -> operand;
      case Not(var negated) -> negated;
      case And(var operands) -> disjoin(mapAll(operands, Connectives::negate));
      case Or(var operands) -> conjoin(mapAll(operands, Connectives::negate));
      case Comparison(var operator, var left, var right) ->
          switch (operator) {
            case EQUAL -> new Comparison(ComparisonOperator.NOT_EQUAL, left, right);
            case NOT_EQUAL -> new Comparison(ComparisonOperator.EQUAL, left, right);
            case LESS -> new Comparison(ComparisonOperator.GREATER_OR_EQUAL, left, right);
            case LESS_OR_EQUAL -> new Comparison(ComparisonOperator.GREATER, left, right);
            case GREATER -> new Comparison(ComparisonOperator.LESS_OR_EQUAL, left, right);
            case GREATER_OR_EQUAL -> new Comparison(ComparisonOperator.LESS, left, right);
            case NOT_DISTINCT -> new Not(operand);
          };
      case Variable _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Subquery _ ->
          new Not(operand);
    };
  }

  /**
   * Returns a predicate on {@code variables} alone that {@code predicate} implies and that cannot
   * fail.
   */
  static Expression findImplied(Expression predicate, Set<Variable> variables) {
    return switch (predicate) {
      case And(var operands) ->
          conjoin(mapAll(operands, operand -> findImplied(operand, variables)));
      case Or(var operands) ->
          disjoin(mapAll(operands, operand -> findImplied(operand, variables)));
      case Variable _,
          Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Fail _,
          Expression.Subquery _ ->
          usesOnly(predicate, variables) && !mayFail(predicate) ? predicate : Expression.TRUE;
    };
  }

  /** Keeps the first of equal operands. Volatile operands are never equal. */
  static List<Expression> removeDuplicates(List<Expression> operands) {
    if (operands.size() < 2) {
      return operands;
    }
    Set<Expression> seen = new HashSet<>();
    List<Expression> distinct = new ArrayList<>();
    for (Expression operand : operands) {
      if (seen.add(operand) || isVolatile(operand)) {
        distinct.add(operand);
      }
    }
    return distinct;
  }

  private static Expression extractCommonConjuncts(List<Expression> alternatives) {
    List<Expression> common = new ArrayList<>(splitConjuncts(alternatives.getFirst()));
    for (Expression alternative : alternatives) {
      if (!common.isEmpty()) {
        common.retainAll(new HashSet<>(splitConjuncts(alternative)));
      }
    }
    // A conjunct that can fail stays behind the conjuncts that guard it.
    common.removeIf(ExpressionAnalysis::mayFail);
    if (common.isEmpty()) {
      return new Or(alternatives);
    }
    Expression remainder =
        disjoin(
            mapAll(
                alternatives,
                alternative ->
                    combineConjuncts(
                        splitConjuncts(alternative).stream()
                            .filter(conjunct -> !common.contains(conjunct))
                            .toList())));
    return conjoin(concatenate(common, List.of(remainder)));
  }
}
