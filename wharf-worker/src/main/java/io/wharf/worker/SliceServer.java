package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.Completions;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.BucketFilter;
import io.wharf.exec.scan.ScanService;
import io.wharf.exec.scan.TableScan;
import io.wharf.memory.HeapShare;
import io.wharf.memory.ManagedCache;
import io.wharf.memory.MemoryReservation;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchFiles;
import io.wharf.protocol.task.FetchSlices;
import io.wharf.protocol.task.FileList;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.FileVersion;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers {@link FetchSlices} from this node's cached columns. All workers ask for their slices of
 * a file at about the same time, so it divides the file once and keeps the pages briefly.
 * Thread-safe.
 */
final class SliceServer implements ManagedCache {
  private static final int MAX_REPLY_BYTES = 2 << 20;

  /** An estimate: a reply ends with the slice that exceeds its limit. */
  static final long BYTES_PER_REPLY = 2L * MAX_REPLY_BYTES;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Runs a job of a statement on the node's pool, and waits for it. */
  interface JobRunner {
    List<List<byte[]>> runJob(
        StatementContext statement, Function<TaskContext, List<List<byte[]>>> job);
  }

  /** Names all rows of a file if {@code deletedCount} is 0, and else one version's deleted rows. */
  private record Key(long fileId, int deletedCount, List<Field> pageFields, int bucketCount) {}

  private static final class DividedFile {
    final CompletableFuture<List<List<byte[]>>> pagesByBucket = new CompletableFuture<>();
    long byteCount;
    long accessNanos;
  }

  private final Transport transport;
  private final Clock clock;
  private final ScanService scanService;
  private final FileDirectory fileDirectory;
  private final JobRunner jobs;

  /**
   * Bounds the replies that are being built for queries. Those must succeed while operators, which
   * can spill, hold all query memory.
   */
  private final Semaphore queryPermits =
      new Semaphore(Math.clamp(HeapShare.DIVIDED_FILES.getBytes() / BYTES_PER_REPLY, 2, 16), true);

  /** In the order of access. A new file is always admitted, or each request would divide it. */
  @GuardedBy("this")
  private final LinkedHashMap<Key, DividedFile> dividedFiles = new LinkedHashMap<>(16, 0.75f, true);

  SliceServer(
      Transport transport,
      Clock clock,
      ScanService scanService,
      FileDirectory fileDirectory,
      JobRunner jobs) {
    this.transport = transport;
    this.clock = clock;
    this.scanService = scanService;
    this.fileDirectory = fileDirectory;
    this.jobs = jobs;
  }

  List<FetchSlices.Content> readSlices(FetchSlices request) {
    if (request.isLoad()) {
      return readParts(request);
    }
    queryPermits.acquireUninterruptibly();
    try {
      return readParts(request);
    } finally {
      queryPermits.release();
    }
  }

  private List<FetchSlices.Content> readParts(FetchSlices request) {
    List<FetchSlices.Content> contents = new ArrayList<>();
    long byteCount = 0;
    for (FetchSlices.Part part : request.parts()) {
      List<byte[]> rowPages = part.needsRows() ? readRows(request, part) : List.of();
      List<byte[]> deletedPages =
          part.needsDeletedPositions() ? readDeletedRows(request, part) : List.of();
      contents.add(new FetchSlices.Content(rowPages, deletedPages));
      byteCount += countBytes(rowPages) + countBytes(deletedPages);
      if (byteCount >= MAX_REPLY_BYTES) {
        break;
      }
    }
    return contents;
  }

  @Override
  public synchronized void invalidate(Invalidation invalidation) {
    if (invalidation instanceof Purge purge) {
      dividedFiles.keySet().removeIf(key -> !purge.isLiveFile().test(key.fileId()));
    }
  }

  /** Keeps only the files that are still being divided. */
  synchronized void removeDividedFiles() {
    dividedFiles.values().removeIf(file -> file.pagesByBucket.isDone());
  }

  /** A query fetches rows only after a fault or an eviction, which affect few buckets. */
  private List<byte[]> readRows(FetchSlices request, FetchSlices.Part part) {
    Key key =
        new Key(part.fileId(), 0, request.listPageFields(part.fields()), request.bucketCount());
    return request.isLoad()
        ? getPages(key, () -> divideFile(request, part, key, true)).get(request.bucket())
        : divideFile(request, part, key, false).getFirst();
  }

  private List<byte[]> readDeletedRows(FetchSlices request, FetchSlices.Part part) {
    Key key =
        new Key(
            part.fileId(),
            FileList.getCardinality(part.versionTag()),
            request.listPageFields(List.of()),
            request.bucketCount());
    return getPages(key, () -> divideFile(request, part, key, true)).get(request.bucket());
  }

