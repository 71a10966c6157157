package io.wharf.exec.aggregate;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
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

  private final List<Type> types;
  private final BatchBuilder keys;

  /** The low half of the hash, then the id plus one; 0 if the slot is empty. */
  private long[] slots = {};

  private long[] hashes = {};
  private long[] prefetchedSlots = {};
  private int[] newRows = {};

  KeyHashTable(List<Type> types) {
    this.types = types;
    keys = new BatchBuilder(types);
  }

  int getKeyCount() {
    return keys.getRowCount();
  }

  void clear() {
    Arrays.fill(slots, 0);
    keys.reset();
  }

  /** Returns the keys in the order of their ids. */
  Batch getKeys() {
    return keys.getView();
  }

  long getRetainedBytes() {
    return 8L * slots.length + keys.getRetainedBytes();
  }

  /** Stores the id of each row of {@code batch} in {@code ids}, adding the new keys. */
  void assignIds(Batch batch, int[] ids) {
    int rowCount = batch.rowCount();
    hashes = Buffers.reserve(hashes, rowCount);
    newRows = Buffers.reserve(newRows, rowCount);
    Hashing.hashRows(types, batch, hashes);
    reserveSlots(keys.getRowCount() + rowCount);
    if (slots.length > MAX_CACHED_SLOT_COUNT) {
      prefetchSlots(rowCount);
    }
    keys.appendSelected(batch, newRows, 0, matchHashes(rowCount, ids));
    if (!KeyEquality.areAllEqual(types, batch, keys.getView(), ids)) {
      for (int row = 0; row < rowCount; row++) {
        ids[row] = assignId(batch, row);
      }
    }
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
    if (keyCount > MAX_KEY_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "hash table exceeds %d keys", MAX_KEY_COUNT);
    }
    int slotCount = Math.max(16, Integer.highestOneBit(2 * keyCount - 1) << 1);
    HeapGuard.requireSpace((long) Long.BYTES * slotCount);
    long[] table = new long[slotCount];
    int mask = table.length - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int index = getHash(slot) & mask;
        while (table[index] != 0) {
          index = (index + 1) & mask;
        }
        table[index] = slot;
      }
    }
    slots = table;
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
