package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;

/** Several operations in one transaction, with savepoints. */
final class TransactionBlock implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    script.add("BEGIN");
    for (int count = 2 + choices.nextInt(6); count > 0; count--) {
      boolean isUndone = choices.nextChance(25);
      if (isUndone) {
        script.add("SAVEPOINT s");
      }
      script.addOperation(Scope.TRANSACTION);
      if (isUndone) {
        script.add("ROLLBACK TO s");
      }
    }
    script.add(choices.nextChance(80) ? "COMMIT" : "ROLLBACK");
    script.addContentCheck(script.pickTable());
  }
}
