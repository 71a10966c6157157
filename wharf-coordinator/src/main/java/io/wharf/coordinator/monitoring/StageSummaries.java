package io.wharf.coordinator.monitoring;

import io.wharf.coordinator.progress.StageProgress;
import io.wharf.coordinator.progress.StageProgress.TaskTime;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchScanProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Computes the status of stages from the progress of their tasks. */
final class StageSummaries {
  /** A task still has to emit its output after it has scanned its last row. */
  private static final double MAX_RUNNING_TASK_PROGRESS = 0.95;

  private StageSummaries() {}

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
      if (scan != null) {
        scannedRowCount += scan.scannedRowCount();
        taskProgress = MAX_RUNNING_TASK_PROGRESS * scan.finishedFraction();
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
        stage.plan(),
        stage.onCoordinator(),
        stage.taskCount(),
        stage.finishedTaskCount(),
        finishedTasks / Math.max(1, stage.taskCount()),
        scannedRowCount,
        slowestTask == null ? null : slowestTask.node(),
        slowestTask == null ? 0 : slowestTask.nanos());
  }
}
