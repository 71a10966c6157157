package io.wharf.exec.cache;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The footer of a data file and its division into segments. Immutable.
 *
 * @param adoption null if the footer has the field ids
 */
public record CachedFile(
    ParquetFooter footer, List<Segment> segments, @Nullable Adoption adoption) {

  /** The most rows in a segment, the unit of caching and of parallel work. */
  public static final int MAX_SEGMENT_ROWS = 1 << 17;

  /** Wide rows make shorter segments, since a scan decodes a segment's column at once. */
  static final int MAX_SEGMENT_STRING_BYTES = 16 << 20;

  private static final int SEGMENT_BYTES = 128;

  /**
   * Consecutive rows of one row group.
   *
   * @param firstPosition the position in the file of the segment's row 0
   * @param firstRow the row in the group of the segment's row 0
   */
  public record Segment(RowGroup rowGroup, int firstPosition, int firstRow, int rowCount) {}

  static CachedFile read(DataFile file, RangeReader input) {
    ParquetFooter footer = file.readFooter(input);
    List<Segment> segments = new ArrayList<>();
    for (RowGroup group : footer.getRowGroups()) {
      int maxRowCount = computeSegmentRowCount(group);
      for (int row = 0; row < group.getRowCount(); row += maxRowCount) {
        int rowCount = Math.min(maxRowCount, group.getRowCount() - row);
        segments.add(new Segment(group, (int) group.getFirstRow() + row, row, rowCount));
      }
    }
    return new CachedFile(footer, List.copyOf(segments), file.adoption());
  }

  /**
   * A segment that would be only a few batches gains nothing from its length, and is made smaller.
   */
  private static int computeSegmentRowCount(RowGroup group) {
    int rowCount = group.computeSliceRowCount(MAX_SEGMENT_STRING_BYTES, MAX_SEGMENT_ROWS);
    return rowCount > 8 * Batch.MAX_ROWS ? rowCount : Math.max(1, rowCount / 8);
  }

  int getFieldId(int columnIndex) {
    return adoption == null
        ? footer.getColumns().get(columnIndex).getFieldId()
        : adoption.fieldIds().get(columnIndex);
  }

  private @Nullable ParquetColumn findColumn(int fieldId) {
    return Adoption.findColumn(adoption, footer, fieldId);
  }

  /** Returns null if the file lacks {@code field}: see {@link DataFile#getConstant}. */
  public @Nullable ColumnChunk findChunk(Segment segment, Field field) {
    ParquetColumn outermost = findColumn(field.getColumnId());
    ParquetColumn column = outermost == null ? null : outermost.findPart(field);
    if (column == null) {
      return null;
    }
    requireRepresentation(column.getType(), field);
    return segment.rowGroup().getChunk(column);
  }

  static void requireRepresentation(Type storedType, Field field) {
    boolean areDecimals =
        storedType.kind() == TypeKind.DECIMAL && field.type().kind() == TypeKind.DECIMAL;
    if ((!areDecimals && storedType.getPhysicalType() != field.type().getPhysicalType())
        || (!storedType.isNested() && storedType.scale() != field.type().scale())) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "column \"%s\" has type %s, but a data file stores it as %s",
          field.name(),
          field.type(),
          storedType);
    }
  }

  long getRetainedBytes() {
    return footer.getRetainedBytes() + (long) SEGMENT_BYTES * segments.size();
  }
}
