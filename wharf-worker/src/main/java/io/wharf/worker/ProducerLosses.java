package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fails one attempt's fetches from nodes that its coordinator has given up, since a paused node
 * sends no error. Thread-safe.
 */
final class ProducerLosses {
  @GuardedBy("this")
  private final Set<NodeAddress> lostNodes = new HashSet<>();

  @GuardedBy("this")
  private final IdentityHashMap<CompletableFuture<?>, NodeAddress> pendingFetches =
      new IdentityHashMap<>();

  /** Returns {@code reply}, which from now on fails if {@code node} is lost. */
  synchronized <T> CompletableFuture<T> watchFetch(NodeAddress node, CompletableFuture<T> reply) {
    if (lostNodes.contains(node)) {
      failFetch(reply, node);
    } else {
      pendingFetches.put(reply, node);
      var _ = reply.whenComplete((_, _) -> removeFetch(reply));
    }
    return reply;
  }

  synchronized void markLost(NodeAddress lostNode) {
    lostNodes.add(lostNode);
    new IdentityHashMap<>(pendingFetches)
        .forEach(
            (reply, node) -> {
              if (node.equals(lostNode)) {
                failFetch(reply, node);
              }
            });
  }

  private synchronized void removeFetch(CompletableFuture<?> reply) {
    pendingFetches.remove(reply);
  }

  private static void failFetch(CompletableFuture<?> reply, NodeAddress node) {
    reply.completeExceptionally(
        new NodeUnreachableException(node, "it does not answer probes", false));
  }
}
