package io.wharf.exec.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparseIndexTest {
  private static final int KEY_COUNT = 150_000;

  /** The ids grow while keys are inserted, and the expected count may be wrong either way. */
  @ParameterizedTest
  @CsvSource({
    "1, 10000000000, 1, 6, 150000",
    "-5000000, 5000000, 1, 1, 150000",
    "0, 4294967296, 1, 2048, 1500000",
    "-9223372036854775808, 9223372036854775807, 1, 2048, 150000",
    "-9223372036854775808, 9223372036854775807, 1099511627776, 300, 400000",
    "9223372000000000000, 9223372036854775807, 4096, 40, 130000"
  })
  void findsExactlyTheInsertedKeys(
      long minimum, long maximum, long stride, int idLimit, long expectedKeyCount) {
    SplittableRandom random = new SplittableRandom(1);
    long[] keys =
        LongStream.concat(
                LongStream.of(minimum, maximum),
                random.longs(minimum / stride + 1, maximum / stride).map(key -> key * stride))
            .distinct()
            .limit(KEY_COUNT)
            .toArray();
    SparseIndex index = new SparseIndex(minimum, maximum, expectedKeyCount, Long.MAX_VALUE);
    Map<Long, Integer> expectedIds = new HashMap<>();
    for (int start = 0; start < keys.length; start += 1000) {
      int batchIdLimit = 1 + (int) ((long) idLimit * start / keys.length);
      int[] ids = random.ints(1000, 0, batchIdLimit).toArray();
      for (int row = 0; row < ids.length; row++) {
        expectedIds.put(keys[start + row], ids[row]);
      }
      assertThat(tryInsert(index, Arrays.copyOfRange(keys, start, start + 1000), ids, batchIdLimit))
          .isTrue();
    }
    index.trim();

    // A power of two leaves the low bits, which alone are hashed, unchanged.
    for (long offset : new long[] {0, 1, -stride, 1L << 32, 1L << 33, 1L << 34, 1L << 36}) {
      long[] probed = Arrays.stream(keys).map(key -> key + offset).toArray();
      int[] expected =
          Arrays.stream(probed)
              .mapToInt(key -> expectedIds.getOrDefault(key, BuildPages.NO_ROW))
              .toArray();
      assertThat(Arrays.mismatch(findIds(index, probed), expected))
          .as("offset %d", offset)
          .isEqualTo(-1);
    }
  }

  /** The table is overloaded, so that the repeated keys are in all levels. */
  @Test
  void refusesRepeatedKeyInAnyLevel() {
    long[] keys = LongStream.range(0, 20_000).map(number -> number * 1001).toArray();
    for (int repeatedIndex = 0; repeatedIndex < keys.length; repeatedIndex += 199) {
      SparseIndex index = new SparseIndex(0, Long.MAX_VALUE, 1, Long.MAX_VALUE);
      assertThat(tryInsert(index, keys, new int[keys.length], 1)).isTrue();
      assertThat(tryInsert(index, new long[] {keys[repeatedIndex]}, new int[] {1}, 2)).isFalse();
    }
  }

  @Test
  void refusesKeyOutsideItsBoundsOrRepeatedInOneBatchOrBeyondItsMemory() {
    int[] ids = {0, 0};
    assertThat(tryInsert(new SparseIndex(0, 9, 2, 1 << 20), new long[] {0, 9}, ids, 1)).isTrue();
    assertThat(tryInsert(new SparseIndex(0, 9, 2, 1 << 20), new long[] {0, 10}, ids, 1)).isFalse();
    assertThat(tryInsert(new SparseIndex(0, 9, 2, 1 << 20), new long[] {3, 3}, ids, 1)).isFalse();
    assertThat(tryInsert(new SparseIndex(0, 9, 2, 1 << 10), new long[] {0, 9}, ids, 1)).isFalse();
  }

  @Test
  void holdsKeysThatAreHundredsApartInAboutThreeBytesEach() {
    int keyCount = 3_000_000;
    long maximum = 1_000_000_000;
    SparseIndex index = new SparseIndex(0, 4 * maximum, keyCount, Long.MAX_VALUE);
    long[] keys = new long[2000];
    for (int start = 0; start < keyCount; start += keys.length) {
      long firstKey = 333L * start;
      Arrays.setAll(keys, row -> firstKey + 333L * row);
      assertThat(tryInsert(index, keys, new int[keys.length], 6)).isTrue();
    }

    assertThat(index.getRetainedBytes())
        .isLessThan(keyCount * 34L / 10)
        .isBetween(
            SparseIndex.estimateBytes(4 * maximum, keyCount, 6) * 98 / 100,
            SparseIndex.estimateBytes(4 * maximum, keyCount, 6) * 102 / 100);
  }

  private static boolean tryInsert(SparseIndex index, long[] keys, int[] ids, int idLimit) {
    return index.tryInsert(LongColumn.ofUnbounded(keys, null), ids, keys.length, idLimit);
  }

  private static int[] findIds(SparseIndex index, long[] keys) {
    int[] ids = new int[keys.length];
    index
        .openProber()
        .findFirstRows(new Batch(keys.length, LongColumn.ofUnbounded(keys, null)), ids);
    return ids;
  }
}
