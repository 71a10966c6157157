package io.wharf.protocol.admin;

import io.wharf.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a statement, as {@code system.stages} shows it.
 *
 * @param planNumber from 1; a change may run further plans for its reservation and its keys
 * @param plan the tree of its operators, one on each line
 * @param progress from 0 to 1: the finished tasks, and the consumed input of the running ones
 * @param slowestNode of the running task that has scanned least, or else of the longest task; null
 *     before the stage starts
 */
public record StageStatus(
    int planNumber,
    int stageId,
    String description,
    String plan,
    boolean onCoordinator,
    int taskCount,
    int finishedTaskCount,
    double progress,
    long scannedRowCount,
    @Nullable NodeAddress slowestNode,
    long slowestNanos) {
  /** Returns whether some of the stage's tasks had started and not finished. */
  public boolean isRunning() {
    return finishedTaskCount < taskCount;
  }
}
