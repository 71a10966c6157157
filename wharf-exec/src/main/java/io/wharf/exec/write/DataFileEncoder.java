package io.wharf.exec.write;

import io.wharf.error.Completions;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.spill.SpillFile;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.Ranges;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.InlineContent;
import io.wharf.storage.index.KeyIndexWriter;
import io.wharf.storage.parquet.ParquetWriter;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSplitter;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of one partition, in order, as data files with key indexes. Not thread-safe. */
final class DataFileEncoder implements AutoCloseable {
  /** Above the target, so that merging files up to the target gives one file. */
  private static final long MAX_FILE_BYTES = DataFile.TARGET_BYTES * 5 / 4;

  /** {@link #limitMemory} keeps one in this many bytes of the task's memory. */
  private static final int MEMORY_SHARE_RATIO = 16;

  private static final int MAX_INLINE_ROW_COUNT = 4096;

  private final TableDefinition table;
  private final List<Field> fields;
  private final DataFile.PartitionKey partition;
  private final @Nullable List<Integer> sortFieldIds;
  private final int rowsPerFile;
  private final LongPredicate inlineReservation;
  private final WriteContext context;
  private final List<Field> indexedFields;
  private final int[] indexedColumnIndexes;
  private final List<DataFile> files = new ArrayList<>();
  private @Nullable OpenFile openFile;

  /** The first bytes of the open file; null if all of it is in memory. */
  private @Nullable SpillFile spilledPrefix;

  private long unencodedRowCount;
  private int firstFileRowCount = Integer.MAX_VALUE;
  private LongConsumer encodingListener = _ -> {};

  private record OpenFile(ParquetWriter rows, KeyIndexWriter index) {}

  /** Consecutive rows, which any one thread can read once. */
  interface Part {
    void forEachBatch(Consumer<Batch> consumer);
  }

  /**
   * Creates an encoder of batches that have the table's fields, then any lineage fields: {@code
   * fields}. The files record {@code sortFieldIds} as their order.
   *
   * @param inlineReservation returns whether a file of the given size may stay in its descriptor
   */
  DataFileEncoder(
      TableDefinition table,
      List<Field> fields,
      DataFile.PartitionKey partition,
      @Nullable List<Integer> sortFieldIds,
      int rowsPerFile,
      LongPredicate inlineReservation,
      WriteContext context) {
    this.inlineReservation = inlineReservation;
    this.sortFieldIds = sortFieldIds;
    this.table = table;
    this.fields = fields;
    this.partition = partition;
    this.rowsPerFile = rowsPerFile;
    this.context = context;
    this.indexedFields = table.indexFieldIds().stream().map(table::getField).toList();
    this.indexedColumnIndexes = indexedFields.stream().mapToInt(fields::indexOf).toArray();
  }

  /**
   * Once {@code rowCount} rows are encoded, {@code listener} gets the bytes that are left to store.
   */
  void setEncodingListener(int rowCount, LongConsumer listener) {
    unencodedRowCount = rowCount;
    encodingListener = listener;
  }

  /** Ends the first file after {@code rowCount} rows at the latest. */
  void limitFirstFile(int rowCount) {
    firstFileRowCount = rowCount;
  }

  private int getMaxRowCount() {
    return files.isEmpty() ? Math.min(firstFileRowCount, rowsPerFile) : rowsPerFile;
  }

  /** Appends {@code rowCount} rows. If they make one file, each part is encoded by its own job. */
  void appendParts(List<Part> parts, int rowCount) {
    if (parts.size() <= 1 || openFile != null || rowCount > getMaxRowCount()) {
      parts.forEach(part -> part.forEachBatch(this::append));
      return;
    }
    List<CompletableFuture<OpenFile>> jobs =
        parts.stream()
            .map(part -> CompletableFuture.supplyAsync(() -> encodePart(part), context.executor()))
            .toList();
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(jobs.toArray(CompletableFuture<?>[]::new));
    MorselScheduler.callBlocking(() -> Completions.join(completion));
    OpenFile file = createFile();
    for (CompletableFuture<OpenFile> job : jobs) {
      file.rows().appendRowGroups(job.join().rows());
      file.index().appendAll(job.join().index());
    }
    storeFile(file);
  }

