package io.wharf.coordinator.maintenance;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.ReclusteringPolicy.Group;
import io.wharf.coordinator.maintenance.ReclusteringPolicy.Layout;
import io.wharf.coordinator.progress.StageProgress;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.FileFinder;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.write.FileReclusterer;
import io.wharf.exec.write.RewriteResult;
import io.wharf.protocol.maintenance.CompactDeletionVectors;
import io.wharf.protocol.maintenance.RewriteFiles;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.InlineFiles;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.FileMetadataLimit;
import io.wharf.table.model.Change;
import io.wharf.text.DateOrder;
import io.wharf.type.Value;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rewrites and folds on the workers that cache their inputs, and commits them. Thread-safe.
 */
public final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final int OPTIMIZE_REWRITES_PER_WORKER = 4;
  private static final int AUTOMATIC_REWRITES_PER_WORKER = 2;

  /**
   * Each wide query waits for every worker, so a large cluster compacts on only a part of them: a
   * fixed number of rewrites, and one more for each this many workers.
   */
  private static final int WORKERS_PER_FURTHER_REWRITE = 10;

  private static final int BASE_REWRITE_COUNT = 8;
  private static final int MAX_RECLUSTERED_PARTITION_COUNT = 20_000;

  private static final EvaluationContext EVALUATION =
      new EvaluationContext(ZoneOffset.UTC, DateOrder.UNSPECIFIED, 0);

  private record Partition(long tableId, List<Value> values) {}

  /** What backs off. A failing reclustering thus delays no compaction and no purge. */
  private record Job(Partition partition, Layout layout) {}

  private final CommitService commits;
  private final Scheduler scheduler;
  private final TaskPermits automaticPermits;
  private final TaskPermits optimizePermits;
  private final Backoff<Job> partitionBackoff = new Backoff<>();

  /** By the worker that owns a rewrite's last input. */
  private final Map<Set<NodeAddress>, ReadWriteLock> rewriteLocks = new ConcurrentHashMap<>();

  public Compactor(CommitService commits, Scheduler scheduler) {
    this.commits = commits;
    this.scheduler = scheduler;
    automaticPermits =
        new TaskPermits(
            () ->
                Math.min(
                    getParallelism(AUTOMATIC_REWRITES_PER_WORKER),
                    BASE_REWRITE_COUNT + scheduler.getWorkerCount() / WORKERS_PER_FURTHER_REWRITE));
    optimizePermits = new TaskPermits(() -> getParallelism(OPTIMIZE_REWRITES_PER_WORKER));
  }

  /** Returns how many files automatic compaction would rewrite now, if every partition is busy. */
  public static int countFilesToCompact(TableState table) {
    return CompactionPolicy.chooseAutomaticGroups(table, 0, Set.of(), 0).stream()
        .mapToInt(List::size)
        .sum();
  }

  /**
   * Compacts the files that {@code fileLister} selects. Partitions that lose inputs to another
   * rewrite are planned again.
   *
   * @throws WharfException 40001 if that keeps happening
   */
  public void optimizeTable(
      long tableId, Function<TableState, List<FileVersion>> fileLister, Cancellation cancellation) {
    Set<Partition> supersededPartitions = ConcurrentHashMap.newKeySet();
    MaintenanceCommits.retryOptimize(
        commits,
        tableId,
        cancellation,
        table -> {
          List<List<FileVersion>> groups =
              CompactionPolicy.chooseAllGroups(table, fileLister.apply(table)).stream()
                  .filter(
                      group ->
                          supersededPartitions.isEmpty()
                              || supersededPartitions.contains(getPartition(tableId, group)))
                  .toList();
          supersededPartitions.clear();
          ReclusteringPolicy policy = new ReclusteringPolicy(table.getDefinition(), null);
          return rewriteGroups(
              groups,
              OPTIMIZE_REWRITES_PER_WORKER,
              group -> {
                boolean isCommitted =
                    optimizePermits.runTask(
                        tableId,
                        () ->
                            rewriteGroup(
                                tableId,
                                new Group(group, policy.chooseLayout(group)),
                                cancellation,
                                new LongAdder()));
                if (!isCommitted) {
                  supersededPartitions.add(getPartition(tableId, group));
                }
                return isCommitted;
              });
        });
  }

  /**
   * Rewrites {@code groups} for a statement, and returns whether none was superseded. {@code
   * progressListener} runs on the calling thread after each.
   */
  boolean optimizeGroups(
      long tableId, List<Group> groups, Cancellation cancellation, Runnable progressListener) {
    return runConcurrently(
        groups.stream(),
        OPTIMIZE_REWRITES_PER_WORKER,
        group ->
            optimizePermits.runTask(
                tableId, () -> rewriteGroup(tableId, group, cancellation, new LongAdder())),
        progressListener);
  }

  /** Merges the small files of crowded partitions, unless another rewrite does so first. */
  void mergeSmallFiles(
      long tableId, Function<TableState, List<FileVersion>> fileLister, Cancellation cancellation) {
    TableState table = commits.getFreshSnapshot().findTable(tableId);
    if (table != null) {
      boolean _ =
          optimizeGroups(
              tableId,
              keepLayout(CompactionPolicy.chooseCrowdedTiers(table, fileLister.apply(table))),
              cancellation,
              () -> {});
    }
  }

  private static List<Group> keepLayout(List<List<FileVersion>> groups) {
    return groups.stream().map(inputs -> new Group(inputs, Layout.KEPT)).toList();
  }

  /**
   * Rewrites each of {@code files} by itself, and returns whether none was superseded. The error of
   * a corrupt file is thrown after the other files are rewritten.
   *
   * @param writtenBytes gets the size of the outputs
   */
  public boolean rewriteEachFile(
      long tableId, List<FileVersion> files, Cancellation cancellation, LongAdder writtenBytes) {
    AtomicReference<@Nullable WharfException> corruption = new AtomicReference<>();
    boolean isComplete =
        rewriteGroups(
            files.stream().map(List::of).toList(),
            OPTIMIZE_REWRITES_PER_WORKER,
            group -> {
              try {
                return optimizePermits.runTask(
                    tableId,
                    () ->
                        rewriteGroup(
                            tableId, new Group(group, Layout.KEPT), cancellation, writtenBytes));
              } catch (WharfException e) {
                if (!FileFinder.indicatesCorruption(e)) {
                  throw e;
                }
                corruption.set(e);
                return false;
              }
            });
    WharfException failure = corruption.get();
    if (failure != null) {
      throw failure;
    }
    return isComplete;
  }

  /**
   * Runs one round of automatic compaction. A partition whose rewrite fails backs off by itself, so
   * one corrupt file does not stop the rest of a large table.
   */
  public void compactTable(TableState table, long idleSequence, LongSupplier clockMillis) {
    long tableId = table.getDefinition().id();
    long nowMillis = clockMillis.getAsLong();
    Set<Long> overdueFileIds =
        table
            .listFilesToPurge(
                Math.max(nowMillis, commits.getLastKnownSnapshot().getTimestampMillis()))
            .stream()
            .map(version -> version.file().id())
            .collect(Collectors.toSet());
    List<List<FileVersion>> groups =
        CompactionPolicy.chooseAutomaticGroups(
            table,
            idleSequence,
            overdueFileIds,
            InlineFiles.computeFlushSequence(commits.getLastKnownSnapshot()));
    CompactionRound round =
        new CompactionRound(
            removeDelayedGroups(tableId, keepLayout(groups), nowMillis),
            filter ->
                removeDelayedGroups(
                    tableId, planCrowdedGroups(tableId, filter), clockMillis.getAsLong()),
            clockMillis,
            MaintenanceLoop.INTERVAL.toMillis()
                * (1 + table.getFileCount() / MaintenanceLoop.FILES_PER_ROUND));
    compactGroups(table.getDefinition(), round.streamGroups(), clockMillis);
  }

  /** Returns the crowded tiers of the table's current files that {@code filter} accepts. */
  private List<Group> planCrowdedGroups(long tableId, Predicate<FileVersion> filter) {
    TableState table = commits.getLastKnownSnapshot().findTable(tableId);
    return table == null || !table.getDefinition().getProperty(TableProperty.AUTO_COMPACTION)
        ? List.of()
        : keepLayout(
            CompactionPolicy.chooseCrowdedTiers(
                table, table.getFiles().stream().filter(filter).toList()));
  }

  /** Returns {@code groups} without those whose partition backs off. */
  List<Group> removeDelayedGroups(long tableId, List<Group> groups, long nowMillis) {
    return groups.stream()
        .filter(group -> !partitionBackoff.isDelayed(getJob(tableId, group), nowMillis))
        .toList();
  }

  private static Job getJob(long tableId, Group group) {
    return new Job(getPartition(tableId, group.inputs()), group.layout());
  }

  /** Rewrites {@code groups} in the background, and records the failures for the backoff. */
  void compactGroups(TableDefinition table, Stream<Group> groups, LongSupplier clockMillis) {
    Map<Job, Boolean> successByPartition = new ConcurrentHashMap<>();
    runConcurrently(
        groups,
        AUTOMATIC_REWRITES_PER_WORKER,
        group ->
            successByPartition.merge(
                getJob(table.id(), group), tryCompactGroup(table, group), Boolean::logicalAnd),
        () -> {});
    successByPartition.forEach(
        (partition, hasSucceeded) -> {
          if (hasSucceeded) {
            partitionBackoff.recordSuccess(partition);
          } else {
            partitionBackoff.recordFailure(partition, clockMillis.getAsLong());
          }
        });
  }

  /** Logs a failure and returns false. Being superseded is no failure. */
  private boolean tryCompactGroup(TableDefinition table, Group group) {
    try {
      automaticPermits.runTask(
          table.id(),
          () -> rewriteGroup(table.id(), group, new Cancellation(Duration.ZERO), new LongAdder()));
      return true;
    } catch (RuntimeException e) {
      TableJobs.logFailure("compaction", TableJobs.formatName(table), e);
      return false;
    }
  }

  private static Partition getPartition(long tableId, List<FileVersion> group) {
    return new Partition(tableId, group.getFirst().file().partitionValues());
  }

  private int getParallelism(int rewritesPerWorker) {
    return rewritesPerWorker * Math.max(1, scheduler.getWorkerCount());
  }

  /** Applies {@code rewrite} to the groups concurrently, and returns whether it held for all. */
  private boolean rewriteGroups(
      List<List<FileVersion>> groups, int rewritesPerWorker, Predicate<List<FileVersion>> rewrite) {
    UUID roundId = UUID.randomUUID();
    AtomicInteger finishedCount = new AtomicInteger();
    return runConcurrently(
        groups.stream(),
        rewritesPerWorker,
        rewrite,
        () ->
            StatementProgress.publishStages(
                roundId,
                List.of(
                    StageProgress.ofCounts(
                        "rewrite files", groups.size(), finishedCount.incrementAndGet()))));
  }

  private <T> boolean runConcurrently(
      Stream<T> groups, int rewritesPerWorker, Predicate<T> rewrite, Runnable progressListener) {
    List<Boolean> outcomes = new ArrayList<>();
    groups
        .gather(Gatherers.mapConcurrent(getParallelism(rewritesPerWorker), rewrite::test))
        .forEachOrdered(
            committed -> {
              outcomes.add(committed);
              progressListener.run();
            });
    return !outcomes.contains(false);
  }

  /** Replaces the deletion vectors that have too many parts by one stored vector each. */
  void compactDeletionVectors(Snapshot snapshot, TableState table) {
    TableDefinition definition = table.getDefinition();
    for (List<FileVersion> files : scheduler.groupByOwner(table.listFilesToFold()).values()) {
      StatementContext context = createContext(snapshot);
      Map<Long, DeletionVectorReference> vectors =
          scheduler.callOwner(
              files.getFirst().file().id(),
              context,
              new CompactDeletionVectors(context, 0, definition, files),
              new Cancellation(Duration.ZERO));
      scheduler.warmReplacements(
          definition.id(),
          0,
          files.stream()
              .map(
                  version ->
                      new FileVersion(
                          version.file(),
                          version.firstRowId(),
                          version.dataSequence(),
                          DeletionVector.of(requireNonNull(vectors.get(version.file().id()))),
                          false))
              .toList(),
          new Cancellation(Duration.ZERO));
      MaintenanceCommits.tryCommit(
          commits,
          snapshot,
          "FOLD",
          files.stream()
              .map(
                  version ->
                      new Change.Fold(
                          definition.id(),
                          version.file().id(),
                          version.deleted(),
                          requireNonNull(vectors.get(version.file().id()))))
              .toArray(Change[]::new));
    }
  }

  /**
   * Rewrites the files of {@code group} as they are now, so that few deletes remain to be carried
   * over. Adds the size of the outputs to {@code writtenBytes}.
   */
  private boolean rewriteGroup(
      long tableId, Group group, Cancellation cancellation, LongAdder writtenBytes) {
    List<FileVersion> plannedFiles = group.inputs();
    cancellation.throwIfRequested();
    Snapshot snapshot = commits.getLastKnownSnapshot();
    TableState table = snapshot.findTable(tableId);
    List<FileVersion> inputs =
        table == null
            ? List.of()
            : plannedFiles.stream()
                .map(version -> table.findFile(version.file().id()))
                .filter(Objects::nonNull)
                .toList();
    if (table == null || inputs.size() < plannedFiles.size()) {
      return false;
    }
    FileReclusterer.Target target = chooseTarget(snapshot, table.getDefinition(), group);
    boolean sorting =
        target == null && inputs.size() > 1 && !table.getDefinition().sortFieldIds().isEmpty();
    RewriteResult result =
        runRewrite(
            inputs.getLast(),
            () ->
                rewriteFiles(
                    snapshot,
                    limitOutputCount(snapshot, table.getDefinition(), inputs),
                    inputs,
                    sorting,
                    target,
                    cancellation));
    result.outputs().forEach(file -> writtenBytes.add(file.byteSize()));
    List<FileVersion> outputs = result.outputs().stream().map(FileVersion::ofNewFile).toList();
    long rowCount = outputs.stream().mapToLong(FileVersion::getLiveRowCount).sum();
    scheduler.warmReplacements(tableId, rowCount, outputs, cancellation);
    List<Long> inputIds = inputs.stream().map(version -> version.file().id()).toList();
    List<Change> changes = new ArrayList<>();
    changes.add(
        new Change.Rewrite(
            tableId, inputIds, result.outputs(), result.positionMapName(), Map.of()));
    for (FileVersion input : inputs) {
      changes.addAll(
          ResidualCopies.planLinkTarget(
              tableId, input.file().objectName(), snapshot.getSequence() + 1));
    }
    return MaintenanceCommits.tryCommit(
        commits, snapshot, "OPTIMIZE", changes.toArray(Change[]::new));
  }

  /**
   * Returns null if the outputs keep the partition of the inputs. The bucket of an untrusted file
   * may be wrong, which its copy's statistics would not show, so the copy gets none.
   */
  private static FileReclusterer.@Nullable Target chooseTarget(
      Snapshot snapshot, TableDefinition table, Group group) {
    PartitionSpecs specs = table.partitionSpecs();
    if (group.layout() == Layout.KEPT
        && group.inputs().stream()
            .map(FileVersion::file)
            .allMatch(
                file ->
                    file.hasTrustedStatistics()
                        || specs.getSpec(file.partitionSpecId()).stream()
                            .noneMatch(PartitionField::isBucket))) {
      return null;
    }
    return new FileReclusterer.Target(
        group.layout() == Layout.CURRENT ? specs.currentId() : specs.getUnbucketedId(),
        Math.min(
            MAX_RECLUSTERED_PARTITION_COUNT,
            group.inputs().size() + FileMetadataLimit.countSpareFiles(snapshot, table)));
  }

  /**
   * Raises {@code target_file_rows} if it would split {@code inputs} into more files than the
   * metadata's limit has room for. A compaction is never refused, because a purge needs it.
   */
  private static TableDefinition limitOutputCount(
      Snapshot snapshot, TableDefinition table, List<FileVersion> inputs) {
    long minRowsPerFile =
        Math.ceilDiv(
            inputs.stream().mapToLong(FileVersion::getLiveRowCount).sum(),
            inputs.size() + FileMetadataLimit.countSpareFiles(snapshot, table));
    if (minRowsPerFile <= table.getProperty(TableProperty.TARGET_FILE_ROWS)) {
      return table;
    }
    Map<String, String> properties = new HashMap<>(table.properties());
    properties.put(TableProperty.TARGET_FILE_ROWS.name(), Long.toString(minRowsPerFile));
    return table.withProperties(properties);
  }

  /**
   * Concurrent sorts can fill a worker's memory, and then the writer of one cannot reserve its key
   * index. That rewrite runs again, without this coordinator's others on the same worker.
   */
  private RewriteResult runRewrite(FileVersion lastInput, Supplier<RewriteResult> rewrite) {
    ReadWriteLock lock =
        rewriteLocks.computeIfAbsent(
            Set.copyOf(scheduler.groupByOwner(List.of(lastInput)).keySet()),
            _ -> new ReentrantReadWriteLock());
    try {
      return callLocked(lock.readLock(), rewrite);
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      LOGGER.info("repeating a rewrite alone on its worker: {}", e.getMessage());
      return callLocked(lock.writeLock(), rewrite);
    }
  }

  private static RewriteResult callLocked(Lock lock, Supplier<RewriteResult> rewrite) {
    lock.lock();
    try {
      return rewrite.get();
    } finally {
      lock.unlock();
    }
  }

  /** Keeps the order of the rows if they cannot be sorted in the worker's memory. */
  private RewriteResult rewriteFiles(
      Snapshot snapshot,
      TableDefinition table,
      List<FileVersion> inputs,
      boolean sorting,
      FileReclusterer.@Nullable Target target,
      Cancellation cancellation) {
    StatementContext context = createContext(snapshot);
    try {
      return scheduler.callOwner(
          inputs.getLast().file().id(),
          context,
          new RewriteFiles(
              context, 0, table, inputs, sorting, scheduler.findPlacement(table), target),
          cancellation);
    } catch (WharfException e) {
      if (!sorting || e.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      LOGGER.info(
          "merging {} files of table {} without sorting: {}",
          inputs.size(),
          table.name(),
          e.getMessage());
      return rewriteFiles(snapshot, table, inputs, false, null, cancellation);
    }
  }

  StatementContext createContext(Snapshot snapshot) {
    return scheduler.createContext(EVALUATION, snapshot.getSequence(), Priority.BACKGROUND, false);
  }
}
