package io.wharf.coordinator.view;

import io.wharf.exec.scan.ScanFilter;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.type.DateTimes;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition of a table, and what its values tell about its rows. Immutable. */
final class Partition implements ScanFilter.StatisticsSource {
  /** Beyond this many days from 1970, the microseconds of a period's bounds may overflow. */
  private static final long MAX_BOUNDED_DAY = 1_000_000;

  final List<Value> values;
  private final List<ColumnStatistics> statistics = new ArrayList<>();

  Partition(ViewPartitioning partitioning, List<Value> values) {
    this.values = values;
    for (int index = 0; index < values.size(); index++) {
      PartitionField field = partitioning.fields.get(index);
      ColumnStatistics bounds =
          computeBounds(
              field, partitioning.table.getField(field.fieldId()).type(), values.get(index));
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

  private static @Nullable ColumnStatistics computeBounds(
      PartitionField field, Type type, Value value) {
    Period period =
        switch (field.transform()) {
          case IDENTITY -> Period.ZERO;
          case DAY -> Period.ofDays(1);
          case MONTH -> Period.ofMonths(1);
          case YEAR -> Period.ofYears(1);
          case HOUR, BUCKET -> throw new IllegalArgumentException("views do not use " + field);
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
