package io.wharf.sql.binder;

import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.LogicalStatement.RowColumns;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Binds the changes of a table's definition that follow from a write of a member's keys. */
public final class KeyCopyBinder {
  private KeyCopyBinder() {}

  /**
   * Returns the next definitions of the tables whose {@link CopiedKeys} {@code statement} extends.
   *
   * @param mayJoin whether a table can join a domain without an explicit option
   */
  public static Collection<TableDefinition> recordCopiedKeys(
      BoundStatement statement, Predicate<TableDefinition> mayJoin, Catalog catalog) {
    List<BoundStatement> parts =
        statement instanceof BoundStatement.ModifyingWith with ? with.parts() : List.of(statement);
    Map<String, Modification> partsBySourceName = new HashMap<>();
    Map<Long, TableDefinition> tablesById = new HashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      if (!(parts.get(index) instanceof BoundStatement.Modify modify)) {
        continue;
      }
      Modification write = modify.modification();
      TableDefinition table = write.table();
      Map<Integer, Set<String>> origins = findOrigins(write, partsBySourceName, catalog);
      partsBySourceName.put(BoundStatement.ModifyingWith.getSourceName(index), write);
      if (origins.isEmpty()) {
        continue;
      }
      Map<String, String> properties =
          new HashMap<>(tablesById.getOrDefault(table.id(), table).properties());
      properties.putAll(CopiedKeys.describeOrigins(origins));
      if (!mayJoin.test(table)) {
        origins.replaceAll((_, _) -> Set.of(KeyOrigins.OTHER));
        properties.putAll(CopiedKeys.describeOrigins(origins));
      }
      if (!properties.equals(table.properties())) {
        tablesById.put(table.id(), table.withProperties(Map.copyOf(properties)));
      }
    }
    return tablesById.values();
  }

  private static Map<Integer, Set<String>> findOrigins(
      Modification write, Map<String, Modification> partsBySourceName, Catalog catalog) {
    RowColumns newRows = write.newRows();
    if (newRows == null
        || CopiedKeys.isDecided(write.table())
        || (partsBySourceName.isEmpty() && !mayReadKeys(write.root(), catalog))) {
      return Map.of();
    }
    // The join of an UPDATE or a MERGE equates the target's own values, which it does not copy.
    return KeyOrigins.findKeyFields(
        write.root(),
        write.table().fields(),
        newRows.values(),
        write.positionDeletes() == null,
        partsBySourceName,
        catalog);
  }

  /** Spares most writes the analysis of each value. */
  private static boolean mayReadKeys(PlanNode plan, Catalog catalog) {
    return PlanNodes.containsMatch(
        plan,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            TableDefinition source = catalog.findDefinition(scan.tableId());
            return source == null
                || EraseDomains.isMember(source)
                || !CopiedKeys.getOrigins(source).isEmpty();
          }
          return PlanNodes.getRepresentativeExpressions(node).stream()
              .anyMatch(
                  value -> Expressions.containsMatch(value, Expression.Subquery.class::isInstance));
        });
  }

  /**
   * Returns the ALTER TABLE by which {@code table} joins as a copy, or null if that is ambiguous.
   */
  public static BoundStatement.@Nullable AlterTable bindJoin(
      TableDefinition table, Catalog catalog) {
    TableDefinitionBuilder builder = new TableDefinitionBuilder(table);
    new MembershipBinder(catalog).joinIfUnambiguous(builder);
    TableDefinition next = builder.build();
    return EraseDomains.isMember(next)
        ? new BoundStatement.AlterTable(table, next, null, "ALTER TABLE")
        : null;
  }
}
