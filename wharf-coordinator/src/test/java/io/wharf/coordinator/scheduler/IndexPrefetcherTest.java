package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.index.SpanningIndex;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexPrefetcherTest {
  private static final long GIBIBYTE = 1L << 30;

  private final List<Long> copiedByteCounts = new ArrayList<>();
  private final IndexPrefetcher prefetcher =
      new IndexPrefetcher(object -> copiedByteCounts.add(object.size()), () -> 3 * GIBIBYTE);

  @Test
  void copiesASmallIndexOnceAtItsFirstProbe() {
    probeIndex(createIndex(1, 1 << 20), List.of(), 100);

    assertThat(copiedByteCounts).containsExactly(1L << 20);
  }

  @Test
  void copiesTheEntriesOfALargeIndexOnlyAfterRepeatedProbes() {
    SpanningIndex index = createIndex(1, GIBIBYTE);
    probeIndex(index, List.of(index), IndexPrefetcher.LARGE_INDEX_PROBE_COUNT - 1);
    assertThat(copiedByteCounts).containsExactly((long) index.getEntriesOffset());

    probeIndex(index, List.of(index), 100);

    assertThat(copiedByteCounts).containsExactly((long) index.getEntriesOffset(), GIBIBYTE);
  }

  @Test
  void copiesOnlyDirectoriesIfTheIndexesOfTheTableDoNotFit() {
    SpanningIndex index = createIndex(1, GIBIBYTE);

    probeIndex(index, List.of(index, createIndex(2, 2 * GIBIBYTE)), 100);

    assertThat(copiedByteCounts).containsExactly((long) index.getEntriesOffset());
  }

  private void probeIndex(SpanningIndex index, List<SpanningIndex> tableIndexes, int probeCount) {
    for (int i = 0; i < probeCount; i++) {
      prefetcher.recordProbe(index, tableIndexes);
    }
  }

  private static SpanningIndex createIndex(long id, long byteCount) {
    return SpanningIndex.plan(id, List.of(1), new long[] {id}, 0, 0, 1000, Long.MAX_VALUE)
        .withParts(List.of(new SpanningIndex.Part("part-" + id, byteCount, 1000)));
  }
}
