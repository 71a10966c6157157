package io.wharf.exec.aggregate;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.memory.HeapGuard;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.Hashing;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct keys from 0, in an open-addressing table. Not thread-safe.
 *
 * <p>A slot holds 32 bits of the hash and the key's id; keys are stored by column. A batch is first
 * matched by hash alone and then verified column by column. Only after a hash collision are its
 * rows compared one at a time.
 */
final class KeyHashTable {
  private static final int MAX_KEY_COUNT = 1 << 29;
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 15;

  /** Larger tables are probed without branches, since new keys and collisions are frequent. */
  private static final int MAX_BRANCHING_SLOT_COUNT = 4 * Batch.MAX_ROWS;

  private final List<Type> types;
  private final BatchBuilder keys;

  /** The low half of the hash, then the id plus one; 0 if the slot is empty. */
  private long[] slots = {};

  private long[] hashes = {};
  private long[] prefetchedSlots = {};
  private int[] newRows = {};
  private int[] probingRows = {};

  /** The keys from this id on are not in {@code slots} yet. */
  private int indexedKeyCount;

  /** {@code keys} is an empty builder of {@code types}. */
  KeyHashTable(List<Type> types, BatchBuilder keys) {
    this.types = types;
    this.keys = keys;
  }

  int getKeyCount() {
    return keys.getRowCount();
  }

  void clear() {
    Arrays.fill(slots, 0);
    keys.reset();
    indexedKeyCount = 0;
  }

  /** Returns the keys in the order of their ids. */
  Batch getKeys() {
    return keys.getView();
  }

  long getRetainedBytes() {
    return 8L * slots.length + keys.getRetainedBytes();
  }

  /**
   * Adds the keys {@code rows[0, count)} of {@code batch}, which must be distinct and new. They are
   * hashed only if {@link #assignIds} follows.
   */
  void appendNewKeys(Batch batch, int[] rows, int count) {
    checkKeyCount(keys.getRowCount() + count);
    keys.appendSelected(batch, rows, 0, count);
  }

  /** Stores the id of each row of {@code input} in {@code ids}, adding the new keys. */
  void assignIds(Batch input, int[] ids) {
    Batch batch = keys.translateCodes(input);
    int rowCount = batch.rowCount();
    reserveSlots(keys.getRowCount() + rowCount);
    indexAppendedKeys();
    hashes = Buffers.reserve(hashes, rowCount);
    newRows = Buffers.reserve(newRows, rowCount);
    Hashing.hashRows(types, batch, hashes);
    if (slots.length > MAX_CACHED_SLOT_COUNT) {
      prefetchSlots(rowCount);
    }
    int newCount =
        slots.length > MAX_BRANCHING_SLOT_COUNT
            ? matchHashesInRounds(rowCount, ids)
            : matchHashes(rowCount, ids);
    keys.appendSelected(batch, newRows, 0, newCount);
    if (!KeyEquality.areAllEqual(types, batch, keys.getView(), ids)) {
      for (int row = 0; row < rowCount; row++) {
        ids[row] = assignId(batch, row);
      }
    }
    indexedKeyCount = keys.getRowCount();
  }

  private void indexAppendedKeys() {
    while (indexedKeyCount < keys.getRowCount()) {
      int count = Math.min(Batch.MAX_ROWS, keys.getRowCount() - indexedKeyCount);
      hashes = Buffers.reserve(hashes, count);
      Hashing.hashRows(
          types, Batches.slice(keys.getView(), indexedKeyCount, indexedKeyCount + count), hashes);
      prefetchSlots(count);
      for (int i = 0; i < count; i++) {
        insertSlot(slots, packSlot((int) hashes[i], indexedKeyCount++));
      }
    }
  }

