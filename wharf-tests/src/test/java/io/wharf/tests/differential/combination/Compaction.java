package io.wharf.tests.differential.combination;

/** OPTIMIZE. */
final class Compaction implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    script.addForWharf("OPTIMIZE " + script.pickTable().name);
  }
}
