package io.wharf.tests.differential.combination;

import java.util.List;

/** A query with QUALIFY, IGNORE NULLS or a SQL function, and its equivalent in PostgreSQL. */
final class AnalystQuery implements Operation {
  /** Each line is a query, or a query and its model. No result depends on the order of ties. */
  private static final String SHAPES =
      """
      SELECT id, s FROM $T QUALIFY rank() OVER (PARTITION BY s ORDER BY id DESC) <= 2 => SELECT id, s FROM (SELECT id, s, rank() OVER (PARTITION BY s ORDER BY id DESC) AS r FROM $T) q WHERE r <= 2
      SELECT id, last_value(CASE WHEN id % 5 = 0 THEN id END) IGNORE NULLS OVER (PARTITION BY b ORDER BY id) AS max FROM $T => SELECT id, max(CASE WHEN id % 5 = 0 THEN id END) OVER (PARTITION BY b ORDER BY id) FROM $T
      SELECT s, array_agg(s) OVER (ORDER BY s ROWS 2 PRECEDING), count(a.*) FROM $T a GROUP BY s
      SELECT $F(id), count(*), max($F(i)) FROM $T WHERE $F(s) IS DISTINCT FROM 1 GROUP BY 1
      """;

  @Override
  public void addSteps(ScriptBuilder script) {
    String function = script.choices.createName("remainder");
    String table = script.pickTable().name;
    for (int divisor : List.of(3, 7)) {
      // The second definition must not be answered from the cached results of the first.
      script.add(
          "CREATE OR REPLACE FUNCTION %s(x numeric) RETURNS numeric RETURN x %% %d"
              .formatted(function, divisor));
      for (String shape : SHAPES.replace("$T", table).replace("$F", function).lines().toList()) {
        List<String> forms = List.of(shape.split(" => "));
        script.add(script.createStatement(forms.getFirst()).withModel(forms.getLast()));
      }
    }
    script.add("DROP FUNCTION " + function);
  }
}
