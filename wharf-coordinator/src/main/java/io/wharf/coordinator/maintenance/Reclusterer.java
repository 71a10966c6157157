package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.progress.StageProgress;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.schema.TableProperty;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Brings tables into their current layout, for OPTIMIZE FULL and for maintenance. Thread-safe.
 *
 * <p>Invariant: each rewrite commits by itself, and the files' descriptors say what remains. So a
 * run that was interrupted continues where it ended, on any coordinator.
 */
public final class Reclusterer {
  /** After about this many outputs, small ones are merged before more are written. */
  private static final int MAX_BATCH_OUTPUT_COUNT = 8192;

  private static final int BATCH_GROUPS_PER_WORKER = 16;

  private final CommitService commits;
  private final Scheduler scheduler;
  private final Compactor compactor;

  /** By table id, the OPTIMIZE FULL statements on this coordinator. */
  private final Map<Long, Integer> statementCounts = new ConcurrentHashMap<>();

  public Reclusterer(CommitService commits, Scheduler scheduler, Compactor compactor) {
    this.commits = commits;
    this.scheduler = scheduler;
    this.compactor = compactor;
  }

  /**
   * Reclusters and then compacts the files that {@code fileLister} selects.
   *
   * @throws io.wharf.error.WharfException 40001 if other rewrites keep superseding it
   */
  public void reclusterTable(
      long tableId, Function<TableState, List<FileVersion>> fileLister, Cancellation cancellation) {
    statementCounts.merge(tableId, 1, Integer::sum);
    try {
      runPhase(
          "repartition files",
          tableId,
          fileLister,
          ReclusteringPolicy::chooseRepartitioning,
          cancellation);
      runPhase(
          "cluster files",
          tableId,
          fileLister,
          ReclusteringPolicy::chooseAllClustering,
          cancellation);
      compactor.optimizeTable(tableId, fileLister, cancellation);
    } finally {
      statementCounts.computeIfPresent(tableId, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private void runPhase(
      String phaseName,
      long tableId,
      Function<TableState, List<FileVersion>> fileLister,
      BiFunction<ReclusteringPolicy, List<FileVersion>, List<ReclusteringPolicy.Group>> chooser,
      Cancellation cancellation) {
    UUID phaseId = UUID.randomUUID();
    MaintenanceCommits.retryOptimize(
        commits,
        tableId,
        cancellation,
        table -> {
          ReclusteringPolicy policy = createPolicy(table);
          List<ReclusteringPolicy.Group> groups = chooser.apply(policy, fileLister.apply(table));
          AtomicInteger finishedCount = new AtomicInteger();
          boolean isComplete = true;
          for (int start = 0; start < groups.size(); ) {
            if (start > 0) {
              compactor.mergeSmallFiles(tableId, fileLister, cancellation);
            }
            List<ReclusteringPolicy.Group> batch =
                selectBatch(policy, groups.subList(start, groups.size()));
            isComplete &=
                compactor.optimizeGroups(
                    tableId,
                    batch,
                    cancellation,
                    () ->
                        StatementProgress.publishStages(
                            phaseId,
                            List.of(
                                StageProgress.ofCounts(
                                    phaseName, groups.size(), finishedCount.incrementAndGet()))));
            start += batch.size();
          }
          return isComplete;
        });
  }

  /** Runs one batch of automatic reclustering, unless a statement here does that work. */
  void reclusterSomeFiles(long tableId, LongSupplier clockMillis) {
    TableState table = commits.getLastKnownSnapshot().findTable(tableId);
    if (table != null
        && !statementCounts.containsKey(tableId)
        && table.getDefinition().getProperty(TableProperty.AUTO_COMPACTION)) {
      ReclusteringPolicy policy = createPolicy(table);
      List<ReclusteringPolicy.Group> groups =
          compactor.removeDelayedGroups(
              tableId, policy.chooseAutomaticGroups(table.getFiles()), clockMillis.getAsLong());
      compactor.compactGroups(
          table.getDefinition(), selectBatch(policy, groups).stream(), clockMillis);
    }
  }

  private ReclusteringPolicy createPolicy(TableState table) {
    return new ReclusteringPolicy(
        table.getDefinition(), scheduler.findPlacement(table.getDefinition()));
  }

  /** Returns the first groups. Their number is bounded too, since their outputs are an estimate. */
  private List<ReclusteringPolicy.Group> selectBatch(
      ReclusteringPolicy policy, List<ReclusteringPolicy.Group> groups) {
    int workerCount = Math.max(1, scheduler.getWorkerCount());
    List<ReclusteringPolicy.Group> batch = new ArrayList<>();
    long outputCount = 0;
    for (ReclusteringPolicy.Group group : groups) {
      if (outputCount >= MAX_BATCH_OUTPUT_COUNT
          || batch.size() >= BATCH_GROUPS_PER_WORKER * workerCount) {
        break;
      }
      batch.add(group);
      outputCount += policy.estimateOutputCount(group);
    }
    return batch;
  }
}
