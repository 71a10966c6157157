package io.wharf.coordinator.rollup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.table.TableState;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The partitions of a table from {@code startSequence} until its definition changes, and the
 * columns that its rollups read. Thread-safe.
 *
 * <p>Invariant: it lists every partition that has had a row in that time.
 */
final class TrackedTable {
  /** A query visits every partition, and may have an aggregator for each. */
  private static final int MAX_PARTITION_COUNT = 4096;

  /** A rarely used column is probably not cached, so each changed row would cost a page of it. */
  private static final Duration FIELD_IDLE_TIMEOUT = Duration.ofSeconds(45);

  final TableDefinition definition;
  final RollupPartitioning partitioning;
  final long startSequence;
  final long creationNanos;

  /** The tables that its rollups join, whose purges close it too. */
  final Set<Long> joinedTableIds = ConcurrentHashMap.newKeySet();

  private final Map<List<Value>, Partition> partitions = new ConcurrentHashMap<>();
  private final Map<Field, Long> lastUseNanosByField = new ConcurrentHashMap<>();
  private final Set<Field> unannouncedFields = ConcurrentHashMap.newKeySet();
  private volatile long lastUseNanos;
  private volatile boolean hasTooManyPartitions;
  private volatile boolean closed;

  /** The table at {@code startSequence}; null once its partitions are listed. */
  @GuardedBy("this")
  private @Nullable TableState unlistedState;

  TrackedTable(TableState state, long startSequence, long creationNanos) {
    this.creationNanos = creationNanos;
    this.lastUseNanos = creationNanos;
    this.definition = state.getDefinition();
    this.partitioning = new RollupPartitioning(definition);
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
      return partitions.get(partitioning.getValues(file));
    }
    return partitions.computeIfAbsent(
        partitioning.getValues(file), values -> new Partition(this, values));
  }

  int getPartitionCount() {
    return partitions.size();
  }

  /** Omits the values that no partition has. */
  List<Partition> findPartitions(List<List<Value>> partitionValues) {
    var _ = listPartitions();
    return partitionValues.stream()
        .flatMap(values -> Stream.ofNullable(partitions.get(values)))
        .toList();
  }

  boolean isActive(List<Value> partitionValues, long nowNanos) {
    Partition partition = partitions.get(partitionValues);
    return partition != null && partition.isActive(nowNanos);
  }

  void recordUse(List<Field> fields, long nowNanos) {
    retainFields(fields, nowNanos);
    unannouncedFields.addAll(fields);
  }

  /** Returns the fields that local queries have used since the last call. */
  List<Field> takeUnannouncedFields() {
    List<Field> fields = List.copyOf(unannouncedFields);
    fields.forEach(unannouncedFields::remove);
    return fields;
  }

  void retainFields(List<Field> fields, long nowNanos) {
    lastUseNanos = nowNanos;
    // Another coordinator may announce a field with the type of another schema version.
    fields.stream()
        .filter(
            field ->
                definition.fields().stream()
                    .noneMatch(own -> own.id() == field.id() && !own.type().equals(field.type())))
        .forEach(field -> lastUseNanosByField.put(field, nowNanos));
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - lastUseNanos >= ChangeLog.IDLE_TIMEOUT.toNanos();
  }

  List<Field> listUsedFields(long nowNanos) {
    lastUseNanosByField
        .values()
        .removeIf(nanos -> nowNanos - nanos >= FIELD_IDLE_TIMEOUT.toNanos());
    return List.copyOf(lastUseNanosByField.keySet());
  }

  void logFailure(Logger logger, String action, WharfException failure) {
    // The message of a data exception may quote a row.
    logger.info(
        "the rollup cache could not {} of table {}: {}",
        action,
        definition.name(),
        failure.getSqlState().isDataException() ? failure.getSqlState() : failure.getMessage(),
        failure.getSqlState() == SqlState.INTERNAL_ERROR ? failure : null);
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
