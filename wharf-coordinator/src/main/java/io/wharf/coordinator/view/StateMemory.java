package io.wharf.coordinator.view;

import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.pipeline.Batches;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.vector.Batch;

/**
 * The heap that one computation of a view's states holds. Thread-safe.
 *
 * <p>Invariant: it is reserved batch by batch, and before a hash table is copied. After a refusal
 * the computation is abandoned, and queries scan the table instead.
 */
final class StateMemory implements AutoCloseable {
  /** This many bytes come from the first pool, for which large computations do not compete. */
  private static final long INITIAL_BYTES = 1 << 20;

  private final MemoryReservation initial;
  private final MemoryReservation remainder;
  private final boolean reservesCopies;

  StateMemory(MemoryPool initialPool, MemoryPool remainderPool) {
    this(initialPool, remainderPool, /* reservesCopies= */ true);
  }

  StateMemory(MemoryPool initialPool, MemoryPool remainderPool, boolean reservesCopies) {
    this.reservesCopies = reservesCopies;
    initial = initialPool.createReservation();
    remainder = remainderPool.createReservation();
  }

  /** Throws 53200 if {@code bytes} more do not fit. */
  synchronized void addBytes(long bytes) {
    resize(initial.getBytes() + remainder.getBytes() + bytes);
  }

  boolean tryAddBytes(long bytes) {
    try {
      addBytes(bytes);
      return true;
    } catch (WharfException e) {
      return false;
    }
  }

  /** Throws 53200 if {@code bytes} do not fit. */
  synchronized void resize(long bytes) {
    remainder.resize(Math.max(0, bytes - INITIAL_BYTES));
    initial.resize(Math.min(bytes, INITIAL_BYTES));
  }

  /**
   * Merges {@code states} into {@code aggregator}, and returns its growth in bytes. It reserves
   * that twice if {@code reservesCopies}, because the groups are copied at the end.
   */
  long addStates(GroupedAggregator aggregator, Batch states) {
    long previousBytes = aggregator.getRetainedBytes();
    aggregator.addStates(states);
    long growthBytes = aggregator.getRetainedBytes() - previousBytes;
    if (growthBytes > 0) {
      addBytes(reservesCopies ? 2 * growthBytes : growthBytes);
    }
    return growthBytes;
  }

  /** Reserves the bytes of {@code batch}, and returns it. */
  Batch retainBatch(Batch batch) {
    addBytes(Batches.getRetainedBytes(batch));
    return batch;
  }

  @Override
  public void close() {
    resize(0);
  }
}
