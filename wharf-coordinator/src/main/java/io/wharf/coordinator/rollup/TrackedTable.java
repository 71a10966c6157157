package io.wharf.coordinator.rollup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.table.TableState;
import io.wharf.type.Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a table from {@code startSequence} until its definition changes, and the
 * columns that its rollups read. Thread-safe.
 *
 * <p>Invariant: it lists every partition that has had a row in that time.
 */
final class TrackedTable {
  /** A query visits every partition, and may have an aggregator for each. */
  private static final int MAX_PARTITION_COUNT = 4096;

  final TableDefinition definition;
  final long startSequence;
  private final Map<List<Value>, Partition> partitions = new ConcurrentHashMap<>();
  private final Map<Field, Long> lastUseNanosByField = new ConcurrentHashMap<>();
  private volatile long lastUseNanos = System.nanoTime();
  private volatile boolean hasTooManyPartitions;
  private volatile boolean closed;

  /** The table at {@code startSequence}; null once its partitions are listed. */
  @GuardedBy("this")
  private @Nullable TableState unlistedState;

  TrackedTable(TableState state, long startSequence) {
    this.definition = state.getDefinition();
    this.startSequence = startSequence;
    this.unlistedState = state;
  }

  /** Returns null if there are too many. */
  @Nullable Collection<Partition> listPartitions() {
    synchronized (this) {
      if (unlistedState != null) {
        unlistedState.getFiles().forEach(version -> addPartition(version.file()));
        unlistedState = null;
      }
    }
    return hasTooManyPartitions ? null : partitions.values();
  }

  /** Returns the partition of {@code file}, or null if it is new and there are too many. */
  @Nullable Partition addPartition(DataFile file) {
    if (partitions.size() >= MAX_PARTITION_COUNT) {
      hasTooManyPartitions = true;
      return partitions.get(file.partitionValues());
    }
    return partitions.computeIfAbsent(
        file.partitionValues(), values -> new Partition(this, values));
  }

  void recordUse(List<Field> fields, long nowNanos) {
    lastUseNanos = nowNanos;
    fields.forEach(field -> lastUseNanosByField.put(field, nowNanos));
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - lastUseNanos >= ChangeLog.IDLE_TIMEOUT.toNanos();
  }

  List<Field> listUsedFields(long nowNanos) {
    lastUseNanosByField
        .values()
        .removeIf(nanos -> nowNanos - nanos >= ChangeLog.IDLE_TIMEOUT.toNanos());
    return List.copyOf(lastUseNanosByField.keySet());
  }

  /** Returns whether later commits are no longer logged. Running queries remain exact. */
  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    partitions.values().forEach(partition -> partition.truncateLog(Long.MAX_VALUE));
  }
}
