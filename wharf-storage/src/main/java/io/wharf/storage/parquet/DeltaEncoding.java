package io.wharf.storage.parquet;

import java.util.Arrays;

/** DELTA_BINARY_PACKED: blocks of differences, each bit-packed as an offset from their minimum. */
final class DeltaEncoding {
  private static final int MINIBLOCK_SIZE = 64;
  private static final int MINIBLOCK_COUNT = 4;
  static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCK_COUNT;
  private static final int MAX_BLOCK_SIZE = 1 << 24;

  /** The widest value that one unaligned word always contains. */
  private static final int MAX_SINGLE_WORD_WIDTH = 56;

  private DeltaEncoding() {}

  /** Decodes exactly {@code count} values. Those of 32-bit columns are right in their low half. */
  static void decode(ByteInput input, long[] target, int count) {
    long blockSize = input.readVarLong();
    long miniblockCount = input.readVarLong();
    long declaredCount = input.readVarLong();
    if (miniblockCount <= 0
        || miniblockCount > blockSize
        || blockSize > MAX_BLOCK_SIZE
        || blockSize % (miniblockCount * Byte.SIZE) != 0
        || declaredCount != count) {
      throw new MalformedDataException(
          "a delta header has blocks of %d values in %d miniblocks, and %d values instead of %d",
          blockSize, miniblockCount, declaredCount, count);
    }
    int miniblockSize = (int) (blockSize / miniblockCount);
    byte[] data = input.getData();
    target[0] = input.readZigZag();
    int index = 1;
    while (index < count) {
      long minimum = input.readZigZag();
      int widthsStart = input.consume(miniblockCount);
      for (int miniblock = 0; miniblock < miniblockCount && index < count; miniblock++) {
        int width = data[widthsStart + miniblock] & 0xFF;
        if (width > Long.SIZE) {
          throw new MalformedDataException("delta bit width %d exceeds 64", width);
        }
        int end = index + Math.min(miniblockSize, count - index);
        input.require(BitPacking.computeByteCount(end - index, width));
        int start =
            input.consume(
                Math.min(BitPacking.computeByteCount(miniblockSize, width), input.available()));
        if (width == 0) {
          addConstant(minimum, target, index, end);
        } else if (2 * width <= MAX_SINGLE_WORD_WIDTH) {
          addDeltaPairs(data, start, width, minimum, target, index, end);
        } else if (width <= MAX_SINGLE_WORD_WIDTH) {
          addNarrowDeltas(data, start, width, minimum, target, index, end);
        } else {
          addWideDeltas(data, start, width, minimum, target, index, end);
        }
        index = end;
      }
    }
  }

  private static void addConstant(long delta, long[] target, int first, int end) {
    long value = target[first - 1];
    for (int i = first; i < end; i++) {
      value += delta;
      target[i] = value;
    }
  }

  /** Takes two values from each word, and so may write one past {@code end}. */
  private static void addDeltaPairs(
      byte[] data, int start, int width, long minimum, long[] target, int first, int end) {
    long mask = (1L << width) - 1;
    long value = target[first - 1];
    for (int i = first, bitOffset = 0; i < end; i += 2, bitOffset += 2 * width) {
      long word = ByteArrays.getLong(data, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
      value += minimum + (word & mask);
      target[i] = value;
      value += minimum + ((word >>> width) & mask);
      target[i + 1] = value;
    }
  }

  private static void addNarrowDeltas(
      byte[] data, int start, int width, long minimum, long[] target, int first, int end) {
    long mask = (1L << width) - 1;
    long value = target[first - 1];
    for (int i = first, bitOffset = 0; i < end; i++, bitOffset += width) {
      long word = ByteArrays.getLong(data, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
      value += minimum + (word & mask);
      target[i] = value;
    }
  }

  private static void addWideDeltas(
      byte[] data, int start, int width, long minimum, long[] target, int first, int end) {
    long mask = -1L >>> (Long.SIZE - width);
    long value = target[first - 1];
    for (int i = first, bitOffset = 0; i < end; i++, bitOffset += width) {
      int position = start + (bitOffset >>> 3);
      int shift = bitOffset & 7;
      long lowBits = ByteArrays.getLong(data, position) >>> shift;
      long highBits = ((long) data[position + Long.BYTES] << 1) << (63 - shift);
      value += minimum + ((lowBits | highBits) & mask);
      target[i] = value;
    }
  }

  /**
   * Encodes at least one value.
   *
   * @param valueBits 32 or 64, the width in which differences wrap around
   * @param deltas scratch space of {@link #BLOCK_SIZE} elements
   */
  static void encode(long[] values, int count, int valueBits, long[] deltas, ByteOutput output) {
    output.writeVarLong(BLOCK_SIZE);
    output.writeVarLong(MINIBLOCK_COUNT);
    output.writeVarLong(count);
    output.writeZigZag(values[0]);
    int unusedBits = Long.SIZE - valueBits;
    for (int first = 1; first < count; first += BLOCK_SIZE) {
      int deltaCount = Math.min(BLOCK_SIZE, count - first);
      long minimum = Long.MAX_VALUE;
      for (int i = 0; i < deltaCount; i++) {
        deltas[i] = ((values[first + i] - values[first + i - 1]) << unusedBits) >> unusedBits;
        minimum = Math.min(minimum, deltas[i]);
      }
      Arrays.fill(deltas, deltaCount, BLOCK_SIZE, minimum);
      output.writeZigZag(minimum);
      int widthsStart = output.getSize();
      output.writeInt(0);
      for (int offset = 0; offset < deltaCount; offset += MINIBLOCK_SIZE) {
        long usedBits = 0;
        for (int i = offset; i < offset + MINIBLOCK_SIZE; i++) {
          deltas[i] -= minimum;
          usedBits |= deltas[i];
        }
        int width = BitPacking.computeWidth(usedBits);
        output.getData()[widthsStart + offset / MINIBLOCK_SIZE] = (byte) width;
        if (width > 0) {
          BitPacking.pack(deltas, offset, MINIBLOCK_SIZE, width, output);
        }
      }
    }
  }
}
