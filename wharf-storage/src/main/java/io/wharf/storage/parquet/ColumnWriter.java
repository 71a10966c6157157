package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.parquet.PageEncoder.EncodedPage;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.ColumnBuilder;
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
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Encodes a flat column, or one leaf of a nested column, as pages, and its pages as chunks. */
final class ColumnWriter implements FieldWriter {
  /** After a page that does not compress, this many are stored without an attempt. */
  private static final int COMPRESSION_RETRY_PAGES = 7;

  private final Field field;
  private final List<String> path;
  private final Levels maxLevels;
  private final ColumnFormat format;
  private final PageEncoder encoder;
  private final PageValues values;
  private final Gatherer gatherer = new Gatherer();
  private final List<BufferedPage> pages = new ArrayList<>();
  private final List<ColumnStatistics> chunkStatistics = new ArrayList<>();

  private int[] nonNullRows = {};

  /** The definition levels of the next page, which a flat column keeps from its first NULL on. */
  private long[] levels = {};

  private long[] repetitionLevels = {};

  /** The number of values, NULLs and empty lists in the next page. */
  private int entryCount;

  private long unencodedStringBytes;

  private int rowCount;
  private int nullCount;
  private int pagesUntilCompression;
  private long pageBytes;

  private record BufferedPage(
      EncodedPage encoded,
      int rowCount,
      int entryCount,
      Encoding encoding,
      ColumnStatistics statistics) {}

  /**
   * A chunk that is in the file, with the indexes that are still to be written.
   *
   * @param offsetIndex null if the chunk has one page
   * @param columnIndex null if the chunk is nested or has one page, or a page has values but no
   *     bounds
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

  ColumnWriter(
      Field field, List<String> path, Levels maxLevels, ColumnFormat format, PageEncoder encoder) {
    this.path = path;
    this.maxLevels = maxLevels;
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

  @Override
  public List<SchemaElement> listSchemaElements() {
    return List.of(format.toSchemaElement(field));
  }

  @Override
  public List<ColumnWriter> listLeaves() {
    return List.of(this);
  }

  /**
   * Appends an entry of a nested column. If it is a value, {@link #appendValues} must follow within
   * the page.
   */
  void appendLevels(int repetitionLevel, int definitionLevel) {
    if (entryCount == PageLocations.MAX_PAGE_ROWS) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a value of column \"%s\" has too many elements: a page holds %d",
          path.getFirst(),
          entryCount);
    }
    levels = ByteArrays.grow(levels, entryCount + 1);
    repetitionLevels = ByteArrays.grow(repetitionLevels, entryCount + 1);
    levels[entryCount] = definitionLevel;
    repetitionLevels[entryCount++] = repetitionLevel;
    rowCount += repetitionLevel == 0 ? 1 : 0;
    nullCount += definitionLevel < maxLevels.definition() ? 1 : 0;
  }

  void appendValues(ColumnBuilder nonNullValues) {
    values.append(nonNullValues.getView(), 0, nonNullValues.getRowCount());
    unencodedStringBytes += nonNullValues.getStringBytes();
  }

  @Override
  public void append(ColumnVector column, int start, int count) {
    boolean[] nulls = column.nulls();
    int valueCount = count;
    if (nulls == null) {
      values.append(column, start, count);
    } else {
      valueCount = appendNonNull(column, nulls, start, count);
    }
    if (valueCount < count && !field.nullable()) {
      throw FieldWriter.createNullError(field);
    }
    if (valueCount < count || nullCount > 0) {
      levels = ByteArrays.grow(levels, rowCount + count);
      Arrays.fill(levels, nullCount == 0 ? 0 : rowCount, rowCount + count, 1);
      for (int i = 0; nulls != null && i < count; i++) {
        levels[rowCount + i] = nulls[start + i] ? 0 : 1;
      }
    }
    rowCount += count;
    entryCount += count;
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

  @Override
  public void finishPage() {
    ByteOutput output = encoder.startPage();
    if (maxLevels.repetition() > 0) {
      HybridEncoding.encode(
          repetitionLevels, entryCount, BitPacking.computeWidth(maxLevels.repetition()), output);
    }
    int repetitionBytes = output.getSize();
    int levelWidth = BitPacking.computeWidth(maxLevels.definition());
    if (nullCount > 0) {
      HybridEncoding.encode(levels, entryCount, levelWidth, output);
    } else if (maxLevels.definition() > 0) {
      HybridEncoding.writeRepeatedRun(maxLevels.definition(), entryCount, levelWidth, output);
    }
    int levelBytes = output.getSize() - repetitionBytes;
    PageValues.Summary summary =
        nullCount == entryCount ? PageValues.Summary.EMPTY : values.encode(encoder, output);
    boolean tryCompression = pagesUntilCompression == 0;
    EncodedPage page =
        encoder.finishDataPage(
            new DataPageHeaderV2(
                entryCount, nullCount, rowCount, summary.encoding(), levelBytes, repetitionBytes),
            tryCompression);
    if (!page.compressed()) {
      pagesUntilCompression = tryCompression ? COMPRESSION_RETRY_PAGES : pagesUntilCompression - 1;
    }
    ColumnStatistics statistics =
        new ColumnStatistics(
            field.id(), summary.minimum(), summary.maximum(), nullCount, summary.nanCount(), null);
    pages.add(new BufferedPage(page, rowCount, entryCount, summary.encoding(), statistics));
    pageBytes += page.bytes().length;
    rowCount = 0;
    entryCount = 0;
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
        .setPath_in_schema(path)
        .setCodec(compressed ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED)
        .setNum_values(pages.stream().mapToLong(BufferedPage::entryCount).sum())
        .setTotal_uncompressed_size(uncompressedBytes)
        .setTotal_compressed_size(file.getSize() - startOffset)
        .setStatistics(encodeStatistics(chunkStatistics.getLast()));
    HiddenBounds.hideBounds(format, metadata);
    if (unencodedStringBytes > 0) {
      metadata.setSize_statistics(
          new SizeStatistics().setUnencoded_byte_array_data_bytes(unencodedStringBytes));
      unencodedStringBytes = 0;
    }
    boolean indexed = pages.size() > 1;
    WrittenChunk chunk =
        new WrittenChunk(
            new org.apache.parquet.format.ColumnChunk(0).setMeta_data(metadata),
            indexed ? new OffsetIndex(locations) : null,
            indexed && !maxLevels.isNested() ? createColumnIndex() : null);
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

  @Override
  public void addStatistics(ColumnStatistics statistics) {
    chunkStatistics.add(statistics);
  }

  @Override
  public ColumnStatistics getStatistics() {
    return chunkStatistics.isEmpty()
        ? new ColumnStatistics(field.id(), Value.NULL, Value.NULL, 0, 0, null)
        : Bounds.unite(field.type(), chunkStatistics);
  }

  long getPageBytes() {
    return pageBytes;
  }

  @Override
  public long getBufferedBytes() {
    return values.getBufferedBytes();
  }

  long getRetainedBytes() {
    return pageBytes
        + values.getRetainedBytes()
        + 8L * levels.length
        + 8L * repetitionLevels.length;
  }
}
