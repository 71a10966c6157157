package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** A unique key. Like a deferrable constraint, it is checked at the end of each statement. */
final class UniqueKeyTrait implements TableTrait {
  @Override
  public void apply(TableDesign table, ScriptBuilder script) {
    Choices choices = script.choices;
    if (choices.nextChance(30)) {
      String columns = choices.pickText("id", "id, t", "i, id", "id, d, u");
      table.options.add("unique_key = '" + columns + "'");
      table.modelStatements.add("ALTER TABLE $TABLE ADD UNIQUE (" + columns + ") DEFERRABLE");
    }
  }
}
