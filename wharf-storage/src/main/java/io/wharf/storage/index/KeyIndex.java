package io.wharf.storage.index;

import io.wharf.storage.DataFile;
import io.wharf.storage.RangeReader;
import org.roaringbitmap.RoaringBitmap;
import io.wharf.type.Type;
import io.wharf.type.Value;
/**
 * Probes the key index of one column of a data file, with two small range reads for each key and
 * none to open it. Immutable and thread-safe.
 */
public final class KeyIndex {
  /** {@code input} is the index object, stored or loaded; {@code fieldId} is an indexed field. */
  public KeyIndex(RangeReader input, DataFile file, int fieldId) {}

  /** Returns the size of the index object of {@code file}. */
  public static long computeByteSize(DataFile file) { throw new UnsupportedOperationException(); }

  /** Returns the key of a non-null value, which equals {@code Hashing.reduceValue}. */
  public static long toKey(Type type, Value value) { throw new UnsupportedOperationException(); }

  /** Adds to {@code positions} every row that has {@code key}, and possibly a few others. */
  public void addCandidates(long key, RoaringBitmap positions) { throw new UnsupportedOperationException(); }
}
