package io.wharf.coordinator.statement;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.sql.plan.ColumnInputs;
import io.wharf.sql.plan.ColumnInputs.ScannedColumn;
import io.wharf.sql.plan.ExternalValues;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.ColumnSources;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ColumnCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Logs the tables and columns from which a write takes rows, so that a restore can follow those
 * rows.
 */
final class RowSources {
  /** A write with more pairs of columns is logged without them. */
  private static final int MAX_COLUMN_COPY_COUNT = 16_384;

  private RowSources() {}

  /** The logical plan has the tables that a materialized view replaces in the fragments. */
  static Stream<Long> streamScannedIds(PlannedWrite planned) {
    return Stream.concat(
            Stream.of(planned.modification().root()),
            planned.plan().fragments().stream().map(Fragment::root))
        .flatMap(root -> PlanNodes.collect(root, PlanNode.Scan.class).stream())
        .map(PlanNode.Scan::tableId);
  }

  static List<Change> planCopy(PlannedWrite planned, ExecutedWrite write) {
    boolean hasRows = !write.rows().files().isEmpty();
    boolean isCommitted = isCommitted(write.scope(), write.table().id());
    if (!hasRows && isCommitted) {
      return List.of();
    }
    // An undeclared write counts as a load, so a table that clients write needs no declarations.
    boolean isExhaustive =
        hasRows
            && !(isCommitted
                && write.scope().catalog().getSnapshot().getLineage().hasLoad(write.table()))
            && !ExternalValues.mayLoadRows(planned.modification());
    return planCopy(
        write.scope(), planned.modification(), Map.of(), streamScannedIds(planned), isExhaustive);
  }

  /**
   * Omits the copies from other tables that the lineage has, so that a recurring MERGE logs no
   * more.
   *
   * @param partsBySourceName the earlier changes of the WITH clause of {@code write}
   */
  static List<Change> planCopy(
      StatementScope scope,
      Modification write,
      Map<String, Modification> partsBySourceName,
      Stream<Long> scannedIds,
      boolean isExhaustive) {
    TableDefinition target = write.table();
    if (TableKind.of(target) != TableKind.USER) {
      return List.of();
    }
    Snapshot snapshot = scope.catalog().getSnapshot();
    Map<Long, Set<ColumnCopy>> copiesBySourceId = new LinkedHashMap<>();
    scannedIds.forEach(id -> copiesBySourceId.computeIfAbsent(id, _ -> new TreeSet<>()));
    boolean isTraced =
        copiesBySourceId.isEmpty()
            || addColumns(write, partsBySourceName, snapshot, copiesBySourceId);
    boolean isCommitted = isCommitted(scope, target.id());
    List<Long> sourceIds = new ArrayList<>();
    Map<Long, List<ColumnCopy>> columnsBySourceId = new HashMap<>();
    copiesBySourceId.forEach(
        (id, copies) -> {
          TableState source = snapshot.findTable(id);
          boolean isLogged;
          if (id == target.id()) {
            isLogged = !isTraced || !copies.isEmpty();
          } else if (source == null) {
            isLogged = snapshot.getDroppedTables().findEntry(id) != null;
          } else {
            isLogged =
                TableKind.of(source.getDefinition()) == TableKind.USER
                    && !(isTraced
                        && isCommitted
                        && isCommitted(scope, id)
                        && snapshot.getLineage().hasCopy(source.getDefinition(), target, copies));
          }
          if (isLogged) {
            sourceIds.add(id);
            if (isTraced) {
              columnsBySourceId.put(id, List.copyOf(copies));
            }
          }
        });
    return sourceIds.isEmpty() && !isExhaustive
        ? List.of()
        : List.of(
            new Change.CopyRows(
                target.id(), List.copyOf(sourceIds), isExhaustive, Map.copyOf(columnsBySourceId)));
  }

  /** Returns false if {@code write} exceeds {@link #MAX_COLUMN_COPY_COUNT}. */
  private static boolean addColumns(
      Modification write,
      Map<String, Modification> partsBySourceName,
      Snapshot snapshot,
      Map<Long, Set<ColumnCopy>> copiesBySourceId) {
    if (write.newRows() == null) {
      return true;
    }
    ColumnInputs inputs = new ColumnInputs(write.root(), partsBySourceName);
    List<Field> fields = write.table().fields();
    int copyCount = 0;
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      for (ScannedColumn column : inputs.findScannedColumns(write.newRows().values().get(index))) {
        Field source = column.field();
        if (column.tableId() != write.table().id()
            || (source != null && (column.isComputed() || source.id() != field.id()))) {
          String sourceName =
              source == null
                  ? ColumnSources.ANY_COLUMN
                  : getPresentName(column.tableId(), source, snapshot);
          copiesBySourceId
              .computeIfAbsent(column.tableId(), _ -> new TreeSet<>())
              .add(
                  new ColumnCopy(sourceName, field.name(), column.isComputed(), column.isDirect()));
          copyCount++;
        }
      }
      if (copyCount > MAX_COLUMN_COPY_COUNT) {
        return false;
      }
    }
    return true;
  }

  /** The scan of a past version has the column's name of that time. */
  private static String getPresentName(long tableId, Field field, Snapshot snapshot) {
    TableState table = snapshot.findTable(tableId);
    return table != null && table.getDefinition().hasField(field.id())
        ? table.getDefinition().getField(field.id()).name()
        : field.name();
  }

  private static boolean isCommitted(StatementScope scope, long tableId) {
    return scope.transactions().getTransaction().getBase().findTable(tableId) != null;
  }
}
