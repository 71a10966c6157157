package io.wharf.exec.scan;

import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.TinyFile;
import io.wharf.schema.Field;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Value;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The live rows of many tiny files, coalesced so that they are filtered as one batch. Not
 * thread-safe.
 */
final class TinyFileRows {
  private final TableScan scan;
  private final List<Field> fields;
  private final ColumnBuilder[] columns;
  private int rowCount;

  TinyFileRows(TableScan scan) {
    this.scan = scan;
    this.fields = scan.filter.getFields();
    this.columns = new ColumnBuilder[fields.size()];
    Arrays.setAll(columns, i -> new ColumnBuilder(fields.get(i).type()));
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Appends the live rows of {@code version}, using {@code liveRows} as scratch space. Returns
   * false if they are too wide.
   */
  boolean tryAppend(FileVersion version, int[] liveRows) {
    TinyFile file = scan.cache.getTinyFile(version.file(), scan.storeBytes);
    if (!file.isDecoded()) {
      return false;
    }
    List<RoaringBitmap> deletedParts =
        scan.cache.getDeletedPositions(version.deleted(), scan.storeBytes);
    int fileRowCount = version.file().rowCount();
    Arrays.fill(liveRows, 0, fileRowCount, 1);
    for (RoaringBitmap part : deletedParts) {
      part.forEach((int position) -> liveRows[position] = 0);
    }
    int liveCount = 0;
    for (int position = 0; position < fileRowCount; position++) {
      int liveFlag = liveRows[position];
      liveRows[liveCount] = position;
      liveCount += liveFlag;
    }
    for (int i = 0; i < columns.length; i++) {
      Field field = fields.get(i);
      ColumnVector stored = file.findColumn(field);
      if (stored != null && stored.nulls() == null) {
        columns[i].appendSelected(stored, liveRows, 0, liveCount);
        continue;
      }
      Value constant = stored == null ? version.file().getConstant(field) : Value.NULL;
      long base = SystemColumns.getBase(field, version);
      for (int index = 0; index < liveCount; index++) {
        int position = liveRows[index];
        if (stored != null && !stored.isNull(position)) {
          columns[i].appendRow(stored, position);
        } else if (base == FileVersion.UNASSIGNED) {
          columns[i].appendValue(constant);
        } else {
          columns[i].appendLong(base + SystemColumns.getStep(field) * position);
        }
      }
    }
    rowCount += liveCount;
    return true;
  }

  /** Returns the appended rows, which are valid until {@link #reset}. */
  ScanColumns getColumns(ScanWorkspace workspace) {
    return new ScanColumns() {
      @Override
      public ColumnCursor getCursor(int columnIndex) {
        return new ColumnCursor.Resident(
            new PackedColumn.Plain(columns[columnIndex]), workspace.getBuffers(columnIndex));
      }

      @Override
      public boolean isCoveredBy(int columnIndex, Domain domain) {
        return false;
      }
    };
  }

  void reset() {
    for (ColumnBuilder column : columns) {
      column.reset();
    }
    rowCount = 0;
  }
}
