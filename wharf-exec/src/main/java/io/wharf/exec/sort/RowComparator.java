package io.wharf.exec.sort;

import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.List;

/** Compares rows of two batches in the order of {@link RowSorter}. Immutable. */
public final class RowComparator {
  private final SortColumn[] keys;

  public RowComparator(List<SortColumn> keys) {
    this.keys = keys.toArray(SortColumn[]::new);
  }

  public int compare(Batch left, int leftRow, Batch right, int rightRow) {
    for (SortColumn key : keys) {
      int order =
          compare(
              key, left.getColumn(key.index()), leftRow, right.getColumn(key.index()), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Compares two values, which may be NULL, in the direction of {@code key}. */
  public static int compare(
      SortColumn key, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    boolean leftNull = left.isNull(leftRow);
    boolean rightNull = right.isNull(rightRow);
    if (leftNull || rightNull) {
      return leftNull == rightNull ? 0 : leftNull == key.nullsFirst() ? -1 : 1;
    }
    int order = Ordering.compareRows(key.type().kind(), left, leftRow, right, rightRow);
    return key.descending() ? -order : order;
  }

  /**
   * Lists in {@code rows} the rows of {@code batch} that precede the first row of {@code limit}.
   *
   * @param prefixes scratch space for one element per row
   */
  int selectRowsBefore(Batch batch, Batch limit, long[] prefixes, int[] rows) {
    long limitPrefix = computePrefix(limit, 0);
    computePrefixes(batch, prefixes);
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (prefixes[row] <= limitPrefix) {
        rows[count++] = row;
      }
    }
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if (prefixes[rows[i]] < limitPrefix || compare(batch, rows[i], limit, 0) < 0) {
        rows[keptCount++] = rows[i];
      }
    }
    return keptCount;
  }

  /** Stores {@link #computePrefix} of each row in {@code prefixes}. */
  public void computePrefixes(Batch batch, long[] prefixes) {
    int rowCount = batch.rowCount();
    ColumnVector column = keys.length == 0 ? null : batch.getColumn(keys[0].index());
    if (column instanceof LongColumn longs) {
      long[] values = longs.values();
      long inversion = keys[0].descending() ? -1 : 0;
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = values[row] ^ inversion;
      }
    } else if (column instanceof DoubleColumn doubles) {
      double[] values = doubles.values();
      long inversion = keys[0].descending() ? -1 : 0;
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = Ordering.toOrderedKey(values[row]) ^ inversion;
      }
    } else if (column instanceof Int128Column(long[] highs, long[] lows, var _)
        && keys[0].type().kind() == TypeKind.DECIMAL) {
      long inversion = keys[0].descending() ? -1 : 0;
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = saturate(highs[row], lows[row]) ^ inversion;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = computePrefix(batch, row);
      }
      return;
    }
    boolean[] nulls = column.nulls();
    long nullPrefix = keys[0].nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int row = 0; nulls != null && row < rowCount; row++) {
      prefixes[row] = nulls[row] ? nullPrefix : prefixes[row];
    }
  }

  /** Returns a number such that a row with a smaller one precedes a row with a greater one. */
  public long computePrefix(Batch batch, int row) {
    if (keys.length == 0) {
      return 0;
    }
    SortColumn key = keys[0];
    ColumnVector column = batch.getColumn(key.index());
    if (column.isNull(row)) {
      return key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    TypeKind kind = key.type().kind();
    long word =
        column instanceof Int128Column wide && kind == TypeKind.DECIMAL
            ? saturate(wide.high()[row], wide.low()[row])
            : NormalizedKeys.encodeWord(kind, column, row, 0);
    return key.descending() ? ~word : word;
  }

  /** Most wide decimals fit in 64 bits, so their high word would tell little. */
  private static long saturate(long high, long low) {
    return high == low >> 63 ? low : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
