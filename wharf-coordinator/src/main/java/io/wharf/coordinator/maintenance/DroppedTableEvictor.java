package io.wharf.coordinator.maintenance;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.exec.cache.DiskCache;
import io.wharf.protocol.cache.EvictCachedFiles;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.RpcNode;
import io.wharf.storage.file.DataFile;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the cache space of dropped tables. It only saves memory, so a node that misses the request
 * is not asked again. Thread-safe.
 */
public final class DroppedTableEvictor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DroppedTableEvictor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** An eviction visits every cache key of every node, which smaller tables do not repay. */
  private static final long MIN_EVICTED_BYTES = 1 << 20;

  private final CommitService commits;
  private final RpcNode rpc;
  private final Membership membership;
  private final Queue<TableState> droppedTables = new ConcurrentLinkedQueue<>();

  @GuardedBy("this")
  private Snapshot previous;

  private DroppedTableEvictor(CommitService commits, RpcNode rpc, Membership membership) {
    this.commits = commits;
    this.rpc = rpc;
    this.membership = membership;
    previous = commits.getLastKnownSnapshot();
  }

  public static PeriodicTask start(CommitService commits, RpcNode rpc, Membership membership) {
    DroppedTableEvictor evictor = new DroppedTableEvictor(commits, rpc, membership);
    commits.addListener(evictor::recordEntry);
    return PeriodicTask.start("dropped table eviction", INTERVAL, evictor::evictDroppedTables);
  }

  private synchronized void recordEntry(AppliedEntry entry) {
    for (CommitRecord commit : entry.commits()) {
      for (Change change : commit.changes()) {
        if (change instanceof Change.DropTable(long tableId)) {
          Optional.ofNullable(previous.findTable(tableId)).ifPresent(droppedTables::add);
        }
      }
    }
    previous = entry.snapshot();
  }

  private void evictDroppedTables() {
    List<DataFile> files = new ArrayList<>();
    LongStream.Builder objectHashes = LongStream.builder();
    for (TableState table = droppedTables.poll(); table != null; table = droppedTables.poll()) {
      table.getFiles().forEach(version -> files.add(version.file()));
      ObjectReferences.visitTable(table, name -> objectHashes.add(DiskCache.hashObjectName(name)));
    }
    if (files.stream().mapToLong(DataFile::byteSize).sum() < MIN_EVICTED_BYTES
        || !commits.isCommitter()) {
      return;
    }
    EvictCachedFiles request =
        new EvictCachedFiles(
            files.stream().mapToLong(DataFile::id).sorted().toArray(),
            objectHashes.build().sorted().toArray());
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
                                "node {} did not evict dropped tables: {}",
                                node,
                                failure.toString());
                            return Acknowledgement.INSTANCE;
                          });
            });
  }
}
