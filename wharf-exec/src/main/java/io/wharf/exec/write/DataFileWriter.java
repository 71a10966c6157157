package io.wharf.exec.write;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.DataFile;
import io.wharf.table.HeapSizes;
import io.wharf.table.format.FileCodec;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's new rows to data files. Thread-safe.
 *
 * <p>All threads append to one buffer per partition, so a partition gets one file unless it reaches
 * {@code target_file_rows} or memory runs short. Then the thread that noticed writes a file, which
 * slows the input down. It prefers a partition that no thread is appending to: input that is
 * clustered by partition streams through in bounded memory, still with one file for each. Small
 * partitions that still receive rows are spilled instead.
 */
public final class DataFileWriter implements AutoCloseable {
  /**
   * Above this many buffered bytes, large idle partitions are written without waiting for the end.
   */
  private static final long STREAMING_THRESHOLD_BYTES = 256L << 20;

  private static final int MIN_IDLE_FILE_ROWS = 1 << 16;

  /** Cores that the last files leave idle encode row groups of at least this many rows. */
  private static final int MIN_PARALLEL_PART_ROWS = 1 << 15;

  /** More than the CPU slots, since a file that is being put occupies none. */
  private static final int MAX_CONCURRENT_FILES = 64;

  /** When memory is short, one in this many partitions is written, so that their PUTs overlap. */
  private static final int PARTITIONS_PER_FLUSHED_ONE = 8;

  /** A partition is spilled up to one in this many bytes of the largest file. */
  private static final int SPILLED_FILE_RATIO = 8;

  /** The partitions that the tasks of one statement may write together. */
  private static final int MAX_STATEMENT_PARTITION_COUNT = 200_000;

  /** One task may write this many, however many tasks there are. */
  private static final int MIN_TASK_PARTITION_LIMIT = 20_000;

  /**
   * Beyond that, a partition needs this much of the pool, so that its empty buffers force no write.
   */
  private static final int PARTITION_BYTES_PER_FIELD = 1024;

  /** Rows may be skewed, so a task's share of the file metadata is at least that of so many. */
  private static final int MAX_METADATA_SHARE_COUNT = 4;

  private static final int DESCRIPTOR_BYTES = 400;
  private static final int DESCRIPTOR_BYTES_PER_FIELD = 150;

  private final TableDefinition table;
  private final List<Variable> partitionVariables;
  private final List<Variable> inputs;
  private final WriteContext context;
  private final List<Field> fields;
  private final int[] columnIndexes;
  private final RowBuffer.Layout layout;
  private final int targetRowCount;
  private final boolean writesUpdatedRows;
  private final Map<List<Value>, Partition> partitions = new ConcurrentHashMap<>();
  private final List<Sink> sinks = new CopyOnWriteArrayList<>();
  private final AtomicInteger nextSinkIndex = new AtomicInteger();
  private final Queue<DataFile> files = new ConcurrentLinkedQueue<>();
  private final WriterMemory memory;
  private final WriterSpiller spiller;

  private final AtomicLong receivedRowCount = new AtomicLong();
  private final long maxPartitionCount;
  private final long maxMetadataBytes;
  private final AtomicLong inlineAllowance;
  private final AtomicLong metadataBytes = new AtomicLong();

  /** Rows that have left their partition's buffer. */
  private record PendingFile(DataFile.PartitionKey partition, RowBuffer rows, long bytes) {}

  /**
   * Creates a writer of batches whose columns are {@code inputs}.
   *
   * @param maxStatementMetadataBytes the most heap bytes of the whole statement's file descriptors
   * @param maxStatementInlineBytes the most bytes of the whole statement's inline files
   */
  public DataFileWriter(
      Fragment.ToDataFiles destination,
      List<Variable> inputs,
      WriteContext context,
      long maxStatementMetadataBytes,
      long maxStatementInlineBytes) {
    this.table = destination.table();
    this.partitionVariables = destination.columns().partitionValues();
    this.inputs = inputs;
    this.context = context;
    this.fields = new ArrayList<>(table.fields());
    List<Variable> stored = new ArrayList<>(destination.columns().values());
    Variable rowId = destination.columns().rowId();
    this.writesUpdatedRows = rowId != null;
    if (rowId != null) {
      fields.add(Field.ROW_ID.withUniqueName(fields));
      stored.add(rowId);
    }
    this.columnIndexes = stored.stream().mapToInt(inputs::indexOf).toArray();
    this.layout = new RowBuffer.Layout(table, fields);
    this.targetRowCount = table.getProperty(TableProperty.TARGET_FILE_ROWS);
    this.maxPartitionCount =
        Math.max(
            MIN_TASK_PARTITION_LIMIT,
            Math.min(
                MAX_STATEMENT_PARTITION_COUNT / context.task().getTaskCount(),
                context.task().getMemoryPool().getLimitBytes()
                    / PARTITION_BYTES_PER_FIELD
                    / (fields.size() + 1)));
    this.maxMetadataBytes =
        maxStatementMetadataBytes
            / Math.min(context.task().getTaskCount(), MAX_METADATA_SHARE_COUNT);
    this.inlineAllowance = new AtomicLong(maxStatementInlineBytes / context.task().getTaskCount());
    this.memory = new WriterMemory(context.task().getMemoryPool());
    this.spiller = new WriterSpiller(context.task());
  }

