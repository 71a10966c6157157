package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import java.util.ArrayList;
import java.util.List;

/** A transaction with an idempotency key, or the retry of an earlier one on any session. */
final class KeyedTransaction implements Operation {
  private final List<List<Step>> transactions = new ArrayList<>();

  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    if (transactions.isEmpty() || choices.nextChance(50)) {
      transactions.add(script.recordSteps(() -> addTransaction(script)));
    }
    // A key is bound to its tables.
    List<String> refusals = script.hasReplacedTable() ? List.of("55000") : List.of();
    script.addSteps(
        choices.pickElement(transactions).stream()
            .<Step>map(
                step -> ((Statement) step).withSession(script.sessionIndex).allowRefusals(refusals))
            .toList());
    script.addContentCheck(script.pickTable());
  }

  private static void addTransaction(ScriptBuilder script) {
    Choices choices = script.choices;
    script.add("BEGIN");
    script.add(Session.SET_KEY + "'" + choices.createName("key") + "'");
    for (int count = 1 + choices.nextInt(3); count > 0; count--) {
      TransactionBlock.addWithOptionalUndo(script, () -> addWrite(script));
    }
    if (choices.nextChance(30)) {
      script.addContentCheck(script.pickTable());
    }
    script.add(choices.nextChance(90) ? "COMMIT" : "ROLLBACK");
  }

  private static void addWrite(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    switch (script.choices.nextInt(3)) {
      case 0 -> BulkInsert.addInsert(script, table);
      case 1 -> script.add(Correction.generateChange(script, table));
      default -> script.add(script.changes.generateChange(table.toTable(table.name)));
    }
  }
}
