package io.wharf.table.testing;

import java.util.Comparator;

/** A row of the test table {@code t (id, v)}. */
public record Row(long id, long value) {
  public static final int ID_FIELD = 1;
  public static final int VALUE_FIELD = 2;
  public static final Comparator<Row> ORDER =
      Comparator.comparingLong(Row::id).thenComparingLong(Row::value);

  public long getField(int fieldId) {
    return fieldId == ID_FIELD ? id : value;
  }
}
