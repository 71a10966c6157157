package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.FileFinder;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.error.WharfException;
import io.wharf.protocol.maintenance.IndexFiles;
import io.wharf.protocol.maintenance.MergeIndexes;
import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds and merges spanning indexes on the workers, and commits them. Thread-safe. */
public final class Indexer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Indexer.class);

  /** A worker holds a part in memory, at about 3 bytes an entry. */
  private static final long PART_ENTRY_COUNT = 1 << 24;

  /** A merge is divided among idle workers down to parts of this size. */
  private static final long MIN_PART_ENTRY_COUNT = 1 << 20;

  private static final int TASKS_PER_WORKER = 2;

  /** A job has up to 32 runs, so this many jobs keep the workers' task slots busy. */
  private static final int TASKS_PER_JOB = 8;

  /** A purge plans its replacements again if other commits supersede one. */
  private static final int MAX_PURGE_ATTEMPT_COUNT = 3;

  private final CommitService commits;
  private final Scheduler scheduler;
  private final Compactor compactor;
  private final ObjectStore store;
  private final FileFinder fileFinder;
  private final TaskPermits taskPermits = new TaskPermits(this::getTaskLimit);

  public Indexer(
      CommitService commits,
      Scheduler scheduler,
      Compactor compactor,
      ObjectStore store,
      FileFinder fileFinder) {
    this.commits = commits;
    this.scheduler = scheduler;
    this.compactor = compactor;
    this.store = store;
    this.fileFinder = fileFinder;
  }

  /** Runs rounds of jobs until the policy has none left, or one is superseded. */
  void indexTable(long tableId) {
    boolean hasProgressed = true;
    while (hasProgressed && commits.isCommitter()) {
      Snapshot snapshot = commits.getLastKnownSnapshot();
      TableState table = snapshot.findTable(tableId);
      hasProgressed =
          table != null
              && !(table.getDefinition().indexFieldIds().isEmpty()
                  && table.getSpanningIndexes().isEmpty())
              && new Round(snapshot, table, 0).run();
    }
  }

  /**
   * Replaces the indexes that the REWRITTEN step of {@code purgeSequence} would drop, so that
   * lookups stay indexed. That step still drops an index whose replacement fails.
   */
  public void replacePurgedIndexes(long tableId, long purgeSequence, Cancellation cancellation) {
    for (int attempt = 0; attempt < MAX_PURGE_ATTEMPT_COUNT; attempt++) {
      Snapshot snapshot = commits.getFreshSnapshot();
      TableState table = snapshot.findTable(tableId);
      if (table == null
          || table.getSpanningIndexes().isEmpty()
          || !table.listFilesWithErasedRows(purgeSequence).isEmpty()) {
        return;
      }
      try {
        if (new Round(snapshot, table, purgeSequence).runPurgeJobs(cancellation)) {
          return;
        }
      } catch (WharfException e) {
        cancellation.throwIfRequested();
        LOGGER.warn(
            "the purge of table {} drops spanning indexes that it could not replace: {}",
            table.getDefinition().name(),
            e.getMessage());
        return;
      }
    }
  }

  private int getTaskLimit() {
    return TASKS_PER_WORKER * Math.max(1, scheduler.getWorkerCount());
  }

  /** The jobs that are planned on one snapshot. */
  private final class Round {
    private final Snapshot snapshot;
    private final TableState table;
    private final TableDefinition definition;
    private final int taskLimit = getTaskLimit();

    /** The tasks among which a small job is divided. */
    private final int minTaskCount =
        Math.clamp(scheduler.getWorkerCount() / 2, 1, IndexingPolicy.MAX_INPUT_COUNT);

    /** No live file holds a row that was deleted by this sequence. */
    private final long purgedSequence;

    Round(Snapshot snapshot, TableState table, long purgedSequence) {
      this.purgedSequence = purgedSequence;
      this.snapshot = snapshot;
      this.table = table;
      definition = table.getDefinition();
    }

    /** Returns whether there was work, and all of it committed. */
    boolean run() {
      IndexingPolicy policy = new IndexingPolicy(table);
      Set<SpanningIndex> dropped = new HashSet<>(policy.listUselessIndexes());
      table.getSpanningIndexes().stream().filter(fileFinder::isCorrupt).forEach(dropped::add);
      if (!dropped.isEmpty()) {
        return commit(dropped, null);
      }
      long purgeSequence =
          snapshot.getErasures(definition.id()).stream()
              .filter(batch -> batch.state() == ErasureBatch.State.CLOSED)
              .mapToLong(ErasureBatch::lastSequence)
              .max()
              .orElse(0);
      List<Boolean> outcomes =
          mapConcurrently(
              policy.chooseJobs(purgeSequence, System.currentTimeMillis()).stream()
                  .limit(1 + taskLimit / TASKS_PER_JOB),
              this::runJob);
      return !outcomes.isEmpty() && !outcomes.contains(false);
    }

    /** Returns whether all jobs committed. */
    boolean runPurgeJobs(Cancellation cancellation) {
      return !mapConcurrently(
              new IndexingPolicy(table).choosePurgeJobs(purgedSequence).stream(),
              job -> {
                cancellation.throwIfRequested();
                return runJob(job);
              })
          .contains(false);
    }

    /**
     * Returns whether the job committed. Garbage collection deletes a job's objects only after its
     * watermark has passed the job's snapshot, and the leader then refuses the job's commit too.
     */
    private boolean runJob(IndexingPolicy.Job job) {
      try {
        return buildAndCommit(job);
      } catch (WharfException e) {
        if (commits.getFreshSnapshot().getWatermark(definition.id()).statementSequence()
            <= snapshot.getSequence()) {
          throw e;
        }
        LOGGER.debug("garbage collection superseded an indexing job: {}", e.getMessage());
        return false;
      }
    }

    private boolean buildAndCommit(IndexingPolicy.Job job) {
      List<SpanningIndex> runs =
          mapConcurrently(job.divideRuns(minTaskCount).stream(), this::indexFiles);
      if (runs.size() == 1 && job.indexes().isEmpty()) {
        return commit(List.of(), runs.getFirst());
      }
      try {
        return commit(
            job.indexes(),
            mergeIndexes(Stream.concat(job.indexes().stream(), runs.stream()).toList()));
      } catch (WharfException e) {
        if (job.indexes().isEmpty() || !FileFinder.indicatesCorruption(e)) {
          throw e;
        }
        LOGGER.warn(
            "rebuilding {} spanning indexes of table {}: {}",
            job.indexes().size(),
            definition.name(),
            e.getMessage());
        return commit(job.indexes(), null);
      } finally {
        runs.forEach(this::deleteRun);
      }
    }

    private SpanningIndex indexFiles(List<FileVersion> files) {
      SpanningIndex index =
          planIndex(
              files.stream().mapToLong(version -> version.file().id()),
              snapshot.getSequence(),
              files.stream().mapToLong(FileVersion::getLiveRowCount).sum()
                  * definition.indexFieldIds().size(),
              Long.MAX_VALUE);
      return index.withParts(
          List.of(
              callWorker(
                  files.getFirst().file().id(),
                  context ->
                      new IndexFiles(
                          context,
                          definition,
                          index,
                          files.stream().map(FileDescriptor::of).toList()))));
    }

    private SpanningIndex mergeIndexes(List<SpanningIndex> inputs) {
      long entryCount = inputs.stream().mapToLong(SpanningIndex::getEntryCount).sum();
      SpanningIndex index =
          planIndex(
              inputs.stream()
                  .flatMapToLong(input -> Arrays.stream(input.fileIds()))
                  .filter(fileId -> table.findFile(fileId) != null),
              Math.max(
                  purgedSequence,
                  inputs.stream().mapToLong(SpanningIndex::readSequence).min().orElseThrow()),
              entryCount,
              Math.clamp(
                  Math.ceilDiv(entryCount, minTaskCount), MIN_PART_ENTRY_COUNT, PART_ENTRY_COUNT));
      return index.withParts(
          mapConcurrently(
              IntStream.range(0, 1 << index.partBits()).boxed(),
              partIndex ->
                  callWorker(
                      index.id() + partIndex,
                      context -> new MergeIndexes(context, definition, index, partIndex, inputs))));
    }

    private SpanningIndex planIndex(
        LongStream fileIds, long readSequence, long entryCount, long partEntryCount) {
      return SpanningIndex.plan(
          DataFile.createId(),
          definition.indexFieldIds(),
          fileIds.sorted().toArray(),
          readSequence,
          System.currentTimeMillis(),
          entryCount,
          partEntryCount);
    }

    private SpanningIndex.Part callWorker(
        long placementKey, Function<StatementContext, Request<SpanningIndex.Part>> request) {
      return taskPermits.runTask(
          definition.id(),
          () -> {
            StatementContext context = compactor.createContext(snapshot);
            return scheduler.callOwner(
                placementKey, context, request.apply(context), new Cancellation(Duration.ZERO));
          });
    }

    private <T, R> List<R> mapConcurrently(Stream<T> items, Function<T, R> action) {
      return items.gather(Gatherers.mapConcurrent(taskLimit, action)).toList();
    }

    private boolean commit(Collection<SpanningIndex> removed, @Nullable SpanningIndex added) {
      return MaintenanceCommits.tryCommit(
          commits,
          snapshot,
          "INDEX",
          new Change.ReplaceIndexes(
              definition.id(), removed.stream().map(SpanningIndex::id).toList(), added));
    }

    /** No commit names a run that was merged, so it need not wait for garbage collection. */
    private void deleteRun(SpanningIndex run) {
      String name = run.parts().getFirst().objectName();
      try {
        store.delete(name);
      } catch (IOException e) {
        LOGGER.info("leaving {} to garbage collection: {}", name, e.getMessage());
      }
    }
  }
}
