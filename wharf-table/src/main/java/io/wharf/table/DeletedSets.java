package io.wharf.table;

import io.wharf.storage.DeletedSet;
import io.wharf.storage.DeletionVectorReference;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Operations on deleted sets that need no stored vector's content. */
final class DeletedSets {
  private DeletedSets() {}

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
    return compact(
        new DeletedSet(
            deleted.cardinality(),
            List.copyOf(vectors),
            RoaringBitmap.andNot(deleted.inlinePositions(), replaced.inlinePositions())));
  }

  /** Returns {@code deleted} in the form that takes the least heap. */
  static DeletedSet compact(DeletedSet deleted) {
    return DeletedSet.EMPTY.addMarkers(deleted);
  }
}
