package io.wharf.coordinator.view;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.type.Value;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Which partitions of a view are worth a scan. Queries earn one credit for each partition that they
 * read, and background scans spend them. So the scans of an automatic view never read more than its
 * queries would have read without it. Thread-safe.
 */
final class ViewDemand {
  /** Once queries have used one partition in this many, the others are scanned too. */
  private static final int MAX_PARTITIONS_PER_USED_PARTITION = 4;

  /** The cost of a partition whose segment a change has invalidated, and so may again. */
  private static final int RESCAN_CREDITS = 4;

  private static final int MAX_CREDITS_PER_PARTITION = 2 * RESCAN_CREDITS;

  /** A declared view may scan each partition again once in this time, even without queries. */
  private static final long DECLARED_RESCAN_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The local uses that the other coordinators have yet to learn of. */
  record Uses(List<List<Value>> partitions, long readCount) {}

  /** In the order of their last use. */
  @GuardedBy("this")
  private final SequencedSet<List<Value>> usedPartitions = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Set<List<Value>> scannedPartitions = new HashSet<>();

  @GuardedBy("this")
  private final Set<List<Value>> unannouncedPartitions = new LinkedHashSet<>();

  @GuardedBy("this")
  private long unannouncedReadCount;

  @GuardedBy("this")
  private long creditCount;

  @GuardedBy("this")
  private long lastUseNanos;

  @GuardedBy("this")
  private long lastGrantNanos;

  ViewDemand(long nowNanos) {
    lastUseNanos = nowNanos;
    lastGrantNanos = nowNanos - DECLARED_RESCAN_NANOS;
  }

  synchronized void recordLocalUses(List<List<Value>> partitions, int useCount, long nowNanos) {
    recordUses(new Uses(partitions, (long) useCount * partitions.size()), nowNanos);
    unannouncedPartitions.addAll(partitions);
    unannouncedReadCount += (long) useCount * partitions.size();
  }

  synchronized void recordUses(Uses uses, long nowNanos) {
    uses.partitions().forEach(usedPartitions::addLast);
    creditCount += uses.readCount();
    lastUseNanos = nowNanos;
  }

  synchronized Uses takeUnannouncedUses() {
    Uses uses = new Uses(List.copyOf(unannouncedPartitions), unannouncedReadCount);
    unannouncedPartitions.clear();
    unannouncedReadCount = 0;
    return uses;
  }

  synchronized long getIdleNanos(long nowNanos) {
    return nowNanos - lastUseNanos;
  }

  /**
   * Returns those of {@code partitions} that should have segments, the most recently used first.
   */
  synchronized Set<List<Value>> listTargets(
      Set<List<Value>> partitions, boolean isDeclared, long nowNanos) {
    if (isDeclared && nowNanos - lastGrantNanos >= DECLARED_RESCAN_NANOS) {
      lastGrantNanos = nowNanos;
      creditCount += (long) RESCAN_CREDITS * partitions.size();
    }
    creditCount = Math.min(creditCount, (long) MAX_CREDITS_PER_PARTITION * partitions.size());
    retainPartitions(partitions);
    Set<List<Value>> targets = new LinkedHashSet<>(usedPartitions.reversed());
    if (isDeclared || targets.size() * MAX_PARTITIONS_PER_USED_PARTITION >= partitions.size()) {
      targets.addAll(partitions);
    }
    return targets;
  }

  /** Forgets other partitions, whose values may have been erased. */
  synchronized void retainPartitions(Set<List<Value>> partitions) {
    usedPartitions.retainAll(partitions);
    scannedPartitions.retainAll(partitions);
    unannouncedPartitions.retainAll(partitions);
  }

  /** Returns whether the credits pay for a scan of {@code partition}, and spends them if so. */
  synchronized boolean tryAcquireScan(List<Value> partition) {
    int cost = scannedPartitions.contains(partition) ? RESCAN_CREDITS : 1;
    if (cost > creditCount) {
      return false;
    }
    creditCount -= cost;
    scannedPartitions.add(partition);
    return true;
  }
}
