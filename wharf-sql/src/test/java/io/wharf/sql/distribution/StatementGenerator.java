package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates random statements with joins and correlated subqueries, whose results are fully
 * defined. Every table and derived table has the integer columns a, b and c.
 */
final class StatementGenerator {
  static final List<String> TABLE_NAMES = List.of("r", "s", "t");
  static final String DDL =
      """
      CREATE TABLE r (a integer NOT NULL, b integer, c integer);
      CREATE TABLE s (a integer NOT NULL, b integer, c integer);
      CREATE TABLE t (a integer NOT NULL, b integer, c integer) WITH (partitioning = 'a');
      """;

  private final SplittableRandom random;
  private final List<String> relations = new ArrayList<>(TABLE_NAMES);
  private int aliasCount;

  StatementGenerator(SplittableRandom random) {
    this.random = random;
  }

  String generateStatement() {
    List<String> target = List.of("t");
    List<String> both = List.of("t", "u");
    return switch (random.nextInt(12)) {
      case 0 -> "DELETE FROM t WHERE " + generatePredicate(target, 2) + pick("", " RETURNING b, b");
      case 1 ->
          "UPDATE t SET b = " + generateValue(target, 2) + " WHERE " + generatePredicate(target, 1);
      case 2 -> "INSERT INTO t " + generateQuery(List.of(), 1);
      case 3, 4 ->
          "MERGE INTO t USING ("
              + generateQuery(List.of(), 1)
              + ") u ON "
              + generateEquality(target, List.of("u"))
              + pick("", "", " AND " + generatePredicate(both, 0))
              + " WHEN MATCHED AND "
              + generatePredicate(both, 0)
              + " THEN DELETE"
              + pick("", " WHEN MATCHED THEN UPDATE SET c = " + generateValue(both, 1))
              + pick("", " WHEN NOT MATCHED AND u.b > 0 THEN INSERT VALUES (u.a, u.b, 1)")
              + pick("", "", " WHEN NOT MATCHED BY SOURCE AND t.c = 1 THEN DELETE");
      case 5 -> {
        String definition = generateQuery(List.of(), 1);
        relations.addAll(List.of("w", "w", "w"));
        yield "WITH w AS (" + definition + ") " + generateQuery(List.of(), 2);
      }
      default -> generateQuery(List.of(), 2);
    };
  }

  private String generateQuery(List<String> outer, int depth) {
    if (depth > 0 && random.nextInt(8) == 0) {
      return "("
          + generateQuery(outer, depth - 1)
          + ") "
          + pick("UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT")
          + " ("
          + generateQuery(outer, depth - 1)
          + ")";
    }
    List<String> local = new ArrayList<>();
    String from = generateFrom(outer, local, depth);
    List<String> scope = concatenate(concatenate(local, local), outer);
    String where =
        " WHERE "
            + (outer.isEmpty() || random.nextBoolean()
                ? generatePredicate(scope, depth)
                : generateEquality(local, outer));
    String tail = " FROM " + from + (random.nextInt(4) == 0 ? "" : where);
    String key = generateColumn(local);
    String aggregate =
        "CAST("
            + pick("count(", "count(DISTINCT ", "sum(", "sum(DISTINCT ", "min(")
            + generateColumn(local)
            + ") AS integer)";
    String columns = generateValue(scope, depth) + " a, " + generateColumn(scope) + " b, ";
    return switch (random.nextInt(12)) {
      case 0 ->
          "SELECT "
              + aggregate
              + " a, CAST(count(*) AS integer) b, max("
              + key
              + ") c"
              + tail
              + pick("", " HAVING count(*) > 1");
      case 1, 2 ->
          "SELECT "
              + key
              + " a, "
              + aggregate
              + " b, CAST(count(*) AS integer) c"
              + tail
              + " GROUP BY "
              + pick(key, key, "ROLLUP (" + key + ")");
      case 3 ->
          "SELECT "
              + columns
              + "max("
              + generateColumn(local)
              + ") OVER ("
              + pick("", "PARTITION BY " + key)
              + ") c"
              + tail;
      case 4 ->
          "SELECT "
              + columns
              + key
              + " c"
              + tail
              + " ORDER BY 3 DESC, 1, 2 LIMIT "
              + random.nextInt(1, 4)
              + pick("", " OFFSET 1");
      default -> "SELECT " + pick("", "", "DISTINCT ") + columns + key + " c" + tail;
    };
  }

