package io.wharf.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The ids under which the row digests of adopted files hash their columns.
 *
 * <p>Invariant: a file has the same digests in a table and in its LIKE copies, which inherit those
 * digests although they have other field ids and lack the dropped columns.
 */
public final class DigestIds {
  private static final String PROPERTY_PREFIX = "digest_id.";

  private final TableDefinition table;
  private final Map<String, Integer> inheritedIds;

  public DigestIds(TableDefinition table) {
    this.table = table;
    inheritedIds = NameMapping.readFieldIds(table, PROPERTY_PREFIX);
  }

  /** Returns the names of the file columns that are hashed even if the table ignores them. */
  public Set<String> getInheritedNames() {
    return inheritedIds.keySet();
  }

  /** Returns the id of the file column {@code name}, which holds the field {@code fieldId}. */
  public int getDigestId(String name, int fieldId) {
    if (inheritedIds.isEmpty()) {
      return fieldId;
    }
    String fieldName = table.hasField(fieldId) ? table.getField(fieldId).name() : name;
    // The field id of a column that the source lacked may be among the inherited ids.
    return inheritedIds.getOrDefault(
        name, inheritedIds.getOrDefault(fieldName, fieldName.hashCode() | Integer.MIN_VALUE));
  }

  /** Returns the properties of a LIKE copy of the table, which are none unless it needs them. */
  public Map<String, String> describeCopiedIds() {
    Map<String, Integer> ids = new HashMap<>(inheritedIds);
    NameMapping.getFieldIdsByName(table)
        .forEach(
            (name, fieldId) -> {
              if (fieldId != NameMapping.NO_FIELD) {
                ids.put(name, getDigestId(name, fieldId));
              }
            });
    Map<String, String> properties = new HashMap<>();
    if (!ids.isEmpty()) {
      table
          .fields()
          .forEach(field -> ids.putIfAbsent(field.name(), getDigestId(field.name(), field.id())));
      ids.forEach((name, id) -> properties.put(PROPERTY_PREFIX + name, id.toString()));
    }
    return properties;
  }
}
