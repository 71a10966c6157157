package io.wharf.coordinator.rollup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.scan.ScanFilter;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.type.DateTimes;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.Duration;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a table, and the log of its recent changes. Thread-safe.
 *
 * <p>Invariant: the log has every applied change after {@code logStartSequence}, in order.
 */
final class Partition implements ScanFilter.StatisticsSource {
  /** Beyond this many days from 1970, the microseconds of a period's bounds may overflow. */
  private static final long MAX_BOUNDED_DAY = 1_000_000;

  /** A hot rollup renews its claim on a partition well within this time. */
  private static final Duration MAINTENANCE_TIMEOUT = Duration.ofSeconds(30);

  final TrackedTable table;
  final List<Value> values;
  private final List<ColumnStatistics> statistics = new ArrayList<>();

  @GuardedBy("this")
  private final ArrayDeque<PartitionChange> changes = new ArrayDeque<>(0);

  @GuardedBy("this")
  private long logStartSequence;

  /** When a query last used an entry of this partition. */
  private volatile long lastUseNanos;

  private volatile long lastMaintenanceNanos;

  Partition(TrackedTable table, List<Value> values) {
    this.lastUseNanos = table.creationNanos - ChangeLog.IDLE_TIMEOUT.toNanos();
    this.lastMaintenanceNanos = lastUseNanos;
    this.table = table;
    this.values = values;
    this.logStartSequence = table.startSequence;
    for (int index = 0; index < values.size(); index++) {
      PartitionField field = table.partitioning.fields.get(index);
      ColumnStatistics bounds =
          computeBounds(
              field, table.definition.getField(field.fieldId()).type(), values.get(index));
      if (bounds != null) {
        statistics.add(bounds);
      }
    }
  }

  /** Describes a column of any one row that the partition can have; null if nothing is known. */
  @Override
  public @Nullable ColumnStatistics findStatistics(Field field) {
    for (ColumnStatistics column : statistics) {
      if (column.fieldId() == field.id()) {
        return column;
      }
    }
    return null;
  }

  static List<List<Value>> listValues(Collection<Partition> partitions) {
    return partitions.stream().map(partition -> partition.values).toList();
  }

  /** Notes that a hot rollup keeps an entry of this partition. */
  void recordMaintenance(long nowNanos) {
    lastMaintenanceNanos = nowNanos;
  }

  /** Returns whether the changes of this partition are worth logging. */
  boolean isActive(long nowNanos) {
    return getIdleNanos(nowNanos) < ChangeLog.IDLE_TIMEOUT.toNanos()
        || nowNanos - lastMaintenanceNanos < MAINTENANCE_TIMEOUT.toNanos();
  }

  void recordUse(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  long getIdleNanos(long nowNanos) {
    return nowNanos - lastUseNanos;
  }

  synchronized void appendChange(PartitionChange change) {
    changes.addLast(change);
  }

  /** Forgets the changes up to {@code sequence}, which invalidates the entries from before it. */
  synchronized void truncateLog(long sequence) {
    logStartSequence = Math.max(logStartSequence, sequence);
    while (!changes.isEmpty() && changes.getFirst().sequence <= sequence) {
      changes.removeFirst();
    }
  }

  /** Returns the changes between two sequences of either order, or null if some are unknown. */
  synchronized @Nullable List<PartitionChange> findChanges(long sequence, long otherSequence) {
    long start = Math.min(sequence, otherSequence);
    long end = Math.max(sequence, otherSequence);
    if (start < logStartSequence && start < end) {
      return null;
    }
    List<PartitionChange> found = new ArrayList<>();
    for (PartitionChange change : changes.reversed()) {
      if (change.sequence <= start) {
        break;
      }
      if (change.sequence <= end) {
        found.add(change);
      }
    }
    return found;
  }

  private static @Nullable ColumnStatistics computeBounds(
      PartitionField field, Type type, Value value) {
    Period period =
        switch (field.transform()) {
          case IDENTITY -> Period.ZERO;
          case DAY -> Period.ofDays(1);
          case MONTH -> Period.ofMonths(1);
          case YEAR -> Period.ofYears(1);
          case HOUR, BUCKET -> throw new IllegalArgumentException("rollups do not use " + field);
        };
    if (period.isZero() || value.isNull()) {
      return ColumnStatistics.ofConstant(field.fieldId(), value, 1);
    }
    long firstDay = ((Value.LongValue) value).value();
    if (firstDay < -MAX_BOUNDED_DAY || firstDay > MAX_BOUNDED_DAY) {
      return null;
    }
    long endDay = LocalDate.ofEpochDay(firstDay).plus(period).toEpochDay();
    long unitsPerDay = type.kind() == TypeKind.DATE ? 1 : DateTimes.MICROSECONDS_PER_DAY;
    return new ColumnStatistics(
        field.fieldId(),
        Value.of(firstDay * unitsPerDay),
        Value.of(endDay * unitsPerDay - 1),
        0,
        0,
        null);
  }
}
