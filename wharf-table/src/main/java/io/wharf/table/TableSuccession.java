package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One transaction took {@code name} from the table {@code predecessorId}, and ends with the table
 * {@code successorId} of the same schema under it.
 */
public record TableSuccession(long predecessorId, long successorId, String name) {
  /** Returns the successions of the transaction that applies {@code changes} to {@code base}. */
  public static List<TableSuccession> listAll(Snapshot base, List<Change> changes) {
    Map<Long, TableDefinition> lastDefinitions = new HashMap<>();
    List<TableDefinition> allDefinitions = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.AlterTable || change instanceof Change.DropTable) {
        TableState committed = base.findTable(((Change.TableChange) change).tableId());
        if (committed != null) {
          allDefinitions.add(committed.definition);
        }
      }
      if (change instanceof Change.CreateTable(TableDefinition table)) {
        allDefinitions.add(table);
        lastDefinitions.put(table.id(), table);
      } else if (change instanceof Change.AlterTable(TableDefinition table)) {
        allDefinitions.add(table);
        lastDefinitions.put(table.id(), table);
      } else if (change instanceof Change.DropTable(long tableId)) {
        lastDefinitions.remove(tableId);
      }
    }
    Map<RelationNames.RelationName, Long> holderIds = new HashMap<>();
    for (TableDefinition table : lastDefinitions.values()) {
      TableState committed = base.findTable(table.id());
      if (committed == null || !getName(committed.definition).equals(getName(table))) {
        holderIds.put(getName(table), table.id());
      }
    }
    List<TableSuccession> successions = new ArrayList<>();
    for (TableDefinition table : allDefinitions) {
      long holderId = holderIds.getOrDefault(getName(table), table.id());
      if (holderId != table.id()) {
        successions.add(new TableSuccession(table.id(), holderId, table.name()));
      }
    }
    return successions.stream().distinct().toList();
  }

  private static RelationNames.RelationName getName(TableDefinition table) {
    return new RelationNames.RelationName(table.schemaName(), table.name());
  }
}
