package io.wharf.coordinator.rollup;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.result.GroupStates;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The admitted rollups and their entries, bounded in bytes. Thread-safe. */
final class RollupStore {
  static final long MAX_ENTRY_BYTES = 1 << 20;

  private static final long MAX_KEY_BYTES = 8 << 20;
  private static final int MAX_REJECTED_SHAPE_COUNT = 1024;
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  /**
   * Everything besides a partition's rows that determines its states.
   *
   * @param plan the aggregation and its input, without the filter of the scan
   * @param conjuncts those of the scan's filter that the partition's values do not prove
   * @param joinedVersions the {@link ChangeLog#getVersion} of each joined table
   */
  record Key(
      TrackedTable table,
      PlanNode plan,
      List<Expression> conjuncts,
      List<Long> joinedVersions,
      EvaluationContext.Conventions conventions) {
    /** Equal for keys that differ only in their filters. A collision only delays an admission. */
    int getShapeHash() {
      return Objects.hash(table, plan);
    }

    Key withConjuncts(List<Expression> newConjuncts) {
      return new Key(table, plan, newConjuncts, joinedVersions, conventions);
    }

    long estimateBytes() {
      return PlanKeys.estimateBytes(plan) + PlanKeys.estimateBytes(conjuncts);
    }
  }

  /** Stands for a key that a query has used, and whose states were small. */
  static final class Rollup {
    /** Estimates the bytes that workers send for one partition. */
    final long scanBytes;

    /** Whether entries turned out not to be worth their size. */
    volatile boolean isRejected;

    private final int shapeHash;

    private Rollup(int shapeHash, long scanBytes) {
      this.shapeHash = shapeHash;
      this.scanBytes = scanBytes;
    }
  }

  record Slot(Rollup rollup, Partition partition) {}

  /** The states of a partition in the snapshot {@code sequence}. */
  record Entry(long sequence, GroupStates states) {
    Entry chooseLater(Entry other) {
      return sequence > other.sequence ? this : other;
    }
  }

  private final Cache<Key, Rollup> rollups;
  private final Cache<Slot, Entry> entries;
  private final Map<Slot, CompletableFuture<Void>> runningScans = new ConcurrentHashMap<>();

  /** By shape hash, the least {@code scanBytes} of a recently rejected rollup. */
  private final Cache<Integer, Long> rejectedScanBytes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_REJECTED_SHAPE_COUNT)
          .expireAfterWrite(ChangeLog.IDLE_TIMEOUT)
          .build();

  RollupStore(long maxBytes) {
    long keyBytes = Math.min(MAX_KEY_BYTES, maxBytes / 8);
    rollups =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(keyBytes)
            .weigher((Key key, Rollup _) -> Math.clamp(key.estimateBytes(), 0, Integer.MAX_VALUE))
            .build();
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes - keyBytes)
            .weigher(
                (Slot _, Entry entry) ->
                    Math.toIntExact(ENTRY_OVERHEAD_BYTES + entry.states().retainedBytes()))
            .build();
  }

  @Nullable Rollup findRollup(Key key) {
    return rollups.getIfPresent(key);
  }

  Rollup admitRollup(Key key, long scanBytes) {
    Rollup rollup = rollups.get(key, _ -> new Rollup(key.getShapeHash(), scanBytes));
    if (key.table().isClosed()) {
      rollups.invalidate(key);
    }
    return rollup;
  }

  void rejectRollup(Rollup rollup) {
    rollup.isRejected = true;
    rejectedScanBytes.asMap().merge(rollup.shapeHash, rollup.scanBytes, Math::min);
  }

  /**
   * Returns whether another filter of the same plan, with at most twice the output, was rejected.
   */
  boolean predictsRejection(Key key, long scanBytes) {
    Long rejectedBytes = rejectedScanBytes.getIfPresent(key.getShapeHash());
    return rejectedBytes != null && rejectedBytes <= 2 * scanBytes;
  }

  @Nullable Entry findEntry(Slot slot) {
    return entries.getIfPresent(slot);
  }

  /** Stores {@code entry}, unless a later one is cached or its table is closed. */
  void putEntry(Slot slot, Entry entry) {
    entries.asMap().merge(slot, entry, Entry::chooseLater);
    if (slot.partition().table.isClosed()) {
      entries.invalidate(slot);
    }
  }

  /** Like {@link #putEntry}, but only if {@code slot} has an entry. */
  void updateEntry(Slot slot, Entry entry) {
    entries.asMap().computeIfPresent(slot, (_, cached) -> cached.chooseLater(entry));
  }

  /** Returns what completes when a query has scanned {@code slot}, or null if none is. */
  @Nullable CompletableFuture<Void> findRunningScan(Slot slot) {
    return runningScans.get(slot);
  }

  /** Runs {@code scan}, which other queries that miss one of {@code slots} may wait for. */
  boolean runScan(List<Slot> slots, BooleanSupplier scan) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    try {
      slots.forEach(slot -> runningScans.putIfAbsent(slot, completion));
      return scan.getAsBoolean();
    } finally {
      slots.forEach(slot -> runningScans.remove(slot, completion));
      completion.complete(null);
    }
  }

  void releaseClosedTables() {
    rollups.asMap().keySet().removeIf(key -> key.table().isClosed());
    entries.asMap().keySet().removeIf(slot -> slot.partition().table.isClosed());
  }

  long getRetainedBytes() {
    return getWeight(rollups) + getWeight(entries);
  }

  static long getWeight(Cache<?, ?> cache) {
    return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}
