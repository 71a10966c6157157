package io.wharf.coordinator.scheduler;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
 * <p>Invariant: a task is retried after at most two exits, and a statement under which two workers
 * have exited is never moved to the coordinator.
 */
final class RetryPolicy {
  private static final int MAX_ATTEMPTS_PER_TASK = 12;

  /** One exit is taken for a failure of the machine. */
  private static final int MAX_EXIT_COUNT = 1;

  /** Applies to exits at about the same time, and in a large cluster, where failures are common. */
  private static final int MAX_CORRELATED_EXIT_COUNT = 2;

  private static final int LARGE_CLUSTER_WORKER_COUNT = 20;

  private static final long CORRELATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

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

  /** The workers that have exited while they ran one task, and when the first did. */
  record Exits(int count, long firstNanos) {
    static final Exits NONE = new Exits(0, 0);
  }

  private final NodeSelector nodes;
  private final Clock clock;
  private final long startNanos;
  private final Map<NodeAddress, Long> suspicionStartNanos = new HashMap<>();
  private final Set<NodeAddress> exitedNodes = new LinkedHashSet<>();

  /** The nodes that were already down when a task was sent to them. */
  private final Set<NodeAddress> unconnectedNodes = new HashSet<>();

  private Exits requestExits = Exits.NONE;

  RetryPolicy(NodeSelector nodes, Clock clock) {
    this.nodes = nodes;
    this.clock = clock;
    this.startNanos = clock.getNanos();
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
    if (isCoordinator(node)) {
      requireFewExits(exitedNodes.size(), MAX_EXIT_COUNT);
    }
    return mayRetry(requestExits, node);
  }

  private boolean mayRetry(Exits exits, NodeAddress node) {
    return exits.count() <= MAX_EXIT_COUNT || isCoordinator(node) || hasOutlived(node, exits);
  }

  private boolean hasOutlived(NodeAddress node, Exits exits) {
    WorkerState worker = nodes.findWorker(node);
    return worker != null && worker.wasAliveAfter(exits.firstNanos() + CORRELATION_NANOS);
  }

  /** Throws if the task may be the cause of {@code exits} and that of {@code node}. */
  private Exits addExit(Exits exits, NodeAddress node) {
    if (exits.count() == 0) {
      return new Exits(1, clock.getNanos());
    }
    long remainingCount =
        nodes.listReachableWorkers().stream()
            .filter(worker -> !exitedNodes.contains(worker.address()))
            .count();
    // A further attempt must not risk the last worker.
    boolean mayBeCorrelated =
        remainingCount + exitedNodes.size() >= LARGE_CLUSTER_WORKER_COUNT
            || (remainingCount > 1 && !hasOutlived(node, exits));
    requireFewExits(
        exits.count() + 1, mayBeCorrelated ? MAX_CORRELATED_EXIT_COUNT : MAX_EXIT_COUNT);
    return new Exits(exits.count() + 1, exits.firstNanos());
  }

  /** Returns the tasks that run the share of the pending {@code task}: itself, if its node can. */
  List<Task> placeTask(Task task) {
    if (task.attemptCount >= MAX_ATTEMPTS_PER_TASK) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_RESOURCES,
          "a task of fragment %d did not finish in %d attempts; failed nodes: %s",
          task.stage.fragment.id(),
          MAX_ATTEMPTS_PER_TASK,
          task.failedNodes);
    }
    if (task.exits.count() > 0) {
      // An attempt that was abandoned as slow or unreachable reports no exit.
      requireFewExits(countLostNodes(task), MAX_CORRELATED_EXIT_COUNT);
    }
    NodeAddress node = task.getAssignment().node();
    if ((nodes.isAvailable(node) && !task.failedNodes.contains(node)) || readsLocalInput(task)) {
      return List.of(task);
    }
    List<SplitAssignment> assignments =
        nodes.moveAssignment(task.stage, task.getAssignment(), task.failedNodes);
    if (assignments.isEmpty()) {
      requireFewExits(exitedNodes.size(), MAX_EXIT_COUNT);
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
      exitedNodes.add(node);
    }
    return hasExited;
  }

  private void requireFewExits(int exitCount, int maxExitCount) {
    if (exitCount > maxExitCount) {
      throw WharfException.format(
          SqlState.IO_ERROR,
          "workers %s exited while they ran this statement; it is not retried, because it may be the cause",
          exitedNodes);
    }
  }
}
