package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * An immutable map by file id in a few arrays. The log keeps tens of thousands of recent commits,
 * and in hash maps of bitmaps each of their position deletes would be a dozen objects to collect.
 */
final class PackedFileMap<V> extends AbstractMap<Long, V> {
  private static final int MIN_FILE_COUNT = 4;
  private static final int MAX_POSITIONS_PER_FILE = 16;

  private final long[] fileIds;
  private final IntFunction<V> valueByIndex;
  private final long valueBytes;

  private PackedFileMap(long[] fileIds, long valueBytes, IntFunction<V> valueByIndex) {
    this.valueBytes = valueBytes;
    this.fileIds = fileIds;
    this.valueByIndex = valueByIndex;
  }

  /** Returns a map that equals {@code files}. */
  static Map<Long, DataFile> packFiles(Map<Long, DataFile> files) {
    if (files.size() < MIN_FILE_COUNT) {
      return Map.copyOf(files);
    }
    long[] fileIds = sortIds(files);
    DataFile[] values = Arrays.stream(fileIds).mapToObj(files::get).toArray(DataFile[]::new);
    return new PackedFileMap<>(
        fileIds, (long) Integer.BYTES * values.length, index -> values[index]);
  }

  /**
   * Returns a map that equals {@code positionDeletes}: itself, unless it has few positions in many
   * files.
   */
  static Map<Long, DeletionVector> packPositionDeletes(Map<Long, DeletionVector> positionDeletes) {
    long positionCount = 0;
    for (DeletionVector marked : positionDeletes.values()) {
      if (!marked.storedVectors().isEmpty()) {
        return positionDeletes;
      }
      positionCount += marked.cardinality();
    }
    if (positionDeletes.size() < MIN_FILE_COUNT
        || positionCount > (long) MAX_POSITIONS_PER_FILE * positionDeletes.size()) {
      return positionDeletes;
    }
    long[] fileIds = sortIds(positionDeletes);
    int[] offsets = new int[fileIds.length + 1];
    int[] positions = new int[Math.toIntExact(positionCount)];
    for (int index = 0; index < fileIds.length; index++) {
      int[] marked =
          requireNonNull(positionDeletes.get(fileIds[index])).inlinePositions().toArray();
      System.arraycopy(marked, 0, positions, offsets[index], marked.length);
      offsets[index + 1] = offsets[index] + marked.length;
    }
    return new PackedFileMap<>(
        fileIds,
        Integer.BYTES * (offsets.length + positionCount),
        index ->
            DeletionVector.of(
                RoaringBitmap.bitmapOf(
                    Arrays.copyOfRange(positions, offsets[index], offsets[index + 1]))));
  }

  private static long[] sortIds(Map<Long, ?> map) {
    return map.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  long getHeapBytes() {
    return (long) Long.BYTES * fileIds.length + valueBytes;
  }

  @Override
  public int size() {
    return fileIds.length;
  }

  @Override
  public boolean containsKey(Object key) {
    return findIndex(key) >= 0;
  }

  @Override
  public @Nullable V get(Object key) {
    int index = findIndex(key);
    return index < 0 ? null : valueByIndex.apply(index);
  }

  private int findIndex(Object key) {
    return key instanceof Long fileId ? Arrays.binarySearch(fileIds, fileId) : -1;
  }

  @Override
  public Set<Entry<Long, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return fileIds.length;
      }

      @Override
      public Iterator<Entry<Long, V>> iterator() {
        return IntStream.range(0, fileIds.length)
            .mapToObj(index -> Map.entry(fileIds[index], valueByIndex.apply(index)))
            .iterator();
      }
    };
  }
}
