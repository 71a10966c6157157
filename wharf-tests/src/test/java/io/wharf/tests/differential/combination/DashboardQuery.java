package io.wharf.tests.differential.combination;

import java.util.List;
import java.util.stream.Stream;

/**
 * A query of one of the shapes for which Wharf has fast paths. Random queries rarely have them. The
 * small addends keep inexact results from the midpoints at which rounding depends on the precision.
 */
final class DashboardQuery implements Operation {
  private static final String SHAPES =
      """
      SELECT $CALLS_a FROM $A WHERE $FILTER_a
      SELECT $KEY_a, $CALLS_a FROM $A WHERE $FILTER_a GROUP BY 1
      SELECT $KEY_a, $CALLS_a FROM $A WHERE $LOOKUP_a GROUP BY 1
      SELECT $KEYS_a, $CALLS_a FROM $A GROUP BY $KEYS_a
      SELECT a.c, $KEY_a, a.t, count(*) FROM $A GROUP BY 1, 2, 3
      SELECT DISTINCT ON ($KEY_a) $KEY_a, a.id, unnest(a.x) FROM $A WHERE $FILTER_a ORDER BY 1, 2 DESC, a.x
      SELECT a.id, round(a.n / nullif(a.i, 0) * 1009 + 1e-9, 2), round(a.o / nullif(a.n, 0) * a.s + 1e-9, 2) FROM $A WHERE $FILTER_a
      SELECT DISTINCT $KEYS_a FROM $A WHERE $FILTER_a
      SELECT date_trunc('month', a.z), a.z::date, $CALLS_a FROM $A WHERE a.z >= {dpz} GROUP BY 1, 2
      SELECT a.b, a.s, $CALLS_a FROM $A WHERE $FILTER_a GROUP BY ROLLUP (a.b, a.s)
      SELECT $KEY_b, $CALLS_a FROM $A JOIN $B ON a.i = b.id WHERE $FILTER_a GROUP BY 1
      SELECT $KEY_b, $CALLS_a FROM $A JOIN $B ON $MATCH_a WHERE $LOOKUP_b GROUP BY 1
      SELECT b.id, $CALLS_a FROM $B LEFT JOIN $A ON a.s = b.id GROUP BY 1
      SELECT a.id, $KEYS_a FROM $A WHERE EXISTS (SELECT FROM $B WHERE $MATCH_a AND b.id < {i})
      SELECT count(*), sum(a.id), sum(b.id) FROM $A JOIN $B ON a.i = b.id OR a.l = b.id WHERE b.id < 50
      SELECT a.id, $KEYS_a FROM $A WHERE $LOOKUP_a
      SELECT a.id, $KEYS_a FROM $A WHERE a.id = {i}
      SELECT a.id, $KEYS_a FROM $A WHERE a.l = 3 * {i}
      SELECT a.id, $KEYS_a FROM $A WHERE a.t = 'k' || {i}
      SELECT $KEY_a, a.id FROM $A WHERE $FILTER_a ORDER BY 1 DESC, 2 LIMIT 7
      SELECT min(a.t), max(a.z), min(a.n), max(a.f), count(*) FROM $A
      SELECT $KEY_a, sum(a.i) FROM $A GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
      SELECT a.b, count(DISTINCT a.i), $CALLS_a FROM $A GROUP BY 1
      SELECT count(DISTINCT $KEY_a), $CALLS_a FROM $A WHERE $FILTER_a
      SELECT b.b, count(DISTINCT a.t), count(*), sum(a.i), max(a.z) FROM $A JOIN $B ON a.s = b.id WHERE $FILTER_a GROUP BY 1
      SELECT a.b, count(DISTINCT a.id * 829348951::bigint), max(a.n) FROM $A WHERE $FILTER_a GROUP BY 1
      SELECT * FROM (SELECT a.id, rank() OVER (PARTITION BY a.s ORDER BY $KEY_a) AS position FROM $A) q WHERE position <= 2
      SELECT a.id, sum(a.n) OVER (PARTITION BY $KEY_a) FROM $A WHERE $FILTER_a
      SELECT a.id, sum(sum(a.i)) OVER (), sum(count(a.t)) OVER (), max(max(a.n)) OVER () FROM $A WHERE $FILTER_a GROUP BY 1
      SELECT a.id, a.b, sum(sum(a.n)) OVER (PARTITION BY a.b) FROM $A GROUP BY 1, 2
      SELECT a.id, x.id FROM $A LEFT JOIN LATERAL (SELECT b.id FROM $B WHERE b.s = a.s AND b.z <= a.z ORDER BY b.z DESC, b.id LIMIT 1) x ON true WHERE a.id < 200
      SELECT a.id, x.id FROM $A, LATERAL (SELECT b.id FROM $B WHERE b.d > a.p AND b.b = a.b ORDER BY b.d, b.id LIMIT 3) x WHERE a.id < 200
      SELECT a.id, (SELECT max(b.i) FROM $B WHERE b.i < a.l) FROM $A WHERE a.id < 200
      SELECT a.id, $KEYS_a FROM $A WHERE (a.id, a.b) IN (({i}, true), ({i}, false), (7, NULL))
      SELECT $KEY_b, $CALLS_a FROM $A LEFT JOIN $B ON a.i = b.id WHERE $LOOKUP_a GROUP BY 1
      SELECT $CALLS_a FROM $A JOIN $B ON a.i = b.id WHERE b.id BETWEEN 2 AND 5
      SELECT a.id, b.id FROM $A FULL JOIN $B ON a.id = b.id AND a.id < 90 WHERE b.id IS NOT NULL OR $LOOKUP_a
      """;

  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    List<Statement> queries =
        Stream.generate(() -> generateQuery(script, table.name)).limit(3).toList();
    queries.forEach(script::addQuery);
    // Caches and block filters begin at the second or third use, and must then follow a change.
    for (int count = script.choices.nextInt(4); count > 0; count--) {
      if (count == 1) {
        script.add(Correction.generateChange(script, table));
      }
      queries.forEach(script::add);
    }
  }

  static Statement generateQuery(ScriptBuilder script, String relation) {
    return script.createStatement(ShapeExpander.expandAny(script, SHAPES, relation));
  }
}
