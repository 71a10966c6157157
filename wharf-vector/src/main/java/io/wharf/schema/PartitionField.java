package io.wharf.schema;

import io.wharf.type.DateTimes;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.LocalDate;

/** One component of a table's partition key. */
public record PartitionField(int fieldId, Transform transform) {
  /** The function of the column that all rows of a data file share. */
  public enum Transform {
    IDENTITY,
    DAY,
    MONTH,
    YEAR
  }

  /** Returns the partition value of the non-null {@code value}. */
  public Value applyTransform(Type type, Value value) {
    return switch (transform) {
      case IDENTITY -> value;
      case DAY -> Value.of(toDate(type, value).toEpochDay());
      case MONTH -> Value.of(toDate(type, value).withDayOfMonth(1).toEpochDay());
      case YEAR -> Value.of(toDate(type, value).withDayOfYear(1).toEpochDay());
    };
  }

  private static LocalDate toDate(Type type, Value value) {
    long stored = ((Value.LongValue) value).value();
    return LocalDate.ofEpochDay(type.kind() == TypeKind.DATE ? stored : DateTimes.getDate(stored));
  }
}
