package io.wharf.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A SQL index or key constraint: a name for a table's {@code unique_key}, or for some of its {@code
 * index_columns}. Those options alone decide what is enforced and indexed.
 *
 * <p>Invariant: the fields of each unique index are those of {@code unique_key}.
 */
public record TableIndex(String name, Kind kind, List<Integer> fieldIds) {
  /** Precedes the index's name in the name of the table property that stores it. */
  public static final String PROPERTY_PREFIX = "index.";

  /** The names are stored. */
  public enum Kind {
    PRIMARY_KEY,
    UNIQUE_CONSTRAINT,
    UNIQUE_INDEX,
    INDEX;

    public boolean isUnique() {
      return this != INDEX;
    }

    public boolean isConstraint() {
      return this == PRIMARY_KEY || this == UNIQUE_CONSTRAINT;
    }
  }

  /**
   * Returns the declared indexes, and one with a generated name for each option entry that has
   * none.
   */
  public static List<TableIndex> listAll(TableDefinition table) {
    List<TableIndex> indexes = new ArrayList<>(listDeclared(table));
    List<Integer> uniqueKey = TableKeys.getUniqueKey(table).stream().map(Field::id).toList();
    Predicate<String> isTaken = name -> indexes.stream().anyMatch(index -> index.name.equals(name));
    if (!uniqueKey.isEmpty() && indexes.stream().noneMatch(index -> index.kind.isUnique())) {
      indexes.add(createWithGeneratedName(table, Kind.UNIQUE_CONSTRAINT, uniqueKey, isTaken));
    }
    for (Integer fieldId : table.indexFieldIds()) {
      if (listDeclared(table).stream().noneMatch(index -> index.fieldIds.contains(fieldId))) {
        indexes.add(createWithGeneratedName(table, Kind.INDEX, List.of(fieldId), isTaken));
      }
    }
    return indexes;
  }

  /** Returns false only if {@link #listAll} has no index named {@code name}, and parses none. */
  public static boolean mayHaveName(TableDefinition table, String name) {
    return name.startsWith(table.name()) || table.properties().containsKey(PROPERTY_PREFIX + name);
  }

  /** Returns the indexes that the table's properties store, ordered by name. */
  public static List<TableIndex> listDeclared(TableDefinition table) {
    return table.properties().entrySet().stream()
        .filter(property -> property.getKey().startsWith(PROPERTY_PREFIX))
        .sorted(Map.Entry.comparingByKey())
        .map(TableIndex::parseProperty)
        .toList();
  }

  /** Names an index as PostgreSQL does, with a number appended while {@code isTaken}. */
  public static TableIndex createWithGeneratedName(
      TableDefinition table, Kind kind, List<Integer> fieldIds, Predicate<String> isTaken) {
    String baseName =
        kind == Kind.PRIMARY_KEY
            ? table.name() + "_pkey"
            : fieldIds.stream()
                .map(id -> table.getField(id).name())
                .collect(
                    Collectors.joining(
                        "_", table.name() + "_", kind.isConstraint() ? "_key" : "_idx"));
    String name = baseName;
    for (int number = 1; isTaken.test(name); number++) {
      name = baseName + number;
    }
    return new TableIndex(name, kind, fieldIds);
  }

  public String getPropertyName() {
    return PROPERTY_PREFIX + name;
  }

  public String formatPropertyValue() {
    return fieldIds.stream().map(String::valueOf).collect(Collectors.joining(",", kind + ",", ""));
  }

  private static TableIndex parseProperty(Map.Entry<String, String> property) {
    List<String> parts = List.of(property.getValue().split(",", -1));
    return new TableIndex(
        property.getKey().substring(PROPERTY_PREFIX.length()),
        Kind.valueOf(parts.getFirst()),
        parts.stream().skip(1).map(Integer::valueOf).toList());
  }
}
