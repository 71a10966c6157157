package io.wharf.exec.scan;

import io.wharf.statistics.Domain;
import java.util.List;

/** The distinct 64-bit keys of a {@link KeySet}, in ascending signed order. Thread-safe. */
sealed interface SortedKeys permits ResidentKeys, BitmapKeys, ChunkDirectory, ChunkedKeys {
  long getCount();

  /** Returns at most {@code maxRangeCount} ascending ranges that contain every key. */
  List<Domain.Range> listRanges(int maxRangeCount);

  /** Returns false only if no key is in [low, high]. */
  boolean mayContainBetween(long low, long high);

  /**
   * Stores in ascending order the indexes of the members among {@code values[0, count)}, and
   * returns how many there are. Unless {@code exact}, a few other values may be selected too.
   */
  int selectContained(long[] values, int count, int[] selectedRows, boolean exact);

  /** Returns all keys. The caller must not modify them. */
  long[] toArray();
}
