package io.wharf.tests.differential.combination;

/** Replaces a table with a copy in another layout, by the steps of the manual. */
final class Rebuild implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    String copy = script.choices.createName(table.name + "_new");
    table.options.clear();
    table.setUpStatements.clear();
    new LayoutTrait().apply(table, script.choices);
    script.addForWharf(
        "ALTER TABLE %s SET (erase_key = '%s')".formatted(table.name, table.eraseKey.sql()));
    String creation = "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(copy, table.name);
    script.add(script.createStatement(creation + table.formatOptions()).withModel(creation));
    script.addSetUp(table, copy);
    script.add("INSERT INTO %s SELECT * FROM %s".formatted(copy, table.name));
    script.addForModel("CALL model.record_copy('%s', '%s')".formatted(copy, table.name));
    script.add("BEGIN");
    script.add(
        script
            .createStatement("ERASE FROM %s LIKE %s".formatted(copy, table.name))
            .withModel("CALL model.repeat_erasures('%s', '%s')".formatted(copy, table.name)));
    script.add("DROP TABLE " + table.name);
    script.add("ALTER TABLE %s RENAME TO %s".formatted(copy, table.name));
    script.add("COMMIT");
    script.recordReplacement();
    script.addContentCheck(table);
  }
}
