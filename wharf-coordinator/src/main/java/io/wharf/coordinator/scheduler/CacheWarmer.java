package io.wharf.coordinator.scheduler;

import io.wharf.error.WharfException;
import io.wharf.exec.cache.FileBundler;
import io.wharf.protocol.cache.WarmFiles;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Transport;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the files of a change into their holders' caches before it commits. Thread-safe. */
final class CacheWarmer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheWarmer.class);

  /** More small files than this are scanned in bundles, which do not use their cached columns. */
  private static final int MAX_WARMED_SMALL_FILES = 1024;

  /**
   * A change of so many rows waits only for the workers that own its files. The second replicas
   * load them afterward, while the views' deltas are merged and the commit is validated.
   */
  private static final long MIN_BULK_ROW_COUNT = 1_000_000;

  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long TIMEOUT_NANOS_PER_ROW = 250;

  private final Transport transport;
  private final NodeSelector nodes;
  private final Clock clock;
  private final boolean isStoreRemote;

  CacheWarmer(Transport transport, NodeSelector nodes, Clock clock, boolean isStoreRemote) {
    this.isStoreRemote = isStoreRemote;
    this.transport = transport;
    this.nodes = nodes;
    this.clock = clock;
  }

  /** See {@link Scheduler#warmFiles}. */
  void warmFiles(
      long tableId,
      long changedRowCount,
      Supplier<List<FileVersion>> files,
      Cancellation cancellation) {
    if (FastPath.CACHE_WARMING.tryUse(changedRowCount)) {
      loadFiles(
          tableId,
          changedRowCount,
          files.get(),
          changedRowCount < MIN_BULK_ROW_COUNT,
          cancellation);
    }
  }

  /** See {@link Scheduler#prefetchFiles}. */
  void prefetchFiles(long tableId, long changedRowCount, List<DataFile> files) {
    if (isStoreRemote && !FastPath.CACHE_WARMING.admits(changedRowCount)) {
      var _ =
          sendFiles(
              tableId,
              nodes
                  .getRouter()
                  .groupByHolder(
                      files.stream()
                          .filter(file -> file.inlineContent() == null)
                          .map(FileVersion::ofNewFile)
                          .toList()),
              MIN_TIMEOUT_NANOS);
    }
  }

  /** See {@link Scheduler#warmReplacements}. */
  void warmReplacements(
      long tableId, long rowCount, List<FileVersion> files, Cancellation cancellation) {
    if (FastPath.CACHE_WARMING.tryUse(rowCount) || isStoreRemote) {
      loadFiles(tableId, rowCount, files, true, cancellation);
    }
  }

  private Map<NodeAddress, CompletableFuture<Acknowledgement>> sendFiles(
      long tableId, Map<NodeAddress, List<FileVersion>> filesByHolder, long timeoutNanos) {
    Map<NodeAddress, CompletableFuture<Acknowledgement>> replies = new LinkedHashMap<>();
    filesByHolder.forEach(
        (holder, assignment) ->
            replies.put(
                holder, transport.call(holder, WarmFiles.of(tableId, assignment, timeoutNanos))));
    return replies;
  }

  private void loadFiles(
      long tableId,
      long changedRowCount,
      List<FileVersion> changedFiles,
      boolean awaitsSecondReplicas,
      Cancellation cancellation) {
    List<FileVersion> largeFiles =
        changedFiles.stream()
            .filter(
                version ->
                    !FileBundler.isSmall(version.file())
                        || !version.deleted().storedVectors().isEmpty())
            .toList();
    boolean warmsSmallFiles = changedFiles.size() - largeFiles.size() <= MAX_WARMED_SMALL_FILES;
    long startNanos = clock.getNanos();
    long timeoutNanos =
        Math.min(MAX_TIMEOUT_NANOS, MIN_TIMEOUT_NANOS + TIMEOUT_NANOS_PER_ROW * changedRowCount);
    List<FileVersion> files = warmsSmallFiles ? changedFiles : largeFiles;
    Router router = nodes.getRouter();
    Map<NodeAddress, CompletableFuture<Acknowledgement>> replies =
        sendFiles(
            tableId,
            awaitsSecondReplicas ? router.groupByHolder(files) : router.groupByOwner(files),
            timeoutNanos);
    replies.forEach(
        (holder, reply) -> {
          try {
            cancellation.await(
                reply,
                () -> {
                  if (!nodes.isReachable(holder) || clock.getNanos() - startNanos > timeoutNanos) {
                    throw new NodeUnreachableException(holder, "no reply in time", false);
                  }
                });
          } catch (WharfException e) {
            cancellation.throwIfRequested();
            LOGGER.info("{} did not warm its files of a change: {}", holder, e.getMessage());
            if (clock.getNanos() - startNanos > timeoutNanos) {
              replies.values().forEach(other -> other.complete(Acknowledgement.INSTANCE));
            }
          }
        });
    long remainingNanos = timeoutNanos - (clock.getNanos() - startNanos);
    if (!awaitsSecondReplicas && remainingNanos > 0) {
      var _ = sendFiles(tableId, router.groupBySecondReplica(files), remainingNanos);
    }
  }
}
