package io.wharf.sql.binder;

import io.wharf.error.WharfException;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import java.math.BigDecimal;
import java.util.List;

/**
 * Sums of squares and of decayed weights normally have tiny terms. The total must keep {@link
 * Decimals#MIN_SIGNIFICANT_DIGITS} digits, and each term only one, so that a total of zero is
 * exact.
 */
final class PowerSums {
  private PowerSums() {}

  /** Returns whether {@code function} adds up {@code arguments}, which are one inexact power. */
  static boolean isPowerSum(AggregateFunction function, List<Expression> arguments) {
    return (function == AggregateFunction.SUM || function == AggregateFunction.AVG)
        && arguments.getFirst() instanceof Expression.Call call
        && call.type().isInexact()
        && (call.function() == ScalarFunction.POWER
            || call.function() == ScalarFunction.EXP
            || (call.function() == ScalarFunction.MULTIPLY
                && call.arguments().getFirst().equals(call.arguments().getLast())))
        && !ExpressionAnalysis.isVolatile(call)
        && !Expressions.containsMatch(call, Expression.Subquery.class::isInstance);
  }

  /** Returns an equivalent of {@code term} that underflows only if it rounds to zero. */
  static Expression relaxTerm(Expression.Call term) {
    Expression unchecked =
        new Expression.Call(
            term.function(), term.arguments(), term.type().withVariant(Type.Variant.DERIVED));
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                compare(unchecked, ComparisonOperator.NOT_EQUAL, BigDecimal.ZERO),
                new Expression.Cast(unchecked, term.type(), false))),
        term);
  }

  /** Returns {@code total}, or fails if that is too small for terms of {@code termType}. */
  static Expression checkTotal(Expression total, Type termType) {
    BigDecimal minimum =
        BigDecimal.valueOf(1, termType.scale() - Decimals.MIN_SIGNIFICANT_DIGITS + 1);
    Expression underflows =
        new Expression.And(
            List.of(
                compare(total, ComparisonOperator.NOT_EQUAL, BigDecimal.ZERO),
                compare(
                    FunctionCatalog.resolveFunction("abs", List.of(total)),
                    ComparisonOperator.LESS,
                    minimum)));
    WharfException error = Decimals.createUnderflowError(termType);
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                underflows,
                new Expression.Fail(
                    error.getSqlState(), String.valueOf(error.getMessage()), total.type()))),
        total);
  }

  private static Expression compare(
      Expression value, ComparisonOperator operator, BigDecimal bound) {
    return new Expression.Comparison(
        operator,
        value,
        new Expression.Constant(value.type(), Decimals.toValue(value.type(), bound)));
  }
}
