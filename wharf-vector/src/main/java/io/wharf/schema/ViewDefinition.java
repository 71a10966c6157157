package io.wharf.schema;

import io.wharf.type.Type;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view, which is bound again from {@code queryText} at each use. It finds relations by name, and
 * sees in each only the columns that existed at its creation.
 *
 * @param columnNames the names that replace those of the query's first columns
 * @param sources one for each FROM entry of {@code queryText} that reads a relation; null for a
 *     built-in view, and for a stored one that has yet to be migrated
 * @param dialectVersion the rules by which {@code queryText} is bound, which docs/format.md lists
 * @param materializedTimeZone null unless this is an incremental materialized view: the zone in
 *     which its aggregates are maintained
 */
public record ViewDefinition(
    String schemaName,
    String name,
    List<String> columnNames,
    String queryText,
    @Nullable List<Source> sources,
    int dialectVersion,
    @Nullable ZoneId materializedTimeZone) {
  public static final int CURRENT_DIALECT_VERSION = 2;

  /** The {@code columnNames} of a view that stores a SQL function, as docs/format.md describes. */
  public static final List<String> FUNCTION_COLUMN_NAMES = List.of("function()");

  /** Returns the name of the view that stores a function. */
  public static String formatFunctionName(String name, int parameterCount) {
    return name + "/" + parameterCount;
  }

  public boolean isFunction() {
    return columnNames.equals(FUNCTION_COLUMN_NAMES);
  }

  public boolean isMaterialized() {
    return materializedTimeZone != null;
  }

  public boolean isTemporary() {
    return TableDefinition.isTemporarySchema(schemaName);
  }

  /**
   * The columns that the FROM entry at the 0-based {@code offset} of the query's text had.
   *
   * @param tableId 0 unless the entry was a table
   * @param fieldIds one for each column if the entry was a table, and otherwise empty
   */
  public record Source(
      int offset,
      List<String> columnNames,
      List<Type> columnTypes,
      long tableId,
      List<Integer> fieldIds) {}
}