  /**
   * Has the effect of {@link #matchHashes}, except for the order of the new ids. Round n probes the
   * nth slot of each row that is still unmatched, so no branch depends on a slot.
   */
  private int matchHashesInRounds(int rowCount, int[] ids) {
    probingRows = Buffers.reserve(probingRows, rowCount);
    int[] rows = probingRows;
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    long[] table = slots;
    long[] rowHashes = hashes;
    int[] addedRows = newRows;
    int mask = table.length - 1;
    int firstNewId = keys.getRowCount();
    int newCount = 0;
    for (int round = 0, count = rowCount; count > 0; round++) {
      int unmatchedCount = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        int hash = (int) rowHashes[row];
        int index = (hash + round) & mask;
        long slot = table[index];
        // All ones if the slot is empty, since the low half of any other is positive.
        int emptiness = getId(slot) >> 31;
        slot |= packSlot(hash, firstNewId + newCount) & emptiness;
        table[index] = slot;
        addedRows[newCount] = row;
        newCount -= emptiness;
        ids[row] = getId(slot);
        rows[unmatchedCount] = row;
        int difference = getHash(slot) ^ hash;
        unmatchedCount += (difference | -difference) >>> 31;
      }
      count = unmatchedCount;
    }
    return newCount;
  }

  /** Loads without branches, so that the cache misses of a batch overlap. */
  private void prefetchSlots(int rowCount) {
    prefetchedSlots = Buffers.reserve(prefetchedSlots, rowCount);
    int mask = slots.length - 1;
    for (int row = 0; row < rowCount; row++) {
      prefetchedSlots[row] = slots[(int) hashes[row] & mask];
    }
  }

  /** Returns the number of rows with a new hash, which it lists in {@code newRows}. */
  private int matchHashes(int rowCount, int[] ids) {
    long[] table = slots;
    int mask = table.length - 1;
    int firstNewId = keys.getRowCount();
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int hash = (int) hashes[row];
      int index = hash & mask;
      long slot = table[index];
      while (slot != 0 && getHash(slot) != hash) {
        index = (index + 1) & mask;
        slot = table[index];
      }
      if (slot == 0) {
        slot = packSlot(hash, firstNewId + newCount);
        table[index] = slot;
        newRows[newCount++] = row;
      }
      ids[row] = getId(slot);
    }
    return newCount;
  }

  private int assignId(Batch batch, int row) {
    int mask = slots.length - 1;
    int hash = (int) hashes[row];
    int index = hash & mask;
    for (; slots[index] != 0; index = (index + 1) & mask) {
      int id = getId(slots[index]);
      if (getHash(slots[index]) == hash
          && KeyEquality.areEqual(types, batch, row, keys.getView(), id)) {
        return id;
      }
    }
    slots[index] = packSlot(hash, keys.getRowCount());
    keys.appendRange(batch, row, 1);
    return getId(slots[index]);
  }

  private void reserveSlots(int keyCount) {
    if (2L * keyCount <= slots.length) {
      return;
    }
    checkKeyCount(keyCount);
    int slotCount = Math.max(16, Integer.highestOneBit(2 * keyCount - 1) << 1);
    HeapGuard.requireSpace((long) Long.BYTES * slotCount);
    long[] table = new long[slotCount];
    for (long slot : slots) {
      if (slot != 0) {
        insertSlot(table, slot);
      }
    }
    slots = table;
  }

  private static void checkKeyCount(int keyCount) {
    if (keyCount > MAX_KEY_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "hash table exceeds %d keys", MAX_KEY_COUNT);
    }
  }

  private static void insertSlot(long[] table, long slot) {
    int mask = table.length - 1;
    int index = getHash(slot) & mask;
    while (table[index] != 0) {
      index = (index + 1) & mask;
    }
    table[index] = slot;
  }

  private static long packSlot(int hash, int id) {
    return (long) hash << 32 | (id + 1);
  }

  private static int getHash(long slot) {
    return (int) (slot >> 32);
  }

  private static int getId(long slot) {
    return (int) slot - 1;
  }
}
