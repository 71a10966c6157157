package io.wharf.coordinator.rollup;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.table.Snapshot;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the other coordinators which rollups are hot, and applies changes to their entries so that
 * queries have few left to apply. Thread-safe.
 */
final class RollupMaintainer {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** An update copies all groups of an entry, so it waits for one of these limits. */
  private static final int MAX_PENDING_CHANGE_COUNT = 16;

  private static final int MAX_PENDING_ROW_COUNT = 512;
  private static final Duration MAX_PENDING_TIME = Duration.ofSeconds(30);

  private final RollupRuntime runtime;
  private final ChangeLog log;
  private final HotRollups rollups;
  private final PreparedChanges prepared;

  RollupMaintainer(
      RollupRuntime runtime, ChangeLog log, HotRollups rollups, PreparedChanges prepared) {
    this.runtime = runtime;
    this.log = log;
    this.rollups = rollups;
    this.prepared = prepared;
  }

  void announceUses() {
    long sequence = log.getSnapshot().getSequence();
    for (HotRollup rollup : rollups.listRollups()) {
      HotRollup.Uses uses = rollup.takeUnannouncedUses();
      if (uses.readCount() > 0 && rollup.isValidAt(sequence, log)) {
        RollupMessages.AnnounceRollupUse announcement =
            new RollupMessages.AnnounceRollupUse(
                rollup.describeAt(sequence),
                Partition.listValues(uses.partitions()),
                uses.readCount(),
                rollup.table.takeUnannouncedFields());
        runtime.coordinators().get().stream()
            .filter(node -> !node.equals(runtime.transport().getAddress()))
            .forEach(peer -> runtime.transport().notify(peer, announcement));
      }
    }
  }

  void updateDueEntries() {
    for (HotRollup rollup : rollups.listRollups()) {
      Map<Partition, RollupStore.Entry> entries = rollup.copyEntries();
      Snapshot snapshot = log.getSnapshot();
      entries.entrySet().removeIf(entry -> !isDue(entry.getKey(), entry.getValue(), snapshot));
      if (!entries.isEmpty()) {
        var _ = updateEntries(rollup, entries, snapshot);
      }
    }
  }

  /**
   * Moves {@code entries} forward to {@code snapshot}, and returns their states. It drops those
   * that need a scan.
   */
  Map<Partition, GroupStates> updateEntries(
      HotRollup rollup, Map<Partition, RollupStore.Entry> entries, Snapshot snapshot) {
    Map<Partition, GroupStates> results = new LinkedHashMap<>();
    long sequence = snapshot.getSequence();
    if (!rollup.isValidAt(sequence, log)) {
      return results;
    }
    Map<Partition, EntryUpdater.Source> sources = new LinkedHashMap<>();
    entries.forEach(
        (partition, entry) ->
            sources.put(
                partition,
                new EntryUpdater.Source(
                    partition, entry, change -> prepared.findDelta(rollup, change))));
    Cancellation cancellation = new Cancellation(TIMEOUT);
    new EntryUpdater(
            StateRunner.create(rollup, snapshot, runtime, Priority.INTERACTIVE, cancellation),
            sequence,
            change ->
                runtime.awaitCompletion(
                    change.rows,
                    change.creationNanos + ChangeScanner.TIMEOUT.toNanos(),
                    cancellation),
            Long.MAX_VALUE)
        .updateEntries(sources, (partition, states, _) -> results.put(partition, states));
    results.values().removeIf(states -> states.retainedBytes() > RollupStore.MAX_ENTRY_BYTES);
    entries.forEach(
        (partition, entry) -> {
          GroupStates states = results.get(partition);
          if (states == null) {
            rollup.removeEntry(partition, entry.sequence());
          } else {
            rollup.putEntry(partition, new RollupStore.Entry(sequence, states));
          }
        });
    return results;
  }

  private boolean isDue(Partition partition, RollupStore.Entry entry, Snapshot snapshot) {
    List<PartitionChange> changes = partition.findChanges(entry.sequence(), snapshot.getSequence());
    long nowNanos = runtime.clock().getNanos();
    return changes == null
        || changes.size() >= MAX_PENDING_CHANGE_COUNT
        || changes.stream().mapToLong(change -> change.rowCount).sum() >= MAX_PENDING_ROW_COUNT
        || changes.stream()
            .anyMatch(change -> nowNanos - change.creationNanos >= MAX_PENDING_TIME.toNanos());
  }
}
