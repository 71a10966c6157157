package io.wharf.tests.differential.combination;

/** Any INSERT, UPDATE, DELETE or MERGE that the differential test can generate. */
final class RandomChange implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.add(script.changes.generateChange(table.toTable(table.name)));
    script.addContentCheck(table);
  }
}
