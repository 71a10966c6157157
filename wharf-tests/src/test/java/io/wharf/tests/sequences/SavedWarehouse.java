package io.wharf.tests.sequences;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.tests.sequences.BackupSequence.Columns;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A backup, with the rows that the tables of one sequence had in it. */
final class SavedWarehouse {
  private final Warehouse warehouse;
  private final ObjectStore backup = new MemoryObjectStore();
  private final Map<String, Columns> columnsByTable;
  private final Map<String, List<Row>> rowsByTable;

  SavedWarehouse(
      Warehouse warehouse, Map<String, Columns> columnsByTable, Map<String, List<Row>> rowsByTable)
      throws IOException {
    this.warehouse = warehouse;
    this.columnsByTable = new TreeMap<>(columnsByTable);
    this.rowsByTable = rowsByTable;
    Backup.run(warehouse.getStore(), backup, false);
  }

  /**
   * Restores the backup with the warehouse's erasures, and returns the message of a refusal, or
   * null.
   *
   * @param erasedRowIds the rows that were given an erased key, which also lose their earlier
   *     versions
   */
  @Nullable String checkRestore(Set<Long> erasedKeys, Set<Long> erasedRowIds) throws IOException {
    ObjectStore store = new MemoryObjectStore();
    Snapshot restored;
    try {
      restored = Restore.run(backup, store, warehouse.getStore(), false).snapshot();
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw new Violation(Violation.Kind.UNEXPECTED_ERROR, e.toString());
      }
      return String.valueOf(e.getMessage());
    }
    for (Map.Entry<String, Columns> entry : columnsByTable.entrySet()) {
      String name = entry.getKey();
      Columns columns = entry.getValue();
      List<Row> rows =
          readRows(
              store, requireNonNull(restored.findTable(warehouse.getSchemaName(), name)), columns);
      List<Row> missingRows = new ArrayList<>(requireNonNull(rowsByTable.get(name)));
      for (Row row : rows) {
        if (erasedKeys.contains(row.customer())) {
          throw new Violation(Violation.Kind.ERASED_KEY, "restored " + name + " has " + row);
        }
        if (!missingRows.remove(row)) {
          throw new Violation(Violation.Kind.UNEXPECTED_ROW, "restored " + name + " has " + row);
        }
      }
      missingRows.removeIf(
          row -> erasedKeys.contains(row.customer()) || erasedRowIds.contains(row.id()));
      if (!missingRows.isEmpty()) {
        throw new Violation(
            Violation.Kind.MISSING_ROW, "restored " + name + " lacks " + missingRows);
      }
    }
    return null;
  }

  /** Reads the files, since starting a cluster would take longer than the whole sequence. */
  private static List<Row> readRows(ObjectStore store, TableState table, Columns columns)
      throws IOException {
    List<Row> rows = new ArrayList<>();
    for (FileVersion version : table.getFiles()) {
      RoaringBitmap deleted = PuffinFiles.read(store, version.deleted());
      List<Long> ids =
          readColumn(store, version.file(), table.getDefinition().findField(columns.id()));
      List<Long> customers =
          readColumn(store, version.file(), table.getDefinition().findField(columns.customer()));
      for (int position = 0; position < ids.size(); position++) {
        if (!deleted.contains(position)) {
          rows.add(new Row(ids.get(position), customers.get(position)));
        }
      }
    }
    return rows;
  }

  /** A file from before a replacement lacks the column, and has only deleted rows. */
  private static List<Long> readColumn(ObjectStore store, DataFile file, @Nullable Field field) {
    RangeReader input = file.openContent(store);
    ParquetFooter footer = file.readFooter(input);
    ParquetColumn column = Adoption.findColumn(null, footer, requireNonNull(field).id());
    List<Long> numbers = new ArrayList<>();
    ColumnReader reader = new ColumnReader();
    for (RowGroup group : column == null ? List.<RowGroup>of() : footer.getRowGroups()) {
      reader.open(input, group.getChunk(requireNonNull(column)));
      ColumnVector values = reader.readRange(0, group.getRowCount());
      for (int row = 0; row < group.getRowCount(); row++) {
        numbers.add(values.getValue(row) instanceof Value.LongValue(long number) ? number : 0L);
      }
    }
    return numbers;
  }
}
