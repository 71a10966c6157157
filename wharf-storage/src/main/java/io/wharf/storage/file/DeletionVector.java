package io.wharf.storage.file;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Positions of one data file: the union of disjoint stored vectors and inline positions. It
 * describes a file's deleted rows, or the position deletes of one statement. Immutable.
 *
 * <p>The inline positions are a bitmap and a short sorted array. {@link #addPositionDeletes} copies
 * only the array, so successive versions of a file share the bitmap. A scattered position takes 4
 * bytes in the array, and about 56 in a bitmap. All other operations, and serialization, leave the
 * array empty, so that {@link #inlinePositions} is free for scans.
 *
 * <p>Invariant: a file's committed deletion vector only grows, so (file id, cardinality) identifies
 * it.
 */
public final class DeletionVector {
  private static final int MAX_LISTED_POSITIONS = 128;
  private static final int BITMAP_OVERHEAD_BYTES = 96;
  private static final int CONTAINER_OVERHEAD_BYTES = 52;
  private static final int[] NO_POSITIONS = {};

  public static final DeletionVector EMPTY = of(new RoaringBitmap());

  /** The form in messages between nodes, whose codec calls the two conversions below by name. */
  record Serialized(
      int cardinality,
      List<DeletionVectorReference> storedVectors,
      RoaringBitmap inlinePositions) {}

  private final int cardinality;
  private final List<DeletionVectorReference> storedVectors;
  private final RoaringBitmap bitmap;
  private final int[] listedPositions;

  /** Takes ownership of {@code inlinePositions}, which must not be modified afterward. */
  public DeletionVector(
      int cardinality, List<DeletionVectorReference> storedVectors, RoaringBitmap inlinePositions) {
    this(cardinality, storedVectors, inlinePositions, NO_POSITIONS);
  }

  private DeletionVector(
      int cardinality,
      List<DeletionVectorReference> storedVectors,
      RoaringBitmap bitmap,
      int[] listedPositions) {
    this.cardinality = cardinality;
    this.storedVectors = storedVectors;
    this.bitmap = bitmap;
    this.listedPositions = listedPositions;
  }

  public static DeletionVector of(RoaringBitmap positions) {
    return new DeletionVector(positions.getCardinality(), List.of(), positions);
  }

  public static DeletionVector of(DeletionVectorReference vector) {
    return new DeletionVector(vector.cardinality(), List.of(vector), EMPTY.bitmap);
  }

  static DeletionVector fromSerialized(Serialized set) {
    return new DeletionVector(set.cardinality(), set.storedVectors(), set.inlinePositions());
  }

  Serialized toSerialized() {
    return new Serialized(cardinality, storedVectors, inlinePositions());
  }

  public int cardinality() {
    return cardinality;
  }

  public List<DeletionVectorReference> storedVectors() {
    return storedVectors;
  }

  /** Returns the positions that no stored vector holds. The result must not be modified. */
  public RoaringBitmap inlinePositions() {
    return listedPositions.length == 0
        ? bitmap
        : uniteBitmaps(bitmap, RoaringBitmap.bitmapOf(listedPositions));
  }

  /** Returns in ascending order the inline positions that the subset {@code earlier} lacks. */
  @SuppressWarnings("ReferenceEquality") // Comparing the content would cost what this saves.
  public int[] listAddedPositions(DeletionVector earlier) {
    if (bitmap != earlier.bitmap) {
      return subtractBitmap(inlinePositions(), earlier.inlinePositions());
    }
    int[] known = earlier.listedPositions;
    int[] added = new int[listedPositions.length - known.length];
    for (int i = 0, addedCount = 0; addedCount < added.length; i++) {
      if (i - addedCount == known.length || listedPositions[i] != known[i - addedCount]) {
        added[addedCount++] = listedPositions[i];
      }
    }
    return added;
  }

  public int getInlineCardinality() {
    return bitmap.getCardinality() + listedPositions.length;
  }

  /** Returns the estimated heap bytes of the inline positions. */
  public long estimateInlineBytes() {
    return estimateUnsharedBytes(EMPTY);
  }

  /** Like {@link #estimateInlineBytes}, without a bitmap that {@code other} shares. */
  @SuppressWarnings("ReferenceEquality") // Only the same instance saves memory.
  public long estimateUnsharedBytes(DeletionVector other) {
    long listBytes = (long) Integer.BYTES * listedPositions.length;
    return bitmap == other.bitmap
        ? listBytes
        : listBytes
            + BITMAP_OVERHEAD_BYTES
            + (long) CONTAINER_OVERHEAD_BYTES * bitmap.getContainerCount()
            + bitmap.getLongSizeInBytes();
  }

  /**
   * Returns the union with the disjoint set {@code other}, in the form that is fastest to read.
   *
   * @throws IllegalArgumentException if the inline positions overlap
   */
  public DeletionVector union(DeletionVector other) {
    if (cardinality == 0 || other.cardinality == 0) {
      return cardinality == 0 ? other : this;
    }
    return new DeletionVector(
        cardinality + other.cardinality,
        concatenateVectors(other),
        uniteBitmaps(inlinePositions(), other.inlinePositions()));
  }

  /** Like {@link #union}, in the form that takes the least heap beside this set. */
  public DeletionVector addPositionDeletes(DeletionVector positionDeletes) {
    if (positionDeletes.cardinality == 0
        || positionDeletes.getInlineCardinality() > MAX_LISTED_POSITIONS - listedPositions.length) {
      return union(positionDeletes);
    }
    return new DeletionVector(
        cardinality + positionDeletes.cardinality,
        concatenateVectors(positionDeletes),
        bitmap,
        mergePositions(positionDeletes.inlinePositions().toArray()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof DeletionVector set
            && cardinality == set.cardinality
            && storedVectors.equals(set.storedVectors)
            && inlinePositions().equals(set.inlinePositions()));
  }

  @Override
  public int hashCode() {
    return Objects.hash(cardinality, storedVectors);
  }

  @Override
  public String toString() {
    return "DeletedSet[cardinality=%d, storedVectors=%s, inlinePositions=%s]"
        .formatted(cardinality, storedVectors, inlinePositions());
  }

  private List<DeletionVectorReference> concatenateVectors(DeletionVector other) {
    return other.storedVectors.isEmpty()
        ? storedVectors
        : List.copyOf(Stream.concat(storedVectors.stream(), other.storedVectors.stream()).toList());
  }

  private int[] mergePositions(int[] added) {
    if (added.length == 0) {
      return listedPositions;
    }
    int[] merged = new int[listedPositions.length + added.length];
    int start = 0;
    for (int i = 0; i < added.length; i++) {
      int end = ~Arrays.binarySearch(listedPositions, start, listedPositions.length, added[i]);
      if (end < 0 || bitmap.contains(added[i])) {
        throw createOverlapError();
      }
      System.arraycopy(listedPositions, start, merged, start + i, end - start);
      merged[end + i] = added[i];
      start = end;
    }
    System.arraycopy(
        listedPositions, start, merged, start + added.length, listedPositions.length - start);
    return merged;
  }

  /** The result shares the unchanged containers of both arguments. */
  private static RoaringBitmap uniteBitmaps(RoaringBitmap left, RoaringBitmap right) {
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
          throw createOverlapError();
        }
        union.append(first.key(), merged);
        first.advance();
        second.advance();
      }
    }
    return union;
  }

  /** {@code earlier} is a subset of {@code later}, so containers of equal sizes are equal. */
  private static int[] subtractBitmap(RoaringBitmap later, RoaringBitmap earlier) {
    RoaringBitmap added = new RoaringBitmap();
    ContainerPointer known = earlier.getContainerPointer();
    for (ContainerPointer all = later.getContainerPointer();
        all.getContainer() != null;
        all.advance()) {
      Container container = all.getContainer();
      if (known.getContainer() == null || known.key() != all.key()) {
        added.append(all.key(), container);
        continue;
      }
      if (known.getCardinality() < all.getCardinality()) {
        added.append(all.key(), container.andNot(known.getContainer()));
      }
      known.advance();
    }
    return added.toArray();
  }

  private static IllegalArgumentException createOverlapError() {
    return new IllegalArgumentException("a marker names a row that is already deleted");
  }
}
