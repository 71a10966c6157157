package io.wharf.worker;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.store.CheckSharedStore;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that another process uses this node's store, and not a copy with the same warehouse id:
 * one writes an object with a random name, and the other reads it. Thread-safe.
 */
public final class SharedStoreCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedStoreCheck.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final UUID processId = UUID.randomUUID();
  private final ObjectStore store;
  private final Transport transport;
  private final CachedHistory cachedHistory;
  private final Map<NodeAddress, UUID> provenProcessIds = new ConcurrentHashMap<>();
  private final Map<NodeAddress, UUID> refusedProcessIds = new ConcurrentHashMap<>();
  private final Map<NodeAddress, CompletableFuture<Boolean>> checks = new ConcurrentHashMap<>();

  /** {@code store} must not relay calls, or it would show the other node's objects. */
  SharedStoreCheck(ObjectStore store, Transport transport, CachedHistory cachedHistory) {
    this.store = store;
    this.transport = transport;
    this.cachedHistory = cachedHistory;
    transport.register(CheckSharedStore.class, this::handleCheck);
  }

  /**
   * Checks the process at {@code peer}. The result is false if the store is too full for a proof.
   * It fails with F0000 if the peer has another store.
   */
  public CompletableFuture<Boolean> checkPeer(NodeAddress peer) {
    return checks.compute(
        peer,
        (_, running) ->
            running != null && !running.isDone()
                ? running
                : CompletableFuture.supplyAsync(() -> runCheck(peer), Thread::startVirtualThread));
  }

  /** Throws F0000 if one of {@code coordinators} shows in time that it has another store. */
  public void requireNoOtherStore(List<NodeAddress> coordinators) {
    List<CompletableFuture<Boolean>> results =
        coordinators.stream()
            .filter(peer -> !peer.equals(transport.getAddress()))
            .map(this::checkPeer)
            .toList();
    SystemClock.INSTANCE.awaitCompletion(
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)), TIMEOUT_NANOS);
    for (CompletableFuture<Boolean> result : results) {
      if (result.isCompletedExceptionally()) {
        WharfException failure = WharfException.from(result.exceptionNow());
        if (failure.getSqlState() == SqlState.CONFIG_FILE_ERROR) {
          throw failure;
        }
      }
    }
  }

  private boolean runCheck(NodeAddress peer) {
    try {
      UUID peerId =
          transport
              .call(peer, new CheckSharedStore(transport.getAddress(), processId, null))
              .join()
              .processId();
      if (!peerId.equals(provenProcessIds.get(peer))
          && (peerId.equals(refusedProcessIds.get(peer)) || !exchangeObject(peer))) {
        throw WharfException.format(
            SqlState.CONFIG_FILE_ERROR,
            "node %s does not see an object that node %s has written, so one of them uses a copy of the store: check --store on both",
            peer,
            transport.getAddress());
      }
      return true;
    } catch (IOException | RuntimeException e) {
      WharfException failure = WharfException.from(e);
      if (failure.getSqlState() == SqlState.DISK_FULL) {
        return false;
      }
      if (failure instanceof NodeUnreachableException refusal && refusal.isOtherWarehouse()) {
        throw WharfException.format(SqlState.CONFIG_FILE_ERROR, "%s", refusal.getMessage());
      }
      throw failure;
    }
  }

  /** Returns whether {@code peer} reads a new object. */
  private boolean exchangeObject(NodeAddress peer) throws IOException {
    String name = ObjectStores.CHECK_PREFIX + UUID.randomUUID();
    store.putIfAbsent(name, new byte[0]);
    try {
      CheckSharedStore.Reply reply =
          transport
              .call(peer, new CheckSharedStore(transport.getAddress(), processId, name))
              .join();
      recordResult(peer, reply.processId(), reply.isObjectMissing());
      return !reply.isObjectMissing();
    } finally {
      store.delete(name);
    }
  }

  private CheckSharedStore.Reply handleCheck(CheckSharedStore request) {
    String name = request.objectName();
    if (name == null) {
      return new CheckSharedStore.Reply(processId, false);
    }
    try {
      boolean isMissing = store.get(name) == null;
      if (isMissing) {
        warnOfOtherStore(request.sender());
      } else {
        cachedHistory.requireStored(store);
        recordResult(request.sender(), request.processId(), false);
      }
      return new CheckSharedStore.Reply(processId, isMissing);
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private void recordResult(NodeAddress peer, UUID peerId, boolean isObjectMissing) {
    (isObjectMissing ? refusedProcessIds : provenProcessIds).put(peer, peerId);
    if (isObjectMissing) {
      warnOfOtherStore(peer);
    }
  }

  private static void warnOfOtherStore(NodeAddress peer) {
    LOGGER.warn("node {} uses another copy of the store: check --store on both", peer);
  }
}
