package io.wharf.exec.write;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.RowSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.KeyGap;
import io.wharf.storage.parquet.ParquetWriter;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that wait for one data file, as compact chunks. Not thread-safe.
 *
 * <p>Each chunk holds its sort keys separately, so rows that arrived in order are written without
 * ever being decoded all at once.
 */
final class RowBuffer {
  /** The memory that {@link #writeSorted} may need, as a multiple of the retained bytes. */
  static final int WRITE_MEMORY_FACTOR = 4;

  /** Fewer rows than this are staged until they fill a chunk. */
  static final int MIN_CHUNK_ROWS = 512;

  /** One job encodes this many rows and the rest of a chunk, which fit one row group. */
  private static final int MAX_PART_ROWS = ParquetWriter.ROW_GROUP_ROWS - 2 * Batch.MAX_ROWS;

  private static final int OBJECT_BYTES_PER_COLUMN = 256;

  /** Encoded rows; those of one {@code producerIndex} are written consecutively. */
  record Chunk(int producerIndex, int rowCount, byte[] rows, byte[] sortKeys) {}

  private record SpilledChunk(
      int producerIndex, int rowCount, WriterSpiller.Block rows, WriterSpiller.Block sortKeys) {}

  /** The columns of buffered rows, and their order in a file. */
  static final class Layout {
    private final List<Type> types;
    private final int[] sortColumnIndexes;
    private final List<SortColumn> sortKeys = new ArrayList<>();

    Layout(TableDefinition table, List<Field> fields) {
      types = fields.stream().map(Field::type).toList();
      sortColumnIndexes =
          table.sortFieldIds().stream().map(table::getField).mapToInt(fields::indexOf).toArray();
      for (int columnIndex : sortColumnIndexes) {
        sortKeys.add(SortColumn.ascending(sortKeys.size(), types.get(columnIndex)));
      }
    }
  }

  /** Encodes chunks on one thread. */
  static final class Producer {
    private final Layout layout;
    private final int index;
    private final BatchCodec codec = BatchCodec.createKeepingDictionaries();

    Producer(Layout layout, int index) {
      this.layout = layout;
      this.index = index;
    }

    Chunk encode(Batch batch) {
      return new Chunk(
          index,
          batch.rowCount(),
          codec.encode(batch),
          codec.encode(batch.selectColumns(layout.sortColumnIndexes)));
    }
  }

  private final Layout layout;
  private final List<Chunk> chunks = new ArrayList<>();

  /** They precede {@code chunks}. */
  private final List<SpilledChunk> spilledChunks = new ArrayList<>();

  private BatchBuilder stagedRows;
  private int spilledRowCount;
  private long spilledBytes;
  private int chunkRowCount;
  private long chunkBytes;

  /** Whether {@link #prepareWrite} has found that the rows need no sort. */
  private boolean isInOrder;

  RowBuffer(Layout layout) {
    this.layout = layout;
    this.stagedRows = new BatchBuilder(layout.types);
  }

  int getRowCount() {
    return spilledRowCount + chunkRowCount + stagedRows.getRowCount();
  }

  /** Returns what {@link #prepareWrite} adds to {@link #getRetainedBytes}. */
  long getSpilledBytes() {
    return spilledBytes;
  }

  /** Moves the rows in memory to disk. Returns false if there is none, or the spiller refuses. */
  boolean trySpill(WriterSpiller spiller, Producer producer) {
    encodeStagedRows(producer);
    if (chunks.isEmpty()) {
      return false;
    }
    Iterator<WriterSpiller.Block> blocks =
        spiller
            .trySpill(
                chunks.stream()
                    .flatMap(chunk -> Stream.of(chunk.rows(), chunk.sortKeys()))
                    .toList())
            .iterator();
    if (!blocks.hasNext()) {
      return false;
    }
    for (Chunk chunk : chunks) {
      spilledChunks.add(
          new SpilledChunk(chunk.producerIndex(), chunk.rowCount(), blocks.next(), blocks.next()));
    }
    spilledBytes += estimateChunkBytes();
    spilledRowCount += chunkRowCount;
    chunks.clear();
    chunkRowCount = 0;
    chunkBytes = 0;
    stagedRows = new BatchBuilder(layout.types);
    return true;
  }

