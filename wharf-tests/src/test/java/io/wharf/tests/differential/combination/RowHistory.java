package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import java.util.List;

/**
 * Many steps on very few rows and erase keys, at times in one transaction. Independent operations
 * rarely touch one row more than twice.
 */
final class RowHistory implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    int firstId = 1 + choices.nextInt(table.lastId);
    List<String> keys = choices.generateList(2, () -> Erasure.generateKey(choices, table));
    boolean isTransaction = choices.nextChance(50);
    script.addForWharf(Erasure.formatDeclaration(table));
    script.addMark();
    String pastKeys =
        "SELECT id, %s FROM %s@%d"
            .formatted(table.eraseKey.sql(), table.name, script.getLastMark());
    if (isTransaction) {
      script.add("BEGIN");
    }
    for (int count = 2 + choices.nextInt(4); count > 0; count--) {
      script.add(
          choices
              .pickText(
                  "UPDATE %1$s SET %2$s = %3$s WHERE id = %4$d",
                  "UPDATE %1$s SET %2$s = %3$s WHERE id = %4$d",
                  "UPDATE %1$s SET %2$s = DEFAULT WHERE id = %4$d",
                  "DELETE FROM %1$s WHERE id = %4$d")
              .formatted(
                  table.name,
                  table.eraseKey.sql(),
                  choices.pickElement(keys),
                  firstId + choices.nextInt(2)));
      if (!isTransaction && choices.nextChance(30)) {
        script.addMark();
      }
    }
    Erasure.addErase(script, table, choices.pickElement(keys));
    script.add(pastKeys);
    if (choices.nextChance(70)) {
      Restoration.addRestore(script, table);
    }
    if (isTransaction) {
      script.add("COMMIT");
    }
    script.add(pastKeys);
  }
}
