package io.wharf.storage.parquet;

import java.util.Arrays;

/** The hybrid of repeated and bit-packed runs that holds levels, dictionary codes and booleans. */
final class HybridEncoding {
  private static final int GROUP_SIZE = 8;

  /** Shorter repeated runs save little space and cost the decoder a mispredicted branch. */
  private static final int MIN_REPEAT_COUNT = 64;

  private HybridEncoding() {}

  static void decode(ByteInput input, int width, int[] target, int count) {
    RunCursor run = new RunCursor(input, width, count);
    while (run.end < count) {
      run.advance();
      if (run.packed) {
        BitPacking.unpack(
            input.getData(), run.dataStart, width, target, run.start, run.end - run.start);
      } else {
        Arrays.fill(target, run.start, run.end, run.value);
      }
    }
  }

  /** Decodes only the values at the ascending {@code indexes}, out of {@code valueCount}. */
  static void decodeSelected(
      ByteInput input, int width, int valueCount, int[] indexes, int count, int[] target) {
    RunCursor run = new RunCursor(input, width, valueCount);
    for (int i = 0; i < count; i++) {
      while (run.end <= indexes[i]) {
        run.advance();
      }
      target[i] =
          run.packed
              ? BitPacking.unpackOne(input.getData(), run.dataStart, width, indexes[i] - run.start)
              : run.value;
    }
  }

  /** Returns whether one repeated run holds all {@code count} values, and they are 1. */
  static boolean consumeAllOnes(ByteInput input, int count) {
    ByteInput copy = input.duplicate();
    RunCursor run = new RunCursor(copy, 1, count);
    run.advance();
    boolean allOnes = !run.packed && run.value == 1 && run.end == count;
    if (allOnes) {
      input.consume(copy.getPosition() - input.getPosition());
    }
    return allOnes;
  }

  static void encode(long[] values, int count, int width, ByteOutput output) {
    int packedStart = 0;
    int index = 0;
    while (index < count) {
      int end = index + 1;
      while (end < count && values[end] == values[index]) {
        end++;
      }
      if (end - index >= MIN_REPEAT_COUNT || end - index == count) {
        writePackedRun(values, packedStart, index - packedStart, width, output);
        writeRepeatedRun(values[index], end - index, width, output);
        packedStart = end;
        index = end;
      } else {
        // A multiple of the group size, which still finds every run of twice the minimum.
        index += MIN_REPEAT_COUNT;
      }
    }
    writePackedRun(values, packedStart, count - packedStart, width, output);
  }

  static void writeRepeatedRun(long value, int count, int width, ByteOutput output) {
    output.writeVarLong((long) count << 1);
    for (int shift = 0; shift < width; shift += Byte.SIZE) {
      output.write((int) (value >>> shift));
    }
  }

  private static void writePackedRun(
      long[] values, int offset, int count, int width, ByteOutput output) {
    if (count > 0) {
      int groupCount = Math.ceilDiv(count, GROUP_SIZE);
      output.writeVarLong(((long) groupCount << 1) | 1);
      int end = output.getSize() + groupCount * width;
      BitPacking.pack(values, offset, count, width, output);
      while (output.getSize() < end) {
        output.write(0);
      }
    }
  }

  /** The run that holds values [start, end). */
  private static final class RunCursor {
    private final ByteInput input;
    private final int width;
    private final int valueCount;
    int start;
    int end;
    boolean packed;
    int dataStart;
    int value;

    RunCursor(ByteInput input, int width, int valueCount) {
      if (width > Integer.SIZE) {
        throw new MalformedDataException("bit width %d exceeds 32", width);
      }
      this.input = input;
      this.width = width;
      this.valueCount = valueCount;
    }

    void advance() {
      long header = input.readVarLong() & 0xFFFF_FFFFL;
      packed = (header & 1) != 0;
      long length = packed ? (header >>> 1) * GROUP_SIZE : header >>> 1;
      start = end;
      end += (int) Math.min(length, valueCount - start);
      if (packed) {
        // Some writers omit the padding of the last run.
        input.require(BitPacking.computeByteCount(end - start, width));
        dataStart =
            input.consume(Math.min(BitPacking.computeByteCount(length, width), input.available()));
      } else {
        value = 0;
        for (int shift = 0; shift < width; shift += Byte.SIZE) {
          value |= input.readUnsignedByte() << shift;
        }
        if (BitPacking.computeWidth(Integer.toUnsignedLong(value)) > width) {
          throw new MalformedDataException("repeated value %d exceeds %d bits", value, width);
        }
      }
    }
  }
}
