package io.wharf.exec.aggregate;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Grows accumulators' arrays, and encodes states that are sequences of 64-bit words or of values.
 */
final class States {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private States() {}

  /** Returns the array length to grow to from {@code length}, to hold {@code requiredLength}. */
  static int computeCapacity(int length, long requiredLength) {
    int maxLength = Integer.MAX_VALUE - 16;
    if (requiredLength > maxLength) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "aggregate state of %d elements exceeds the limit of %d",
          requiredLength,
          maxLength);
    }
    return Math.clamp(Math.max(2L * length, requiredLength), 4, maxLength);
  }

  static long[] grow(long[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, computeCapacity(array.length, length));
  }

  static double[] grow(double[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, computeCapacity(array.length, length));
  }

  static <T extends @Nullable Object> T[] grow(T[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, computeCapacity(array.length, length));
  }

  static void appendWords(ColumnBuilder output, long... words) {
    byte[] bytes = new byte[words.length * Long.BYTES];
    for (int i = 0; i < words.length; i++) {
      LONG_VIEW.set(bytes, i * Long.BYTES, words[i]);
    }
    output.appendBytes(bytes, 0, bytes.length);
  }

  static long readWord(BytesColumn states, int row, int index) {
    return (long) LONG_VIEW.get(states.data(), states.getStart(row) + index * Long.BYTES);
  }

  static double readDouble(BytesColumn states, int row, int index) {
    return Double.longBitsToDouble(readWord(states, row, index));
  }

  static byte[] copyBytes(BytesColumn states, int row) {
    return Arrays.copyOfRange(states.data(), states.getStart(row), states.getEnd(row));
  }

  /** Returns an upper bound of the bytes that {@link #writeValue} writes for {@code row}. */
  static int computeSizeBound(ColumnVector column, int row) {
    return column instanceof BytesColumn bytes
        ? Integer.BYTES + bytes.getEnd(row) - bytes.getStart(row)
        : 2 * Long.BYTES;
  }

  /** Writes {@code row} of {@code column}, which must not be NULL. */
  static void writeValue(ColumnVector column, int row, ByteBuffer output) {
    switch (column) {
      case LongColumn longs -> output.putLong(longs.values()[row]);
      case DoubleColumn doubles -> output.putDouble(doubles.values()[row]);
      case Int128Column wide -> output.putLong(wide.high()[row]).putLong(wide.low()[row]);
      case BytesColumn bytes -> {
        int length = bytes.getEnd(row) - bytes.getStart(row);
        output.putInt(length).put(bytes.data(), bytes.getStart(row), length);
      }
    }
  }

  /** Appends the value that {@link #writeValue} wrote. {@code input} must wrap an array. */
  static void readValue(ByteBuffer input, Type type, ColumnBuilder output) {
    switch (type.getPhysicalType()) {
      case LONG -> output.appendLong(input.getLong());
      case DOUBLE -> output.appendDouble(input.getDouble());
      case INT128 -> output.appendInt128(input.getLong(), input.getLong());
      case BYTES -> {
        int length = input.getInt();
        int start = input.arrayOffset() + input.position();
        input.position(input.position() + length);
        output.appendBytes(input.array(), start, start + length);
      }
    }
  }

  static WharfException createOverflowError(Type type) {
    return WharfException.format(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "aggregate value is out of range for type %s", type);
  }
}
