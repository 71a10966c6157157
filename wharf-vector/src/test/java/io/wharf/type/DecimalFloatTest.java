package io.wharf.type;

import static io.wharf.type.DecimalFloat.MATH_CONTEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Compares each operation with BigDecimal's, on seeded operands near ties and powers of ten. */
class DecimalFloatTest {
  private static final int CASE_COUNT = Integer.getInteger("wharf.decimalfloat.cases", 50_000);

  private final Random random = new Random(1);

  @Test
  void roundsArithmeticOnce() {
    for (int index = 0; index < CASE_COUNT; index++) {
      BigDecimal left = generateNumber(34);
      BigDecimal right = generateNumber(34);
      Object operands = List.of(left, right);
      assertValue(create(left).add(create(right)), left.add(right), operands);
      assertValue(create(left).multiply(create(right)), left.multiply(right), operands);
      if (right.signum() != 0) {
        assertValue(create(left).divide(create(right)), left.divide(right, MATH_CONTEXT), operands);
      }
    }
  }

  @Test
  void ordersEncodingsLikeNumbers() {
    for (int index = 0; index < CASE_COUNT; index++) {
      BigDecimal left = generateNumber(34);
      BigDecimal right = index % 8 == 0 ? left.stripTrailingZeros() : generateNumber(34);
      BigDecimal leftEncoding = create(left).encode(new Int128()).toBigDecimal(0);
      BigDecimal rightEncoding = create(right).encode(new Int128()).toBigDecimal(0);
      assertThat(leftEncoding.compareTo(rightEncoding))
          .as("%s and %s", left, right)
          .isEqualTo(left.compareTo(right));
    }
  }

  @Test
  void roundsToScaleInEachMode() {
    for (int index = 0; index < CASE_COUNT; index++) {
      BigDecimal value = generateNumber(34);
      int scale = value.scale() - random.nextInt(-2, 40);
      for (RoundingMode mode :
          List.of(
              RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
        assertValue(
            create(value).round(scale, mode),
            value.setScale(scale, mode),
            List.of(value, scale, mode));
      }
    }
  }

  @Test
  void convertsFromAndToFixedPoint() {
    for (int index = 0; index < CASE_COUNT; index++) {
      int precision = random.nextInt(1, 39);
      Type type =
          Type.decimal(precision, random.nextInt(precision + 1))
              .withVariant(random.nextBoolean() ? Type.Variant.INEXACT : Type.Variant.DECLARED);
      Int128 unscaled = new Int128().set(generateNumber(38).unscaledValue());
      BigDecimal exact = unscaled.toBigDecimal(type.scale());
      assertValue(
          new DecimalFloat().set(unscaled.getHigh(), unscaled.getLow(), type), exact, exact);
      BigDecimal value = generateNumber(34);
      BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
      boolean hasUnknownDigits = rounded.precision() - Math.max(type.scale() - 6, 0) > 34;
      assertThat(getOutcome(() -> create(value).roundToType(type, new Int128())))
          .as("%s as %s %s", value, type.variant(), type)
          .isEqualTo(
              hasUnknownDigits
                  ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE
                  : getOutcome(() -> new Int128().setSignificant(value, type)));
    }
  }

  @Test
  void roundsMeanOfWideSumOnce() {
    int convertedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      long count = 1 + (random.nextLong() >>> random.nextInt(20, 64));
      BigInteger sum = generateNumber(62).unscaledValue();
      sum = index % 2 == 0 ? sum : sum.multiply(BigInteger.valueOf(count));
      DecimalFloat mean = new DecimalFloat();
      if (mean.trySetQuotient(
          sum.shiftRight(192).longValue(),
          sum.shiftRight(128).longValue(),
          sum.shiftRight(64).longValue(),
          sum.longValue(),
          43,
          count)) {
        convertedCount++;
        assertValue(
            mean,
            new BigDecimal(sum, 43).divide(BigDecimal.valueOf(count), MATH_CONTEXT),
            List.of(sum, count));
      }
    }
    assertThat(convertedCount).isGreaterThan(CASE_COUNT / 4);
  }

  @Test
  void limitsExponent() {
    assertValue(create(new BigDecimal("9.9e2999")), new BigDecimal("9.9e2999"), "largest");
    assertValue(create(new BigDecimal("1e-3000")), new BigDecimal("1e-3000"), "smallest");
    assertValue(create(new BigDecimal("9.9e-3001")), BigDecimal.ZERO, "too small");
    assertThatThrownBy(() -> create(new BigDecimal("-1e3000")).encode(new Int128()))
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState().getCode()).isEqualTo("22003"));
  }

  private BigDecimal generateNumber(int maxDigitCount) {
    BigInteger limit =
        BigInteger.TEN.pow(
            random.nextInt(3) == 0 ? maxDigitCount : random.nextInt(1, maxDigitCount + 1));
    BigInteger offset = BigInteger.valueOf(random.nextInt(-2, 3));
    BigInteger magnitude =
        switch (random.nextInt(7)) {
          case 0 -> offset;
          case 1 -> limit.divide(BigInteger.valueOf(random.nextInt(2, 11))).add(offset);
          case 2 -> limit.divide(BigInteger.TEN).add(offset);
          case 3 -> BigInteger.ONE.shiftLeft(random.nextInt(limit.bitLength())).add(offset);
          default -> new BigInteger(256, random);
        };
    BigDecimal value = new BigDecimal(magnitude.mod(limit), random.nextInt(-5, 45));
    return random.nextBoolean() ? value : value.negate();
  }

  /** Half of the operands have a coefficient of 34 digits, as decoded values do. */
  private DecimalFloat create(BigDecimal value) {
    DecimalFloat number = new DecimalFloat().set(value);
    return random.nextBoolean() ? number : encodeAndDecode(number);
  }

  private static DecimalFloat encodeAndDecode(DecimalFloat number) {
    Int128 encoding = number.encode(new Int128());
    return new DecimalFloat().set(encoding.getHigh(), encoding.getLow(), Type.DECFLOAT);
  }

  private static void assertValue(DecimalFloat actual, BigDecimal exact, Object operands) {
    assertThat(encodeAndDecode(actual).toBigDecimal())
        .as("%s", operands)
        .isEqualByComparingTo(exact.round(MATH_CONTEXT));
  }

  private static Object getOutcome(Supplier<Int128> conversion) {
    try {
      return conversion.get().toBigDecimal(0);
    } catch (WharfException e) {
      return e.getSqlState();
    }
  }
}
