package io.wharf.storage.parquet;

import io.wharf.statistics.DistinctSketch;
import io.wharf.type.Type;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Strings and byte arrays. While the chunk's dictionary is enabled they are buffered as codes, and
 * each entry of an input dictionary is hashed only once.
 */
final class StringValues implements PageValues {
  /** A dictionary must have at most one entry for this many values of the first page. */
  private static final int MIN_VALUES_PER_ENTRY = 2;

  private static final int MAX_DICTIONARY_BYTES = 256 * 1024;

  /** A dictionary may exceed both limits by this factor while its entries keep recurring. */
  private static final int REUSED_DICTIONARY_FACTOR = 4;

  private static final int MIN_VALUES_PER_REUSED_ENTRY = 3;

  /** An input dictionary is remembered if it has at most this many entries for each row. */
  private static final int MAX_ENTRIES_PER_ROW = 16;

  private final Type type;
  private final StringList flatValues = new StringList();
  private final StringInterner interner = new StringInterner();
  private final StringList entries = interner.getEntries();
  private final DistinctSketch.Builder distinctValues = new DistinctSketch.Builder();
  private boolean dictionaryEnabled = true;
  private boolean dictionaryWritten;
  private int valueCount;
  private int chunkCodeCount;

  /** The codes of the buffered values, or scratch space for their lengths. */
  private long[] codes = {};

  /** The dictionary that {@code translatedCodes} belongs to, or null if there is none. */
  private @Nullable Dictionary inputDictionary;

  /** For each input code, the output code plus 1, or 0 if it has not occurred. */
  private int[] translatedCodes = {};

  StringValues(Type type) {
    this.type = type;
  }

  @Override
  public void append(ColumnVector column, int start, int count) {
    BytesColumn strings = (BytesColumn) column;
    byte[] data = strings.data();
    codes = ByteArrays.grow(codes, valueCount + count);
    if (!dictionaryEnabled) {
      flatValues.addAll(strings, start, count);
    } else if (strings instanceof DictionaryColumn input && rememberDictionary(input, count)) {
      for (int i = 0, row = start; i < count; i++, row++) {
        int inputCode = input.codes()[row];
        if (translatedCodes[inputCode] == 0) {
          translatedCodes[inputCode] =
              interner.intern(data, input.getStart(row), input.getEnd(row)) + 1;
        }
        codes[valueCount + i] = translatedCodes[inputCode] - 1L;
      }
    } else {
      for (int i = 0, row = start; i < count; i++, row++) {
        codes[valueCount + i] = interner.intern(data, strings.getStart(row), strings.getEnd(row));
      }
    }
    valueCount += count;
  }

  /** Returns the sketch of the values of all finished chunks. */
  DistinctSketch getDistinctSketch() {
    return distinctValues.build();
  }

  private void sketchValues(StringList strings) {
    for (int i = 0; i < strings.getSize(); i++) {
      distinctValues.add(strings.getData(), strings.getStart(i), strings.getEnd(i));
    }
  }

  private boolean rememberDictionary(DictionaryColumn input, int rowCount) {
    Dictionary dictionary = input.dictionary();
    if (dictionary != inputDictionary && dictionary.getSize() / MAX_ENTRIES_PER_ROW <= rowCount) {
      inputDictionary = dictionary;
      translatedCodes = ByteArrays.grow(translatedCodes, dictionary.getSize());
      Arrays.fill(translatedCodes, 0, dictionary.getSize(), 0);
    }
    return dictionary == inputDictionary;
  }

  @Override
  public Summary encode(PageEncoder encoder, ByteOutput output) {
    if (dictionaryEnabled
        && !dictionaryWritten
        && entries.getSize() > valueCount / MIN_VALUES_PER_ENTRY) {
      for (int i = 0; i < valueCount; i++) {
        int code = (int) codes[i];
        flatValues.add(entries.getData(), entries.getStart(code), entries.getEnd(code));
      }
      interner.clear();
      dictionaryEnabled = false;
    }
    Summary summary = dictionaryEnabled ? encodeCodes(encoder) : encodeFlatValues(encoder, output);
    valueCount = 0;
    return summary;
  }

  private Summary encodeCodes(PageEncoder encoder) {
    encoder.writeCodes(codes, valueCount, entries.getSize());
    dictionaryWritten = true;
    chunkCodeCount += valueCount;
    int factor =
        chunkCodeCount / MIN_VALUES_PER_REUSED_ENTRY >= entries.getSize()
            ? REUSED_DICTIONARY_FACTOR
            : 1;
    dictionaryEnabled =
        entries.getSize() <= factor * MAX_DICTIONARY_ENTRIES
            && entries.getByteCount() <= factor * MAX_DICTIONARY_BYTES;
    boolean[] used = new boolean[entries.getSize()];
    for (int i = 0; i < valueCount; i++) {
      used[(int) codes[i]] = true;
    }
    return summarize(Encoding.RLE_DICTIONARY, entries, used);
  }

  private Summary encodeFlatValues(PageEncoder encoder, ByteOutput output) {
    Encoding encoding = Encoding.PLAIN;
    if (valueCount < PageEncoder.MIN_DELTA_VALUES || encoder.usesPlainStrings()) {
      flatValues.writePlain(output);
    } else {
      encoding = Encoding.DELTA_LENGTH_BYTE_ARRAY;
      for (int i = 0; i < valueCount; i++) {
        codes[i] = (long) flatValues.getEnd(i) - flatValues.getStart(i);
      }
      encoder.writeDeltas(codes, valueCount, Integer.SIZE);
      output.write(flatValues.getData(), 0, flatValues.getByteCount());
    }
    Summary summary = summarize(encoding, flatValues, null);
    sketchValues(flatValues);
    flatValues.clear();
    return summary;
  }

  /** {@code used} flags the strings that occur in the page, and is null if all do. */
  private Summary summarize(Encoding encoding, StringList strings, boolean @Nullable [] used) {
    int minimum = used == null ? 0 : (int) codes[0];
    int maximum = minimum;
    long minimumPrefix = strings.getPrefix(minimum);
    long maximumPrefix = minimumPrefix;
    for (int i = 0; i < strings.getSize(); i++) {
      if (used == null || used[i]) {
        long prefix = strings.getPrefix(i);
        if (prefix <= minimumPrefix && strings.compare(i, minimum) < 0) {
          minimum = i;
          minimumPrefix = prefix;
        }
        if (prefix >= maximumPrefix && strings.compare(i, maximum) > 0) {
          maximum = i;
          maximumPrefix = prefix;
        }
      }
    }
    byte[] data = strings.getData();
    return new Summary(
        encoding,
        Bounds.truncateMinimum(type, data, strings.getStart(minimum), strings.getEnd(minimum)),
        Bounds.truncateMaximum(type, data, strings.getStart(maximum), strings.getEnd(maximum)),
        0);
  }

  @Override
  public int finishDictionary(ByteOutput output) {
    int count = entries.getSize();
    sketchValues(entries);
    entries.writePlain(output);
    interner.clear();
    inputDictionary = null;
    dictionaryEnabled = true;
    dictionaryWritten = false;
    chunkCodeCount = 0;
    return count;
  }

  @Override
  public long getBufferedBytes() {
    return dictionaryEnabled ? entries.getByteCount() : flatValues.getByteCount();
  }

  @Override
  public long getRetainedBytes() {
    return flatValues.getRetainedBytes()
        + interner.getRetainedBytes()
        + 8L * codes.length
        + 4L * translatedCodes.length;
  }
}