  private void restoreChunks() {
    if (spilledChunks.isEmpty()) {
      return;
    }
    List<Chunk> laterChunks = List.copyOf(chunks);
    chunks.clear();
    for (SpilledChunk chunk : spilledChunks) {
      MorselScheduler.yieldIfPreempted();
      addChunk(
          new Chunk(
              chunk.producerIndex(),
              chunk.rowCount(),
              chunk.rows().takeBytes(),
              chunk.sortKeys().takeBytes()));
    }
    chunks.addAll(laterChunks);
    spilledChunks.clear();
    spilledRowCount = 0;
    spilledBytes = 0;
  }

  /** Returns an estimate that counts at least what sorting needs for each row. */
  long getRetainedBytes() {
    return estimateChunkBytes()
        + stagedRows.getRetainedBytes()
        + (long) OBJECT_BYTES_PER_COLUMN * (layout.types.size() + 1 + spilledChunks.size());
  }

  private long estimateChunkBytes() {
    return Math.max(
        chunkBytes,
        (long) chunkRowCount
            * (RowSorter.SCRATCH_BYTES_PER_ROW + Long.BYTES * layout.types.size())
            / 2);
  }

  void appendChunk(Chunk chunk, Producer producer) {
    encodeStagedRows(producer);
    addChunk(chunk);
  }

  /** Takes the rows of {@code other}, which has the same layout and is then unusable. */
  void appendBuffer(RowBuffer other, Producer producer) {
    other.encodeStagedRows(producer);
    other.chunks.forEach(this::addChunk);
    spilledChunks.addAll(other.spilledChunks);
    spilledRowCount += other.spilledRowCount;
    spilledBytes += other.spilledBytes;
  }

  void appendSelected(Batch batch, int[] rows, int offset, int count, Producer producer) {
    stagedRows.appendSelected(batch, rows, offset, count);
    if (stagedRows.getRowCount() >= MIN_CHUNK_ROWS
        || stagedRows.getStringBytes() >= Batch.MAX_STRING_BYTES / 2) {
      encodeStagedRows(producer);
    }
  }

  /**
   * Ends the input, and returns whether the rows are in the layout's order. They are then freed as
   * they are encoded, instead of all being decoded.
   */
  boolean prepareWrite() {
    restoreChunks();
    encodeStagedRows(new Producer(layout, Integer.MAX_VALUE));
    chunks.sort(Comparator.comparingInt(Chunk::producerIndex));
    isInOrder = isInOrder || layout.sortKeys.isEmpty() || areKeysAscending();
    return isInOrder;
  }

  /** Ends the input, and returns the number of rows below a wide gap in the first sort key. */
  OptionalInt countRowsBeforeKeyGap() {
    if (layout.sortKeys.isEmpty()
        || layout.sortKeys.getFirst().type().getPhysicalType() != PhysicalType.LONG) {
      return OptionalInt.empty();
    }
    boolean _ = prepareWrite();
    LongSummaryStatistics all = new LongSummaryStatistics();
    if (!tryVisitKeys(all)) {
      return OptionalInt.empty();
    }
    KeyGap gap = new KeyGap(all.getMin(), all.getMax());
    boolean _ = tryVisitKeys(key -> gap.addRows(key, key, 1));
    return gap.isWide() ? OptionalInt.of((int) gap.getLowerRowCount()) : OptionalInt.empty();
  }

  /** Passes the values of the first sort key to {@code consumer}, or returns false at a NULL. */
  private boolean tryVisitKeys(LongConsumer consumer) {
    BatchCodec codec = new BatchCodec();
    for (Chunk chunk : chunks) {
      LongColumn keys = (LongColumn) codec.decodeTransient(chunk.sortKeys()).getColumn(0);
      boolean[] nulls = keys.nulls();
      for (int row = 0; row < chunk.rowCount(); row++) {
        if (nulls != null && nulls[row]) {
          return false;
        }
        consumer.accept(keys.values()[row]);
      }
    }
    return true;
  }

