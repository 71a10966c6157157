package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** A change, later changes of the same table, and REVERT of the first, at times twice. */
final class Reversal implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    script.addMark();
    script.add(
        choices.nextChance(30)
            ? script.changes.generateChange(table.toTable(table.name))
            : Correction.generateChange(script, table));
    script.addMark();
    int mark = script.getLastMark();
    for (int revertCount = 1 + choices.nextInt(2); revertCount > 0; revertCount--) {
      for (int count = choices.nextInt(3); count > 0; count--) {
        switch (choices.nextInt(5)) {
          case 0 -> script.addForWharf("OPTIMIZE " + table.name);
          case 1 -> Erasure.addErase(script, table, Erasure.generateKey(choices, table));
          case 2 ->
              script.add(
                  "DELETE FROM %s WHERE id %% 3 = %d".formatted(table.name, choices.nextInt(3)));
          default -> script.add(Correction.generateChange(script, table));
        }
      }
      boolean reinserts = choices.nextChance(70);
      script.add(
          script
              .createStatement(
                  "REVERT TABLE %s VERSION #%d WITH (compare_values, updated_rows = 'skip', erase_keys = 'restore', deleted_rows = '%s')"
                      .formatted(table.name, mark, reinserts ? "reinsert_all" : "skip"))
              .withModel(
                  "CALL model.revert_commit('%s', %d, %b)".formatted(table.name, mark, reinserts)));
      script.addContentCheck(table);
    }
  }
}
