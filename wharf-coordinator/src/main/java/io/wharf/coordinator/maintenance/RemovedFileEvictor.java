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
import io.wharf.storage.file.FileVersion;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the cache space of the files of dropped tables, and of rewritten or truncated files. Caches
 * admit by frequency, so such files would keep their successors out. It only saves memory, so a
 * node that misses the request is not asked again. Thread-safe.
 */
public final class RemovedFileEvictor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemovedFileEvictor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** An eviction visits every cache key of every node, which smaller tables do not repay. */
  private static final long MIN_EVICTED_BYTES = 1 << 20;

  /**
   * Statements on earlier snapshots may still read a replaced file, for one to two such periods.
   */
  private static final int REPLACED_FILE_ROUND_COUNT = 5;

  private final CommitService commits;
  private final RpcNode rpc;
  private final Membership membership;
  private final Queue<TableState> droppedTables = new ConcurrentLinkedQueue<>();

  private final Queue<TableState> replacedFiles = new ConcurrentLinkedQueue<>();

  /** Only the periodic task uses these. */
  private List<TableState> agingFiles = List.of();

  private long roundCount;

  @GuardedBy("this")
  private Snapshot previous;

  private RemovedFileEvictor(CommitService commits, RpcNode rpc, Membership membership) {
    this.commits = commits;
    this.rpc = rpc;
    this.membership = membership;
    previous = commits.getLastKnownSnapshot();
  }

  public static PeriodicTask start(CommitService commits, RpcNode rpc, Membership membership) {
    RemovedFileEvictor evictor = new RemovedFileEvictor(commits, rpc, membership);
    commits.addListener(evictor::recordEntry);
    return PeriodicTask.start("removed file eviction", INTERVAL, evictor::runRound);
  }

  private synchronized void recordEntry(AppliedEntry entry) {
    for (CommitRecord commit : entry.commits()) {
      for (Change change : commit.changes()) {
        if (change instanceof Change.TableChange tableChange) {
          Optional.ofNullable(previous.findTable(tableChange.tableId()))
              .ifPresent(table -> recordChange(tableChange, table));
        }
      }
    }
    previous = entry.snapshot();
  }

  private void recordChange(Change.TableChange change, TableState table) {
    if (change instanceof Change.DropTable) {
      droppedTables.add(table);
    } else if (change instanceof Change.Truncate) {
      replacedFiles.add(table);
    } else if (change instanceof Change.Rewrite rewrite) {
      replacedFiles.add(
          table.selectDataFiles(
              rewrite.inputFileIds().stream()
                  .map(table::findFile)
                  .filter(Objects::nonNull)
                  .map(FileVersion::file)
                  .toList()));
    }
  }

  private void runRound() {
    List<TableState> removed = takeAll(droppedTables);
    if (++roundCount % REPLACED_FILE_ROUND_COUNT == 0) {
      removed.addAll(agingFiles);
      agingFiles = takeAll(replacedFiles);
    }
    evictFiles(removed);
  }

  private static List<TableState> takeAll(Queue<TableState> queue) {
    List<TableState> tables = new ArrayList<>();
    for (TableState table = queue.poll(); table != null; table = queue.poll()) {
      tables.add(table);
    }
    return tables;
  }

  private void evictFiles(List<TableState> removed) {
    List<DataFile> files = new ArrayList<>();
    LongStream.Builder objectHashes = LongStream.builder();
    for (TableState table : removed) {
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
                                "node {} did not evict removed files: {}",
                                node,
                                failure.toString());
                            return Acknowledgement.INSTANCE;
                          });
            });
  }
}
