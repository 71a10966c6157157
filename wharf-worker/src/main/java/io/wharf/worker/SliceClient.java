package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import io.wharf.error.Completions;
import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.BucketSlice;
import io.wharf.exec.scan.BucketSliceScan;
import io.wharf.exec.scan.ScanService;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.memory.MemoryReservation;
import io.wharf.protocol.task.FetchSlices;
import io.wharf.protocol.task.FileList;
import io.wharf.protocol.task.LocateFiles;
import io.wharf.protocol.task.RunTask;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.FastPath;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Opens the scans of {@link BucketSlice}s, and fetches what the cache lacks from the holders of the
 * files. Thread-safe.
 *
 * <p>Invariant: a query needs no other worker. If a holder fails or is late, the next one is asked,
 * and then this node reads the file itself. A background load fails instead. A query scans each
 * fetched slice at once and drops it, so its memory does not grow with what the cache lacks.
 */
final class SliceClient {
  private static final int MAX_QUERY_FETCH_COUNT = 32;

  /** The network has no priorities, so a load keeps little in flight. */
  private static final int MAX_LOAD_FETCH_COUNT = 8;

  /** The replies in flight take at most one in this many bytes of a task's memory. */
  private static final int REPLY_MEMORY_RATIO = 4;

  private static final Duration QUERY_FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LOAD_FETCH_TIMEOUT = Duration.ofMinutes(1);
  private static final int[] NO_POSITIONS = {};

  private record Fetch(NodeAddress holder, FetchSlices request, boolean isRetry) {}

  private record RunningFetch(Fetch fetch, CompletableFuture<List<FetchSlices.Content>> reply) {}

  private final Transport transport;
  private final ScanService scanService;
  private final CacheRegistry caches;
  private final ByteBoundedCache cache;

  /** Coordinators load the same slices at about the same time. The later one finds them cached. */
  private final Map<Priority, Semaphore> loadPermits =
      Map.of(
          Priority.INTERACTIVE,
          new Semaphore(1, true),
          Priority.BACKGROUND,
          new Semaphore(1, true));

  /** The first load opens all of its connections at once, instead of a few at a time. */
  private final Set<NodeAddress> connectedHolders = ConcurrentHashMap.newKeySet();

  private volatile int loadedBucketCount;

  SliceClient(Transport transport, ScanService scanService, CacheRegistry caches) {
    this.caches = caches;
    this.transport = transport;
    this.scanService = scanService;
    this.cache = scanService.getCache().getSlices();
  }

  /** Returns the rows of the task's buckets. A load first waits until this node has all of them. */
  BucketSliceScan openScan(RunTask task, PlanNode.Scan scan, TaskContext context) {
    if (!isLoad(scan)) {
      return openSlices(task, scan, context);
    }
    Semaphore loadPermit = requireNonNull(loadPermits.get(task.statement().priority()));
    MorselScheduler.callBlocking(
        () -> {
          Completions.acquirePermits(loadPermit, 1, context::checkCanceled);
          return true;
        });
    try {
      int bucketCount = requireNonNull(scan.buckets()).bucketing().bucketCount();
      if (loadedBucketCount != bucketCount) {
        BucketSlice.retainBucketCount(cache, bucketCount);
        loadedBucketCount = bucketCount;
      }
      return openSlices(task, scan, context);
    } finally {
      loadPermit.release();
    }
  }

  /** A query reads at least the key. */
  private static boolean isLoad(PlanNode.Scan scan) {
    return scan.outputs().isEmpty();
  }

  private BucketSliceScan openSlices(RunTask task, PlanNode.Scan scan, TaskContext context) {
    TaskSlices slices = new TaskSlices(task, scan, context);
    List<BucketSlice> completeSlices = new ArrayList<>();
    Map<Integer, List<Integer>> missingIndexes = new LinkedHashMap<>();
    long sliceCount = 0;
    long fetchedCount = 0;
    for (int bucket : slices.listBuckets()) {
      for (int index = 0; index < slices.files.fileIds().length; index++) {
        BucketSlice slice = slices.findSlice(bucket, index);
        sliceCount++;
        if (slice.isComplete()) {
          completeSlices.add(slice);
        } else {
          fetchedCount += slice.needsRows() ? 1 : 0;
          missingIndexes.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(index);
        }
      }
    }
    BucketSliceScan.MissingSlices missingSlices =
        consumer ->
            missingIndexes.entrySet().stream()
                .allMatch(entry -> slices.readSlices(entry.getKey(), entry.getValue(), consumer));
    long byteCount = 0;
    if (isLoad(scan)) {
      boolean _ = missingSlices.readSlices(completeSlices::add);
      byteCount = completeSlices.stream().mapToLong(BucketSlice::getRetainedBytes).sum();
    }
    boolean _ = FastPath.BUCKET_SLICES.recordUseIf(sliceCount > 0 && !isLoad(scan));
    return new BucketSliceScan(
        scanService.openScan(scan, List.of(), Map.of(), Map.of(), context),
        completeSlices,
        isLoad(scan) || missingIndexes.isEmpty() ? null : missingSlices,
        new ScanStatistics(0, 0, 0, 0, 0, 0, sliceCount, fetchedCount, byteCount));
  }

