package io.wharf.schema;

import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table column. Files refer to it by {@code id}, which is never reused within a table; a file
 * that lacks the id reads as {@code initialDefault}.
 *
 * @param defaultExpression the SQL text of the column's default, or null if it is NULL
 * @param initialDefault the value in the rows that existed when the column was added
 * @param nestedIds the field ids of the type's {@linkplain Type#getChildren children} at all
 *     depths, each before its own children
 */
public record Field(
    int id,
    String name,
    Type type,
    boolean nullable,
    @Nullable String defaultExpression,
    Value initialDefault,
    List<Integer> nestedIds) {
  /** Iceberg's {@code _row_id}: survives updates and rewrites. */
  public static final Field ROW_ID =
      new Field(2147483540, "_row_id", Type.BIGINT, true, null, Value.NULL, List.of());

  /** Iceberg's {@code _last_updated_sequence_number}. */
  public static final Field LAST_UPDATED_SEQUENCE =
      new Field(
          2147483539,
          "_last_updated_sequence_number",
          Type.BIGINT,
          true,
          null,
          Value.NULL,
          List.of());

  /** The id of the row's data file. Computed by scans and never stored. */
  public static final Field FILE_ID =
      new Field(2147483646, "_file_id", Type.BIGINT, false, null, Value.NULL, List.of());

  /** The row's 0-based position in its data file. Computed by scans and never stored. */
  public static final Field POSITION =
      new Field(2147483645, "_position", Type.BIGINT, false, null, Value.NULL, List.of());

  /** Creates a field without a default, whose nested ids follow {@code id}. */
  public static Field create(int id, String name, Type type, boolean nullable) {
    return new Field(
        id,
        name,
        type,
        nullable,
        null,
        Value.NULL,
        IntStream.rangeClosed(id + 1, id + type.countDescendants()).boxed().toList());
  }

  /** Returns the children of the type as fields, which are nullable except for the key of a map. */
  public List<Field> getChildren() {
    List<Field> children = new ArrayList<>();
    int start = 0;
    for (Type.Member child : type.getChildren()) {
      int end = start + 1 + child.type().countDescendants();
      children.add(
          new Field(
              nestedIds.get(start),
              child.name(),
              child.type(),
              start > 0 || type.variant() != Type.Variant.MAP,
              null,
              Value.NULL,
              nestedIds.subList(start + 1, end)));
      start = end;
    }
    return children;
  }

  /** Returns this field under a name that none of {@code others} has. Readers match it by id. */
  public Field withUniqueName(List<Field> others) {
    return others.stream().anyMatch(other -> other.name.equals(name))
        ? new Field(id, name + "_", type, nullable, defaultExpression, initialDefault, nestedIds)
            .withUniqueName(others)
        : this;
  }

  public Field withNullable(boolean newNullable) {
    return new Field(id, name, type, newNullable, defaultExpression, initialDefault, nestedIds);
  }
}
