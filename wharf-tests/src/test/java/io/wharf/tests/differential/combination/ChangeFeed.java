package io.wharf.tests.differential.combination;

import java.util.List;
import java.util.stream.Stream;

/** Reads {@code table_changes} between two marked versions. */
final class ChangeFeed implements Operation {
  private static final String SHAPES =
      """
      SELECT _change_type, a.id, $KEYS_a FROM $A
      SELECT _change_type, a.id, $KEYS_a FROM $A WHERE $LOOKUP_a
      SELECT _change_type, a.id FROM $A WHERE a.id BETWEEN {i} AND 300 AND $LOOKUP_a
      SELECT _change_type, a.id FROM $A WHERE a.i = {i}
      SELECT _change_type, $CALLS_a FROM $A WHERE $FILTER_a GROUP BY 1
      """;

  @Override
  public void addSteps(ScriptBuilder script) {
    addQuery(
        script,
        script.pickTable().name,
        Stream.generate(script::pickMark).limit(2).sorted().toList());
  }

  static void addQuery(ScriptBuilder script, String tableName, List<Integer> marks) {
    script.addForModel(
        "CALL model.define_changes('%s', %d, %d)"
            .formatted(tableName, marks.getFirst(), marks.getLast()));
    String relation = "%s@%d..%d".formatted(tableName, marks.getFirst(), marks.getLast());
    script.add(
        script
            .createStatement(ShapeExpander.expandAny(script, SHAPES, relation))
            .allowRefusals(script.listHistoryRefusals(marks.getFirst())));
  }
}
