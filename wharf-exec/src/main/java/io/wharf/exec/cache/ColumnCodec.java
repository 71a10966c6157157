package io.wharf.exec.cache;

import io.wharf.memory.HeapGuard;
import io.wharf.vector.Dictionary;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The form of a packed column in the disk cache: its arrays as they are in memory, so that loading
 * it only copies them. It reuses one buffer. Not thread-safe.
 */
public final class ColumnCodec {
  /** Part of a column's key in the disk cache, so that another format is only a miss. */
  static final int FORMAT_VERSION = 2;

  private static final int MAX_HEADER_BYTES = 256;
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private enum Kind {
    LONGS,
    DOUBLES,
    INT128S,
    CODES,
    STRINGS
  }

  private byte[] buffer = {};

  /** Returns {@code length} bytes of scratch space, which are valid until the next call. */
  byte[] reserveBuffer(int length) {
    byte[] bytes = buffer.length < length ? new byte[length] : buffer;
    buffer = length <= MAX_RETAINED_BYTES ? bytes : buffer;
    return bytes;
  }

  /** Passes the encoding and its length to {@code consumer}. */
  void encode(PackedColumn column, ObjIntConsumer<byte[]> consumer) {
    byte[] content = reserveBuffer(Math.toIntExact(column.getRetainedBytes() + MAX_HEADER_BYTES));
    ByteBuffer output = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    switch (column) {
      case PackedColumn.Longs(var values) -> values.writeTo(output.putInt(Kind.LONGS.ordinal()));
      case PackedColumn.Doubles(var keys) -> keys.writeTo(output.putInt(Kind.DOUBLES.ordinal()));
      case PackedColumn.Int128s(var high, var low) -> {
        high.writeTo(output.putInt(Kind.INT128S.ordinal()));
        low.writeTo(output);
      }
      case PackedColumn.Codes(var dictionary, var codes) -> {
        writeDictionary(output.putInt(Kind.CODES.ordinal()), dictionary);
        codes.writeTo(output);
      }
      case PackedColumn.Strings(var values, var nullWords) -> {
        writeDictionary(output.putInt(Kind.STRINGS.ordinal()), values);
        writeNullWords(output, nullWords);
      }
      case PackedColumn.Plain _ -> throw new IllegalArgumentException("column is not packed");
    }
    consumer.accept(content, output.position());
  }

  static PackedColumn decode(byte[] content) {
    ByteBuffer input = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    return switch (Kind.values()[input.getInt()]) {
      case LONGS -> new PackedColumn.Longs(new PackedIntegers(input));
      case DOUBLES -> new PackedColumn.Doubles(new PackedIntegers(input));
      case INT128S ->
          new PackedColumn.Int128s(new PackedIntegers(input), new PackedIntegers(input));
      case CODES -> new PackedColumn.Codes(readDictionary(input), new PackedIntegers(input));
      case STRINGS -> new PackedColumn.Strings(readDictionary(input), readNullWords(input));
    };
  }

  static void writeLongs(ByteBuffer output, long[] values) {
    takeSlice(output.putInt(values.length), values.length * Long.BYTES).asLongBuffer().put(values);
  }

  static long[] readLongs(ByteBuffer input) {
    long[] values = new long[input.getInt()];
    takeSlice(input, values.length * Long.BYTES).asLongBuffer().get(values);
    return values;
  }

  static void writeInts(ByteBuffer output, int[] values) {
    takeSlice(output.putInt(values.length), values.length * Integer.BYTES)
        .asIntBuffer()
        .put(values);
  }

  static int[] readInts(ByteBuffer input) {
    int[] values = new int[input.getInt()];
    takeSlice(input, values.length * Integer.BYTES).asIntBuffer().get(values);
    return values;
  }

  static void writeShorts(ByteBuffer output, short[] values) {
    takeSlice(output.putInt(values.length), values.length * Short.BYTES)
        .asShortBuffer()
        .put(values);
  }

  static short[] readShorts(ByteBuffer input) {
    short[] values = new short[input.getInt()];
    takeSlice(input, values.length * Short.BYTES).asShortBuffer().get(values);
    return values;
  }

  static void writeBytes(ByteBuffer output, byte[] values) {
    output.putInt(values.length).put(values);
  }

  static byte[] readBytes(ByteBuffer input) {
    int length = input.getInt();
    HeapGuard.requireSpace(length);
    byte[] values = new byte[length];
    input.get(values);
    return values;
  }

  static void writeNullWords(ByteBuffer output, long @Nullable [] nullWords) {
    writeLongs(output, nullWords == null ? new long[0] : nullWords);
  }

  static long @Nullable [] readNullWords(ByteBuffer input) {
    long[] words = readLongs(input);
    return words.length == 0 ? null : words;
  }

  private static void writeDictionary(ByteBuffer output, Dictionary dictionary) {
    writeBytes(output, dictionary.getData());
    writeInts(output, dictionary.getOffsets());
    output.putInt(dictionary.getSize());
  }

  private static Dictionary readDictionary(ByteBuffer input) {
    return new Dictionary(readBytes(input), readInts(input), input.getInt());
  }

  /** Returns the next {@code length} bytes of {@code buffer}, and advances past them. */
  private static ByteBuffer takeSlice(ByteBuffer buffer, int length) {
    ByteBuffer slice = buffer.slice(buffer.position(), length).order(buffer.order());
    buffer.position(buffer.position() + length);
    return slice;
  }
}
