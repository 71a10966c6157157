package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.SqlType;
import io.wharf.tests.differential.Table;
import java.util.List;
import java.util.stream.Collectors;

/** New rows with new ids. Each load draws how many NULLs and different values each column has. */
final class BulkInsert implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    addInsert(script, script.pickTable());
  }

  static void addInsert(ScriptBuilder script, TableDesign table) {
    script.add(
        "INSERT INTO %s (%s) %s"
            .formatted(
                table.name,
                Column.formatList(Table.COLUMNS),
                generateRows(script.choices, table, Table.COLUMNS)));
  }

  /** Returns a query with {@code columns}. */
  static String generateRows(Choices choices, TableDesign table, List<Column> columns) {
    int firstId = table.lastId + 1;
    table.lastId += 1 + table.rowCount / (2 + choices.nextInt(3));
    return "SELECT %s FROM generate_series(%d, %d) g"
        .formatted(
            columns.stream()
                .map(
                    column ->
                        (column.sql().equals("id") ? "g" : generateValue(choices, column.type()))
                            + " AS "
                            + column.sql())
                .collect(Collectors.joining(", ")),
            firstId,
            table.lastId);
  }

  private static String generateValue(Choices choices, SqlType type) {
    List<String> values = type.listOrdinaryValues();
    String constant = type.formatLiteral(choices.pickElement(values));
    String value =
        switch (choices.nextInt(12)) {
          case 0 -> "NULL";
          case 1 -> constant;
          case 2 -> Table.formatDistinctValue(type);
          // Columns with one period determine each other.
          case 3, 8 ->
              Table.formatDistinctValue(type)
                  .replaceAll("\\bg\\b", "(g % " + choices.pickText("2", "30", "60") + ")");
          case 4, 5, 6, 7 ->
              "coalesce(%s, %s)".formatted(Table.formatValue(choices, type, values), constant);
          default -> Table.formatValue(choices, type, values);
        };
    return "(" + value + ")::" + type.getColumnType();
  }
}
