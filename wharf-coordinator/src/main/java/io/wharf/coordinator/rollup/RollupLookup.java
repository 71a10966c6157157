package io.wharf.coordinator.rollup;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.result.GroupStates;
import io.wharf.sql.collection.Lists;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the states of the partitions of one fragment in one snapshot: in the entries of a hot
 * rollup, then in those of its own key, and last by a scan. It applies the changes since each
 * entry's snapshot.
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

  /** Partitions by how their states were found. {@code hitCount} includes {@code updatedCount}. */
  record Counts(int hitCount, int updatedCount, int scannedCount) {}

  private final RollupRuntime runtime;
  private final RollupStore store;
  private final RollupPlan plan;
  private final List<RollupStore.Slot> slots;
  private final Cancellation cancellation;
  private final long sequence;

  private final StateRunner runner;
  private final EntryUpdater updater;
  private final Map<Partition, EntryUpdater.Source> hotSources = new HashMap<>();
  private final Map<RollupStore.Slot, GroupStates> statesBySlot = new LinkedHashMap<>();

  private int updatedCount;
  private int scannedCount;

  /** Creates the lookup of {@code slots}, of which there is at least one. */
  RollupLookup(
      RollupRuntime runtime,
      RollupStore store,
      RollupPlan plan,
      List<RollupStore.Slot> slots,
      RollupStatement statement) {
    this.runtime = runtime;
    this.store = store;
    this.plan = plan;
    this.slots = slots;
    this.cancellation = statement.cancellation();
    this.sequence = statement.snapshot().getSequence();
    this.runner = StateRunner.create(plan, statement);
    this.updater =
        new EntryUpdater(
            runner,
            sequence,
            change ->
                runtime.awaitCompletion(
                    change.rows, change.creationNanos + FETCH_TIMEOUT.toNanos(), cancellation),
            MAX_CHANGED_ROW_COUNT);
  }

  /** Offers the entries of {@code partitions} in a hot {@code rollup} that serves {@code key}. */
  void addHotEntries(
      HotRollup rollup, RollupStore.Key key, List<Partition> partitions, PreparedChanges prepared) {
    UnaryOperator<GroupStates> selector = rollup.createSelector(key);
    EntryUpdater.DeltaFinder deltas =
        change -> {
          StateDelta delta = prepared.findDelta(rollup, change);
          return delta == null ? null : delta.mapStates(selector);
        };
    for (Partition partition : partitions) {
      RollupStore.Entry entry = rollup.findEntry(partition);
      if (entry != null) {
        RollupStore.Entry selected =
            new RollupStore.Entry(entry.sequence(), selector.apply(entry.states()));
        hotSources.put(partition, new EntryUpdater.Source(partition, selected, deltas));
      }
    }
  }

  Counts getCounts() {
    return new Counts(slots.size() - scannedCount, updatedCount, scannedCount);
  }

  /** Returns whether the states that were found have no group. */
  boolean isEmpty() {
    return sumStates(GroupStates::groupCount) == 0;
  }

  /** Returns the output of the fragment, or null if the fragment itself must run. */
  @Nullable BatchSource findOutput() {
    // Changes are not read for a plan that has only filled its entries, and may never run again.
    if (!hotSources.isEmpty() || slots.stream().anyMatch(slot -> store.findEntry(slot) != null)) {
      long nowNanos = runtime.clock().getNanos();
      slots.getFirst().partition().table.recordUse(plan.listFields(), nowNanos);
      slots.forEach(slot -> slot.partition().recordUse(nowNanos));
    }
    readEntries(slots, slot -> Optional.ofNullable(hotSources.get(slot.partition())));
    readEntries(listMisses(), this::findOwnEntry);
    readEntries(awaitRunningScans(), this::findOwnEntry);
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
            .allMatch(states -> states.retainedBytes() <= RollupStore.MAX_ENTRY_BYTES);
  }

  private long sumStates(ToLongFunction<GroupStates> figure) {
    return statesBySlot.values().stream().mapToLong(figure).sum();
  }

  private Optional<EntryUpdater.Source> findOwnEntry(RollupStore.Slot slot) {
    return Optional.ofNullable(store.findEntry(slot))
        .map(
            entry ->
                new EntryUpdater.Source(slot.partition(), entry, EntryUpdater.DeltaFinder.NONE));
  }

  private void readEntries(
      List<RollupStore.Slot> candidates,
      Function<RollupStore.Slot, Optional<EntryUpdater.Source>> finder) {
    Map<RollupStore.Slot, EntryUpdater.Source> sources = new LinkedHashMap<>();
    candidates.forEach(slot -> finder.apply(slot).ifPresent(source -> sources.put(slot, source)));
    updater.updateEntries(
        sources,
        (slot, states, isUpdated) -> {
          statesBySlot.put(slot, states);
          if (isUpdated) {
            store.updateEntry(slot, new RollupStore.Entry(sequence, states));
            updatedCount++;
          }
        });
  }

  /** Returns the misses, if another query has just scanned one of them, and otherwise none. */
  private List<RollupStore.Slot> awaitRunningScans() {
    long deadlineNanos = runtime.clock().getNanos() + SHARED_SCAN_TIMEOUT.toNanos();
    List<RollupStore.Slot> misses = listMisses();
    boolean hasWaited = false;
    for (RollupStore.Slot slot : misses) {
      CompletableFuture<Void> scan = store.findRunningScan(slot);
      hasWaited |= scan != null && runtime.awaitCompletion(scan, deadlineNanos, cancellation);
    }
    return hasWaited ? misses : List.of();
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
