package io.wharf.coordinator.transaction;

import io.wharf.table.Snapshot;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.StoredWrites;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Gives each write of a retry the result that it had in the first run.
 *
 * <p>Invariant: if {@link #requireComplete} passes, each result belonged to the same statement
 * after the same writes.
 */
final class Replay {
  private final IdempotencyKeys.Entry firstRun;
  private final StoredWrites stored;
  private final List<StoredWrites.Discarded> unusedDiscarded;

  /** The indexes of the retry's writes that the first run discarded. */
  private final BitSet discardedIndexes = new BitSet();

  private boolean hasRolledBackCommittedWrite;

  /**
   * Throws 55000 if {@code firstRun} has no results, or {@code snapshot} lacks one of its tables.
   */
  Replay(IdempotencyKeys.Entry firstRun, Snapshot snapshot) {
    StoredWrites writes = firstRun.key().writes();
    if (writes == null) {
      throw firstRun.createReuseError();
    }
    if (writes.targetIds().stream().anyMatch(tableId -> snapshot.findTable(tableId) == null)) {
      throw firstRun.createRetryError("a table that it changed has been dropped since");
    }
    this.firstRun = firstRun;
    stored = writes;
    unusedDiscarded = new ArrayList<>(writes.discarded());
  }

  /** Returns the result of the write at {@code writeIndex}, or throws 55000. */
  StoredWrites.Result takeResult(int writeIndex, long checksum) {
    for (int index = 0; index < unusedDiscarded.size(); index++) {
      if (unusedDiscarded.get(index).checksum() == checksum) {
        discardedIndexes.set(writeIndex);
        return stored.results().get(unusedDiscarded.remove(index).resultIndex());
      }
    }
    discardedIndexes.clear(writeIndex);
    if (writeIndex >= stored.checksums().size() || stored.checksums().get(writeIndex) == checksum) {
      int endIndex = 0;
      for (StoredWrites.Repetition repetition : stored.repetitions()) {
        endIndex += repetition.count();
        if (writeIndex < endIndex) {
          return stored.results().get(repetition.resultIndex());
        }
      }
    }
    throw firstRun.createReuseError();
  }

  /** Notes a rollback of the writes from {@code startIndex} up to {@code endIndex}. */
  void discardWrites(int startIndex, int endIndex) {
    hasRolledBackCommittedWrite |= discardedIndexes.nextClearBit(startIndex) < endIndex;
  }

  boolean hasTarget(long tableId) {
    return stored.targetIds().contains(tableId);
  }

  /** Throws 55000 unless {@code writes} are those that the first run committed. */
  void requireComplete(KeyedWrites writes) {
    if (hasRolledBackCommittedWrite
        || !discardedIndexes.get(0, writes.getCount()).isEmpty()
        || !firstRun.isRepeatedBy(writes.getDigest())) {
      throw firstRun.createReuseError();
    }
  }
}
