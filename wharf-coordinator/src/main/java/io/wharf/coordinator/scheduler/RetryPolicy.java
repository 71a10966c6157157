package io.wharf.coordinator.scheduler;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides for one execution whether and where a failed task runs again. Confined to the statement's
 * thread.
 *
 * <p>A task that makes workers exit ends them one after another, whereas a lost rack takes them at
 * once. So a further exit is attributed to a task only if that worker had outlived the first one by
 * {@link #CORRELATION_NANOS}. After two exits, the task waits for a worker that has.
 *
 * <p>Invariants: a task is retried after at most two exits, and a statement under which two workers
 * have exited is never moved to the coordinator. No {@link SuspectedExit} fails a statement or
 * counts against a healthy worker before a probe could decide it.
 */
final class RetryPolicy {
  private static final int MAX_ATTEMPTS_PER_TASK = 12;

  /** One exit is taken for a failure of the machine. */
  private static final int MAX_EXIT_COUNT = 1;

  /** Applies to exits at about the same time, and in a large cluster, where failures are common. */
  private static final int MAX_CORRELATED_EXIT_COUNT = 2;

  private static final int LARGE_CLUSTER_WORKER_COUNT = 20;

  private static final long CORRELATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A worker that stays silent for this long after it closed its connection has exited. */
  private static final long EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A suspected node's work is kept for this fraction of the statement's age. */
  private static final int GRACE_PERIOD_RATIO = 6;

  private static final long MAX_GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Errors of a node or its connections, which another node may not have. */
  private static final Set<SqlState> RETRYABLE_STATES =
      EnumSet.of(
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.IO_ERROR,
          SqlState.DISK_FULL,
          SqlState.QUERY_CANCELED);

  /**
   * The workers that seem to have exited while they ran one task, oldest first.
   *
   * @param maxCount the task may be the cause of more exits than this
   */
  record Exits(List<SuspectedExit> suspects, int maxCount) {
    static final Exits NONE = new Exits(List.of(), MAX_EXIT_COUNT);

    int count() {
      return suspects.size();
    }
  }

  private final NodeSelector nodes;
  private final Clock clock;
  private final long startNanos;
  private final LostScanCombiner lostScans;
  private final Map<NodeAddress, Long> suspicionStartNanos = new HashMap<>();
  private final Map<NodeAddress, SuspectedExit> exitsByNode = new LinkedHashMap<>();

  /** The nodes that were already down when a task was sent to them. */
  private final Set<NodeAddress> unconnectedNodes = new HashSet<>();

  private Exits requestExits = Exits.NONE;

  /** Whether a task has found no worker, and waits until the statement's exits are decided. */
  private boolean awaitsExits;

  RetryPolicy(NodeSelector nodes, Clock clock) {
    this.nodes = nodes;
    this.clock = clock;
    this.startNanos = clock.getNanos();
    this.lostScans = new LostScanCombiner(nodes, clock);
  }

  /** See {@link LostScanCombiner#listPlaceableTasks}. */
  List<Task> listPlaceableTasks(Stage stage) {
    return lostScans.listPlaceableTasks(stage);
  }

  boolean isCoordinator(NodeAddress node) {
    return node.equals(nodes.getCoordinator());
  }

  /** Throws unless the task of {@code attempt} may run again. */
  void recordFailure(Attempt attempt, WharfException failure) {
    Task task = attempt.task;
    boolean hasOtherAttempt = task.hedgedTask != null || !task.hedges.isEmpty();
    // The original attempt decides the outcome: a hedge's node may just be short of memory.
    if (task.hedgedTask == null) {
      requireRetryable(failure, isCoordinator(attempt.node) && !hasOtherAttempt);
    }
    task.failedNodes.add(attempt.node);
    if (failure instanceof NodeUnreachableException unreachable && !unreachable.isDisconnection()) {
      unconnectedNodes.add(attempt.node);
    }
    if (recordExit(attempt.node, failure)) {
      task.exits = addExit(task.exits, attempt.node);
      task.hedges.forEach(hedge -> hedge.exits = task.exits);
    }
  }

  /** Like {@link #recordFailure}, for the only request of this policy's owner. */
  void recordRequestFailure(NodeAddress node, WharfException failure) {
    requireRetryable(failure, isCoordinator(node));
    if (recordExit(node, failure)) {
      requestExits = addExit(requestExits, node);
    }
  }

  /** Returns false while the pending {@code task} waits for its node to answer a probe. */
  boolean mayStart(Task task) {
    return mayRetry(task.exits, task.getAssignment().node());
  }

  /** Like {@link #mayStart}, for the only request of this policy's owner. */
  boolean maySendRequest(NodeAddress node) {
    requestExits = removeDisproved(requestExits);
    awaitsExits |= isCoordinator(node);
    return hasFewStatementExits()
        && hasFewExits(requestExits.count(), requestExits.maxCount(), requestExits.suspects())
        && mayRetry(requestExits, node);
  }

  /** Records that the attempt of {@code reader} could not fetch from {@code producer}. */
  void recordInputLoss(Task reader, NodeAddress producer) {
    reader.undecidedInputLosses.add(suspectExit(producer));
  }

  /**
   * Decides the fetches that {@code reader} has lost, as far as the probes allow. Returns whether a
   * producer is gone, which costs the reader no attempt: the producers' own attempts are limited.
   */
  boolean decideInputLosses(Task reader) {
    boolean hasLostProducer = false;
    for (SuspectedExit loss : List.copyOf(reader.undecidedInputLosses)) {
      if (loss.isDisproved(nodes)) {
        // A reader that loses the input of healthy producers again may be the node that is cut off.
        if (++reader.inputLossCount > 1) {
          reader.failedNodes.add(reader.getAssignment().node());
        }
      } else if (loss.isReplaced(nodes) || !nodes.isReachable(loss.node())) {
        reader.attemptCount--;
        hasLostProducer = true;
      } else {
        continue;
      }
      reader.undecidedInputLosses.remove(loss);
    }
    return hasLostProducer;
  }

  private boolean mayRetry(Exits exits, NodeAddress node) {
    return exits.count() <= MAX_EXIT_COUNT || isCoordinator(node) || hasOutlived(node, exits);
  }

  private boolean hasOutlived(NodeAddress node, Exits exits) {
    WorkerState worker = nodes.findWorker(node);
    return worker != null
        && worker.wasAliveAfter(exits.suspects().getFirst().nanos() + CORRELATION_NANOS);
  }

  private Exits removeDisproved(Exits exits) {
    return new Exits(
        exits.suspects().stream().filter(exit -> !exit.isDisproved(nodes)).toList(),
        exits.maxCount());
  }

  private SuspectedExit suspectExit(NodeAddress node) {
    return new SuspectedExit(node, nodes.findWorker(node), clock.getNanos());
  }

  private Exits addExit(Exits previous, NodeAddress node) {
    Exits exits = removeDisproved(previous);
    List<SuspectedExit> suspects = Lists.concatenate(exits.suspects(), List.of(suspectExit(node)));
    if (exits.count() == 0) {
      return new Exits(suspects, MAX_EXIT_COUNT);
    }
    Set<NodeAddress> exitedNodes = listExitedNodes();
    long remainingCount =
        nodes.listReachableWorkers().stream()
            .filter(worker -> !exitedNodes.contains(worker.address()))
            .count();
    // A further attempt must not risk the last worker.
    boolean mayBeCorrelated =
        remainingCount + exitedNodes.size() >= LARGE_CLUSTER_WORKER_COUNT
            || (remainingCount > 1 && !hasOutlived(node, exits));
    return new Exits(suspects, mayBeCorrelated ? MAX_CORRELATED_EXIT_COUNT : MAX_EXIT_COUNT);
  }

  /**
   * Returns the tasks that run the share of the pending {@code task}: itself, if its node can, and
   * none while it waits for a probe or for the coordinator.
   */
  List<Task> placeTask(Task task) {
    int undecidedCount = task.undecidedInputLosses.size();
    if (undecidedCount > 0 && undecidedCount + task.inputLossCount > 1) {
      return List.of();
    }
    if (task.attemptCount >= MAX_ATTEMPTS_PER_TASK) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_RESOURCES,
          "a task of fragment %d did not finish in %d attempts; failed nodes: %s",
          task.stage.fragment.id(),
          MAX_ATTEMPTS_PER_TASK,
          task.failedNodes);
    }
    Exits exits = removeDisproved(task.exits);
    task.exits = exits;
    // An attempt that was abandoned as slow or unreachable reports no exit.
    int lostCount = exits.count() > 0 ? countLostNodes(task) : 0;
    if (!hasFewStatementExits()
        || !hasFewExits(exits.count(), exits.maxCount(), exits.suspects())
        || !hasFewExits(lostCount, MAX_CORRELATED_EXIT_COUNT, exits.suspects())) {
      return List.of();
    }
    NodeAddress node = task.getAssignment().node();
    if ((nodes.isAvailable(node) && !task.failedNodes.contains(node)) || readsLocalInput(task)) {
      return List.of(task);
    }
    List<SplitAssignment> assignments =
        nodes.moveAssignment(task.stage, task.getAssignment(), task.failedNodes);
    if (assignments.isEmpty()) {
      awaitsExits = true;
      if (!hasFewStatementExits() || occupiesCoordinator(task.stage, task)) {
        return List.of();
      }
      assignments = List.of(task.getAssignment().withNode(nodes.getCoordinator()));
    }
    List<Task> subtasks = assignments.stream().map(task::createSubtask).toList();
    subtasks.getFirst().rejectedRows = task.rejectedRows;
    return subtasks;
  }

  /**
   * Returns whether the work of a suspected node is given up. A busy node can miss a probe, so the
   * more work that would discard, the longer it is kept. A node that has exited fails its calls.
   */
  boolean isLost(NodeAddress node) {
    if (nodes.isReachable(node)) {
      suspicionStartNanos.remove(node);
      return false;
    }
    long nowNanos = clock.getNanos();
    long suspicionNanos = suspicionStartNanos.computeIfAbsent(node, _ -> nowNanos);
    return nowNanos - suspicionNanos
        >= Math.min(MAX_GRACE_PERIOD_NANOS, (suspicionNanos - startNanos) / GRACE_PERIOD_RATIO);
  }

  /**
   * A stage's tasks are sized for all workers, so the coordinator runs one at a time. The others
   * stay pending, and return to the workers that answer again.
   */
  private boolean occupiesCoordinator(Stage stage, Task exceptedTask) {
    return stage.tasks.stream()
        .anyMatch(
            task ->
                !task.equals(exceptedTask)
                    && !task.isFinished()
                    && isCoordinator(task.getAssignment().node())
                    && !task.failedNodes.contains(nodes.getCoordinator()));
  }

  private int countLostNodes(Task task) {
    return (int)
        task.failedNodes.stream()
            .filter(node -> !nodes.isReachable(node) && !unconnectedNodes.contains(node))
            .count();
  }

  private static boolean readsLocalInput(Task task) {
    return PlanNodes.collect(task.stage.fragment.root(), PlanNode.ExternalInput.class).stream()
        .anyMatch(input -> !input.distributed());
  }

  /**
   * The coordinator is the last resort, and the only node that can read a local input, which cannot
   * be read twice.
   */
  private static void requireRetryable(WharfException failure, boolean wasLastResort) {
    if (wasLastResort || !RETRYABLE_STATES.contains(failure.getSqlState())) {
      throw failure;
    }
  }

  /** Returns whether {@code failure} suggests that the process of {@code node} has exited. */
  private boolean recordExit(NodeAddress node, WharfException failure) {
    boolean hasExited =
        failure instanceof NodeUnreachableException unreachable && unreachable.isDisconnection();
    if (hasExited) {
      exitsByNode.put(node, suspectExit(node));
    }
    return hasExited;
  }

  private Set<NodeAddress> listExitedNodes() {
    exitsByNode.values().removeIf(exit -> exit.isDisproved(nodes));
    return exitsByNode.keySet();
  }

  private boolean hasFewStatementExits() {
    awaitsExits =
        awaitsExits && !hasFewExits(listExitedNodes().size(), MAX_EXIT_COUNT, exitsByNode.values());
    return !awaitsExits;
  }

  /** Above the limit, returns false while one of {@code suspects} may still answer, or throws. */
  private boolean hasFewExits(int exitCount, int maxExitCount, Collection<SuspectedExit> suspects) {
    if (exitCount <= maxExitCount) {
      return true;
    }
    long nowNanos = clock.getNanos();
    if (suspects.stream()
        .anyMatch(
            exit -> !exit.isReplaced(nodes) && nowNanos - exit.nanos() < EXIT_TIMEOUT_NANOS)) {
      return false;
    }
    throw WharfException.format(
        SqlState.IO_ERROR,
        "workers %s exited while they ran this statement; it is not retried, because it may be the cause",
        listExitedNodes());
  }
}
