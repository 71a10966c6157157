package io.wharf.tests.differential.combination;

/** RESTORE of a marked version. */
final class Restoration implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    addRestore(script, script.pickTable());
  }

  static void addRestore(ScriptBuilder script, TableDesign table) {
    int mark = script.pickMark();
    script.add(
        script
            .createStatement("RESTORE TABLE %s TO VERSION AS OF @%d".formatted(table.name, mark))
            .withModel("CALL model.restore_table('%s', %d)".formatted(table.name, mark))
            .allowRefusals(script.listHistoryRefusals(mark)));
    FileLoad.repeatLoads(script, table);
    script.addContentCheck(table);
  }
}
