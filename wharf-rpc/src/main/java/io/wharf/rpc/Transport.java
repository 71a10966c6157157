package io.wharf.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls between nodes: {@link RpcNode} over sockets, or a simulated network. Thread-safe. */
public interface Transport {
  NodeAddress getAddress();

  /** Returns null if the connections are not encrypted. */
  default @Nullable NodeTls getTls() {
    return null;
  }

  /** Registers a handler that may block. */
  <Q extends Request<R>, R> void register(Class<Q> requestClass, Function<Q, R> handler);

  /**
   * Registers a short handler that never blocks. It runs on the network thread, so it answers while
   * other handlers occupy the carriers of all virtual threads.
   */
  <Q extends Request<R>, R> void registerNonBlocking(Class<Q> requestClass, Function<Q, R> handler);

  /**
   * Sends a request, which is delivered at most once. The future fails with the handler's {@link
   * io.wharf.error.WharfException}, or with {@link NodeUnreachableException} if the connection
   * breaks or is unresponsive for 10 s. Its dependent actions may block.
   */
  <R> CompletableFuture<R> call(NodeAddress target, Request<R> request);

  /**
   * Like {@link #call}, but the future may complete on a network thread, so its dependent actions
   * must not block.
   */
  <R> CompletableFuture<R> callNonBlocking(NodeAddress target, Request<R> request);

  /** Sends a request whose loss is harmless, and ignores its outcome. */
  default void notify(NodeAddress target, Request<?> request) {
    var _ = callNonBlocking(target, request);
  }

  /**
   * Makes later calls to {@code target} use new connections. A machine that loses power closes
   * none, so the first call on each would fail once it has restarted.
   */
  default void discardConnections(NodeAddress target) {}

  /** Like {@link #notify}, but the request may wait to share a packet with the next message. */
  default void notifyLater(NodeAddress target, Request<?> request) {
    notify(target, request);
  }
}
