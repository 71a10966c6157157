package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** Several operations in one transaction, with savepoints. */
final class TransactionBlock implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    script.add("BEGIN");
    for (int count = 2 + choices.nextInt(6); count > 0; count--) {
      addWithOptionalUndo(script, () -> script.addOperation(Scope.TRANSACTION));
    }
    script.add(choices.nextChance(80) ? "COMMIT" : "ROLLBACK");
    script.addContentCheck(script.pickTable());
  }

  /** At times rolls the steps of {@code generation} back to a savepoint. */
  static void addWithOptionalUndo(ScriptBuilder script, Runnable generation) {
    if (script.choices.nextChance(25)) {
      script.add("SAVEPOINT s");
      generation.run();
      script.add("ROLLBACK TO s");
    } else {
      generation.run();
    }
  }
}