  private String generateFrom(List<String> outer, List<String> local, int depth) {
    StringBuilder from = new StringBuilder();
    for (int remaining = depth == 0 ? 1 + random.nextInt(4) / 3 : random.nextInt(1, 4);
        remaining > 0;
        remaining--) {
      String alias = "x" + aliasCount++;
      String kind = pick("INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
      boolean lateral = (kind.equals("INNER") || kind.equals("LEFT")) && random.nextBoolean();
      String relation =
          depth > 0 && random.nextInt(3) == 0
              ? (lateral ? "LATERAL (" : "(")
                  + generateQuery(lateral ? concatenate(outer, local) : outer, depth - 1)
                  + ")"
              : pick(relations);
      if (local.isEmpty()) {
        from.append(relation + " " + alias);
      } else {
        List<String> scope = concatenate(concatenate(local, outer), List.of(alias));
        String extra = generatePredicate(scope, kind.equals("FULL") ? 0 : depth / 2);
        String equality = generateEquality(local, List.of(alias));
        from.append(
            " "
                + kind
                + " JOIN "
                + relation
                + " "
                + alias
                + " ON "
                + pick(equality, equality, equality + " AND " + extra, extra));
      }
      local.add(alias);
    }
    return from.toString();
  }

  private String generatePredicate(List<String> scope, int depth) {
    String comparison = pick(" = ", " = ", " < ", " >= ", " <> ");
    return switch (random.nextInt(depth > 0 ? 14 : 9)) {
      case 0 -> "(" + generatePredicate(scope, depth) + " AND " + generatePredicate(scope, 0) + ")";
      case 1 -> "(" + generatePredicate(scope, 0) + " OR " + generatePredicate(scope, depth) + ")";
      case 2 ->
          pick("NOT (", "(")
              + generatePredicate(scope, depth)
              + pick(")", ") IS NOT TRUE", ") IS NULL");
      case 3 ->
          generateColumn(scope)
              + pick(
                  " IS NULL", " IS NOT NULL", " IN (0, 2)", " NOT IN (1, 3)", " NOT IN (1, NULL)");
      case 4 -> generateColumn(scope) + comparison + pick("0", "1", "2", "1.5", "2.0");
      case 5 ->
          "(" + generateColumn(scope) + " IS NOT DISTINCT FROM " + generateColumn(scope) + ")";
      case 6, 7, 8 -> generateColumn(scope) + comparison + generateValue(scope, depth);
      case 9, 10 -> pick("", "NOT ") + "EXISTS (" + generateQuery(scope, depth - 1) + ")";
      case 11 ->
          "("
              + generateColumn(scope)
              + ", "
              + generateColumn(scope)
              + ")"
              + pick(" IN", " NOT IN")
              + " (SELECT a, b FROM ("
              + generateQuery(scope, depth - 1)
              + ") q)";
      default ->
          generateColumn(scope)
              + pick(" IN", " NOT IN", " NOT IN", " < ANY", " >= ALL")
              + " (SELECT "
              + pick("a", "b")
              + " FROM ("
              + generateQuery(random.nextBoolean() ? scope : List.of(), depth - 1)
              + ") q)";
    };
  }

  private String generateValue(List<String> scope, int depth) {
    return switch (random.nextInt(depth > 0 ? 10 : 8)) {
      case 0 -> String.valueOf(random.nextInt(3));
      case 1 -> "(" + generateColumn(scope) + " + 1)";
      case 2 -> "coalesce(" + generateColumn(scope) + ", " + generateValue(scope, depth) + ")";
      case 3 ->
          "CASE WHEN "
              + generatePredicate(scope, depth)
              + " THEN "
              + generateColumn(scope)
              + pick("", " ELSE 1")
              + " END";
      case 8 ->
          "(SELECT CAST("
              + pick("count(*)", "max(b)", "count(b) + 1")
              + " AS integer) FROM ("
              + generateQuery(scope, depth - 1)
              + ") q)";
      case 9 -> "(SELECT b FROM (" + generateQuery(scope, depth - 1) + ") q ORDER BY a, b LIMIT 1)";
      default -> generateColumn(scope);
    };
  }

  private String generateEquality(List<String> left, List<String> right) {
    return generateColumn(left) + " = " + generateColumn(right);
  }

  private String generateColumn(List<String> scope) {
    return pick(scope) + pick(".a", ".b", ".c");
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
