package io.wharf.schema;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The ids under which the row digests of adopted files hash their columns.
 *
 * <p>Invariant: a file has the same digests in a table and in its LIKE copies, which inherit those
 * digests although they have other field ids and lack the dropped columns.
 */
public final class DigestIds {
  private static final String NAME_PREFIX = "digest_id.";
  private static final String FIELD_PREFIX = "field_digest_id.";

  private final TableDefinition table;
  private final Map<String, Integer> idsByName;

  /** The keys are field ids as text. */
  private final Map<String, Integer> idsByField;

  /** The ids of the columns that the source lacked follow it. */
  private final int maxInheritedId;

  public DigestIds(TableDefinition table) {
    this.table = table;
    idsByName = NameMapping.readFieldIds(table, NAME_PREFIX);
    idsByField = NameMapping.readFieldIds(table, FIELD_PREFIX);
    maxInheritedId =
        Math.max(
            idsByName.values().stream().reduce(0, Math::max),
            idsByField.values().stream().reduce(0, Math::max));
  }

  /** Returns the names of the file columns that are hashed even if the table ignores them. */
  public Set<String> getInheritedNames() {
    return idsByName.keySet();
  }

  /**
   * Returns the id of the file column {@code name}.
   *
   * @param fieldId the field that it holds, or {@link NameMapping#NO_FIELD} for an inherited name
   */
  public int getDigestId(String name, int fieldId) {
    return fieldId == NameMapping.NO_FIELD
        ? idsByName.getOrDefault(name, NameMapping.NO_FIELD)
        : idsByField.getOrDefault(String.valueOf(fieldId), maxInheritedId + fieldId);
  }

  /**
   * Returns the property that gives the new {@code field} the inherited id of its name. There is
   * none if another field has that id, because swapped values would then have equal digests.
   */
  public Map<String, String> describeAddedId(Field field) {
    Map<String, Integer> idsIgnoringCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    idsIgnoringCase.putAll(idsByName);
    Integer id = idsByName.getOrDefault(field.name(), idsIgnoringCase.get(field.name()));
    if (id == null
        || Stream.concat(
                table.fields().stream().map(Field::id),
                NameMapping.getFieldIdsByName(table).values().stream())
            .anyMatch(fieldId -> id.equals(idsByField.get(String.valueOf(fieldId))))) {
      return Map.of();
    }
    return Map.of(FIELD_PREFIX + field.id(), id.toString());
  }

  /**
   * Returns the properties of a LIKE copy of the table, which are none unless it needs them.
   *
   * @param copyIdFinder returns the id that a field has in the copy
   */
  public Map<String, String> describeCopiedIds(ToIntFunction<Field> copyIdFinder) {
    Map<String, Integer> fieldIdsByName = NameMapping.getFieldIdsByName(table);
    Map<String, String> properties = new HashMap<>();
    if (idsByName.isEmpty() && fieldIdsByName.isEmpty()) {
      return properties;
    }
    idsByName.forEach((name, id) -> properties.put(NAME_PREFIX + name, id.toString()));
    Set<Integer> replacedFieldIds = new HashSet<>();
    for (Field field : table.fields()) {
      // If files have this name only for a dropped field, the copy hashes the column as that field.
      int mappedId = fieldIdsByName.getOrDefault(field.name(), NameMapping.NO_FIELD);
      boolean replacesDroppedField =
          mappedId != NameMapping.NO_FIELD
              && !table.hasField(mappedId)
              && !fieldIdsByName.containsValue(field.id())
              && replacedFieldIds.add(mappedId);
      String id =
          String.valueOf(getDigestId(field.name(), replacesDroppedField ? mappedId : field.id()));
      properties.put(NAME_PREFIX + field.name(), id);
      properties.put(FIELD_PREFIX + copyIdFinder.applyAsInt(field), id);
    }
    fieldIdsByName.forEach(
        (name, fieldId) -> {
          if (fieldId != NameMapping.NO_FIELD) {
            properties.put(NAME_PREFIX + name, String.valueOf(getDigestId(name, fieldId)));
          }
        });
    return properties;
  }
}
