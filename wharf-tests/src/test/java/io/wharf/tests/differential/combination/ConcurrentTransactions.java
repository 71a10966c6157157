package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import java.util.List;

/** A transaction block, interleaved with the statements or the block of the other session. */
final class ConcurrentTransactions implements Operation {
  private static final String LOCK_TIMEOUT = "55P03";

  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    Scope scope = choices.nextChance(50) ? Scope.PINNED_SNAPSHOT : Scope.TRANSACTION;
    int firstIndex = script.sessionIndex;
    List<Integer> blockSessions =
        choices.nextChance(50) ? List.of(firstIndex) : List.of(firstIndex, 1 - firstIndex);
    // One thread drives both sessions, so neither may wait for the other's reservation.
    setLockTimeouts(script, "50ms");
    script.commonRefusals = List.of(LOCK_TIMEOUT);
    for (int index : blockSessions) {
      script.sessionIndex = index;
      script.add(
          scope == Scope.TRANSACTION
              ? "BEGIN"
              : "BEGIN ISOLATION LEVEL " + choices.pickText("REPEATABLE READ", "SERIALIZABLE"));
      script.add(
          choices.pickText(
              "SELECT 1", "SELECT count(*) FROM " + script.pickTable().name + " WHERE id = 1"));
    }
    // The shortest race is also the likeliest: each session's first statement on a table is a
    // write.
    if (choices.nextChance(50)) {
      for (int index : List.of(1 - firstIndex, firstIndex)) {
        script.sessionIndex = index;
        new Correction().addSteps(script);
      }
    }
    for (int count = 2 + choices.nextInt(5); count > 0; count--) {
      script.sessionIndex = choices.nextInt(ScriptRun.SESSION_COUNT);
      if (!blockSessions.contains(script.sessionIndex) && choices.nextChance(20)) {
        new Compaction().addSteps(script);
      } else if (choices.nextChance(40)) {
        new Correction().addSteps(script);
      } else {
        script.addOperation(scope);
      }
    }
    for (int index : blockSessions) {
      script.sessionIndex = index;
      if (choices.nextChance(50)) {
        script.addContentCheck(script.pickTable());
      }
      script.add("COMMIT");
    }
    script.commonRefusals = List.of();
    setLockTimeouts(script, "0");
    script.addContentCheck(script.pickTable());
  }

  private static void setLockTimeouts(ScriptBuilder script, String timeout) {
    for (int index = 0; index < ScriptRun.SESSION_COUNT; index++) {
      script.add(Statement.of(index, "SET lock_timeout = '" + timeout + "'").withoutModel());
    }
  }
}
