package io.wharf.exec.aggregate;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Encodes a set of values that share their high 48 bits in nearly the fewest possible bytes. The
 * format is a tag, the zigzag high bits and the count as varints, and the Rice codes of the gaps
 * between the ascending values.
 */
final class RangeSetCodec {
  static final byte TAG = 1;
  static final int RANGE_BITS = 16;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int WORD_COUNT = 1 << (RANGE_BITS - 6);
  private static final int MAX_HEADER_BYTES = 12;
  private static final ThreadLocal<RangeSetCodec> ENCODERS =
      ThreadLocal.withInitial(RangeSetCodec::new);

  /** Sorts the values and removes duplicates. It is 0 between calls. */
  private final long[] words = new long[WORD_COUNT];

  private final long[] usedWords = new long[WORD_COUNT / Long.SIZE];

  /** No set takes more than two bits for each value of the range. */
  private final byte[] buffer = new byte[MAX_HEADER_BYTES + (2 * WORD_COUNT + 1) * Long.BYTES];

  private RangeSetCodec() {}

  /** Encodes {@code values}, which are at least one, in any order, and may repeat. */
  static byte[] encode(long[] values) {
    return ENCODERS.get().encodeValues(values);
  }

  private byte[] encodeValues(long[] values) {
    int count = 0;
    for (long value : values) {
      int index = (int) (value >> 6) & (WORD_COUNT - 1);
      count += (int) (~words[index] >>> value) & 1;
      words[index] |= 1L << value;
      usedWords[index >> 6] |= 1L << index;
    }
    long highBits = values[0] >> RANGE_BITS;
    buffer[0] = TAG;
    int position = writeVarint(count, writeVarint((highBits << 1) ^ (highBits >> 63), 1));
    int width = computeRemainderWidth(count);
    long pendingBits = 0;
    int bitCount = 0;
    int next = 0;
    for (int group = 0; group < usedWords.length; group++) {
      for (long used = usedWords[group]; used != 0; used &= used - 1) {
        int index = (group << 6) + Long.numberOfTrailingZeros(used);
        for (long bits = words[index]; bits != 0; bits &= bits - 1) {
          int gap = (index << 6) + Long.numberOfTrailingZeros(bits) - next;
          next += gap + 1;
          for (bitCount += gap >>> width; bitCount >= Integer.SIZE; bitCount -= Integer.SIZE) {
            LONG_VIEW.set(buffer, position, pendingBits);
            position += Integer.BYTES;
            pendingBits = 0;
          }
          pendingBits |= (2L * (gap & ((1 << width) - 1)) + 1) << bitCount;
          bitCount += width + 1;
          LONG_VIEW.set(buffer, position, pendingBits);
          position += bitCount >>> 3;
          pendingBits >>>= bitCount & ~7;
          bitCount &= 7;
        }
        words[index] = 0;
      }
      usedWords[group] = 0;
    }
    return Arrays.copyOf(buffer, position + Math.ceilDiv(bitCount, Byte.SIZE));
  }

  /** Returns the ascending values of a result of {@link #encode}. */
  static long[] decode(byte[] data, int start, int end) {
    byte[] padded = Arrays.copyOfRange(data, start + 1, end + Long.BYTES);
    ByteBuffer header = ByteBuffer.wrap(padded);
    long zigzag = readVarint(header);
    long[] values = new long[(int) readVarint(header)];
    int width = computeRemainderWidth(values.length);
    int bit = header.position() * Byte.SIZE;
    long next = ((zigzag >>> 1) ^ -(zigzag & 1)) << RANGE_BITS;
    for (int i = 0; i < values.length; ) {
      long bits = (long) LONG_VIEW.get(padded, bit >>> 3) >>> (bit & 7);
      int quotient = Integer.numberOfTrailingZeros((int) bits);
      next += (long) quotient << width;
      bit += quotient;
      if (quotient < Integer.SIZE) {
        next += (bits >>> (quotient + 1)) & ((1 << width) - 1);
        values[i++] = next++;
        bit += width + 1;
      }
    }
    return values;
  }

  private static int computeRemainderWidth(int count) {
    return Integer.numberOfLeadingZeros(count - 1) - (Integer.SIZE - RANGE_BITS);
  }

  private int writeVarint(long value, int start) {
    int position = start;
    long remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      buffer[position++] = (byte) (remaining | 0x80);
    }
    buffer[position] = (byte) remaining;
    return position + 1;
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
