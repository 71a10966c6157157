package io.wharf.worker;

import io.wharf.error.WharfException;
import io.wharf.exec.cache.FileBundler;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.scan.ScanService;
import io.wharf.protocol.cache.ReplicateFile;
import io.wharf.protocol.task.FileDescriptor;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Roster;
import io.wharf.rpc.ShardAssignment;
import io.wharf.rpc.Transport;
import io.wharf.schema.Field;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker's hot files warm on their other holders: the second copy, and the new holders
 * after the roster has changed. Coordinators move a shard once its old holders report this done.
 * Small files are cached in bundles, which differ between nodes, so only their bytes are copied,
 * and no move waits for that. Thread-safe, but for {@link #replicateFiles}, which one thread calls.
 */
final class CacheReplicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheReplicator.class);
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A score halves in about ten minutes of rounds. */
  private static final double SCORE_DECAY = 0.9988;

  /** A file that was scanned only once is not copied. */
  private static final double MIN_HOT_SCORE = 1.01;

  /**
   * The score of a scan every 8 s. In a full cache, the copies of colder files would evict each
   * other and the columns of queries at each refresh, so they stay on the local disk.
   */
  private static final double MIN_EVICTING_SCORE = 100;

  private static final double MIN_TRACKED_SCORE = 0.1;
  private static final double MAX_CACHE_FRACTION = 0.8;
  private static final double MIN_COMPLETE_FRACTION = 0.9;

  /** A copy that no query reads would lose its place in the cache unless it is sent again. */
  private static final int REFRESH_ROUND_COUNT = 31;

  /** Once the copies are complete, only one round in this many checks them. */
  private static final int COMPLETE_ROUND_INTERVAL = 4;

  /** Further scans between two rounds are not counted. */
  private static final int MAX_SAMPLED_SCAN_COUNT = 256;

  private static final int MAX_SMALL_FILE_COUNT = 16_384;

  /** Bounds the delay that small files add to the next round. */
  private static final long MAX_SMALL_COPY_NANOS = Duration.ofSeconds(1).toNanos();

  private record Scan(long tableId, List<FileVersion> files) {}

  /** What another node has loaded. */
  private record Copy(Roster.Entry holder, Set<Field> fields, int vectorsHash) {}

  private static final class HotFile {
    final long tableId;
    final long fileId;
    double score;
    Set<Copy> copies = Set.of();

    HotFile(long tableId, long fileId) {
      this.tableId = tableId;
      this.fileId = fileId;
    }
  }

  private final Transport transport;
  private final CachedHistory history;
  private final ScanService scanService;
  private final FileDirectory fileDirectory;
  private final MorselScheduler scheduler;
  private final long maxHotBytes;
  private final Semaphore loadPermits;
  private final Queue<Scan> scans = new ArrayBlockingQueue<>(MAX_SAMPLED_SCAN_COUNT);
  private final Queue<ReplicateFile> receivedFiles = new ConcurrentLinkedQueue<>();
  private final Map<Long, HotFile> filesById = new HashMap<>();
  private final Map<Long, HotFile> smallFilesById = new HashMap<>();
  private ShardAssignment assignment = new ShardAssignment(List.of());
  private Roster previousRoster = Roster.EMPTY;
  private int roundCount;
  private volatile boolean hasHotFiles;
  private volatile Membership.Replication replication = new Membership.Replication(0, false);

  CacheReplicator(
      Transport transport,
      CacheRegistry caches,
      ScanService scanService,
      FileDirectory fileDirectory,
      MorselScheduler scheduler,
      long cacheBytes) {
    this.transport = transport;
    this.history = caches.getHistory();
    this.scanService = scanService;
    this.fileDirectory = fileDirectory;
    this.scheduler = scheduler;
    this.maxHotBytes = (long) (MAX_CACHE_FRACTION * cacheBytes);
    this.loadPermits = new Semaphore(scheduler.getSlotCount(), true);
    transport.register(ReplicateFile.class, request -> caches.callTask(() -> loadFile(request)));
  }

  void recordScan(long tableId, List<FileVersion> files) {
    scans.offer(new Scan(tableId, files));
  }

  Membership.Replication getReplication(Roster roster) {
    return hasHotFiles ? replication : new Membership.Replication(roster.version(), false);
  }

  /** Runs one round, which ends early if the roster changes. */
  void replicateFiles(Supplier<Roster> rosters) {
    roundCount++;
    updateScores();
    List<HotFile> hotFiles = listHotFiles(filesById);
    hasHotFiles = !hotFiles.isEmpty();
    Roster roster = rosters.get();
    boolean isSettled = roster.version() == previousRoster.version();
    previousRoster = roster;
    boolean isComplete = replication.equals(new Membership.Replication(roster.version(), true));
    if ((!hasHotFiles && smallFilesById.isEmpty())
        || !isSettled
        || (isComplete && roundCount % COMPLETE_ROUND_INTERVAL != 0)) {
      return;
    }
    if (!assignment.matches(roster)) {
      assignment =
          scheduler.submit(Priority.BACKGROUND, () -> new ShardAssignment(roster.workers())).join();
    }
    Map<NodeAddress, Roster.Entry> peers = new HashMap<>();
    roster.workers().forEach(entry -> peers.put(entry.address(), entry));
    peers.remove(transport.getAddress());
    if (hasHotFiles) {
      copyLargeFiles(hotFiles, roster, rosters, peers);
    }
    copySmallFiles(peers);
  }

  private static List<HotFile> listHotFiles(Map<Long, HotFile> files) {
    return files.values().stream()
        .filter(file -> file.score >= MIN_HOT_SCORE)
        .sorted(Comparator.comparingDouble(file -> -file.score))
        .toList();
  }

  /** The disk cache keeps a copy that no query reads, so these are not refreshed. */
  private void copySmallFiles(Map<NodeAddress, Roster.Entry> peers) {
    long startNanos = System.nanoTime();
    for (HotFile file : listHotFiles(smallFilesById)) {
      if (System.nanoTime() - startNanos > MAX_SMALL_COPY_NANOS) {
        return;
      }
      FileVersion version = fileDirectory.findNewestVersion(file.fileId);
      if (version != null) {
        boolean _ = copyFile(file, version, Set.of(), peers, /* refreshes= */ false);
      }
    }
  }

  private void copyLargeFiles(
      List<HotFile> hotFiles,
      Roster roster,
      Supplier<Roster> rosters,
      Map<NodeAddress, Roster.Entry> peers) {
    double replicatedScore = 0;
    long byteCount = 0;
    for (HotFile file : hotFiles) {
      if (rosters.get().version() != roster.version()) {
        return;
      }
      FileVersion version = fileDirectory.findNewestVersion(file.fileId);
      Map<Field, Long> cachedBytes =
          version == null
              ? Map.of()
              : scanService.measureCachedFields(file.tableId, version.file());
      byteCount += cachedBytes.values().stream().mapToLong(Long::longValue).sum();
      boolean refreshes = Math.floorMod(file.fileId + roundCount, REFRESH_ROUND_COUNT) == 0;
      if (version == null
          || cachedBytes.isEmpty()
          || (byteCount <= maxHotBytes
              && copyFile(file, version, cachedBytes.keySet(), peers, refreshes))) {
        replicatedScore += file.score;
      }
    }
    double totalScore = hotFiles.stream().mapToDouble(file -> file.score).sum();
    replication =
        new Membership.Replication(
            roster.version(), replicatedScore >= MIN_COMPLETE_FRACTION * totalScore);
  }

  private void updateScores() {
    for (Map<Long, HotFile> files : List.of(filesById, smallFilesById)) {
      files.values().removeIf(file -> (file.score *= SCORE_DECAY) < MIN_TRACKED_SCORE);
    }
    for (Scan scan = scans.poll(); scan != null; scan = scans.poll()) {
      for (FileVersion version : scan.files()) {
        HotFile file = version.committed() ? trackFile(scan.tableId(), version.file()) : null;
        if (file != null) {
          file.score++;
        }
      }
    }
    for (ReplicateFile sent = receivedFiles.poll(); sent != null; sent = receivedFiles.poll()) {
      HotFile file = trackFile(sent.tableId(), sent.file().toVersion().file());
      if (file != null) {
        file.score = Math.max(file.score, sent.scanScore());
      }
    }
  }

  /** Returns null for a small file that needs no store request, or that exceeds their limit. */
  private @Nullable HotFile trackFile(long tableId, DataFile file) {
    if (!FileBundler.isSmall(file)) {
      return filesById.computeIfAbsent(file.id(), id -> new HotFile(tableId, id));
    }
    if (!scanService.getCache().isRemoteFile(file)) {
      return null;
    }
    return smallFilesById.size() < MAX_SMALL_FILE_COUNT
        ? smallFilesById.computeIfAbsent(file.id(), id -> new HotFile(tableId, id))
        : smallFilesById.get(file.id());
  }

  /**
   * Returns whether another holder has the file. A holder that fails is removed from {@code peers},
   * so that it costs one timeout a round.
   */
  private boolean copyFile(
      HotFile file,
      FileVersion version,
      Set<Field> fields,
      Map<NodeAddress, Roster.Entry> peers,
      boolean refreshes) {
    Set<Copy> copies = new HashSet<>();
    for (NodeAddress address : assignment.listHolders(ShardAssignment.getShard(file.fileId))) {
      Roster.Entry holder = peers.get(address);
      if (holder == null) {
        continue;
      }
      Copy copy = new Copy(holder, fields, version.deleted().storedVectors().hashCode());
      try {
        if (refreshes || !file.copies.contains(copy)) {
          ReplicateFile request =
              new ReplicateFile(
                  file.tableId,
                  FileDescriptor.of(version),
                  List.copyOf(fields),
                  file.score,
                  history.getPosition());
          transport.call(address, request).join();
        }
        copies.add(copy);
      } catch (CompletionException e) {
        LOGGER.debug("cannot replicate file {} to {}: {}", file.fileId, address, e.getMessage());
        if (WharfException.from(e) instanceof NodeUnreachableException) {
          peers.remove(address);
        } else {
          // The file may have been collected. A new scan makes it hot again.
          file.score = 0;
        }
      }
    }
    file.copies = copies;
    return !copies.isEmpty();
  }

  private Acknowledgement loadFile(ReplicateFile request) {
    history.recordPosition(request.logPosition());
    FileVersion version = fileDirectory.addFile(request.file());
    loadPermits.acquireUninterruptibly();
    try {
      boolean mayEvict = request.scanScore() >= MIN_EVICTING_SCORE;
      CompletableFuture.runAsync(
              () -> scanService.warmFile(version, request.fields(), mayEvict),
              scheduler.createExecutor(Priority.BACKGROUND))
          .join();
    } finally {
      loadPermits.release();
    }
    receivedFiles.add(request);
    return Acknowledgement.INSTANCE;
  }
}
