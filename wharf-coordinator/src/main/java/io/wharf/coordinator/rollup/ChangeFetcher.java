package io.wharf.coordinator.rollup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches in the background the changed rows that no write has shared, and bounds the heap of all
 * changes. A change that exceeds a budget is discarded, which only makes queries scan its
 * partition. Thread-safe.
 */
final class ChangeFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeFetcher.class);

  /** A query waits only for the fetches of its partitions, and so for few workers. */
  private static final int FILES_PER_FETCH = 32;

  private static final int ROWS_PER_FETCH = 32_768;

  /** The limits of each queue. */
  private static final int MAX_CONCURRENT_FETCHES = 4;

  private static final int MAX_QUEUED_REQUESTS = 1024;

  /** Workers probably have the columns of a partition that was used this recently in memory. */
  private static final long RECENT_USE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The budget, in files a second. So many rows count as one more file. */
  private static final int FILES_PER_SECOND = 2000;

  private static final int ROWS_PER_FILE = 256;
  private static final int BURST_SECONDS = 2;

  /** A change whose partition was last used {@code idleNanos} before its commit. */
  record Request(PartitionChange change, List<FileChange> files, long idleNanos) {}

  private record Fetched(TrackedTable table, List<PartitionChange> changes, long retainedBytes) {}

  /** Guarded by the fetcher. */
  private static final class FetchQueue {
    final ArrayDeque<Request> requests = new ArrayDeque<>();
    int runningCount;
  }

  private final RollupRuntime runtime;
  private final ChangeScanner scanner;
  private final long maxRetainedBytes;
  private final LongAdder discardedCount = new LongAdder();

  @GuardedBy("this")
  private final FetchQueue recentQueue = new FetchQueue();

  /** For the other partitions, whose reads of the store must not delay those of recent ones. */
  @GuardedBy("this")
  private final FetchQueue idleQueue = new FetchQueue();

  @GuardedBy("this")
  private final ArrayDeque<Fetched> retained = new ArrayDeque<>();

  @GuardedBy("this")
  private long retainedBytes;

  @GuardedBy("this")
  private double availableFileCount = FILES_PER_SECOND * BURST_SECONDS;

  @GuardedBy("this")
  private long refillNanos;

  ChangeFetcher(RollupRuntime runtime, long maxRetainedBytes) {
    this.runtime = runtime;
    this.scanner = new ChangeScanner(runtime);
    this.refillNanos = runtime.clock().getNanos();
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /** Queues or discards each of {@code requests}, those of recently used partitions first. */
  synchronized void submit(List<Request> requests) {
    long nowNanos = runtime.clock().getNanos();
    availableFileCount =
        Math.min(
            FILES_PER_SECOND * BURST_SECONDS,
            availableFileCount + FILES_PER_SECOND * ((nowNanos - refillNanos) / 1e9));
    refillNanos = nowNanos;
    for (Request request :
        requests.stream().sorted(Comparator.comparingLong(Request::idleNanos)).toList()) {
      double cost = request.files().size() + (double) request.change().rowCount / ROWS_PER_FILE;
      FetchQueue queue = request.idleNanos() < RECENT_USE_NANOS ? recentQueue : idleQueue;
      if (cost <= availableFileCount && queue.requests.size() < MAX_QUEUED_REQUESTS) {
        availableFileCount -= cost;
        queue.requests.addLast(request);
      } else {
        discard(request);
      }
    }
    startFetches(recentQueue);
    startFetches(idleQueue);
  }

  synchronized int getRunningCount() {
    return recentQueue.runningCount + idleQueue.runningCount;
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the number of changes that exceeded the budget, or whose fetch failed. */
  long getDiscardedCount() {
    return discardedCount.sum();
  }

  long getFetchedFileCount() {
    return scanner.getScannedFileCount();
  }

  synchronized void releaseClosedTables() {
    retained.removeIf(fetched -> fetched.table().isClosed());
    retainedBytes = retained.stream().mapToLong(Fetched::retainedBytes).sum();
  }

  @GuardedBy("this")
  private void startFetches(FetchQueue queue) {
    while (queue.runningCount < MAX_CONCURRENT_FETCHES && !queue.requests.isEmpty()) {
      TrackedTable table = queue.requests.getFirst().change().partition.table;
      List<Request> requests = new ArrayList<>();
      int fileCount = 0;
      long rowCount = 0;
      while (fileCount < FILES_PER_FETCH
          && rowCount < ROWS_PER_FETCH
          && !queue.requests.isEmpty()
          && queue.requests.getFirst().change().partition.table.equals(table)) {
        Request request = queue.requests.removeFirst();
        requests.add(request);
        fileCount += request.files().size();
        rowCount += request.change().rowCount;
      }
      queue.runningCount++;
      runtime.executor().execute(() -> fetchRows(queue, table, requests));
    }
  }

  private void fetchRows(FetchQueue queue, TrackedTable table, List<Request> requests) {
    try {
      if (!table.isClosed()) {

        List<PartitionChange.Rows> results =
            scanner.readChanges(table, Lists.mapAll(requests, Request::files), null);
        for (int index = 0; index < requests.size(); index++) {
          requests.get(index).change().rows.complete(Optional.of(results.get(index)));
        }
        retainChanges(table, Lists.mapAll(requests, Request::change));
      }
    } catch (RuntimeException e) {
      table.logFailure(LOGGER, "fetch changed rows", WharfException.from(e));
    } finally {
      requests.stream().filter(request -> !request.change().rows.isDone()).forEach(this::discard);
      synchronized (this) {
        queue.runningCount--;
        startFetches(queue);
      }
    }
  }

  /** Accounts for {@code changes} whose rows are complete, and discards the oldest if necessary. */
  synchronized void retainChanges(TrackedTable table, List<PartitionChange> changes) {
    if (table.isClosed() || changes.isEmpty()) {
      return;
    }
    Fetched fetched =
        new Fetched(
            table, changes, changes.stream().mapToLong(PartitionChange::getRetainedBytes).sum());
    retained.addLast(fetched);
    retainedBytes += fetched.retainedBytes();
    while (retainedBytes > maxRetainedBytes) {
      Fetched oldest = retained.removeFirst();
      retainedBytes -= oldest.retainedBytes();
      oldest.changes().forEach(PartitionChange::discard);
    }
  }

  private void discard(Request request) {
    request.change().discard();
    discardedCount.increment();
  }
}
