package io.wharf.coordinator.simulation;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Request;
import io.wharf.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One process's calls, which fail as those of {@link io.wharf.rpc.RpcNode} do. */
public final class SimulatedTransport implements Transport {
  private static final int TIMEOUT_SECONDS = 10;

  /** Observes or replaces the outgoing calls of a process. */
  public interface Interceptor {
    CompletableFuture<?> interceptCall(
        NodeAddress target, Request<?> request, Function<Request<?>, CompletableFuture<?>> sender);
  }

  private final SimulatedNetwork network;
  private final EventLoop loop;
  private final SimulatedProcess process;
  private final NodeAddress address;
  private final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
  private final Set<Call> outgoingCalls = new LinkedHashSet<>();
  private final Set<Call> incomingCalls = new LinkedHashSet<>();
  private Interceptor interceptor = (_, request, sender) -> sender.apply(request);
  private long nanosPerMessage;
  private long busyEndNanos;

  SimulatedTransport(SimulatedNetwork network, SimulatedProcess process, NodeAddress address) {
    this.network = network;
    this.loop = network.getLoop();
    this.process = process;
    this.address = address;
    process.repeat(
        Duration.ofSeconds(1),
        () -> {
          List.copyOf(outgoingCalls).forEach(Call::checkTimeout);
          return true;
        });
  }

  public void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Makes the messages that the process sends and receives queue for this service time. */
  void setNanosPerMessage(long nanos) {
    nanosPerMessage = nanos;
  }

  @Override
  public NodeAddress getAddress() {
    return address;
  }

  @Override
  public <Q extends Request<R>, R> void register(Class<Q> requestClass, Function<Q, R> handler) {
    registerAsync(
        requestClass,
        request -> CompletableFuture.supplyAsync(() -> handler.apply(request), process));
  }

  @Override
  public <Q extends Request<R>, R> void registerNonBlocking(
      Class<Q> requestClass, Function<Q, R> handler) {
    registerAsync(
        requestClass, request -> CompletableFuture.completedFuture(request).thenApply(handler));
  }

  <Q extends Request<R>, R> void registerAsync(
      Class<Q> requestClass, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(requestClass, request -> handler.apply(requestClass.cast(request)));
  }

  @Override
  public <R> CompletableFuture<R> call(NodeAddress target, Request<R> request) {
    return callNonBlocking(target, request).whenCompleteAsync((_, _) -> {}, process);
  }

  @Override
  @SuppressWarnings("unchecked") // registerAsync ties a handler's result type to its request's R.
  public <R> CompletableFuture<R> callNonBlocking(NodeAddress target, Request<R> request) {
    return process.isAlive()
        ? (CompletableFuture<R>)
            interceptor.interceptCall(target, request, sent -> new Call(target, sent).send())
        : new CompletableFuture<>();
  }

  void closeConnections() {
    incomingCalls.forEach(call -> call.failAfterTransit("connection closed", true));
    incomingCalls.clear();
  }

  /** Runs {@code action} once the process has sent or received one more message. */
  private void processMessage(Runnable action) {

    busyEndNanos = Math.max(busyEndNanos, loop.getNanos()) + nanosPerMessage;
    process.schedule(busyEndNanos - loop.getNanos(), action);
  }

  private CompletableFuture<?> handleRequest(Request<?> request) {
    Function<Object, CompletableFuture<?>> handler = handlers.get(request.getClass());
    return handler != null
        ? handler.apply(request)
        : CompletableFuture.failedFuture(
            WharfException.format(SqlState.CANNOT_CONNECT_NOW, "node %s is starting", address));
  }

  private final class Call {
    private final NodeAddress target;
    private final Request<?> request;
    private final CompletableFuture<Object> reply = new CompletableFuture<>();

    /** Null if no process has ever listened at {@link #target}. */
    private final SimulatedProcess receiver;

    private int unresponsiveSeconds;

    Call(NodeAddress target, Request<?> request) {
      this.target = target;
      this.request = request;
      this.receiver = target.equals(address) ? process : network.findProcess(target);
    }

    CompletableFuture<?> send() {
      if (target.equals(address)) {
        process.schedule(0, () -> runHandler(completion -> process.schedule(0, completion)));
        return reply;
      }
      outgoingCalls.add(this);
      if (receiver == null || !receiver.isAlive()) {
        failAfterTransit("connection refused", false);
        return reply;
      }
      if (network.drawLoss()) {
        loop.countEvent("ConnectionReset");
        failAfterTransit("connection reset", loop.drawBoolean(0.1));
        if (loop.drawBoolean(0.5)) {
          return reply;
        }
      }
      processMessage(
          () -> loop.schedule(network.drawTransitNanos(address, target), this::deliverRequest));
      return reply;
    }

    void checkTimeout() {
      boolean isUnresponsive =
          (receiver != null && receiver.isPaused())
              || network.getBlockedNanos(address, target) > 0
              || network.getBlockedNanos(target, address) > 0;
      unresponsiveSeconds = isUnresponsive ? unresponsiveSeconds + 1 : 0;
      if (unresponsiveSeconds >= TIMEOUT_SECONDS) {
        complete(null, new NodeUnreachableException(target, "no data for 10 s", false));
      }
    }

    void failAfterTransit(String reason, boolean isDisconnection) {
      process.schedule(
          network.drawTransitNanos(target, address),
          () -> complete(null, new NodeUnreachableException(target, reason, isDisconnection)));
    }

    private void deliverRequest() {
      if (!receiver.isAlive()) {
        failAfterTransit("connection closed", true);
        return;
      }
      SimulatedTransport peer = receiver.getTransport();
      peer.incomingCalls.add(this);
      peer.processMessage(
          () -> runHandler(completion -> peer.processMessage(() -> sendReply(completion))));
    }

    /** Gives {@code replySender} the action that completes this call. */
    private void runHandler(Consumer<Runnable> replySender) {
      var _ =
          receiver
              .getTransport()
              .handleRequest(request)
              .whenComplete((value, failure) -> replySender.accept(() -> complete(value, failure)));
    }

    private void sendReply(Runnable completion) {
      receiver.getTransport().incomingCalls.remove(this);
      if (network.drawLoss()) {
        loop.countEvent("LostReply");
        failAfterTransit("connection reset", loop.drawBoolean(0.1));
      } else {
        loop.schedule(network.drawTransitNanos(target, address), () -> processMessage(completion));
      }
    }

    private void complete(Object value, Throwable failure) {
      outgoingCalls.remove(this);
      if (failure == null) {
        reply.complete(value);
        return;
      }
      WharfException exception = WharfException.from(failure);
      if (exception.getSqlState() == SqlState.INTERNAL_ERROR) {
        loop.recordFailure(exception);
      }
      reply.completeExceptionally(exception);
    }
  }
}
