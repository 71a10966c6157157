package io.wharf.table;

import io.wharf.storage.DeletedSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;

/**
 * Sorted hashes of a small statement's markers. Validation compares every pair of concurrent
 * statements, and one merge of two arrays is much cheaper than a bitmap for each file.
 */
public final class MarkerDigest {
  private static final int MAX_MARKERS = 2048;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final MarkerDigest UNKNOWN = new MarkerDigest(null);

  /** Null if the markers are stored or too many. */
  private final long @Nullable [] hashes;

  private MarkerDigest(long @Nullable [] hashes) {
    this.hashes = hashes;
  }

  public static MarkerDigest of(List<Change> changes) {
    LongStream.Builder hashes = LongStream.builder();
    int markerCount = 0;
    for (Change change : changes) {
      if (change instanceof Change.WriteRows write) {
        for (Map.Entry<Long, DeletedSet> entry : write.markers().entrySet()) {
          DeletedSet markers = entry.getValue();
          if (markers.cardinality() > MAX_MARKERS - markerCount
              || !markers.storedVectors().isEmpty()) {
            return UNKNOWN;
          }
          markerCount += markers.cardinality();
          long fileHash = entry.getKey() * MULTIPLIER;
          for (IntIterator positions = markers.inlinePositions().getIntIterator();
              positions.hasNext(); ) {
            hashes.add(fileHash + positions.next());
          }
        }
      }
    }
    long[] sortedHashes = hashes.build().toArray();
    Arrays.sort(sortedHashes);
    return new MarkerDigest(sortedHashes);
  }

  /** Returns false only if the two statements mark no common row. */
  public boolean mayIntersect(MarkerDigest other) {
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
