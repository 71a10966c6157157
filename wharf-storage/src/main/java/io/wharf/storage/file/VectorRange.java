package io.wharf.storage.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Deletion vectors of one object that one read fetches.
 *
 * @param vectors not empty, and ordered by offset
 */
public record VectorRange(List<DeletionVectorReference> vectors) {
  /** Vectors share a read if at most this many other bytes lie between them. */
  private static final int MAX_GAP_BYTES = 256 << 10;

  private static final int MAX_READ_BYTES = 2 << 20;

  /** Returns ranges that together hold each of {@code references}. */
  public static List<VectorRange> groupVectors(Collection<DeletionVectorReference> references) {
    List<DeletionVectorReference> sorted = new ArrayList<>(references);
    sorted.sort(
        Comparator.comparing(DeletionVectorReference::objectName)
            .thenComparingLong(DeletionVectorReference::offset));
    List<VectorRange> ranges = new ArrayList<>();
    List<DeletionVectorReference> group = List.of();
    for (DeletionVectorReference vector : sorted) {
      if (group.isEmpty()
          || !group.getFirst().objectName().equals(vector.objectName())
          || vector.offset() - getEndOffset(group.getLast()) > MAX_GAP_BYTES
          || getEndOffset(vector) - group.getFirst().offset() > MAX_READ_BYTES) {
        group = new ArrayList<>();
        ranges.add(new VectorRange(group));
      }
      group.add(vector);
    }
    return ranges;
  }

  public String getObjectName() {
    return vectors.getFirst().objectName();
  }

  public long getOffset() {
    return vectors.getFirst().offset();
  }

  public int getLength() {
    return Math.toIntExact(getEndOffset(vectors.getLast()) - getOffset());
  }

  /** Verifies and decodes one of {@link #vectors} from {@code content}, the range's bytes. */
  public RoaringBitmap decodeVector(byte[] content, DeletionVectorReference vector) {
    int start = (int) (vector.offset() - getOffset());
    return PuffinFiles.decode(Arrays.copyOfRange(content, start, start + vector.length()), vector);
  }

  private static long getEndOffset(DeletionVectorReference vector) {
    return vector.offset() + vector.length();
  }
}
