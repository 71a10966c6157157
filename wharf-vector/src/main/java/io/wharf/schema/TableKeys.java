package io.wharf.schema;

import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options {@code unique_key} and {@code erase_key}. They are stored as properties that hold
 * field ids, so they survive the renaming of a column.
 */
public final class TableKeys {
  public static final String UNIQUE_FIELD_IDS = "unique_key_field_ids";
  public static final String ERASE_FIELD_ID = "erase_key_field_id";

  /** The key of the tombstones' HMAC, as the text of a random UUID. */
  public static final String ERASE_SECRET = "erase_secret";

  /** The only column of a table of {@link TableKind#KEY_TOMBSTONES}. */
  public static final Field KEY_HASH =
      new Field(1, "key_hash", Type.UUID, false, null, Value.NULL, List.of(), List.of());

  /**
   * The id of the table's set of key tombstones, if it is not the table's own id. Tables that name
   * one set share it, and must have the same {@link #ERASE_SECRET}.
   */
  public static final String TOMBSTONE_SET_ID = "tombstone_set_id";

  private TableKeys() {}

  /** Returns the table that holds the key tombstones of {@code table}. */
  public static TableDefinition describeTombstones(TableDefinition table) {
    String setId = table.properties().get(TOMBSTONE_SET_ID);
    return TableKind.KEY_TOMBSTONES.describeTable(
        setId == null ? table.id() : Long.parseLong(setId));
  }

  /** Returns no fields if {@code table} has no unique key. */
  public static List<Field> getUniqueKey(TableDefinition table) {
    String fieldIds = table.properties().getOrDefault(UNIQUE_FIELD_IDS, "");
    return fieldIds.isEmpty()
        ? List.of()
        : Arrays.stream(fieldIds.split(","))
            .map(id -> table.getField(Integer.parseInt(id)))
            .toList();
  }

  /** Returns null if {@code table} has no erase key. */
  public static @Nullable Field findEraseKey(TableDefinition table) {
    String fieldId = table.properties().get(ERASE_FIELD_ID);
    return fieldId == null ? null : table.getField(Integer.parseInt(fieldId));
  }
}
