package io.wharf.exec.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.type.Decimals;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DivisorTest {
  @Test
  void matchesDivisionForOperandsOfEveryMagnitude() {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      long powerOfTwo = 1L << random.nextInt(63);
      for (long divisor :
          new long[] {powerOfTwo, powerOfTwo + random.nextLong(powerOfTwo), Long.MAX_VALUE}) {
        Divisor reciprocal = new Divisor(divisor);
        long value = random.nextLong() >> random.nextInt(64);
        long multiple = value - value % divisor;
        for (long dividend :
            new long[] {
              value, multiple, multiple - 1, multiple + divisor / 2, Long.MIN_VALUE, Long.MAX_VALUE
            }) {
          assertThat(reciprocal.divideFloor(dividend)).isEqualTo(Math.floorDiv(dividend, divisor));
          assertThat(reciprocal.divideTruncated(dividend)).isEqualTo(dividend / divisor);
          if (dividend != Long.MIN_VALUE) {
            assertThat(reciprocal.divideRounded(dividend))
                .isEqualTo(Decimals.divideRounded(dividend, divisor));
          }
        }
      }
    }
  }
}
