package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.scan.RowRange;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets idle workers take over the unread splits of a long scan. A scan starts as one task for each
 * worker, and is divided further only where it is slow, so a balanced stage pays nothing. Confined
 * to the statement's thread.
 */
final class SplitStealer {
  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_HELPERS_PER_TASK = 16;

  /** A worker with more tasks of other statements is not idle. */
  private static final int MAX_IDLE_TASK_COUNT = 4;

  /**
   * A helper usually reads the store, which takes seconds and delays short queries. So before this
   * age, an attempt must be a straggler by {@link #STRAGGLER_FACTOR}.
   */
  private static final long LONG_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int STRAGGLER_FACTOR = 2;

  /**
   * Other writers wait for a change, and its owners decode most columns from the file too. So its
   * attempts are asked at any age, once a third of the workers are idle.
   */
  private static final int MAX_CHANGE_TASKS_PER_IDLE_WORKER = 2;

  private final NodeSelector nodes;
  private final TaskCommands commands;

  SplitStealer(NodeSelector nodes, TaskCommands commands) {
    this.nodes = nodes;
    this.commands = commands;
  }

  /** Asks at most one attempt for each idle worker to release splits, the longest unasked first. */
  void requestSplits(Stage stage, long nowNanos) {
    // The rows of a bucket must stay in one task.
    if (stage.partitionedScan == null
        || !stage.bucketedScans.isEmpty()
        || nowNanos - stage.startNanos < REQUEST_INTERVAL_NANOS
        || nowNanos - stage.stealingRoundNanos < ROUND_INTERVAL_NANOS) {
      return;
    }
    stage.stealingRoundNanos = nowNanos;
    int idleCount = listIdleWorkers(stage).size();
    int helperCount = countHelpers(stage, idleCount);
    StageTimes times = StageTimes.measure(stage);
    long minAgeNanos =
        times != null
            ? Math.min(LONG_ATTEMPT_NANOS, STRAGGLER_FACTOR * times.medianNanos())
            : idleCount >= stage.listRunningAttempts().size() ? 0 : LONG_ATTEMPT_NANOS;
    List<Attempt> attempts = stage.listRunningAttempts();
    boolean helpsChanges = MAX_CHANGE_TASKS_PER_IDLE_WORKER * idleCount >= attempts.size();
    attempts.stream()
        .filter(attempt -> attempt.task.hedgedTask == null)
        .filter(
            attempt ->
                nowNanos - attempt.startNanos >= minAgeNanos
                    || (helpsChanges && attempt.request.statement().modifiesRows()))
        .filter(attempt -> nowNanos - attempt.splitRequestNanos >= REQUEST_INTERVAL_NANOS)
        .sorted(Comparator.comparingLong(attempt -> attempt.splitRequestNanos - nowNanos))
        .limit(idleCount)
        .forEachOrdered(
            attempt -> {
              attempt.splitRequestNanos = nowNanos;
              commands.requestSplits(attempt, helperCount);
            });
  }

  /**
   * Removes from the share of {@code task} what its attempt has released, and returns new tasks for
   * that. {@code positions} is cumulative, so a repeated call takes nothing.
   */
  List<Task> takeSplits(Task task, Map<Long, Integer> positions) {
    if (positions.isEmpty()) {
      return List.of();
    }
    PlanNode.Scan scan = requireNonNull(task.stage.partitionedScan);
    SplitAssignment assignment = task.getAssignment();
    List<SplitAssignment.Split> kept = new ArrayList<>();
    List<SplitAssignment.Split> released = new ArrayList<>();
    for (FileVersion version : assignment.getFiles(scan)) {
      RowRange range = assignment.getSplit(version).range();
      int position =
          Math.clamp(
              positions.getOrDefault(version.file().id(), range.end()), range.start(), range.end());
      if (position > range.start()) {
        kept.add(new SplitAssignment.Split(version, new RowRange(range.start(), position)));
      }
      if (position < range.end()) {
        released.add(new SplitAssignment.Split(version, new RowRange(position, range.end())));
      }
    }
    if (released.isEmpty()) {
      return List.of();
    }
    task.shrinkAssignment(assignment.withSplits(scan, kept));
    List<NodeAddress> idleWorkers = listIdleWorkers(task.stage);
    List<Task> helpers = new ArrayList<>();
    for (List<SplitAssignment.Split> part :
        divideSplits(released, countHelpers(task.stage, idleWorkers.size()))) {
      NodeAddress node = takeWorker(idleWorkers, part.getFirst().version().file().id(), assignment);
      Task helper =
          new Task(task.stage, task.index, assignment.withNode(node).withSplits(scan, part));
      helper.isStolen = true;
      helper.readerRow = task.readerRow;
      helpers.add(helper);
    }
    return helpers;
  }

  private static int countHelpers(Stage stage, int idleCount) {
    long unfinishedCount = stage.tasks.stream().filter(task -> !task.isFinished()).count();
    return Math.clamp(idleCount / Math.max(1, unfinishedCount), 1, MAX_HELPERS_PER_TASK);
  }

  private List<NodeAddress> listIdleWorkers(Stage stage) {
    Set<NodeAddress> busyNodes = new HashSet<>();
    for (Task task : stage.tasks) {
      busyNodes.addAll(task.failedNodes);
      if (!task.isFinished()) {
        busyNodes.add(task.getAssignment().node());
      }
    }
    List<NodeAddress> idleWorkers = new ArrayList<>();
    for (Membership.Member member : nodes.listWorkers()) {
      WorkerState worker = nodes.findWorker(member.address());
      if (worker != null
          && !nodes.getRouter().isJoining(worker)
          && worker.getRunningTaskCount() <= MAX_IDLE_TASK_COUNT
          && !busyNodes.contains(member.address())) {
        idleWorkers.add(member.address());
      }
    }
    return idleWorkers;
  }

  /** Removes and returns an idle worker, a holder of the file if possible. */
  private NodeAddress takeWorker(
      List<NodeAddress> idleWorkers, long fileId, SplitAssignment victim) {
    if (idleWorkers.isEmpty()) {
      WorkerState other = nodes.getRouter().findWorker(fileId, Set.of(victim.node()));
      return other == null ? victim.node() : other.getAddress();
    }
    NodeAddress worker =
        idleWorkers.stream()
            .filter(node -> nodes.getRouter().isHolder(fileId, node))
            .findFirst()
            .orElse(idleWorkers.get(Math.floorMod(fileId, idleWorkers.size())));
    idleWorkers.remove(worker);
    return worker;
  }

  /** Divides {@code splits} into at most {@code partCount} parts with similar row counts. */
  private static List<List<SplitAssignment.Split>> divideSplits(
      List<SplitAssignment.Split> splits, int partCount) {
    long rowCount = splits.stream().mapToLong(SplitAssignment.Split::getRowCount).sum();
    long rowsPerPart = Math.max(1, Math.ceilDiv(rowCount, partCount));
    List<List<SplitAssignment.Split>> parts = new ArrayList<>();
    Deque<SplitAssignment.Split> remaining = new ArrayDeque<>(splits);
    while (!remaining.isEmpty()) {
      parts.add(SplitAssignment.takeRows(remaining, rowsPerPart));
    }
    return parts;
  }
}
