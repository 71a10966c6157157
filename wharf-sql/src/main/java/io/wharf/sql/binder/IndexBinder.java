package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableIndex;
import io.wharf.schema.TableKeys;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.collection.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps indexes and key constraints onto the options {@code unique_key} and {@code index_columns}.
 */
final class IndexBinder {
  private final Catalog catalog;
  private final RelationResolver relations;

  IndexBinder(BindState state) {
    this.catalog = state.getContext().getCatalog();
    this.relations = state.getRelations();
  }

  /** Returns whether a relation or an index in the schema of {@code table} has {@code name}. */
  boolean isNameTaken(TableDefinition table, String name) {
    catalog.recordIndexLookup(table.schemaName(), name);
    return name.equals(table.name())
        || catalog.findRelation(table.schemaName(), name) != null
        || findIndex(table, name) != null
        || catalog.listTables(table.schemaName()).stream()
            .anyMatch(other -> other.id() != table.id() && findIndex(other, name) != null);
  }

  void addIndex(TableDefinitionBuilder definition, Definition.AddIndex added) {
    TableDefinition table = definition.build();
    DefinitionBinder.checkDistinctNames(added.columnNames());
    List<Integer> fieldIds = Lists.mapAll(added.columnNames(), definition::resolveKeyFieldId);
    if (added.name() != null && isNameTaken(table, added.name())) {
      throw WharfException.format(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", added.name());
    }
    if (added.kind() == TableIndex.Kind.PRIMARY_KEY) {
      requireNoPrimaryKey(table);
      added.columnNames().forEach(definition::setNotNull);
    }
    List<String> uniqueKey = Lists.mapAll(TableKeys.getUniqueKey(table), Field::name);
    if (added.kind().isUnique()
        && !uniqueKey.isEmpty()
        && !Set.copyOf(uniqueKey).equals(Set.copyOf(added.columnNames()))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "table \"%s\" already has the unique key (%s), and cannot have a second one (%s)",
          table.name(),
          String.join(", ", uniqueKey),
          String.join(", ", added.columnNames()));
    }
    TableIndex index =
        added.name() == null
            ? TableIndex.createWithGeneratedName(
                table, added.kind(), fieldIds, name -> isNameTaken(table, name))
            : new TableIndex(added.name(), added.kind(), fieldIds);
    definition.setIndexes(
        Lists.concatenate(TableIndex.listAll(table), List.of(index)),
        Stream.concat(table.indexFieldIds().stream(), fieldIds.stream()).distinct().toList());
  }

  /** Gives the options that were copied from {@code source} its indexes too, under new names. */
  void copyIndexes(TableDefinitionBuilder definition, TableDefinition source) {
    TableDefinition table = definition.build();
    List<TableIndex> copies = new ArrayList<>();
    // The names that these options would get by default are not taken.
    TableDefinition withoutIndexes =
        new TableDefinitionBuilder(table.id(), table.schemaName(), table.name()).build();
    for (TableIndex index : TableIndex.listAll(source)) {
      copies.add(
          TableIndex.createWithGeneratedName(
              table,
              index.kind(),
              Lists.mapAll(
                  index.fieldIds(), id -> definition.resolveKeyFieldId(source.getField(id).name())),
              name ->
                  isNameTaken(withoutIndexes, name)
                      || copies.stream().anyMatch(copy -> copy.name().equals(name))));
    }
    definition.setIndexes(copies, table.indexFieldIds());
  }

  static void dropConstraint(TableDefinitionBuilder definition, Definition.DropConstraint drop) {
    TableDefinition table = definition.build();
    TableIndex index = findIndex(table, drop.name());
    if (index != null && index.kind().isConstraint()) {
      removeIndex(definition, index);
    } else if (!drop.ifExists()) {
      throw WharfException.format(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist",
          drop.name(),
          table.name());
    }
  }

  BoundStatement bindDropIndexes(Definition.DropIndexes drop) {
    Map<Long, TableDefinitionBuilder> definitionsById = new LinkedHashMap<>();
    for (QualifiedName name : drop.names()) {
      TableDefinition table = findIndexedTable(name);
      if (table == null) {
        if (drop.ifExists()) {
          continue;
        }
        throw WharfException.format(SqlState.UNDEFINED_OBJECT, "index \"%s\" does not exist", name);
      }
      TableIndex index = requireNonNull(findIndex(table, name.name()));
      if (index.kind().isConstraint()) {
        throw WharfException.format(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop index \"%s\" because it is a constraint of table \"%s\": use ALTER TABLE ... DROP CONSTRAINT",
            name,
            table.name());
      }
      removeIndex(
          definitionsById.computeIfAbsent(table.id(), _ -> new TableDefinitionBuilder(table)),
          index);
    }
    return new BoundStatement.DropIndexes(
        definitionsById.values().stream().map(TableDefinitionBuilder::build).toList());
  }

  /**
   * Returns null if no index has {@code name}. A generated name can belong to two tables' indexes.
   */
  private @Nullable TableDefinition findIndexedTable(QualifiedName name) {
    for (String schemaName : relations.getCandidateSchemas(name)) {
      catalog.recordIndexLookup(schemaName, name.name());
      List<TableDefinition> tables =
          catalog.listTables(schemaName).stream()
              .filter(table -> findIndex(table, name.name()) != null)
              .toList();
      if (tables.size() > 1) {
        throw WharfException.format(
            SqlState.AMBIGUOUS_ALIAS,
            "index name \"%s\" is ambiguous: set index_columns or unique_key on one of the tables %s",
            name,
            Lists.mapAll(tables, TableDefinition::name));
      }
      if (!tables.isEmpty()) {
        return tables.getFirst();
      }
    }
    return null;
  }

  /** A column stays indexed while another index has it. */
  private static void removeIndex(TableDefinitionBuilder definition, TableIndex removed) {
    TableDefinition table = definition.build();
    List<TableIndex> remaining =
        TableIndex.listAll(table).stream().filter(index -> !index.equals(removed)).toList();
    definition.setIndexes(
        remaining,
        table.indexFieldIds().stream()
            .filter(id -> remaining.stream().anyMatch(index -> index.fieldIds().contains(id)))
            .toList());
  }

  private static void requireNoPrimaryKey(TableDefinition table) {
    if (TableIndex.listDeclared(table).stream()
        .anyMatch(index -> index.kind() == TableIndex.Kind.PRIMARY_KEY)) {
      throw WharfException.format(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"%s\" are not allowed",
          table.name());
    }
  }

  private static @Nullable TableIndex findIndex(TableDefinition table, String name) {
    return TableIndex.listAll(table).stream()
        .filter(index -> index.name().equals(name))
        .findFirst()
        .orElse(null);
  }
}
