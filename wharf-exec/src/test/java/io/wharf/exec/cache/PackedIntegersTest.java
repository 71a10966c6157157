package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedIntegersTest {
  private static final int ROW_COUNT = 10_000;

  @ParameterizedTest
  @CsvSource({
    "1000000, 30000, 2",
    "1000000, 2000000000, 4",
    "1000, 50000000, 4",
    "1000, 4000000000, 8",
    "999, 50000000, 8"
  })
  void packsMultiplesByTheirQuotients(long factor, long maxQuotient, int expectedWidth) {
    SplittableRandom random = new SplittableRandom(1);
    long[] values =
        random.longs(ROW_COUNT, -maxQuotient, maxQuotient).map(value -> value * factor).toArray();
    ByteBuffer stored = ByteBuffer.allocate(9 * ROW_COUNT);
    new PackedIntegers(values, ROW_COUNT, null).writeTo(stored);
    PackedIntegers packed = new PackedIntegers(stored.flip());

    assertThat(packed.getRetainedBytes() / ROW_COUNT).isEqualTo(expectedWidth);
    assertRangesMatch(packed, values, random);
  }

  @ParameterizedTest
  @CsvSource({"16, 16", "17, 17", "24, 24", "25, 32", "34, 34", "47, 47", "49, 64"})
  void packsWideValuesInTheirBits(int bitCount, int expectedBitCount) {
    SplittableRandom random = new SplittableRandom(1);
    long[] values = random.longs(ROW_COUNT, -77, (1L << bitCount) - 77).toArray();
    ByteBuffer stored = ByteBuffer.allocate(9 * ROW_COUNT);
    new PackedIntegers(values, ROW_COUNT, null, true).writeTo(stored);
    PackedIntegers packed = new PackedIntegers(stored.flip());

    assertThat(Byte.SIZE * packed.getRetainedBytes() / ROW_COUNT).isEqualTo(expectedBitCount);
    assertRangesMatch(packed, values, random);
  }

  private static void assertRangesMatch(
      PackedIntegers packed, long[] values, SplittableRandom random) {
    assertThat(selectRange(packed, Long.MIN_VALUE, Long.MAX_VALUE)).isEqualTo(values);
    for (int attempt = 0; attempt < 200; attempt++) {
      long first = values[random.nextInt(ROW_COUNT)];
      long second = random.nextBoolean() ? first : values[random.nextInt(ROW_COUNT)];
      long low = Math.min(first, second) + random.nextInt(-1, 2);
      long high = Math.max(first, second) + random.nextInt(-1, 2);
      assertThat(selectRange(packed, low, high))
          .isEqualTo(
              Arrays.stream(values).filter(value -> value >= low && value <= high).toArray());
    }
  }

  private static long[] selectRange(PackedIntegers packed, long low, long high) {
    RowMask mask = new RowMask();
    mask.selectAll(ROW_COUNT);
    packed.retainRanges(new long[] {low, high}, false, mask, new long[ROW_COUNT]);
    LongStream.Builder selected = LongStream.builder();
    RowSelection selection = new RowSelection();
    long[] buffer = new ColumnBuffers().getLongs();
    for (selection.start(mask); selection.advance(mask); ) {
      Arrays.stream(packed.unpackValues(selection, buffer), 0, selection.getCount())
          .forEach(selected);
    }
    return selected.build().toArray();
  }
}
