package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.KeyOrigins.ColumnOrigins;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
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
   * Returns the next definitions of the tables whose {@link CopiedKeys} {@code statement} changes.
   *
   * @param mayJoin whether a table can join a domain without an explicit option
   * @param isEmpty whether a table has no rows before the statement
   */
  public static List<TableDefinition> recordCopiedKeys(
      BoundStatement statement,
      Predicate<TableDefinition> mayJoin,
      Predicate<TableDefinition> isEmpty,
      Catalog catalog) {
    List<BoundStatement> parts =
        statement instanceof BoundStatement.ModifyingWith with ? with.parts() : List.of(statement);
    Map<String, Modification> partsBySourceName = new HashMap<>();
    Map<Long, Target> targetsById = new HashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      BoundStatement part = parts.get(index);
      TableDefinition table = findTarget(part);
      if (table != null && !CopiedKeys.isDecided(table)) {
        Target known = targetsById.get(table.id());
        // An undo brings back the rows that the record describes.
        boolean hasNoRows =
            known == null && !(part instanceof BoundStatement.Undo) && isEmpty.test(table);
        ColumnOrigins written = findOrigins(part, table, hasNoRows, partsBySourceName, catalog);
        ColumnOrigins existing =
            known != null ? known.origins() : hasNoRows ? ColumnOrigins.NONE : readOrigins(table);
        targetsById.put(table.id(), new Target(table, existing.combineWith(written)));
      }
      if (part instanceof BoundStatement.Modify modify) {
        partsBySourceName.put(
            BoundStatement.ModifyingWith.getSourceName(index), modify.modification());
      }
    }
    List<TableDefinition> tables = new ArrayList<>();
    for (Target target : targetsById.values()) {
      TableDefinition table = target.table();
      Map<Integer, Set<String>> origins = target.origins().selectKeyFields();
      if (!origins.isEmpty() && !mayJoin.test(table)) {
        origins.values().forEach(names -> names.add(KeyOrigins.OTHER));
      }
      Map<String, String> properties =
          CopiedKeys.replaceOrigins(table, origins, target.origins().deadlineDays());
      if (!properties.equals(table.properties())) {
        tables.add(table.withProperties(properties));
      }
    }
    return tables;
  }

  /** {@code origins} covers the rows of {@code table}, and the statement's earlier parts. */
  private record Target(TableDefinition table, ColumnOrigins origins) {}

  /** Returns the existing table that {@code statement} writes values to, or null. */
  private static @Nullable TableDefinition findTarget(BoundStatement statement) {
    if (statement instanceof BoundStatement.Modify modify) {
      return modify.modification().newRows() == null ? null : modify.modification().table();
    }
    if (statement instanceof BoundStatement.CopyFrom copy) {
      return copy.modification().table();
    }
    if (statement instanceof BoundStatement.Undo undo) {
      return undo.modification().table();
    }
    return statement instanceof BoundStatement.AddFiles add ? add.table() : null;
  }

  /** A column without a record counts as holding other values. */
  private static ColumnOrigins readOrigins(TableDefinition table) {
    Map<Integer, Set<String>> recorded = CopiedKeys.getOrigins(table);
    Map<Integer, Set<String>> origins =
        new HashMap<>(ColumnOrigins.ofOtherValues(table.fields()).originsByFieldId());
    origins.putAll(recorded);
    return new ColumnOrigins(
        origins, recorded.isEmpty() ? Integer.MAX_VALUE : CopiedKeys.getDeadlineDays(table));
  }

  private static ColumnOrigins findOrigins(
      BoundStatement statement,
      TableDefinition table,
      boolean hasNoRows,
      Map<String, Modification> partsBySourceName,
      Catalog catalog) {
    if (!(statement instanceof BoundStatement.Modify modify)
        || (partsBySourceName.isEmpty() && !mayReadKeys(modify.modification().root(), catalog))) {
      return ColumnOrigins.ofOtherValues(table.fields());
    }
    Modification write = modify.modification();
    return KeyOrigins.findOrigins(
        write.root(),
        table.fields(),
        requireNonNull(write.newRows()).values(),
        partsBySourceName,
        write.positionDeletes() == null
            ? KeyOrigins.Target.NONE
            : new KeyOrigins.Target(table.id(), write.positionDeletes().targetScanId(), hasNoRows),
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
