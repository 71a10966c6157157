package io.wharf.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Interner;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The schema and layout of one Parquet file. Immutable and thread-safe. */
public final class ParquetFooter {
  /** An object of at most this size is best fetched whole, and read as a loaded object. */
  public static final int SMALL_FILE_BYTES = 64 * 1024;

  static final int MAGIC = ByteArrays.getInt("PAR1".getBytes(UTF_8), 0);
  private static final int ENCRYPTED_MAGIC = ByteArrays.getInt("PARE".getBytes(UTF_8), 0);

  /** The footer's length and the magic. */
  private static final int TRAILER_BYTES = 8;

  private static final int FIRST_READ_BYTES = 16 * 1024;

  /** The files of a table have few distinct schemas, so their footers share them. */
  private static final Interner<List<ParquetColumn>> SCHEMAS = Interner.newWeakInterner();

  /** What the values are read for, which decides those that the chunks refuse. */
  private enum Use {
    TABLE,
    LOAD,
    EXACT_LOAD
  }

  private final Use use;
  private final List<ParquetColumn> columns;
  private final List<RowGroup> rowGroups;
  private final long rowCount;
  private final Set<Integer> endOfDayColumnIndexes;
  private final Set<Integer> uuidBoundColumnIndexes;

  /** Null unless a file to load has one. It is decoded on demand, since few loads depend on it. */
  private final @Nullable String arrowSchema;

  /** Null until it is first needed. Racing threads decode equal values. */
  private volatile @Nullable Map<String, TimeUnit> durationUnits;

  private ParquetFooter(
      FileMetaData metadata,
      long fileSize,
      boolean writtenByWharf,
      List<Integer> widenedColumnIndexes,
      Use use) {
    this.use = use;
    arrowSchema = use == Use.TABLE ? null : ArrowDurations.findSchema(metadata);
    List<SchemaElement> schema = requireNonNull(metadata.getSchema());
    int[] leafIndexes = new int[schema.size() + 1];
    List<ParquetColumn> topLevelColumns = new ArrayList<>();
    for (int start = 1; start < schema.size(); ) {
      int index = topLevelColumns.size();
      int leafIndex = leafIndexes[index];
      if (widenedColumnIndexes.contains(index)) {
        ColumnFormat.widenDecimal(schema.get(start));
      }
      int firstElement = start;
      for (long pendingCount = 1; pendingCount > 0; pendingCount--) {
        if (start == schema.size() || schema.get(start).getNum_children() < 0) {
          throw new MalformedDataException("its schema is not a tree");
        }
        SchemaElement element = schema.get(start++);
        pendingCount += element.getNum_children();
        leafIndex += element.getNum_children() == 0 && element.isSetType() ? 1 : 0;
      }
      leafIndexes[index + 1] = leafIndex;
      topLevelColumns.add(
          SchemaReader.readColumn(
              schema.subList(firstElement, start),
              index,
              format ->
                  ColumnOrders.hasOrderedBounds(
                      metadata, leafIndexes[index], schema.get(firstElement), format),
              writtenByWharf));
    }
    columns = SCHEMAS.intern(List.copyOf(topLevelColumns));

    List<RowGroup> groups = new ArrayList<>();
    Set<Integer> endOfDayIndexes = new HashSet<>();
    Set<Integer> uuidBoundIndexes = new HashSet<>();
    long firstRow = 0;
    for (var group : requireNonNull(metadata.getRow_groups())) {
      if (group.getNum_rows() < 0
          || group.getNum_rows() > Integer.MAX_VALUE
          || group.getColumnsSize() != leafIndexes[columns.size()]) {
        throw new MalformedDataException(
            "a row group has %d rows and %d chunks for %d columns",
            group.getNum_rows(), group.getColumnsSize(), leafIndexes[columns.size()]);
      }
      int groupRowCount = (int) group.getNum_rows();
      if (groupRowCount > 0) {
        @Nullable ColumnChunk[] chunks = new @Nullable ColumnChunk[columns.size()];
        for (int i = 0; i < chunks.length; i++) {
          if (columns.get(i).isSupported()) {
            var leaves = requireNonNull(group.getColumns()).listIterator(leafIndexes[i]);
            chunks[i] =
                createChunk(
                    columns.get(i),
                    leaf -> {
                      var stored = leaves.next();
                      if (stored.isSetMeta_data()
                          && admitsEndOfDay(leaf, requireNonNull(stored.getMeta_data()))) {
                        endOfDayIndexes.add(leaf.getIndex());
                      }
                      if (stored.isSetMeta_data()
                          && leaf.getLevels().repetition() == 0
                          && HiddenBounds.hasVisibleUuids(
                              leaf.getFormat(), requireNonNull(stored.getMeta_data()))) {
                        uuidBoundIndexes.add(leaf.getIndex());
                      }
                      return new LeafChunk(
                          leaf,
                          stored,
                          groupRowCount,
                          fileSize,
                          writtenByWharf,
                          use == Use.TABLE ? null : HybridCalendar.find(metadata, leaf.getFormat()),
                          use == Use.EXACT_LOAD);
                    });
          }
        }
        groups.add(new RowGroup(firstRow, groupRowCount, chunks));
        firstRow += groupRowCount;
      }
    }
    rowGroups = List.copyOf(groups);
    rowCount = firstRow;
    endOfDayColumnIndexes = Set.copyOf(endOfDayIndexes);
    uuidBoundColumnIndexes = Set.copyOf(uuidBoundIndexes);
  }

