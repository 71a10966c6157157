package io.wharf.schema;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table's identity, columns and layout.
 *
 * @param id never reused within a warehouse
 * @param schemaVersion increases with every change to the definition
 * @param lastFieldId the highest field id that the table has ever had
 * @param properties the options that name no column: see {@link TableProperty}
 */
public record TableDefinition(
    long id,
    String schemaName,
    String name,
    int schemaVersion,
    List<Field> fields,
    int lastFieldId,
    PartitionSpecs partitionSpecs,
    List<Integer> sortFieldIds,
    List<Integer> indexFieldIds,
    Map<String, String> properties) {
  /** The property that CREATE TABLE ... LIKE sets. */
  public static final String LIKE_SOURCE_ID = "like_source_id";

  /** The version of the warehouse that such a statement read; absent before log format 5. */
  public static final String LIKE_SOURCE_VERSION = "like_source_version";

  /**
   * Starts the name of a session's schema of temporary tables, which exists without being created.
   */
  public static final String TEMPORARY_SCHEMA_PREFIX = "pg_temp_";

  public static boolean isTemporarySchema(String schemaName) {
    return schemaName.startsWith(TEMPORARY_SCHEMA_PREFIX);
  }

  /** Returns the partitioning of new rows. Existing files may have another. */
  public List<PartitionField> partitioning() {
    return partitionSpecs.getSpec(partitionSpecs.currentId());
  }

  public boolean hasField(int fieldId) {
    return fields.stream().anyMatch(field -> field.id() == fieldId);
  }

  public Field getField(int fieldId) {
    for (Field field : fields) {
      if (field.id() == fieldId) {
        return field;
      }
    }
    throw new IllegalArgumentException("table " + name + " has no field " + fieldId);
  }

  /** Returns null if the table has no column named {@code columnName}. */
  public @Nullable Field findField(String columnName) {
    return fields.stream()
        .filter(field -> field.name().equals(columnName))
        .findFirst()
        .orElse(null);
  }

  public <T> T getProperty(TableProperty<T> property) {
    return property.parse(properties.getOrDefault(property.name(), property.defaultText()));
  }

  /** Returns the next version of this definition, with {@code newProperties}. */
  public TableDefinition withProperties(Map<String, String> newProperties) {
    return new TableDefinition(
        id,
        schemaName,
        name,
        schemaVersion + 1,
        fields,
        lastFieldId,
        partitionSpecs,
        sortFieldIds,
        indexFieldIds,
        newProperties);
  }

  /** Returns this new table with {@link #LIKE_SOURCE_VERSION}, if it is created LIKE another. */
  public TableDefinition withLikeSourceVersion(long sequence) {
    if (getLikeSourceId() == 0) {
      return this;
    }
    Map<String, String> extended = new HashMap<>(properties);
    extended.put(LIKE_SOURCE_VERSION, String.valueOf(sequence));
    return new TableDefinition(
        id,
        schemaName,
        name,
        schemaVersion,
        fields,
        lastFieldId,
        partitionSpecs,
        sortFieldIds,
        indexFieldIds,
        Map.copyOf(extended));
  }

  /**
   * Returns this version without its NOT NULL constraints, for scans of rows that may violate them.
   */
  public TableDefinition withNullableFields() {
    return new TableDefinition(
        id,
        schemaName,
        name,
        schemaVersion,
        fields.stream().map(field -> field.withNullable(true)).toList(),
        lastFieldId,
        partitionSpecs,
        sortFieldIds,
        indexFieldIds,
        properties);
  }

  /** Returns the first definition of a new table that has this one's name, columns and options. */
  public TableDefinition copyWithId(long newId) {
    return new TableDefinition(
        newId,
        schemaName,
        name,
        1,
        fields,
        lastFieldId,
        PartitionSpecs.of(partitioning()),
        sortFieldIds,
        indexFieldIds,
        properties);
  }

  /** Returns the id of the table that this one was created LIKE, or 0. */
  public long getLikeSourceId() {
    return Long.parseLong(properties.getOrDefault(LIKE_SOURCE_ID, "0"));
  }

  /** Returns the column that a statement names, or throws 42703. */
  public Field resolveField(String columnName) {
    Field field = findField(columnName);
    if (field == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist",
          columnName,
          name);
    }
    return field;
  }
}
