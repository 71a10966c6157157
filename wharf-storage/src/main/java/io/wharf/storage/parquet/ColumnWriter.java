package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.parquet.PageEncoder.EncodedPage;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Encodes one column of a file as pages, and its pages as chunks. */
final class ColumnWriter {
  /** After a page that does not compress, this many are stored without an attempt. */
  private static final int COMPRESSION_RETRY_PAGES = 7;

  private final Field field;
  private final ColumnFormat format;
  private final PageEncoder encoder;
  private final PageValues values;
  private final Gatherer gatherer = new Gatherer();
  private final List<BufferedPage> pages = new ArrayList<>();
  private final List<ColumnStatistics> chunkStatistics = new ArrayList<>();

  private int[] nonNullRows = {};

  /** The definition levels of the next page, which are kept from its first NULL on. */
  private long[] levels = {};

  private int rowCount;
  private int nullCount;
  private int pagesUntilCompression;
  private long pageBytes;

  private record BufferedPage(
      EncodedPage encoded, int rowCount, Encoding encoding, ColumnStatistics statistics) {}

  /**
   * A chunk that is in the file, with the indexes that are still to be written.
   *
   * @param offsetIndex null if the chunk has one page
   * @param columnIndex null if the chunk has one page, or a page has values but no bounds
   */
  record WrittenChunk(
      org.apache.parquet.format.ColumnChunk description,
      @Nullable OffsetIndex offsetIndex,
      @Nullable ColumnIndex columnIndex) {
    /** Adds {@code distance} to every offset in the file. */
    void move(long distance) {
      ColumnMetaData metadata = requireNonNull(description.getMeta_data());
      metadata.setData_page_offset(metadata.getData_page_offset() + distance);
      if (metadata.isSetDictionary_page_offset()) {
        metadata.setDictionary_page_offset(metadata.getDictionary_page_offset() + distance);
      }
      if (offsetIndex != null) {
        requireNonNull(offsetIndex.getPage_locations())
            .forEach(page -> page.setOffset(page.getOffset() + distance));
      }
    }
  }

  ColumnWriter(Field field, ColumnFormat format, PageEncoder encoder) {
    this.field = field;
    this.format = format;
    this.encoder = encoder;
    this.values =
        switch (field.type().getPhysicalType()) {
          case LONG, DOUBLE -> new NumberValues(format);
          case INT128 -> new Int128Values(format);
          case BYTES -> new StringValues(field.type());
        };
  }

  SchemaElement toSchemaElement() {
    return format.toSchemaElement(field);
  }

  void append(ColumnVector column, int start, int count) {
    boolean[] nulls = column.nulls();
    int valueCount = count;
    if (nulls == null) {
      values.append(column, start, count);
    } else {
      valueCount = appendNonNull(column, nulls, start, count);
    }
    if (valueCount < count && !field.nullable()) {
      throw WharfException.format(
          SqlState.NOT_NULL_VIOLATION,
          "null value in column \"%s\" violates not-null constraint",
          field.name());
    }
    if (valueCount < count || nullCount > 0) {
      levels = ByteArrays.grow(levels, rowCount + count);
      Arrays.fill(levels, nullCount == 0 ? 0 : rowCount, rowCount + count, 1);
      for (int i = 0; nulls != null && i < count; i++) {
        levels[rowCount + i] = nulls[start + i] ? 0 : 1;
      }
    }
    rowCount += count;
    nullCount += count - valueCount;
  }

  /** Appends the values of the rows that are not NULL, and returns their count. */
  private int appendNonNull(ColumnVector column, boolean[] nulls, int start, int count) {
    nonNullRows = ByteArrays.grow(nonNullRows, count);
    int valueCount = 0;
    for (int row = start; row < start + count; row++) {
      nonNullRows[valueCount] = row;
      valueCount += nulls[row] ? 0 : 1;
    }
    values.append(gatherer.gather(column, nonNullRows, 0, valueCount), 0, valueCount);
    return valueCount;
  }

  void finishPage() {
    ByteOutput output = encoder.startPage();
    if (nullCount > 0) {
      HybridEncoding.encode(levels, rowCount, 1, output);
    } else if (field.nullable()) {
      HybridEncoding.writeRepeatedRun(1, rowCount, 1, output);
    }
    int levelBytes = output.getSize();
    PageValues.Summary summary =
        nullCount == rowCount ? PageValues.Summary.EMPTY : values.encode(encoder, output);
    boolean tryCompression = pagesUntilCompression == 0;
    EncodedPage page =
        encoder.finishDataPage(
            new DataPageHeaderV2(rowCount, nullCount, rowCount, summary.encoding(), levelBytes, 0),
            tryCompression);
    if (!page.compressed()) {
      pagesUntilCompression = tryCompression ? COMPRESSION_RETRY_PAGES : pagesUntilCompression - 1;
    }
    ColumnStatistics statistics =
        new ColumnStatistics(
            field.id(), summary.minimum(), summary.maximum(), nullCount, summary.nanCount(), null);
    pages.add(new BufferedPage(page, rowCount, summary.encoding(), statistics));
    pageBytes += page.bytes().length;
    rowCount = 0;
    nullCount = 0;
  }

