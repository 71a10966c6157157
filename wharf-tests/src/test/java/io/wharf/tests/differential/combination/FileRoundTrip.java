package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import java.util.List;

/** An export of a table to a directory, and queries and a MERGE that read its files in place. */
final class FileRoundTrip implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign target = script.pickTable();
    String name = choices.createName("export");
    boolean isParquet = choices.nextChance(60);
    // The last row gives an empty table a file, and its partition column a type.
    String rows =
        "SELECT id::bigint, i::bigint, t::text, (id %% 3)::bigint AS part FROM %s WHERE id IS NOT NULL UNION ALL SELECT 1, 2, 'x', 1"
            .formatted(script.pickTable().name);
    script.add(
        script
            .createStatement(
                "COPY (%s) TO '$FILES/%s/' (FORMAT %s%s)"
                    .formatted(
                        rows,
                        name,
                        isParquet ? "parquet" : "csv, HEADER",
                        choices.pickText("", ", PARTITION_BY (part)")))
            .withModel("CREATE TABLE files.%s AS %s".formatted(name, rows)));
    String source =
        isParquet
            ? "read_parquet('$FILES/%s/') f".formatted(name)
            : "read_csv('$FILES/%s/') f (id bigint, i bigint, t text, part bigint)".formatted(name);
    for (String template :
        List.of(
            "SELECT id, i, t, part FROM %1$s",
            "SELECT f.part, count(*), max(a.id) FROM %2$s a JOIN %1$s ON a.id = f.id GROUP BY 1",
            "MERGE INTO %2$s a USING (SELECT id, min(i) AS i FROM %1$s WHERE part = 1 GROUP BY 1) b ON a.id = b.id"
                + " WHEN MATCHED THEN UPDATE SET i = b.i WHEN NOT MATCHED THEN INSERT (id, i) VALUES (b.id, b.i)")) {
      script.add(
          script
              .createStatement(template.formatted(source, target.name))
              .withModel(template.formatted("files.%s f".formatted(name), target.name)));
    }
    script.addContentCheck(target);
  }
}