  private OpenFile encodePart(Part part) {
    OpenFile file = createFile();
    part.forEachBatch(batch -> appendRows(file, batch));
    file.rows().flush();
    return file;
  }

  private OpenFile createFile() {
    return new OpenFile(new ParquetWriter(fields), new KeyIndexWriter(indexedFields));
  }

  private void appendRows(OpenFile file, Batch batch) {
    context.task().checkCanceled();
    MorselScheduler.yieldIfPreempted();
    file.rows().append(batch);
    file.index().append(batch.selectColumns(indexedColumnIndexes));
  }

  void append(Batch batch) {
    for (int start = 0; start < batch.rowCount(); ) {
      OpenFile file = openFile != null ? openFile : createFile();
      openFile = file;
      int count = Math.min(batch.rowCount() - start, getMaxRowCount() - file.rows().getRowCount());
      Batch part = BatchSplitter.sliceBatch(batch, start, start + count);
      appendRows(file, part);
      start += count;
      if (file.rows().getRowCount() == getMaxRowCount()
          || file.rows().getFileBytes() >= MAX_FILE_BYTES) {
        storeFile(file);
      }
    }
  }

  /**
   * Accounts for the open file, and moves its encoded rows to disk if they take too much memory.
   */
  void limitMemory(MemoryReservation rowMemory, MemoryReservation indexMemory) {
    OpenFile file = openFile;
    if (file != null) {
      file.rows()
          .limitMemory(
              rowMemory,
              context.task().getMemoryPool().getLimitBytes() / MEMORY_SHARE_RATIO,
              this::spillPart);
      indexMemory.resize(file.index().getRetainedBytes());
    }
  }

  long getOpenFileBytes() {
    return openFile == null
        ? 0
        : openFile.rows().getFileBytes() + openFile.rows().getRetainedBytes();
  }

  /** Deletes the spilled bytes, after success or failure. */
  @Override
  public void close() {
    if (spilledPrefix != null) {
      spilledPrefix.close();
      spilledPrefix = null;
    }
  }

  private void spillPart(ByteBuffer part) {
    if (spilledPrefix == null) {
      spilledPrefix =
          new SpillFile(context.task()::getSpillDirectory, context.task()::getSpillQuota);
    }
    SpillFile.Block _ = spilledPrefix.appendBytes(part);
  }

  /** Stores the last file, and returns all of them in the order of their rows. */
  List<DataFile> finish() {
    if (openFile != null) {
      storeFile(openFile);
    }
    return files;
  }

  private void putFile(String name, List<ByteBuffer> lastParts) {
    if (spilledPrefix == null) {
      context.put(name, lastParts);
      return;
    }
    try (Arena arena = Arena.ofShared()) {
      context.put(
          name,
          Stream.concat(Stream.of(spilledPrefix.mapContent(arena)), lastParts.stream()).toList());
    } finally {
      close();
    }
  }

  private void storeFile(OpenFile file) {
    openFile = null;
    String name = context.createName(table, ObjectNames.Kind.PARQUET);
    ParquetWriter.WrittenFile written = file.rows().finish();
    List<ByteBuffer> indexParts = file.index().finish();
    unencodedRowCount -= written.rowCount();
    if (unencodedRowCount == 0) {
      encodingListener.accept(
          written.byteSize()
              + file.index().getRetainedBytes()
              + indexParts.stream().mapToLong(ByteBuffer::remaining).sum());
    }
    InlineContent inlineContent = null;
    if (written.rowCount() <= MAX_INLINE_ROW_COUNT
        && indexParts.isEmpty()
        && spilledPrefix == null
        && inlineReservation.test(written.byteSize())) {
      FastPath.INLINE_FILE.recordUse();
      inlineContent = new InlineContent(Ranges.concatenate(written.parts()));
    } else {
      putFile(name, written.parts());
    }
    if (!indexParts.isEmpty()) {
      context.put(ObjectNames.getIndexName(name), indexParts);
    }
    files.add(
        new DataFile(
            DataFile.createId(),
            name,
            written.rowCount(),
            written.byteSize(),
            partition.specId(),
            partition.values(),
            written.statistics(),
            indexParts.isEmpty() ? List.of() : table.indexFieldIds(),
            null,
            inlineContent,
            sortFieldIds));
  }
}
