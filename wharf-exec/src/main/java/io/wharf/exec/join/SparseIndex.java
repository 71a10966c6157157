package io.wharf.exec.join;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.memory.HeapGuard;
import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * An exact hash table of unique integer keys that stores only the bits of a key that its position
 * does not imply: about 3 bytes for each of 30 million keys below 10 billion. A key whose bucket is
 * full goes to the next, smaller {@link SparseLevel}. So a batch is probed level by level, without
 * a branch for each row, and its cache misses overlap.
 *
 * <p>Invariant: a key is in the first level whose bucket had room, and buckets only fill. A search
 * therefore ends at the first bucket with a free slot.
 */
final class SparseIndex extends UniqueKeyIndex {
  /** Random hashes need about 12 levels for a billion keys. */
  private static final int MAX_LEVEL_COUNT = 32;

  private static final long KEY_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private record Level(SparseLevel layout, long[] buckets) {}

  private final long minimum;

  /** The greatest key minus the least, unsigned. */
  private final long keySpan;

  private final int hashBits;
  private final long maxBytes;
  private List<Level> levels = new ArrayList<>();
  private long expectedKeyCount;
  private long keyCount;
  private int idLimit;
  private Rows insertedRows = new Rows();

  /** Creates an index for keys in [minimum, maximum] that takes at most {@code maxBytes}. */
  SparseIndex(long minimum, long maximum, long expectedKeyCount, long maxBytes) {
    this.minimum = minimum;
    this.keySpan = maximum - minimum;
    this.hashBits = countHashBits(keySpan);
    this.expectedKeyCount = expectedKeyCount;
    this.maxBytes = maxBytes;
  }

  /** Returns about the size of an index of keys whose unsigned span is {@code keySpan}. */
  static long estimateBytes(long keySpan, long keyCount, int idLimit) {
    SparseLevel level = SparseLevel.createFirst(countHashBits(keySpan), keyCount, idLimit);
    long byteCount = level.getByteCount();
    while (!level.hasMinimumSize()) {
      level = level.createNext(idLimit);
      byteCount += level.getByteCount();
    }
    return byteCount;
  }

  private static int countHashBits(long keySpan) {
    return Math.max(Integer.SIZE, SparseLevel.countBits(keySpan));
  }

  /** Permutes the low {@code hashBits} bits of {@code key}, which differ for all allowed keys. */
  private long hashKey(long key) {
    int shift = Long.SIZE - hashBits;
    long product = (key * KEY_MULTIPLIER) << shift;
    return product ^ ((product >>> (hashBits >>> 1)) & (-1L << shift));
  }

  private boolean isInRange(long key) {
    return Long.compareUnsigned(key - minimum, keySpan) <= 0;
  }

