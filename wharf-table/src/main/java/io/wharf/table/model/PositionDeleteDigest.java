package io.wharf.table.model;

import io.wharf.storage.file.DeletionVector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;

/**
 * Sorted hashes of a small statement's position deletes. Validation compares every pair of
 * concurrent statements, and one merge of two arrays is much cheaper than a bitmap for each file.
 */
public final class PositionDeleteDigest {
  private static final int MAX_POSITION_DELETES = 2048;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final PositionDeleteDigest UNKNOWN = new PositionDeleteDigest(null);

  /** Null if the position deletes are stored or too many. */
  private final long @Nullable [] hashes;

  private PositionDeleteDigest(long @Nullable [] hashes) {
    this.hashes = hashes;
  }

  public static PositionDeleteDigest of(List<Change> changes) {
    LongStream.Builder hashes = LongStream.builder();
    int positionDeleteCount = 0;
    for (Change change : changes) {
      if (change instanceof Change.WriteRows write) {
        for (Map.Entry<Long, DeletionVector> entry : write.positionDeletes().entrySet()) {
          DeletionVector positionDeletes = entry.getValue();
          if (positionDeletes.cardinality() > MAX_POSITION_DELETES - positionDeleteCount
              || !positionDeletes.storedVectors().isEmpty()) {
            return UNKNOWN;
          }
          positionDeleteCount += positionDeletes.cardinality();
          long fileHash = entry.getKey() * MULTIPLIER;
          for (IntIterator positions = positionDeletes.inlinePositions().getIntIterator();
              positions.hasNext(); ) {
            hashes.add(fileHash + positions.next());
          }
        }
      }
    }
    long[] sortedHashes = hashes.build().toArray();
    Arrays.sort(sortedHashes);
    return new PositionDeleteDigest(sortedHashes);
  }

  /** Returns false only if the two statements mark no common row. */
  public boolean mayIntersect(PositionDeleteDigest other) {
    long[] left = hashes;
    long[] right = other.hashes;
    if (left == null || right == null) {
      return true;
    }
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      if (left[leftIndex] == right[rightIndex]) {
        return true;
      }
      int leftStep = left[leftIndex] < right[rightIndex] ? 1 : 0;
      leftIndex += leftStep;
      rightIndex += 1 - leftStep;
    }
    return false;
  }
}