  private List<List<byte[]>> getPages(Key key, Supplier<List<List<byte[]>>> loader) {
    DividedFile added = new DividedFile();
    DividedFile file = openFile(key, added);
    if (file.equals(added)) {
      try {
        file.pagesByBucket.complete(loader.get());
      } catch (RuntimeException | Error e) {
        removeFile(key, file);
        file.pagesByBucket.completeExceptionally(e);
        throw e;
      }
      recordBytes(
          file, file.pagesByBucket.join().stream().mapToLong(SliceServer::countBytes).sum());
      clock.repeat(IDLE_TIMEOUT.dividedBy(4), () -> removeIdleFiles(key));
    }
    // A failure may be particular to the other request, whose attempt may have ended.
    List<List<byte[]>> pages = file.pagesByBucket.exceptionally(_ -> List.of()).join();
    return pages.isEmpty() ? getPages(key, loader) : pages;
  }

  private synchronized DividedFile openFile(Key key, DividedFile absentFile) {
    DividedFile file = dividedFiles.computeIfAbsent(key, _ -> absentFile);
    file.accessNanos = clock.getNanos();
    return file;
  }

  private synchronized void removeFile(Key key, DividedFile file) {
    dividedFiles.remove(key, file);
  }

  private synchronized void recordBytes(DividedFile file, long byteCount) {
    file.byteCount = byteCount;
    file.accessNanos = clock.getNanos();
    long totalBytes = dividedFiles.values().stream().mapToLong(other -> other.byteCount).sum();
    for (var files = dividedFiles.values().iterator();
        files.hasNext() && totalBytes > HeapShare.DIVIDED_FILES.getBytes(); ) {
      DividedFile oldest = files.next();
      if (!oldest.equals(file) && oldest.byteCount > 0) {
        totalBytes -= oldest.byteCount;
        files.remove();
      }
    }
  }

  /** Returns whether the file of {@code key} remains. */
  private synchronized boolean removeIdleFiles(Key key) {
    long nowNanos = clock.getNanos();
    dividedFiles
        .values()
        .removeIf(
            file ->
                file.pagesByBucket.isDone()
                    && nowNanos - file.accessNanos > IDLE_TIMEOUT.toNanos());
    return dividedFiles.containsKey(key);
  }

  /** Returns the pages of each bucket if it {@code readsAllBuckets}, or else of the request's. */
  private List<List<byte[]>> divideFile(
      FetchSlices request, FetchSlices.Part part, Key key, boolean readsAllBuckets) {
    FileVersion version = resolveFile(request, part);
    PlanNode.Scan plain = ScanService.createPlainScan(key.pageFields());
    Variable keyColumn = plain.outputs().get(key.pageFields().indexOf(request.key()));
    PlanNode.Scan node =
        plain
            .withVersion(key.deletedCount() > 0 ? new ScanVersion.Deleted() : plain.version())
            .withBuckets(
                new PlanNode.ScanBuckets(
                    keyColumn,
                    new Bucketing(request.key().id(), request.bucketCount(), Map.of()),
                    /* isResidual= */ true,
                    /* isSliced= */ true));
    List<FileVersion> files =
        List.of(key.deletedCount() > 0 ? version : FileVersion.ofNewFile(version.file()));
    return jobs.runJob(
        request.statement(),
        context -> {
          TableScan scan = scanService.openScan(node, files, Map.of(), Map.of(), context);
          return writePages(
              readsAllBuckets ? scan : new BucketFilter(node, scan, List.of(request.bucket())),
              new Exchange(
                  0,
                  Exchange.Kind.BUCKET,
                  Expression.TRUE,
                  node.outputs(),
                  List.of(keyColumn),
                  List.of()),
              readsAllBuckets ? request.bucketCount() : 1,
              request.isLoad(),
              context);
        });
  }

  private static List<List<byte[]>> writePages(
      BatchSource rows, Exchange exchange, int bucketCount, boolean isLoad, TaskContext context) {
    List<List<byte[]>> pagesByBucket =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(bucketCount).toList();
    try (MemoryReservation memory = context.getMemoryPool().createReservation()) {
      BatchSink writer =
          ExchangeWriter.createDivider(
              exchange,
              bucketCount,
              (page, bucket) -> {
                if (isLoad) {
                  memory.resize(memory.getBytes() + page.length);
                }
                pagesByBucket.get(bucket).add(page);
              });
      BatchSource.Reader reader = rows.openReader();
      for (int morsel = 0; morsel < rows.getMorselCount(); morsel++) {
        reader.read(morsel, writer);
      }
      writer.finish();
    }
    return pagesByBucket;
  }

  private FileVersion resolveFile(FetchSlices request, FetchSlices.Part part) {
    NodeAddress coordinator = request.statement().coordinator();
    AttemptId attempt = new AttemptId(request.statement().statementId(), request.attemptNumber());
    FileList list =
        new FileList(
            new long[] {part.fileId()},
            new long[] {part.versionTag()},
            Map.of(),
            Map.of(),
            new long[0]);
    return fileDirectory
        .resolve(
            list,
            coordinator,
            _ ->
                Completions.join(
                    transport.call(
                        coordinator,
                        new FetchFiles(attempt, request.scanId(), new int[] {part.index()}))),
            _ -> new long[0])
        .getFirst();
  }

  static long countBytes(List<byte[]> pages) {
    return pages.stream().mapToLong(page -> page.length).sum();
  }
}
