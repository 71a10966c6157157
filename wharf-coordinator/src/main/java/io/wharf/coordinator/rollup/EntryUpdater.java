package io.wharf.coordinator.rollup;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.ChangeKey;
import io.wharf.schema.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves entries to one snapshot, by the changes in their partitions' logs. Not thread-safe. */
final class EntryUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryUpdater.class);

  /** Finds the states that a write has prepared for an entry's plan. */
  interface DeltaFinder {
    DeltaFinder NONE = _ -> null;

    @Nullable StateDelta findDelta(ChangeKey change);
  }

  record Source(Partition partition, RollupStore.Entry entry, DeltaFinder deltas) {}

  /** Receives the exact states of a source, and whether any change lay in between. */
  interface ResultConsumer<K> {
    void accept(K key, GroupStates states, boolean isUpdated);
  }

  private final StateRunner runner;
  private final List<Field> fields;
  private final long sequence;
  private final Predicate<PartitionChange> rowWaiter;
  private long remainingRowCount;

  /**
   * Creates an updater to the snapshot {@code sequence}.
   *
   * @param rowWaiter returns whether the fetch of a change's rows has ended in time
   * @param maxRowCount the most changed rows that it applies in all
   */
  EntryUpdater(
      StateRunner runner, long sequence, Predicate<PartitionChange> rowWaiter, long maxRowCount) {
    this.runner = runner;
    this.fields = runner.getPlan().listFields();
    this.sequence = sequence;
    this.rowWaiter = rowWaiter;
    this.remainingRowCount = maxRowCount;
  }

  /** Omits the sources that only a scan can update. */
  <K> void updateEntries(Map<K, Source> sources, ResultConsumer<K> consumer) {
    List<K> outdated = new ArrayList<>();
    List<StateRunner.Update> updates = new ArrayList<>();
    sources.forEach(
        (key, source) -> {
          StateRunner.Update update = collectChanges(source);
          if (update != null && update.changes().isEmpty() && update.deltas().isEmpty()) {
            consumer.accept(key, update.states(), false);
          } else if (update != null) {
            outdated.add(key);
            updates.add(update);
          }
        });
    List<Optional<GroupStates>> results;
    try {
      results = runner.applyUpdates(updates);
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      // The row that failed may not be in the snapshot, so only a scan can tell.
      LOGGER.debug("scanning, because applying changed rows failed with {}", e.getSqlState());
      return;
    }
    for (int index = 0; index < outdated.size(); index++) {
      K key = outdated.get(index);
      results.get(index).ifPresent(states -> consumer.accept(key, states, true));
    }
  }

  /** Returns null if any change since the entry's snapshot is unavailable. */
  private StateRunner.@Nullable Update collectChanges(Source source) {
    long entrySequence = source.entry().sequence();
    List<PartitionChange> changes = source.partition().findChanges(entrySequence, sequence);
    if (changes == null) {
      return null;
    }
    List<StateDelta> deltas = new ArrayList<>();
    List<PartitionChange.Rows> allRows = new ArrayList<>();
    long rowCount = 0;
    for (PartitionChange change : changes) {
      StateDelta delta = source.deltas().findDelta(change.key);
      if (delta != null) {
        deltas.add(delta);
        continue;
      }
      rowCount += change.rowCount;
      PartitionChange.Rows rows =
          rowCount <= remainingRowCount && rowWaiter.test(change)
              ? change.rows.join().orElse(null)
              : null;
      if (rows == null || !rows.fields().containsAll(fields)) {
        return null;
      }
      allRows.add(rows);
    }
    remainingRowCount -= rowCount;
    return new StateRunner.Update(
        source.entry().states(), allRows, deltas, sequence < entrySequence);
  }
}
