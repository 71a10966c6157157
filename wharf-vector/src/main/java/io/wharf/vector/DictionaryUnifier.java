package io.wharf.vector;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Expresses the strings of many columns as codes of one dictionary. It starts from the dictionary
 * of the first column, and appends the values that others add while it is small. Not thread-safe.
 *
 * <p>Invariant: a code keeps its meaning in every later result of {@link #getDictionary}.
 */
final class DictionaryUnifier {
  /** A larger dictionary serves only its own columns. */
  private static final int MAX_UNIFIED_SIZE = 1024;

  /** Bounds the memory that a builder refers to without counting it. */
  private static final int MAX_DICTIONARY_BYTES = 1 << 20;

  /** Bounds the size of a batch whose codes are replaced by their strings. */
  private static final int MAX_ENTRY_LENGTH = 256;

  private static final int MAX_TRANSLATION_COUNT = 32;
  private static final int NO_CODE = -1;

  private Dictionary dictionary;

  /** For each recent foreign dictionary, the code of each entry plus one, or 0 if it is unknown. */
  private @Nullable Map<Dictionary, int[]> translations;

  // A copy of the entries, made for the first foreign value. It is only appended to, so that
  // dictionaries can share it.
  private byte[] data = {};
  private int[] offsets = {};
  private int size;

  /** An open-addressing table of codes plus one. */
  private short[] slots = {};

  private DictionaryUnifier(Dictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Returns null unless {@code column} has a dictionary of a suitable size. */
  static @Nullable DictionaryUnifier tryCreate(BytesColumn column) {
    return column instanceof DictionaryColumn(Dictionary dictionary, var _, var _)
            && dictionary.getRetainedBytes() <= MAX_DICTIONARY_BYTES
            && dictionary.getMaxEntryLength() <= MAX_ENTRY_LENGTH
        ? new DictionaryUnifier(dictionary)
        : null;
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  /** Excludes the first dictionary, which belongs to its column. */
  long getRetainedBytes() {
    return data.length + 4L * offsets.length + 2L * slots.length;
  }

  /**
   * Stores the codes of {@code rows[offset, offset + count)}, or of that range of the column if
   * {@code rows} is null, from {@code target[targetOffset]} on. Returns false if a value does not
   * fit into the dictionary.
   */
  boolean tryEncode(
      BytesColumn column,
      int @Nullable [] rows,
      int offset,
      int count,
      int[] target,
      int targetOffset) {
    if (column instanceof DictionaryColumn encoded && encoded.dictionary().equals(dictionary)) {
      if (rows == null) {
        System.arraycopy(encoded.codes(), offset, target, targetOffset, count);
      } else {
        int[] codes = encoded.codes();
        for (int i = 0; i < count; i++) {
          target[targetOffset + i] = codes[rows[offset + i]];
        }
      }
      return true;
    }
    if (dictionary.getSize() > MAX_UNIFIED_SIZE) {
      return false;
    }
    if (size == 0) {
      copyEntries();
    }
    boolean isEncoded = translateRows(column, rows, offset, count, target, targetOffset);
    if (size > dictionary.getSize()) {
      dictionary = new Dictionary(data, offsets, size);
    }
    return isEncoded;
  }

  private boolean translateRows(
      BytesColumn column,
      int @Nullable [] rows,
      int offset,
      int count,
      int[] target,
      int targetOffset) {
    int[] translation = null;
    int[] sourceCodes = {};
    if (column instanceof DictionaryColumn encoded
        && encoded.dictionary().getSize() <= MAX_UNIFIED_SIZE) {
      translation = getTranslation(encoded.dictionary());
      sourceCodes = encoded.codes();
    }
    for (int i = 0; i < count; i++) {
      int row = rows == null ? offset + i : rows[offset + i];
      int code = translation == null ? NO_CODE : translation[sourceCodes[row]] - 1;
      if (code == NO_CODE && column.isNull(row)) {
        code = 0;
      } else if (code == NO_CODE) {
        code = assignCode(column.data(), column.getStart(row), column.getEnd(row));
        if (code == NO_CODE) {
          return false;
        }
        if (translation != null) {
          translation[sourceCodes[row]] = code + 1;
        }
      }
      target[targetOffset + i] = code;
    }
    return true;
  }

  private int[] getTranslation(Dictionary source) {
    if (translations == null
        || (translations.size() == MAX_TRANSLATION_COUNT && !translations.containsKey(source))) {
      translations = new HashMap<>();
    }
    return translations.computeIfAbsent(source, _ -> new int[source.getSize()]);
  }

  private void copyEntries() {
    slots = new short[2 * MAX_UNIFIED_SIZE];
    offsets = new int[dictionary.getSize() + 1];
    int[] sourceOffsets = dictionary.getOffsets();
    for (int code = 0; code < dictionary.getSize(); code++) {
      int start = sourceOffsets[code];
      int end = sourceOffsets[code + 1];
      appendEntry(findSlot(dictionary.getData(), start, end), dictionary.getData(), start, end);
    }
  }

  /** Returns {@link #NO_CODE} if the value is new and does not fit. */
  private int assignCode(byte[] source, int start, int end) {
    int index = findSlot(source, start, end);
    if (slots[index] == 0 && size < MAX_UNIFIED_SIZE && end - start <= MAX_ENTRY_LENGTH) {
      appendEntry(index, source, start, end);
    }
    return slots[index] - 1;
  }

  /** Returns the index of the slot that has the value, or else of an empty one. */
  private int findSlot(byte[] source, int start, int end) {
    int mask = slots.length - 1;
    int index = (int) Hashing.mix(Hashing.foldBytes(source, start, end)) & mask;
    while (slots[index] != 0
        && !Arrays.equals(
            source, start, end, data, offsets[slots[index] - 1], offsets[slots[index]])) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private void appendEntry(int slotIndex, byte[] source, int start, int end) {
    int dataEnd = offsets[size] + end - start;
    if (dataEnd > data.length) {
      data = Arrays.copyOf(data, 2 * dataEnd);
    }
    if (size + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(source, start, data, offsets[size], end - start);
    offsets[++size] = dataEnd;
    slots[slotIndex] = (short) size;
  }
}
