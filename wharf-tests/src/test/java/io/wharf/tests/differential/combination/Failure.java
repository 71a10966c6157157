package io.wharf.tests.differential.combination;

import java.util.List;

/** The first difference of a run; {@code steps} ends with the step that showed it. */
record Failure(List<Step> steps, Difference difference) {
  /** Returns a script whose leading comment describes the difference. */
  String format() {
    return "# %s: %s\n%s"
        .formatted(
            difference.kind(),
            difference.description().replace('\n', ' '),
            Step.formatScript(steps));
  }
}
