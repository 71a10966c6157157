package io.wharf.exec.cache;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.DictionaryMerger;
import io.wharf.storage.parquet.StatisticsUnion;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Small files of one partition whose columns are concatenated, cached and scanned as one segment.
 * It exists only in one node's memory. Thread-safe.
 *
 * <p>Invariant: its files never change and their deletion vectors only grow. So, as for a file, its
 * id and deleted cardinality identify its rows, provided that a scan lists all of its files.
 */
public final class FileBundle {
  /**
   * Makes a scan read the files one by one, because a column's strings are too large for one
   * segment.
   */
  public static final class ColumnTooLargeException extends WharfException {
    private static final long serialVersionUID = 1;

    private ColumnTooLargeException(Field field) {
      super(
          SqlState.INTERNAL_ERROR,
          "column \"%s\" is too large for a bundle".formatted(field.name()));
    }
  }

  private final Set<Integer> largeFieldIds = ConcurrentHashMap.newKeySet();

  /** The union of the deletion vectors of all files, in some committed snapshot. */
  private volatile DeletionVector lastDeleted = DeletionVector.EMPTY;

  private final long id = -DataFile.createId();
  private final List<DataFile> files;

  private final long[] fileIds;

  /** The position of each file's row 0, and then the row count. */
  private final int[] firstPositions;

  private final Map<DataCache.ColumnKey, Optional<ColumnStatistics>> statisticsByColumn =
      new ConcurrentHashMap<>();

  private final Set<DataCache.ColumnKey> loadedColumns = ConcurrentHashMap.newKeySet();

  /** The scans since the last that listed all files. */
  final AtomicInteger partialScanCount = new AtomicInteger();

  FileBundle(List<DataFile> files) {
    this.files = List.copyOf(files);
    fileIds = files.stream().mapToLong(DataFile::id).toArray();
    firstPositions = new int[files.size() + 1];
    for (int i = 0; i < files.size(); i++) {
      firstPositions[i + 1] = firstPositions[i] + files.get(i).rowCount();
    }
  }

  /** Returns a negative number, which is therefore no file's id. */
  public long getId() {
    return id;
  }

  public int getFileCount() {
    return files.size();
  }

  /** Returns false if the statistics give every row's value of {@code field}. */
  public boolean needsColumn(Field field) {
    return findStatistics(field).filter(ColumnStatistics::isConstantLong).isEmpty();
  }

  /** Returns whether loading {@code field} has failed with {@link ColumnTooLargeException}. */
  public boolean isTooLarge(Field field) {
    return largeFieldIds.contains(field.id());
  }

  /**
   * Returns those of the bundle's {@code positions} that are in {@code file}, as positions of the
   * file.
   */
  public RoaringBitmap translatePositions(RoaringBitmap positions, DataFile file) {
    long first =
        firstPositions[
            IntStream.range(0, fileIds.length)
                .filter(i -> fileIds[i] == file.id())
                .findFirst()
                .orElseThrow()];
    return RoaringBitmap.addOffset(
        RoaringBitmap.and(positions, RoaringBitmap.bitmapOfRange(first, first + file.rowCount())),
        -first);
  }

  private Optional<ColumnStatistics> findStatistics(Field field) {
    return statisticsByColumn.computeIfAbsent(getColumnKey(field), _ -> uniteStatistics(field));
  }

  List<DataFile> getFiles() {
    return files;
  }

  boolean hasFileAt(int index, long fileId) {
    return index < fileIds.length && fileIds[index] == fileId;
  }

  DataCache.ColumnKey getColumnKey(Field field) {
    return DataCache.ColumnKey.of(id, 0, field);
  }

  /** Returns the keys of the columns that may be cached. */
  List<DataCache.ColumnKey> listColumnKeys() {
    return List.copyOf(loadedColumns);
  }

  int getRowCount() {
    return firstPositions[files.size()];
  }

  /**
   * Returns the bundle as one file, in which the rows of unlisted files count as deleted.
   *
   * @param fields the columns that get statistics
   * @param versions for each file, its committed version, or null if the scan does not list it
   */
  FileVersion describe(
      List<Field> fields,
      @Nullable FileVersion[] versions,
      Function<DeletionVector, List<RoaringBitmap>> positionReader) {
    int deletedCount = 0;
    boolean isComplete = true;
    for (FileVersion version : versions) {
      isComplete &= version != null;
      deletedCount += version == null ? 0 : version.deleted().cardinality();
    }
    DeletionVector deleted = lastDeleted;
    if (!isComplete || deletedCount != deleted.cardinality()) {
      deleted = uniteDeletionVectors(versions, positionReader);
      if (isComplete && deletedCount > lastDeleted.cardinality()) {
        lastDeleted = deleted;
      }
    }
    List<ColumnStatistics> statistics = new ArrayList<>(fields.size());
    for (Field field : fields) {
      findStatistics(field).ifPresent(statistics::add);
    }
    DataFile first = files.getFirst();
    return new FileVersion(
        new DataFile(
            id,
            first.objectName(),
            getRowCount(),
            0,
            first.partitionSpecId(),
            first.partitionValues(),
            statistics,
            List.of(),
            null,
            null,
            /* sortFieldIds= */ null),
        FileVersion.UNASSIGNED,
        FileVersion.UNASSIGNED,
        deleted,
        isComplete);
  }

