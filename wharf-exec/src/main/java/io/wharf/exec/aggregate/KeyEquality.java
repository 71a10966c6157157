package io.wharf.exec.aggregate;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.List;

/** Compares keys as GROUP BY does: NULL equals NULL, NaN equals NaN and the zeros are equal. */
public final class KeyEquality {
  private KeyEquality() {}

  public static boolean areEqual(
      List<Type> types, Batch left, int leftRow, Batch right, int rightRow) {
    for (int i = 0; i < types.size(); i++) {
      if (!areEqual(
          types.get(i).kind(), left.getColumn(i), leftRow, right.getColumn(i), rightRow)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether every row i of {@code keys} equals row {@code otherRows[i]} of {@code other}.
   */
  public static boolean areAllEqual(List<Type> types, Batch keys, Batch other, int[] otherRows) {
    for (int i = 0; i < types.size(); i++) {
      if (!areAllEqual(
          types.get(i).kind(), keys.getColumn(i), keys.rowCount(), other.getColumn(i), otherRows)) {
        return false;
      }
    }
    return true;
  }

  private static boolean areAllEqual(
      TypeKind kind, ColumnVector column, int rowCount, ColumnVector other, int[] otherRows) {
    if (column instanceof LongColumn longs && column.nulls() == null && other.nulls() == null) {
      long[] values = longs.values();
      long[] otherValues = ((LongColumn) other).values();
      long difference = 0;
      for (int row = 0; row < rowCount; row++) {
        difference |= values[row] ^ otherValues[otherRows[row]];
      }
      return difference == 0;
    }
    if (column instanceof BytesColumn bytes && column.nulls() == null && other.nulls() == null) {
      return areAllBytesEqual(bytes, rowCount, (BytesColumn) other, otherRows);
    }
    for (int row = 0; row < rowCount; row++) {
      if (!areEqual(kind, column, row, other, otherRows[row])) {
        return false;
      }
    }
    return true;
  }

  /**
   * The first loop compares only lengths and first bytes, so that the cache misses on {@code other}
   * overlap.
   */
  private static boolean areAllBytesEqual(
      BytesColumn column, int rowCount, BytesColumn other, int[] otherRows) {
    ByteRanges left = new ByteRanges(column);
    ByteRanges right = new ByteRanges(other);
    byte[] leftData = column.data();
    byte[] rightData = other.data();
    int difference = 0;
    for (int row = 0; row < rowCount; row++) {
      int rightStart = right.getStart(otherRows[row]);
      int length = left.getEnd(row) - left.getStart(row);
      difference |= length ^ (right.getEnd(otherRows[row]) - rightStart);
      if (length > 0 && rightStart < rightData.length) {
        difference |= leftData[left.getStart(row)] ^ rightData[rightStart];
      }
    }
    for (int row = 0; difference == 0 && row < rowCount; row++) {
      difference = left.isEqual(row, right, otherRows[row]) ? 0 : 1;
    }
    return difference == 0;
  }

  private static boolean areEqual(
      TypeKind kind, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    boolean leftNull = left.isNull(leftRow);
    boolean rightNull = right.isNull(rightRow);
    return (leftNull || rightNull)
        ? leftNull == rightNull
        : Ordering.compareRows(kind, left, leftRow, right, rightRow) == 0;
  }
}
