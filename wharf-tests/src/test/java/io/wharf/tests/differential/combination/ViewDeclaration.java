package io.wharf.tests.differential.combination;

import java.util.List;
import java.util.stream.Stream;

/**
 * Declares an incremental materialized view, and runs the queries that it subsumes before and after
 * changes. The view remains during later operations, which repeat those queries.
 */
final class ViewDeclaration implements Operation {
  private static final String SEPARATOR = "; ";

  /** On each line, the view's query is followed by others. */
  private static final String SHAPES =
      """
      SELECT a.s, a.b, a.t, $CALLS_a FROM $A GROUP BY 1, 2, 3; SELECT a.b, $CALLS_a FROM $A WHERE a.s < {i} GROUP BY 1; SELECT a.t, $CALLS_a FROM $A WHERE a.s = {i} GROUP BY 1; SELECT a.s, $CALLS_a FROM $A WHERE a.t = {t} GROUP BY 1; SELECT $KEY_b, $CALLS_a FROM $A JOIN $B ON a.s = b.id GROUP BY 1
      SELECT $KEY_a, a.s, $CALLS_a FROM $A WHERE $FILTER_a GROUP BY 1, 2; SELECT $CALLS_a FROM $A WHERE ($FILTER_a) AND $KEY_a IS NOT NULL; SELECT b.t, $CALLS_a FROM $A LEFT JOIN $B ON a.s = b.id WHERE $FILTER_a GROUP BY 1
      SELECT $KEY_b, a.b, $CALLS_a FROM $A JOIN $B ON a.i = b.id GROUP BY 1, 2; SELECT $KEY_b, $CALLS_a FROM $A JOIN $B ON a.i = b.id WHERE a.b GROUP BY 1
      SELECT $KEY_b, $CALLS_a FROM $A LEFT JOIN $B ON $MATCH_a AND b.id < 9 GROUP BY 1; SELECT count(*) FROM $A LEFT JOIN $B ON $MATCH_a AND b.id < 9 WHERE $KEY_b IS NULL
      SELECT $KEY_a, min(a.n), max(a.t), max(a.f), sum(a.i) FROM $A GROUP BY 1; SELECT max(a.t), min(a.n), max(a.f) FROM $A; SELECT $KEY_a, count(*), sum(a.i) FROM $A WHERE $LOOKUP_a GROUP BY 1
      SELECT a.z::date, a.d, $CALLS_a FROM $A GROUP BY 1, 2; SELECT a.z::date, $CALLS_a FROM $A WHERE a.d >= {d} GROUP BY 1; SELECT $CALLS_a FROM $A WHERE a.z >= {dpz}
      """;

  private int viewCount;

  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    List<Statement> queries =
        Stream.of(
                ShapeExpander.expandAny(script, SHAPES, table.name)
                    .split(SEPARATOR + "(?=SELECT )"))
            .map(script::createStatement)
            .toList();
    String name = "view_" + viewCount++ % 3;
    script.addForWharf("DROP MATERIALIZED VIEW IF EXISTS " + name);
    // The query's columns may share a name, and it may have an aggregate that cannot be maintained.
    // ScriptBuilder.add could send the constants as parameters, which a definition cannot have.
    script.addSteps(
        List.of(
            script
                .createStatement(
                    "CREATE MATERIALIZED VIEW %s WITH (incremental = true) AS SELECT to_json(q) FROM (%s) q"
                        .formatted(name, queries.getFirst().sql()))
                .withoutModel()
                .allowRefusals(List.of("0A000"))));
    script.add(
        script
            .createStatement("REFRESH MATERIALIZED VIEW " + name)
            .withoutModel()
            .allowRefusals(List.of("42P01")));
    queries.forEach(script::addQuery);
    for (int count = 1 + script.choices.nextInt(3); count > 0; count--) {
      script.add(Correction.generateChange(script, table));
      queries.forEach(script::add);
    }
  }
}
