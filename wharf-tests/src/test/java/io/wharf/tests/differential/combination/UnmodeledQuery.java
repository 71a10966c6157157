package io.wharf.tests.differential.combination;

/** A query that PostgreSQL lacks. It is only compared with its result without fast paths. */
final class UnmodeledQuery implements Operation {
  private static final String SHAPES =
      """
      SELECT count(DISTINCT a.id), max_by($KEY_a, $KEY_a), count_if(a.b) FROM $A WHERE $FILTER_a
      SELECT a.s, count(DISTINCT a.l), min_by($KEY_a, $KEY_a) FROM $A GROUP BY 1
      SELECT a.b, a.s, approx_count_distinct($KEY_a), max_by($KEY_a, $KEY_a) FROM $A GROUP BY ROLLUP (1, 2)
      SELECT $KEY_a, $CALLS_a FROM $A TABLESAMPLE BERNOULLI (30) REPEATABLE (7) WHERE $FILTER_a GROUP BY 1
      """;

  @Override
  public void addSteps(ScriptBuilder script) {
    script.addQuery(
        script
            .createStatement(ShapeExpander.expandAny(script, SHAPES, script.pickTable().name))
            .withoutModel());
  }
}