  /** The slices of one task's scan, by bucket and by the index of their file. */
  private final class TaskSlices {
    private final RunTask task;
    private final PlanNode.Scan scan;
    private final TaskContext context;
    private final FileList files;
    private final int[][] addedPositions;
    private final List<Field> fields;
    private final Field key;
    private final int bucketCount;

    TaskSlices(RunTask task, PlanNode.Scan scan, TaskContext context) {
      this.task = task;
      this.scan = scan;
      this.context = context;
      files = requireNonNull(task.files().get(scan.getFileListId()));
      addedPositions = listAddedPositions(files);
      fields = Lists.mapAll(scan.columns(), PlanNode.ScanColumn::field);
      key = scan.getBucketKeyField();
      bucketCount = requireNonNull(scan.buckets()).bucketing().bucketCount();
    }

    List<Integer> listBuckets() {
      return task.tableBuckets().isEmpty()
          ? IntStream.range(0, bucketCount).boxed().toList()
          : task.tableBuckets();
    }

    /** Returns a slice with the parts that are cached now. */
    BucketSlice findSlice(int bucket, int index) {
      return new BucketSlice(
          cache,
          new BucketSlice.Id(files.fileIds()[index], key, bucketCount, bucket),
          fields,
          FileList.getCardinality(files.versionTags()[index]),
          addedPositions[index]);
    }

    /** See {@link BucketSliceScan.MissingSlices#readSlices}. */
    boolean readSlices(int bucket, List<Integer> indexes, Predicate<BucketSlice> consumer) {
      Map<Integer, BucketSlice> slicesByIndex = new HashMap<>();
      List<FetchSlices.Part> parts = new ArrayList<>();
      for (int index : indexes) {
        BucketSlice slice = findSlice(bucket, index);
        if (!slice.isComplete()) {
          slicesByIndex.put(index, slice);
          parts.add(
              new FetchSlices.Part(
                  index,
                  files.fileIds()[index],
                  files.versionTags()[index],
                  slice.needsRows(),
                  slice.listMissingFields(),
                  slice.needsDeletedPositions()));
        } else if (!consumer.test(slice)) {
          return false;
        }
      }
      FetchSlices request =
          new FetchSlices(
              task.statement(),
              task.attemptNumber(),
              scan.getFileListId(),
              key,
              bucketCount,
              bucket,
              isLoad(scan),
              parts);
      try (MemoryReservation replyMemory = context.getMemoryPool().createReservation()) {
        return parts.isEmpty()
            || fetchParts(
                request,
                (part, content) -> {
                  BucketSlice slice = requireNonNull(slicesByIndex.remove(part.index()));
                  addContent(request, part, content, slice);
                  return consumer.test(slice);
                },
                replyMemory,
                context);
      }
    }
  }

  private static int[][] listAddedPositions(FileList files) {
    int[][] positions = new int[files.fileIds().length][];
    Arrays.fill(positions, NO_POSITIONS);
    for (int start = 0, end; start < files.addedPositions().length; start = end) {
      end = files.findEndOfChangedFile(start);
      int[] added = new int[end - start];
      for (int offset = 0; offset < added.length; offset++) {
        added[offset] = (int) files.addedPositions()[start + offset];
      }
      positions[files.getChangedFileIndex(start)] = added;
    }
    return positions;
  }

