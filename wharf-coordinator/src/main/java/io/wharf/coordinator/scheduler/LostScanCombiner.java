package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Combines the scan tasks of workers that are lost together. Confined to the statement's thread.
 *
 * <p>Invariant: one loss adds about one task to each remaining worker. The second copies of a
 * worker's files are spread over all others, so tasks that moved one by one would multiply to the
 * product of the lost and the remaining workers, each with its own buffers and exchange pages.
 */
final class LostScanCombiner {
  /** A younger statement repeats its tasks at once. */
  private static final long MIN_STATEMENT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An older one waits this long for the other losses of the same event. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeSelector nodes;
  private final Clock clock;
  private final long startNanos;
  private final Map<Stage, Long> lossNanosByStage = new HashMap<>();

  LostScanCombiner(NodeSelector nodes, Clock clock) {
    this.nodes = nodes;
    this.clock = clock;
    this.startNanos = clock.getNanos();
  }

  /** Returns the pending tasks of {@code stage} to place now, after it has combined the lost. */
  List<Task> listPlaceableTasks(Stage stage) {
    List<Task> pending = stage.listPendingTasks();
    long nowNanos = clock.getNanos();
    List<Task> lost =
        nowNanos - startNanos >= MIN_STATEMENT_NANOS && mayCombineTasks(stage)
            ? selectLostTasks(stage, pending)
            : List.of();
    if (lost.isEmpty()) {
      lossNanosByStage.remove(stage);
      return pending;
    }
    if (nowNanos - lossNanosByStage.computeIfAbsent(stage, _ -> nowNanos) < DELAY_NANOS) {
      return pending.stream().filter(task -> !lost.contains(task)).toList();
    }
    // No file may come nearer to the limits of RetryPolicy through another task's failures.
    Map<Integer, List<Task>> groups =
        lost.stream()
            .collect(
                groupingBy(
                    task -> Math.max(1, task.failedNodes.size()), LinkedHashMap::new, toList()));
    for (List<Task> group : groups.values()) {
      if (group.size() > 1) {
        stage.replaceTask(group.getFirst(), List.of(combineTasks(stage, group)));
        stage.tasks.removeAll(group);
      }
    }
    return stage.listPendingTasks();
  }

  /** A client's cursor, and a consumer that reads a slice of the tasks, tell the tasks apart. */
  private static boolean mayCombineTasks(Stage stage) {
    return stage.partitionedScan != null
        && stage.attemptCount > 0
        && !(stage.fragment.destination() instanceof Fragment.ToClient)
        && stage.consumers.stream()
            .flatMap(consumer -> consumer.tasks.stream())
            .allMatch(task -> task.getAssignment().slice().equals(SplitAssignment.Slice.WHOLE));
  }

  /** A task has at most one split of a file, so a second task with that file is left out. */
  private List<Task> selectLostTasks(Stage stage, List<Task> pending) {
    PlanNode.Scan scan = requireNonNull(stage.partitionedScan);
    List<Task> lost = new ArrayList<>();
    Set<Long> fileIds = new HashSet<>();
    for (Task task : pending) {
      SplitAssignment assignment = task.getAssignment();
      if (!hasLostNode(task)
          || !assignment.tableBuckets().isEmpty()
          || task.readerRow >= 0
          || !task.undecidedInputLosses.isEmpty()) {
        continue;
      }
      List<Long> ids =
          assignment.getFiles(scan).stream().map(version -> version.file().id()).toList();
      if (Collections.disjoint(fileIds, ids)) {
        fileIds.addAll(ids);
        lost.add(task);
      }
    }
    return lost;
  }

  /** A relay may report an exit before this coordinator suspects the worker. */
  private boolean hasLostNode(Task task) {
    NodeAddress node = task.getAssignment().node();
    return !nodes.isReachable(node)
        || task.exits.suspects().stream().anyMatch(exit -> exit.node().equals(node));
  }

  /** The result inherits the failures of one task. Their sum would look like a fatal task. */
  private static Task combineTasks(Stage stage, List<Task> tasks) {
    PlanNode.Scan scan = requireNonNull(stage.partitionedScan);
    List<SplitAssignment.Split> splits = new ArrayList<>();
    for (Task task : tasks) {
      for (FileVersion version : task.getAssignment().getFiles(scan)) {
        splits.add(task.getAssignment().getSplit(version));
      }
    }
    Task worst =
        Collections.max(
            tasks,
            Comparator.<Task>comparingInt(task -> task.exits.count())
                .thenComparingInt(task -> task.attemptCount));
    Task combined = worst.createSubtask(worst.getAssignment().withSplits(scan, splits));
    combined.failedNodes.addAll(worst.failedNodes);
    combined.state =
        new Task.Pending(
            tasks.stream().anyMatch(task -> task.state.equals(new Task.Pending(true))));
    return combined;
  }
}
