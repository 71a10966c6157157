package io.wharf.exec.scan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The positions of a {@link BucketSlice} in its file, and its deleted rows in recent versions of
 * that file. Thread-safe.
 *
 * <p>Invariant: a file's committed deletion vector only grows, so its cardinality identifies it. If
 * two versions delete equally many rows of the slice, all versions between them delete the same.
 */
final class SliceRows {
  private static final int MAX_HISTORY_LENGTH = 4;
  private static final int OBJECT_BYTES = 400;
  private static final int BYTES_PER_CONTAINER = 56;

  /** The deleted rows of the versions whose cardinalities are in [minCount, maxCount]. */
  private record Deletions(int minCount, int maxCount, RoaringBitmap rows) {}

  private final RoaringBitmap positions;
  private final int rowCount;

  /** In ascending order. */
  private volatile List<Deletions> history = List.of(new Deletions(0, 0, new RoaringBitmap()));

  /** Takes ownership of {@code positions}. Row i of the slice has the i-th of them. */
  SliceRows(RoaringBitmap positions) {
    positions.trim();
    this.positions = positions;
    this.rowCount = positions.getCardinality();
  }

  int getRowCount() {
    return rowCount;
  }

  long getRetainedBytes() {
    return OBJECT_BYTES
        + positions.getLongSizeInBytes()
        + (long) BYTES_PER_CONTAINER * positions.getContainerCount();
  }

  /**
   * Returns the deleted rows in the version with {@code deletedCount} deleted positions, or null if
   * no known version is recent enough.
   *
   * @param addedPositions exactly the positions that this version adds to some earlier one
   */
  @Nullable RoaringBitmap findDeletedRows(int deletedCount, int[] addedPositions) {
    for (Deletions known : history.reversed()) {
      if (known.minCount() > deletedCount) {
        continue;
      }
      if (known.maxCount() >= deletedCount) {
        return known.rows();
      }
      return known.maxCount() >= deletedCount - addedPositions.length
          ? recordVersion(deletedCount, RoaringBitmap.or(known.rows(), toRows(addedPositions)))
          : null;
    }
    return null;
  }

  /** Returns the rows at {@code deletedPositions}, which are all that the version deletes here. */
  RoaringBitmap addVersion(int deletedCount, int[] deletedPositions) {
    return recordVersion(deletedCount, toRows(deletedPositions));
  }

  private RoaringBitmap toRows(int[] filePositions) {
    RoaringBitmap rows = new RoaringBitmap();
    for (int position : filePositions) {
      if (positions.contains(position)) {
        rows.add(positions.rank(position) - 1);
      }
    }
    return rows;
  }

  private synchronized RoaringBitmap recordVersion(int deletedCount, RoaringBitmap rows) {
    List<Deletions> versions = new ArrayList<>();
    Deletions added = new Deletions(deletedCount, deletedCount, rows);
    for (Deletions known : history) {
      if (known.rows().getCardinality() == rows.getCardinality()) {
        added =
            new Deletions(
                Math.min(known.minCount(), deletedCount),
                Math.max(known.maxCount(), deletedCount),
                known.rows());
      } else {
        versions.add(known);
      }
    }
    versions.add(added);
    versions.sort(Comparator.comparingInt(Deletions::minCount));
    history =
        List.copyOf(
            versions.subList(Math.max(0, versions.size() - MAX_HISTORY_LENGTH), versions.size()));
    return added.rows();
  }
}
