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
 * @param ancestors empty for a column of a table. A scan also reads a field of a row as a column:
 *     these are then the rows that contain it, from the outermost. The log has no statistics for
 *     such a field.
 */
public record Field(
    int id,
    String name,
    Type type,
    boolean nullable,
    @Nullable String defaultExpression,
    Value initialDefault,
    List<Integer> nestedIds,
    List<Ancestor> ancestors) {
  /** A column of a row type, or a row within one. */
  public record Ancestor(int id, String name) {}

  /** Iceberg's {@code _row_id}: survives updates and rewrites. */
  public static final Field ROW_ID =
      new Field(2147483540, "_row_id", Type.BIGINT, true, null, Value.NULL, List.of(), List.of());

  /** Iceberg's {@code _last_updated_sequence_number}. */
  public static final Field LAST_UPDATED_SEQUENCE =
      new Field(
          2147483539,
          "_last_updated_sequence_number",
          Type.BIGINT,
          true,
          null,
          Value.NULL,
          List.of(),
          List.of());

  /** The id of the row's data file. Computed by scans and never stored. */
  public static final Field FILE_ID =
      new Field(2147483646, "_file_id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of());

  /** The row's 0-based position in its data file. Computed by scans and never stored. */
  public static final Field POSITION =
      new Field(
          2147483645, "_position", Type.BIGINT, false, null, Value.NULL, List.of(), List.of());

  /** Creates a field without a default, whose nested ids follow {@code id}. */
  public static Field create(int id, String name, Type type, boolean nullable) {
    return new Field(
        id,
        name,
        type,
        nullable,
        null,
        Value.NULL,
        IntStream.rangeClosed(id + 1, id + type.countDescendants()).boxed().toList(),
        List.of());
  }

  public boolean isSystemField() {
    return id >= LAST_UPDATED_SEQUENCE.id;
  }

  /**
   * Returns whether the log's statistics of a file cover the values that scans read. Those of a
   * system field omit the values that rows inherit.
   */
  public boolean hasFileStatistics() {
    return !isSystemField() && ancestors.isEmpty();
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
              nestedIds.subList(start + 1, end),
              List.of()));
      start = end;
    }
    return children;
  }

  /**
   * Returns the field called {@code fieldName} with its ancestors, or null unless this is a row
   * that has one.
   */
  public @Nullable Field findRowField(String fieldName) {
    List<Ancestor> path = new ArrayList<>(ancestors);
    path.add(new Ancestor(id, name));
    return getChildren().stream()
        .filter(child -> type.variant() == Type.Variant.ROW && child.name.equals(fieldName))
        .map(
            child ->
                new Field(
                    child.id,
                    fieldName,
                    child.type,
                    true,
                    null,
                    Value.NULL,
                    child.nestedIds,
                    List.copyOf(path)))
        .findFirst()
        .orElse(null);
  }

  /** Returns the id of the table's column that is or contains this field. */
  public int getColumnId() {
    return ancestors.isEmpty() ? id : ancestors.getFirst().id;
  }

  /** Returns this field under a name that none of {@code others} has. Readers match it by id. */
  public Field withUniqueName(List<Field> others) {
    return others.stream().anyMatch(other -> other.name.equals(name))
        ? new Field(
                id,
                name + "_",
                type,
                nullable,
                defaultExpression,
                initialDefault,
                nestedIds,
                List.of())
            .withUniqueName(others)
        : this;
  }

  public Field withNullable(boolean newNullable) {
    return new Field(
        id, name, type, newNullable, defaultExpression, initialDefault, nestedIds, List.of());
  }
}
