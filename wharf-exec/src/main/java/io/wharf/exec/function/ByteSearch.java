package io.wharf.exec.function;

import io.wharf.exec.pipeline.TaskRuntime;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Substring search that tests the first and last byte of eight positions at a time. */
final class ByteSearch {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long LOW_BITS = 0x0101010101010101L;
  static final long HIGH_BITS = 0x8080808080808080L;

  private static final int MIN_CHECKPOINT_LENGTH = 256;

  private ByteSearch() {}

  /** Lets a loop be canceled before an iteration that reads up to {@code byteCount} bytes. */
  static void checkpointIfLong(int byteCount) {
    if (byteCount >= MIN_CHECKPOINT_LENGTH) {
      TaskRuntime.checkpointCurrentTask();
    }
  }

  /** Returns the index of the first occurrence of the needle in {@code data[start, end)}, or -1. */
  static int findFirst(
      byte[] data, int start, int end, byte[] needle, int needleStart, int needleEnd) {
    int length = needleEnd - needleStart;
    if (length == 0) {
      return start;
    }
    long firstBytes = (needle[needleStart] & 0xFF) * LOW_BITS;
    long lastBytes = (needle[needleEnd - 1] & 0xFF) * LOW_BITS;
    int lastIndex = end - length;
    int index = start;
    for (; index <= lastIndex && index + length + Long.BYTES <= data.length; index += Long.BYTES) {
      long differences =
          ((long) LONG_VIEW.get(data, index) ^ firstBytes)
              | ((long) LONG_VIEW.get(data, index + length - 1) ^ lastBytes);
      for (long candidates = (differences - LOW_BITS) & ~differences & HIGH_BITS;
          candidates != 0;
          candidates &= candidates - 1) {
        checkpointIfLong(length);
        int candidate = index + (Long.numberOfTrailingZeros(candidates) >>> 3);
        if (candidate <= lastIndex
            && (length == 1
                ? data[candidate] == needle[needleStart]
                : Arrays.equals(
                    data, candidate, candidate + length, needle, needleStart, needleEnd))) {
          return candidate;
        }
      }
    }
    for (; index <= lastIndex; index++) {
      if (Arrays.equals(data, index, index + length, needle, needleStart, needleEnd)) {
        return index;
      }
    }
    return -1;
  }
}
