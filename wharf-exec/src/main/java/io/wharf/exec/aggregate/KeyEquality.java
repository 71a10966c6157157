package io.wharf.exec.aggregate;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares keys as GROUP BY does: NULL equals NULL, NaN equals NaN and the zeros are equal. */
public final class KeyEquality {
  private static final int MAX_CACHED_BYTES = 512 << 10;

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
    // Equal bits prove equality. Floats and intervals with other bits may be equal too.
    if (haveEqualBits(column, rowCount, other, otherRows)) {
      return true;
    }

    for (int row = 0; row < rowCount; row++) {
      if (!areEqual(kind, column, row, other, otherRows[row])) {
        return false;
      }
    }
    return true;
  }

  private static boolean haveEqualBits(
      ColumnVector column, int rowCount, ColumnVector other, int[] otherRows) {
    boolean[] nulls = column.nulls();
    return haveEqualNulls(nulls, rowCount, other.nulls(), otherRows)
        && switch (column) {
          case LongColumn longs ->
              haveEqualWords(
                  longs.values(), nulls, rowCount, ((LongColumn) other).values(), otherRows);
          case Int128Column wide ->
              haveEqualWords(wide.low(), nulls, rowCount, ((Int128Column) other).low(), otherRows)
                  && haveEqualWords(
                      wide.high(), nulls, rowCount, ((Int128Column) other).high(), otherRows);
          case DictionaryColumn encoded
              when other instanceof DictionaryColumn otherEncoded
                  && encoded.dictionary().equals(otherEncoded.dictionary())
                  && haveEqualCodes(
                      encoded.codes(), nulls, rowCount, otherEncoded.codes(), otherRows) ->
              true;
          case BytesColumn bytes -> haveEqualBytes(bytes, rowCount, (BytesColumn) other, otherRows);
          case DoubleColumn _ -> false;
        };
  }

  private static boolean haveEqualNulls(
      boolean @Nullable [] nulls, int rowCount, boolean @Nullable [] otherNulls, int[] otherRows) {
    boolean differs = false;
    if (nulls != null || otherNulls != null) {
      for (int row = 0; row < rowCount; row++) {
        differs |=
            (nulls != null && nulls[row]) ^ (otherNulls != null && otherNulls[otherRows[row]]);
      }
    }
    return !differs;
  }

  private static boolean haveEqualWords(
      long[] words, boolean @Nullable [] nulls, int rowCount, long[] otherWords, int[] otherRows) {
    long difference = 0;
    for (int row = 0; row < rowCount; row++) {
      difference |= nulls != null && nulls[row] ? 0 : words[row] ^ otherWords[otherRows[row]];
    }
    return difference == 0;
  }

  private static boolean haveEqualCodes(
      int[] codes, boolean @Nullable [] nulls, int rowCount, int[] otherCodes, int[] otherRows) {
    int difference = 0;
    for (int row = 0; row < rowCount; row++) {
      difference |= nulls != null && nulls[row] ? 0 : codes[row] ^ otherCodes[otherRows[row]];
    }
    return difference == 0;
  }

  private static boolean haveEqualBytes(
      BytesColumn column, int rowCount, BytesColumn other, int[] otherRows) {
    boolean[] nulls = column.nulls();
    if (nulls == null
        && other.data().length > MAX_CACHED_BYTES
        && !haveEqualFirstBytes(column, rowCount, other, otherRows)) {
      return false;
    }
    ByteRanges left = new ByteRanges(column);
    ByteRanges right = new ByteRanges(other);
    for (int row = 0; row < rowCount; row++) {
      if (!left.isEqual(row, right, otherRows[row]) && (nulls == null || !nulls[row])) {
        return false;
      }
    }
    return true;
  }

  /** This short loop lets the cache misses on {@code other} overlap. */
  private static boolean haveEqualFirstBytes(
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
