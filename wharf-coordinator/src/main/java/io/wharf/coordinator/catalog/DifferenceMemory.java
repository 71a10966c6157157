package io.wharf.coordinator.catalog;

import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapBudget;
import io.wharf.memory.HeapShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Bounds the differences between two versions of a table that statements hold. Each has a new
 * version of every changed file, and its tasks carry those. Thread-safe.
 *
 * <p>Invariant: a statement waits only while it holds nothing, and one that exceeds the whole limit
 * runs alone.
 */
public final class DifferenceMemory {
  public static final DifferenceMemory PROCESS =
      new DifferenceMemory(HeapShare.TABLE_DIFFERENCES.getBytes(), Duration.ofSeconds(30));

  /** A smaller difference never waits. */
  private static final int BYTES_PER_PERMIT = 1 << 20;

  private final int permitCount;
  private final Semaphore permits;
  private final Duration timeout;

  /** The timeout restarts whenever a statement ends, so a queue that moves refuses none. */
  private volatile long lastReleaseNanos = System.nanoTime();

  DifferenceMemory(long limitBytes, Duration timeout) {
    this.permitCount = Math.clamp(limitBytes / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE);
    this.permits = new Semaphore(permitCount, true);
    this.timeout = timeout;
  }

  /** {@code cancellationCheck} throws to end a wait. */
  public Lease createLease(Runnable cancellationCheck) {
    return new Lease(cancellationCheck);
  }

  /** The memory of one statement. One thread uses it at a time. */
  public final class Lease {
    private final Runnable cancellationCheck;
    private final List<HeapBudget.Charge> charges = new ArrayList<>();
    private int heldCount;
    private boolean isReleased;

    private Lease(Runnable cancellationCheck) {
      this.cancellationCheck = cancellationCheck;
    }

    /** Returns once {@code byteCount} more bytes fit, or throws 53200. */
    public void reserveBytes(long byteCount) {
      int count = Math.clamp(byteCount / BYTES_PER_PERMIT, 0, permitCount - heldCount);
      if (count == 0 || isReleased) {
        return;
      }
      if (heldCount == 0) {
        long startNanos = System.nanoTime();
        Completions.acquirePermits(permits, count, () -> checkWait(byteCount, startNanos));
      } else if (!permits.tryAcquire(count)) {
        throw createRefusal(byteCount);
      }
      heldCount += count;
      long heldBytes = (long) count * BYTES_PER_PERMIT;
      charges.add(
          charges.isEmpty()
              ? HeapBudget.PROCESS.awaitBytes(heldBytes, cancellationCheck)
              : HeapBudget.PROCESS.addBytes(heldBytes));
    }

    /** Idempotent. */
    public void release() {
      isReleased = true;
      charges.forEach(HeapBudget.Charge::close);
      charges.clear();
      if (heldCount > 0) {
        lastReleaseNanos = System.nanoTime();
        permits.release(heldCount);
        heldCount = 0;
      }
    }

    private void checkWait(long byteCount, long startNanos) {
      cancellationCheck.run();
      long nowNanos = System.nanoTime();
      if (Math.min(nowNanos - startNanos, nowNanos - lastReleaseNanos) > timeout.toNanos()) {
        throw createRefusal(byteCount);
      }
    }

    private WharfException createRefusal(long byteCount) {
      return WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the %d bytes that describe the changed files between two versions do not fit beside those of other statements, and the coordinator's heap allows %d: retry when they have ended",
          byteCount,
          (long) permitCount * BYTES_PER_PERMIT);
    }
  }
}
