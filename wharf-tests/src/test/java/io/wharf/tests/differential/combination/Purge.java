package io.wharf.tests.differential.combination;

/** Rewrites the files with deleted rows, and deletes what only history needs. */
final class Purge implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.addForWharf("OPTIMIZE " + table.name + " PURGE");
    script.addForWharf(
        script.choices.pickText("VACUUM " + table.name, "VACUUM RETAIN '0 seconds'"));
    script.expireHistory();
    script.addMark();
    script.addContentCheck(table);
  }
}
