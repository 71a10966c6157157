package io.wharf.coordinator.rollup;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one file that a commit added or removed.
 *
 * @param positionDeletes the removed positions, or null if the whole file was added
 */
record FileChange(DataFile file, @Nullable DeletionVector positionDeletes) {
  static long sumRowCounts(List<FileChange> changes) {
    return changes.stream().mapToLong(FileChange::getRowCount).sum();
  }

  int getRowCount() {
    return positionDeletes == null ? file.rowCount() : positionDeletes.cardinality();
  }

  boolean hasInlinePositions() {
    return positionDeletes == null || positionDeletes.storedVectors().isEmpty();
  }

  /** Requires {@link #hasInlinePositions}. The result must not be modified. */
  RoaringBitmap getPositions() {
    return positionDeletes == null
        ? RoaringBitmap.bitmapOfRange(0, file.rowCount())
        : positionDeletes.inlinePositions();
  }
}
