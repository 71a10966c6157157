package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.parquet.ColumnWriter.WrittenChunk;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSplitter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * Encodes batches as one Parquet file, whose pages and row groups are bounded in rows and in bytes.
 * Not thread-safe.
 *
 * <p>Invariant: the pages of all columns start at the same rows, so the rows that one column's page
 * index selects are whole pages of every other column.
 */
public final class ParquetWriter {
  static final int PAGE_ROWS = (int) FastPath.PAGE_BREAK.getDefaultThreshold();
  public static final int ROW_GROUP_ROWS = (int) FastPath.ROW_GROUP_BREAK.getDefaultThreshold();

  /** Pages end early once a column has buffered this much. */
  private static final int MAX_PAGE_BYTES = 4 * 1024 * 1024;

  /** A row group ends early once its encoded pages take this much. */
  private static final long MAX_ROW_GROUP_BYTES = 128L << 20;

  /**
   * It also ends after this many pages that ended early, so that its average row width guides
   * readers.
   */
  private static final int MAX_WIDE_PAGES_PER_GROUP = 8;

  /** The most rows between checks of the buffered size. */
  private static final int SLICE_ROWS = 1024;

  private static final int PARQUET_VERSION = 2;
  private static final String CREATED_BY = "wharf version 0.1.0";
  private static final ColumnOrder TYPE_ORDER = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());

  private final int maxPageRowCount = (int) FastPath.PAGE_BREAK.getThreshold();
  private final int maxGroupRowCount = (int) FastPath.ROW_GROUP_BREAK.getThreshold();
  private final PageEncoder encoder;
  private final FileOutput file = new FileOutput();
  private final List<FieldWriter> columns = new ArrayList<>();
  private final List<ColumnWriter> leaves = new ArrayList<>();
  private final List<WrittenChunk> chunks = new ArrayList<>();
  private final FileMetaData metadata = new FileMetaData().setRow_groups(new ArrayList<>());
  private int rowCount;
  private int groupRowCount;
  private int pageRowCount;
  private int widePageCount;

  /**
   * A finished file, with statistics for each field.
   *
   * @param parts its bytes, without those that {@link #limitMemory} has output
   */
  public record WrittenFile(
      List<ByteBuffer> parts, long byteSize, int rowCount, List<ColumnStatistics> statistics) {}

  /** Creates a writer for batches that have one column for each of {@code fields}. */
  public ParquetWriter(List<Field> fields) {
    this(fields, ColumnFormat::of, new PageEncoder(/* usesPlainStrings= */ false));
  }

  private ParquetWriter(
      List<Field> fields, Function<Type, ColumnFormat> formatSelector, PageEncoder encoder) {
    this.encoder = encoder;
    for (Field field : fields) {
      columns.add(
          field.type().isNested()
              ? new NestedWriter(field, formatSelector, encoder)
              : new ColumnWriter(
                  field,
                  List.of(field.name()),
                  Levels.ROOT.addOptional(field.nullable()),
                  formatSelector.apply(field.type()),
                  encoder));
      leaves.addAll(columns.getLast().listLeaves());
    }
    ByteOutput magic = encoder.startPage();
    magic.writeInt(ParquetFooter.MAGIC);
    file.append(magic.toArray());
  }

  /**
   * Creates a writer for a file that other engines read, and that belongs to no table. Its footer
   * has {@code warehouseId}, by which ADD FILES recognizes it.
   */
  public static ParquetWriter createForExport(List<Field> fields, UUID warehouseId) {
    // The vectorized reader of Spark 3.5 fails on some pages in DELTA_LENGTH_BYTE_ARRAY.
    ParquetWriter writer =
        new ParquetWriter(
            fields, ColumnFormat::ofExport, new PageEncoder(/* usesPlainStrings= */ true));
    writer.metadata.addToKey_value_metadata(
        new KeyValue(ParquetIdentity.EXPORTER_KEY).setValue(warehouseId.toString()));
    return writer;
  }

  /** Appends any number of rows. A NULL in a field that is not nullable fails with 23502. */
  public void append(Batch batch) {
    rowCount = Math.addExact(rowCount, batch.rowCount());
    for (int start = 0; start < batch.rowCount(); ) {
      int capacity = Math.min(maxPageRowCount - pageRowCount, maxGroupRowCount - groupRowCount);
      int end = Math.min(start + Math.min(capacity, SLICE_ROWS), batch.rowCount());
      int count = BatchSplitter.findSliceEnd(batch, start, end) - start;
      boolean isPageWide = false;
      for (int i = 0; i < columns.size(); i++) {
        columns.get(i).append(batch.getColumn(i), start, count);
        isPageWide |= columns.get(i).getBufferedBytes() >= MAX_PAGE_BYTES;
      }
      start += count;
      pageRowCount += count;
      groupRowCount += count;
      if (isPageWide || FastPath.PAGE_BREAK.recordUseIf(count == capacity)) {
        finishPages();
        widePageCount += isPageWide ? 1 : 0;
        if (FastPath.ROW_GROUP_BREAK.recordUseIf(groupRowCount == maxGroupRowCount)
            || widePageCount == MAX_WIDE_PAGES_PER_GROUP
            || getRowGroupBytes() >= MAX_ROW_GROUP_BYTES) {
          finishRowGroup();
        }
      }
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the finished row groups. */
  public long getFileBytes() {
    return file.getSize();
  }

  public long getRetainedBytes() {
    long bytes = file.getRetainedBytes() + encoder.getRetainedBytes();
    for (ColumnWriter column : leaves) {
      bytes += column.getRetainedBytes();
    }
    return bytes;
  }

  /** Returns the size of the encoded pages that {@link #flush} would move to the file. */
  public long getRowGroupBytes() {
    long bytes = 0;
    for (ColumnWriter column : leaves) {
      bytes += column.getPageBytes();
    }
    return bytes;
  }

  /**
   * Resizes {@code memory} to the retained bytes. If they exceed {@code maxBytes} or are refused,
   * it first moves the encoded rows to {@code output}. The page buffers remain, and are used even
   * if they are refused.
   */
  public void limitMemory(MemoryReservation memory, long maxBytes, Consumer<ByteBuffer> output) {
    if (getRetainedBytes() <= maxBytes && memory.tryResize(getRetainedBytes())) {
      return;
    }
    file.takeParts().forEach(output);
    if (!memory.tryResize(getRetainedBytes()) || getRowGroupBytes() > maxBytes) {
      if (getRowGroupBytes() >= MAX_PAGE_BYTES) {
        flush();
        file.takeParts().forEach(output);
      }
      boolean _ = memory.tryResize(getRetainedBytes());
    }
  }

  /** Encodes the buffered rows, and ends their row group. */
  public void flush() {
    if (pageRowCount > 0) {
      finishPages();
    }
    if (groupRowCount > 0) {
      finishRowGroup();
    }
  }

  /**
   * Appends the row groups of {@code other}, which has the same fields and cannot be used
   * afterward. So several threads can encode one file.
   */
  public void appendRowGroups(ParquetWriter other) {
    flush();
    other.flush();
    long distance = file.getSize() - Integer.BYTES;
    List<ByteBuffer> otherParts = other.file.takeParts();
    // The first part is the magic number.
    file.appendAll(otherParts.subList(1, otherParts.size()));
    other.chunks.forEach(chunk -> chunk.move(distance));
    chunks.addAll(other.chunks);
    for (var group : requireNonNull(other.metadata.getRow_groups())) {
      metadata.addToRow_groups(group.setFile_offset(group.getFile_offset() + distance));
    }
    for (int i = 0; i < columns.size() && other.rowCount > 0; i++) {
      columns.get(i).addStatistics(other.columns.get(i).getStatistics());
    }
    rowCount = Math.addExact(rowCount, other.rowCount);
  }

  /** Completes the file. The writer cannot be used afterward. */
  public WrittenFile finish() {
    flush();
    ByteOutput tail = encoder.startPage();
    writePageIndexes(tail);
    writeFooter(tail);
    file.append(tail.toArray());
    return new WrittenFile(
        file.takeParts(),
        file.getSize(),
        rowCount,
        columns.stream().map(FieldWriter::getStatistics).toList());
  }

  private void finishPages() {
    columns.forEach(FieldWriter::finishPage);
    pageRowCount = 0;
  }

  private void finishRowGroup() {
    var group = new org.apache.parquet.format.RowGroup(new ArrayList<>(), 0, groupRowCount);
    long startOffset = file.getSize();
    long uncompressedBytes = 0;
    for (ColumnWriter column : leaves) {
      WrittenChunk chunk = column.finishChunk(file);
      chunks.add(chunk);
      group.addToColumns(chunk.description());
      uncompressedBytes +=
          requireNonNull(chunk.description().getMeta_data()).getTotal_uncompressed_size();
    }
    metadata.addToRow_groups(
        group
            .setFile_offset(startOffset)
            .setTotal_byte_size(uncompressedBytes)
            .setTotal_compressed_size(file.getSize() - startOffset));
    groupRowCount = 0;
    widePageCount = 0;
  }

  private void writePageIndexes(ByteOutput tail) {
    for (WrittenChunk chunk : chunks) {
      if (chunk.columnIndex() != null) {
        chunk
            .description()
            .setColumn_index_offset(file.getSize() + tail.getSize())
            .setColumn_index_length(writeIndex(chunk.columnIndex(), Util::writeColumnIndex, tail));
      }
    }
    for (WrittenChunk chunk : chunks) {
      if (chunk.offsetIndex() != null) {
        chunk
            .description()
            .setOffset_index_offset(file.getSize() + tail.getSize())
            .setOffset_index_length(writeIndex(chunk.offsetIndex(), Util::writeOffsetIndex, tail));
      }
    }
  }

  /** Writes an index and its checksum, and returns the length of the index alone. */
  private static <T> int writeIndex(T index, ByteOutput.ThriftWriter<T> writer, ByteOutput tail) {
    int start = tail.getSize();
    tail.writeThrift(index, writer);
    int length = tail.getSize() - start;
    tail.writeInt(Checksums.compute(tail.getData(), start, length));
    return length;
  }

  private void writeFooter(ByteOutput tail) {
    metadata.setVersion(PARQUET_VERSION).setNum_rows(rowCount).setCreated_by(CREATED_BY);
    metadata.addToSchema(new SchemaElement("table").setNum_children(columns.size()));
    columns.forEach(column -> column.listSchemaElements().forEach(metadata::addToSchema));
    leaves.forEach(_ -> metadata.addToColumn_orders(TYPE_ORDER));
    int preambleStart = tail.extend(Checksums.PREAMBLE_BYTES);
    tail.writeThrift(metadata, Util::writeFileMetaData);
    Checksums.fillPreamble(
        tail, preambleStart, columns.stream().anyMatch(NestedWriter.class::isInstance));
    tail.writeInt(tail.getSize() - preambleStart - Checksums.PREAMBLE_BYTES);
    tail.writeInt(ParquetFooter.MAGIC);
  }
}
