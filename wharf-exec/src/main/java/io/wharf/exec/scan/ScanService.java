package io.wharf.exec.scan;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.StoreReader;
import io.wharf.exec.cache.TinyFile;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.schema.Field;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ByteRange;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.roaringbitmap.RoaringBitmap;

/** A node's access to table data, through its caches. Thread-safe. */
public final class ScanService {

  private static final int MAX_FILES_WARMED_BY_FIELD = 4;

  /** A job that waits for the store keeps a thread and its buffers. */
  private static final int MAX_WARMING_JOB_COUNT = 32;

  private final DataCache cache;
  private final LoadingCache<Long, HotFields> hotFieldsByTableId =
      Caffeine.newBuilder()
          .expireAfterAccess(HotFields.RETENTION)
          .executor(Runnable::run)
          .build(_ -> new HotFields());

  /** Creates the service, whose caches together retain at most about {@code cacheBytes}. */
  public ScanService(StoreReader store, long cacheBytes) {
    this.cache = new DataCache(store, cacheBytes);
  }

  /**
   * Returns the rows of {@code files} that {@code scan} selects. The call reads no data file.
   *
   * @param rowRanges by file id, for the files that are read only in part
   * @param keySets by filter id; a key filter without an entry is not applied
   */
  public TableScan openScan(
      PlanNode.Scan scan,
      List<FileVersion> files,
      Map<Long, RowRange> rowRanges,
      Map<Integer, KeySet> keySets,
      TaskContext context) {
    cache.recordScan();
    return new TableScan(
        cache,
        scan,
        files,
        rowRanges,
        keySets,
        context,
        true,
        hotFieldsByTableId.get(scan.tableId()));
  }

  /**
   * Passes {@code fields} of the live rows of {@code file} to {@code sink} in order, and caches no
   * column.
   */
  public void readFile(FileVersion file, List<Field> fields, TaskContext context, BatchSink sink) {
    PlanNode.Scan node = createPlainScan(fields);
    TableScan scan =
        new TableScan(
            cache,
            node,
            List.of(file),
            Map.of(),
            Map.of(),
            context,
            false,
            hotFieldsByTableId.get(node.tableId()));
    BatchSource.Reader reader = scan.openReader();
    int morselIndex = 0;
    while (morselIndex < scan.getMorselCount() && reader.read(morselIndex, sink)) {
      morselIndex++;
    }
  }

  /** Returns a scan of {@code fields} without a filter. */
  public static PlanNode.Scan createPlainScan(List<Field> fields) {
    List<PlanNode.ScanColumn> columns = new ArrayList<>();
    for (Field field : fields) {
      columns.add(
          new PlanNode.ScanColumn(new Variable(columns.size(), field.name(), field.type()), field));
    }
    List<Variable> outputs = columns.stream().map(PlanNode.ScanColumn::variable).toList();
    return new PlanNode.Scan(
        0,
        0,
        "",
        PlanNode.Scan.CURRENT_VERSION,
        columns,
        Expression.TRUE,
        List.of(),
        false,
        outputs,
        /* buckets= */ null);
  }

  /**
   * Returns for each field about the bytes of its largest chunk and of that one's decoded pages.
   */
  public long[] estimateDecoderBytes(DataFile file, List<Field> fields) {
    CachedFile footer = cache.readFile(file, cache.openUncached(file, new LongAdder()));
    long[] byteCounts = new long[fields.size()];
    for (CachedFile.Segment segment : footer.segments()) {
      for (int index = 0; index < byteCounts.length; index++) {
        ColumnChunk chunk = footer.findChunk(segment, fields.get(index));
        if (chunk != null) {
          long decodedBytes = chunk.getStringBytes() + 2L * Long.BYTES * segment.rowCount();
          byteCounts[index] =
              Math.max(byteCounts[index], chunk.getCompressedBytes() + decodedBytes);
        }
      }
    }
    return byteCounts;
  }

  /** Returns a new bitmap of the positions of {@code deleted}. */
  public RoaringBitmap readDeletedPositions(DeletionVector deleted) {
    RoaringBitmap positions = new RoaringBitmap();
    cache.getDeletedPositions(deleted, new LongAdder()).forEach(positions::or);
    return positions;
  }

  /** Returns the fields of a table that recent scans on this node read from the cache. */
  public List<Field> getHotFields(long tableId) {
    return hotFieldsByTableId.get(tableId).listFields();
  }

  /**
   * Loads the footers, key indexes, deleted rows and {@code fields} of {@code files}, in a bounded
   * number of jobs, or in one for each field if the files are few. Uncommitted files also enter the
   * disk cache whole.
   *
   * @param jobLimit the number of jobs that may take another file, which may fall. At 0, one job
   *     continues if there are {@code fields}, and otherwise the remaining files are skipped
   */
  public CompletableFuture<Void> warm(
      List<FileVersion> files, List<Field> fields, Executor executor, IntSupplier jobLimit) {
    if (files.stream().allMatch(version -> version.deleted().storedVectors().isEmpty())) {
      return warmFiles(files, fields, executor, jobLimit);
    }
    return CompletableFuture.runAsync(() -> cache.loadVectors(files, new LongAdder()), executor)
        .thenCompose(_ -> warmFiles(files, fields, executor, jobLimit));
  }

