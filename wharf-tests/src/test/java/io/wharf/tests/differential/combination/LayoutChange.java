package io.wharf.tests.differential.combination;

import java.util.List;

/** Changes the layout or the indexes of a table that has files. */
final class LayoutChange implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.drawTraits(table, List.of(new LayoutTrait(), new IndexTrait()));
    script.addForWharf(
        "ALTER TABLE %s SET (%s)".formatted(table.name, String.join(", ", table.options)));
  }
}
