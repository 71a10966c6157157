package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The pages of a flat column, or of one leaf of a nested column, in one row group. Thread-safe. */
final class LeafChunk implements ColumnChunk {
  private static final int OBJECT_BYTES = 320;
  private static final int SMALL_CHUNK_BYTES = 32 * 1024;

  /** How many times larger than their encoding page indexes are on the heap. */
  private static final int INDEX_EXPANSION = 5;

  /** The levels, code and value of an entry of a decoded page. */
  private static final int DECODED_ENTRY_BYTES = 24;

  /** A dictionary is decompressed, decoded and converted. */
  private static final int DICTIONARY_COPY_COUNT = 3;

  private final ParquetColumn column;
  private final int rowCount;
  private final boolean writtenByWharf;
  private final CompressionCodec codec;
  private final int encodingMask;
  private final long startOffset;
  private final long compressedBytes;
  private final long uncompressedBytes;
  private final long unencodedStringBytes;

  /** Whether decoding copies a prefix that is stored once into each value. */
  private final boolean sharesPrefixes;

  /** 1 if the footer does not count the pages. */
  private final long dataPageCount;

  private final long compressedDictionaryBytes;
  private final long entryCount;
  private final long offsetIndexOffset;
  private final int offsetIndexLength;
  private final long columnIndexOffset;
  private final int columnIndexLength;
  private final ColumnStatistics statistics;

  /** Null unless values that depend on the calendar are refused. */
  private final @Nullable HybridCalendar calendar;

  /** Whether nanoseconds are refused instead of truncated. */
  private final boolean isExact;

  /** Both are null until they are first needed. Racing threads load equal values. */
  private volatile @Nullable PageLocations pageLocations;

  private volatile @Nullable PageIndex pageIndex;

