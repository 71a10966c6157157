package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.copy.RejectedRow;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One share of a stage's input, and the state of its run. Confined to the statement's thread. */
final class Task {
  /** Where a task is in its life. A failure or the loss of its output makes it pending again. */
  sealed interface State {}

  /** The task needs an attempt. If {@code outputLost}, consumers may have read an earlier one. */
  record Pending(boolean outputLost) implements State {}

  record Running(Attempt attempt) implements State {}

  /** The attempt whose output is used. */
  record Result(
      NodeAddress node, AttemptId attemptId, TaskReply.Succeeded reply, long durationNanos)
      implements State {}

  final Stage stage;

  /** The tasks that take over a part of this one's share have the same index. */
  final int index;

  /** The nodes that the next attempt avoids. */
  final Set<NodeAddress> failedNodes = new HashSet<>();

  State state = new Pending(false);

  /**
   * Tasks that together read the same share on other nodes. They replace this one if they all
   * finish first, or if its attempt fails.
   */
  List<Task> hedges = List.of();

  /** The task of whose {@link #hedges} this is one; null for a task of the stage. */
  @Nullable Task hedgedTask;

  /** The serialized key sets of the last accepted attempt, which outlive the loss of its node. */
  Map<Integer, List<byte[]>> keySets = Map.of();

  /** The rows that the last accepted attempt of a COPY skipped. They outlive that loss too. */
  List<RejectedRow> rejectedRows = List.of();

  /** Whether an idle worker took this share from a slow one. */
  boolean isStolen;

  /**
   * The row of a {@link TwoLevelExchange} that reads this task, or -1 until its readers exist. The
   * tasks that take over a part of this one inherit it.
   */
  int readerRow = -1;

  /** Whether a {@link SpoolingCursor} divided this share from a scan. */
  boolean isResultPart;

  /** The accepted attempt if it has further rows for the client, and otherwise null. */
  @Nullable Attempt lastAttempt;

  /** When the accepted attempt started. */
  long resultStartNanos;

  int attemptCount;
  int hedgeCount;

  /** The attempts that could not fetch from a producer which was alive. */
  int inputLossCount;

  /** The failed fetches whose producers have neither answered nor missed a probe since. */
  final List<SuspectedExit> undecidedInputLosses = new ArrayList<>();

  /** The process that ran the accepted attempt; null for the coordinator. */
  @Nullable WorkerState resultProcess;

  /** The workers that have exited while they ran this share. */
  RetryPolicy.Exits exits = RetryPolicy.Exits.NONE;

  private SplitAssignment assignment;
  private long inputSize;

  Task(Stage stage, int index, SplitAssignment assignment) {
    this.stage = stage;
    this.index = index;
    this.assignment = assignment;
    this.inputSize = stage.measureInput(assignment);
  }

  SplitAssignment getAssignment() {
    return assignment;
  }

  /** Replaces the share of a scan by a part of it. */
  void shrinkAssignment(SplitAssignment remaining) {
    assignment = remaining;
    inputSize = stage.measureInput(remaining);
  }

  /** Returns the rows of its files, or the bytes of its buckets: comparable only in its stage. */
  long getInputSize() {
    return inputSize;
  }

  /** Returns a task for a {@code part} of the share, which inherits the failures of this one. */
  Task createSubtask(SplitAssignment part) {
    Task subtask = new Task(stage, index, part);
    subtask.failedNodes.addAll(failedNodes);
    subtask.failedNodes.remove(part.node());
    subtask.readerRow = readerRow;
    subtask.attemptCount = attemptCount;
    subtask.inputLossCount = inputLossCount;
    subtask.undecidedInputLosses.addAll(undecidedInputLosses);
    subtask.exits = exits;
    return subtask;
  }

  /** Returns an id in the shard of its first bucket or file, or null if it scans neither. */
  @Nullable Long findPlacementId() {
    if (stage.slicedFiles != null) {
      return null;
    }
    if (!assignment.tableBuckets().isEmpty()) {
      return (long) assignment.tableBuckets().getFirst();
    }
    PlanNode.Scan scan = stage.partitionedScan;
    return scan == null || assignment.getFiles(scan).isEmpty()
        ? null
        : assignment.getFiles(scan).getFirst().file().id();
  }

  @Nullable Attempt findRunningAttempt() {
    return state instanceof Running(Attempt attempt) ? attempt : null;
  }

  boolean isFinished() {
    return state instanceof Result;
  }

  /** Returns the result of a finished task. */
  Result getResult() {
    return (Result) state;
  }

  ExchangeOutput getOutput(int exchangeId) {
    TaskOutput.Exchanged output = (TaskOutput.Exchanged) getResult().reply().output();
    return requireNonNull(output.exchanges().get(exchangeId));
  }
}
