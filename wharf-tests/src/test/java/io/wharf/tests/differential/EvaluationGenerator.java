package io.wharf.tests.differential;

import java.util.List;

/** Generates queries whose answer shows how often, and for which rows, a subquery is evaluated. */
final class EvaluationGenerator {
  private static final String EQUAL_VALUES =
      "(VALUES (1, interval '1 mon', float8 '0'), (2, '30 days', '-0'), (3, '720 hours', '0'), (4, '1 mon', '-0'), (5, NULL, NULL)) o(id, v, f)";

  /** Expressions on {@link #EQUAL_VALUES} that differ for equal values. */
  private static final List<Column> DISTINGUISHING_EXPRESSIONS =
      List.of(
          new Column("(timestamp '2024-01-31' + o.v)", SqlType.TIMESTAMP),
          new Column("(timestamptz '2024-02-29 12:00+00' + o.v)", SqlType.TIMESTAMPTZ),
          new Column("(extract(day FROM o.v)::int)", SqlType.INTEGER),
          new Column("length(o.f::text)", SqlType.INTEGER),
          new Column("(o.v::text)", SqlType.TEXT));

  private static final List<Column> OUTER = Column.qualifyAll("o", Table.COLUMNS);

  private final Choices choices;
  private final QueryGenerator queries;
  private final ExpressionGenerator expressions;

  EvaluationGenerator(Choices choices, QueryGenerator queries) {
    this.choices = choices;
    this.queries = queries;
    this.expressions = queries.expressions;
  }

  String generateQuery() {
    return switch (choices.nextInt(4)) {
      case 0 -> generateVolatileQuery();
      case 1 ->
          "SELECT o.id, "
              + generateSubquery(DISTINGUISHING_EXPRESSIONS)
              + " AS c0 FROM "
              + EQUAL_VALUES;
      case 2 -> generateGuardedQuery();
      default -> generateUnmatchedErrorQuery();
    };
  }

  /** Counts the different UUIDs that the outer rows get. */
  private String generateVolatileQuery() {
    String rows = queries.generateQuery(List.of(choices.pickType()), OUTER, choices.nextInt(2));
    String subquery =
        choices
            .pickText(
                "SELECT gen_random_uuid() || o.b::text FROM (INPUT) q LIMIT 1",
                "SELECT max(gen_random_uuid()::text) FROM (INPUT) q WHERE o.b",
                "SELECT u FROM (SELECT gen_random_uuid() u FROM (INPUT) q WHERE o.s < 3) x ORDER BY random() LIMIT 1",
                "SELECT gen_random_uuid() WHERE o.b OR EXISTS (INPUT)",
                "SELECT (SELECT gen_random_uuid()) FROM (INPUT) q WHERE o.b LIMIT 1")
            .replace("INPUT", rows);
    return "SELECT count(u), count(DISTINCT u) FROM (SELECT ("
        + subquery
        + ") u FROM small o OFFSET 0) x";
  }

  /** The subquery would divide by zero for the outer rows that do not reach it. */
  private String generateGuardedQuery() {
    List<Column> scope = List.of(createQuotient("o"), choices.pickElement(OUTER));
    return choices
        .pickText(
            "SELECT o.id, CASE WHEN o.s <> 0 THEN SUBQUERY END AS c0 FROM small o",
            "SELECT o.id, o.s = 0 OR SUBQUERY IS NULL AS c0 FROM small o",
            "SELECT o.id FROM small o WHERE o.s = 0 OR SUBQUERY IS NOT NULL",
            "SELECT id, c0 FROM (SELECT o.id, o.s, SUBQUERY AS c0 FROM small o) x WHERE s <> 0")
        .replace("SUBQUERY", generateSubquery(scope));
  }

  /** The subquery would divide by zero for the inner rows that no outer row selects. */
  private String generateUnmatchedErrorQuery() {
    List<Column> scope =
        List.of(
            createQuotient("e"),
            choices.pickElement(Column.qualifyAll("e", Table.COLUMNS)),
            choices.pickElement(OUTER));
    String rows =
        "SELECT e.s + %s AS c0 FROM sorted e WHERE e.s = o.s AND %s"
            .formatted(
                expressions.generateExpression(SqlType.INTEGER, scope, 1),
                expressions.generatePredicate(scope, choices.nextInt(2)));
    String subquery =
        choices
            .pickText(
                "(SELECT sum(c0) FROM (INPUT) q)",
                "(INPUT ORDER BY 1 LIMIT 1)",
                "(o.i IN (INPUT))",
                "(SELECT count(*) FROM (INPUT UNION SELECT 1) q)")
            .replace("INPUT", rows);
    return choices
        .pickText(
            "SELECT o.id, SUBQUERY AS c0 FROM small o WHERE o.s <> 0",
            "SELECT o.id, CASE WHEN o.s <> 0 THEN SUBQUERY END AS c0 FROM small o")
        .replace("SUBQUERY", subquery);
  }

  private String generateSubquery(List<Column> scope) {
    return choices.nextChance(40)
        ? expressions.generateSubqueryPredicate(scope, choices.nextInt(2))
        : "("
            + queries.generateScalarQuery(
                expressions.pickScopeType(scope), scope, choices.nextInt(2))
            + ")";
  }

  private static Column createQuotient(String alias) {
    return new Column("(42 / " + alias + ".s)", SqlType.INTEGER);
  }
}
