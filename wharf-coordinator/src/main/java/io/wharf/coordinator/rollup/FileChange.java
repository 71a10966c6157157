package io.wharf.coordinator.rollup;

import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one file that a commit added or removed.
 *
 * @param markers the removed positions, or null if the whole file was added
 */
record FileChange(DataFile file, @Nullable DeletedSet markers) {
  static long sumRowCounts(List<FileChange> changes) {
    return changes.stream().mapToLong(FileChange::getRowCount).sum();
  }

  int getRowCount() {
    return markers == null ? file.rowCount() : markers.cardinality();
  }

  boolean hasInlinePositions() {
    return markers == null || markers.storedVectors().isEmpty();
  }

  /** Requires {@link #hasInlinePositions}. The result must not be modified. */
  RoaringBitmap getPositions() {
    return markers == null
        ? RoaringBitmap.bitmapOfRange(0, file.rowCount())
        : markers.inlinePositions();
  }
}
