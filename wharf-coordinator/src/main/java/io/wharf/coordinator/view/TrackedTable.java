package io.wharf.coordinator.view;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The partitions and views of a table, from {@code startSequence} until its definition changes or
 * it is purged. Thread-safe.
 *
 * <p>Invariant: it lists every partition that has had a row in that time.
 */
final class TrackedTable {
  /** A query visits every partition. */
  static final int MAX_PARTITION_COUNT = 4096;

  final TableDefinition definition;
  final ViewPartitioning partitioning;
  final long startSequence;
  final List<View> views = new CopyOnWriteArrayList<>();
  volatile long lastUseNanos;

  private final Map<List<Value>, Partition> partitions = new ConcurrentHashMap<>();
  private volatile boolean hasUnlistedPartitions;

  /** The table at {@code startSequence}; null once its partitions are listed. */
  @GuardedBy("this")
  private @Nullable TableState unlistedState;

  TrackedTable(TableState state, long startSequence, long nowNanos) {
    this.definition = state.getDefinition();
    this.partitioning = new ViewPartitioning(definition);
    this.startSequence = startSequence;
    this.unlistedState = state;
    this.lastUseNanos = nowNanos;
  }

  /** Returns the partitions by their values, or null if views cannot serve the table. */
  @Nullable Map<List<Value>, Partition> findPartitions() {
    synchronized (this) {
      if (unlistedState != null) {
        for (FileVersion version : unlistedState.getFiles()) {
          boolean _ = addPartition(version.file());
        }
        unlistedState = null;
      }
    }
    return hasUnlistedPartitions || partitioning.isAmbiguous() ? null : partitions;
  }

  /** Returns whether the partition of {@code file} is new. */
  boolean addPartition(DataFile file) {
    if (partitioning.isRedacted(file)) {
      hasUnlistedPartitions = true;
      return false;
    }
    List<Value> values = partitioning.getValues(file);
    if (partitions.containsKey(values)) {
      return false;
    }
    if (partitions.size() >= MAX_PARTITION_COUNT) {
      hasUnlistedPartitions = true;
      return false;
    }
    return partitions.putIfAbsent(values, new Partition(partitioning, values)) == null;
  }
}
