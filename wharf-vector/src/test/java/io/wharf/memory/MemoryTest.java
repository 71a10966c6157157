package io.wharf.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MemoryTest {
  private static final long PERCENT = Runtime.getRuntime().maxMemory() / 100;

  private static final class FakeNode implements HeapGuard.Reclaimable {
    long cachedBytes = 15 * PERCENT;
    long failedBytes;

    @Override
    public long shrinkCaches(long bytes) {
      long evictedBytes = Math.min(bytes, cachedBytes);
      cachedBytes -= evictedBytes;
      return evictedBytes;
    }

    @Override
    public void growCaches(long bytes) {
      cachedBytes += bytes;
    }

    @Override
    public void failLargestTasks(long bytes) {
      failedBytes += bytes;
    }
  }

  @Test
  void failsTasksOnlyAfterCachesHaveShrunk() {
    FakeNode node = new FakeNode();
    assertThat(HeapGuard.reclaimMemory(List.of(node), 85 * PERCENT, 0, bytes -> bytes))
        .isEqualTo(72 * PERCENT);
    assertThat(node.failedBytes).isZero();
    assertThat(HeapGuard.reclaimMemory(List.of(node), 85 * PERCENT, 0, bytes -> bytes))
        .isEqualTo(83 * PERCENT);
    assertThat(node.failedBytes).isEqualTo(11 * PERCENT);
  }

  @Test
  void failsNoTaskIfEmptyingTheOtherCachesIsEnough() {
    FakeNode node = new FakeNode();
    node.cachedBytes = 0;
    StringBuilder cache = new StringBuilder("entries");
    HeapGuard.addCache(cache, text -> text.setLength(0));

    HeapGuard.reclaimMemory(List.of(node), 80 * PERCENT, 0, HeapGuard::emptyCaches);
    assertThat(cache).isNotEmpty();
    HeapGuard.reclaimMemory(List.of(node), 85 * PERCENT, 0, HeapGuard::emptyCaches);
    assertThat(cache).isEmpty();
    assertThat(node.failedBytes).isZero();
  }

  @Test
  void servesOnlySmallTasksFromAFullPool() {
    MemoryPool node = new MemoryPool("node", 6400);
    try (MemoryReservation large = node.createChild("large", 6400).createReservation();
        MemoryReservation small = node.createChild("small", 6400).createReservation()) {
      large.resize(6400);
      small.resize(100);
      assertThat(node.getReservedBytes()).isEqualTo(6500);
      assertThatThrownBy(() -> small.resize(101))
          .isInstanceOfSatisfying(
              WharfException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    }
    assertThat(node.getReservedBytes()).isZero();
  }
}
