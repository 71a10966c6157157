package io.wharf.coordinator.scheduler;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * A closed connection to a worker, or a failed fetch from it. Only a later probe shows whether its
 * process has ended, or the network has failed.
 *
 * @param process null if the worker was unknown at {@code nanos}
 */
record SuspectedExit(NodeAddress node, @Nullable WorkerState process, long nanos) {
  /** Returns whether the same process has answered since. */
  boolean isDisproved(NodeSelector nodes) {
    return process != null
        && process.equals(nodes.findWorker(node))
        && process.wasAliveAfter(nanos);
  }

  /** Returns whether another process, or none, is registered at the address. */
  boolean isReplaced(NodeSelector nodes) {
    return process == null || !process.equals(nodes.findWorker(node));
  }
}
