package io.wharf.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of a {@link BytesColumn}, for a loop over its rows. In a local variable the JIT
 * compiler keeps them in registers, whereas the column's accessors cost a type check and GC
 * barriers for each row.
 */
public final class ByteRanges {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT_LENGTH = 3 * Long.BYTES;

  private final byte[] data;
  private final int[] starts;
  private final int[] ends;

  /**
   * Null unless the column has a dictionary, whose offsets are then both the starts and the ends.
   */
  private final int @Nullable [] codes;

  public ByteRanges(BytesColumn column) {
    data = column.data();
    if (column instanceof DictionaryColumn encoded) {
      starts = encoded.dictionary().getOffsets();
      ends = starts;
      codes = encoded.codes();
    } else {
      starts = ((FlatBytesColumn) column).starts();
      ends = ((FlatBytesColumn) column).ends();
      codes = null;
    }
  }

  public int getStart(int row) {
    return starts[codes == null ? row : codes[row]];
  }

  public int getEnd(int row) {
    return ends[codes == null ? row : codes[row] + 1];
  }

  public long sumLengths(int rowCount) {
    long length = 0;
    for (int row = 0; row < rowCount; row++) {
      length += getEnd(row) - getStart(row);
    }
    return length;
  }

  public int findMaxLength(int rowCount) {
    int length = 0;
    for (int row = 0; row < rowCount; row++) {
      length = Math.max(length, getEnd(row) - getStart(row));
    }
    return length;
  }

  /** Loads the start of a row into the CPU cache, provided that the caller stores the result. */
  public int prefetchRow(int row) {
    int start = getStart(row);
    return start < data.length ? data[start] : 0;
  }

  public long hashRow(int row) {
    return Hashing.foldBytes(data, getStart(row), getEnd(row));
  }

  public boolean isEqual(int row, ByteRanges other, int otherRow) {
    int start = getStart(row);
    int otherStart = other.getStart(otherRow);
    int length = getEnd(row) - start;
    return length == other.getEnd(otherRow) - otherStart
        && areEqual(data, start, other.data, otherStart, length);
  }

  /** Compares a short value as one or three words, which may overlap. */
  private static boolean areEqual(
      byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    if (length >= Long.BYTES && length <= SHORT_LENGTH) {
      int last = length - Long.BYTES;
      return ((readWord(left, leftStart) ^ readWord(right, rightStart))
              | (readWord(left, leftStart + last / 2) ^ readWord(right, rightStart + last / 2))
              | (readWord(left, leftStart + last) ^ readWord(right, rightStart + last)))
          == 0;
    }
    if (length < Long.BYTES
        && leftStart <= left.length - Long.BYTES
        && rightStart <= right.length - Long.BYTES) {
      return ((readWord(left, leftStart) ^ readWord(right, rightStart))
              & ((1L << (Byte.SIZE * length)) - 1))
          == 0;
    }
    return Arrays.equals(
        left, leftStart, leftStart + length, right, rightStart, rightStart + length);
  }

  private static long readWord(byte[] data, int index) {
    return (long) LONG_VIEW.get(data, index);
  }

  /**
   * Copies a row to {@code target[offset]}, and returns its end there. Later bytes may be
   * overwritten.
   */
  public int copyRow(int row, byte[] target, int offset) {
    int start = getStart(row);
    int length = getEnd(row) - start;
    if (length <= SHORT_LENGTH
        && start <= data.length - SHORT_LENGTH
        && offset <= target.length - SHORT_LENGTH) {
      LONG_VIEW.set(target, offset, (long) LONG_VIEW.get(data, start));
      LONG_VIEW.set(target, offset + 8, (long) LONG_VIEW.get(data, start + 8));
      LONG_VIEW.set(target, offset + 16, (long) LONG_VIEW.get(data, start + 16));
    } else {
      System.arraycopy(data, start, target, offset, length);
    }
    return offset + length;
  }
}
