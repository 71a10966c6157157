package io.wharf.coordinator.monitoring;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.rpc.RpcNode;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls several nodes at once, and does without the replies that fail or are late. */
public final class Peers {
  private static final Logger LOGGER = LoggerFactory.getLogger(Peers.class);
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final RpcNode rpc;
  private final Supplier<List<NodeAddress>> coordinators;

  public Peers(RpcNode rpc, Supplier<List<NodeAddress>> coordinators) {
    this.rpc = rpc;
    this.coordinators = coordinators;
  }

  /** Returns the replies that come within a second, from all coordinators including this one. */
  public <R> Map<NodeAddress, R> callCoordinators(Request<R> request) {
    return callNodes(getCoordinators(), _ -> request, TIMEOUT);
  }

  /** Returns the replies of {@code nodes} that come within a second. */
  public <R> Map<NodeAddress, R> callNodes(Collection<NodeAddress> nodes, Request<R> request) {
    return callNodes(nodes, _ -> request, TIMEOUT);
  }

  List<NodeAddress> getCoordinators() {
    // A coordinator that was removed from the list still has sessions.
    return Stream.concat(coordinators.get().stream(), Stream.of(rpc.getAddress()))
        .distinct()
        .toList();
  }

  NodeAddress getLocalAddress() {
    return rpc.getAddress();
  }

  <R> Map<NodeAddress, R> callNodes(
      Collection<NodeAddress> nodes, Function<NodeAddress, Request<R>> requests, Duration timeout) {
    Map<NodeAddress, CompletableFuture<R>> calls = new LinkedHashMap<>();
    nodes.forEach(node -> calls.put(node, rpc.call(node, requests.apply(node))));
    // The caller may be a thread of the compute pool, which reads a system table.
    MorselScheduler.callBlocking(
        CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, _) -> true)
            ::join);
    Map<NodeAddress, R> replies = new LinkedHashMap<>();
    calls.forEach(
        (node, call) -> {
          if (call.state() == Future.State.SUCCESS) {
            replies.put(node, call.resultNow());
          } else {
            LOGGER.debug(
                "node {} is missing from a monitoring reply: {}",
                node,
                call.state() == Future.State.FAILED
                    ? call.exceptionNow().toString()
                    : "timeout after " + timeout);
          }
        });
    return replies;
  }
}
