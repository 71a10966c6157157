package io.wharf.table;

import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Operations on deletion vectors that need no stored vector's content. */
final class DeletionVectorOperations {
  private DeletionVectorOperations() {}

  /** Returns {@code deleted} itself unless it still has every part that {@code fold} names. */
  static DeletionVector fold(DeletionVector deleted, Change.Fold fold) {
    DeletionVector replaced = fold.replaced();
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
        new DeletionVector(
            deleted.cardinality(),
            List.copyOf(vectors),
            RoaringBitmap.andNot(deleted.inlinePositions(), replaced.inlinePositions())));
  }

  /** Returns {@code deleted} in the form that takes the least heap. */
  static DeletionVector compact(DeletionVector deleted) {
    return DeletionVector.EMPTY.addPositionDeletes(deleted);
  }
}
