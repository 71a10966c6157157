package io.wharf.coordinator.erasure;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.cache.DiskCache;
import io.wharf.protocol.cache.GetOldestWrite;
import io.wharf.protocol.cache.HasMissedPurge;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.protocol.cache.RetainCachedFiles;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Request;
import io.wharf.rpc.RpcNode;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes purged rows from the nodes' memory and disks. Thread-safe. */
final class CacheEvictor {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheEvictor.class);

  private final CommitService commits;
  private final RpcNode rpc;
  private final Membership membership;

  CacheEvictor(CommitService commits, RpcNode rpc, Membership membership) {
    this.commits = commits;
    this.rpc = rpc;
    this.membership = membership;
  }

  /**
   * Evicts on every coordinator and every known worker that is not lost, or throws 58030.
   *
   * @param purgeSequences of the purges that this completes, by table id
   * @param registered the directories in the store. A worker that has left and has none there was
   *     decommissioned or forgotten, and is not asked.
   * @return the directories of those nodes. The caller lists the other registered ones as residual.
   */
  Set<LocalDirectoryId> evictOnAllNodes(
      Map<Long, Long> purgeSequences, Set<LocalDirectoryId> registered) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    Map<Long, Long> allSequences = getPurgeSequences(snapshot);
    purgeSequences.forEach((id, sequence) -> allSequences.merge(id, sequence, Math::max));
    RetainCachedFiles request = createRequest(snapshot, allSequences, purgeSequences.keySet());
    Set<NodeAddress> registeredAddresses =
        registered.stream().map(LocalDirectoryId::address).collect(Collectors.toSet());
    List<CompletableFuture<Optional<LocalDirectoryId>>> replies = new ArrayList<>();
    streamAwaitedCoordinators(snapshot, registered)
        .forEach(node -> replies.add(callWithRetries(node, request).thenApply(Optional::of)));
    for (Membership.MemberStatus status : membership.getStatuses()) {
      NodeAddress worker = status.member().address();
      if (registeredAddresses.contains(worker)) {
        replies.add(evictUnlessLost(worker, request));
      } else if (status.reachable() && !status.member().draining()) {
        replies.add(callWithRetries(worker, request).thenApply(Optional::of));
      }
    }
    return awaitReplies(replies).stream().flatMap(Optional::stream).collect(Collectors.toSet());
  }

  private CompletableFuture<Optional<LocalDirectoryId>> evictUnlessLost(
      NodeAddress worker, RetainCachedFiles request) {
    return callWithRetries(worker, request)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure -> {
              if (membership.isReachable(worker)) {
                return CompletableFuture.failedFuture(failure);
              }
              LOGGER.warn("worker {} misses a purge: {}", worker, failure.toString());
              return CompletableFuture.completedFuture(Optional.empty());
            });
  }

  /** Evicts on those of {@code nodes} that are in the cluster, and returns their directories. */
  Set<LocalDirectoryId> evictOnPresentNodes(List<NodeAddress> nodes) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    List<NodeAddress> presentNodes =
        nodes.stream()
            .filter(
                node ->
                    membership.isReachable(node)
                        || snapshot.getCoordinators().active().contains(node.toString()))
            .toList();
    if (presentNodes.isEmpty()) {
      return Set.of();
    }
    Map<Long, Long> purgeSequences = getPurgeSequences(snapshot);
    RetainCachedFiles request = createRequest(snapshot, purgeSequences, purgeSequences.keySet());
    return awaitReplies(presentNodes.stream().map(node -> callWithRetries(node, request)).toList());
  }

  /** Returns the lowest answer of the coordinators to {@link GetOldestWrite}, or throws 58030. */
  long findOldestWrite(Collection<LocalDirectoryId> registered) {
    return awaitReplies(
            streamAwaitedCoordinators(commits.getLastKnownSnapshot(), registered)
                .map(node -> callWithRetries(node, new GetOldestWrite()))
                .toList())
        .stream()
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** A silent coordinator without a {@code registered} directory was forgotten. */
  private Stream<NodeAddress> streamAwaitedCoordinators(
      Snapshot snapshot, Collection<LocalDirectoryId> registered) {
    Set<NodeAddress> awaited = new HashSet<>(commits.listResponsiveCoordinators());
    registered.forEach(directory -> awaited.add(directory.address()));
    return streamCoordinators(snapshot).filter(awaited::contains);
  }

  private static Stream<NodeAddress> streamCoordinators(Snapshot snapshot) {
    return snapshot.getCoordinators().active().stream().map(NodeAddress::parse);
  }

  /** Evicts on the nodes that were unknown at a purge, or have restarted since. */
  void evictOnReturnedNodes() {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    Map<Long, Long> purgeSequences = getPurgeSequences(snapshot);
    if (purgeSequences.isEmpty()) {
      return;
    }
    HasMissedPurge question = new HasMissedPurge(purgeSequences);
    Map<NodeAddress, CompletableFuture<Boolean>> answers =
        Stream.concat(
                streamCoordinators(snapshot),
                membership.getReachableMembers().stream().map(Membership.Member::address))
            .distinct()
            // Without retries, so that a node that is down does not delay the others.
            .collect(Collectors.toMap(node -> node, node -> callOnce(node, question)));
    answers
        .values()
        .removeIf(
            answer ->
                !answer
                    .exceptionally(
                        failure -> {
                          LOGGER.debug("a node did not report its purges: {}", failure.toString());
                          return false;
                        })
                    .join());
    if (!answers.isEmpty()) {
      RetainCachedFiles request =
          createRequest(commits.getFreshSnapshot(), purgeSequences, purgeSequences.keySet());
      awaitReplies(answers.keySet().stream().map(node -> callWithRetries(node, request)).toList());
    }
  }

  /** Returns the sequence of each table's last completed purge. */
  private static Map<Long, Long> getPurgeSequences(Snapshot snapshot) {
    Map<Long, Long> sequences = new HashMap<>();
    snapshot
        .getErasures()
        .forEach(
            (tableId, batches) ->
                batches.stream()
                    .filter(batch -> batch.state() == ErasureBatch.State.PURGED)
                    .forEach(batch -> sequences.merge(tableId, batch.purgeSequence(), Math::max)));
    return sequences;
  }

  private static RetainCachedFiles createRequest(
      Snapshot snapshot, Map<Long, Long> purgeSequences, Set<Long> purgedTableIds) {
    LongStream.Builder objectHashes = LongStream.builder();
    snapshot
        .getTables()
        .forEach(
            table ->
                ObjectReferences.visitTable(
                    table, name -> objectHashes.add(DiskCache.hashObjectName(name))));
    return new RetainCachedFiles(
        snapshot.getSequence(),
        snapshot.getTables().stream()
            .flatMap(table -> table.getFiles().stream())
            .mapToLong(version -> version.file().id())
            .sorted()
            .toArray(),
        objectHashes.build().sorted().toArray(),
        snapshot.getTables().stream()
            .map(TableState::getDefinition)
            .filter(table -> TableKind.of(table) == TableKind.USER)
            .mapToLong(TableDefinition::id)
            .filter(id -> !purgedTableIds.contains(id))
            .sorted()
            .toArray(),
        purgeSequences);
  }

  private <R> CompletableFuture<R> callOnce(NodeAddress node, Request<R> request) {
    return rpc.call(node, request).orTimeout(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** The requests are idempotent, so a node that is paused or restarting can be asked again. */
  private <R> CompletableFuture<R> callWithRetries(NodeAddress node, Request<R> request) {
    return callWithRetries(
        node, request, MAX_ATTEMPT_COUNT, System.nanoTime() + RESTART_TIMEOUT.toNanos());
  }

  /** Until {@code deadlineNanos}, an attempt on a restarting node does not count. */
  private <R> CompletableFuture<R> callWithRetries(
      NodeAddress node, Request<R> request, int attemptCount, long deadlineNanos) {
    return callOnce(node, request)
        .exceptionallyComposeAsync(
            failure -> {
              boolean isRestarting = mayBeRestarting(node, WharfException.from(failure));
              return (isRestarting ? System.nanoTime() - deadlineNanos < 0 : attemptCount > 1)
                  ? callWithRetries(
                      node, request, attemptCount - (isRestarting ? 0 : 1), deadlineNanos)
                  : CompletableFuture.failedFuture(failure);
            },
            RETRY_EXECUTOR);
  }

  /** A worker drains before a planned restart. Any unreachable coordinator may be restarting. */
  private boolean mayBeRestarting(NodeAddress node, WharfException failure) {
    return failure.getSqlState() == SqlState.CANNOT_CONNECT_NOW
        || (failure instanceof NodeUnreachableException
            && membership.getStatuses().stream()
                .map(Membership.MemberStatus::member)
                .noneMatch(worker -> worker.address().equals(node) && !worker.draining()));
  }

  private static <R> Set<R> awaitReplies(List<CompletableFuture<R>> replies) {
    try {
      CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)).join();
      return replies.stream().map(CompletableFuture::join).collect(Collectors.toSet());

    } catch (CompletionException e) {
      throw new WharfException(
          SqlState.IO_ERROR,
          "the purge is incomplete, because a node did not empty its caches: " + e.getCause(),
          e);
    }
  }
}
