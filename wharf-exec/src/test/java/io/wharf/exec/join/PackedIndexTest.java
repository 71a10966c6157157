package io.wharf.exec.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import org.junit.jupiter.api.Test;

class PackedIndexTest {
  @Test
  void holdsThirtyMillionKeysOfSixRowsInFourBitsEach() {
    int keyCount = 30_000_000;
    PackedIndex index = new PackedIndex(2 * keyCount);
    long[] keys = new long[2000];
    int[] ids = new int[keys.length];
    for (int start = 0; start < keyCount; start += keys.length) {
      for (int row = 0; row < keys.length; row++) {
        keys[row] = start + row + 1L;
        ids[row] = (int) (keys[row] % 6);
      }
      assertThat(index.tryInsert(LongColumn.ofUnbounded(keys, null), ids, keys.length, 6)).isTrue();
    }
    index.trim();

    assertThat(index.getRetainedBytes()).isLessThan(15_001_000);
    int[] found = new int[5];
    long[] probed = {0, 1, 17_000_003, keyCount, keyCount + 1};
    index
        .openProber()
        .findFirstRows(new Batch(probed.length, LongColumn.ofUnbounded(probed, null)), found);
    assertThat(found).containsExactly(BuildPages.NO_ROW, 1, 5, 0, BuildPages.NO_ROW);
  }
}
