package io.wharf.storage.parquet;

import io.wharf.memory.HeapGuard;
import io.wharf.storage.RangeReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Little-endian access to byte arrays, and the growth of reused arrays. */
final class ByteArrays {
  static final int MAX_BYTES = Integer.MAX_VALUE - 1024;

  /** Decoders load whole words and unpack whole groups, so they read past the end of the data. */
  private static final int PADDING_BYTES = 64;

  /** Decoders unpack groups of 8 values, so they write past the last value. */
  private static final int PADDING_VALUES = 8;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteArrays() {}

  static int getInt(byte[] data, int offset) {
    return (int) INT_VIEW.get(data, offset);
  }

  static long getLong(byte[] data, int offset) {
    return (long) LONG_VIEW.get(data, offset);
  }

  static void putInt(byte[] data, int offset, int value) {
    INT_VIEW.set(data, offset, value);
  }

  static void putLong(byte[] data, int offset, long value) {
    LONG_VIEW.set(data, offset, value);
  }

  /** Returns {@code buffer} or a new array, for {@code length} elements and padding. */
  static byte[] reserve(byte[] buffer, int length) {
    int required = length + PADDING_BYTES;
    return buffer.length >= required ? buffer : new byte[computeCapacity(buffer.length, required)];
  }

  static int[] reserve(int[] buffer, int length) {
    int required = length + PADDING_VALUES;
    return buffer.length >= required ? buffer : new int[computeCapacity(buffer.length, required)];
  }

  static long[] reserve(long[] buffer, int length) {
    int required = length + PADDING_VALUES;
    return buffer.length >= required ? buffer : new long[computeCapacity(buffer.length, required)];
  }

  static double[] reserve(double[] buffer, int length) {
    return buffer.length >= length ? buffer : new double[computeCapacity(buffer.length, length)];
  }

  static boolean[] reserve(boolean[] buffer, int length) {
    int required = length + PADDING_VALUES;
    return buffer.length >= required
        ? buffer
        : new boolean[computeCapacity(buffer.length, required)];
  }

  /** Returns {@code buffer} or a longer copy, for {@code length} elements. */
  static int[] grow(int[] buffer, int length) {
    return buffer.length >= length
        ? buffer
        : Arrays.copyOf(buffer, computeCapacity(buffer.length, length));
  }

  static long[] grow(long[] buffer, int length) {
    return buffer.length >= length
        ? buffer
        : Arrays.copyOf(buffer, computeCapacity(buffer.length, length));
  }

  static int computeCapacity(int currentLength, int requiredLength) {
    int capacity = Math.max(requiredLength, (int) Math.min(2L * currentLength, MAX_BYTES));
    HeapGuard.requireSpace(capacity);
    return capacity;
  }

  /**
   * Reads a range that the file's own metadata names, so a range outside the file is corruption.
   */
  static byte[] readRange(RangeReader input, long offset, int length, byte[] buffer) {
    if (offset < 0 || length < 0 || length > MAX_BYTES || offset > input.getSize() - length) {
      throw new MalformedDataException(
          "%d bytes at offset %d are outside its %d bytes", length, offset, input.getSize());
    }
    byte[] target = reserve(buffer, length);
    try {
      input.read(offset, length, target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return target;
  }
}