  /**
   * Passes each part of {@code request} to {@code consumer} once, and returns false as soon as that
   * does. One fetch is always in flight, and more while {@code replyMemory} covers them.
   */
  private boolean fetchParts(
      FetchSlices request,
      BiPredicate<FetchSlices.Part, FetchSlices.Content> consumer,
      MemoryReservation replyMemory,
      TaskContext context) {
    Deque<Fetch> pending = planFetches(request, Set.of(), context);
    List<RunningFetch> running = new ArrayList<>();
    int maxRunningCount = request.isLoad() ? MAX_LOAD_FETCH_COUNT : MAX_QUERY_FETCH_COUNT;
    long maxReplyBytes = context.getMemoryPool().getLimitBytes() / REPLY_MEMORY_RATIO;
    while (!pending.isEmpty() || !running.isEmpty()) {
      while (!pending.isEmpty()
          && running.size() < maxRunningCount
          && running.size() * SliceServer.BYTES_PER_REPLY <= maxReplyBytes
          && replyMemory.tryResize(running.size() * SliceServer.BYTES_PER_REPLY)) {
        running.add(startFetch(pending.removeFirst()));
      }
      RunningFetch ended = awaitAny(running, context);
      running.remove(ended);
      Fetch fetch = ended.fetch();
      if (ended.reply().isCompletedExceptionally()
          && !request.isLoad()
          && !fetch.holder().equals(transport.getAddress())) {
        pending.addAll(
            fetch.isRetry()
                ? List.of(new Fetch(transport.getAddress(), fetch.request(), true))
                : planFetches(fetch.request(), Set.of(fetch.holder()), context));
        continue;
      }
      List<FetchSlices.Content> contents = Completions.join(ended.reply());
      List<FetchSlices.Part> parts = fetch.request().parts();
      for (int i = 0; i < contents.size(); i++) {
        if (!consumer.test(parts.get(i), contents.get(i))) {
          return false;
        }
        MorselScheduler.yieldIfPreempted();
      }
      if (contents.size() < parts.size()) {
        pending.addLast(
            new Fetch(
                fetch.holder(),
                request.withParts(parts.subList(contents.size(), parts.size())),
                fetch.isRetry()));
      }
    }
    return true;
  }

  private Deque<Fetch> planFetches(
      FetchSlices request, Set<NodeAddress> failedHolders, TaskContext context) {
    long[] fileIds = request.parts().stream().mapToLong(FetchSlices.Part::fileId).toArray();
    List<NodeAddress> holders =
        awaitReply(
            transport.call(
                request.statement().coordinator(), new LocateFiles(fileIds, failedHolders)),
            context);
    Map<NodeAddress, List<FetchSlices.Part>> partsByHolder = new LinkedHashMap<>();
    for (int i = 0; i < fileIds.length; i++) {
      partsByHolder
          .computeIfAbsent(holders.get(i), _ -> new ArrayList<>())
          .add(request.parts().get(i));
    }
    List<Fetch> fetches = new ArrayList<>();
    partsByHolder.forEach(
        (holder, parts) ->
            fetches.add(new Fetch(holder, request.withParts(parts), !failedHolders.isEmpty())));
    for (NodeAddress holder : request.isLoad() ? partsByHolder.keySet() : Set.<NodeAddress>of()) {
      if (connectedHolders.add(holder)) {
        transport.notify(holder, request.withParts(List.of()));
      }
    }
    // Each bucket starts at another holder, so that none serves all at once.
    Collections.rotate(fetches, request.bucket() * fetches.size() / request.bucketCount());
    return new ArrayDeque<>(fetches);
  }

  private RunningFetch startFetch(Fetch fetch) {
    CompletableFuture<List<FetchSlices.Content>> reply =
        transport.call(fetch.holder(), fetch.request());
    Duration timeout = fetch.request().isLoad() ? LOAD_FETCH_TIMEOUT : QUERY_FETCH_TIMEOUT;
    return new RunningFetch(
        fetch,
        fetch.holder().equals(transport.getAddress())
            ? reply
            : reply.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  private static RunningFetch awaitAny(List<RunningFetch> running, TaskContext context) {
    while (true) {
      for (RunningFetch fetch : running) {
        if (fetch.reply().isDone()) {
          return fetch;
        }
      }
      boolean _ =
          awaitReply(
              CompletableFuture.anyOf(
                      running.stream()
                          .map(RunningFetch::reply)
                          .toArray(CompletableFuture<?>[]::new))
                  .handle((_, _) -> true),
              context);
    }
  }

  private static <T> T awaitReply(CompletableFuture<T> reply, TaskContext context) {
    return MorselScheduler.callBlocking(() -> Completions.await(reply, context::checkCanceled));
  }

  private void addContent(
      FetchSlices request, FetchSlices.Part part, FetchSlices.Content content, BucketSlice slice) {
    if (part.needsRows()) {
      // Running tasks retain the slices that they have found, so a query evicts none.
      boolean fits =
          request.isLoad() || cache.hasRoomFor(SliceServer.countBytes(content.rowPages()));
      // A holder that the purge has yet to reach may have sent erased rows.
      slice.addRows(
          request.listPageFields(part.fields()),
          content.rowPages(),
          fits && !caches.precedesPurge(request.statement().startSequence()));
    }
    if (part.needsDeletedPositions()) {
      slice.addDeletedPositions(content.deletedPages());
    }
  }
}
