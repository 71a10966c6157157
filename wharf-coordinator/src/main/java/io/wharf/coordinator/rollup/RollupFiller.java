package io.wharf.coordinator.rollup;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the missing entries of hot rollups in the background. The committer scans them, one batch
 * of partitions at a time, and the other coordinators copy its entries. Thread-safe.
 */
final class RollupFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollupFiller.class);
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(5);

  /** A batch is at most this many times as large as those whose size is known. */
  private static final int BATCH_GROWTH_FACTOR = 7;

  private static final int MAX_BATCH_PARTITION_COUNT = 64;
  private static final long MAX_BATCH_BYTES = 16 << 20;

  /** The first rows of one file show whether the lifted columns have too many values. */
  private static final int SAMPLE_ROW_COUNT = 1 << 17;

  /** Fewer groups are worth keeping however few rows they have. */
  private static final int FEW_GROUP_COUNT = 1 << 14;

  private final RollupRuntime runtime;
  private final ChangeLog log;
  private final HotRollups rollups;
  private final RollupMaintainer maintainer;

  private final LongAdder scannedCount = new LongAdder();

  RollupFiller(
      RollupRuntime runtime, ChangeLog log, HotRollups rollups, RollupMaintainer maintainer) {
    this.runtime = runtime;
    this.log = log;
    this.rollups = rollups;
    this.maintainer = maintainer;
  }

  /** Returns the number of partitions that this coordinator has scanned in the background. */
  long getScannedCount() {
    return scannedCount.sum();
  }

  /** Adds one batch of entries to each rollup. */
  void fillRollups() {
    for (HotRollup rollup : rollups.listRollups()) {
      List<Partition> missing = rollup.listMissingPartitions(runtime.clock().getNanos());
      Snapshot snapshot = log.getSnapshot();
      List<NodeAddress> coordinators = runtime.coordinators().get();
      long freeBytes = Math.min(rollups.getFreeBytes(), MAX_BATCH_BYTES);
      if (missing.isEmpty()
          || coordinators.isEmpty()
          || freeBytes <= 0
          || !rollup.isValidAt(snapshot.getSequence(), log)) {
        continue;
      }
      try {
        boolean isWorthKeeping =
            coordinators.getFirst().equals(runtime.transport().getAddress())
                ? scanPartitions(rollup, acquireBatch(rollup, missing, freeBytes), snapshot)
                : fetchEntries(rollup, missing, freeBytes, snapshot, coordinators.getFirst());
        if (!isWorthKeeping) {
          rollups.rejectRollup(rollup);
        }
      } catch (WharfException e) {
        rollup.table.logFailure(LOGGER, "fill a rollup", e);
        if (e.getSqlState().isDataException()) {
          rollups.rejectRollup(rollup);
        }
      }
    }
  }

  RollupMessages.RollupEntries handleFetch(RollupMessages.FetchRollupEntries request) {
    HotRollup.Key key = rollups.resolveKey(request.definition());
    HotRollup rollup = rollups.findRollup(key);
    if (rollup == null) {
      return new RollupMessages.RollupEntries(key != null && rollups.isRejected(key), 0, List.of());
    }
    Map<Partition, RollupStore.Entry> entries = new LinkedHashMap<>();
    long bytes = 0;
    for (Partition partition : rollup.table.findPartitions(request.partitions())) {
      RollupStore.Entry entry = rollup.findEntry(partition);
      if (entry != null && bytes + entry.states().retainedBytes() <= request.maxBytes()) {
        entries.put(partition, entry);
        bytes += entry.states().retainedBytes();
      }
    }
    Snapshot snapshot = log.getSnapshot();
    return new RollupMessages.RollupEntries(
        false,
        snapshot.getSequence(),
        maintainer.updateEntries(rollup, entries, snapshot).entrySet().stream()
            .map(
                entry ->
                    new RollupMessages.EncodedEntry(
                        entry.getKey().values,
                        RollupMessages.EncodedStates.encode(entry.getValue())))
            .toList());
  }

  /** Returns false if {@code committer} has rejected the rollup. */
  private boolean fetchEntries(
      HotRollup rollup,
      List<Partition> missing,
      long freeBytes,
      Snapshot snapshot,
      NodeAddress committer) {
    RollupMessages.FetchRollupEntries request =
        new RollupMessages.FetchRollupEntries(
            rollup.describeAt(snapshot.getSequence()), Partition.listValues(missing), freeBytes);
    RollupMessages.RollupEntries reply =
        runtime.clock().join(runtime.transport().call(committer, request));
    if (!reply.entries().isEmpty() && rollup.isValidAt(reply.sequence(), log)) {
      for (RollupMessages.EncodedEntry entry : reply.entries()) {
        rollup.putEntry(
            rollup.table.findPartitions(List.of(entry.partitionValues())).getFirst(),
            new RollupStore.Entry(reply.sequence(), entry.states().decode()));
      }
    }
    return !reply.isRejected();
  }

  private static List<Partition> acquireBatch(
      HotRollup rollup, List<Partition> missing, long freeBytes) {
    LongSummaryStatistics entryBytes = rollup.summarizeStates(GroupStates::retainedBytes);
    long maxCount =
        entryBytes.getCount() == 0
            ? 1
            : Math.min(
                BATCH_GROWTH_FACTOR * entryBytes.getCount(),
                freeBytes / Math.max(1, entryBytes.getMax()));
    return missing.stream()
        .limit(Math.min(maxCount, MAX_BATCH_PARTITION_COUNT))
        .takeWhile(rollup::tryAcquireScan)
        .toList();
  }

  /** Returns false if the states are not worth their size. */
  private boolean scanPartitions(HotRollup rollup, List<Partition> batch, Snapshot snapshot) {
    if (batch.isEmpty()) {
      return true;
    }
    StateRunner runner =
        StateRunner.create(
            rollup, snapshot, runtime, Priority.BACKGROUND, new Cancellation(SCAN_TIMEOUT));
    if (!rollup.hasEntries()
        && !rollup.key.liftedColumns().isEmpty()
        && !fitsSample(rollup, runner)) {
      return false;
    }
    List<GroupStates> results = runner.scanPartitions(batch);
    scannedCount.add(batch.size());
    if (results == null || !fitsEntries(results)) {
      return false;
    }
    for (int index = 0; index < batch.size(); index++) {
      rollup.putEntry(
          batch.get(index), new RollupStore.Entry(snapshot.getSequence(), results.get(index)));
    }
    long groupCount = rollup.summarizeStates(GroupStates::groupCount).getSum();
    return groupCount <= FEW_GROUP_COUNT
        || GroupStates.reducesRows(
            groupCount, rollup.summarizeStates(GroupStates::rowCount).getSum());
  }

  private static boolean fitsSample(HotRollup rollup, StateRunner runner) {
    List<FileVersion> sample =
        runner.listFiles().stream()
            .map(FileVersion::file)
            .max(Comparator.comparingInt(DataFile::rowCount))
            .map(
                file ->
                    FileChange.selectRows(file, RoaringBitmap.bitmapOfRange(0, SAMPLE_ROW_COUNT)))
            .stream()
            .toList();
    Map<List<Value>, GroupStates> results =
        runner.scanFiles(
            rollup.table, sample, PlanNode.Scan.CURRENT_VERSION, StateRunner.MAX_AGGREGATOR_BYTES);
    return results != null && fitsEntries(results.values());
  }

  private static boolean fitsEntries(Collection<GroupStates> results) {
    return results.stream()
        .allMatch(states -> states.retainedBytes() <= RollupStore.MAX_ENTRY_BYTES);
  }
}
