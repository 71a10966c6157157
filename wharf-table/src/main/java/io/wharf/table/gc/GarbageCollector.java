package io.wharf.table.gc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Change;
import io.wharf.table.Environment;
import io.wharf.table.ErasureBatch;
import io.wharf.table.Fence;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.StatementSummary;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Deletes the objects that no retained snapshot and no future commit can name. Any number may run.
 *
 * <p>Invariant: an object is deleted only after a logged fence has passed its start sequence. From
 * then on no commit can introduce it, so the roots found after the fence are complete.
 */
public final class GarbageCollector {
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

  /** A statement that runs longer than this without a reservation is refused. */
  private static final Duration MAX_STATEMENT_AGE = Duration.ofDays(1);

  private record Candidate(ObjectStore.ObjectInfo object, ObjectNames.ParsedName name) {}

  private final CommitLog log;
  private final LogStore logStore;
  private final Environment environment;
  private final Consumer<CommitRequest> committer;

  /**
   * Creates a collector.
   *
   * @param committer commits a request and applies it to {@code log}, or throws
   */
  public GarbageCollector(CommitLog log, Consumer<CommitRequest> committer) {
    this.log = log;
    this.committer = committer;
    logStore = log.getLogStore();
    environment = log.getEnvironment();
  }

  /**
   * Expires the snapshots that were replaced more than {@code retention} ago. A retention of zero
   * also refuses every running statement that has no reservation.
   *
   * @param tableId empty for the whole warehouse, including dropped tables and the log
   */
  public CollectionReport collect(OptionalLong tableId, Duration retention, boolean dryRun)
      throws IOException {
    if (retention.isNegative()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "retention %s is negative", retention);
    }
    Snapshot before = log.readToTail();
    Fence target =
        Publications.list(environment, tableId, before).limitFence(chooseFence(before, retention));
    Fence current = getFence(before, tableId);
    Snapshot fenced = before;
    if (!current.raiseTo(target).equals(current)) {
      StatementSummary summary = new StatementSummary(environment.createId(), "VACUUM", 0, null);
      List<Change> changes =
          List.of(new Change.RaiseFence(tableId.isPresent() ? tableId.getAsLong() : null, target));
      if (dryRun) {
        SnapshotEditor editor = SnapshotEditor.beginEntry(before, 0, "");
        editor.applyStatement(0, summary, changes);
        fenced = editor.build();
      } else {
        committer.accept(new CommitRequest(summary, before.getSequence(), List.of(), changes));
        fenced = log.getLatest();
      }
    }
    List<ObjectStore.ObjectInfo> garbage =
        new ArrayList<>(findGarbage(tableId, fenced, (dryRun ? before : fenced).getSequence()));
    Publications.adjustGarbage(environment, tableId, fenced, garbage);
    if (!dryRun) {
      expireLog(fenced.getWarehouseFence().snapshotSequence(), tableId.isEmpty());
      environment.runInParallel(garbage, object -> environment.store().delete(object.name()));
      environment.store().removeAbandonedWrites(MAX_STATEMENT_AGE);
    }
    return new CollectionReport(getFence(fenced, tableId), garbage);
  }

  /**
   * Gives up the history of each table before those of its purges that have expired, so that the
   * next collection deletes the files that held erased rows.
   *
   * @param tableId empty for all tables
   */
  public void expirePurgedHistory(OptionalLong tableId, long nowMillis) throws IOException {
    Snapshot snapshot = log.readToTail();
    List<Change> changes = new ArrayList<>();
    snapshot
        .getErasures()
        .forEach(
            (id, batches) -> {
              long sequence =
                  batches.stream()
                      .filter(
                          batch ->
                              batch.state() == ErasureBatch.State.REWRITTEN
                                  && batch.expiryMillis() <= nowMillis)
                      .mapToLong(ErasureBatch::purgeSequence)
                      .max()
                      .orElse(0);
              if (tableId.orElse(id) == id && sequence > snapshot.getFence(id).snapshotSequence()) {
                changes.add(new Change.RaiseFence(id, new Fence(sequence, sequence)));
              }
            });
    if (!changes.isEmpty()) {
      committer.accept(
          new CommitRequest(
              new StatementSummary(environment.createId(), "VACUUM", 0, null),
              snapshot.getSequence(),
              List.of(),
              changes));
    }
  }

  private static Fence getFence(Snapshot snapshot, OptionalLong tableId) {
    return tableId.isPresent()
        ? snapshot.getFence(tableId.getAsLong())
        : snapshot.getWarehouseFence();
  }

  private Fence chooseFence(Snapshot snapshot, Duration retention) throws IOException {
    long sequence = snapshot.getSequence();
    if (retention.isZero()) {
      return new Fence(sequence + 1, sequence);
    }
    long nowMillis = environment.clockMillis().getAsLong();
    long oldestRetained =
        logStore.findSequenceAt(
            nowMillis - retention.toMillis(),
            snapshot.getWarehouseFence().snapshotSequence(),
            sequence);
    return new Fence(
        logStore.findSequenceAt(nowMillis - MAX_STATEMENT_AGE.toMillis(), oldestRetained, sequence),
        oldestRetained);
  }

  private List<ObjectStore.ObjectInfo> findGarbage(
      OptionalLong tableId, Snapshot fenced, long tailSequence) throws IOException {
    Map<String, Candidate> candidates = new LinkedHashMap<>();
    for (ObjectStore.ObjectInfo object :
        environment
            .store()
            .list(
                tableId.isPresent()
                    ? ObjectNames.getTablePrefix(tableId.getAsLong())
                    : ObjectNames.DATA_PREFIX)) {
      ObjectNames.ParsedName name = ObjectNames.parse(object.name());
      if (name != null
          && name.startSequence() < fenced.getFence(name.tableId()).statementSequence()) {
        candidates.put(object.name(), new Candidate(object, name));
      }
    }
    RetainedObjects.visitCurrent(fenced, candidates::remove);
    if (!candidates.isEmpty()) {
      long startSequence =
          candidates.values().stream()
              .mapToLong(candidate -> RetainedObjects.getHorizon(fenced, candidate.name()))
              .min()
              .orElseThrow();
      RetainedObjects.visitHistory(log, fenced, startSequence, tailSequence, candidates::remove);
    }
    return candidates.values().stream().map(Candidate::object).toList();
  }

  /** The checkpoint replaces the older entries and their manifests. */
  private void expireLog(long horizon, boolean writesStubs) throws IOException {
    if (horizon == 0) {
      return;
    }
    logStore.ensureCheckpoint(horizon);
    if (writesStubs) {
      logStore.expireEntries(horizon);
    }
  }
}
