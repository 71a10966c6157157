package io.wharf.exec.join;

import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.type.PhysicalType;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import java.util.concurrent.CompletableFuture;

/**
 * Finds build rows by key. Rows with equal keys form a chain. Pages may be inserted concurrently;
 * afterward the index is immutable.
 */
abstract class JoinIndex {
  /** An upper bound on the size of any index, for each build row. */
  static final int BYTES_PER_ROW = 40;

  /** For each row id, the next row with the same key plus one; 0 at the end of a chain. */
  private final int[] links;

  private volatile boolean hasDuplicates;

  JoinIndex(BuildPages pages) {
    links = new int[pages.getIdLimit()];
  }

  /** Looks up keys on one thread. */
  interface Prober {
    /** Stores in {@code ids} the first build row of each key, or {@link BuildPages#NO_ROW}. */
    void findFirstRows(Batch keys, int[] ids);
  }

  static JoinIndex create(JoinLayout layout, BuildPages pages) {
    if (layout.keyTypes.isEmpty() || pages.getRowCount() == 0) {
      return new KeylessIndex(pages);
    }
    if (layout.keyTypes.size() != 1
        || layout.keyTypes.getFirst().getPhysicalType() != PhysicalType.LONG) {
      return new HashIndex(layout, pages);
    }
    BuildColumn.Longs keys = BuildColumn.Longs.create(pages.getColumnPages(0));
    if (keys.nullable() && layout.areNullsEqual(0)) {
      return new HashIndex(layout, pages);
    }
    JoinIndex index = DenseIndex.tryCreate(pages, keys);
    index = index == null ? BitmapIndex.tryCreate(pages, keys) : index;
    return index == null ? new HashIndex(layout, pages) : index;
  }

  /** Completes when pages may be inserted. */
  CompletableFuture<Void> prepareInsertion(TaskRuntime runtime) {
    return TaskRuntime.complete();
  }

  abstract void insertPage(int pageIndex);

  abstract Prober openProber();

  /** Sets the ids of the rows whose key is NULL to {@link BuildPages#NO_ROW}. */
  static void removeNullKeys(ColumnVector keys, int rowCount, int[] ids) {
    boolean[] nulls = keys.nulls();
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        ids[row] |= nulls[row] ? BuildPages.NO_ROW : 0;
      }
    }
  }

  final boolean hasDuplicates() {
    return hasDuplicates;
  }

  /** Returns {@link BuildPages#NO_ROW} at the end of a chain. */
  final int getNextRow(int id) {
    return links[id] - 1;
  }

  final void link(int id, int nextId) {
    links[id] = nextId + 1;
    if (!hasDuplicates) {
      hasDuplicates = true;
    }
  }
}
