package io.wharf.tests.differential.combination;

import java.util.List;

/** Kills and starts one node or all. Both sessions then connect again. */
final class Restart implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    List<String> nodeNames =
        List.of("coordinator-0", "coordinator-1", "worker-0", "worker-1", "worker-2");
    script.addAction(
        Step.Action.Kind.RESTART,
        (script.choices.nextChance(40) ? nodeNames : List.of(script.choices.pickElement(nodeNames)))
            .toArray());
  }
}
