package io.wharf.table;

import io.wharf.storage.DeletedSet;
import io.wharf.storage.DeletionVectorReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** Operations on deleted sets that need no stored vector's content. */
public final class DeletedSets {
  private DeletedSets() {}

  /**
   * Returns the union of two disjoint sets. It shares the unchanged bitmap containers of both.
   *
   * @throws IllegalArgumentException if their inline positions overlap
   */
  public static DeletedSet union(DeletedSet left, DeletedSet right) {
    if (left.cardinality() == 0 || right.cardinality() == 0) {
      return left.cardinality() == 0 ? right : left;
    }
    return new DeletedSet(
        left.cardinality() + right.cardinality(),
        right.storedVectors().isEmpty()
            ? left.storedVectors()
            : Stream.concat(left.storedVectors().stream(), right.storedVectors().stream()).toList(),
        unionDisjoint(left.inlinePositions(), right.inlinePositions()));
  }

  /** Returns {@code deleted} itself unless it still has every part that {@code fold} names. */
  static DeletedSet fold(DeletedSet deleted, Change.Fold fold) {
    DeletedSet replaced = fold.replaced();
    if (replaced.cardinality() != fold.vector().cardinality()) {
      throw new IllegalArgumentException(
          "fold of file %d replaces %d positions by %d"
              .formatted(fold.fileId(), replaced.cardinality(), fold.vector().cardinality()));
    }
    if (!deleted.storedVectors().containsAll(replaced.storedVectors())
        || !deleted.inlinePositions().contains(replaced.inlinePositions())) {
      return deleted;
    }
    List<DeletionVectorReference> vectors = new ArrayList<>(deleted.storedVectors());
    vectors.removeAll(replaced.storedVectors());
    vectors.addFirst(fold.vector());
    return new DeletedSet(
        deleted.cardinality(),
        List.copyOf(vectors),
        RoaringBitmap.andNot(deleted.inlinePositions(), replaced.inlinePositions()));
  }

  private static RoaringBitmap unionDisjoint(RoaringBitmap left, RoaringBitmap right) {
    RoaringBitmap union = new RoaringBitmap();
    ContainerPointer first = left.getContainerPointer();
    ContainerPointer second = right.getContainerPointer();
    while (first.getContainer() != null || second.getContainer() != null) {
      if (second.getContainer() == null
          || (first.getContainer() != null && first.key() < second.key())) {
        union.append(first.key(), first.getContainer());
        first.advance();
      } else if (first.getContainer() == null || second.key() < first.key()) {
        union.append(second.key(), second.getContainer());
        second.advance();
      } else {
        Container merged = first.getContainer().or(second.getContainer());
        if (merged.getCardinality() != first.getCardinality() + second.getCardinality()) {
          throw new IllegalArgumentException("a marker names a row that is already deleted");
        }
        union.append(first.key(), merged);
        first.advance();
        second.advance();
      }
    }
    return union;
  }
}
