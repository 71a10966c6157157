package io.wharf.table.backup;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import java.util.List;
import java.util.Objects;

/**
 * The tables that may have replaced {@code table} between the snapshots {@code saved} and {@code
 * newer}. A rebuilt table has a new id and nothing records its origin, so this is a superset.
 */
record TableSuccessors(TableDefinition table, Snapshot saved, Snapshot newer) {
  List<TableDefinition> listLiveTables() {
    return newer.getTables().stream()
        .map(TableState::getDefinition)
        .filter(other -> TableKind.of(other) == TableKind.USER)
        .filter(other -> TableKeys.findEraseKey(other) != null && isCandidate(other.id()))
        .filter(
            other ->
                hasSameName(other, table)
                    || hasSameSecret(other, table)
                    || hasVacatedName()
                    || (other.schemaName().equals(table.schemaName())
                        && hasErasedUnderName(other.id())))
        .toList();
  }

  /** Returns whether a successor has been dropped with the tombstones of later erasures. */
  boolean hasDroppedErasures() {
    return newer.getErasures().keySet().stream()
        .filter(id -> newer.findTable(id) == null && isCandidate(id) && hasLaterErasures(id))
        .anyMatch(id -> hasVacatedName() || hasErasedUnderName(id));
  }

  boolean hasLaterErasures(long tableId) {
    return countErasedKeys(newer, tableId) > countErasedKeys(saved, tableId);
  }

  /** Returns whether {@code table} had an erase key, and has been dropped or renamed. */
  private boolean hasVacatedName() {
    return TableKeys.findEraseKey(table) != null && !hasKeptName(table.id());
  }

  private static boolean hasSameSecret(TableDefinition left, TableDefinition right) {
    return Objects.equals(
        left.properties().get(TableKeys.ERASE_SECRET),
        right.properties().get(TableKeys.ERASE_SECRET));
  }

  private boolean isCandidate(long tableId) {
    return tableId != table.id() && !hasKeptName(tableId);
  }

  private boolean hasKeptName(long tableId) {
    TableState before = saved.findTable(tableId);
    TableState after = newer.findTable(tableId);
    return before != null
        && after != null
        && hasSameName(before.getDefinition(), after.getDefinition());
  }

  private boolean hasErasedUnderName(long tableId) {
    return hasLaterErasures(tableId)
        && newer.getErasures(tableId).stream()
            .anyMatch(batch -> batch.tableName().equals(table.name()));
  }

  private static boolean hasSameName(TableDefinition left, TableDefinition right) {
    return left.schemaName().equals(right.schemaName()) && left.name().equals(right.name());
  }

  private static long countErasedKeys(Snapshot snapshot, long tableId) {
    return snapshot.getErasures(tableId).stream().mapToLong(ErasureBatch::keyCount).sum();
  }
}
