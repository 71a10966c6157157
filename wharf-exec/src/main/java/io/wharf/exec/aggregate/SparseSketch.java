package io.wharf.exec.aggregate;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the distinct values among hashes. It holds the hashes themselves while they are few,
 * and an UltraLogLog afterward. The estimate depends only on the set of hashes. Not thread-safe.
 */
final class SparseSketch {
  private static final int PRECISION = 12;
  private static final int REGISTER_BYTES = 1 << PRECISION;
  private static final int MAX_HASH_COUNT = REGISTER_BYTES / Long.BYTES / 2;
  private static final long[] EMPTY = {};

  /** Open addressing; 0 marks an empty slot. */
  private long[] slots = new long[8];

  private int hashCount;

  /** Null while {@code slots} holds all hashes. */
  private @Nullable UltraLogLog registers;

  void addHashes(long[] hashes, int start, int end) {
    int index = start;
    while (index < end && registers == null) {
      addHash(hashes[index++]);
    }
    for (UltraLogLog dense = registers; dense != null && index < end; index++) {
      dense.add(hashes[index] | 1);
    }
  }

  void addHash(long hash) {
    long stored = hash | 1;
    if (registers != null) {
      registers.add(stored);
      return;
    }
    int mask = slots.length - 1;
    int index = (int) (stored >>> 1) & mask;
    for (; slots[index] != 0; index = (index + 1) & mask) {
      if (slots[index] == stored) {
        return;
      }
    }
    slots[index] = stored;
    if (++hashCount > MAX_HASH_COUNT) {
      registers = UltraLogLog.create(PRECISION);
      replaceSlots(EMPTY);
    } else if (2 * hashCount > slots.length) {
      replaceSlots(new long[Math.min(4 * slots.length, 2 * MAX_HASH_COUNT)]);
    }
  }

  private void replaceSlots(long[] replacement) {
    long[] previous = slots;
    slots = replacement;
    hashCount = 0;
    for (long hash : previous) {
      if (hash != 0) {
        addHash(hash);
      }
    }
  }

  /** Merges a result of {@link #appendState}, whose length tells registers from hashes. */
  void addState(BytesColumn states, int row) {
    int length = states.getEnd(row) - states.getStart(row);
    if (length < REGISTER_BYTES) {
      for (int i = 0; i < length / Long.BYTES; i++) {
        addHash(States.readWord(states, row, i));
      }
    } else if (registers != null) {
      registers.add(UltraLogLog.wrap(States.copyBytes(states, row)));
    } else {
      registers = UltraLogLog.wrap(States.copyBytes(states, row));
      replaceSlots(EMPTY);
    }
  }

  void appendState(ColumnBuilder output) {
    if (registers != null) {
      output.appendBytes(registers.getState(), 0, REGISTER_BYTES);
      return;
    }
    long[] hashes = new long[hashCount];
    for (int slot = 0, count = 0; count < hashCount; slot++) {
      hashes[count] = slots[slot];
      count += (int) slots[slot] & 1;
    }
    States.appendWords(output, hashes);
  }

  long estimateCount() {
    return registers == null ? hashCount : Math.round(registers.getDistinctCountEstimate());
  }

  long getRetainedBytes() {
    return 48 + (registers == null ? 8L * slots.length : REGISTER_BYTES);
  }
}
