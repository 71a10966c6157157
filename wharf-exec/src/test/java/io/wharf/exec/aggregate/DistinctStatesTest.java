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
        byte[] state = RangeSetCodec.encode(values);
        assertThat(RangeSetCodec.decode(state, 0, state.length))
            .isEqualTo(Arrays.stream(values).distinct().sorted().toArray());
      }
    }
  }

  @Test
  void serializesSparseRangeInFewBitsForEachValue() {
    Map.of(100, 12, 2000, 7)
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