  private CompletableFuture<Void> warmFiles(
      List<FileVersion> files, List<Field> fields, Executor executor, IntSupplier jobLimit) {
    List<CompletableFuture<Void>> jobs = new ArrayList<>();
    if (files.size() > MAX_FILES_WARMED_BY_FIELD || fields.isEmpty()) {
      Queue<FileVersion> queue = new ConcurrentLinkedQueue<>(files);
      while (jobs.size() < Math.min(files.size(), MAX_WARMING_JOB_COUNT)) {
        int jobIndex = jobs.size();
        BooleanSupplier mayContinue =
            () -> jobIndex < Math.max(jobLimit.getAsInt(), fields.isEmpty() ? 0 : 1);
        jobs.add(
            CompletableFuture.runAsync(
                () -> warmQueuedFiles(queue, fields, mayContinue), executor));
      }
    } else {
      for (FileVersion version : files) {
        CompletableFuture<Void> copy =
            CompletableFuture.runAsync(() -> copyNewFile(version, fields), executor);
        for (Field field : fields) {
          jobs.add(copy.thenRunAsync(() -> warmFile(version, List.of(field), true), executor));
        }
      }
    }
    return CompletableFuture.allOf(jobs.toArray(CompletableFuture<?>[]::new));
  }

  private void warmQueuedFiles(
      Queue<FileVersion> queue, List<Field> fields, BooleanSupplier mayContinue) {
    while (mayContinue.getAsBoolean()) {
      FileVersion version = queue.poll();
      if (version == null) {
        return;
      }
      MorselScheduler.yieldIfPreempted();
      copyNewFile(version, fields);
      warmFile(version, fields, true);
    }
  }

  private void copyNewFile(FileVersion version, List<Field> hotFields) {
    if (version.firstRowId() == FileVersion.UNASSIGNED) {
      cache.copyToDisk(version.file(), !hotFields.isEmpty());
    }
  }

  /** Returns the bytes of each hot field of a table of which a part of {@code file} is cached. */
  public Map<Field, Long> measureCachedFields(long tableId, DataFile file) {
    Map<Field, Long> byteCounts = new HashMap<>();
    for (Field field : getHotFields(tableId)) {
      long byteCount = cache.measureColumn(file, field);
      if (byteCount > 0) {
        byteCounts.put(field, byteCount);
      }
    }
    return byteCounts;
  }

  public DataCache getCache() {
    return cache;
  }

  public long getCachedBytes() {
    return cache.getRetainedBytes();
  }

  /**
   * Loads the footer, key index, deleted rows and {@code fields} of one file.
   *
   * @param mayEvict false to put the fields only on the local disk while memory is full
   */
  public void warmFile(FileVersion version, List<Field> fields, boolean mayEvict) {
    DataFile file = version.file();
    LongAdder storeBytes = new LongAdder();
    List<RoaringBitmap> _ = cache.getDeletedPositions(version.deleted(), storeBytes);
    // A change to a file that is in the table already affects only its deleted rows.
    if (version.firstRowId() != FileVersion.UNASSIGNED && !version.committed()) {
      return;
    }
    if (TinyFile.isTiny(file) && cache.getTinyFile(file, storeBytes).isDecoded()) {
      return;
    }
    if (!file.indexedFieldIds().isEmpty()) {
      RangeReader _ = cache.loadIndex(file, storeBytes);
    }
    CachedFile cachedFile = cache.getFile(file, storeBytes);
    RangeReader input = cache.openFile(file, storeBytes);
    ScanWorkspace workspace = ScanWorkspace.acquire();
    for (CachedFile.Segment segment : cachedFile.segments()) {
      for (Field field : fields) {
        ColumnChunk chunk = cachedFile.findChunk(segment, field);
        if (chunk == null || chunk.getStatistics().isConstantLong()) {
          continue;
        }
        MorselScheduler.yieldIfPreempted();
        if (!mayEvict && cache.isFull()) {
          copyChunkToDisk(input, chunk);
        } else {
          PackedColumn _ =
              cache.getColumn(
                  DataCache.ColumnKey.of(file.id(), segment.firstPosition(), field),
                  () -> workspace.getDecoders().decodeSegment(input, segment, chunk, field));
        }
      }
    }
    workspace.release();
  }

  private static void copyChunkToDisk(RangeReader input, ColumnChunk chunk) {
    try {
      for (ByteRange range : chunk.listRanges()) {
        // The miss of a prefetch also starts a copy of the whole file, with any larger ranges.
        if (input.needsNetwork(range.startOffset(), range.endOffset())) {
          int length = (int) Math.min(range.getLength(), ChunkPrefetch.MAX_BYTES);
          input.prefetch(range.startOffset(), length);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
