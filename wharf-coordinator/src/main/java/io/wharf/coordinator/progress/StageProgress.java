package io.wharf.coordinator.progress;

import io.wharf.protocol.task.AttemptId;
import io.wharf.rpc.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stage at one moment.
 *
 * @param onCoordinator whether the stage is a single task on the coordinator
 * @param taskCount zero until the stage starts
 * @param scannedRowCount by the finished tasks
 * @param slowestTask the finished task that took longest, or null if none has finished
 */
public record StageProgress(
    int stageId,
    String description,
    String plan,
    boolean onCoordinator,
    int taskCount,
    int finishedTaskCount,
    long scannedRowCount,
    List<TaskTime> runningTasks,
    @Nullable TaskTime slowestTask) {
  /** An attempt of a task, and how long it has run. */
  public record TaskTime(NodeAddress node, AttemptId attempt, long nanos) {}

  /** Describes work that is no part of a plan. */
  public static StageProgress ofCounts(String description, int taskCount, int finishedTaskCount) {
    return new StageProgress(
        0, description, "", false, taskCount, finishedTaskCount, 0, List.of(), null);
  }
}
