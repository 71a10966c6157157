package io.wharf.tests.differential;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A column reference, or an expression that a query groups by. */
public record Column(String sql, SqlType type) {
  public static List<Column> qualifyAll(String alias, List<Column> columns) {
    return columns.stream()
        .map(column -> new Column(alias + "." + column.sql, column.type))
        .toList();
  }

  /** Returns the output columns of a generated query. */
  static List<Column> nameOutputs(List<SqlType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> new Column("c" + index, types.get(index)))
        .toList();
  }

  public static List<Column> concatenateLists(List<Column> first, List<Column> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  public static String formatList(List<Column> columns) {
    return columns.stream().map(Column::sql).collect(Collectors.joining(", "));
  }
}