  /**
   * Decodes {@code fields} of all rows, with one pass over each file. It does not yield its CPU
   * slot, since queries of a higher priority may be waiting for the same columns.
   */
  List<PackedColumn> readColumns(
      List<Field> fields, Function<List<DataFile>, List<RangeReader>> opener) {
    List<Concatenation> columns =
        fields.stream().map(field -> new Concatenation(field.type(), getRowCount())).toList();
    for (Field field : fields) {
      if (isTooLarge(field)) {
        throw new ColumnTooLargeException(field);
      }
      loadedColumns.add(getColumnKey(field));
    }
    long[] stringBytes = new long[fields.size()];
    ColumnReader reader = new ColumnReader();
    List<RangeReader> inputs = List.of();
    for (int index = 0; index < files.size(); index++) {
      DataFile file = files.get(index);
      int groupSize = OverlappedReads.MAX_FILE_COUNT;
      if (index % groupSize == 0) {
        inputs = opener.apply(files.subList(index, Math.min(files.size(), index + groupSize)));
      }
      RangeReader input = inputs.get(index % groupSize);
      CachedFile layout = CachedFile.read(file, input);
      for (CachedFile.Segment segment : layout.segments()) {
        for (int i = 0; i < fields.size(); i++) {
          Field field = fields.get(i);
          ColumnChunk chunk = layout.findChunk(segment, field);
          if (chunk == null) {
            columns.get(i).appendCopies(file.getConstant(field), segment.rowCount());
          } else {
            stringBytes[i] += segment.firstRow() == 0 ? chunk.getStringBytes() : 0;
            if (stringBytes[i] > CachedFile.MAX_SEGMENT_STRING_BYTES) {
              largeFieldIds.add(field.id());
              throw new ColumnTooLargeException(field);
            }
            reader.open(input, chunk, field);
            columns
                .get(i)
                .append(
                    reader.readRange(segment.firstRow(), segment.rowCount()), segment.rowCount());
          }
        }
      }
    }
    ColumnPacker packer = new ColumnPacker();
    return columns.stream().map(column -> packer.pack(column.build(), getRowCount())).toList();
  }

  private DeletionVector uniteDeletionVectors(
      @Nullable FileVersion[] versions,
      Function<DeletionVector, List<RoaringBitmap>> positionReader) {
    BitSet positions = new BitSet(getRowCount());
    for (int i = 0; i < versions.length; i++) {
      FileVersion version = versions[i];
      int firstPosition = firstPositions[i];
      if (version == null) {
        positions.set(firstPosition, firstPositions[i + 1]);
      } else {
        for (RoaringBitmap part : positionReader.apply(version.deleted())) {
          part.forEach((int position) -> positions.set(firstPosition + position));
        }
      }
    }
    return DeletionVector.of(BitSetUtil.bitmapOf(positions));
  }

  /** Returns nothing if one file has no statistics for {@code field}. */
  private Optional<ColumnStatistics> uniteStatistics(Field field) {
    StatisticsUnion union = new StatisticsUnion(field.type(), field.id());
    for (DataFile file : files) {
      ColumnStatistics statistics = PackedStatistics.find(file, field);
      if (statistics == null) {
        return Optional.empty();
      }
      union.add(statistics, file.rowCount());
    }
    return Optional.of(union.build());
  }

  /** One column of the files that have been read. */
  private static final class Concatenation {
    private final Type type;
    private final ColumnBuilder values;

    private final int totalRowCount;

    /** Null unless the first file's column has a dictionary: other strings rarely repeat. */
    private @Nullable DictionaryMerger strings;

    Concatenation(Type type, int rowCount) {
      this.type = type;
      values = new ColumnBuilder(type);
      totalRowCount = rowCount;
    }

    void append(ColumnVector column, int rowCount) {
      if (strings == null && values.getRowCount() == 0 && column instanceof DictionaryColumn) {
        strings = new DictionaryMerger(totalRowCount);
      }
      if (strings != null) {
        strings.append((BytesColumn) column, rowCount);
      } else {
        values.appendRange(column, 0, rowCount);
      }
    }

    void appendCopies(Value value, int rowCount) {
      ColumnBuilder copies = new ColumnBuilder(type);
      while (copies.getRowCount() < rowCount) {
        copies.appendValue(value);
      }
      append(copies.getView(), rowCount);
    }

    ColumnVector build() {
      return strings != null ? strings.build() : values.getView();
    }
  }
}