  /** Appends the finished pages to {@code file} as one chunk. */
  WrittenChunk finishChunk(FileOutput file) {
    boolean compressed = false;
    for (BufferedPage page : pages) {
      compressed |= page.encoded().compressed();
    }
    Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    ColumnMetaData metadata = new ColumnMetaData();
    long startOffset = file.getSize();
    long uncompressedBytes = 0;
    int entryCount = values.finishDictionary(encoder.startPage());
    if (entryCount > 0) {
      EncodedPage dictionary = encoder.finishDictionaryPage(entryCount, compressed);
      metadata.setDictionary_page_offset(startOffset);
      encodings.add(Encoding.PLAIN);
      uncompressedBytes += dictionary.uncompressedSize();
      file.append(dictionary.bytes());
    }
    metadata.setData_page_offset(file.getSize());
    List<PageLocation> locations = new ArrayList<>(pages.size());
    List<ColumnStatistics> pageStatistics = new ArrayList<>(pages.size());
    long firstRow = 0;
    for (BufferedPage page : pages) {
      locations.add(new PageLocation(file.getSize(), page.encoded().bytes().length, firstRow));
      pageStatistics.add(page.statistics());
      encodings.add(page.encoding());
      uncompressedBytes += page.encoded().uncompressedSize();
      firstRow += page.rowCount();
      file.append(page.encoded().bytes());
    }
    chunkStatistics.add(
        Bounds.unite(field.type(), pageStatistics)
            .withDistinctSketch(
                values instanceof StringValues strings ? strings.getDistinctSketch() : null));
    metadata
        .setType(format.storedType().toThrift())
        .setEncodings(List.copyOf(encodings))
        .setPath_in_schema(List.of(field.name()))
        .setCodec(compressed ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED)
        .setNum_values(firstRow)
        .setTotal_uncompressed_size(uncompressedBytes)
        .setTotal_compressed_size(file.getSize() - startOffset)
        .setStatistics(encodeStatistics(chunkStatistics.getLast()));
    boolean indexed = pages.size() > 1;
    WrittenChunk chunk =
        new WrittenChunk(
            new org.apache.parquet.format.ColumnChunk(0).setMeta_data(metadata),
            indexed ? new OffsetIndex(locations) : null,
            indexed ? createColumnIndex() : null);
    pages.clear();
    pageBytes = 0;
    return chunk;
  }

  private Statistics encodeStatistics(ColumnStatistics statistics) {
    Statistics encoded = new Statistics().setNull_count(statistics.nullCount());
    if (isFloatingPoint()) {
      encoded.setNan_count(statistics.nanCount());
    }
    if (!statistics.minimum().isNull()) {
      encoded.min_value = encodeBound(statistics.minimum());
      encoded.max_value = encodeBound(statistics.maximum());
      if (format.storedType() == StoredType.BYTE_ARRAY) {
        encoded.setIs_min_value_exact(false).setIs_max_value_exact(false);
      }
    }
    return encoded;
  }

  /** Returns null if a page has values but no bounds, which a column index cannot express. */
  private @Nullable ColumnIndex createColumnIndex() {
    ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
    for (BufferedPage page : pages) {
      ColumnStatistics statistics = page.statistics();
      boolean allNull = statistics.nullCount() == page.rowCount();
      if (statistics.minimum().isNull() && !allNull) {
        return null;
      }
      index.addToNull_pages(allNull);
      index.addToMin_values(encodeBound(statistics.minimum()));
      index.addToMax_values(encodeBound(statistics.maximum()));
      index.addToNull_counts(statistics.nullCount());
      if (isFloatingPoint()) {
        index.addToNan_counts(statistics.nanCount());
      }
    }
    return index;
  }

  private ByteBuffer encodeBound(Value bound) {
    return ByteBuffer.wrap(Bounds.encode(format, bound));
  }

  private boolean isFloatingPoint() {
    return field.type().getPhysicalType() == PhysicalType.DOUBLE;
  }

  void addChunkStatistics(ColumnWriter other) {
    chunkStatistics.addAll(other.chunkStatistics);
  }

  /** Returns the statistics of all finished chunks. */
  ColumnStatistics getStatistics() {
    return chunkStatistics.isEmpty()
        ? new ColumnStatistics(field.id(), Value.NULL, Value.NULL, 0, 0, null)
        : Bounds.unite(field.type(), chunkStatistics);
  }

  long getPageBytes() {
    return pageBytes;
  }

  long getBufferedBytes() {
    return values.getBufferedBytes();
  }

  long getRetainedBytes() {
    return pageBytes + values.getRetainedBytes() + 8L * levels.length;
  }
}
