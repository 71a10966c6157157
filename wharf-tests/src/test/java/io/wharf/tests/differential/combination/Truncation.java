package io.wharf.tests.differential.combination;

/** TRUNCATE, and a load or a RESTORE, so that later statements have rows. */
final class Truncation implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.add(
        script
            .createStatement("TRUNCATE " + table.name)
            .withModel("CALL model.truncate_table('" + table.name + "')"));
    if (script.choices.nextChance(50)) {
      BulkInsert.addInsert(script, table);
    } else {
      Restoration.addRestore(script, table);
    }
  }
}
