package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.vector.Batch;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.Gatherer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Caches the group ids of a composite key by the code of its largest dictionary. It serves keys
 * with too many combinations for an array, of which one column mostly determines the others, as a
 * product determines its brand. Not thread-safe.
 *
 * <p>Invariant: an entry also holds the dense code of the other columns, and hits only if that is
 * equal, so the dependency need not hold.
 */
final class DependentKeyCache {
  private static final int MAX_CODES_PER_ROW = 16;

  /** Replaced when the leading column changes, since an encoder serves one list of columns. */
  private DenseKeyEncoder otherEncoder;

  private final Gatherer[] gatherers;
  private int leadingIndex;

  /** Null before the first suitable batch of the leading column. */
  private @Nullable Dictionary leadingDictionary;

  private long layoutVersion;
  private long layoutRowCount;
  private boolean hasEntries;

  /** The code of the other columns, then the id plus one; 0 if the entry is empty. */
  private long[] entries = {};

  private int[] missedRows = {};
  private int[] missedIds = {};

  /** {@code columnCount} is at least 2. */
  DependentKeyCache(int columnCount) {
    otherEncoder = new DenseKeyEncoder(columnCount - 1);
    gatherers = Gatherer.createArray(columnCount);
  }

  /** Has the effect of {@link KeyHashTable#assignIds}, or returns false and has none. */
  boolean tryAssignIds(KeyHashTable hashTable, Batch keys, int[] ids) {
    int index = findLeadingIndex(keys);
    if (index < 0) {
      return false;
    }
    if (index != leadingIndex) {
      leadingIndex = index;
      leadingDictionary = null;
      otherEncoder = new DenseKeyEncoder(gatherers.length - 1);
    }
    DictionaryColumn leading = (DictionaryColumn) keys.getColumn(index);
    int[] otherIndexes = new int[gatherers.length - 1];
    Arrays.setAll(otherIndexes, i -> i < index ? i : i + 1);
    Batch others = keys.selectColumns(otherIndexes);
    if (otherEncoder.updateLayout(others) == 0
        || !prepareEntries(leading.dictionary(), keys.rowCount())) {
      return false;
    }
    int[] otherCodes = otherEncoder.encode(others);
    int missCount = lookUpIds(leading.codes(), otherCodes, keys.rowCount(), ids);
    if (missCount > 0) {
      missedIds = Buffers.reserve(missedIds, missCount);
      hashTable.assignIds(
          Gatherer.gatherBatch(gatherers, keys, missedRows, 0, missCount), missedIds);
    }
    for (int i = 0; i < missCount; i++) {
      int row = missedRows[i];
      ids[row] = missedIds[i];
      entries[leading.codes()[row]] = (long) otherCodes[row] << 32 | (missedIds[i] + 1);
    }
    return true;
  }

  /** Returns -1 if no column has a dictionary and no NULLs. */
  private static int findLeadingIndex(Batch keys) {
    int index = -1;
    int maxSize = 0;
    for (int i = 0; i < keys.columns().length; i++) {
      if (keys.getColumn(i) instanceof DictionaryColumn column
          && column.nulls() == null
          && column.dictionary().getSize() > maxSize) {
        index = i;
        maxSize = column.dictionary().getSize();
      }
    }
    return index;
  }

  private boolean prepareEntries(Dictionary dictionary, int rowCount) {
    if (!dictionary.equals(leadingDictionary) || layoutVersion != otherEncoder.getLayoutVersion()) {
      leadingDictionary = dictionary;
      layoutVersion = otherEncoder.getLayoutVersion();
      layoutRowCount = 0;
      hasEntries = false;
    }
    layoutRowCount += rowCount;
    if (!hasEntries && dictionary.getSize() <= MAX_CODES_PER_ROW * layoutRowCount) {
      entries = new long[dictionary.getSize()];
      hasEntries = true;
    }
    return hasEntries;
  }

  /** Returns the number of rows without an entry, which it lists in {@code missedRows}. */
  private int lookUpIds(int[] leadingCodes, int[] otherCodes, int rowCount, int[] ids) {
    missedRows = Buffers.reserve(missedRows, rowCount);
    int[] misses = missedRows;
    long[] table = entries;
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long entry = table[leadingCodes[row]];
      int id = (int) entry - 1;
      ids[row] = id;
      misses[missCount] = row;
      missCount += (id | -((int) (entry >>> 32) ^ otherCodes[row])) >>> 31;
    }
    return missCount;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * entries.length;
  }
}