  /** Returns a sink for one thread. */
  public BatchSink createSink() {
    Sink sink = new Sink();
    sinks.add(sink);
    return sink;
  }

  /**
   * Writes the remaining rows and returns all files. Called once, after every sink has finished.
   */
  public CompletableFuture<List<DataFile>> finish() {
    List<PendingFile> detached = new ArrayList<>();
    partitions.values().forEach(partition -> partition.detachRows(detached));
    return writeConcurrently(detached).thenApply(_ -> List.copyOf(files));
  }

  private CompletableFuture<Void> writeConcurrently(List<PendingFile> detached) {
    mergeSmallBuckets(detached);
    detached.sort(Comparator.comparingLong(PendingFile::bytes).reversed());
    Queue<PendingFile> remaining = new ConcurrentLinkedQueue<>(detached);
    int coresPerFile = Runtime.getRuntime().availableProcessors() / Math.max(1, detached.size());
    CompletableFuture<?>[] jobs =
        new CompletableFuture<?>[Math.min(detached.size(), MAX_CONCURRENT_FILES)];
    Arrays.setAll(
        jobs,
        _ ->
            CompletableFuture.runAsync(
                () -> writeQueuedFiles(remaining, coresPerFile), context.executor()));
    return CompletableFuture.allOf(jobs);
  }

  /** Releases the writer's memory, after success or failure. */
  @Override
  public void close() {
    memory.close();
    spiller.close();
  }

  private void writeQueuedFiles(Queue<PendingFile> queue, int coresPerFile) {
    try {
      for (PendingFile file = queue.poll(); file != null; file = queue.poll()) {
        writeFile(file, coresPerFile);
      }
    } finally {
      // After a failure, the other jobs stop too.
      queue.clear();
    }
  }

  private void writeFile(PendingFile file) {
    writeFile(file, 1);
  }

  private void writeFile(PendingFile file, int coreCount) {
    int partCount =
        Math.max(1, Math.min(coreCount, file.rows().getRowCount() / MIN_PARALLEL_PART_ROWS));
    long spilledBytes = file.rows().getSpilledBytes();
    boolean isInOrder = spilledBytes == 0 && file.rows().prepareWrite();
    try (WriterMemory.Write write = memory.startWrite(file.bytes(), spilledBytes, isInOrder);
        DataFileEncoder encoder =
            new DataFileEncoder(
                table,
                fields,
                file.partition(),
                table.sortFieldIds(),
                targetRowCount,
                this::tryReserveInlineBytes,
                context)) {
      memory.reserveDescriptor(
          DESCRIPTOR_BYTES + (long) DESCRIPTOR_BYTES_PER_FIELD * fields.size());
      if (isInOrder) {
        encoder.setEncodingListener(file.rows().getRowCount(), write::retainOnly);
      }
      // The rows that a MERGE inserts usually have far higher keys than those that it updates. A
      // file with both would have bounds that exclude no lookup.
      if (writesUpdatedRows) {
        file.rows().countRowsBeforeKeyGap().ifPresent(encoder::limitFirstFile);
      }
      int[] _ = file.rows().writeSorted(encoder, partCount);
      addFiles(encoder.finish().stream().map(FileCodec::compactFile).toList());
    }
  }

  private boolean tryReserveInlineBytes(long byteCount) {
    return inlineAllowance.getAndUpdate(free -> free >= byteCount ? free - byteCount : free)
        >= byteCount;
  }

