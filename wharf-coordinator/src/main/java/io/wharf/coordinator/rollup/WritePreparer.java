package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.cache.FileBundler;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.ChangeKey;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives all coordinators what their hot rollups need of a write, before it commits: the rows of a
 * small write, and the {@link StateDelta}s of a large one. A failure only causes scans after the
 * commit. Thread-safe.
 */
final class WritePreparer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WritePreparer.class);

  /** A write waits this long, and longer with the square root of its rows. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long WAIT_NANOS_PER_ROOT_ROW = TimeUnit.MILLISECONDS.toNanos(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Further writes are not prepared. */
  private static final int MAX_SMALL_WRITE_COUNT = 64;

  private static final int MAX_LARGE_WRITE_COUNT = 4;

  private static final int MAX_SMALL_FILES_PER_PARTITION = 64;

  private final RollupRuntime runtime;
  private final ChangeLog log;
  private final HotRollups rollups;
  private final PreparedChanges prepared;
  private final ChangeScanner scanner;
  private final long maxAggregatorBytes;
  private final Semaphore smallWritePermits = new Semaphore(MAX_SMALL_WRITE_COUNT);
  private final Semaphore largeWritePermits = new Semaphore(MAX_LARGE_WRITE_COUNT);

  WritePreparer(
      RollupRuntime runtime,
      ChangeLog log,
      HotRollups rollups,
      PreparedChanges prepared,
      long maxAggregatorBytes) {
    this.runtime = runtime;
    this.log = log;
    this.rollups = rollups;
    this.prepared = prepared;
    this.scanner = new ChangeScanner(runtime);
    this.maxAggregatorBytes = maxAggregatorBytes;
  }

  int getRunningCount() {
    return MAX_SMALL_WRITE_COUNT
        - smallWritePermits.availablePermits()
        + MAX_LARGE_WRITE_COUNT
        - largeWritePermits.availablePermits();
  }

  long getScannedFileCount() {
    return scanner.getScannedFileCount();
  }

  /** See {@link RollupCache#prepareWrite}. */
  RollupCache.Preparation prepareWrite(
      TableState base, Change.WriteRows write, @Nullable CapturedRows captured) {
    List<HotRollup> affected = rollups.listFilledRollups(base.getDefinition());
    if (affected.isEmpty()) {
      return _ -> {};
    }
    TrackedTable table = affected.getFirst().table;
    long startNanos = runtime.clock().getNanos();
    Map<ChangeKey, List<FileChange>> changes =
        FileChange.splitWrite(
            write, table.partitioning, fileId -> requireNonNull(base.findFile(fileId)).file());
    changes.keySet().removeIf(key -> !table.isActive(key.partitionValues(), startNanos));
    changes.values().removeIf(WritePreparer::hasManyBundledFiles);
    long rowCount = changes.values().stream().mapToLong(FileChange::sumRowCounts).sum();
    boolean isSmall =
        rowCount <= ChangeScanner.MAX_TABLE_ROW_COUNT
            && changes.values().stream().allMatch(ChangeScanner::canRead);
    Semaphore permits = isSmall ? smallWritePermits : largeWritePermits;
    if (changes.isEmpty() || !permits.tryAcquire()) {
      return _ -> {};
    }
    List<Runnable> jobs =
        isSmall
            ? List.of(() -> shareRows(table, changes, captured))
            : Lists.mapAll(affected, rollup -> () -> shareDeltas(rollup, changes));
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(
                jobs.stream().map(job -> startJob(table, job)).toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> permits.release());
    long waitNanos =
        Math.min(
            TIMEOUT.toNanos(),
            MIN_WAIT_NANOS + WAIT_NANOS_PER_ROOT_ROW * (long) Math.sqrt((double) rowCount));
    return cancellation ->
        runtime.awaitCompletion(completion, startNanos + waitNanos, cancellation);
  }

  /** Changed files are opened one by one, whereas a scan after the commit reads cached bundles. */
  private static boolean hasManyBundledFiles(List<FileChange> partitionChanges) {
    return partitionChanges.stream()
            .filter(
                change -> change.positionDeletes() != null && FileBundler.isSmall(change.file()))
            .count()
        > MAX_SMALL_FILES_PER_PARTITION;
  }

  Acknowledgement handleRows(RollupMessages.ShareChangedRows request) {
    TrackedTable table = log.trackTableOfPeer(request.tableId(), request.sequence());
    if (table != null) {
      Batch batch = Batches.copy(BatchCodec.decode(request.batch()));
      long batchBytes = ChangeScanner.estimateBytes(batch);
      for (RollupMessages.RowIndexes change : request.changes()) {
        prepared.putRows(
            table,
            change.key(),
            new PartitionChange.Rows(
                request.fields(), batch, batchBytes, change.removedRows(), change.addedRows()));
      }
    }
    return Acknowledgement.INSTANCE;
  }

  Acknowledgement handleDeltas(RollupMessages.ShareStateDeltas request) {
    HotRollup rollup = rollups.findRollup(rollups.resolveKey(request.definition()));
    if (rollup != null) {
      for (RollupMessages.EncodedDelta delta : request.deltas()) {
        prepared.putDelta(
            rollup, delta.key(), new StateDelta(delta.removed().decode(), delta.added().decode()));
      }
    }
    return Acknowledgement.INSTANCE;
  }

  private CompletableFuture<?> startJob(TrackedTable table, Runnable job) {
    return CompletableFuture.runAsync(job, runtime.executor())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                table.logFailure(LOGGER, "prepare a write", WharfException.from(failure));
              }
            });
  }

  private void shareRows(
      TrackedTable table,
      Map<ChangeKey, List<FileChange>> changes,
      @Nullable CapturedRows captured) {
    long sequence = log.getSnapshot().getSequence();
    List<PartitionChange.Rows> results =
        scanner.readChanges(table, List.copyOf(changes.values()), captured);
    List<RollupMessages.RowIndexes> indexes = new ArrayList<>();
    for (ChangeKey key : changes.keySet()) {
      PartitionChange.Rows rows = results.get(indexes.size());
      indexes.add(new RollupMessages.RowIndexes(key, rows.removedRows(), rows.addedRows()));
    }
    PartitionChange.Rows first = results.getFirst();
    runtime
        .clock()
        .join(
            sendToCoordinators(
                table,
                new RollupMessages.ShareChangedRows(
                    table.definition.id(),
                    sequence,
                    first.fields(),
                    new BatchCodec().encode(first.batch()),
                    indexes)));
  }

  private void shareDeltas(HotRollup rollup, Map<ChangeKey, List<FileChange>> allChanges) {
    Snapshot snapshot = log.getSnapshot();
    if (!rollup.isValidAt(snapshot.getSequence(), log)) {
      return;
    }
    Set<List<Value>> targets =
        Set.copyOf(Partition.listValues(rollup.updateTargets(runtime.clock().getNanos())));
    Map<ChangeKey, List<FileChange>> changes = new LinkedHashMap<>(allChanges);
    changes.keySet().removeIf(key -> !targets.contains(key.partitionValues()));
    StateRunner runner =
        StateRunner.create(
            rollup, snapshot, runtime, Priority.BACKGROUND, new Cancellation(TIMEOUT));
    CompletableFuture<Map<List<Value>, GroupStates>> removal =
        CompletableFuture.supplyAsync(
            () -> scanChanges(rollup, runner, changes.values(), true), runtime.executor());
    Map<List<Value>, GroupStates> added = scanChanges(rollup, runner, changes.values(), false);
    Map<List<Value>, GroupStates> removed = runtime.clock().join(removal);
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    for (Iterator<ChangeKey> keys = changes.keySet().iterator(); keys.hasNext(); ) {
      List<RollupMessages.EncodedDelta> deltas = new ArrayList<>();
      for (long bytes = 0; keys.hasNext() && bytes < RollupMessages.MAX_STATE_BYTES; ) {
        ChangeKey key = keys.next();
        StateDelta delta =
            new StateDelta(
                removed.getOrDefault(key.partitionValues(), GroupStates.EMPTY),
                added.getOrDefault(key.partitionValues(), GroupStates.EMPTY));
        bytes += delta.getRetainedBytes();
        deltas.add(
            new RollupMessages.EncodedDelta(
                key,
                RollupMessages.EncodedStates.encode(delta.removed()),
                RollupMessages.EncodedStates.encode(delta.added())));
      }
      replies.add(
          sendToCoordinators(
              rollup.table,
              new RollupMessages.ShareStateDeltas(
                  rollup.describeAt(snapshot.getSequence()), deltas)));
    }
    replies.forEach(runtime.clock()::join);
  }

  private Map<List<Value>, GroupStates> scanChanges(
      HotRollup rollup,
      StateRunner runner,
      Collection<List<FileChange>> changes,
      boolean isRemoval) {
    Map<List<Value>, GroupStates> states =
        runner.scanFiles(
            rollup.table,
            changes.stream()
                .flatMap(List::stream)
                .filter(change -> (change.positionDeletes() != null) == isRemoval)
                .map(FileChange::toFileVersion)
                .toList(),
            isRemoval ? new ScanVersion.Deleted() : PlanNode.Scan.CURRENT_VERSION,
            maxAggregatorBytes);
    if (states == null) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "its states exceed %d bytes", maxAggregatorBytes);
    }
    return states;
  }

  /** Sends nothing if {@code table} was altered or purged meanwhile. */
  private CompletableFuture<Void> sendToCoordinators(TrackedTable table, Request<?> request) {
    return CompletableFuture.allOf(
        runtime.coordinators().get().stream()
            .filter(_ -> !table.isClosed())
            .map(node -> runtime.transport().call(node, request))
            .toArray(CompletableFuture<?>[]::new));
  }
}
