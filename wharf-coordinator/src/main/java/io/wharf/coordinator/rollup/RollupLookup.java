package io.wharf.coordinator.rollup;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.result.GroupStates;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the states of the partitions of one fragment in one snapshot: in entries as they are, in
 * entries with their changed rows applied, and last by a scan.
 *
 * <p>Invariant: a slot has states at most once, and they are exactly those of the snapshot.
 */
final class RollupLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollupLookup.class);

  /** It counts from the commit, so that no query waits for a fetcher that has fallen behind. */
  private static final Duration FETCH_TIMEOUT = Duration.ofMillis(200);

  /** How long a query waits for other queries' scans of its partitions. */
  private static final Duration SHARED_SCAN_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds on the work of one query, which runs on one thread of the coordinator. */
  private static final int MAX_CHANGED_ROW_COUNT = 1 << 17;

  private static final long MAX_STATE_BYTES = 16 << 20;
  private static final long MAX_ENTRY_BYTES = 1 << 20;

  /** Partitions by how their states were found. {@code hitCount} includes {@code updatedCount}. */
  record Counts(int hitCount, int updatedCount, int scannedCount) {}

  private final RollupStore store;
  private final RollupPlan plan;
  private final List<RollupStore.Slot> slots;
  private final Cancellation cancellation;
  private final long sequence;
  private final List<Field> fields;
  private final StateRunner runner;
  private final Map<RollupStore.Slot, GroupStates> statesBySlot = new LinkedHashMap<>();
  private int changedRowCount;
  private int updatedCount;
  private int scannedCount;

  /** Creates the lookup of {@code slots}, of which there is at least one. */
  RollupLookup(
      RollupStore store, RollupPlan plan, List<RollupStore.Slot> slots, RollupStatement statement) {
    this.store = store;
    this.plan = plan;
    this.slots = slots;
    this.cancellation = statement.cancellation();
    this.sequence = statement.snapshot().getSequence();
    this.fields = plan.listFields();
    this.runner = new StateRunner(plan, statement);
  }

  Counts getCounts() {
    return new Counts(slots.size() - scannedCount, updatedCount, scannedCount);
  }

  /** Returns the output of the fragment, or null if the fragment itself must run. */
  @Nullable BatchSource findOutput() {
    long nowNanos = System.nanoTime();
    slots.getFirst().partition().table.recordUse(fields, nowNanos);
    slots.forEach(slot -> slot.partition().recordUse(nowNanos));
    readEntries(slots);
    readEntries(awaitRunningScans());
    // Of more misses than one query may fetch, each query caches a part.
    List<RollupStore.Slot> misses =
        listMisses().stream().limit(MAX_STATE_BYTES / slots.getFirst().rollup().scanBytes).toList();
    if (!(misses.isEmpty() ? fitsLimits() : store.runScan(misses, () -> scanPartitions(misses)))) {
      slots.stream().map(RollupStore.Slot::rollup).distinct().forEach(store::rejectRollup);
    }
    return statesBySlot.size() < slots.size()
        ? null
        : new MorselSource(1, () -> (_, sink) -> emitStates(sink));
  }

  private List<RollupStore.Slot> listMisses() {
    return slots.stream().filter(slot -> !statesBySlot.containsKey(slot)).toList();
  }

  private boolean fitsLimits() {
    return sumStates(GroupStates::retainedBytes) <= MAX_STATE_BYTES
        && statesBySlot.values().stream()
            .allMatch(states -> states.retainedBytes() <= MAX_ENTRY_BYTES);
  }

  private long sumStates(ToLongFunction<GroupStates> figure) {
    return statesBySlot.values().stream().mapToLong(figure).sum();
  }

  private void readEntries(List<RollupStore.Slot> candidates) {
    List<RollupStore.Slot> outdated = new ArrayList<>();
    List<StateRunner.Update> updates = new ArrayList<>();
    for (RollupStore.Slot slot : candidates) {
      RollupStore.Entry entry = store.findEntry(slot);
      if (entry == null) {
        continue;
      }
      List<PartitionChange.Rows> rows = awaitChangedRows(slot.partition(), entry.sequence());
      if (rows != null && rows.isEmpty()) {
        statesBySlot.put(slot, entry.states());
      } else if (rows != null) {
        outdated.add(slot);
        updates.add(new StateRunner.Update(entry.states(), rows, sequence < entry.sequence()));
      }
    }
    if (!updates.isEmpty()) {
      updateEntries(outdated, updates);
    }
  }

  /** Returns the rows that differ from {@code entrySequence}, or null if any is unavailable. */
  private @Nullable List<PartitionChange.Rows> awaitChangedRows(
      Partition partition, long entrySequence) {
    List<PartitionChange> changes = partition.findChanges(entrySequence, sequence);
    if (changes == null) {
      return null;
    }
    int rowCount = changes.stream().mapToInt(change -> change.rowCount).sum();
    if (changedRowCount + rowCount > MAX_CHANGED_ROW_COUNT) {
      return null;
    }
    List<PartitionChange.Rows> allRows = new ArrayList<>();
    for (PartitionChange change : changes) {
      long deadlineNanos = change.creationNanos + FETCH_TIMEOUT.toNanos();
      PartitionChange.Rows rows =
          awaitCompletion(change.rows, deadlineNanos) ? change.rows.join().orElse(null) : null;
      if (rows == null || !rows.fields().containsAll(fields)) {
        return null;
      }
      allRows.add(rows);
    }
    changedRowCount += rowCount;
    return allRows;
  }

  private void updateEntries(List<RollupStore.Slot> outdated, List<StateRunner.Update> updates) {
    List<Optional<GroupStates>> results;
    try {
      results = runner.applyUpdates(updates);
    } catch (WharfException e) {
      // The row that failed may not be in the snapshot, so only a scan can tell.
      cancellation.throwIfRequested();
      LOGGER.debug("scanning, because applying changed rows failed with {}", e.getSqlState());
      return;
    }
    for (int index = 0; index < outdated.size(); index++) {
      GroupStates states = results.get(index).orElse(null);
      if (states != null) {
        statesBySlot.put(outdated.get(index), states);
        store.putEntry(outdated.get(index), new RollupStore.Entry(sequence, states));
        updatedCount++;
      }
    }
  }

  /** Returns the misses, if another query has just scanned one of them, and otherwise none. */
  private List<RollupStore.Slot> awaitRunningScans() {
    long deadlineNanos = System.nanoTime() + SHARED_SCAN_TIMEOUT.toNanos();
    List<RollupStore.Slot> misses = listMisses();
    boolean hasWaited = false;
    for (RollupStore.Slot slot : misses) {
      CompletableFuture<Void> scan = store.findRunningScan(slot);
      hasWaited |= scan != null && awaitCompletion(scan, deadlineNanos);
    }
    return hasWaited ? misses : List.of();
  }

  private boolean awaitCompletion(CompletableFuture<?> future, long deadlineNanos) {
    long remainingNanos = future.isDone() ? 0 : deadlineNanos - System.nanoTime();
    return remainingNanos <= 0
        ? future.isDone()
        : cancellation.await(
            future
                .thenApply(_ -> true)
                .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS));
  }

  /** Returns false if the states are not worth caching. */
  private boolean scanPartitions(List<RollupStore.Slot> misses) {
    List<GroupStates> results;
    try {
      results = runner.scanPartitions(Lists.mapAll(misses, RollupStore.Slot::partition));
    } catch (WharfException e) {
      if (!e.getSqlState().isDataException()) {
        throw e;
      }
      LOGGER.debug("running the query's own plan, to report {} in its terms", e.getSqlState());
      return false;
    }
    if (results == null) {
      return false;
    }
    scannedCount = misses.size();
    for (int index = 0; index < misses.size(); index++) {
      statesBySlot.put(misses.get(index), results.get(index));
    }
    if (!fitsLimits()
        || !GroupStates.reducesRows(
            sumStates(GroupStates::groupCount) / statesBySlot.size(),
            sumStates(GroupStates::rowCount) / statesBySlot.size())) {
      return false;
    }
    for (int index = 0; index < misses.size(); index++) {
      store.putEntry(misses.get(index), new RollupStore.Entry(sequence, results.get(index)));
    }
    return true;
  }

  /** Merging converts the states to the form that the fragment outputs. */
  private boolean emitStates(BatchSink sink) {
    GroupedAggregator merged = new GroupedAggregator(plan.aggregate());
    statesBySlot.values().forEach(states -> states.batches().forEach(merged::addStates));
    merged.prepareOutput();
    return merged.openStates().emitAll(sink);
  }
}
