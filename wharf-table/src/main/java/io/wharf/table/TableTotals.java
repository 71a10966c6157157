package io.wharf.table;

import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import org.pcollections.PSet;
import org.pcollections.TreePSet;

/**
 * Aggregates of all tables of a snapshot, which a commit reads without visiting each table. They
 * are derived, and never stored. Immutable.
 *
 * @param permanentFileBytes the sum of {@link HeapSizes#estimateLiveFiles} for permanent tables
 * @param temporaryFileBytes the same for temporary tables
 */
record TableTotals(
    long inlineBytes, long permanentFileBytes, long temporaryFileBytes, PSet<Long> storedViewIds) {
  static final TableTotals EMPTY = new TableTotals(0, 0, 0, TreePSet.empty());

  TableTotals addTable(TableState table) {
    return addBytes(
        table,
        1,
        StoredViews.isStoredView(table.definition)
            ? storedViewIds.plus(table.definition.id())
            : storedViewIds);
  }

  TableTotals removeTable(TableState table) {
    return addBytes(table, -1, storedViewIds.minus(table.definition.id()));
  }

  private TableTotals addBytes(TableState table, int sign, PSet<Long> nextViewIds) {
    long fileBytes = sign * HeapSizes.estimateLiveFiles(table);
    boolean isTemporary = TableDefinition.isTemporarySchema(table.definition.schemaName());
    return new TableTotals(
        inlineBytes + sign * table.getInlineBytes(),
        permanentFileBytes + (isTemporary ? 0 : fileBytes),
        temporaryFileBytes + (isTemporary ? fileBytes : 0),
        nextViewIds);
  }
}
