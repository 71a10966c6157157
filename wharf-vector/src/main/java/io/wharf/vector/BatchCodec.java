package io.wharf.vector;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.type.PhysicalType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serializes batches for exchanges and spill files. Integers are stored as offsets from their
 * minimum in the fewest of 0, 1, 2, 4 or 8 bytes. The format is never durable, so it has no
 * version.
 */
public final class BatchCodec {
  private static final PhysicalType[] PHYSICAL_TYPES = PhysicalType.values();
  private static final VarHandle SHORT_VIEW =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int COLUMN_OVERHEAD_BYTES = 40;

  /** Takes the place of a physical type's ordinal. */
  private static final byte DICTIONARY_TAG = -1;

  private static final int MIN_ROWS_PER_DICTIONARY_ENTRY = 8;

  /** By column index. An equal dictionary keeps its identity, and with it what consumers cached. */
  private final Map<Integer, Dictionary> lastDictionaries = new HashMap<>();

  private boolean keepsDictionaries;
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private long[] lengths = {};
  private final ReusedArrays<long[]> longArrays = new ReusedArrays<>(long[]::new);
  private final ReusedArrays<int[]> intArrays = new ReusedArrays<>(int[]::new);
  private final ReusedArrays<double[]> doubleArrays = new ReusedArrays<>(double[]::new);

  /** The arrays of one type that the last decoded batch uses. */
  private static final class ReusedArrays<T> {
    private final IntFunction<T> factory;
    private final List<T> arrays = new ArrayList<>();
    private int takenCount;

    ReusedArrays(IntFunction<T> factory) {
      this.factory = factory;
    }

    T take(int length) {
      int index = takenCount++;
      if (index == arrays.size()) {
        arrays.add(factory.apply(length));
      } else if (Array.getLength(arrays.get(index)) < length) {
        arrays.set(index, factory.apply(Gatherer.roundCapacity(length)));
      }
      return arrays.get(index);
    }
  }

  /** Returns a codec that stores a small dictionary with each batch, instead of its strings. */
  public static BatchCodec createKeepingDictionaries() {
    BatchCodec codec = new BatchCodec();
    codec.keepsDictionaries = true;
    return codec;
  }

  /** Returns the serialized batch. An instance reuses its buffers and is not thread-safe. */
  public byte[] encode(Batch batch) {
    int rowCount = batch.rowCount();
    int sizeBound = computeSizeBound(batch);
    if (scratch.capacity() < sizeBound) {
      HeapGuard.requireSpace(2L * sizeBound); // With the result.

      scratch = ByteBuffer.allocate(sizeBound).order(ByteOrder.LITTLE_ENDIAN);
    }
    scratch.clear().putInt(rowCount).putInt(batch.columns().length);
    for (ColumnVector column : batch.columns()) {
      writeNulls(column.nulls(), rowCount);
      switch (column) {
        case LongColumn longs -> {
          scratch.put((byte) PhysicalType.LONG.ordinal());
          writeLongs(longs.values(), rowCount);
        }
        case DoubleColumn doubles -> {
          scratch.put((byte) PhysicalType.DOUBLE.ordinal());
          writeDoubles(doubles.values(), rowCount);
        }
        case Int128Column wide -> {
          scratch.put((byte) PhysicalType.INT128.ordinal());
          writeLongs(wide.high(), rowCount);
          writeLongs(wide.low(), rowCount);
        }
        case DictionaryColumn encoded when keepsDictionary(encoded, rowCount) -> {
          scratch.put(DICTIONARY_TAG);
          writeDictionary(encoded, rowCount);
        }
        case BytesColumn bytes -> {
          scratch.put((byte) PhysicalType.BYTES.ordinal());
          writeBytes(bytes, rowCount);
        }
      }
    }
    return Arrays.copyOf(scratch.array(), scratch.position());
  }

  /** Returns a batch that stays valid; its strings refer to {@code encoded}. */
  public static Batch decode(byte[] encoded) {
    return new BatchCodec().decodeTransient(encoded);
  }

