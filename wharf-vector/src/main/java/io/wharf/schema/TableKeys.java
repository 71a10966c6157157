package io.wharf.schema;

import static java.util.Objects.requireNonNull;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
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
   * The {@link TombstoneSet}s of an erase domain or of its member, as {@code id:secret} with commas
   * between them. The first has the domain's id, and only that one gets more tombstones.
   */
  public static final String TOMBSTONE_SETS = "tombstone_sets";

  private TableKeys() {}

  /** Returns the table that holds the tombstones of {@link #getOwnSet}. */
  public static TableDefinition describeTombstones(TableDefinition table) {
    return TableKind.KEY_TOMBSTONES.describeTable(table.id());
  }

  /** Returns the set that an ERASE on {@code table} writes, unless it is a member of a domain. */
  public static TombstoneSet getOwnSet(TableDefinition table) {
    return new TombstoneSet(table.id(), requireNonNull(table.properties().get(ERASE_SECRET)));
  }

  /** Returns all sets whose keys {@code table} must not hold; none if it has no erase key. */
  public static List<TombstoneSet> listTombstoneSets(TableDefinition table) {
    String sets = table.properties().get(TOMBSTONE_SETS);
    if (sets == null) {
      return findEraseKey(table) == null ? List.of() : List.of(getOwnSet(table));
    }
    return Arrays.stream(sets.split(","))
        .map(set -> set.split(":", 2))
        .map(parts -> new TombstoneSet(Long.parseLong(parts[0]), parts[1]))
        .toList();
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

  /** Returns whether a column of {@code type} can be an erase key. */
  public static boolean isKeyType(Type type) {
    return type.isInteger() || type.isString() || type.kind() == TypeKind.UUID;
  }

  /** Returns null if {@code table} has no erase key. */
  public static @Nullable Field findEraseKey(TableDefinition table) {
    String fieldId = table.properties().get(ERASE_FIELD_ID);
    return fieldId == null ? null : table.getField(Integer.parseInt(fieldId));
  }
}