  private static ColumnChunk createChunk(
      ParquetColumn column, Function<ParquetColumn, LeafChunk> leafFactory) {
    return column.getType().isNested()
        ? new NestedChunk(column, column.streamLeaves().map(leafFactory).toList())
        : leafFactory.apply(column);
  }

  /**
   * Reads the footer of a file to load, usually with one range read. It does not retain {@code
   * input}. Its chunks refuse the values that a {@link HybridCalendar} would shift.
   */
  public static ParquetFooter read(RangeReader input) {
    return read(input, Use.LOAD);
  }

  /** Like {@link #read(RangeReader)}, but the chunks also refuse to truncate nanoseconds. */
  public static ParquetFooter readExact(RangeReader input) {
    return read(input, Use.EXACT_LOAD);
  }

  private static ParquetFooter read(RangeReader input, Use use) {
    return readMetadata(
        input,
        (metadata, writtenByWharf) ->
            new ParquetFooter(metadata, input.getSize(), writtenByWharf, List.of(), use));
  }

  /**
   * Reads the footer of a table's file, whose decimal columns at {@code widenedColumnIndexes}
   * decode to 128 bits.
   *
   * @param keepsStatistics false to treat the file as if it had none
   */
  public static ParquetFooter read(
      RangeReader input, List<Integer> widenedColumnIndexes, boolean keepsStatistics) {
    return readMetadata(
        input,
        (metadata, writtenByWharf) ->
            new ParquetFooter(
                keepsStatistics ? metadata : removeStatistics(metadata),
                input.getSize(),
                writtenByWharf,
                widenedColumnIndexes,
                Use.TABLE));
  }

  private static FileMetaData removeStatistics(FileMetaData metadata) {
    for (var group : requireNonNull(metadata.getRow_groups())) {
      for (var chunk : requireNonNull(group.getColumns())) {
        chunk.setColumn_index_length(0);
        Optional.ofNullable(chunk.getMeta_data()).ifPresent(ColumnMetaData::unsetStatistics);
      }
    }
    return metadata;
  }

  /** Passes the file's metadata, and whether Wharf wrote it, to {@code decoder}. */
  static <T> T readMetadata(RangeReader input, BiFunction<FileMetaData, Boolean, T> decoder) {
    try {
      return parse(input, decoder);
    } catch (MalformedDataException e) {
      throw e.toCorruptionError("Parquet file \"" + input.getName() + "\"");
    }
  }

