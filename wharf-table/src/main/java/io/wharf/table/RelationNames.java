package io.wharf.table;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import java.util.List;
import java.util.Set;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The names of a snapshot. Invariant: tables and views share one name space in each schema. */
record RelationNames(
    PSet<String> schemaNames,
    PMap<RelationName, Long> tableIds,
    PMap<RelationName, ViewDefinition> views) {
  static final RelationNames EMPTY =
      new RelationNames(TreePSet.empty(), TreePMap.empty(), TreePMap.empty());

  record RelationName(String schemaName, String name) implements Comparable<RelationName> {
    @Override
    public int compareTo(RelationName other) {
      int order = schemaName.compareTo(other.schemaName);
      return order != 0 ? order : name.compareTo(other.name);
    }
  }

  RelationNames addSchema(String schemaName) {
    if (schemaNames.contains(schemaName)) {
      throw WharfException.format(
          SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists", schemaName);
    }
    return new RelationNames(schemaNames.plus(schemaName), tableIds, views);
  }

  RelationNames removeSchema(String schemaName) {
    requireSchema(schemaName);
    for (Set<RelationName> names : List.of(tableIds.keySet(), views.keySet())) {
      for (RelationName name : names) {
        if (name.schemaName().equals(schemaName)) {
          throw WharfException.format(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop schema \"%s\" because it contains \"%s\"",
              schemaName,
              name.name());
        }
      }
    }
    return new RelationNames(schemaNames.minus(schemaName), tableIds, views);
  }

  RelationNames addTable(TableDefinition table) {
    return new RelationNames(
        schemaNames,
        tableIds.plus(requireFree(table.schemaName(), table.name()), table.id()),
        views);
  }

  RelationNames removeTable(TableDefinition table) {
    return new RelationNames(
        schemaNames, tableIds.minus(new RelationName(table.schemaName(), table.name())), views);
  }

  RelationNames addView(ViewDefinition view) {
    return new RelationNames(
        schemaNames, tableIds, views.plus(requireFree(view.schemaName(), view.name()), view));
  }

  RelationNames removeView(String schemaName, String name) {
    RelationName viewName = new RelationName(schemaName, name);
    if (!views.containsKey(viewName)) {
      throw WharfException.format(SqlState.UNDEFINED_TABLE, "view \"%s\" does not exist", name);
    }
    return new RelationNames(schemaNames, tableIds, views.minus(viewName));
  }

  private void requireSchema(String schemaName) {
    if (!schemaNames.contains(schemaName) && !TableDefinition.isTemporarySchema(schemaName)) {
      throw WharfException.format(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", schemaName);
    }
  }

  private RelationName requireFree(String schemaName, String name) {
    requireSchema(schemaName);
    RelationName relationName = new RelationName(schemaName, name);
    if (tableIds.containsKey(relationName) || views.containsKey(relationName)) {
      throw WharfException.format(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
    return relationName;
  }
}
