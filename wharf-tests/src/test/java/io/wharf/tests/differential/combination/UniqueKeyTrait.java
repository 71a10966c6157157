package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** A unique key. Like a deferrable constraint, it is checked at the end of each statement. */
final class UniqueKeyTrait implements TableTrait {
  @Override
  public void apply(TableDesign table, Choices choices) {
    if (choices.nextChance(30)) {
      String columns = choices.pickText("id", "id, t", "i, id", "id, d, u");
      table.options.add("unique_key = '" + columns + "'");
      table.setUpStatements.add(
          Statement.of(0, "")
              .withModel("ALTER TABLE $TABLE ADD UNIQUE (" + columns + ") DEFERRABLE"));
    }
  }
}
