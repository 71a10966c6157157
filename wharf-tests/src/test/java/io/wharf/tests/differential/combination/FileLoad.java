package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Table;
import java.util.List;
import java.util.function.Consumer;

/** Writes a Parquet file as another engine would, and loads it with ADD FILES or COPY. */
final class FileLoad implements Operation {
  /** The file's rows may span partitions, and its column names may have changed their meaning. */
  private static final List<String> REFUSALS = List.of("42P16", "42702");

  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    String fileName = choices.createName("file");
    boolean usesCopy = choices.nextChance(25);
    // Parquet holds no negative interval, and JSON is not adopted in place.
    List<Column> columns =
        Table.COLUMNS.stream()
            .filter(
                column ->
                    column.sql().equals("id")
                        || (!column.sql().matches("[vj]") && choices.nextChance(85)))
            .map(
                column ->
                    usesCopy
                        ? column
                        : new Column(
                            table.formerNames.getOrDefault(column.sql(), column.sql()),
                            column.type()))
            .toList();
    String rows = BulkInsert.generateRows(choices, table, columns);
    script.add(
        script
            .createStatement(
                "COPY (%s) TO '$FILES/%s.parquet' (FORMAT parquet)".formatted(rows, fileName))
            .withModel("CREATE TABLE files.%s AS %s".formatted(fileName, rows)));
    script.addAction(
        Step.Action.Kind.REWRITE,
        fileName + ".parquet",
        "PARQUET_VERSION",
        choices.pickText("V1", "V2"));
    if (usesCopy) {
      script.add(
          script
              .createStatement(
                  "COPY %s (%s) FROM '$FILES/%s.parquet' (FORMAT parquet)"
                      .formatted(table.name, Column.formatList(columns), fileName))
              .withModel(
                  "INSERT INTO %1$s (%2$s) TABLE files.%3$s; INSERT INTO model.loaded_files VALUES (NULL, '%1$s'::regclass, '%3$s')"
                      .formatted(table.name, Column.formatList(columns), fileName)));
    } else {
      // Otherwise a table with inserted rows refuses a file that lacks a column.
      script.addForWharf("ALTER TABLE " + table.name + " SET (unknown_former_names = false)");
      // A file can be older than a rename.
      String column = choices.pickElement(Table.COLUMNS).sql();
      boolean isRenamed = choices.nextChance(30);
      // The model's trigger knows the erase key by name, and no file has the temporary name.
      Consumer<String> renamer =
          column.equals(table.eraseKey.sql()) ? script::addForWharf : script::add;
      if (isRenamed) {
        renamer.accept(
            "ALTER TABLE %s RENAME %s TO %s_%s".formatted(table.name, column, column, fileName));
      }
      script.add(createAdoption(script, table, fileName));
      if (isRenamed) {
        renamer.accept(
            "ALTER TABLE %s RENAME %s_%s TO %s".formatted(table.name, column, fileName, column));
      }
    }
    table.fileNames.add(fileName);
    repeatLoads(script, table);
    script.addContentCheck(table);
  }

  /** At times adds the table's files again, as a periodic job does. That must double no row. */
  static void repeatLoads(ScriptBuilder script, TableDesign table) {
    for (String fileName : table.fileNames) {
      if (script.choices.nextChance(100 / (1 + table.fileNames.size()))) {
        script.add(createAdoption(script, table, fileName).allowRefusals(List.of("55000")));
      }
    }
  }

  private static Statement createAdoption(
      ScriptBuilder script, TableDesign table, String fileName) {
    return script
        .createStatement(
            "ALTER TABLE %s ADD FILES '$FILES/%s.parquet'".formatted(table.name, fileName))
        .withModel("CALL model.add_file('%s', '%s')".formatted(table.name, fileName))
        .allowRefusals(REFUSALS);
  }
}
