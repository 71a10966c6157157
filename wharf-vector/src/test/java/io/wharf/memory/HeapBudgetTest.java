package io.wharf.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare.Category;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class HeapBudgetTest {
  private static final long LIMIT_BYTES = 25_600;

  private final HeapBudget budget = new HeapBudget(LIMIT_BYTES, Duration.ZERO);

  @Test
  void poolsAndMetadataShareTheLimit() {
    budget.setMetadataBytes(5600);
    MemoryPool operators = new MemoryPool("operators", 15_000, null, budget);
    try (MemoryReservation task = operators.createChild("task", 15_000).createReservation()) {
      try (MemoryReservation client =
          new MemoryPool("clients", 15_000, null, budget).createReservation()) {
        client.resize(15_000);
        assertThat(task.tryResize(5001)).isFalse();
        assertThat(task.tryResize(5000)).isTrue();
        try (MemoryReservation small = operators.createChild("small", 15_000).createReservation()) {
          small.resize(100);
        }
      }
      assertThat(task.tryResize(15_000)).isTrue();
    }
    assertThat(budget.tryReserve(20_001, false)).isFalse();
    assertThat(budget.tryReserve(20_000, false)).isTrue();
  }

  @Test
  void largeChargeWaitsOnlyForOtherStatements() {
    budget.runWithBytes(
        2 * LIMIT_BYTES, () -> {}, () -> budget.awaitBytes(LIMIT_BYTES, () -> {}).close());
    try (HeapBudget.Charge _ = budget.awaitBytes(LIMIT_BYTES, () -> {})) {
      budget.awaitBytes(100, () -> {}).close();
      assertThatThrownBy(() -> budget.awaitBytes(101, () -> {}))
          .isInstanceOfSatisfying(
              WharfException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    }
    assertThat(budget.tryReserve(LIMIT_BYTES, false)).isTrue();
  }

  /** Everything else waits, spills, is evicted or fails when the heap is full. */
  @Test
  void sharesThatNeverYieldFitIntoTheHeap() {
    for (long heapBytes = 256L << 20; heapBytes <= 256L << 30; heapBytes *= 2) {
      long metadataBytes = sumShares(Category.METADATA, heapBytes);
      assertThat(metadataBytes).as("metadata in %d", heapBytes).isLessThan(heapBytes / 100 * 60);
      // A coordinator's column cache has 20% of the heap, and shrinks to a third of that.
      assertThat(metadataBytes + sumShares(Category.CACHE, heapBytes) + heapBytes / 15)
          .as("metadata and caches in %d", heapBytes)
          .isLessThan(heapBytes);
    }
  }

  private static long sumShares(Category category, long heapBytes) {
    return Arrays.stream(HeapShare.values())
        .filter(share -> share.category == category)
        .mapToLong(share -> share.computeBytes(heapBytes))
        .sum();
  }
}