  LeafChunk(
      ParquetColumn column,
      org.apache.parquet.format.ColumnChunk chunk,
      int rowCount,
      long fileSize,
      boolean writtenByWharf,
      @Nullable HybridCalendar calendar,
      boolean isExact) {
    if (chunk.isSetCrypto_metadata() || (chunk.isSetFile_path() && !chunk.file_path.isEmpty())) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "Parquet column \"%s\" is not supported: it is encrypted or stored in another file",
          column.getName());
    }
    ColumnMetaData metadata = chunk.getMeta_data();
    if (metadata == null || metadata.getType() != column.getFormat().storedType().toThrift()) {
      throw new MalformedDataException(
          "a chunk of column \"%s\" does not have the column's type", column.getName());
    }
    this.column = column;
    this.rowCount = rowCount;
    this.calendar = calendar;
    this.isExact = isExact;
    this.writtenByWharf = writtenByWharf;
    codec = requireNonNull(metadata.getCodec());
    encodingMask =
        writtenByWharf ? computeEncodingMask(requireNonNull(metadata.getEncodings())) : -1;
    // Some writers store 0 as the offset of a dictionary that does not exist.
    long dictionaryOffset = metadata.getDictionary_page_offset();
    long dataOffset = metadata.getData_page_offset();
    startOffset = dictionaryOffset > 0 ? Math.min(dictionaryOffset, dataOffset) : dataOffset;
    compressedBytes = metadata.getTotal_compressed_size();
    if (startOffset <= 0 || compressedBytes <= 0 || compressedBytes > fileSize - startOffset) {
      throw new MalformedDataException(
          "a chunk of column \"%s\" has %d bytes at offset %d, outside the file",
          column.getName(), compressedBytes, startOffset);
    }
    uncompressedBytes = metadata.getTotal_uncompressed_size();
    SizeStatistics sizes = metadata.getSize_statistics();
    unencodedStringBytes = sizes == null ? 0 : sizes.getUnencoded_byte_array_data_bytes();
    sharesPrefixes = requireNonNull(metadata.getEncodings()).contains(Encoding.DELTA_BYTE_ARRAY);
    entryCount = metadata.getNum_values();
    compressedDictionaryBytes = Math.min(dataOffset - startOffset, compressedBytes);
    dataPageCount = countDataPages(metadata);
    offsetIndexOffset = chunk.getOffset_index_offset();
    offsetIndexLength = chunk.getOffset_index_length();
    columnIndexOffset = chunk.getColumn_index_offset();
    columnIndexLength = chunk.getColumn_index_length();
    // The deprecated min and max are ignored, since writers compared them as signed bytes.
    Statistics stored = Objects.requireNonNullElseGet(metadata.getStatistics(), Statistics::new);
    if (writtenByWharf && metadata.isSetStatistics()) {
      stored = HiddenBounds.restoreBounds(metadata, stored);
    }
    statistics =
        column.createStatistics(
            stored.getMin_value(),
            stored.getMax_value(),
            stored.isSetNull_count() ? stored.getNull_count() : ColumnStatistics.UNKNOWN_COUNT,
            stored.isSetNan_count() ? stored.getNan_count() : ColumnStatistics.UNKNOWN_COUNT);
  }

  private static long countDataPages(ColumnMetaData metadata) {
    List<PageEncodingStats> counts = metadata.getEncoding_stats();
    return counts == null
        ? 1
        : Math.max(
            1,
            counts.stream()
                .filter(entry -> entry.getPage_type() != PageType.DICTIONARY_PAGE)
                .mapToLong(PageEncodingStats::getCount)
                .sum());
  }

  private static int computeEncodingMask(List<Encoding> encodings) {
    int mask = 0;
    for (Encoding encoding : encodings) {
      mask |= 1 << encoding.getValue();
    }
    return mask;
  }

  @Override
  public ColumnStatistics getStatistics() {
    return statistics;
  }

  @Override
  public long getStringBytes() {
    return column.getType().getPhysicalType() == PhysicalType.BYTES
        ? Math.max(
            Math.max(uncompressedBytes, compressedBytes), sharesPrefixes ? unencodedStringBytes : 0)
        : 0;
  }

  @Override
  public long getCompressedBytes() {
    return compressedBytes;
  }

  @Override
  public PageIndex getPageIndex(RangeReader input) {
    PageIndex index = pageIndex;
    if (index == null) {
      try {
        index = readPageIndex(input);
      } catch (MalformedDataException e) {
        throw e.toCorruptionError(describe(input));
      }
      pageIndex = index;
    }
    return index;
  }

  private PageIndex readPageIndex(RangeReader input) {
    if (!hasOffsetIndex() || columnIndexLength <= 0) {
      return new PageIndex(new int[] {0, rowCount}, List.of(statistics));
    }
    ColumnIndex index =
        readIndexBytes(input, columnIndexOffset, columnIndexLength)
            .readThrift("a column index", Util::readColumnIndex);
    return PageIndex.of(column, getPageLocations(input), index);
  }

  @Override
  public List<ByteRange> listRanges() {
    return List.of(new ByteRange(startOffset, getEndOffset()));
  }

  @Override
  public boolean needsNetwork(RangeReader input) {
    return input.needsNetwork(startOffset, getEndOffset());
  }

  @Override
  public List<ByteRange> locateRows(RangeReader input, int startRow, int endRow) {
    PageLocations pages;
    try {
      pages = hasOffsetIndex() ? getPageLocations(input) : pageLocations;
    } catch (MalformedDataException e) {
      throw e.toCorruptionError(describe(input));
    }
    if (pages == null || isFetchedWhole()) {
      return listRanges();
    }
    long dictionaryEnd = pages.offsets()[0];
    long start = pages.offsets()[pages.findPage(startRow)];
    long end = pages.offsets()[pages.findPage(endRow - 1) + 1];
    if (dictionaryEnd == startOffset) {
      return List.of(new ByteRange(start, end));
    }
    return start - dictionaryEnd <= SMALL_CHUNK_BYTES
        ? List.of(new ByteRange(startOffset, end))
        : List.of(new ByteRange(startOffset, dictionaryEnd), new ByteRange(start, end));
  }

  @Override
  public long estimateFetchedBytes(int fetchedRowCount) {
    if (isFetchedWhole()) {
      return compressedBytes;
    }
    PageLocations pages = pageLocations;
    long pageBytes = pages == null ? SMALL_CHUNK_BYTES : compressedBytes / pages.getPageCount();
    return Math.max(pageBytes, (long) ((double) compressedBytes * fetchedRowCount / rowCount));
  }

  @Override
  public long estimateDecodedPageBytes() {
    PageLocations pages = pageLocations;
    long pageCount = pages == null ? dataPageCount : pages.getPageCount();
    double contentBytes = Math.max(getStringBytes(), getMaxPageBytes());
    double dictionaryBytes = contentBytes * compressedDictionaryBytes / compressedBytes;
    double pageBytes =
        (contentBytes - dictionaryBytes + (double) DECODED_ENTRY_BYTES * entryCount) / pageCount;
    // A damaged footer may declare any size.
    return Math.clamp(
        (long) (DICTIONARY_COPY_COUNT * dictionaryBytes + pageBytes), 0, ByteArrays.MAX_BYTES);
  }

  /**
   * Returns whether the chunk is small, or its pages can be found only by reading their headers.
   */
  boolean isFetchedWhole() {
    return compressedBytes <= SMALL_CHUNK_BYTES || (!hasOffsetIndex() && pageLocations == null);
  }

  /**
   * Finds the pages in the chunk's {@code content}, and keeps them as if it had an offset index.
   */
  PageLocations derivePageLocations(ByteInput content) {
    PageLocations locations = pageLocations;
    if (locations == null) {
      locations = PageLocations.scan(content, this);
      pageLocations = locations;
    }
    return locations;
  }

  boolean hasOffsetIndex() {
    return offsetIndexLength > 0;
  }

  PageLocations getPageLocations(RangeReader input) {
    PageLocations locations = pageLocations;
    if (locations == null) {
      ByteInput bytes = readIndexBytes(input, offsetIndexOffset, offsetIndexLength);
      locations =
          PageLocations.of(bytes.readThrift("an offset index", Util::readOffsetIndex), this);
      pageLocations = locations;
    }
    return locations;
  }

  private ByteInput readIndexBytes(RangeReader input, long offset, int length) {
    int checksumLength = writtenByWharf ? Integer.BYTES : 0;
    byte[] data = ByteArrays.readRange(input, offset, length + checksumLength, new byte[0]);
    if (writtenByWharf) {
      Checksums.verify("a page index", data, 0, length, ByteArrays.getInt(data, length));
    }
    return new ByteInput(data, 0, length);
  }

  /** Adds the chunk's bounds to integers. Those of other writers are not trusted that far. */
  ColumnVector attachBounds(ColumnVector rows) {
    return writtenByWharf
            && rows instanceof LongColumn longs
            && statistics.minimum() instanceof Value.LongValue(long minimum)
            && statistics.maximum() instanceof Value.LongValue(long maximum)
        ? new LongColumn(longs.values(), longs.nulls(), minimum, maximum)
        : rows;
  }

  String describe(RangeReader input) {
    return column.describe(input);
  }

  @Override
  public long getRetainedBytes() {
    return OBJECT_BYTES + INDEX_EXPANSION * ((long) offsetIndexLength + columnIndexLength);
  }

  ColumnFormat getFormat() {
    return column.getFormat();
  }

  @Nullable HybridCalendar getCalendar() {
    return calendar;
  }

  boolean isExact() {
    return isExact;
  }

  boolean isNullable() {
    return column.isNullable();
  }

  boolean isWrittenByWharf() {
    return writtenByWharf;
  }

  boolean allowsEncoding(Encoding encoding) {
    return (encodingMask & (1 << encoding.getValue())) != 0;
  }

  CompressionCodec getCodec() {
    return codec;
  }

  /** Returns the number of values, NULLs and empty lists. */
  long getEntryCount() {
    return entryCount;
  }

  /** Returns about the total length of the strings, where each use of a dictionary entry counts. */
  long getExpandedStringBytes() {
    return Math.max(getStringBytes(), unencodedStringBytes);
  }

  Levels getLevels() {
    return column.getLevels();
  }

  ParquetColumn getColumn() {
    return column;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return startOffset + compressedBytes;
  }

  /** Returns the largest uncompressed size that a page may declare. */
  long getMaxPageBytes() {
    return Math.min(ByteArrays.MAX_BYTES, Math.max(uncompressedBytes, compressedBytes));
  }
}
