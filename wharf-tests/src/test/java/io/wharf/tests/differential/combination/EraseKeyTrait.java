package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** An erase key from the start. Other tables get theirs before their first ERASE. */
final class EraseKeyTrait implements TableTrait {
  @Override
  public void apply(TableDesign table, ScriptBuilder script) {
    Choices choices = script.choices;
    if (choices.nextChance(50)) {
      table.options.add("erase_key = '" + table.eraseKey.sql() + "'");
    }
  }
}
