package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.rpc.PeriodicTask;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * Starts each table's folding, compaction, indexing and verification, on whichever coordinator is
 * the committer.
 */
public final class MaintenanceLoop {

  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A partition that gets no file for this many rounds counts as idle. */
  private static final int IDLE_PARTITION_ROUND_COUNT = 3;

  /** An unchanged table is examined this rarely, for its purge deadline. */
  private static final int IDLE_ROUND_COUNT = 60;

  /**
   * Examining a table reads its whole file index, so a busy table waits one more round for each
   * this many files.
   */
  static final int FILES_PER_ROUND = 50_000;

  /** The indexer reads only masks, and lookups scan the files of a bulk change until it has run. */
  private static final int FILES_PER_INDEXING_ROUND = 20 * FILES_PER_ROUND;

  /** What a round does to one table. See {@link CompactionPolicy} for {@code idleSequence}. */
  private interface TableAction {
    void apply(Snapshot snapshot, TableState table, long idleSequence);
  }

  private final CommitService commits;
  private final int filesPerRound;
  private final TableAction action;
  private final TableJobs jobs;
  private final Deque<Long> recentSequences = new ArrayDeque<>();
  private final TableChanges changes = new TableChanges(IDLE_PARTITION_ROUND_COUNT);
  private int unchangedRoundCount;
  private long roundCount;

  private MaintenanceLoop(
      String jobName, CommitService commits, int filesPerRound, TableAction action) {
    this.jobs = new TableJobs(jobName);
    this.filesPerRound = filesPerRound;
    this.commits = commits;
    this.action = action;
  }

  /**
   * Folds have their own loop, so that deletion vectors stay bounded during a long round of
   * rewrites.
   */
  public static List<PeriodicTask> start(
      CommitService commits,
      Compactor compactor,
      Reclusterer reclusterer,
      Indexer indexer,
      AdoptedFileVerifier verifier) {
    return List.of(
        startLoop(
            "verification", commits, FILES_PER_ROUND, (_, table, _) -> verifier.verifyTable(table)),
        startLoop(
            "indexing",
            commits,
            FILES_PER_INDEXING_ROUND,
            (_, table, _) -> indexer.indexTable(table.getDefinition().id())),
        startLoop(
            "folding",
            commits,
            FILES_PER_ROUND,
            (snapshot, table, _) -> compactor.compactDeletionVectors(snapshot, table)),
        startLoop(
            "compaction",
            commits,
            FILES_PER_ROUND,
            (_, table, idleSequence) -> {
              compactor.compactTable(table, idleSequence, System::currentTimeMillis);
              reclusterer.reclusterSomeFiles(table.getDefinition().id(), System::currentTimeMillis);
            }));
  }

  private static PeriodicTask startLoop(
      String jobName, CommitService commits, int filesPerRound, TableAction action) {
    return PeriodicTask.start(
        jobName, INTERVAL, new MaintenanceLoop(jobName, commits, filesPerRound, action)::runRound);
  }

  private void runRound() {
    if (!commits.isCommitter()) {
      return;
    }
    Snapshot snapshot = commits.getLastKnownSnapshot();
    unchangedRoundCount =
        Objects.equals(recentSequences.peekLast(), snapshot.getSequence())
            ? unchangedRoundCount + 1
            : 0;
    recentSequences.addLast(snapshot.getSequence());
    long idleSequence =
        recentSequences.size() > IDLE_PARTITION_ROUND_COUNT ? recentSequences.removeFirst() : 0;
    boolean isIdle = unchangedRoundCount % IDLE_ROUND_COUNT > IDLE_PARTITION_ROUND_COUNT;
    roundCount++;
    changes.beginRound(snapshot);
    for (TableState table : snapshot.getTables()) {
      long tableId = table.getDefinition().id();
      boolean isDue =
          unchangedRoundCount > 0 || roundCount % (1 + table.getFileCount() / filesPerRound) == 0;
      if (((changes.needsJob(table) && isDue && !isIdle) || jobs.hasFailed(tableId))
          && !jobs.isRunning(tableId)) {
        changes.recordStart(tableId);
        var _ =
            jobs.startJob(
                tableId,
                TableJobs.formatName(table.getDefinition()),
                System.currentTimeMillis(),
                () -> runAction(tableId, idleSequence));
      }
    }
  }

  /** A job may have waited for others, so it takes its own snapshot. */
  private void runAction(long tableId, long idleSequence) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    TableState table = snapshot.findTable(tableId);
    if (table != null) {
      action.apply(snapshot, table, idleSequence);
    }
  }
}
