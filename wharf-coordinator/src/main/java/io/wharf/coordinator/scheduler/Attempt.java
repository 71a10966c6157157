package io.wharf.coordinator.scheduler;

import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.RunTask;
import io.wharf.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/** One run of a task on one node. It is compared by identity. */
final class Attempt {
  final Task task;
  final NodeAddress node;
  final RunTask request;
  final long startNanos;

  /** Whether it scans files on a node that was not among their holders when it started. */
  final boolean isNonLocal;

  /** The worker that passes on the request and the reply; null if they travel directly. */
  @Nullable NodeAddress relay;

  /** Whether the relay has reported that the attempt still runs. A network thread sets it. */
  volatile boolean isStraggler;

  /** When the attempt started, or was last asked to release splits. */
  long splitRequestNanos;

  Attempt(Task task, NodeAddress node, RunTask request, long startNanos, boolean isNonLocal) {
    this.isNonLocal = isNonLocal;
    this.task = task;
    this.node = node;
    this.request = request;
    this.startNanos = startNanos;
    this.splitRequestNanos = startNanos;
  }

  AttemptId getId() {
    return request.getAttemptId();
  }

  /** Returns false once the attempt has ended or was abandoned. Its events are then ignored. */
  boolean isRunning() {
    return equals(task.findRunningAttempt());
  }
}
