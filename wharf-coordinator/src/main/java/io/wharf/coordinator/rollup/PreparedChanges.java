package io.wharf.coordinator.rollup;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.protocol.rollup.ChangeKey;
import io.wharf.rpc.Clock;
import java.time.Duration;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows and deltas that writes have shared before their commits. They are facts about immutable
 * files, so they need no notice of a write's outcome. Thread-safe.
 */
final class PreparedChanges {
  private static final Duration RETENTION = Duration.ofMinutes(2);

  private record RowsKey(TrackedTable table, ChangeKey change) {}

  private record DeltaKey(HotRollup rollup, ChangeKey change) {}

  private final Cache<RowsKey, PartitionChange.Rows> rows;
  private final Cache<DeltaKey, StateDelta> deltas;

  PreparedChanges(Clock clock, long maxRowBytes, long maxDeltaBytes) {
    rows =
        createCache(
            clock,
            maxRowBytes,
            (key, value) -> estimateBytes(key.change()) + value.retainedBytes());
    deltas =
        createCache(
            clock,
            maxDeltaBytes,
            (key, value) -> estimateBytes(key.change()) + value.getRetainedBytes());
  }

  private static <K, V> Cache<K, V> createCache(
      Clock clock, long maxBytes, ToLongBiFunction<K, V> weigher) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(clock::getNanos)
        .expireAfterWrite(RETENTION)
        .maximumWeight(maxBytes)
        .weigher(
            (K key, V value) -> Math.clamp(weigher.applyAsLong(key, value), 0, Integer.MAX_VALUE))
        .build();
  }

  private static long estimateBytes(ChangeKey key) {
    return PartitionChange.OVERHEAD_BYTES + key.estimateBytes();
  }

  void putRows(TrackedTable table, ChangeKey change, PartitionChange.Rows changedRows) {
    rows.put(new RowsKey(table, change), changedRows);
    if (table.isClosed()) {
      releaseClosedTables();
    }
  }

  /** Removes and returns the rows of a change that has committed, or returns null. */
  PartitionChange.@Nullable Rows takeRows(TrackedTable table, ChangeKey change) {
    return rows.asMap().remove(new RowsKey(table, change));
  }

  void putDelta(HotRollup rollup, ChangeKey change, StateDelta delta) {
    deltas.put(new DeltaKey(rollup, change), delta);
    if (rollup.table.isClosed()) {
      releaseClosedTables();
    }
  }

  @Nullable StateDelta findDelta(HotRollup rollup, ChangeKey change) {
    return deltas.getIfPresent(new DeltaKey(rollup, change));
  }

  void releaseClosedTables() {
    rows.asMap().keySet().removeIf(key -> key.table().isClosed());
    deltas.asMap().keySet().removeIf(key -> key.rollup().table.isClosed());
    releaseExpired();
  }

  void releaseExpired() {
    rows.cleanUp();
    deltas.cleanUp();
  }

  long getRetainedBytes() {
    return RollupStore.getWeight(rows) + RollupStore.getWeight(deltas);
  }
}
