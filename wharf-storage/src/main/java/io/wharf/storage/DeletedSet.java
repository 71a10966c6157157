package io.wharf.storage;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Positions of one data file: the union of disjoint stored vectors and an inline bitmap, which is
 * never modified. It describes a file's deleted rows, or the markers of one statement.
 *
 * <p>Invariant: a file's committed deleted set only grows, so (file id, cardinality) identifies it.
 */
public record DeletedSet(
    int cardinality, List<DeletionVectorReference> storedVectors, RoaringBitmap inlinePositions) {
  public static final DeletedSet EMPTY = of(new RoaringBitmap());

  public static DeletedSet of(RoaringBitmap positions) {
    return new DeletedSet(positions.getCardinality(), List.of(), positions);
  }

  public static DeletedSet of(DeletionVectorReference vector) {
    return new DeletedSet(vector.cardinality(), List.of(vector), EMPTY.inlinePositions);
  }
}
