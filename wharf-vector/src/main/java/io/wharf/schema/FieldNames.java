package io.wharf.schema;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The present and former names by which other writers' files may refer to a table's columns. */
public final class FieldNames {
  /** Followed by a name that RENAME COLUMN replaced; the property's value is the field id. */
  public static final String FORMER_NAME_PREFIX = "former_name.";

  /** Followed by a former name; the value lists the fields that had it after its present holder. */
  public static final String LATER_HOLDERS_PREFIX = "later_holders.";

  /** The property of a table whose columns CREATE TABLE AS took from a query. */
  public static final String CREATED_FROM_QUERY = "created_from_query";

  /**
   * The property of a table with {@code unknown_former_names} that has had no two unrecorded
   * renames, but may be a copy.
   */
  public static final String PRESUMED_COPY = "presumed_copy";

  private final TableDefinition table;
  private final Map<String, Field> fieldsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, Field> fieldsByFormerName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public FieldNames(TableDefinition table) {
    this.table = table;
    table.fields().forEach(field -> fieldsByName.putIfAbsent(field.name(), field));
    NameMapping.getFieldIdsByName(table).forEach(this::addFormerName);
    NameMapping.readFieldIds(table, FORMER_NAME_PREFIX).forEach(this::addFormerName);
  }

  private void addFormerName(String name, int fieldId) {
    if (table.hasField(fieldId) && !table.getField(fieldId).name().equalsIgnoreCase(name)) {
      fieldsByFormerName.putIfAbsent(name, table.getField(fieldId));
    }
  }

  /** Prefers the exact name, then another letter case, then a former name; null without a match. */
  public @Nullable Field findField(String name) {
    Field field = table.findField(name);
    return field != null ? field : fieldsByName.getOrDefault(name, fieldsByFormerName.get(name));
  }

  /**
   * Returns whether {@code next} differs from {@code previous} only by additional former names. Log
   * format 3 has such changes without a new schema version.
   */
  public static boolean addsOnlyFormerNames(TableDefinition previous, TableDefinition next) {
    Map<String, String> properties = new HashMap<>(next.properties());
    return properties
            .keySet()
            .removeIf(
                key ->
                    (key.startsWith(FORMER_NAME_PREFIX)
                            || key.equals(TableProperty.UNKNOWN_FORMER_NAMES.name()))
                        && !previous.properties().containsKey(key))
        && replaceProperties(next, properties).equals(previous);
  }

  private static TableDefinition replaceProperties(
      TableDefinition table, Map<String, String> properties) {
    return new TableDefinition(
        table.id(),
        table.schemaName(),
        table.name(),
        table.schemaVersion(),
        table.fields(),
        table.lastFieldId(),
        table.partitionSpecs(),
        table.sortFieldIds(),
        table.indexFieldIds(),
        Map.copyOf(properties));
  }

  /**
   * Returns {@code unknown_former_names} for a table that is created LIKE this one. It is empty
   * until ADD FILES or a user has settled the option. A name that two columns had is not copied
   * whole.
   */
  public Optional<Boolean> describeCopiedNames() {
    if (table.properties().keySet().stream()
        .anyMatch(key -> key.startsWith(LATER_HOLDERS_PREFIX))) {
      return Optional.of(true);
    }
    return isOptionSettled() ? Optional.of(hasUnknownFormerNames()) : Optional.empty();
  }

  /** Returns whether {@code unknown_former_names} is set, or a file's names have been mapped. */
  public boolean isOptionSettled() {
    return table.properties().containsKey(TableProperty.UNKNOWN_FORMER_NAMES.name())
        || !NameMapping.getFieldIdsByName(table).isEmpty();
  }

  public boolean hasUnknownFormerNames() {
    return table.getProperty(TableProperty.UNKNOWN_FORMER_NAMES);
  }

  /**
   * Returns whether this table, or the one that it is LIKE, may have had two unrecorded renames.
   */
  public boolean mayHaveUnrecordedRenames() {
    return hasUnknownFormerNames()
        && !table.properties().containsKey(PRESUMED_COPY)
        && (table.schemaVersion() > 2 || table.getLikeSourceId() != 0);
  }

  /** Returns a map whose keys ignore case. It has no dropped column. */
  public Map<String, Field> getFieldsByFormerName() {
    return Collections.unmodifiableMap(fieldsByFormerName);
  }
}