  /**
   * Returns a batch that is valid until the next call, which reuses its arrays while they are in
   * the CPU cache.
   */
  public Batch decodeTransient(byte[] encoded) {
    longArrays.takenCount = 0;
    intArrays.takenCount = 0;
    doubleArrays.takenCount = 0;
    ByteBuffer input = ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN);
    int rowCount = input.getInt();
    ColumnVector[] columns = new ColumnVector[input.getInt()];
    for (int i = 0; i < columns.length; i++) {
      boolean[] nulls = readNulls(encoded, input, rowCount);
      byte tag = input.get();
      if (tag == DICTIONARY_TAG) {
        columns[i] = readDictionary(encoded, input, i, rowCount, nulls);
        continue;
      }
      columns[i] =
          switch (PHYSICAL_TYPES[tag]) {
            case LONG -> readLongs(encoded, input, rowCount, nulls);
            case DOUBLE -> new DoubleColumn(readDoubles(input, rowCount), nulls);
            case INT128 ->
                new Int128Column(
                    readLongs(encoded, input, rowCount, null).values(),
                    readLongs(encoded, input, rowCount, null).values(),
                    nulls);
            case BYTES -> readBytes(encoded, input, rowCount, nulls);
          };
    }
    return new Batch(rowCount, columns);
  }

  public static int readRowCount(byte[] encoded) {
    return (int) INT_VIEW.get(encoded, 0);
  }

  private boolean keepsDictionary(DictionaryColumn column, int rowCount) {
    return keepsDictionaries
        && column.dictionary().getSize() <= rowCount / MIN_ROWS_PER_DICTIONARY_ENTRY
        && countDictionaryBytes(column.dictionary()) <= (long) rowCount * Long.BYTES;
  }

  private static int countDictionaryBytes(Dictionary dictionary) {
    return dictionary.getOffsets()[dictionary.getSize()] - dictionary.getOffsets()[0];
  }

  private void writeDictionary(DictionaryColumn column, int rowCount) {
    Dictionary dictionary = column.dictionary();
    int[] offsets = dictionary.getOffsets();
    scratch.putInt(dictionary.getSize());
    for (int code = 1; code <= dictionary.getSize(); code++) {
      scratch.putInt(offsets[code] - offsets[0]);
    }
    scratch.put(dictionary.getData(), offsets[0], countDictionaryBytes(dictionary));
    long[] wideCodes = reserveLengths(rowCount);
    int[] codes = column.codes();
    for (int row = 0; row < rowCount; row++) {
      wideCodes[row] = codes[row];
    }
    writeLongs(wideCodes, rowCount);
  }

  private DictionaryColumn readDictionary(
      byte[] encoded, ByteBuffer input, int columnIndex, int rowCount, boolean @Nullable [] nulls) {
    int size = input.getInt();
    int[] offsets = new int[size + 1];
    for (int code = 1; code <= size; code++) {
      offsets[code] = input.getInt();
    }
    byte[] data = new byte[offsets[size]];
    input.get(data);
    long[] wideCodes = readLongs(encoded, input, rowCount, null).values();
    int[] codes = intArrays.take(rowCount);
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (int) wideCodes[row];
    }
    Dictionary dictionary = lastDictionaries.get(columnIndex);
    if (dictionary == null
        || !Arrays.equals(dictionary.getOffsets(), offsets)
        || !Arrays.equals(dictionary.getData(), data)) {
      dictionary = new Dictionary(data, offsets, size);
      lastDictionaries.put(columnIndex, dictionary);
    }
    return new DictionaryColumn(dictionary, codes, nulls);
  }

  private long[] reserveLengths(int rowCount) {
    if (lengths.length < rowCount) {
      lengths = new long[Gatherer.roundCapacity(rowCount)];
    }
    return lengths;
  }

  private int computeSizeBound(Batch batch) {
    long size = 2 * Integer.BYTES;
    for (ColumnVector column : batch.columns()) {
      size += COLUMN_OVERHEAD_BYTES + 17L * batch.rowCount();
      if (column instanceof BytesColumn bytes
          && !(column instanceof DictionaryColumn encoded
              && keepsDictionary(encoded, batch.rowCount()))) {
        size += new ByteRanges(bytes).sumLengths(batch.rowCount());
      }
    }
    if (size > Integer.MAX_VALUE - 16) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "batch of %d rows and %d bytes exceeds the limit of 2 GiB",
          batch.rowCount(),
          size);
    }
    return (int) size;
  }

  private void writeNulls(boolean @Nullable [] nulls, int rowCount) {
    scratch.put((byte) (nulls == null ? 0 : 1));
    if (nulls != null) {
      byte[] output = scratch.array();
      int start = scratch.position();
      for (int row = 0; row < rowCount; row++) {
        output[start + row] = (byte) (nulls[row] ? 1 : 0);
      }
      scratch.position(start + rowCount);
    }
  }

  private static boolean @Nullable [] readNulls(byte[] encoded, ByteBuffer input, int rowCount) {
    if (input.get() == 0) {
      return null;
    }
    boolean[] nulls = new boolean[rowCount];
    int start = input.position();
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = encoded[start + row] != 0;
    }
    input.position(start + rowCount);
    return nulls;
  }

  private static int computeWidth(long minimum, long maximum) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    return bitCount == 0 ? 0 : bitCount <= 8 ? 1 : bitCount <= 16 ? 2 : bitCount <= 32 ? 4 : 8;
  }

  private void writeLongs(long[] values, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, values[row]);
      maximum = Math.max(maximum, values[row]);
    }
    int width = computeWidth(minimum, maximum);
    int start = scratch.putLong(minimum).putLong(maximum).position();
    byte[] output = scratch.array();
    switch (width) {
      case 0 -> {}
      case 1 -> {
        for (int row = 0; row < rowCount; row++) {
          output[start + row] = (byte) (values[row] - minimum);
        }
      }
      case 2 -> {
        for (int row = 0; row < rowCount; row++) {
          SHORT_VIEW.set(output, start + 2 * row, (short) (values[row] - minimum));
        }
      }
      case 4 -> {
        for (int row = 0; row < rowCount; row++) {
          INT_VIEW.set(output, start + 4 * row, (int) (values[row] - minimum));
        }
      }
      default -> scratch.asLongBuffer().put(values, 0, rowCount);
    }
    scratch.position(start + width * rowCount);
  }

  /** Stores a constant, such as a percentile's fraction, once. */
  private void writeDoubles(double[] values, int rowCount) {
    boolean isConstant =
        rowCount > 1 && Arrays.equals(values, 0, rowCount - 1, values, 1, rowCount);
    int count = isConstant ? 1 : rowCount;
    scratch.put((byte) (isConstant ? 1 : 0)).asDoubleBuffer().put(values, 0, count);
    scratch.position(scratch.position() + count * Double.BYTES);
  }

  private double[] readDoubles(ByteBuffer input, int rowCount) {
    double[] values = doubleArrays.take(rowCount);
    if (input.get() == 1) {
      Arrays.fill(values, 0, rowCount, input.getDouble());
    } else {
      input.asDoubleBuffer().get(values, 0, rowCount);
      input.position(input.position() + rowCount * Double.BYTES);
    }
    return values;
  }

  private LongColumn readLongs(
      byte[] encoded, ByteBuffer input, int rowCount, boolean @Nullable [] nulls) {
    long minimum = input.getLong();
    long maximum = input.getLong();
    int width = computeWidth(minimum, maximum);
    int start = input.position();
    long[] values = longArrays.take(rowCount);
    switch (width) {
      case 0 -> Arrays.fill(values, 0, rowCount, minimum);
      case 1 -> {
        for (int row = 0; row < rowCount; row++) {
          values[row] = minimum + (encoded[start + row] & 0xFF);
        }
      }
      case 2 -> {
        for (int row = 0; row < rowCount; row++) {
          values[row] = minimum + ((short) SHORT_VIEW.get(encoded, start + 2 * row) & 0xFFFF);
        }
      }
      case 4 -> {
        for (int row = 0; row < rowCount; row++) {
          values[row] =
              minimum + Integer.toUnsignedLong((int) INT_VIEW.get(encoded, start + 4 * row));
        }
      }
      default -> input.asLongBuffer().get(values, 0, rowCount);
    }
    input.position(start + width * rowCount);
    return new LongColumn(values, nulls, minimum, maximum);
  }

  private void writeBytes(BytesColumn column, int rowCount) {
    ByteRanges ranges = new ByteRanges(column);
    long[] rowLengths = reserveLengths(rowCount);
    for (int row = 0; row < rowCount; row++) {
      rowLengths[row] = (long) ranges.getEnd(row) - ranges.getStart(row);
    }
    writeLongs(lengths, rowCount);
    byte[] output = scratch.array();
    int position = scratch.position();
    for (int row = 0; row < rowCount; row++) {
      position = ranges.copyRow(row, output, position);
    }
    scratch.position(position);
  }

  private FlatBytesColumn readBytes(
      byte[] encoded, ByteBuffer input, int rowCount, boolean @Nullable [] nulls) {
    long[] lengths = readLongs(encoded, input, rowCount, null).values();
    int[] starts = intArrays.take(rowCount);
    int[] ends = intArrays.take(rowCount);
    int position = input.position();
    for (int row = 0; row < rowCount; row++) {
      starts[row] = position;
      position += (int) lengths[row];
      ends[row] = position;
    }
    input.position(position);
    return new FlatBytesColumn(encoded, starts, ends, nulls);
  }
}
