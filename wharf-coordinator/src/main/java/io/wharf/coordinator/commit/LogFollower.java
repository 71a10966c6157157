package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages.FetchLogTail;
import io.wharf.protocol.commit.CommitMessages.GetLogSequence;
import io.wharf.protocol.commit.CommitMessages.Health;
import io.wharf.protocol.commit.CommitMessages.LogReport;
import io.wharf.protocol.commit.CommitMessages.LogTail;
import io.wharf.protocol.commit.CommitMessages.PrefetchManifest;
import io.wharf.protocol.commit.CommitMessages.PushLogEntry;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.table.Snapshot;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Incarnation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;

/** Exchanges log entries with the other coordinators, and tracks which of them respond. */
final class LogFollower {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

  private static final int MAX_MISSED_HEARTBEATS = 5;
  private static final int MAX_ENTRIES_PER_REPLY = 64;

  /**
   * Each heartbeat and each read barrier may hold a reply. So a larger entry is never sent: {@link
   * #STORED_ENTRY} stands for it, and one thread of the receiver reads it from the store.
   */
  private static final int MAX_SENT_BYTES = 4 << 20;

  private static final byte[] STORED_ENTRY = new byte[0];
  private static final long PUSH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long PREFETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2000);

  private final CommitLog log;
  private final Transport transport;
  private final Clock clock;
  private final String address;
  private final UUID incarnationId;
  private final boolean isProbeOnly;
  private final RequestCoalescer storeProbes;
  private final RequestCoalescer listingProbes;
  private final Map<String, Integer> missedHeartbeats = new ConcurrentHashMap<>();
  private final Map<String, Health> healthByPeer = new ConcurrentHashMap<>();
  private final StallMonitor stallMonitor;

  /** Keeps several threads from decoding the same entry. */
  private final ReentrantLock applyLock = new ReentrantLock();

  /** Whether a heartbeat is reading entries from the store. */
  private final AtomicBoolean isCatchingUp = new AtomicBoolean();

  private volatile CompletableFuture<Void> nextEntry = new CompletableFuture<>();
  private volatile boolean hasStoppedReporting;
  private volatile boolean isDraining;

  LogFollower(CommitLog log, CommitRuntime runtime, boolean isProbeOnly) {
    this.isProbeOnly = isProbeOnly;
    this.log = log;
    this.transport = runtime.transport();
    this.clock = runtime.clock();
    stallMonitor = new StallMonitor(clock.getNanos());
    address = transport.getAddress().toString();
    incarnationId = log.getEnvironment().createId();
    storeProbes =
        new RequestCoalescer(
            () ->
                CompletableFuture.runAsync(
                    () -> StoreCalls.run(log::probeTail), runtime.executor()));
    listingProbes =
        new RequestCoalescer(
            () ->
                CompletableFuture.runAsync(
                    () -> StoreCalls.run(log::probeTailByListing), runtime.executor()));
  }

  void registerHandlers() {
    log.addListener(this::announceEntry);
    transport.register(PushLogEntry.class, this::handlePush);
    transport.registerNonBlocking(GetLogSequence.class, _ -> createReport());
    transport.register(FetchLogTail.class, this::handleFetch);
    transport.register(PrefetchManifest.class, this::handlePrefetch);
  }

  String getAddress() {
    return address;
  }

  UUID getIncarnationId() {
    return incarnationId;
  }

  /** Must precede any proof that this incarnation has exited. */
  void stopReporting() {
    hasStoppedReporting = true;
  }

  boolean hasStoppedReporting() {
    return hasStoppedReporting;
  }

  /** Returns the other active coordinators. */
  List<String> getPeers(Snapshot snapshot) {
    return snapshot.getCoordinators().active().stream()
        .filter(peer -> !peer.equals(address))
        .toList();
  }

  boolean isResponsive(String peer) {
    return missedHeartbeats.getOrDefault(peer, 0) < MAX_MISSED_HEARTBEATS;
  }

  /** The clock's timers fire while all virtual threads compute, so load alone is no stall. */
  void startStallMonitor() {
    clock.repeat(
        StallMonitor.TICK_INTERVAL,
        () -> {
          stallMonitor.recordTick(clock.getNanos());
          return !hasStoppedReporting;
        });
  }

  void markDraining() {
    isDraining = true;
  }

  Health getOwnHealth() {
    if (isDraining) {
      return Health.DRAINING;
    }
    return stallMonitor.isSlow() ? Health.SLOW : Health.HEALTHY;
  }

  /** Returns whether {@code node}, which may be this one, responds and last said {@code health}. */
  boolean hasHealth(String node, Health health) {
    return isResponsive(node)
        && health == (node.equals(address) ? getOwnHealth() : healthByPeer.get(node));
  }

  /** Returns whether {@code peer} is likely to reply within milliseconds. */
  boolean repliesPromptly(String peer) {
    return isResponsive(peer) && !hasHealth(peer, Health.SLOW);
  }

  /** Returns the addresses of the healthy admitted incarnations, in the same order on all nodes. */
  List<String> listHealthyCoordinators() {
    return log.getLatest().getCoordinators().incarnations().stream()
        .filter(incarnation -> incarnation.state() == Incarnation.State.ADMITTED)
        .map(Incarnation::address)
        .filter(node -> hasHealth(node, Health.HEALTHY))
        .toList();
  }

  /** Counts heartbeats, not time, so that a pause of this process makes no peer look dead. */
  void sendHeartbeats() {
    for (String peer : getPeers(log.getLatest())) {
      missedHeartbeats.merge(peer, 1, (missed, _) -> Math.min(missed + 1, MAX_MISSED_HEARTBEATS));
      long afterSequence = log.getLatest().getSequence();
      var _ =
          requestTail(peer, afterSequence, false)
              .thenAccept(tail -> handleHeartbeatReply(peer, afterSequence, tail));
    }
  }

  /**
   * Drops the reply if another thread already waits to apply an entry. Heartbeats go on while a
   * large entry is applied, and each would wait with its own copy of the next.
   */
  private void handleHeartbeatReply(String peer, long afterSequence, LogTail tail) {
    if (!applyLock.hasQueuedThreads()) {
      var _ =
          applyTail(peer, afterSequence, tail)
              .thenAccept(last -> readUnlessCatchingUp(last.sequence()));
    }
  }

  /** All heartbeats of a partition get their replies at its end, and would read the same slots. */
  private void readUnlessCatchingUp(long sequence) {
    if (isCatchingUp.compareAndSet(false, true)) {
      try {
        requireSequence(sequence);
      } finally {
        isCatchingUp.set(false);
      }
    }
  }

  /** Completes once the store has shown, after this call, that the local log is at its tail. */
  CompletableFuture<Void> probeStore() {
    return storeProbes.requestRound();
  }

  /** Like {@link #probeStore}. See {@link CommitLog#probeTailByListing}. */
  CompletableFuture<Void> probeStoreByListing() {
    return listingProbes.requestRound();
  }

  /**
   * Completes once the local log has everything that {@code member} had after this call, and fails
   * if another incarnation replies. The future may complete on a network thread.
   */
  CompletableFuture<Void> catchUpWith(Incarnation member) {
    CompletableFuture<LogReport> reply =
        member.address().equals(address)
            ? CompletableFuture.supplyAsync(this::createReport, Runnable::run)
            : transport.callNonBlocking(NodeAddress.parse(member.address()), new GetLogSequence());
    return reply.thenCompose(
        report -> {
          requireIncarnation(member, report.incarnationId());
          // A second process at the address may answer the fetch, with a shorter log.
          return report.sequence() <= log.getLatest().getSequence()
              ? CompletableFuture.completedFuture(null)
              : fetchEntries(member.address(), false)
                  .thenRun(() -> requireSequence(report.sequence()));
        });
  }

  /** Completes once a witness has applied {@code snapshot}. Every later read then includes it. */
  CompletableFuture<Void> replicateToWitness(Snapshot snapshot) {
    return Futures.anySuccess(
        snapshot.getCoordinators().listWitnesses().stream()
            .filter(witness -> !witness.address().equals(address))
            .map(witness -> replicateTo(witness, snapshot.getSequence()))
            .toList());
  }

  /** Completes once {@code witness} has applied the entry {@code sequence}. */
  CompletableFuture<Void> replicateTo(Incarnation witness, long sequence) {
    return transport
        .call(NodeAddress.parse(witness.address()), new FetchLogTail(sequence, true))
        .thenAccept(
            tail -> {
              requireIncarnation(witness, tail.incarnationId());
              if (tail.sequence() < sequence) {
                throw WharfException.format(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the store of coordinator %s lacks log entry %d",
                    witness.address(),
                    sequence);
              }
            });
  }

  private static void requireIncarnation(Incarnation expected, UUID actualId) {
    if (!expected.id().equals(actualId)) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW,
          "coordinator %s is incarnation %s, but the log lists %s",
          expected.address(),
          actualId,
          expected.id());
    }
  }

  private LogReport createReport() {
    if (isProbeOnly || hasStoppedReporting) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW,
          "coordinator %s %s",
          address,
          isProbeOnly ? "runs with --probe-only" : "has stopped");
    }
    return new LogReport(incarnationId, log.getLatest().getSequence());
  }

  /** Completes once the local log has everything that {@code peer} had after this call. */
  CompletableFuture<Void> fetchTail(String peer, boolean probesStore) {
    return fetchEntries(peer, probesStore).thenAccept(tail -> requireSequence(tail.sequence()));
  }

  /** Applies the entries that {@code peer} has in memory, and returns its last reply. */
  private CompletableFuture<LogTail> fetchEntries(String peer, boolean probesStore) {
    long afterSequence = log.getLatest().getSequence();
    return requestTail(peer, afterSequence, probesStore)
        .thenCompose(tail -> applyTail(peer, afterSequence, tail));
  }

  private CompletableFuture<LogTail> requestTail(
      String peer, long afterSequence, boolean probesStore) {
    return transport
        .call(NodeAddress.parse(peer), new FetchLogTail(afterSequence, probesStore))
        .whenComplete(
            (tail, failure) -> {
              if (failure == null || !probesStore) {
                missedHeartbeats.put(peer, failure == null ? 0 : MAX_MISSED_HEARTBEATS);
              }
              if (failure == null) {
                healthByPeer.put(peer, tail.health());
              }
            });
  }

  /** Applies the entries of {@code tail} and of further replies, and returns the last reply. */
  private CompletableFuture<LogTail> applyTail(String peer, long afterSequence, LogTail tail) {
    for (int i = 0; i < tail.entries().size(); i++) {
      applyEntry(afterSequence + 1 + i, tail.entries().get(i));
    }
    long sequence = log.getLatest().getSequence();
    if (!tail.entries().isEmpty() && sequence > afterSequence && sequence < tail.sequence()) {
      return fetchEntries(peer, false);
    }
    return CompletableFuture.completedFuture(tail);
  }

  /** Applies the entries up to {@code sequence}, which {@code peer} has and is probably pushing. */
  void awaitSequence(long sequence, String peer) {
    CompletableFuture<Void> entry = nextEntry;
    while (log.getLatest().getSequence() < sequence) {
      if (!clock.awaitCompletion(entry, PUSH_TIMEOUT_NANOS)) {
        clock.join(Futures.anySuccess(List.of(fetchTail(peer, false), probeStore())));
        requireSequence(sequence);
      }
      entry = nextEntry;
    }
  }

  void prefetchManifest(String objectName) {
    clock.awaitCompletion(
        CompletableFuture.allOf(
            getPeers(log.getLatest()).stream()
                .filter(this::repliesPromptly)
                .map(
                    peer ->
                        transport.call(NodeAddress.parse(peer), new PrefetchManifest(objectName)))
                .toArray(CompletableFuture<?>[]::new)),
        PREFETCH_TIMEOUT_NANOS);
  }

  private void announceEntry(AppliedEntry entry) {
    CompletableFuture<Void> applied = nextEntry;
    nextEntry = new CompletableFuture<>();
    applied.complete(null);
    Snapshot snapshot = entry.snapshot();
    if (snapshot.getCommitter().equals(address) && entry.bytes().length > 0) {
      for (String peer : getPeers(snapshot)) {
        if (isResponsive(peer)) {
          transport.notify(
              NodeAddress.parse(peer),
              new PushLogEntry(
                  snapshot.getSequence(), limitEntries(List.of(entry.bytes())).getFirst()));
        }
      }
    }
  }

  private Acknowledgement handlePush(PushLogEntry push) {
    // Requests are not ordered, so the previous entry may be on another thread.
    CompletableFuture<Void> entry = nextEntry;
    while (log.getLatest().getSequence() < push.sequence() - 1
        && clock.awaitCompletion(entry, PUSH_TIMEOUT_NANOS)) {
      entry = nextEntry;
    }
    applyEntry(push.sequence(), push.entry());
    return Acknowledgement.INSTANCE;
  }

  private LogTail handleFetch(FetchLogTail fetch) {
    if (fetch.probesStore()) {
      clock.join(probeStore());
    }
    return new LogTail(
        incarnationId,
        log.getLatest().getSequence(),
        limitEntries(log.getEntriesAfter(fetch.afterSequence(), MAX_ENTRIES_PER_REPLY)),
        getOwnHealth());
  }

  /**
   * Returns the first {@code entries} that one message may hold, or one that stands for the first.
   */
  static List<byte[]> limitEntries(List<byte[]> entries) {
    long byteCount = 0;
    for (int count = 0; count < entries.size(); count++) {
      byteCount += entries.get(count).length;
      if (byteCount > MAX_SENT_BYTES) {
        return count == 0 ? List.of(STORED_ENTRY) : entries.subList(0, count);
      }
    }
    return entries;
  }

  private Acknowledgement handlePrefetch(PrefetchManifest prefetch) {
    try {
      log.prefetchManifest(prefetch.objectName());
    } catch (IOException e) {
      throw WharfException.from(e);
    }
    return Acknowledgement.INSTANCE;
  }

  private void applyEntry(long sequence, byte[] entry) {
    if (sequence <= log.getLatest().getSequence()) {
      return;
    }
    applyLock.lock();
    try {
      if (entry.length == STORED_ENTRY.length) {
        requireSequence(sequence);
      } else {
        log.acceptEntry(sequence, entry);
      }
    } catch (IOException e) {
      throw WharfException.from(e);
    } finally {
      applyLock.unlock();
    }
  }

  private void requireSequence(long sequence) {
    long tailSequence = readFromStore(sequence).getSequence();
    if (tailSequence < sequence) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "another coordinator has log entry %d, but this node's store ends at entry %d",
          sequence,
          tailSequence);
    }
  }

  private Snapshot readFromStore(long sequence) {
    try {
      return log.readUpTo(sequence);
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }
}
