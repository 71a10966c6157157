package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.exec.cache.DiskCache;
import io.wharf.protocol.cache.EvictCachedFiles;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.RpcNode;
import io.wharf.table.log.RemovedFiles;
import java.time.Duration;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the cache space of the files of dropped tables, and of rewritten, truncated or emptied
 * files. Caches admit by frequency, so such files would keep their successors out. It only saves
 * memory, so a node that misses the request is not asked again. Thread-safe.
 */
public final class RemovedFileEvictor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemovedFileEvictor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** An eviction visits every cache key of every node, which fewer bytes do not repay. */
  private static final long MIN_EVICTED_BYTES = 1 << 20;

  private final CommitService commits;
  private final RpcNode rpc;
  private final Membership membership;
  private final RemovedFiles removedFiles;

  private RemovedFileEvictor(CommitService commits, RpcNode rpc, Membership membership) {
    this.commits = commits;
    this.rpc = rpc;
    this.membership = membership;
    removedFiles = new RemovedFiles(commits.getLastKnownSnapshot(), MIN_EVICTED_BYTES);
  }

  public static PeriodicTask start(CommitService commits, RpcNode rpc, Membership membership) {
    RemovedFileEvictor evictor = new RemovedFileEvictor(commits, rpc, membership);
    commits.addListener(evictor.removedFiles::recordEntry);
    return PeriodicTask.start("removed file eviction", INTERVAL, evictor::runRound);
  }

  private void runRound() {
    RemovedFiles.Batch batch = removedFiles.finishRound();
    if (batch == null || !commits.isCommitter()) {
      return;
    }
    EvictCachedFiles request =
        new EvictCachedFiles(
            batch.fileIds().stream().mapToLong(Long::longValue).sorted().toArray(),
            batch.objectNames().stream().mapToLong(DiskCache::hashObjectName).sorted().toArray());
    Stream.concat(
            commits.getLastKnownSnapshot().getCoordinators().active().stream()
                .map(NodeAddress::parse),
            membership.getReachableMembers().stream().map(Membership.Member::address))
        .forEach(
            node -> {
              var _ =
                  rpc.call(node, request)
                      .exceptionally(
                          failure -> {
                            LOGGER.info(
                                "node {} did not evict removed files: {}",
                                node,
                                failure.toString());
                            return Acknowledgement.INSTANCE;
                          });
            });
  }
}
