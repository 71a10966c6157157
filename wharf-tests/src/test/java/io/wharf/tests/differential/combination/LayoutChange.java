package io.wharf.tests.differential.combination;

/** Changes the layout or the indexes of a table that has files. */
final class LayoutChange implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    table.options.clear();
    new LayoutTrait().apply(table, script.choices);
    new IndexTrait().apply(table, script.choices);
    script.addForWharf(
        "ALTER TABLE %s SET (%s)".formatted(table.name, String.join(", ", table.options)));
  }
}
