package io.wharf.coordinator.monitoring;

import io.wharf.coordinator.progress.StageProgress;
import io.wharf.coordinator.progress.StageProgress.TaskTime;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchScanProgress;
import io.wharf.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a statement, as {@code system.stages} shows it.
 *
 * @param planNumber from 1; a change may run further plans for its reservation and its keys
 * @param progress from 0 to 1: the finished tasks, and the scanned share of the running ones
 * @param slowestNode of the running task that has scanned least, or else of the longest task; null
 *     before the stage starts
 */
public record StageStatus(
    int planNumber,
    int stageId,
    String description,
    boolean onCoordinator,
    int taskCount,
    int finishedTaskCount,
    double progress,
    long scannedRowCount,
    @Nullable NodeAddress slowestNode,
    long slowestNanos) {
  /** A task still has to emit its output after it has scanned its last row. */
  private static final double MAX_RUNNING_TASK_PROGRESS = 0.95;

  /** Summarizes {@code plans}, given what the nodes have reported about their running tasks. */
  static List<StageStatus> summarize(
      List<List<StageProgress>> plans, Map<AttemptId, FetchScanProgress.Progress> scans) {
    List<StageStatus> statuses = new ArrayList<>();
    for (int index = 0; index < plans.size(); index++) {
      for (StageProgress stage : plans.get(index)) {
        statuses.add(summarize(index + 1, stage, scans));
      }
    }
    return statuses;
  }

  private static StageStatus summarize(
      int planNumber, StageProgress stage, Map<AttemptId, FetchScanProgress.Progress> scans) {
    double finishedTasks = stage.finishedTaskCount();
    long scannedRowCount = stage.scannedRowCount();
    TaskTime slowestTask = stage.slowestTask();
    double leastProgress = 1;
    for (TaskTime task : stage.runningTasks()) {
      FetchScanProgress.Progress scan = scans.get(task.attempt());
      double taskProgress = 0;
      if (scan != null && scan.totalRowCount() > 0) {
        scannedRowCount += scan.scannedRowCount();
        taskProgress =
            MAX_RUNNING_TASK_PROGRESS
                * Math.min(1, (double) scan.scannedRowCount() / scan.totalRowCount());
      }
      finishedTasks += taskProgress;
      if (taskProgress < leastProgress) {
        leastProgress = taskProgress;
        slowestTask = task;
      }
    }
    return new StageStatus(
        planNumber,
        stage.stageId(),
        stage.description(),
        stage.onCoordinator(),
        stage.taskCount(),
        stage.finishedTaskCount(),
        finishedTasks / Math.max(1, stage.taskCount()),
        scannedRowCount,
        slowestTask == null ? null : slowestTask.node(),
        slowestTask == null ? 0 : slowestTask.nanos());
  }

  /** Returns whether some of the stage's tasks had started and not finished. */
  public boolean isRunning() {
    return finishedTaskCount < taskCount;
  }
}
