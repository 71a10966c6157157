package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.protocol.store.RelayStoreCall;
import io.wharf.protocol.store.RelayStoreCall.Operation;
import io.wharf.protocol.store.RelayStoreCall.StoreReply;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.thread.BackgroundThreads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A remote store that stays usable while this node alone is cut off from it, by sending calls
 * through the coordinators. It hedges slow requests. Thread-safe.
 *
 * <p>Invariant: a call is relayed only after the store has answered no call of this node for {@link
 * #HEARTBEAT_TIMEOUT_MILLIS}, so a store that is merely slow or throttles requests sends no traffic
 * to the coordinators. Only reads, put-if-absent and puts of objects that are never replaced may
 * run twice, and none of them uses a caller's buffer. Deletions and replacements are not relayed,
 * because maintenance repeats them.
 */
final class RelayingObjectStore extends ForwardingObjectStore {
  private static final long HEARTBEAT_TIMEOUT_MILLIS = 1000;
  private static final long POLL_MILLIS = 50;

  /**
   * A call of any size is hedged once the store has answered one that started this much later. Its
   * own connection is then probably half-open, which the SDK would notice only after 10 s.
   */
  private static final long HALF_OPEN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final int MAX_RELAYED_PUT_BYTES = 64 << 20;
  private static final int MAX_HEDGED_BYTES = 2 << 20;
  private static final int MAX_SHORT_BYTES = 256 << 10;

  /** With one hedge, 1% of slow requests would still stall the log every few minutes. */
  private static final int MAX_HEDGE_COUNT = 2;

  private static final String LOG_PREFIX = "log/";
  private static final long RESPONSIVE = Long.MIN_VALUE;

  /** Requests of one kind have similar latencies, and share a budget of hedges. */
  private record RequestKind(Operation operation, boolean isLong) {}

  private final ObjectStore delegate;
  private final RpcNode rpc;
  private final Map<RequestKind, HedgePolicy> hedgePolicies = new ConcurrentHashMap<>();

  /** When the first call after the store's last answer started. */
  private final AtomicLong unresponsiveSinceNanos = new AtomicLong(RESPONSIVE);

  private volatile Supplier<List<NodeAddress>> coordinatorSource;
  private volatile long lastAnsweredStartNanos = System.nanoTime();

  /** Null unless a peer has reached the store since its last answer to this node. */
  private volatile @Nullable NodeAddress workingPeer;

  /** Also serves the calls that other nodes relay to {@code rpc}. */
  RelayingObjectStore(ObjectStore delegate, RpcNode rpc, List<NodeAddress> coordinators) {
    super(delegate);
    this.delegate = delegate;
    this.rpc = rpc;
    coordinatorSource = () -> coordinators;
    rpc.register(RelayStoreCall.class, call -> call.execute(delegate));
  }

  void setCoordinatorSource(Supplier<List<NodeAddress>> source) {
    coordinatorSource = source;
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    return execute(new RelayStoreCall(Operation.GET, name, 0, 0, new byte[0])).content();
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    byte[] content =
        execute(new RelayStoreCall(Operation.GET_RANGE, name, offset, length, new byte[0]))
            .content();
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    System.arraycopy(getRange(name, offset, length), 0, target, 0, length);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return execute(new RelayStoreCall(Operation.LIST, prefix, 0, 0, new byte[0])).objects();
  }

  @Override
  public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    return execute(
            new RelayStoreCall(
                Operation.LIST_AFTER, prefix, 0, 0, startName.getBytes(StandardCharsets.UTF_8)))
        .objects();
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return execute(new RelayStoreCall(Operation.PUT_IF_ABSENT, name, 0, 0, content)).created();
  }

  /**
   * The caller may reuse {@code parts} after the return, so only a copy can take two routes at
   * once. Small files are worth that: their statements hold reservations of contended rows.
   */
  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    NodeAddress peer = workingPeer;
    long size = parts.stream().mapToLong(ByteBuffer::remaining).sum();
    if (peer != null && !isThrottled() && size <= MAX_RELAYED_PUT_BYTES) {
      if (rpc.call(peer, createPut(name, parts, size))
          .handle((_, failure) -> failure == null)
          .join()) {
        return;
      }
    }
    if (size <= MAX_HEDGED_BYTES && isNeverReplaced(name)) {
      StoreReply _ = execute(createPut(name, parts, size));
    } else {
      delegate.put(name, parts);
      recordAnswer();
    }
  }

  @Override
  public void deleteAll(List<String> names) throws IOException {
    forwardDeleteAll(names);
  }

  private static RelayStoreCall createPut(String name, List<ByteBuffer> parts, long size) {
    ByteBuffer content = ByteBuffer.allocate((int) size);
    parts.forEach(part -> content.put(part.duplicate()));
    return new RelayStoreCall(Operation.PUT, name, 0, 0, content.array());
  }

  /** A purge redacts manifests in place, which a late second put would undo. */
  private static boolean isNeverReplaced(String name) {
    ObjectNames.ParsedName parsed = ObjectNames.parse(name);
    return parsed != null && parsed.kind() != ObjectNames.Kind.MANIFEST;
  }

  private StoreReply execute(RelayStoreCall call) throws IOException {
    unresponsiveSinceNanos.compareAndSet(RESPONSIVE, System.nanoTime());
    try {
      // Calls that wait for a stalled store must leave the CPU slots to queries on cached data.
      return MorselScheduler.callBlocking(() -> awaitReply(call));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /**
   * Returns null unless {@code call} is known to be small. A log slot is never deleted, so a late
   * copy of its put-if-absent has no effect.
   */
  private @Nullable HedgePolicy findHedgePolicy(RelayStoreCall call) {
    boolean isSlot = call.name().startsWith(LOG_PREFIX);
    int byteCount = call.length() + call.content().length;
    boolean isHedged =
        switch (call.operation()) {
          case GET, PUT_IF_ABSENT -> isSlot;
          case GET_RANGE, PUT -> true;
          case LIST, LIST_AFTER -> false;
        };
    if (!isHedged || byteCount > MAX_HEDGED_BYTES) {
      return null;
    }
    return hedgePolicies.computeIfAbsent(
        new RequestKind(call.operation(), byteCount > MAX_SHORT_BYTES), _ -> new HedgePolicy());
  }

  /** The call is not retried after {@code isFinished}, so that no copy lands much later. */
  private CompletableFuture<StoreReply> callDirectly(
      RelayStoreCall call, AtomicBoolean isFinished) {
    long startNanos = System.nanoTime();
    Runnable check =
        () -> {
          if (isFinished.get()) {
            throw new CancellationException("the caller no longer waits for " + call.name());
          }
        };
    return CompletableFuture.supplyAsync(
        () -> {
          StoreReply reply = CancellationScope.callWithCheck(check, () -> call.execute(delegate));
          recordAnswer();
          lastAnsweredStartNanos = startNanos;
          return reply;
        },
        BackgroundThreads::executeAtCallerPriority);
  }

  private CompletableFuture<StoreReply> callThrough(NodeAddress peer, RelayStoreCall call) {
    return rpc.call(peer, call)
        .thenApply(
            reply -> {
              if (isUnresponsive()) {
                workingPeer = peer;
              }
              return reply;
            });
  }

  /**
   * Returns the first reply on any route. If all fail, throws the failure of the direct call. That
   * is 53100, which means that nothing was stored, only if every route ended with it.
   */
  private StoreReply awaitReply(RelayStoreCall call) {
    long startNanos = System.nanoTime();
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<StoreReply> direct = callDirectly(call, isFinished);
    List<CompletableFuture<StoreReply>> routes = new ArrayList<>(List.of(direct));
    boolean isRelayed = false;
    boolean isRepeated = false;
    boolean hasUnknownOutcome = false;
    HedgePolicy policy = findHedgePolicy(call);
    int hedgeCount = 0;
    try {
      while (true) {
        for (Iterator<CompletableFuture<StoreReply>> iterator = routes.iterator();
            iterator.hasNext(); ) {
          CompletableFuture<StoreReply> route = iterator.next();
          switch (route.state()) {
            case SUCCESS -> {
              if (policy != null) {
                policy.recordLatency(System.nanoTime() - startNanos);
              }
              return route.resultNow();
            }
            case FAILED, CANCELLED -> {
              hasUnknownOutcome |= !hasFoundStoreFull(route);
              iterator.remove();
            }
            case RUNNING -> {}
          }
        }
        CancellationScope.throwIfCanceled();
        if (!isRelayed && isUnresponsive()) {
          isRelayed = true;
          coordinatorSource.get().stream()
              .filter(peer -> !peer.equals(rpc.getAddress()))
              .forEach(peer -> routes.add(callThrough(peer, call)));
        }
        if (routes.isEmpty()) {
          if (hasUnknownOutcome && hasFoundStoreFull(direct)) {
            throw new UncheckedIOException(
                new IOException(direct.exceptionNow().getMessage(), direct.exceptionNow()));
          }
          return direct.get();
        }
        if (!isRepeated
            && !isThrottled()
            && lastAnsweredStartNanos - startNanos > HALF_OPEN_DELAY_NANOS) {
          isRepeated = true;
          routes.add(callDirectly(call, isFinished));
        }
        long waitNanos = TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS);
        if (policy != null && hedgeCount < MAX_HEDGE_COUNT && !isThrottled()) {
          long remainingNanos =
              startNanos + (hedgeCount + 1) * policy.getDelayNanos() - System.nanoTime();
          if (remainingNanos > 0) {
            waitNanos = Math.min(waitNanos, remainingNanos);
          } else if (policy.tryAcquireHedge()) {
            hedgeCount++;
            routes.add(callDirectly(call, isFinished));
            continue;
          }
        }
        CompletableFuture.anyOf(routes.toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> true)
            .completeOnTimeout(false, waitNanos, TimeUnit.NANOSECONDS)
            .get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof UncheckedIOException failure ? failure : WharfException.from(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(
          new InterruptedIOException(
              "interrupted during " + call.operation() + " of " + call.name()));
    } finally {
      isFinished.set(true);
    }
  }

  private static boolean hasFoundStoreFull(CompletableFuture<StoreReply> route) {
    return !route.isCancelled()
        && WharfException.from(route.exceptionNow()).getSqlState() == SqlState.DISK_FULL;
  }

  private boolean isUnresponsive() {
    long sinceNanos = unresponsiveSinceNanos.get();
    return sinceNanos != RESPONSIVE
        && !isThrottled()
        && System.nanoTime() - sinceNanos > TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_TIMEOUT_MILLIS);
  }

  private void recordAnswer() {
    unresponsiveSinceNanos.set(RESPONSIVE);
    workingPeer = null;
  }
}
