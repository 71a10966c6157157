package io.wharf.coordinator.scheduler;

import io.wharf.exec.cache.FileBundler;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a short query's stage that has only one task also run the stages that read nothing else.
 * Their rows then pass from operator to operator, without pages, messages or barriers. Confined to
 * the statement's thread.
 *
 * <p>Invariant: a fused stage always has one task with its whole input, also when it is retried or
 * hedged. That task has every row of each exchange that was removed, so it meets any partitioning.
 */
final class StageFuser {
  /** One worker scans this many rows in about the time of two further stages. */
  private static final long MAX_SCANNED_ROW_COUNT = 2_000_000;

  private static final long MAX_EXCHANGED_BYTES = 4 << 20;
  private static final int MAX_FILE_COUNT = 512;

  /**
   * Small files have no second holder, so a worker that takes them over has to decode them once.
   */
  private static final long MAX_MOVED_SMALL_FILE_ROW_COUNT = 32 << 10;

  private final List<Stage> stages;
  private final TaskFactory taskFactory;
  private final NodeSelector nodes;
  private final boolean isStoreRemote;
  private final Set<Stage> undecidedStages;

  /** {@code stages} is changed in place. It must pass {@link #acceptsPlan}. */
  StageFuser(List<Stage> stages, TaskFactory taskFactory, Scheduler scheduler) {
    this.stages = stages;
    this.taskFactory = taskFactory;
    this.nodes = scheduler.getNodes();
    this.isStoreRemote = scheduler.getStore().isRemote();
    this.undecidedStages = new HashSet<>(stages);
  }

  /**
   * Returns whether {@code fragments} are a query whose stages all start as soon as their input is
   * complete. EXPLAIN ANALYZE reports each fragment, so it fuses none.
   */
  static boolean acceptsPlan(List<Fragment> fragments, StatementContext context) {
    return FastPath.FUSED_STAGES.isEnabled()
        && fragments.size() > 1
        && fragments.size() <= QueryStateMachine.MAX_RUNNING_STAGE_COUNT
        && fragments.getLast().destination() instanceof Fragment.ToClient
        && !context.modifiesRows()
        && !context.profilesOperators();
  }

  /** Call it just before the stages whose input is complete get their tasks. */
  void fuseReadyStages() {
    for (Stage stage : stages) {
      if (stage.tasks.isEmpty() && stage.hasCompleteInput() && undecidedStages.remove(stage)) {
        tryFuse(stage);
      }
    }
  }

  /** A stage that has not started after all lost an input, whose rerun may give other key sets. */
  void forgetPlannedAssignments() {
    stages.forEach(stage -> stage.plannedAssignments = null);
  }

  private void tryFuse(Stage stage) {
    List<Stage> consumers = listFusibleConsumers(stage);
    if (consumers.isEmpty()) {
      return;
    }
    List<SplitAssignment> assignments = taskFactory.divideStage(stage);
    stage.plannedAssignments = assignments;
    SplitAssignment whole = findSoleAssignment(stage, assignments);
    if (whole == null) {
      return;
    }
    FastPath.FUSED_STAGES.recordUse();
    FastPath.SINGLE_WORKER_SCAN.recordUseIf(assignments.size() > 1);
    Stage fused = stage.fuseWith(consumers);
    fused.plannedAssignments = List.of(whole);
    consumers.forEach(undecidedStages::remove);
    stages.removeAll(consumers);
    stages.set(stages.indexOf(stage), fused);
  }

  /**
   * Returns the chain of stages after {@code first}, each of whose only leaf is the previous one.
   */
  private static List<Stage> listFusibleConsumers(Stage first) {
    List<Stage> chain = new ArrayList<>();
    if ((first.partitionedScan == null
            && first.fragment.distribution() != Fragment.Distribution.EXCHANGE)
        || first.twoLevelExchange != null
        || first.scans.stream().anyMatch(scan -> scan.buckets() != null)
        || first.producers.stream().anyMatch(producer -> producer.twoLevelExchange != null)) {
      return chain;
    }
    for (Stage stage = first; feedsOnlyLeafOfConsumer(stage); stage = chain.getLast()) {
      chain.add(stage.consumers.iterator().next());
    }
    return chain;
  }

  private static boolean feedsOnlyLeafOfConsumer(Stage stage) {
    if (!(stage.fragment.destination() instanceof Fragment.ToExchanges(var exchanges, var keySets))
        || exchanges.size() != 1
        || !exchanges.getFirst().filter().equals(Expression.TRUE)
        || !keySets.isEmpty()
        || stage.consumers.size() != 1) {
      return false;
    }
    PlanNode node = stage.consumers.iterator().next().fragment.root();
    while (PlanNodes.getChildren(node).size() == 1) {
      node = PlanNodes.getChildren(node).getFirst();
    }
    return node instanceof PlanNode.ExchangeInput;
  }

  /** Returns all of {@code assignments} on one node, or null if they are too large or far apart. */
  private @Nullable SplitAssignment findSoleAssignment(
      Stage stage, List<SplitAssignment> assignments) {
    long inputSize = assignments.stream().mapToLong(stage::measureInput).sum();
    PlanNode.Scan scan = stage.partitionedScan;
    if (inputSize > (scan == null ? MAX_EXCHANGED_BYTES : MAX_SCANNED_ROW_COUNT)) {
      return null;
    }
    if (assignments.size() == 1) {
      return assignments.getFirst();
    }
    if (scan == null
        || assignments.stream().mapToInt(share -> share.getFiles(scan).size()).sum()
            > MAX_FILE_COUNT) {
      return null;
    }

    return assignments.stream()
        .filter(share -> FastPath.SINGLE_WORKER_SCAN.admits(stage.measureInput(share)))
        .sorted(Comparator.comparingLong(stage::measureInput).reversed())
        .map(share -> tryTakeOtherShares(scan, share, assignments))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns null unless the node of {@code own} can scan all files without a store request. */
  private @Nullable SplitAssignment tryTakeOtherShares(
      PlanNode.Scan scan, SplitAssignment own, List<SplitAssignment> assignments) {
    List<FileVersion> files = new ArrayList<>(own.getFiles(scan));
    long smallFileRowCount = 0;
    for (SplitAssignment other : assignments) {
      if (other.node().equals(own.node())) {
        continue;
      }
      WorkerState worker = nodes.findWorker(other.node());
      for (FileVersion version : other.getFiles(scan)) {
        DataFile file = version.file();
        boolean isSmall = FileBundler.isSmall(file);
        smallFileRowCount += isSmall ? file.rowCount() : 0;
        if (isSmall
            ? (isStoreRemote && file.inlineContent() == null)
                || smallFileRowCount > MAX_MOVED_SMALL_FILE_ROW_COUNT
            : worker == null
                || !worker.hasWarmReplicas()
                || !nodes.getRouter().isHolder(file.id(), own.node())) {
          return null;
        }
        files.add(version);
      }
    }
    return own.withFiles(scan, files);
  }
}
