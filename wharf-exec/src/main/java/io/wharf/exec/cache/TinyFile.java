package io.wharf.exec.cache;

import io.wharf.schema.Field;
import io.wharf.schema.NameMapping;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DecimalWidths;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All columns of a file with few rows, decoded, so that a scan needs one cache lookup and no
 * Parquet metadata. Immutable.
 */
public final class TinyFile {
  private static final int MAX_ROW_COUNT = 128;
  private static final int COLUMN_OVERHEAD_BYTES = 100;
  private static final int MAX_STRING_BYTES = 128 << 10;

  private final int rowCount;
  private final int[] fieldIds;
  private final Type[] types;
  private final ColumnVector[] columns;
  private final long retainedBytes;
  private final boolean isDecoded;

  TinyFile(CachedFile file, RangeReader input) {
    rowCount = Math.toIntExact(file.footer().getRowCount());
    List<ParquetColumn> storedColumns = file.footer().getColumns();
    isDecoded =
        file.footer().getRowGroups().stream().mapToLong(group -> group.getStringBytes()).sum()
                <= MAX_STRING_BYTES
            && storedColumns.stream()
                .noneMatch(column -> column.isSupported() && column.getType().isNested());
    int[] columnIndexes =
        IntStream.range(0, isDecoded ? storedColumns.size() : 0)
            .filter(
                index ->
                    storedColumns.get(index).isSupported()
                        && file.getFieldId(index) != NameMapping.NO_FIELD)
            .toArray();
    fieldIds = new int[columnIndexes.length];
    types = new Type[fieldIds.length];
    columns = new ColumnVector[fieldIds.length];
    ColumnReader reader = new ColumnReader();
    long bytes = 0;
    for (int i = 0; i < fieldIds.length; i++) {
      ParquetColumn column = storedColumns.get(columnIndexes[i]);
      fieldIds[i] = file.getFieldId(columnIndexes[i]);
      types[i] = column.getType();
      ColumnBuilder builder = new ColumnBuilder(types[i]);
      for (CachedFile.Segment segment : file.segments()) {
        ColumnChunk chunk = segment.rowGroup().getChunk(column);
        reader.open(input, chunk);
        builder.appendRange(reader.readRange(0, segment.rowCount()), 0, segment.rowCount());
      }
      columns[i] = builder.getView();
      bytes += COLUMN_OVERHEAD_BYTES + builder.getRetainedBytes();
    }
    retainedBytes = bytes;
  }

  public static boolean isTiny(DataFile file) {
    return file.rowCount() <= MAX_ROW_COUNT
        && file.byteSize() <= ParquetFooter.SMALL_FILE_BYTES
        && FastPath.TINY_FILE.isEnabled();
  }

  /**
   * Returns false if the file is small only because wide values compress well, or has nested
   * columns, whose text depends on their fields. It then holds no column.
   */
  public boolean isDecoded() {
    return isDecoded;
  }

  /** Returns null if the file lacks {@code field}. */
  public @Nullable ColumnVector findColumn(Field field) {
    for (int i = 0; i < fieldIds.length; i++) {
      if (fieldIds[i] == field.id()) {
        CachedFile.requireRepresentation(types[i], field);
        return DecimalWidths.convertColumn(columns[i], rowCount, field.type().getPhysicalType());
      }
    }
    return null;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }
}
