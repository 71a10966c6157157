package io.wharf.exec.join;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.Gatherer;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of probing one index with the entries of dictionaries, so that a row costs one array
 * access. They last as long as the index, so those of a cached join table serve later queries too.
 * Thread-safe.
 *
 * <p>Invariant: an element is {@link #UNKNOWN} or final, so racing threads store equal values.
 */
final class DictionaryProbes {
  private static final int UNKNOWN = 0;

  /** Makes {@link BuildPages#NO_ROW} differ from {@link #UNKNOWN}. */
  private static final int ID_BIAS = 2;

  /** A dictionary gets an array once a prober has seen one row for this many entries. */
  private static final int MAX_ENTRIES_PER_ROW = 32;

  private static final int MIN_RETAINED_CODE_COUNT = 1 << 18;
  private static final int MAX_RETAINED_CODE_COUNT = 1 << 21;
  private static final int RETAINED_CODES_PER_BUILD_ROW = 64;

  private final int maxCodeCount;

  @GuardedBy("this")
  private final Map<Dictionary, int[]> idsByDictionary = new WeakHashMap<>();

  @GuardedBy("this")
  private long codeCount;

  DictionaryProbes(int buildRowCount) {
    maxCodeCount =
        Math.clamp(
            (long) RETAINED_CODES_PER_BUILD_ROW * buildRowCount,
            MIN_RETAINED_CODE_COUNT,
            MAX_RETAINED_CODE_COUNT);
  }

  long getMaxRetainedBytes() {
    return (long) Integer.BYTES * maxCodeCount;
  }

  /** Returns a prober of one string key that asks {@code delegate} only for unknown values. */
  JoinIndex.Prober wrapProber(JoinIndex.Prober delegate) {
    return new CachingProber(delegate);
  }

  private synchronized int[] getIds(Dictionary dictionary) {
    int[] ids = idsByDictionary.get(dictionary);
    if (ids == null) {
      ids = new int[dictionary.getSize()];
      if (codeCount + ids.length > maxCodeCount) {
        idsByDictionary.clear();
        codeCount = 0;
      }
      idsByDictionary.put(dictionary, ids);
      codeCount += ids.length;
    }
    return ids;
  }

  private final class CachingProber implements JoinIndex.Prober {
    private final JoinIndex.Prober delegate;
    private final Gatherer gatherer = new Gatherer();

    /** Null before the first batch with a dictionary. */
    private @Nullable Dictionary dictionary;

    /** Null until {@code dictionary} has had enough rows. */
    private int @Nullable [] idsByCode;

    private long dictionaryRowCount;
    private int[] missedRows = {};
    private int[] missedIds = {};

    CachingProber(JoinIndex.Prober delegate) {
      this.delegate = delegate;
    }

    @Override
    public void findFirstRows(Batch keys, int[] ids) {
      int rowCount = keys.rowCount();
      int[] knownIds =
          keys.getColumn(0) instanceof DictionaryColumn column
              ? findKnownIds(column.dictionary(), rowCount)
              : null;
      if (knownIds == null) {
        delegate.findFirstRows(keys, ids);
        return;
      }
      DictionaryColumn column = (DictionaryColumn) keys.getColumn(0);
      int[] codes = column.codes();
      int signs = 0;
      for (int row = 0; row < rowCount; row++) {
        int id = knownIds[codes[row]] - ID_BIAS;
        ids[row] = id;
        signs |= id + 1;
      }
      if (signs < 0) {
        resolveMisses(column, rowCount, knownIds, ids);
      }
      JoinIndex.removeNullKeys(column, rowCount, ids);
    }

    private int @Nullable [] findKnownIds(Dictionary batchDictionary, int rowCount) {
      if (!batchDictionary.equals(dictionary)) {
        dictionary = batchDictionary;
        dictionaryRowCount = 0;
        idsByCode = null;
      }
      dictionaryRowCount += rowCount;
      if (idsByCode == null
          && batchDictionary.getSize() <= MAX_ENTRIES_PER_ROW * dictionaryRowCount) {
        idsByCode = getIds(batchDictionary);
      }
      return idsByCode;
    }

    /** Probes the entries that the codes name, whether or not their rows are NULL. */
    private void resolveMisses(DictionaryColumn column, int rowCount, int[] knownIds, int[] ids) {
      missedRows = Buffers.reserve(missedRows, rowCount);
      missedIds = Buffers.reserve(missedIds, rowCount);
      int missCount = 0;
      for (int row = 0; row < rowCount; row++) {
        missedRows[missCount] = row;
        missCount += ids[row] == UNKNOWN - ID_BIAS ? 1 : 0;
      }
      ColumnVector entries = new DictionaryColumn(column.dictionary(), column.codes(), null);
      delegate.findFirstRows(
          new Batch(missCount, gatherer.gather(entries, missedRows, 0, missCount)), missedIds);
      for (int i = 0; i < missCount; i++) {
        ids[missedRows[i]] = missedIds[i];
        knownIds[column.codes()[missedRows[i]]] = missedIds[i] + ID_BIAS;
      }
    }
  }
}
