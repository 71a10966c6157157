package io.wharf.sql.optimizer;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;

/**
 * The scales of the numbers that flow unchanged into a column or an expression. They decide how a
 * DECFLOAT is rounded wherever it is compared, grouped or ranked.
 *
 * <p>Invariant: the rounding is monotonic, and changes no exact number.
 *
 * @param inexactScale the scale at which the inexact numbers print, or -1 if there is none
 * @param exactScale the largest scale of an exact number, or -1 if there is none
 * @param hasPlainNumeric whether an exact number has the type of a plain {@code numeric} column
 */
record ComparisonScale(int inexactScale, int exactScale, boolean hasPlainNumeric) {
  static final ComparisonScale NONE = new ComparisonScale(-1, -1, false);

  static ComparisonScale ofInexact(Type boundType) {
    return new ComparisonScale(boundType.scale(), -1, false);
  }

  static ComparisonScale ofExact(int scale, boolean isUnconstrained) {
    return new ComparisonScale(-1, scale, isUnconstrained && scale >= Decimals.COLUMN_TYPE.scale());
  }

  /** Returns the scales of a column that has the values of both, and prints the larger scale. */
  ComparisonScale mergeColumn(ComparisonScale other) {
    ComparisonScale merged = merge(other, Math.max(inexactScale, other.inexactScale));
    // The inexact values of one column must not be rounded to fewer digits than they print.
    return merged.inexactScale < 0
        ? merged
        : new ComparisonScale(merged.inexactScale, merged.exactScale, false);
  }

  /** Returns the scales of a comparison, which has only the digits that both operands print. */
  ComparisonScale mergeOperand(ComparisonScale other) {
    return inexactScale < 0 || other.inexactScale < 0
        ? merge(other, Math.max(inexactScale, other.inexactScale))
        : merge(other, Math.min(inexactScale, other.inexactScale));
  }

  private ComparisonScale merge(ComparisonScale other, int mergedInexactScale) {
    return new ComparisonScale(
        mergedInexactScale,
        Math.max(exactScale, other.exactScale),
        hasPlainNumeric || other.hasPlainNumeric);
  }

  /**
   * Returns the form in which the DECFLOAT {@code value} is compared. Beside an exact number that
   * may be a stored copy, it is rounded as that copy was. Otherwise a small value keeps the
   * significant digits by which PostgreSQL would distinguish it.
   *
   * <p>A plain {@code numeric} column has fewer digits, and does not record whether it rounded.
   * Only a number that uses its last digits counts as a copy, so that 1 or 0.95 compares exactly.
   */
  Expression roundValue(Expression value, TermSign sign) {
    boolean mayHaveCopy = exactScale >= inexactScale;
    ScalarFunction function;
    if (sign == TermSign.CANCELING) {
      function = mayHaveCopy ? ScalarFunction.ROUND : ScalarFunction.ROUND_DIFFERENCE;
    } else {
      function =
          mayHaveCopy ? ScalarFunction.ROUND_UNLESS_UNDERFLOW : ScalarFunction.ROUND_SIGNIFICANT;
    }
    Expression rounded = createRounding(function, value, Math.max(exactScale, inexactScale));
    return hasPlainNumeric && !mayHaveCopy
        ? createRounding(ScalarFunction.ROUND_AS_STORED, rounded, exactScale)
        : rounded;
  }

  private static Expression createRounding(ScalarFunction function, Expression value, int scale) {
    return new Expression.Call(
        function,
        List.of(value, new Expression.Constant(Type.INTEGER, Value.of(scale))),
        Type.DECFLOAT);
  }
}
