package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.SqlType;
import io.wharf.tests.differential.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes a Parquet file as another engine would, and adopts it. At times it repeats a load. */
final class FileLoad implements Operation {
  /** The file's rows may span partitions, and its column names may have changed their meaning. */
  private static final List<String> REFUSALS = List.of("42P16", "42702");

  private record Load(TableDesign table, String fileName) {}

  private final List<Load> loads = new ArrayList<>();

  @Override
  public void addSteps(ScriptBuilder script) {
    boolean isNew = loads.isEmpty() || script.choices.nextChance(50);
    if (isNew) {
      loads.add(addFile(script));
    }
    Load load = isNew ? loads.getLast() : script.choices.pickElement(loads);
    script.add(
        script
            .createStatement(
                "ALTER TABLE %s ADD FILES '$FILES/%s.parquet'"
                    .formatted(load.table().name, load.fileName()))
            .withModel(
                "CALL model.add_file('%s', '%s')".formatted(load.table().name, load.fileName()))
            .allowRefusals(REFUSALS)
            .allowRefusals(isNew ? List.of() : List.of("55000")));
    script.addContentCheck(load.table());
  }

  private static Load addFile(ScriptBuilder script) {
    Choices choices = script.choices;
    Load load = new Load(script.pickTable(), choices.createName("file"));
    // Parquet holds no negative interval, and JSON is not adopted in place.
    // A table has the column "extra" only at times.
    List<Column> columns =
        Stream.concat(Table.COLUMNS.stream(), Stream.of(new Column("extra", SqlType.INTEGER)))
            .filter(
                column ->
                    column.sql().equals("id")
                        || (!column.sql().matches("[vj]") && choices.nextChance(85)))
            .toList();
    String rows = BulkInsert.generateRows(choices, load.table(), columns);
    script.add(
        script
            .createStatement(
                "COPY (%s) TO '$FILES/%s.parquet' (FORMAT parquet)"
                    .formatted(rows, load.fileName()))
            .withModel("CREATE TABLE files.%s AS %s".formatted(load.fileName(), rows)));
    script.addAction(
        Step.Action.Kind.REWRITE,
        load.fileName() + ".parquet",
        "PARQUET_VERSION",
        choices.pickText("V1", "V2"));
    return load;
  }
}