  private boolean areKeysAscending() {
    RowComparator comparator = new RowComparator(layout.sortKeys);
    Batch previous = null;
    for (Chunk chunk : chunks) {
      MorselScheduler.yieldIfPreempted();
      Batch keys = BatchCodec.decode(chunk.sortKeys());
      if (previous != null && comparator.compare(previous, previous.rowCount() - 1, keys, 0) > 0) {
        return false;
      }
      for (int row = 1; row < keys.rowCount(); row++) {
        if (comparator.compare(keys, row - 1, keys, row) > 0) {
          return false;
        }
      }
      previous = keys.rowCount() > 0 ? keys : previous;
    }
    return true;
  }

  /**
   * Passes the rows to {@code encoder} in the layout's order, and discards them.
   *
   * @param minPartCount the row groups to encode in parallel, at least 1
   * @return for each written row, its index among the rows as they were appended by one producer;
   *     null if the order did not change
   */
  int @Nullable [] writeSorted(DataFileEncoder encoder, int minPartCount) {
    int[] order = prepareWrite() ? null : computeOrder();
    int partRowCount =
        Math.ceilDiv(
            chunkRowCount, Math.max(minPartCount, Math.ceilDiv(chunkRowCount, MAX_PART_ROWS)));
    encoder.appendParts(
        order == null ? divideChunks(partRowCount) : divideOrder(order, partRowCount),
        chunkRowCount);
    return order;
  }

  private List<DataFileEncoder.Part> divideChunks(int partRowCount) {
    List<DataFileEncoder.Part> parts = new ArrayList<>();
    for (int index = 0; index < chunks.size(); ) {
      List<Chunk> partChunks = new ArrayList<>();
      for (int rowCount = 0; rowCount < partRowCount && index < chunks.size(); index++) {
        partChunks.add(chunks.get(index));
        rowCount += chunks.get(index).rowCount();
      }
      parts.add(consumer -> drainChunks(partChunks, consumer));
    }
    chunks.clear();
    return parts;
  }

  private List<DataFileEncoder.Part> divideOrder(int[] order, int partRowCount) {
    BatchBuilder builder = new BatchBuilder(layout.types);
    drainChunks(chunks, builder::append);
    Batch rows = builder.getView();
    List<DataFileEncoder.Part> parts = new ArrayList<>();
    for (int first = 0; first < order.length; first += partRowCount) {
      int partStart = first;
      int partEnd = first + Math.min(partRowCount, order.length - first);
      parts.add(
          consumer -> {
            Gatherer[] gatherers = Gatherer.createArray(layout.types.size());
            for (int start = partStart; start < partEnd; start += Batch.MAX_ROWS) {
              int count = Math.min(Batch.MAX_ROWS, partEnd - start);
              consumer.accept(Gatherer.gatherBatch(gatherers, rows, order, start, count));
            }
          });
    }
    return parts;
  }

  private int[] computeOrder() {
    BatchBuilder keys = new BatchBuilder(layout.sortKeys.stream().map(SortColumn::type).toList());
    chunks.forEach(chunk -> keys.append(BatchCodec.decode(chunk.sortKeys())));
    return RowSorter.sort(keys.getView(), layout.sortKeys);
  }

  private static void drainChunks(List<Chunk> chunks, Consumer<Batch> consumer) {
    BatchCodec codec = new BatchCodec();
    Collections.reverse(chunks);
    while (!chunks.isEmpty()) {
      MorselScheduler.yieldIfPreempted();
      consumer.accept(codec.decodeTransient(chunks.removeLast().rows()));
    }
  }

  private void encodeStagedRows(Producer producer) {
    if (stagedRows.getRowCount() > 0) {
      addChunk(producer.encode(stagedRows.getView()));
      stagedRows.reset();
    }
  }

  private void addChunk(Chunk chunk) {
    chunks.add(chunk);
    chunkRowCount = Math.addExact(chunkRowCount, chunk.rowCount());
    chunkBytes += chunk.rows().length + chunk.sortKeys().length;
  }
}
