package io.wharf.schema;

import io.wharf.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table column. Files refer to it by {@code id}, which is never reused within a table; a file
 * that lacks the id reads as NULL.
 *
 * @param defaultExpression the SQL text of the column's default, or null if it is NULL
 */
public record Field(
    int id, String name, Type type, boolean nullable, @Nullable String defaultExpression) {
  /** Iceberg's {@code _row_id}: survives updates and rewrites. */
  public static final Field ROW_ID = new Field(2147483540, "_row_id", Type.BIGINT, true, null);

  /** Iceberg's {@code _last_updated_sequence_number}. */
  public static final Field LAST_UPDATED_SEQUENCE =
      new Field(2147483539, "_last_updated_sequence_number", Type.BIGINT, true, null);

  /** The id of the row's data file. Computed by scans and never stored. */
  public static final Field FILE_ID = new Field(2147483646, "_file_id", Type.BIGINT, false, null);

  /** The row's 0-based position in its data file. Computed by scans and never stored. */
  public static final Field POSITION = new Field(2147483645, "_position", Type.BIGINT, false, null);

  /** Returns this field under a name that none of {@code others} has. Readers match it by id. */
  public Field withUniqueName(List<Field> others) {
    return others.stream().anyMatch(other -> other.name.equals(name))
        ? new Field(id, name + "_", type, nullable, defaultExpression).withUniqueName(others)
        : this;
  }
}
