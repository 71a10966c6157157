package io.wharf.sql.binder;

import io.wharf.error.ResultTypeChangedException;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.Map;

/** The name and type of one column of a result or a system table. */
public record ResultColumn(String name, Type type) {
  /**
   * Throws 0A000 unless a prepared statement still has the columns that it was prepared with.
   * Precision and scale are not compared, because they follow the values of numeric parameters.
   */
  public static void requireUnchanged(List<ResultColumn> prepared, List<ResultColumn> current) {
    if (!getSignature(prepared).equals(getSignature(current))) {
      throw new ResultTypeChangedException();
    }
  }

  private static List<Map.Entry<String, TypeKind>> getSignature(List<ResultColumn> columns) {
    return columns.stream().map(column -> Map.entry(column.name(), column.type().kind())).toList();
  }
}
