package io.wharf.exec.aggregate;

import io.wharf.exec.spill.MemoryBudget;
import io.wharf.vector.BatchSink;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One driver's aggregator. Drivers that finish with small results merge them pairwise, through one
 * shared slot and without a lock, so that one merged result remains in the slot at the end.
 */
abstract class AggregatingSink implements BatchSink {
  static final int MAX_MERGED_GROUP_COUNT = 4096;
  private static final long MAX_MERGED_BYTES = 16 << 20;

  protected final MemoryBudget.Lease lease;
  protected GroupedAggregator aggregator;
  private final AtomicReference<@Nullable AggregatingSink> mergeSlot;

  AggregatingSink(
      GroupedAggregator aggregator,
      MemoryBudget budget,
      AtomicReference<@Nullable AggregatingSink> mergeSlot) {
    this.lease = budget.createLease();
    this.aggregator = aggregator;
    this.mergeSlot = mergeSlot;
  }

  /** Disposes of the final groups of this sink, which are merged with no other's. */
  abstract void finishAlone();

  /** Returns false if a merge would lose input that the aggregator lacks, or take too long. */
  boolean canMerge() {
    return true;
  }

  /** Called when another sink has merged this sink's groups into its own. */
  void finishMerged() {
    lease.release();
  }

  @Override
  public final void finish() {
    while (canMerge()
        && aggregator.getGroupCount() <= MAX_MERGED_GROUP_COUNT
        && aggregator.getRetainedBytes() <= MAX_MERGED_BYTES
        && lease.tryResize(aggregator.getRetainedBytes())) {
      if (mergeSlot.compareAndSet(null, this)) {
        return;
      }
      AggregatingSink other = mergeSlot.getAndSet(null);
      if (other != null) {
        aggregator.addStatesOf(other.aggregator);
        other.finishMerged();
      }
    }
    finishAlone();
  }
}
