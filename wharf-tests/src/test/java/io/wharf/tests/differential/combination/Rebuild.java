package io.wharf.tests.differential.combination;

import java.util.List;

/** Replaces a table with a copy in another layout, by the steps of the manual. */
final class Rebuild implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    String copy = script.choices.createName(table.name + "_new");
    script.drawTraits(table, List.of(new LayoutTrait()));
    script.addForWharf(Erasure.formatDeclaration(table));
    String creation = "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(copy, table.name);
    script.add(
        script
            .createStatement(creation + table.formatOptions())
            .withModel(
                creation
                    + table.formatModelSetUp(copy)
                    + "; CALL model.copy_column_names('%s', '%s')".formatted(copy, table.name)));
    String insert = "INSERT INTO %s SELECT * FROM %s".formatted(copy, table.name);
    script.add(
        script
            .createStatement(insert)
            .withModel(
                "%s; CALL model.record_copy('%s', '%s')".formatted(insert, copy, table.name)));
    if (script.choices.nextChance(30)) {
      Erasure.addErase(script, table, Erasure.generateKey(script.choices, table));
    }
    script.add("BEGIN");
    script.add(
        script
            .createStatement("ERASE FROM %s LIKE %s".formatted(copy, table.name))
            .withModel("CALL model.repeat_erasures('%s', '%s')".formatted(copy, table.name)));
    script.add("DROP TABLE " + table.name);
    script.add("ALTER TABLE %s RENAME TO %s".formatted(copy, table.name));
    script.add("COMMIT");
    script.recordReplacement();
    FileLoad.repeatLoads(script, table);
    script.addContentCheck(table);
  }
}
