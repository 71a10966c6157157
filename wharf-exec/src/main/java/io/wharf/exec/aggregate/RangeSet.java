package io.wharf.exec.aggregate;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A list of values that share their high 48 bits. It may repeat values, which are removed only when
 * it is counted or serialized, by loops without unpredictable branches. Not thread-safe.
 *
 * <p>The serialized form is a tag, the zigzag high bits and the count as varints, and an Elias-Fano
 * code of the values in the order of their second byte: each one's low byte, and then a bitset in
 * which value i sets bit i plus its second byte.
 */
final class RangeSet {
  static final byte TAG = 1;
  static final int RANGE_BITS = 16;

  private static final int SECOND_BYTE_COUNT = 1 << Byte.SIZE;
  private static final int MAX_HEADER_BYTES = 12;

  /** Holds no value between calls. */
  private static final ThreadLocal<long[]> SEEN_BITS =
      ThreadLocal.withInitial(() -> new long[1 << (RANGE_BITS - 6)]);

  private static final ThreadLocal<int[]> OFFSETS =
      ThreadLocal.withInitial(() -> new int[SECOND_BYTE_COUNT + 1]);

  private final long highBits;
  private char[] lowBits = {};
  private int count;

  RangeSet(long highBits) {
    this.highBits = highBits;
  }

  /** Reads a result of {@link #serialize}. */
  static RangeSet deserialize(byte[] data, int start, int end) {
    ByteBuffer input =
        ByteBuffer.wrap(data, start + 1, end - start - 1).order(ByteOrder.LITTLE_ENDIAN);
    long zigzag = readVarint(input);
    RangeSet set = new RangeSet((zigzag >>> 1) ^ -(zigzag & 1));
    char[] values = new char[(int) readVarint(input)];
    int lowStart = input.position();
    for (int index = 0, firstBit = 0; index < values.length; firstBit += Long.SIZE) {
      for (long bits = input.getLong(lowStart + values.length + firstBit / Byte.SIZE);
          bits != 0;
          bits &= bits - 1, index++) {
        int secondByte = firstBit + Long.numberOfTrailingZeros(bits) - index;
        values[index] = (char) (secondByte << Byte.SIZE | (data[lowStart + index] & 0xFF));
      }
    }
    set.lowBits = values;
    set.count = values.length;
    return set;
  }

  /** Returns the number of values, with repetitions. */
  int getSize() {
    return count;
  }

  long getRetainedBytes() {
    return 48 + 2L * lowBits.length;
  }

  /** Adds {@code values[start, end)}, or none of them if one lies outside the range. */
  boolean tryAddValues(long[] values, int start, int end) {
    char[] target = reserveValues(end - start);
    long firstValue = highBits << RANGE_BITS;
    long differingBits = 0;
    for (int i = start, offset = count - start; i < end; i++) {
      differingBits |= values[i] ^ firstValue;
      target[offset + i] = (char) values[i];
    }
    boolean fits = differingBits >>> RANGE_BITS == 0;
    count += fits ? end - start : 0;
    return fits;
  }

  boolean tryAddAll(RangeSet other) {
    if (other.highBits == highBits) {
      System.arraycopy(other.lowBits, 0, reserveValues(other.count), count, other.count);
      count += other.count;
    }
    return other.highBits == highBits;
  }

  RangeSet copy() {
    RangeSet copy = new RangeSet(highBits);
    copy.lowBits = Arrays.copyOf(lowBits, count);
    copy.count = count;
    return copy;
  }

  void forEachValue(LongConsumer action) {
    for (int i = 0; i < count; i++) {
      action.accept(highBits << RANGE_BITS | lowBits[i]);
    }
  }

  /** Removes the repetitions, and returns the number of values. */
  int deduplicate() {
    long[] seen = SEEN_BITS.get();
    char[] values = lowBits;
    int distinctCount = 0;
    for (int i = 0; i < count; i++) {
      char value = values[i];
      values[distinctCount] = value;
      distinctCount += (int) (~seen[value >> 6] >>> value) & 1;
      seen[value >> 6] |= 1L << value;
    }
    for (int i = 0; i < distinctCount; i++) {
      seen[values[i] >> 6] = 0;
    }
    count = distinctCount;
    return count;
  }

  byte[] serialize() {
    int valueCount = deduplicate();
    char[] values = lowBits;
    int[] offsets = OFFSETS.get();
    Arrays.fill(offsets, 0);
    for (int i = 0; i < valueCount; i++) {
      offsets[(values[i] >> Byte.SIZE) + 1]++;
    }
    for (int i = 1, sum = 0; i < SECOND_BYTE_COUNT; i++) {
      sum += offsets[i];
      offsets[i] = sum;
    }
    long[] words = new long[Math.ceilDiv(valueCount + SECOND_BYTE_COUNT - 1, Long.SIZE)];
    byte[] bytes = new byte[MAX_HEADER_BYTES + valueCount + Long.BYTES * words.length];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).put(TAG);
    writeVarint((highBits << 1) ^ (highBits >> 63), output);
    writeVarint(valueCount, output);
    int lowStart = output.position();
    for (int i = 0; i < valueCount; i++) {
      int secondByte = values[i] >> Byte.SIZE;
      int index = offsets[secondByte]++;
      bytes[lowStart + index] = (byte) values[i];
      words[(index + secondByte) >> 6] |= 1L << (index + secondByte);
    }
    output.position(lowStart + valueCount);
    for (long word : words) {
      output.putLong(word);
    }
    return Arrays.copyOf(bytes, output.position());
  }

  private char[] reserveValues(int addedCount) {
    if (count + addedCount > lowBits.length) {
      lowBits = Arrays.copyOf(lowBits, 2 * (count + addedCount));
    }
    return lowBits;
  }

  private static void writeVarint(long value, ByteBuffer output) {
    long remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      output.put((byte) (remaining | 0x80));
    }
    output.put((byte) remaining);
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
