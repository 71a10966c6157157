package io.wharf.coordinator.scheduler;

import io.wharf.exec.cache.FileBundler;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Transport;
import io.wharf.storage.FileVersion;
import io.wharf.worker.protocol.WarmFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private static final int MIN_ROWS_TO_WARM = 10_000;

  private final Transport transport;
  private final Router router;

  CacheWarmer(Transport transport, Router router) {
    this.transport = transport;
    this.router = router;
  }

  /** See {@link Scheduler#warmFiles}. */
  void warmFiles(
      long tableId,
      long changedRowCount,
      Supplier<List<FileVersion>> files,
      Duration timeout,
      Cancellation cancellation) {
    if (changedRowCount < MIN_ROWS_TO_WARM) {
      return;
    }
    List<FileVersion> changedFiles = files.get();
    List<FileVersion> largeFiles =
        changedFiles.stream().filter(version -> !FileBundler.isSmall(version.file())).toList();
    boolean warmsSmallFiles = changedFiles.size() - largeFiles.size() <= MAX_WARMED_SMALL_FILES;
    List<CompletableFuture<Acknowledgement>> replies = new ArrayList<>();
    router
        .groupByHolder(warmsSmallFiles ? changedFiles : largeFiles)
        .forEach(
            (holder, share) ->
                replies.add(
                    transport
                        .call(holder, WarmFiles.of(tableId, share))
                        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(
                            failure -> {
                              LOGGER.debug(
                                  "{} did not warm {} files: {}",
                                  holder,
                                  share.size(),
                                  failure.toString());
                              return Acknowledgement.INSTANCE;
                            })));
    replies.forEach(cancellation::await);
  }
}
