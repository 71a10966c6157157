package io.wharf.sql.resolution;

import static io.wharf.type.Decimals.createType;
import static io.wharf.type.Decimals.getIntegerDigits;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Variable;
import io.wharf.text.TimeUnitName;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The static precision and scale of each function that returns {@code numeric}. */
final class NumericResultTypes {
  /** A product that exceeds 38 digits is rounded, but to no fewer fractional digits than this. */
  private static final int MINIMUM_ROUNDED_PRODUCT_SCALE = 20;

  /** A quotient of constants with more leading fractional zeros than this gets a larger scale. */
  private static final int MAX_LEADING_ZEROS = 4;

  private NumericResultTypes() {}

  static Type getResultType(ScalarFunction function, List<Expression> arguments) {
    Type left = arguments.getFirst().type();
    Type right = arguments.getLast().type();
    int leftDigits = getIntegerDigits(left);
    int rightDigits = getIntegerDigits(right);
    int maxScale = Math.max(left.scale(), right.scale());
    Type result =
        switch (function) {
          case ADD, SUBTRACT -> createType(Math.max(leftDigits, rightDigits) + 1, maxScale);
          case MULTIPLY ->
              createType(
                  leftDigits + rightDigits,
                  Math.min(
                      left.scale() + right.scale(),
                      Math.max(
                          Math.max(maxScale, MINIMUM_ROUNDED_PRODUCT_SCALE),
                          Type.MAX_DECIMAL_PRECISION - leftDigits - rightDigits)));
          case DIVIDE -> getQuotientType(arguments.getFirst(), arguments.getLast());
          case MODULO -> createType(Math.min(leftDigits, rightDigits), maxScale);
          case DIV -> createType(leftDigits + right.scale(), 0);
          case NEGATE, ABS -> left;
          case SIGN -> createType(1, 0);
          case ROUND, TRUNC, CEIL, FLOOR ->
              createType(
                  leftDigits + 1,
                  arguments.size() == 1 ? 0 : getRoundedScale(left, arguments.getLast()));
          case EXTRACT -> getExtractType(arguments.getFirst(), right);
          default -> Decimals.DEFAULT_TYPE;
        };
    boolean keepsAllDigits =
        switch (function) {
          case ADD, SUBTRACT, MODULO -> true;
          case MULTIPLY -> result.scale() == left.scale() + right.scale();
          default -> false;
        };
    if (function == ScalarFunction.MULTIPLY && !keepsAllDigits) {
      return result.withVariant(Type.Variant.INEXACT);
    }
    return keepsAllDigits
        ? Decimals.inheritVariant(Decimals.inheritVariant(result, left), right)
        : Decimals.inheritInexactness(Decimals.inheritInexactness(result, left), right);
  }

  private static Type getQuotientType(Expression dividend, Expression divisor) {
    Type type = Decimals.getQuotientType(dividend.type(), divisor.type());
    BigDecimal left = findNonZeroValue(dividend);
    BigDecimal right = findNonZeroValue(divisor);
    if (left == null || right == null) {
      return type;
    }
    BigDecimal quotient = left.divide(right, MathContext.DECIMAL64);
    int leadingZeroCount = quotient.scale() - quotient.precision();
    return leadingZeroCount <= MAX_LEADING_ZEROS
        ? type
        : createType(0, leadingZeroCount + Decimals.DEFAULT_TYPE.scale())
            .withVariant(Type.Variant.INEXACT);
  }

  /** Returns null unless {@code expression} is an exact constant other than zero. */
  private static @Nullable BigDecimal findNonZeroValue(Expression expression) {
    if (expression instanceof Expression.Cast cast && cast.operand().type().isInteger()) {
      return findNonZeroValue(cast.operand());
    }
    if (!(expression instanceof Constant(Type type, Value value)) || value.isNull()) {
      return null;
    }
    BigDecimal number = Decimals.toBigDecimal(type, value);
    return number.signum() == 0 ? null : number;
  }

  private static int getRoundedScale(Type operandType, Expression digitCount) {
    return switch (digitCount) {
      case Constant(_, Value.LongValue(long value)) ->
          Math.clamp(value, 0, Type.MAX_DECIMAL_PRECISION);
      case Expression.Cast cast when cast.operand().type().isInteger() ->
          getRoundedScale(operandType, cast.operand());
      case Variable _,
          Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          operandType.scale();
    };
  }

  private static Type getExtractType(Expression field, Type sourceType) {
    if (!(field instanceof Constant(_, Value.BytesValue name))) {
      return createType(Type.MAX_DECIMAL_PRECISION, 6);
    }
    return switch (TimeUnitName.parse(name.toString())) {
      case EPOCH -> sourceType.kind() == TypeKind.DATE ? createType(18, 0) : createType(18, 6);
      case SECOND -> createType(2, 6);
      case MILLISECOND -> createType(5, 3);
      default -> createType(10, 0);
    };
  }
}
