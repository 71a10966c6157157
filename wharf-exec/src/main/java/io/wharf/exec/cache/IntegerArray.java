package io.wharf.exec.cache;

import static jdk.incubator.vector.VectorOperators.B2I;
import static jdk.incubator.vector.VectorOperators.B2L;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.S2I;
import static jdk.incubator.vector.VectorOperators.S2L;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Integers stored as signed offsets from a base in 1, 2, 4 or 8 bytes, with the kernels of each
 * width. Immutable.
 *
 * <p>Invariant: the array is padded by {@link #PADDING} elements, so kernels process whole vectors
 * and need no scalar tail. Offsets are signed because AVX2 compares only signed lanes.
 */
abstract sealed class IntegerArray {
  /** The elements that a kernel may read past the values, or write past its result. */
  static final int PADDING = 64;

  /** At most 512 bits, so that the lanes of any comparison fit one mask word. */
  private static final VectorShape SHAPE =
      VectorShape.forBitSize(Math.min(512, VectorShape.preferredShape().vectorBitSize()));

  static final VectorSpecies<Byte> BYTES = VectorSpecies.of(byte.class, SHAPE);
  private static final VectorSpecies<Short> SHORTS = VectorSpecies.of(short.class, SHAPE);
  static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, SHAPE);
  private static final VectorSpecies<Long> LONGS = VectorSpecies.of(long.class, SHAPE);

  /** Timestamps are microseconds, but most hold whole seconds or milliseconds. */
  private static final long[] SCALE_FACTORS = {1_000_000, 1_000};

  /** Takes the place of the width in the stored form of {@link Scaled}. */
  private static final int SCALED_TAG = 0;

  private static final int BITS_TAG = -1;

  final long base;

  private IntegerArray(long base) {
    this.base = base;
  }

  /** Packs {@code values[0, count)}, which lie in [minimum, maximum]. */
  static IntegerArray pack(long[] values, int count, long minimum, long maximum) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    if (bitCount <= Byte.SIZE) {
      return new OfBytes(values, count, minimum - Byte.MIN_VALUE);
    }
    if (bitCount <= Short.SIZE) {
      return new OfShorts(values, count, minimum - Short.MIN_VALUE);
    }
    if (bitCount <= Integer.SIZE) {
      return new OfInts(values, count, minimum - Integer.MIN_VALUE);
    }
    for (long factor : SCALE_FACTORS) {
      if ((maximum / factor - minimum / factor) >>> Integer.SIZE == 0
          && Arrays.stream(values, 0, count).allMatch(value -> value % factor == 0)) {
        long[] quotients = new long[count];
        Arrays.setAll(quotients, row -> values[row] / factor);
        return new Scaled(factor, pack(quotients, count, minimum / factor, maximum / factor));
      }
    }
    return new OfLongs(values, count);
  }

  /**
   * Like {@link #pack}, but saves space at the cost of slower filters on values of over 2 bytes.
   */
  static IntegerArray packTightly(long[] values, int count, long minimum, long maximum) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    IntegerArray aligned = pack(values, count, minimum, maximum);
    // It must save a quarter of the bytes.
    return bitCount > Short.SIZE
            && 4L * bitCount * count / Byte.SIZE <= 3 * aligned.getRetainedBytes()
            && bitCount <= OfBits.MAX_BIT_COUNT
        ? new OfBits(values, count, minimum, bitCount)
        : aligned;
  }

  static IntegerArray readFrom(ByteBuffer input) {
    int width = input.getInt();
    return switch (width) {
      case SCALED_TAG -> new Scaled(input.getLong(), readFrom(input));
      case BITS_TAG -> new OfBits(input);
      case Byte.BYTES -> new OfBytes(input);
      case Short.BYTES -> new OfShorts(input);
      case Integer.BYTES -> new OfInts(input);
      case Long.BYTES -> new OfLongs(input);
      default -> throw new IllegalArgumentException("input has integers of width " + width);
    };
  }

  abstract void writeTo(ByteBuffer output);

  abstract long getRetainedBytes();

  /**
   * Sets in {@code matches} the rows of words [startWord, endWord) whose value is in [low, high].
   * The range lies within the array's bounds and does not cover both. Words that are zero in {@code
   * mask} may be skipped.
   */
  abstract void matchRange(
      long low, long high, long[] mask, int startWord, int endWord, long[] matches);

  abstract long get(int row);

  abstract void gather(int[] rows, int count, long[] target);

  abstract void widenRuns(int[] runEdges, int edgeCount, long[] target);

  void unpackCodes(RowSelection selection, int[] target) {
    int[] rows = selection.getRows();
    int count = selection.getCount();
    for (int i = 0; i < count; i++) {
      target[i] = (int) get(rows[i]);
    }
  }

  /**
   * Returns the rows of {@code word} whose value v has a 1 at {@code flags[v - firstValue]}. The
   * values are codes, or span at most 16 bits.
   */
  long matchFlags(byte[] flags, long firstValue, int word) {
    long bits = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      bits |= (long) flags[(int) (get((word << 6) + i) - firstValue)] << i;
    }
    return bits;
  }

  /** Multiples of {@code factor}, whose quotients take fewer bytes. */
  private static final class Scaled extends IntegerArray {
    private final long factor;
    private final IntegerArray quotients;

    Scaled(long factor, IntegerArray quotients) {
      super(0);
      this.factor = factor;
      this.quotients = quotients;
    }

    @Override
    void writeTo(ByteBuffer output) {
      quotients.writeTo(output.putInt(SCALED_TAG).putLong(factor));
    }

    @Override
    long getRetainedBytes() {
      return quotients.getRetainedBytes();
    }

    @Override
    void matchRange(long low, long high, long[] mask, int startWord, int endWord, long[] matches) {
      long lowQuotient = Math.ceilDiv(low, factor);
      long highQuotient = Math.floorDiv(high, factor);
      if (lowQuotient <= highQuotient) {
        quotients.matchRange(lowQuotient, highQuotient, mask, startWord, endWord, matches);
      }
    }

    @Override
    long get(int row) {
      return factor * quotients.get(row);
    }

    @Override
    void gather(int[] rows, int count, long[] target) {
      quotients.gather(rows, count, target);
      multiplyValues(target, count);
    }

    @Override
    void widenRuns(int[] runEdges, int edgeCount, long[] target) {
      quotients.widenRuns(runEdges, edgeCount, target);
      int count = 0;
      for (int edge = 0; edge < edgeCount; edge += 2) {
        count += runEdges[edge + 1] - runEdges[edge];
      }
      multiplyValues(target, count);
    }

    private void multiplyValues(long[] values, int count) {
      for (int i = 0; i < count; i++) {
        values[i] *= factor;
      }
    }
  }

  private static final class OfBytes extends IntegerArray {
    private final byte[] offsets;

    OfBytes(ByteBuffer input) {
      super(input.getLong());
      offsets = ColumnCodec.readBytes(input);
    }

    OfBytes(long[] values, int count, long base) {
      super(base);
      byte[] packed = new byte[count + PADDING];
      for (int row = 0; row < count; row++) {
        packed[row] = (byte) (values[row] - base);
      }
      Arrays.fill(packed, count, packed.length, Byte.MIN_VALUE);
      offsets = packed;
    }

    @Override
    void writeTo(ByteBuffer output) {
      ColumnCodec.writeBytes(output.putInt(Byte.BYTES).putLong(base), offsets);
    }

    @Override
    long getRetainedBytes() {
      return offsets.length;
    }

    @Override
    long matchFlags(byte[] flags, long firstValue, int word) {
      int bias = (int) (base - firstValue);
      long bits = 0;
      for (int row = word << 6, end = row + Long.SIZE; row < end; row += Byte.SIZE) {
        int octet = 0;
        for (int i = 0; i < Byte.SIZE; i++) {
          octet |= flags[bias + offsets[row + i]] << i;
        }
        bits |= (long) octet << row;
      }
      return bits;
    }

    @Override
    void matchRange(long low, long high, long[] mask, int startWord, int endWord, long[] matches) {
      byte bias = (byte) (Byte.MIN_VALUE - (low - base));
      byte limit = (byte) (Byte.MIN_VALUE + (high - low) + 1);
      for (int word = startWord; word < endWord; word++) {
        long bits = 0;
        for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
          bits |=
              ByteVector.fromArray(BYTES, offsets, (word << 6) + lane)
                      .add(bias)
                      .compare(LT, limit)
                      .toLong()
                  << lane;
        }
        matches[word] |= bits;
      }
    }

    @Override
    long get(int row) {
      return base + offsets[row];
    }

    @Override
    void gather(int[] rows, int count, long[] target) {
      for (int i = 0; i < count; i++) {
        target[i] = base + offsets[rows[i]];
      }
    }

    @Override
    void widenRuns(int[] runEdges, int edgeCount, long[] target) {
      int index = 0;
      for (int edge = 0; edge < edgeCount; edge += 2) {
        int start = runEdges[edge];
        int length = runEdges[edge + 1] - start;
        for (int i = 0; i < length; i += LONGS.length()) {
          ((LongVector) ByteVector.fromArray(BYTES, offsets, start + i).convertShape(B2L, LONGS, 0))
              .add(base)
              .intoArray(target, index + i);
        }
        index += length;
      }
    }

    @Override
    void unpackCodes(RowSelection selection, int[] target) {
      if (selection.edgeCount == 0) {
        int[] rows = selection.getRows();
        int count = selection.getCount();
        int firstCode = (int) base;
        for (int i = 0; i < count; i++) {
          target[i] = firstCode + offsets[rows[i]];
        }
      }
      int index = 0;
      for (int edge = 0; edge < selection.edgeCount; edge += 2) {
        int start = selection.runEdges[edge];
        int length = selection.runEdges[edge + 1] - start;
        for (int i = 0; i < length; i += INTS.length()) {
          ((IntVector) ByteVector.fromArray(BYTES, offsets, start + i).convertShape(B2I, INTS, 0))
              .add((int) base)
              .intoArray(target, index + i);
        }
        index += length;
      }
    }
  }

  private static final class OfShorts extends IntegerArray {
    private final short[] offsets;

    OfShorts(ByteBuffer input) {
      super(input.getLong());
      offsets = ColumnCodec.readShorts(input);
    }

    OfShorts(long[] values, int count, long base) {
      super(base);
      short[] packed = new short[count + PADDING];
      for (int row = 0; row < count; row++) {
        packed[row] = (short) (values[row] - base);
      }
      Arrays.fill(packed, count, packed.length, Short.MIN_VALUE);
      offsets = packed;
    }

    @Override
    void writeTo(ByteBuffer output) {
      ColumnCodec.writeShorts(output.putInt(Short.BYTES).putLong(base), offsets);
    }

    @Override
    long getRetainedBytes() {
      return (long) Short.BYTES * offsets.length;
    }

    @Override
    long matchFlags(byte[] flags, long firstValue, int word) {
      int bias = (int) (base - firstValue);
      long bits = 0;
      for (int row = word << 6, end = row + Long.SIZE; row < end; row += Byte.SIZE) {
        int octet = 0;
        for (int i = 0; i < Byte.SIZE; i++) {
          octet |= flags[bias + offsets[row + i]] << i;
        }
        bits |= (long) octet << row;
      }
      return bits;
    }

    @Override
    void matchRange(long low, long high, long[] mask, int startWord, int endWord, long[] matches) {
      short bias = (short) (Short.MIN_VALUE - (low - base));
      short limit = (short) (Short.MIN_VALUE + (high - low) + 1);
      for (int word = startWord; word < endWord; word++) {
        long bits = 0;
        for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
          bits |=
              ShortVector.fromArray(SHORTS, offsets, (word << 6) + lane)
                      .add(bias)
                      .compare(LT, limit)
                      .toLong()
                  << lane;
        }
        matches[word] |= bits;
      }
    }

    @Override
    long get(int row) {
      return base + offsets[row];
    }

    @Override
    void gather(int[] rows, int count, long[] target) {
      for (int i = 0; i < count; i++) {
        target[i] = base + offsets[rows[i]];
      }
    }

    @Override
    void widenRuns(int[] runEdges, int edgeCount, long[] target) {
      int index = 0;
      for (int edge = 0; edge < edgeCount; edge += 2) {
        int start = runEdges[edge];
        int length = runEdges[edge + 1] - start;
        for (int i = 0; i < length; i += LONGS.length()) {
          ((LongVector)
                  ShortVector.fromArray(SHORTS, offsets, start + i).convertShape(S2L, LONGS, 0))
              .add(base)
              .intoArray(target, index + i);
        }
        index += length;
      }
    }

    @Override
    void unpackCodes(RowSelection selection, int[] target) {
      if (selection.edgeCount == 0) {
        int[] rows = selection.getRows();
        int count = selection.getCount();
        int firstCode = (int) base;
        for (int i = 0; i < count; i++) {
          target[i] = firstCode + offsets[rows[i]];
        }
      }
      int index = 0;
      for (int edge = 0; edge < selection.edgeCount; edge += 2) {
        int start = selection.runEdges[edge];
        int length = selection.runEdges[edge + 1] - start;
        for (int i = 0; i < length; i += INTS.length()) {
          ((IntVector) ShortVector.fromArray(SHORTS, offsets, start + i).convertShape(S2I, INTS, 0))
              .add((int) base)
              .intoArray(target, index + i);
        }
        index += length;
      }
    }
  }

  private static final class OfInts extends IntegerArray {
    private final int[] offsets;

    OfInts(ByteBuffer input) {
      super(input.getLong());
      offsets = ColumnCodec.readInts(input);
    }

    OfInts(long[] values, int count, long base) {
      super(base);
      int[] packed = new int[count + PADDING];
      for (int row = 0; row < count; row++) {
        packed[row] = (int) (values[row] - base);
      }
      Arrays.fill(packed, count, packed.length, Integer.MIN_VALUE);
      offsets = packed;
    }

    @Override
    void writeTo(ByteBuffer output) {
      ColumnCodec.writeInts(output.putInt(Integer.BYTES).putLong(base), offsets);
    }

    @Override
    long getRetainedBytes() {
      return (long) Integer.BYTES * offsets.length;
    }

    @Override
    void matchRange(long low, long high, long[] mask, int startWord, int endWord, long[] matches) {
      int bias = (int) (Integer.MIN_VALUE - (low - base));
      int limit = (int) (Integer.MIN_VALUE + (high - low) + 1);
      for (int word = startWord; word < endWord; word++) {
        if (mask[word] != 0) {
          long bits = 0;
          for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
            bits |=
                IntVector.fromArray(INTS, offsets, (word << 6) + lane)
                        .add(bias)
                        .compare(LT, limit)
                        .toLong()
                    << lane;
          }
          matches[word] |= bits;
        }
      }
    }

    @Override
    long get(int row) {
      return base + offsets[row];
    }

    @Override
    void gather(int[] rows, int count, long[] target) {
      for (int i = 0; i < count; i++) {
        target[i] = base + offsets[rows[i]];
      }
    }

    @Override
    void widenRuns(int[] runEdges, int edgeCount, long[] target) {
      int index = 0;
      for (int edge = 0; edge < edgeCount; edge += 2) {
        int start = runEdges[edge];
        int length = runEdges[edge + 1] - start;
        for (int i = 0; i < length; i += LONGS.length()) {
          ((LongVector) IntVector.fromArray(INTS, offsets, start + i).convertShape(I2L, LONGS, 0))
              .add(base)
              .intoArray(target, index + i);
        }
        index += length;
      }
    }
  }

  /** Unsigned offsets of any width, each of which is read as one unaligned word. */
  private static final class OfBits extends IntegerArray {
    static final int MAX_BIT_COUNT = Long.SIZE - Byte.SIZE;

    private static final VarHandle LONG_VIEW =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int bitCount;
    private final byte[] offsets;

    OfBits(ByteBuffer input) {
      super(input.getLong());
      bitCount = input.getInt();
      offsets = ColumnCodec.readBytes(input);
    }

    OfBits(long[] values, int count, long base, int bitCount) {
      super(base);
      this.bitCount = bitCount;
      offsets = new byte[Math.ceilDiv(count, Long.SIZE) * Long.BYTES * bitCount + Long.BYTES];
      long pendingBits = 0;
      for (int row = 0, bit = 0; row < count; row++, bit += bitCount) {
        long word = pendingBits | (values[row] - base) << (bit & 7);
        LONG_VIEW.set(offsets, bit >>> 3, word);
        pendingBits = word >>> (((bit & 7) + bitCount) & ~7);
      }
    }

    @Override
    void writeTo(ByteBuffer output) {
      ColumnCodec.writeBytes(output.putInt(BITS_TAG).putLong(base).putInt(bitCount), offsets);
    }

    @Override
    long getRetainedBytes() {
      return offsets.length;
    }

    @Override
    void matchRange(long low, long high, long[] mask, int startWord, int endWord, long[] matches) {
      for (int word = startWord; word < endWord; word++) {
        long misses = 0;
        for (int lane = 0; lane < Long.SIZE; lane++) {
          long value = get((word << 6) + lane);
          misses |= ((value - low) | (high - value)) >>> 63 << lane;
        }
        matches[word] |= ~misses;
      }
    }

    @Override
    long get(int row) {
      int bit = row * bitCount;
      long word = (long) LONG_VIEW.get(offsets, bit >>> 3);
      return base + ((word >>> (bit & 7)) & (-1L >>> -bitCount));
    }

    @Override
    void gather(int[] rows, int count, long[] target) {
      for (int i = 0; i < count; i++) {
        target[i] = get(rows[i]);
      }
    }

    @Override
    void widenRuns(int[] runEdges, int edgeCount, long[] target) {
      for (int edge = 0, index = 0; edge < edgeCount; edge += 2) {
        for (int row = runEdges[edge]; row < runEdges[edge + 1]; row++) {
          target[index++] = get(row);
        }
      }
    }
  }

  private static final class OfLongs extends IntegerArray {
    private final long[] values;

    OfLongs(ByteBuffer input) {
      super(input.getLong());
      values = ColumnCodec.readLongs(input);
    }

    OfLongs(long[] source, int count) {
      super(0);
      values = Arrays.copyOf(source, count + PADDING);
    }

    @Override
    void writeTo(ByteBuffer output) {
      ColumnCodec.writeLongs(output.putInt(Long.BYTES).putLong(base), values);
    }

    @Override
    long getRetainedBytes() {
      return (long) Long.BYTES * values.length;
    }

    @Override
    void matchRange(long low, long high, long[] mask, int startWord, int endWord, long[] matches) {
      long bias = Long.MIN_VALUE - low;
      long limit = Long.MIN_VALUE + (high - low) + 1;
      for (int word = startWord; word < endWord; word++) {
        if (mask[word] != 0) {
          long bits = 0;
          for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
            bits |=
                LongVector.fromArray(LONGS, values, (word << 6) + lane)
                        .add(bias)
                        .compare(LT, limit)
                        .toLong()
                    << lane;
          }
          matches[word] |= bits;
        }
      }
    }

    @Override
    long get(int row) {
      return values[row];
    }

    @Override
    void gather(int[] rows, int count, long[] target) {
      for (int i = 0; i < count; i++) {
        target[i] = values[rows[i]];
      }
    }

    @Override
    void widenRuns(int[] runEdges, int edgeCount, long[] target) {
      int index = 0;
      for (int edge = 0; edge < edgeCount; edge += 2) {
        int length = runEdges[edge + 1] - runEdges[edge];
        System.arraycopy(values, runEdges[edge], target, index, length);
        index += length;
      }
    }
  }
}
