package io.wharf.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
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
  void dividesByARepeatedDivisor() {
    Int128 value = new Int128();
    for (int i = 0; i < 5000; i++) {
      long divisor = Math.max(1, generateInteger().longValue() & Long.MAX_VALUE);
      for (int use = 0; use < 30; use++) {
        BigInteger dividend = generateInteger().abs();
        long remainder = value.set(dividend).divideMagnitude(divisor);
        assertThat(
                new BigInteger[] {
                  Int128.toBigInteger(value.getHigh(), value.getLow()),
                  BigInteger.valueOf(remainder)
                })
            .isEqualTo(dividend.divideAndRemainder(BigInteger.valueOf(divisor)));
      }
    }
  }

  @Test
  void dropsDigitsLikeBigDecimal() {
    for (int i = 0; i < 20_000; i++) {
      int digitCount = random.nextInt(39);
      BigInteger generated = generateInteger();
      // Half of the values are ties or have no fraction.
      BigInteger half = BigInteger.TEN.pow(digitCount).shiftRight(1).max(BigInteger.ONE);
      BigInteger operand = i % 2 == 0 ? generated : generated.subtract(generated.remainder(half));
      for (RoundingMode mode :
          List.of(
              RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
        assertResult(
            operand,
            new BigDecimal(operand, digitCount).setScale(0, mode).unscaledValue(),
            value -> value.dropDigits(digitCount, mode));
      }
    }
  }

  @Test
  void roundsQuotientsOfWideDivisorsAtTies() {
    for (int i = 0; i < 50_000; i++) {
      BigInteger half = new BigInteger(64 + random.nextInt(30), random).setBit(63);
      BigInteger dividend =
          half.multiply(BigInteger.valueOf(random.nextInt() >> random.nextInt(32)))
              .add(BigInteger.valueOf(random.nextInt(-1, 2)));
      Int128 divisor = new Int128().set(half.shiftLeft(1));
      assertResult(
          dividend,
          new BigDecimal(dividend)
              .divide(divisor.toBigDecimal(0), 0, RoundingMode.HALF_UP)
              .unscaledValue(),
          value -> value.divide(0, divisor.getHigh(), divisor.getLow()));
    }
  }

  @Test
  void roundsScaledQuotientsOfEverySizeAtTies() {
    for (int i = 0; i < 100_000; i++) {
      int exponent = random.nextInt(1, 30);
      BigInteger factor =
          new BigInteger(random.nextInt(1, 124 - 4 * exponent), random).add(BigInteger.ONE);
      // The scaled dividend is an odd multiple of half the divisor, or close to one.
      BigInteger dividend = factor.multiply(BigInteger.valueOf(random.nextInt(8) | 1));
      Int128 divisor =
          new Int128()
              .set(factor.shiftLeft(exponent + 1).add(BigInteger.valueOf(random.nextInt(-1, 2))));
      assertResult(
          dividend,
          new BigDecimal(dividend, -exponent)
              .divide(divisor.toBigDecimal(0), 0, RoundingMode.HALF_UP)
              .unscaledValue(),
          value -> value.divide(exponent, divisor.getHigh(), divisor.getLow()));
    }
  }

  @Test
  void convertsDoublesLikeBigDecimal() {
    for (int i = 0; i < 200_000; i++) {
      int digits = random.nextBoolean() ? 6 : 15;
      long limit = Decimals.getPowerOfTen(digits);
      // Ties, powers of ten and their neighbors are the hard cases.
      long significand =
          i % 5 == 0
              ? limit * 10
              : random.nextLong(-limit, limit) * 10 + (i % 2 == 0 ? 5 : random.nextInt(10));
      double center =
          BigDecimal.valueOf(significand, digits + random.nextInt(-15, 12)).doubleValue();
      double value = center + random.nextInt(-2, 3) * Math.ulp(center);
      int scale = random.nextInt(22);
      assertThat(new Int128().setDouble(value, digits, Type.decimal(38, scale)).toBigDecimal(scale))
          .isEqualTo(
              new BigDecimal(value, new MathContext(digits, RoundingMode.HALF_EVEN))
                  .setScale(scale, RoundingMode.HALF_UP));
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