  private static <T> T parse(RangeReader input, BiFunction<FileMetaData, Boolean, T> decoder) {
    long size = input.getSize();
    int tailLength = (int) Math.min(size, FIRST_READ_BYTES);
    byte[] tail = ByteArrays.readRange(input, size - tailLength, tailLength, new byte[0]);
    int magic = size < TRAILER_BYTES ? 0 : ByteArrays.getInt(tail, tailLength - Integer.BYTES);
    if (magic == ENCRYPTED_MAGIC) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "Parquet file \"%s\" is encrypted, which is not supported",
          input.getName());
    }
    if (magic != MAGIC) {
      throw new MalformedDataException(
          "it does not end with \"PAR1\", so it is truncated or has another format");
    }
    int footerLength = ByteArrays.getInt(tail, tailLength - TRAILER_BYTES);
    if (footerLength <= 0 || footerLength > Math.min(size - TRAILER_BYTES, 1 << 30)) {
      throw new MalformedDataException("its footer declares %d bytes", footerLength);
    }
    return FooterMemory.callDecoder(
        footerLength, () -> decodeFooter(input, tail, footerLength, decoder));
  }

  /** {@code firstTail} has the last bytes of {@code input}, up to {@link #FIRST_READ_BYTES}. */
  private static <T> T decodeFooter(
      RangeReader input,
      byte[] firstTail,
      int footerLength,
      BiFunction<FileMetaData, Boolean, T> decoder) {
    long size = input.getSize();
    int tailLength = (int) Math.min(size, FIRST_READ_BYTES);
    byte[] tail = firstTail;
    int neededLength =
        (int) Math.min(size, footerLength + TRAILER_BYTES + Checksums.PREAMBLE_BYTES);
    if (neededLength > tailLength) {
      tailLength = neededLength;
      tail = ByteArrays.readRange(input, size - tailLength, tailLength, tail);
    }
    int end = tailLength - TRAILER_BYTES;
    int start = end - footerLength;
    boolean writtenByWharf = Checksums.verifyFooter(input.getName(), tail, start, end);
    ByteInput footer = new ByteInput(tail, start, end);
    FileMetaData metadata =
        footer.readThrift(
            "the footer",
            _ -> Util.readFileMetaData(FooterMemory.guardInput(footer), footerLength));
    return decoder.apply(metadata, writtenByWharf);
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the top-level columns, including those that cannot be read. */
  public List<ParquetColumn> getColumns() {
    return columns;
  }

  /** Returns null if no column has {@code fieldId}. */
  public @Nullable ParquetColumn findColumn(int fieldId) {
    // Until a column is dropped, ids count from 1 in the order of the columns.
    if (fieldId >= 1
        && fieldId <= columns.size()
        && columns.get(fieldId - 1).getFieldId() == fieldId) {
      return columns.get(fieldId - 1);
    }
    for (ParquetColumn column : columns) {
      if (column.getFieldId() == fieldId) {
        return column;
      }
    }
    return null;
  }

  /** Prefers an exact match to one that ignores case. Returns null if there is neither. */
  public @Nullable ParquetColumn findColumn(String name) {
    ParquetColumn exactMatch = findOnlyColumn(name, name::equals);
    return exactMatch != null ? exactMatch : findOnlyColumn(name, name::equalsIgnoreCase);
  }

  /** Returns null if no column's name satisfies {@code matcher}. */
  private @Nullable ParquetColumn findOnlyColumn(String name, Predicate<String> matcher) {
    List<ParquetColumn> matches =
        columns.stream().filter(column -> matcher.test(column.getName())).toList();
    if (matches.size() > 1) {
      throw WharfException.format(
          SqlState.AMBIGUOUS_COLUMN,
          "column \"%s\" is ambiguous: the Parquet file has columns %s",
          name,
          matches.stream().map(ParquetColumn::getName).toList());
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  /** Returns whether the footer comes from {@link #readExact}. */
  public boolean isExact() {
    return use == Use.EXACT_LOAD;
  }

  /**
   * Returns the unit of a top-level column of a file to load, or null if it is no Arrow duration.
   */
  public @Nullable TimeUnit findDurationUnit(ParquetColumn column) {
    return column.getType().equals(Type.BIGINT) ? findFirstDurationUnit(column) : null;
  }

  /** Returns whether the top-level {@code column} has an Arrow duration within it. */
  public boolean hasNestedDuration(ParquetColumn column) {
    return column.getType().isNested() && findFirstDurationUnit(column) != null;
  }

  private @Nullable TimeUnit findFirstDurationUnit(ParquetColumn column) {
    if (arrowSchema == null) {
      return null;
    }
    Map<String, TimeUnit> units = durationUnits;
    if (units == null) {
      try {
        units = ArrowDurations.decodeUnits(arrowSchema);
      } catch (MalformedDataException e) {
        throw e.toCorruptionError("the Parquet file with column \"" + column.getName() + "\"");
      }
      durationUnits = units;
    }
    return units.get(column.getName());
  }

  /** Returns whether a filter in Iceberg's Java reader could meet bounds of UUIDs in a column. */
  public boolean hasVisibleUuidBounds(ParquetColumn column) {
    return uuidBoundColumnIndexes.contains(column.getIndex());
  }

  /** Returns false if the statistics prove that {@code column} has the time 24:00 at no depth. */
  public boolean mayHaveEndOfDay(ParquetColumn column) {
    return endOfDayColumnIndexes.contains(column.getIndex());
  }

  /** A {@link LeafChunk} omits the statistics of nested leaves. */
  private static boolean admitsEndOfDay(ParquetColumn leaf, ColumnMetaData chunk) {
    if (leaf.getType().kind() != TypeKind.TIME) {
      return false;
    }
    Statistics statistics = Objects.requireNonNullElseGet(chunk.getStatistics(), Statistics::new);
    byte[] bound = statistics.getMax_value();
    Value decoded = bound == null ? Value.NULL : Bounds.decode(leaf.getFormat(), bound);
    return decoded instanceof Value.LongValue(long maximum)
        ? maximum >= Intervals.MICROSECONDS_PER_DAY
        : statistics.getNull_count() != chunk.getNum_values();
  }

  /** Returns what the row groups' statistics prove about the whole of {@code column}. */
  public ColumnStatistics computeStatistics(ParquetColumn column, int fieldId) {
    StatisticsUnion union = new StatisticsUnion(column.getType(), fieldId);
    rowGroups.forEach(
        group -> union.add(group.getChunk(column).getStatistics(), group.getRowCount()));
    return union.build();
  }

  /** Shortens string bounds as the writer does. */
  public static ColumnStatistics truncateBounds(Type type, ColumnStatistics statistics) {
    return statistics.minimum() instanceof Value.BytesValue(byte[] minimum)
            && statistics.maximum() instanceof Value.BytesValue(byte[] maximum)
        ? new ColumnStatistics(
            statistics.fieldId(),
            Bounds.truncateMinimum(type, minimum, 0, minimum.length),
            Bounds.truncateMaximum(type, maximum, 0, maximum.length),
            statistics.nullCount(),
            statistics.nanCount(),
            null)
        : statistics;
  }

  public List<RowGroup> getRowGroups() {
    return rowGroups;
  }

  /**
   * Returns an estimate that includes the page indexes, which chunks load on demand, but not the
   * shared schema.
   */
  public long getRetainedBytes() {
    long bytes = 0;
    for (RowGroup group : rowGroups) {
      bytes += group.getRetainedBytes();
    }
    return bytes;
  }
}
