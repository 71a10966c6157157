package io.wharf.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The fields that column names in adopted files stand for, stored among a table's properties.
 *
 * <p>Invariant: a name never changes its field, so Iceberg's one mapping for a table describes all
 * of its files, whichever columns are renamed, dropped or added later.
 */
public final class NameMapping {
  /** The field id of a column that the table ignores. */
  public static final int NO_FIELD = 0;

  private static final String PROPERTY_PREFIX = "name_mapping.";

  private NameMapping() {}

  public static Map<String, Integer> getFieldIdsByName(TableDefinition table) {
    return readFieldIds(table, PROPERTY_PREFIX);
  }

  static Map<String, Integer> readFieldIds(TableDefinition table, String prefix) {
    Map<String, Integer> fieldIds = new TreeMap<>();
    table
        .properties()
        .forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                fieldIds.put(key.substring(prefix.length()), Integer.parseInt(value));
              }
            });
    return fieldIds;
  }

  /** Returns the next version of {@code table}, which also maps {@code fieldIdsByName}. */
  public static TableDefinition addNames(
      TableDefinition table, Map<String, Integer> fieldIdsByName) {
    Map<String, String> properties = new HashMap<>(table.properties());
    fieldIdsByName.forEach(
        (name, fieldId) -> properties.put(PROPERTY_PREFIX + name, fieldId.toString()));
    return table.withProperties(Map.copyOf(properties));
  }
}
