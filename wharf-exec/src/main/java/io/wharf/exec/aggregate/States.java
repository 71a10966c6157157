package io.wharf.exec.aggregate;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Grows accumulators' arrays, and encodes states that are fixed sequences of 64-bit words. */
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

  static WharfException createOverflowError(Type type) {
    return WharfException.format(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "aggregate value is out of range for type %s", type);
  }
}
