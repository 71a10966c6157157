package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.LongColumn;
import org.apache.parquet.format.Encoding;

/** Booleans, integers and floating-point numbers, buffered as their stored bits. */
final class NumberValues implements PageValues {
  /** A dictionary must have at most one entry for this many values of the first page. */
  private static final int MIN_VALUES_PER_ENTRY = 4;

  private final ColumnFormat format;
  private final boolean floatingPoint;
  private long[] values = {};
  private int valueCount;

  private boolean dictionaryEnabled = true;
  private long[] entries = {};
  private int entryCount;

  /** An open-addressing table of entry indexes plus 1, at most a quarter full. */
  private int[] slots = {};

  NumberValues(ColumnFormat format) {
    this.format = format;
    this.floatingPoint = format.type().getPhysicalType() == PhysicalType.DOUBLE;
  }

  @Override
  public void append(ColumnVector column, int start, int count) {
    values = ByteArrays.grow(values, valueCount + count);
    if (column instanceof DoubleColumn doubles) {
      for (int i = 0; i < count; i++) {
        values[valueCount + i] = Bounds.toBits(doubles.values()[start + i], format.byteWidth());
      }
    } else {
      System.arraycopy(((LongColumn) column).values(), start, values, valueCount, count);
    }
    valueCount += count;
  }

  @Override
  public Summary encode(PageEncoder encoder, ByteOutput output) {
    Summary bounds = floatingPoint ? summarizeDoubles() : summarizeIntegers();
    Encoding encoding = Encoding.PLAIN;
    if (format.storedType() == StoredType.BOOLEAN) {
      BitPacking.pack(values, 0, valueCount, 1, output);
    } else if (replaceValuesByCodes()) {
      encoding = Encoding.RLE_DICTIONARY;
      encoder.writeCodes(values, valueCount, entryCount);
    } else if (!floatingPoint && valueCount >= PageEncoder.MIN_DELTA_VALUES) {
      encoding = Encoding.DELTA_BINARY_PACKED;
      encoder.writeDeltas(values, valueCount, format.byteWidth() * Byte.SIZE);
    } else {
      writePlain(values, valueCount, output);
    }
    valueCount = 0;
    return new Summary(encoding, bounds.minimum(), bounds.maximum(), bounds.nanCount());
  }

  private Summary summarizeIntegers() {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < valueCount; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    if (format.storedType() == StoredType.INT32
        && (minimum < Integer.MIN_VALUE || maximum > Integer.MAX_VALUE)) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "stored values from %d to %d are out of range for type %s",
          minimum,
          maximum,
          format.type());
    }
    return new Summary(Encoding.PLAIN, Value.of(minimum), Value.of(maximum), 0);
  }

  private Summary summarizeDoubles() {
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;
    int nanCount = 0;
    for (int i = 0; i < valueCount; i++) {
      double value =
          format.storedType() == StoredType.FLOAT
              ? Float.intBitsToFloat((int) values[i])
              : Double.longBitsToDouble(values[i]);
      if (Double.isNaN(value)) {
        nanCount++;
      } else {
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
      }
    }
    if (nanCount == valueCount) {
      return new Summary(Encoding.PLAIN, Value.NULL, Value.NULL, nanCount);
    }
    // Parquet requires a bound of zero to cover both signs.
    return new Summary(
        Encoding.PLAIN,
        new Value.DoubleValue(minimum == 0 ? -0.0 : minimum),
        new Value.DoubleValue(maximum == 0 ? 0.0 : maximum),
        nanCount);
  }

  /** Returns false, with the values unchanged, if the dictionary is disabled or overflows. */
  private boolean replaceValuesByCodes() {
    if (!dictionaryEnabled || valueCount < PageEncoder.MIN_DELTA_VALUES) {
      return false;
    }
    int previousEntryCount = entryCount;
    int entryLimit = entryCount == 0 ? valueCount / MIN_VALUES_PER_ENTRY : MAX_DICTIONARY_ENTRIES;
    if (entryCount == 0) {
      rehash(64);
    }
    for (int i = 0; i < valueCount; i++) {
      int slot = findSlot(values[i]);
      if (slots[slot] != 0) {
        values[i] = slots[slot] - 1L;
      } else if (entryCount < entryLimit) {
        values[i] = addEntry(values[i], slot);
      } else {
        for (int replaced = 0; replaced < i; replaced++) {
          values[replaced] = entries[(int) values[replaced]];
        }
        entryCount = previousEntryCount;
        dictionaryEnabled = false;
        return false;
      }
    }
    return true;
  }

  private int findSlot(long value) {
    int mask = slots.length - 1;
    int slot = (int) ((value * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && entries[slots[slot] - 1] != value) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int addEntry(long value, int slot) {
    entries = ByteArrays.grow(entries, entryCount + 1);
    entries[entryCount++] = value;
    slots[slot] = entryCount;
    if (4 * entryCount > slots.length) {
      rehash(2 * slots.length);
    }
    return entryCount - 1;
  }

  private void rehash(int slotCount) {
    slots = new int[slotCount];
    for (int code = 0; code < entryCount; code++) {
      slots[findSlot(entries[code])] = code + 1;
    }
  }

  private void writePlain(long[] source, int count, ByteOutput output) {
    int width = format.byteWidth();
    int start = output.extend((long) count * width);
    for (int i = 0; i < count; i++) {
      ByteArrays.putLong(output.getData(), start + i * width, source[i]);
    }
  }

  @Override
  public int finishDictionary(ByteOutput output) {
    int count = entryCount;
    writePlain(entries, count, output);
    entryCount = 0;
    dictionaryEnabled = true;
    return count;
  }

  @Override
  public long getBufferedBytes() {
    return (long) valueCount * Long.BYTES;
  }

  @Override
  public long getRetainedBytes() {
    return 8L * values.length + 8L * entries.length + 4L * slots.length;
  }
}
