package io.wharf.exec.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.wharf.type.Type;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctStatesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodesRangesOfEveryDensityAndPosition() {
    for (long first :
        new long[] {0, -65_536, 457L << 16, Long.MIN_VALUE, Long.MAX_VALUE - 65_535}) {
      for (int count = 1; count < 2_000_000; count = count * 3 / 2 + 1) {
        int start = random.nextBoolean() ? 0 : random.nextInt(65_536);
        long[] values = random.longs(count, start, 65_536).map(offset -> first + offset).toArray();
        AdaptiveLongSet merged = new AdaptiveLongSet(2);
        for (int[] run : new int[][] {{0, count / 2}, {count / 3, count}, {0, count / 9}}) {
          AdaptiveLongSet part = new AdaptiveLongSet(2);
          part.addValues(values, run[0], run[1]);
          byte[] state = part.serialize();
          if (random.nextBoolean()) {
            merged.addSerialized(state, 0, state.length);
          } else {
            merged.addAll(part);
          }
        }
        long expectedCount = Arrays.stream(values).distinct().count();
        assertThat(merged.countValues()).isEqualTo(expectedCount);

        Arrays.stream(values).forEach(merged::add);
        assertThat(merged.countValues()).isEqualTo(expectedCount);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 70, 829_348_951, 1L << 44, 0x9E3779B97F4A7C15L})
  void countsSparseValuesAtEverySizeAndRepetition(long stride) {
    for (int count = 1; count < 600_000; count = count * 3 + 1) {
      for (long limit : new long[] {2, count / 5 + 1, 20L * count}) {
        long[] values = random.longs(count, -1, limit).map(value -> value * stride).toArray();
        // One frequent value fills a radix partition.
        Arrays.fill(values, count / 2, count * 3 / 4, values[0]);
        AdaptiveLongSet merged = new AdaptiveLongSet(64);
        AdaptiveLongSet part = new AdaptiveLongSet(2);
        Arrays.stream(values, 0, count / 3).forEach(part::add);
        byte[] state = part.serialize();
        merged.addSerialized(state, 0, state.length);
        merged.addValues(values, count / 4, count);
        merged.addAll(part);

        assertThat(merged.countValues()).isEqualTo(Arrays.stream(values).distinct().count());
      }
    }
  }

  @Test
  void boundsTheMemoryOfRepeatedSparseValues() {
    AdaptiveLongSet set = new AdaptiveLongSet(2);
    random.longs(2_000_000, 0, 5000).forEach(value -> set.add(value * 829_348_951));

    assertThat(set.getRetainedBytes()).isLessThan(8L * Long.BYTES * 5000);
    assertThat(set.serialize().length).isLessThan(7 * 5000);
  }

  @Test
  void keepsEqualLowBitsOfDifferentRangesApart() {
    long[] values = random.longs(500, 0, 65_536).distinct().toArray();
    AdaptiveLongSet merged = new AdaptiveLongSet(2);
    AdaptiveLongSet whole = new AdaptiveLongSet(2);
    for (long first : new long[] {0, 1L << 26, -65_536, 0}) {
      long[] shifted = Arrays.stream(values).map(value -> first + value).toArray();
      AdaptiveLongSet part = new AdaptiveLongSet(2);
      part.addValues(shifted, 0, shifted.length);
      whole.addValues(shifted, 0, shifted.length);
      byte[] state = part.serialize();
      merged.addSerialized(state, 0, state.length);
    }

    assertThat(merged.countValues()).isEqualTo(whole.countValues()).isEqualTo(3L * values.length);
  }

  @Test
  void serializesSparseRangeInFewBitsForEachValue() {
    Map.of(100, 13, 2000, 10)
        .forEach(
            (count, maxBits) -> {
              AdaptiveLongSet set = new AdaptiveLongSet(2);
              random.longs(count, 65_536, 131_072).forEach(set::add);
              assertThat(set.serialize().length * Byte.SIZE).isLessThan(count * maxBits);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 256, 257, 600, 20_000})
  void estimatesTheSameCountForAnyDivisionOfTheHashes(int count) {
    long[] hashes = random.longs(count).toArray();
    SparseSketch whole = new SparseSketch();
    Arrays.stream(hashes).forEach(whole::addHash);
    SparseSketch merged = new SparseSketch();
    for (int[] range : new int[][] {{0, count / 4}, {count / 5, count}, {0, count / 2}}) {
      SparseSketch part = new SparseSketch();
      Arrays.stream(hashes, range[0], range[1]).forEach(part::addHash);
      ColumnBuilder state = new ColumnBuilder(Type.BYTEA);
      part.appendState(state);
      assertThat(state.getStringBytes()).isLessThanOrEqualTo(16 * count);
      merged.addState((BytesColumn) state.getView(), 0);
    }
    assertThat(merged.estimateCount())
        .isEqualTo(whole.estimateCount())
        .isCloseTo(count, within(count / 25L));
  }
}
