package io.wharf.vector;

import java.util.Arrays;

/** 64-bit values as offsets of 0, 2, 4 or 8 bytes from their minimum. Immutable. */
sealed interface CompactLongs {
  long getRetainedBytes();

  /** Copies the values [start, start + count) to {@code target} at {@code targetStart}. */
  void read(int start, int count, long[] target, int targetStart);

  /** Copies {@code values[0, order.length)}, of which {@code order} is a permutation. */
  static CompactLongs create(long[] values, int[] order) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < order.length; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    if (minimum == maximum) {
      return new Constant(minimum);
    }
    if ((maximum - minimum) >>> Character.SIZE == 0) {
      char[] offsets = new char[order.length];
      for (int i = 0; i < order.length; i++) {
        offsets[i] = (char) (values[order[i]] - minimum);
      }
      return new OfChars(minimum, offsets);
    }
    if ((maximum - minimum) >>> (Integer.SIZE - 1) == 0) {
      int[] offsets = new int[order.length];
      for (int i = 0; i < order.length; i++) {
        offsets[i] = (int) (values[order[i]] - minimum);
      }
      return new OfInts(minimum, offsets);
    }
    long[] copy = new long[order.length];
    Gatherer.gather(values, order, 0, order.length, copy, 0);
    return new OfLongs(copy);
  }

  /** Equal values. */
  record Constant(long value) implements CompactLongs {
    @Override
    public long getRetainedBytes() {
      return Long.BYTES;
    }

    @Override
    public void read(int start, int count, long[] target, int targetStart) {
      Arrays.fill(target, targetStart, targetStart + count, value);
    }
  }

  /** Offsets of two bytes. */
  record OfChars(long minimum, char[] offsets) implements CompactLongs {
    @Override
    public long getRetainedBytes() {
      return (long) Character.BYTES * offsets.length;
    }

    @Override
    public void read(int start, int count, long[] target, int targetStart) {
      char[] source = offsets;
      for (int i = 0; i < count; i++) {
        target[targetStart + i] = minimum + source[start + i];
      }
    }
  }

  /** Offsets of four bytes. */
  record OfInts(long minimum, int[] offsets) implements CompactLongs {
    @Override
    public long getRetainedBytes() {
      return (long) Integer.BYTES * offsets.length;
    }

    @Override
    public void read(int start, int count, long[] target, int targetStart) {
      int[] source = offsets;
      for (int i = 0; i < count; i++) {
        target[targetStart + i] = minimum + source[start + i];
      }
    }
  }

  /** Whole values. */
  record OfLongs(long[] values) implements CompactLongs {
    @Override
    public long getRetainedBytes() {
      return (long) Long.BYTES * values.length;
    }

    @Override
    public void read(int start, int count, long[] target, int targetStart) {
      System.arraycopy(values, start, target, targetStart, count);
    }
  }
}