  private void addFiles(List<DataFile> written) {
    if (metadataBytes.addAndGet(HeapSizes.estimateDescriptors(written)) > maxMetadataBytes) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one task writes files of table \"%s\" with more than %d bytes of metadata, which the coordinator's heap allows: write fewer and larger files, or enlarge the heap",
          table.name(),
          maxMetadataBytes);
    }
    files.addAll(written);
  }

  private void limitMemory(RowBuffer.Producer producer) {
    while (true) {
      boolean reserved = memory.tryReserve();
      if (reserved && memory.getBufferedBytes() < STREAMING_THRESHOLD_BYTES) {
        return;
      }
      context.task().checkCanceled();
      if (writeLargestPartition(
          partition -> partition.rowCount >= MIN_IDLE_FILE_ROWS && isIdle(partition))) {
        continue;
      }
      if (reserved
          || (!memory.awaitWrite() && !memory.tryReserve() && !flushLargestPartitions(producer))) {
        return;
      }
    }
  }

  /**
   * Frees the memory of a share of the partitions, so that many small ones cost few searches. Those
   * that have received none of the latest rows are probably complete, and are written. If they hold
   * little, the largest ones are spilled or written. Returns false if none has rows.
   */
  private boolean flushLargestPartitions(RowBuffer.Producer producer) {
    List<Map.Entry<Partition, Long>> sizes =
        partitions.values().stream()
            .filter(partition -> partition.rowCount > 0)
            .map(partition -> Map.entry(partition, partition.accountedBytes))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    long shareRowCount =
        sizes.stream().mapToLong(entry -> entry.getKey().rowCount).sum()
            / PARTITIONS_PER_FLUSHED_ONE;
    long maxStaleRowCount = receivedRowCount.get() - Math.max(shareRowCount, 2 * Batch.MAX_ROWS);
    List<Partition> stale =
        sizes.stream()
            .map(Map.Entry::getKey)
            .filter(partition -> partition.lastReceivedRowCount < maxStaleRowCount)
            .toList();
    List<PendingFile> detached = new ArrayList<>();
    if (stale.stream().mapToLong(partition -> partition.rowCount).sum() > shareRowCount) {
      stale.forEach(partition -> partition.detachRows(detached));
    } else {
      sizes
          .subList(0, Math.ceilDiv(sizes.size(), PARTITIONS_PER_FLUSHED_ONE))
          .forEach(entry -> entry.getKey().spillOrDetachRows(entry.getValue(), producer, detached));
    }
    var _ = MorselScheduler.callBlocking(writeConcurrently(detached)::join);
    return !sizes.isEmpty();
  }

  private boolean isSmallBucket(PendingFile file) {
    return table.partitionSpecs().findBucketField() != null
        && !FastPath.BUCKETED_FILE.recordUseIf(
            file.rows().getRowCount() >= Bucketing.getMinFileRowCount(table));
  }

  /**
   * Replaces the small {@code files} that differ only in their buckets by one without buckets,
   * which maintenance divides once it has enough rows.
   */
  private void mergeSmallBuckets(List<PendingFile> files) {
    PartitionSpecs specs = table.partitionSpecs();
    Map<List<Value>, List<PendingFile>> smallFiles =
        files.stream()
            .filter(this::isSmallBucket)
            .collect(
                Collectors.groupingBy(file -> specs.removeBucketValues(file.partition().values())));
    files.removeIf(this::isSmallBucket);
    RowBuffer.Producer producer = new RowBuffer.Producer(layout, Integer.MAX_VALUE);
    smallFiles.forEach(
        (values, buckets) -> {
          if (buckets.size() == 1
              || buckets.stream().mapToLong(bucket -> bucket.rows().getSpilledBytes()).sum()
                  > memory.getMaxFileBytes()) {
            files.addAll(buckets);
            return;
          }
          RowBuffer rows = new RowBuffer(layout);
          buckets.forEach(bucket -> rows.appendBuffer(bucket.rows(), producer));
          files.add(
              new PendingFile(
                  new DataFile.PartitionKey(specs.getUnbucketedId(), values),
                  rows,
                  buckets.stream().mapToLong(PendingFile::bytes).sum()));
        });
  }

  private void requireFewPartitions() {
    if (partitions.size() > maxPartitionCount) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one task writes more than %d partitions of table \"%s\": partition by a coarser value, or write fewer partitions in each statement",
          maxPartitionCount,
          table.name());
    }
  }

  private boolean isIdle(Partition partition) {
    return sinks.stream().noneMatch(sink -> sink.activePartitions.contains(partition));
  }

  /** Returns false if no partition is {@code eligible}. */
  private boolean writeLargestPartition(Predicate<Partition> eligible) {
    List<PendingFile> detached = new ArrayList<>();
    Optional<Partition> largest =
        partitions.values().stream()
            .filter(eligible)
            .max(Comparator.comparingInt(partition -> partition.rowCount));
    largest.ifPresent(partition -> partition.detachRows(detached));
    detached.forEach(this::writeFile);
    return largest.isPresent();
  }

  private void requireNotNull(Batch rows) {
    for (int i = 0; i < fields.size(); i++) {
      boolean[] nulls = rows.getColumn(i).nulls();
      for (int row = 0;
          nulls != null && !fields.get(i).nullable() && row < rows.rowCount();
          row++) {
        if (nulls[row]) {
          throw WharfException.format(
              SqlState.NOT_NULL_VIOLATION,
              "null value in column \"%s\" of relation \"%s\" violates not-null constraint",
              fields.get(i).name(),
              table.name());
        }
      }
    }
  }

  /**
   * The buffered rows of one partition. Methods add the files that are ready to {@code detached}.
   */
  private final class Partition {
    private final List<Value> values;
    private @Nullable RowBuffer buffer;
    private volatile long accountedBytes;
    private volatile int rowCount;

    /** The value of {@code receivedRowCount} at the latest append. */
    private volatile long lastReceivedRowCount;

    Partition(List<Value> values) {
      this.values = values;
    }

    /** Returns false, and appends nothing, if the file is full or the chunk would fill it. */
    synchronized boolean tryAppendChunk(RowBuffer.Chunk chunk, RowBuffer.Producer producer) {
      if (chunk.rowCount() >= targetRowCount - rowCount
          || accountedBytes >= memory.getMaxFileBytes()) {
        return false;
      }
      getBuffer().appendChunk(chunk, producer);
      updateCounts();
      return true;
    }

    synchronized void appendSelected(
        Batch batch,
        int[] rows,
        int offset,
        int count,
        RowBuffer.Producer producer,
        List<PendingFile> detached) {
      for (int appendedCount = 0; appendedCount < count; ) {
        int partCount = Math.min(count - appendedCount, targetRowCount - rowCount);
        getBuffer().appendSelected(batch, rows, offset + appendedCount, partCount, producer);
        appendedCount += partCount;
        updateCounts();
        if (rowCount == targetRowCount || accountedBytes >= memory.getMaxFileBytes()) {
          detachRows(detached);
        }
      }
    }

    /** Does nothing if another thread has freed some of {@code expectedBytes} meanwhile. */
    synchronized void spillOrDetachRows(
        long expectedBytes, RowBuffer.Producer producer, List<PendingFile> detached) {
      if (accountedBytes < expectedBytes) {
        return;
      }
      RowBuffer rows = buffer;
      if (rows != null
          && rowCount < MIN_IDLE_FILE_ROWS
          && accountedBytes + rows.getSpilledBytes() < memory.getMaxFileBytes() / SPILLED_FILE_RATIO
          && rows.trySpill(spiller, producer)) {
        updateCounts();
      } else {
        detachRows(detached);
      }
    }

    synchronized void detachRows(List<PendingFile> detached) {
      if (buffer != null) {
        detached.add(
            new PendingFile(
                new DataFile.PartitionKey(table.partitionSpecs().currentId(), values),
                buffer,
                accountedBytes));
        buffer = null;
        accountedBytes = 0;
        rowCount = 0;
      }
    }

    private RowBuffer getBuffer() {
      buffer = buffer == null ? new RowBuffer(layout) : buffer;
      return buffer;
    }

    private void updateCounts() {
      long bytes = getBuffer().getRetainedBytes();
      memory.addBufferedBytes(bytes - accountedBytes);
      accountedBytes = bytes;
      rowCount = getBuffer().getRowCount();
    }
  }

  private final class Sink implements BatchSink {
    private final PartitionSplitter splitter = new PartitionSplitter(partitionVariables, inputs);
    private final RowBuffer.Producer producer =
        new RowBuffer.Producer(layout, nextSinkIndex.getAndIncrement());

    /** The partitions of the latest batch. */
    private volatile Set<Partition> activePartitions = Set.of();

    @Override
    public boolean accept(Batch batch) {
      Batch stored = batch.selectColumns(columnIndexes);
      requireNotNull(stored);
      Set<Partition> batchPartitions = new HashSet<>();
      List<PendingFile> fullFiles = new ArrayList<>();
      receivedRowCount.addAndGet(batch.rowCount());
      splitter.split(
          batch,
          (values, rows, offset, count) -> {
            Partition partition = partitions.computeIfAbsent(values, Partition::new);
            partition.lastReceivedRowCount = receivedRowCount.get();
            batchPartitions.add(partition);
            boolean wholeChunk = count == batch.rowCount() && count >= RowBuffer.MIN_CHUNK_ROWS;
            if (!(wholeChunk && partition.tryAppendChunk(producer.encode(stored), producer))) {
              partition.appendSelected(stored, rows, offset, count, producer, fullFiles);
            }
          });
      requireFewPartitions();
      activePartitions = batchPartitions;
      fullFiles.forEach(DataFileWriter.this::writeFile);
      limitMemory(producer);
      return true;
    }

    @Override
    public void finish() {
      activePartitions = Set.of();
    }
  }
}