  @Override
  boolean tryInsert(LongColumn keys, int[] ids, int rowCount, int newIdLimit) {
    idLimit = newIdLimit;
    if (!levels.stream().allMatch(level -> level.layout().admitsIds(newIdLimit)) && !tryRebuild()) {
      return false;
    }
    Rows rows = insertedRows;
    rows.reserve(rowCount);
    long[] values = keys.values();
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (!keys.isNull(row)) {
        if (!isInRange(values[row])) {
          return false;
        }
        rows.hashes[count] = hashKey(values[row]);
        rows.tags[count++] = ids[row];
      }
    }
    keyCount += count;
    return tryInsertRows(rows, count);
  }

  /** Inserts {@code rows}, whose tags are their ids. */
  private boolean tryInsertRows(Rows rows, int rowCount) {
    int count = rowCount;
    for (int depth = 0; count > 0; depth++) {
      if (depth == levels.size() && !tryAddLevel()) {
        return false;
      }
      count = insertIntoLevel(levels.get(depth), rows, count);
    }
    return count == 0;
  }

  /** Retains the rows whose buckets are full, and returns their number, or -1 if a key repeats. */
  private static int insertIntoLevel(Level level, Rows rows, int rowCount) {
    SparseLevel layout = level.layout();
    long[] buckets = level.buckets();
    long[] hashes = rows.hashes;
    int[] ids = rows.tags;
    // The copies may become stale, but they bring the buckets into the processor's cache together.
    rows.loadBuckets(level, rowCount);
    int remainingCount = 0;
    long matches = 0;
    for (int row = 0; row < rowCount; row++) {
      long hash = hashes[row];
      int id = ids[row];
      long levelHash = hash * layout.multiplier;
      int bucketIndex = layout.getBucket(levelHash);
      long bucket = buckets[bucketIndex];
      matches |= layout.selectMatch(bucket, levelHash);
      long fullMask = layout.getFullSign(bucket) >> 63;
      buckets[bucketIndex] =
          (bucket & fullMask) | (layout.addSlot(bucket, levelHash, id) & ~fullMask);
      hashes[remainingCount] = hash;
      ids[remainingCount] = id;
      remainingCount -= (int) fullMask;
    }
    return matches == 0 ? remainingCount : -1;
  }

  private boolean tryAddLevel() {
    SparseLevel layout =
        levels.isEmpty()
            ? SparseLevel.createFirst(hashBits, expectedKeyCount, idLimit)
            : levels.getLast().layout().createNext(idLimit);
    if (levels.size() == MAX_LEVEL_COUNT || getRetainedBytes() + layout.getByteCount() > maxBytes) {
      return false;
    }
    HeapGuard.requireSpace(layout.getByteCount());
    levels.add(new Level(layout, new long[layout.bucketCount]));
    return true;
  }

  /** Moves all keys to levels for the current {@code idLimit} and {@code expectedKeyCount}. */
  private boolean tryRebuild() {
    List<Level> oldLevels = levels;
    levels = new ArrayList<>();
    Rows rows = insertedRows;
    rows.reserve(Batch.MAX_ROWS);
    int count = 0;
    for (Level level : oldLevels) {
      SparseLevel layout = level.layout();
      for (int index = 0; index < layout.bucketCount; index++) {
        long bucket = level.buckets()[index];
        for (int slot = 0; slot < layout.slotCount && layout.getId(bucket, slot) >= 0; slot++) {
          rows.hashes[count] = layout.restoreHash(index, bucket, slot);
          rows.tags[count++] = layout.getId(bucket, slot);
        }
        if (count > Batch.MAX_ROWS - layout.slotCount * 2 || index == layout.bucketCount - 1) {
          if (!tryInsertRows(rows, count)) {
            levels = oldLevels;
            return false;
          }
          count = 0;
          MorselScheduler.yieldIfPreempted();
        }
      }
    }
    return true;
  }

  @Override
  void trim() {
    if (keyCount < expectedKeyCount / 2) {
      expectedKeyCount = keyCount;
      boolean _ = tryRebuild();
    }
    insertedRows = new Rows();
  }

  @Override
  long getRetainedBytes() {
    return levels.stream().mapToLong(level -> level.layout().getByteCount()).sum();
  }

  @Override
  Prober openProber() {
    Rows rows = new Rows();
    return (keys, ids) -> findIds((LongColumn) keys.getColumn(0), keys.rowCount(), rows, ids);
  }

  private void findIds(LongColumn keys, int rowCount, Rows rows, int[] ids) {
    rows.reserve(rowCount);
    long[] values = keys.values();
    long[] hashes = rows.hashes;
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = hashKey(values[row]);
    }
    int[] rowIndexes = rows.tags;
    for (int row = 0; row < rowCount; row++) {
      rowIndexes[row] = row;
      ids[row] = BuildPages.NO_ROW;
    }
    for (int depth = 0, count = rowCount; count > 0 && depth < levels.size(); depth++) {
      count = searchLevel(levels.get(depth), rows, count, ids);
    }
    if (!isInRange(keys.minimum()) || !isInRange(keys.maximum())) {
      for (int row = 0; row < rowCount; row++) {
        ids[row] |= isInRange(values[row]) ? 0 : BuildPages.NO_ROW;
      }
    }
    removeNullKeys(keys, rowCount, ids);
  }

  /**
   * Stores the ids of {@code rows}, whose tags index {@code ids}. Retains the rows that may be in a
   * later level, and returns their number.
   */
  private static int searchLevel(Level level, Rows rows, int rowCount, int[] ids) {
    SparseLevel layout = level.layout();
    long[] hashes = rows.hashes;
    long[] buckets = rows.buckets;
    int[] rowIndexes = rows.tags;
    rows.loadBuckets(level, rowCount);
    // This loop vectorizes. It leaves the id plus one, and the sign bit if the search goes on.
    for (int i = 0; i < rowCount; i++) {
      long id = layout.extractId(layout.selectMatch(buckets[i], hashes[i] * layout.multiplier));
      buckets[i] = id | ((id - 1) & layout.getFullSign(buckets[i]) & Long.MIN_VALUE);
    }
    int remainingCount = 0;
    for (int i = 0; i < rowCount; i++) {
      long outcome = buckets[i];
      int row = rowIndexes[i];
      ids[row] = (int) outcome - 1;
      hashes[remainingCount] = hashes[i];
      rowIndexes[remainingCount] = row;
      remainingCount += (int) (outcome >>> 63);
    }
    return remainingCount;
  }

  /** The rows of a batch that have not reached their level yet. */
  private static final class Rows {
    long[] hashes = {};
    long[] buckets = {};

    /** The id of a row that is inserted, or the index in its batch of one that is searched. */
    int[] tags = {};

    void reserve(int rowCount) {
      hashes = Buffers.reserve(hashes, rowCount);
      buckets = Buffers.reserve(buckets, rowCount);
      tags = Buffers.reserve(tags, rowCount);
    }

    /** A short loop without branches keeps many cache misses in flight. */
    void loadBuckets(Level level, int rowCount) {
      SparseLevel layout = level.layout();
      long[] source = level.buckets();
      for (int row = 0; row < rowCount; row++) {
        buckets[row] = source[layout.getBucket(hashes[row] * layout.multiplier)];
      }
    }
  }
}
