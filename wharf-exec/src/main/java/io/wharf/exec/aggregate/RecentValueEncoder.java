package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.vector.Hashing;
import java.util.Arrays;

/**
 * Gives dense digits to a column whose values are far apart but few at a time, such as time
 * buckets. Not thread-safe.
 *
 * <p>Invariant: while the version is unchanged, equal digits mean equal bits.
 */
final class RecentValueEncoder {
  private static final int MIN_CAPACITY = 4;
  private static final int MAX_CAPACITY = 1024;

  /** A table that fills up within fewer rows for each value grows, instead of starting anew. */
  private static final int MIN_ROWS_PER_VALUE = 512;

  /** After a column has shown too many values, this many of its batches are not examined. */
  private static final int BACKOFF_BATCH_COUNT = 256;

  /** An open-addressing table of digits plus one, at most a quarter full. */
  private int[] slots = {};

  private long[] highsByDigit = {};
  private long[] lowsByDigit = {};
  private int valueCount;
  private long encodedRowCount;
  private int remainingBackoffCount;
  private int[] digits = {};
  private long version;

  long getVersion() {
    return version;
  }

  /** Returns an exclusive upper bound of the digits of this version. */
  int getCapacity() {
    return lowsByDigit.length;
  }

  /** Returns the result of the last successful {@link #tryEncode}. */
  int[] getDigits() {
    return digits;
  }

  /** Returns false if the values are too many. A 64-bit column passes one array twice. */
  boolean tryEncode(long[] highs, long[] lows, int rowCount) {
    if (remainingBackoffCount > 0) {
      remainingBackoffCount--;
      return false;
    }
    digits = Buffers.reserve(digits, rowCount);
    if (getCapacity() == 0) {
      resetTable(MIN_CAPACITY);
    }
    while (!tryStoreDigits(highs, lows, rowCount)) {
      boolean needsGrowth = encodedRowCount < (long) MIN_ROWS_PER_VALUE * getCapacity();
      if (needsGrowth && getCapacity() == MAX_CAPACITY) {
        remainingBackoffCount = BACKOFF_BATCH_COUNT;
        resetTable(MIN_CAPACITY);
        return false;
      }
      resetTable(needsGrowth ? 4 * getCapacity() : getCapacity());
    }
    encodedRowCount += rowCount;
    return true;
  }

  private void resetTable(int capacity) {
    slots = new int[4 * capacity];
    highsByDigit = new long[capacity];
    lowsByDigit = new long[capacity];
    valueCount = 0;
    encodedRowCount = 0;
    version++;
  }

  private boolean tryStoreDigits(long[] highs, long[] lows, int rowCount) {
    int[] result = digits;
    int digit = assignDigit(highs[0], lows[0]);
    if (isConstant(lows, rowCount) && isConstant(highs, rowCount)) {
      Arrays.fill(result, 0, rowCount, digit);
      return digit >= 0;
    }
    result[0] = digit;
    for (int row = 1; row < rowCount && digit >= 0; row++) {
      if (((lows[row] ^ lows[row - 1]) | (highs[row] ^ highs[row - 1])) != 0) {
        digit = assignDigit(highs[row], lows[row]);
      }
      result[row] = digit;
    }
    return digit >= 0;
  }

  private static boolean isConstant(long[] words, int rowCount) {
    return Arrays.equals(words, 0, rowCount - 1, words, 1, rowCount);
  }

  /** Returns -1 if the value is new and the table is full. */
  private int assignDigit(long high, long low) {
    int mask = slots.length - 1;
    int index = (int) Hashing.mix(low + 31 * high) & mask;
    for (; slots[index] != 0; index = (index + 1) & mask) {
      int digit = slots[index] - 1;
      if (lowsByDigit[digit] == low && highsByDigit[digit] == high) {
        return digit;
      }
    }
    if (valueCount == getCapacity()) {
      return -1;
    }
    highsByDigit[valueCount] = high;
    lowsByDigit[valueCount] = low;
    slots[index] = ++valueCount;
    return valueCount - 1;
  }
}
