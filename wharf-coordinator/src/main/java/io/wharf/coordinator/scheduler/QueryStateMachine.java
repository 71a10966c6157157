package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.WorkerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which attempts of a plan's tasks run and which are accepted, and recovers from failures.
 * Events and the time go in, and {@link TaskCommands} come out. Confined to the statement's thread.
 *
 * <p>Invariants: the shares of a stage's tasks are disjoint and together are its input, so each
 * split is in exactly one accepted attempt. All accepted consumers of a task have read the same
 * attempt of it, or attempts that {@link Repeatability} holds interchangeable.
 */
final class QueryStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryStateMachine.class);

  /** The small outputs of a wide stage are not worth one message to each node. */
  private static final int MIN_LAZY_RELEASE_TASK_COUNT = 16;

  private static final long MAX_LAZY_RELEASE_BYTES = 2 << 20;

  /** Further stages wait, so that a plan of thousands does not fill the workers' queues. */
  static final int MAX_RUNNING_STAGE_COUNT = 16;

  private final List<Stage> stages;
  private final TaskFactory taskFactory;
  private final TaskCommands commands;
  private final NodeSelector nodes;
  private final RetryPolicy retries;
  private final HedgingPolicy hedging;
  private final SplitStealer stealer;
  private final Clock clock;
  private final ReplyMemory replyMemory = new ReplyMemory();
  private int nextAttemptNumber;
  private long runningStageCount;

  QueryStateMachine(
      List<Stage> stages,
      TaskFactory taskFactory,
      TaskCommands commands,
      NodeSelector nodes,
      HedgingPolicy hedging,
      Clock clock) {
    this.stages = stages;
    this.taskFactory = taskFactory;
    this.commands = commands;
    this.nodes = nodes;
    this.retries = new RetryPolicy(nodes, clock);
    this.hedging = hedging;
    this.stealer = new SplitStealer(nodes, commands);
    this.clock = clock;
  }

  /** Starts the tasks that can run, and returns whether all final stages are complete. */
  boolean advance() {
    runningStageCount = stages.stream().filter(Stage::isRunning).count();
    Set<Stage> visited = new HashSet<>();
    boolean complete = true;
    for (Stage stage : stages) {
      complete &= !stage.consumers.isEmpty() || advanceStage(stage, visited);
    }
    return complete;
  }

  void handleEvent(TaskEvent event) {
    switch (event) {
      case TaskEvent.Replied replied -> handleReply(replied);
      case TaskEvent.Merged(List<TaskEvent.Replied> replies) -> {
        if (replies.stream().allMatch(replied -> replied.attempt().isRunning())) {
          replies.forEach(this::handleReply);
        } else {
          replies.forEach(replied -> abandonAttempt(replied.attempt()));
        }
      }
      case TaskEvent.Failed(Attempt attempt, WharfException failure) ->
          handleFailure(attempt, failure);
      case TaskEvent.SpoolEnded _ -> {}
      case TaskEvent.RelayLost(Attempt attempt) -> abandonAttempt(attempt);
      case TaskEvent.SplitsReleased(Attempt attempt, Map<Long, Integer> positions) -> {
        if (attempt.isRunning()) {
          moveReleasedSplits(attempt.task, positions);
        }
      }
    }
  }

  /**
   * Handles {@code failure}, which the accepted attempt of {@code task} had after its first rows.
   */
  void revokeResult(Task task, TaskEvent failure) {
    task.state = new Task.Running(requireNonNull(task.lastAttempt));
    handleEvent(failure);
  }

  /** Cancels {@code task}, whose share the caller takes over. */
  void removeTask(Task task) {
    releaseTasks(List.of(task));
    task.stage.tasks.remove(task);
  }

  /** Reacts to what sends no event: unresponsive nodes and slow attempts. */
  void checkTimeouts() {
    long nowNanos = clock.getNanos();
    for (Stage stage : stages) {
      abandonUnresponsiveNodes(stage);
    }
    for (Stage stage : stages) {
      if (!stage.tasks.isEmpty() && !stage.isComplete() && stage.hasCompleteInput()) {
        hedging.planHedges(stage, nowNanos).forEach(this::startHedges);
        stealer.requestSplits(stage, nowNanos);
      }
    }
  }

  /**
   * Starts what {@code stage} waits for, and returns whether it is complete. Lost output that no
   * stage needs stays lost.
   */
  private boolean advanceStage(Stage stage, Set<Stage> visited) {
    // A stage that has lost its tasks to the client's cursor must not create them again.
    if (stage.isComplete() || (stage.isDelivering && stage.tasks.isEmpty())) {
      return true;
    }
    // A chain of shared plans has exponentially many paths to its first stage.
    if (!visited.add(stage)) {
      return false;
    }
    // A rerun could restart the task, which has probably read its other inputs.
    if (stage.readsClientStream() && stage.isRunning()) {
      return false;
    }
    discardLostInputs(stage);
    boolean ready = true;
    for (Stage producer : stage.producers) {
      ready &= advanceStage(producer, visited);
    }
    // The rerun of one producer may have reset another.
    if (!ready || !stage.hasCompleteInput()) {
      return false;
    }
    if (stage.tasks.isEmpty()) {
      if (TaskFactory.needsIntermediateStage(stage)) {
        Stage intermediate =
            stage.insertIntermediateStage(requireNonNull(stage.findTwoLevelProducer()));
        stages.add(stages.indexOf(stage), intermediate);
        return advanceStage(intermediate, visited);
      }
      if (runningStageCount >= MAX_RUNNING_STAGE_COUNT) {
        return false;
      }
      runningStageCount++;
      taskFactory.createTasks(stage);
      hedging.recordStart(stage);
    }
    if (hasLostSlices(stage) && mayReset(stage)) {
      resetStage(taskFactory.abandonSlices(stage));
      return false;
    }
    List<Task> started = new ArrayList<>();
    for (Task task : retries.listPlaceableTasks(stage)) {
      if (task.state.equals(new Task.Pending(true))
          && !Repeatability.isRepeatable(stage.fragment)) {
        stage.forgetOutputSummaries();
        stage.consumers.forEach(this::resetStage);
      }
      List<Task> placed = retries.placeTask(task);
      if (!placed.isEmpty()) {
        stage.replaceTask(task, placed);
        placed.stream().filter(retries::mayStart).forEach(started::add);
      }
    }
    startAttempts(started);
    return false;
  }

  /** A reader names one lost producer, so the others that failed with it get no grace period. */
  private void discardLostInputs(Stage stage) {
    boolean hasLostProducer = false;
    for (Task task : stage.tasks) {
      hasLostProducer |= task.state instanceof Task.Pending && retries.decideInputLosses(task);
    }
    if (hasLostProducer) {
      stage.producers.forEach(
          producer -> discardOutput(producer, node -> !nodes.isReachable(node)));
    }
  }

  /** Each task without a copy would have all files scanned again, and one shuffle serves all. */
  private boolean hasLostSlices(Stage stage) {
    SlicedFiles sliced = stage.slicedFiles;
    return sliced != null
        && !sliced.isLoad()
        && stage.listPendingTasks().stream()
            .anyMatch(task -> !sliced.hasCopies(task, nodes, task.failedNodes));
  }

  private boolean mayReset(Stage stage) {
    return !stage.isDelivering
        && (stage.tasks.isEmpty() || stage.consumers.stream().allMatch(this::mayReset));
  }

  private void resetStage(Stage stage) {
    if (stage.isDelivering) {
      throw new IllegalStateException(
          "fragment "
              + stage.fragment.id()
              + " cannot start again: the client has some of its rows");
    }
    // The consumers of a stage without tasks have none either.
    if (stage.tasks.isEmpty()) {
      return;
    }
    releaseTasks(stage.tasks);
    stage.tasks.clear();
    stage.forgetOutputSummaries();
    stage.consumers.forEach(this::resetStage);
  }

  private void startAttempts(List<Task> tasks) {
    List<Attempt> attempts = new ArrayList<>();
    for (Task task : tasks) {
      RunTask request = taskFactory.createRequest(task, nextAttemptNumber++);
      Attempt attempt =
          new Attempt(
              task, task.getAssignment().node(), request, clock.getNanos(), nodes.isNonLocal(task));
      task.state = new Task.Running(attempt);
      task.attemptCount++;
      task.stage.attemptCount++;
      attempts.add(attempt);
    }
    if (!attempts.isEmpty()) {
      commands.startAttempts(attempts);
    }
  }

  private void startHedges(Task task, List<SplitAssignment> assignments) {
    task.hedgeCount++;
    task.hedges = assignments.stream().map(task::createSubtask).toList();
    task.hedges.forEach(hedge -> hedge.hedgedTask = task);
    startAttempts(task.hedges);
  }

  private void handleReply(TaskEvent.Replied replied) {
    Attempt attempt = replied.attempt();
    if (!attempt.isRunning()) {
      return;
    }
    switch (replied.reply()) {
      case TaskReply.Succeeded reply -> acceptAttempt(attempt, reply, replied.nanos());
      case TaskReply.Unreachable(boolean isDisconnection) ->
          handleFailure(
              attempt,
              new NodeUnreachableException(
                  attempt.node, "relay " + attempt.relay + " got no reply", isDisconnection));
      case TaskReply.InputLost(NodeAddress producer) when retries.isCoordinator(producer) ->
          handleFailure(
              attempt,
              WharfException.format(
                  SqlState.IO_ERROR,
                  "node %s could not read exchange output from coordinator %s",
                  attempt.node,
                  producer));
      case TaskReply.InputLost(NodeAddress producer) -> {
        retries.recordInputLoss(attempt.task, producer);
        abandonAttempt(attempt);
        attempt.task.stage.producers.forEach(stage -> discardOutput(stage, producer::equals));
      }
    }
  }

  private void acceptAttempt(Attempt attempt, TaskReply.Succeeded reply, long endNanos) {
    Task task = attempt.task;
    moveReleasedSplits(task, reply.releasedPositions());
    cancelHedges(task);
    task.state =
        new Task.Result(attempt.node, attempt.getId(), reply, endNanos - attempt.startNanos);
    task.resultStartNanos = attempt.startNanos;
    task.resultProcess = nodes.findWorker(attempt.node);
    task.rejectedRows = reply.rejectedRows();
    task.lastAttempt =
        reply.output() instanceof TaskOutput.Results results && !results.finished()
            ? attempt
            : null;
    replyMemory.addReply(reply);
    if (reply.output() instanceof TaskOutput.Exchanged exchanged) {
      task.keySets = exchanged.keySets();
    }
    Task hedged = task.hedgedTask;
    if (hedged != null && hedged.hedges.stream().allMatch(Task::isFinished)) {
      hedging.recordWin();
      abandonAttempt(requireNonNull(hedged.findRunningAttempt()));
    }
    if (task.stage.isComplete() && !task.stage.isDelivering) {
      hedging.recordEnd(task.stage);
      BucketSlices.recordEnd(task.stage);
      StageReport.logIfSlow(task.stage, attempt.getId().statementId(), endNanos);
      StageTrace.logStage(task.stage, stages, attempt.getId().statementId(), endNanos);
    }
  }

  /** The hedges read the released splits too, so they can no longer replace the task. */
  private void moveReleasedSplits(Task task, Map<Long, Integer> positions) {
    List<Task> helpers = stealer.takeSplits(task, positions);
    if (!helpers.isEmpty()) {
      cancelHedges(task);
      task.stage.tasks.addAll(helpers);
    }
  }

  private void handleFailure(Attempt attempt, WharfException failure) {
    if (attempt.isRunning()) {
      retries.recordFailure(attempt, failure);
      LOGGER.info(
          "retrying a task of statement {} that failed on {}: {}",
          attempt.getId().statementId(),
          attempt.node,
          failure.getMessage());
      abandonAttempt(attempt);
    }
  }

  /**
   * Gives up {@code attempt}, if it runs. Its task's hedges take over, or the task becomes pending.
   * A hedge is useless without its siblings, which are given up too.
   */
  private void abandonAttempt(Attempt attempt) {
    if (!attempt.isRunning()) {
      return;
    }
    Task task = attempt.task;
    if (task.hedgedTask != null) {
      task.hedgedTask.failedNodes.add(attempt.node);
      task.hedgedTask.exits = task.exits;
      cancelHedges(task.hedgedTask);
      return;
    }
    List<Task> hedges = task.hedges;
    task.hedges = List.of();
    releaseTasks(List.of(task));
    if (!hedges.isEmpty()) {
      hedges.forEach(hedge -> hedge.hedgedTask = null);
      task.stage.replaceTask(task, hedges);
    }
  }

  private void cancelHedges(Task task) {
    if (!task.hedges.isEmpty()) {
      releaseTasks(task.hedges);
      task.hedges = List.of();
    }
  }

  /** A paused or cut-off node sends no error, so the failure detector has to reveal it. */
  private void abandonUnresponsiveNodes(Stage stage) {
    for (Attempt attempt : stage.listRunningAttempts()) {
      if (retries.isLost(attempt.node)) {
        attempt.task.failedNodes.add(attempt.node);
        abandonAttempt(attempt);
      } else if (attempt.relay != null && retries.isLost(attempt.relay)) {
        abandonAttempt(attempt);
      } else if (hedging.isBlockedBySlowWorker(attempt, clock.getNanos())) {
        abandonAttempt(attempt);
      }
    }
    discardOutput(stage, retries::isLost);
  }

  /**
   * Forgets the output that {@code stage} keeps on lost or restarted nodes. A running consumer that
   * has already read its part may still be accepted, like one that had finished.
   */
  private void discardOutput(Stage stage, Predicate<NodeAddress> isLost) {
    Set<NodeAddress> lostNodes = new LinkedHashSet<>();
    for (Task task : stage.tasks) {
      if (task.state instanceof Task.Result result
          && (isLost.test(result.node()) || hasRestarted(result.node(), task.resultProcess))
          && result.reply().output().isRetained()) {
        releaseTasks(List.of(task));
        task.state = new Task.Pending(true);
        task.failedNodes.add(result.node());
        lostNodes.add(result.node());
      }
    }
    for (NodeAddress node : lostNodes) {
      for (Stage consumer : stage.consumers) {
        consumer.listRunningAttempts().forEach(reader -> commands.abandonProducer(reader, node));
      }
    }
  }

  private boolean hasRestarted(NodeAddress node, @Nullable WorkerState process) {
    WorkerState current = nodes.findWorker(node);
    return process != null && current != null && !current.getProcess().equals(process.getProcess());
  }

  /** Cancels what still runs, and frees the output that nodes hold. */
  void releaseAll() {
    replyMemory.close();
    releaseTasks(stages.stream().flatMap(stage -> stage.tasks.stream()).toList());
  }

  /** Cancels the attempts of {@code tasks} and their hedges, and discards their results. */
  private void releaseTasks(List<Task> tasks) {
    Map<NodeAddress, List<AttemptId>> attemptIds = new LinkedHashMap<>();
    for (Task task : tasks) {
      cancelHedges(task);
      switch (task.state) {
        case Task.Pending _ -> {}
        case Task.Running(Attempt attempt) ->
            attemptIds.computeIfAbsent(attempt.node, _ -> new ArrayList<>()).add(attempt.getId());
        case Task.Result result -> {
          if (result.reply().output() instanceof TaskOutput.Exchanged output
              && output.isRetained()
              && task.stage.initialTaskCount >= MIN_LAZY_RELEASE_TASK_COUNT
              && output.getByteCount() <= MAX_LAZY_RELEASE_BYTES) {
            commands.releaseLater(result.node(), List.of(result.attemptId()));
          } else if (result.reply().output().isRetained()) {
            attemptIds
                .computeIfAbsent(result.node(), _ -> new ArrayList<>())
                .add(result.attemptId());
          }
        }
      }
      task.state = new Task.Pending(false);
    }
    attemptIds.forEach(commands::releaseAttempts);
  }
}
