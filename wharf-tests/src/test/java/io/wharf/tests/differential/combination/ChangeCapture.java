package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Outcome;
import io.wharf.tests.differential.SqlType;
import io.wharf.tests.differential.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a CDC connector sends: an upsert, INSERT, UPDATE or DELETE of one key, alone or as a batch.
 * The model runs an upsert as a MERGE, because its unique key is deferrable.
 */
final class ChangeCapture implements Operation {
  private static final Column ID = Table.COLUMNS.getFirst();

  /**
   * The table may have lost its key, and ON CONFLICT checks NOT NULL for rows that it does not
   * insert.
   */
  private static final List<String> UPSERT_REFUSALS = List.of("42P10", "23502");

  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    List<Column> key = UniqueKeyTrait.listKeyColumns(table);
    List<Column> columns =
        Stream.of(
                List.of(
                    ID,
                    script.pickColumn(),
                    choices.nextChance(40) ? table.eraseKey : script.pickColumn()),
                key)
            .flatMap(List::stream)
            .distinct()
            .toList();
    Column assigned = columns.get(Math.min(1, columns.size() - 1));
    boolean isUpsert = !key.isEmpty() && choices.nextChance(70);
    String condition = choices.pickText("", "", "a.id % 3 > 0", "false");
    int shape = choices.nextInt(4);
    List<String> statements = new ArrayList<>();
    List<String> modelStatements = new ArrayList<>();
    for (int count = choices.nextChance(20) ? 1 : 2 + choices.nextInt(20); count > 0; count--) {
      String id =
          SqlType.INTEGER.formatConstant(
              String.valueOf(
                  choices.nextChance(60)
                      ? choices.nextInt(6)
                      : choices.nextInt(2 * table.lastId + 1)));
      List<String> values =
          columns.stream()
              .map(column -> column.equals(ID) ? id : generateConstant(choices, column))
              .toList();
      String insert =
          "INSERT INTO %s AS a (%s) VALUES (%s)"
              .formatted(table.name, Column.formatList(columns), String.join(", ", values));
      String sql =
          isUpsert
              ? formatUpsert(insert, key, columns, condition)
              : switch (shape) {
                case 0 -> insert;
                case 1 -> "DELETE FROM %s WHERE id = %s".formatted(table.name, id);
                case 2 -> "UPDATE %s SET f = f / 2 WHERE id = %s".formatted(table.name, id);
                default ->
                    "UPDATE %s SET %s = %s WHERE id = %s"
                        .formatted(
                            table.name, assigned.sql(), generateConstant(choices, assigned), id);
              };
      statements.add(sql);
      modelStatements.add(isUpsert ? formatMerge(table, key, columns, values, condition) : sql);
    }
    // The caches that this query fills must follow the changes.
    String totals = "SELECT b, count(*), sum(i) FROM " + table.name + " GROUP BY b";
    script.add(totals);
    script.add(totals);
    script.add(
        script
            .createStatement(String.join(Outcome.BATCH_SEPARATOR, statements))
            .withModel(String.join(Outcome.BATCH_SEPARATOR, modelStatements))
            .allowRefusals(isUpsert ? UPSERT_REFUSALS : List.of()));
    script.add(totals);
    script.addContentCheck(table);
  }

  private static String generateConstant(Choices choices, Column column) {
    return column
        .type()
        .formatConstant(
            choices.pickElement(
                column
                    .type()
                    .listOrdinaryValues()
                    .subList(
                        0,
                        2
                            + choices.nextInt(
                                Math.min(3, column.type().listOrdinaryValues().size() - 1)))));
  }

  /** The {@code condition} "false" stands for DO NOTHING. */
  private static String formatUpsert(
      String insert, List<Column> key, List<Column> columns, String condition) {
    return "%s ON CONFLICT (%s) DO %s"
        .formatted(
            insert,
            Column.formatList(key),
            condition.equals("false")
                ? "NOTHING"
                : formatUpdate(columns) + (condition.isEmpty() ? "" : " WHERE " + condition));
  }

  private static String formatMerge(
      TableDesign table,
      List<Column> key,
      List<Column> columns,
      List<String> values,
      String condition) {
    return "MERGE INTO %1$s a USING (VALUES (%2$s)) excluded (%3$s) ON %4$s WHEN MATCHED%5$s THEN %6$s WHEN NOT MATCHED THEN INSERT (%3$s) VALUES (%3$s)"
        .formatted(
            table.name,
            String.join(", ", values),
            Column.formatList(columns),
            formatEqualities("a.", key, " AND "),
            condition.isEmpty() ? "" : " AND " + condition,
            formatUpdate(columns));
  }

  private static String formatUpdate(List<Column> columns) {
    return "UPDATE SET " + formatEqualities("", columns, ", ");
  }

  private static String formatEqualities(String qualifier, List<Column> columns, String separator) {
    return columns.stream()
        .map(column -> qualifier + column.sql() + " = excluded." + column.sql())
        .collect(Collectors.joining(separator));
  }
}
