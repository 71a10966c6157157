package io.wharf.exec.join;

import io.wharf.vector.LongColumn;
import java.util.List;

/**
 * An index from one unique integer key to a small row id, which many keys may share. It is filled
 * by one thread, and immutable afterward.
 */
abstract sealed class UniqueKeyIndex extends JoinIndex permits PackedIndex, SparseIndex {
  UniqueKeyIndex() {
    super(new BuildPages(List.of()));
  }

  /**
   * Gives each non-null key the id of its row. Returns false, and leaves the index unusable, if a
   * key repeats or does not fit.
   *
   * @param idLimit a number above every id
   */
  abstract boolean tryInsert(LongColumn keys, int[] ids, int rowCount, int idLimit);

  /** Frees the space that was reserved for further keys. */
  abstract void trim();

  abstract long getRetainedBytes();

  @Override
  final void insertPage(int pageIndex) {
    throw new UnsupportedOperationException("an index of unique keys is filled by tryInsert");
  }
}
