package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.wharf.error.Completions;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.AcknowledgePages;
import io.wharf.protocol.task.FetchPages;
import io.wharf.protocol.task.ProbePeer;
import io.wharf.protocol.task.PushPages;
import io.wharf.protocol.task.RelayPages;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Transport;
import io.wharf.tuning.FastPath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Fetches exchange pages from their producers, or through the statement's coordinator while a
 * producer does not answer this node. Only coordinators probe workers, so nothing else detects a
 * broken link between two. A fetch has no effect, and may run on both paths. Thread-safe.
 */
final class ExchangeClient implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_RELAYS_PER_PRODUCER = 4;
  private static final Duration PUSH_RETENTION = Duration.ofSeconds(2);

  private final Transport transport;
  private final Clock clock;
  private final Set<Fetch> directFetches = ConcurrentHashMap.newKeySet();
  private final Set<NodeAddress> probedPeers = ConcurrentHashMap.newKeySet();
  private final Set<NodeAddress> unreachablePeers = ConcurrentHashMap.newKeySet();
  private final Map<NodeAddress, Semaphore> relayPermits = new ConcurrentHashMap<>();
  private final Cache<FetchPages, List<byte[]>> pushedReplies;
  private volatile boolean closed;

  /** Registers the handlers that the other nodes' clients call. */
  ExchangeClient(Transport transport, Clock clock, long maxPushedBytes) {
    this.transport = transport;
    this.clock = clock;
    this.pushedReplies =
        Caffeine.newBuilder()
            .maximumWeight(maxPushedBytes)
            .<FetchPages, List<byte[]>>weigher(
                (_, pages) -> pages.stream().mapToInt(page -> page.length).sum())
            .expireAfterWrite(PUSH_RETENTION)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();
    transport.registerNonBlocking(
        PushPages.class,
        push -> {
          pushedReplies.put(push.request(), push.pages());
          return Acknowledgement.INSTANCE;
        });
    transport.registerNonBlocking(ProbePeer.class, _ -> Acknowledgement.INSTANCE);
    transport.register(RelayPages.class, this::handleRelay);
    clock.repeat(CHECK_INTERVAL, this::checkDirectFetches);
  }

  /** Removes and returns the reply to {@code request}, or returns null if it was not pushed. */
  @Nullable List<byte[]> takePushedPages(FetchPages request) {
    return pushedReplies.asMap().remove(request);
  }

  CompletableFuture<List<byte[]>> fetchPages(
      NodeAddress producer, FetchPages request, NodeAddress coordinator) {
    NodeAddress self = transport.getAddress();
    if (producer.equals(self) || producer.equals(coordinator) || self.equals(coordinator)) {
      return callProducer(producer, request);
    }
    RelayPages relayRequest = new RelayPages(producer, request);
    if (unreachablePeers.contains(producer)) {
      probePeer(producer);
      return transport.call(coordinator, relayRequest);
    }
    return new Fetch(relayRequest, coordinator).start();
  }

  @Override
  public void close() {
    closed = true;
  }

  /** See {@link ReplyWindow}. */
  private CompletableFuture<List<byte[]>> callProducer(NodeAddress producer, FetchPages request) {
    CompletableFuture<List<byte[]>> reply = transport.call(producer, request);
    if (request.isBulk() && FastPath.BULK_REPLY_WINDOW.isEnabled()) {
      var _ = reply.thenRun(() -> transport.notify(producer, new AcknowledgePages(request)));
    }
    return reply;
  }

  private List<byte[]> handleRelay(RelayPages relay) {
    Semaphore permits =
        relayPermits.computeIfAbsent(
            relay.producer(), _ -> new Semaphore(MAX_RELAYS_PER_PRODUCER, true));
    permits.acquireUninterruptibly();
    try {
      return Completions.join(callProducer(relay.producer(), relay.request()));
    } finally {
      permits.release();
    }
  }

  private boolean checkDirectFetches() {
    for (Fetch fetch : directFetches) {
      if (unreachablePeers.contains(fetch.request.producer())) {
        fetch.startRelay();
      } else if (clock.getNanos() - fetch.startNanos > CHECK_INTERVAL.toNanos()) {
        probePeer(fetch.request.producer());
      }
    }
    return !closed;
  }

  private void probePeer(NodeAddress peer) {
    if (probedPeers.add(peer)) {
      var _ =
          transport
              .callNonBlocking(peer, new ProbePeer())
              .orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      unreachablePeers.remove(peer);
                    } else {
                      unreachablePeers.add(peer);
                    }
                    probedPeers.remove(peer);
                  });
    }
  }

  /** A direct call, and perhaps a relayed one. It fails once all have failed. */
  private final class Fetch {
    private final RelayPages request;
    private final NodeAddress coordinator;
    private final long startNanos = clock.getNanos();
    private final CompletableFuture<List<byte[]>> result = new CompletableFuture<>();
    private final AtomicBoolean isRelayed = new AtomicBoolean();
    private final AtomicInteger failureCount = new AtomicInteger();

    Fetch(RelayPages request, NodeAddress coordinator) {
      this.request = request;
      this.coordinator = coordinator;
    }

    CompletableFuture<List<byte[]>> start() {
      directFetches.add(this);
      var _ = result.whenComplete((_, _) -> directFetches.remove(this));
      awaitReply(callProducer(request.producer(), request.request()));
      return result;
    }

    void startRelay() {
      if (!result.isDone() && !isRelayed.getAndSet(true)) {
        awaitReply(transport.call(coordinator, request));
      }
    }

    private void awaitReply(CompletableFuture<List<byte[]>> reply) {
      var _ =
          reply.whenComplete(
              (pages, failure) -> {
                if (failure == null) {
                  result.complete(pages);
                } else if (failureCount.incrementAndGet() == 1
                    && (isRelayed.get()
                        || WharfException.from(failure) instanceof NodeUnreachableException)) {
                  startRelay();
                } else {
                  result.completeExceptionally(failure);
                }
              });
    }
  }
}
