package io.wharf.exec.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.storage.file.FileVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides for each morsel of a scan whether this task reads it, or releases it to another task.
 * Readers claim morsels from the front, and releases take them from the back. Thread-safe.
 *
 * <p>Invariant: no morsel is both claimed and released, and none is released after {@link #seal}.
 */
public final class MorselClaims {
  /**
   * Another node may have to read the files from the store, which a shorter rest does not repay.
   */
  private static final long MIN_REMAINING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final List<TableScan.Morsel> morsels;
  private final LongSupplier clock;
  private final long creationNanos;

  @GuardedBy("this")
  private final Map<Long, Integer> releasedPositions = new HashMap<>();

  @GuardedBy("this")
  private long firstClaimNanos;

  @GuardedBy("this")
  private int claimedCount;

  @GuardedBy("this")
  private int retainedCount;

  @GuardedBy("this")
  private boolean sealed;

  /** The morsels of one file are in ascending order. {@code clock} returns nanoseconds. */
  MorselClaims(List<TableScan.Morsel> morsels, LongSupplier clock) {
    this.morsels = morsels;
    this.clock = clock;
    this.creationNanos = clock.getAsLong();
    this.retainedCount = morsels.size();
  }

  /** Returns false if the morsel has been released. */
  synchronized boolean tryClaim(int morselIndex) {
    if (morselIndex >= retainedCount) {
      return false;
    }
    if (claimedCount == 0) {
      firstClaimNanos = clock.getAsLong();
    }
    claimedCount = Math.max(claimedCount, morselIndex + 1);
    return true;
  }

  /**
   * Releases the shares of {@code helperCount} other tasks, if the unclaimed morsels would take
   * long. Returns by file id the first position of all that has ever been released.
   */
  public synchronized Map<Long, Integer> releaseMorsels(int helperCount) {
    int unclaimedCount = retainedCount - claimedCount;
    if (!sealed && claimedCount > 0) {
      long remainingNanos = (clock.getAsLong() - firstClaimNanos) / claimedCount * unclaimedCount;
      long setupNanos = firstClaimNanos - creationNanos;
      int keptCount =
          remainingNanos < MIN_REMAINING_NANOS + 2 * setupNanos
              ? unclaimedCount
              : unclaimedCount / (helperCount + 1);
      while (retainedCount > claimedCount + keptCount
          && !hasBundle(morsels.get(retainedCount - 1))) {
        TableScan.Morsel morsel = morsels.get(--retainedCount);
        for (FileVersion version : morsel.files()) {
          releasedPositions.put(version.file().id(), morsel.startPosition());
        }
      }
    }
    return Map.copyOf(releasedPositions);
  }

  /** Ends releasing, and returns what {@link #releaseMorsels} would. */
  public synchronized Map<Long, Integer> seal() {
    sealed = true;
    return Map.copyOf(releasedPositions);
  }

  /** Only this node knows a bundle's id. */
  private static boolean hasBundle(TableScan.Morsel morsel) {
    return morsel.files().stream().anyMatch(version -> version.file().id() < 0);
  }
}
