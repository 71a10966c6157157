package io.wharf.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class Int128Test {
  private final Random random = new Random(1);

  @Test
  void agreesWithBigIntegerOrReportsOverflow() {
    for (int i = 0; i < 50_000; i++) {
      BigInteger left = generateInteger();
      BigInteger right = generateInteger();
      Int128 other = new Int128().set(right);
      int exponent = random.nextInt(39);
      assertResult(left, left.add(right), value -> value.add(other.getHigh(), other.getLow()));
      assertResult(
          left, left.subtract(right), value -> value.subtract(other.getHigh(), other.getLow()));
      assertResult(
          left, left.multiply(right), value -> value.multiply(other.getHigh(), other.getLow()));
      assertResult(
          left,
          new BigDecimal(left, exponent).setScale(0, RoundingMode.HALF_UP).unscaledValue(),
          value -> value.rescale(-exponent));
      if (right.signum() != 0) {
        BigDecimal quotient =
            new BigDecimal(left, -exponent).divide(new BigDecimal(right), 0, RoundingMode.HALF_UP);
        assertResult(
            left,
            quotient.unscaledValue(),
            value -> value.divide(exponent, other.getHigh(), other.getLow()));
      }
      assertThat(other.toDouble(exponent)).isEqualTo(new BigDecimal(right, exponent).doubleValue());
    }
  }

  @Test
  void acceptsExactlyThePrecisionOfTheType() {
    for (int precision = 1; precision <= Type.MAX_DECIMAL_PRECISION; precision++) {
      Type type = Type.decimal(precision, 0);
      BigInteger limit = BigInteger.TEN.pow(precision);
      new Int128()
          .set(limit.subtract(BigInteger.ONE))
          .requirePrecision(type)
          .negate()
          .requirePrecision(type);
      assertThatThrownBy(() -> new Int128().set(limit).requirePrecision(type))
          .isInstanceOf(WharfException.class);
      assertThatThrownBy(() -> new Int128().set(limit.negate()).requirePrecision(type))
          .isInstanceOf(WharfException.class);
    }
  }

  private BigInteger generateInteger() {
    int bitCount = random.nextInt(127);
    BigInteger magnitude =
        random.nextInt(4) == 0
            ? BigInteger.ONE.shiftLeft(bitCount).subtract(BigInteger.valueOf(random.nextInt(2)))
            : new BigInteger(bitCount, random);
    return random.nextBoolean() ? magnitude : magnitude.negate();
  }

  private static void assertResult(
      BigInteger operand, BigInteger expected, UnaryOperator<Int128> operation) {
    try {
      Int128 result = operation.apply(new Int128().set(operand));
      assertThat(Int128.toBigInteger(result.getHigh(), result.getLow())).isEqualTo(expected);
    } catch (WharfException e) {
      assertThat(e.getSqlState()).isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
      assertThat(expected.abs().bitLength()).isGreaterThan(127);
    }
  }
}
