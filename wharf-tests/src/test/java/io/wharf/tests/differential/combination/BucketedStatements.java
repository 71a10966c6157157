package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import java.util.List;

/**
 * Puts two tables into the buckets of one column, adds rows that have none, and then groups, joins
 * and merges by that column.
 */
final class BucketedStatements implements Operation {
  /** {@code #} stands for the bucket column, and {@code %} for the other table. */
  private static final String QUERIES =
      """
      SELECT a.#, $CALLS_a FROM $A WHERE $FILTER_a GROUP BY 1
      SELECT a.#, $KEY_a, count(*), sum(a.id) FROM $A GROUP BY 1, 2
      SELECT a.#, sum(a.id) FROM $A WHERE $FILTER_a GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
      SELECT DISTINCT a.# FROM $A WHERE $LOOKUP_a
      SELECT count(DISTINCT a.#), count(*), avg(a.id) FROM $A WHERE $FILTER_a
      SELECT $KEY_a, count(DISTINCT a.#), max(a.id) FROM $A GROUP BY 1
      SELECT a.b, count(DISTINCT a.#) FILTER (WHERE a.id > 9), $CALLS_a FROM $A GROUP BY 1
      SELECT a.b, a.#, count(*) FROM $A GROUP BY ROLLUP (a.b, a.#)
      SELECT a.id, count(*) OVER (PARTITION BY a.# ORDER BY a.id) FROM $A WHERE $FILTER_a
      SELECT * FROM (SELECT a.id, rank() OVER (PARTITION BY a.# ORDER BY a.id) AS r FROM $A) q WHERE r <= 2
      SELECT a.#, count(*), sum(b.id) FROM $A JOIN % b ON a.# = b.# AND b.id < 200 GROUP BY 1
      SELECT a.id, b.id FROM $A FULL JOIN % b ON a.# = b.# AND a.id = b.id
      SELECT b.#, count(a.id) FROM $A RIGHT JOIN % b ON a.# = b.# AND a.id <= b.id AND a.id + 9 > b.id GROUP BY 1
      SELECT a.id FROM $A WHERE NOT EXISTS (SELECT FROM % b WHERE b.# = a.# AND $FILTER_b)
      SELECT a.id, b.total FROM $A JOIN (SELECT #, sum(id) AS total FROM % GROUP BY 1) b ON a.# IS NOT DISTINCT FROM b.#
      SELECT count(*), sum(b.id) FROM $A JOIN % b ON a.# = b.id
      """;

  private static final String CHANGES =
      """
      MERGE INTO $A USING (SELECT #, max(id) AS id FROM % GROUP BY 1) b ON a.# = b.# WHEN MATCHED AND a.id = b.id THEN DELETE WHEN MATCHED AND a.id < b.id THEN UPDATE SET m = {m} WHEN NOT MATCHED THEN DO NOTHING
      UPDATE $A SET m = {m} WHERE a.# IN (SELECT b.# FROM % b WHERE b.id < 9)
      DELETE FROM $A WHERE a.id < 20 AND NOT EXISTS (SELECT FROM % b WHERE b.# = a.# AND b.id > a.id)
      """;

  @Override
  public void addSteps(ScriptBuilder script) {
    Choices choices = script.choices;
    TableDesign table = script.pickTable();
    TableDesign other = script.pickTable();
    String column = choices.pickText("i", "l", "s", "i", "l", "id", "n", "d", "t");
    int bucketCount = 2 + choices.nextInt(3);
    for (TableDesign bucketed : List.of(other, table)) {
      String buckets =
          "bucket(%s, %d)".formatted(column, bucketCount * (choices.nextChance(20) ? 2 : 1));
      script.addForWharf(
          "ALTER TABLE %s SET (partitioning = '%s', sorted_by = '%s')"
              .formatted(
                  bucketed.name,
                  choices.pickText("", "b, ") + buckets,
                  choices.nextChance(85) ? column : "id"));
      script.addForWharf(
          "OPTIMIZE %s FULL%s".formatted(bucketed.name, choices.nextChance(20) ? " WHERE b" : ""));
    }
    for (int count = 0; count < 8; count++) {
      if (count == 2) {
        BulkInsert.addInsert(script, table);
      } else if (count == 4) {
        script.add(expandShape(script, CHANGES, column, table, other));
      } else {
        script.addQuery(script.createStatement(expandShape(script, QUERIES, column, table, other)));
      }
    }
  }

  private static String expandShape(
      ScriptBuilder script, String shapes, String column, TableDesign table, TableDesign other) {
    return ShapeExpander.expandAny(
        script, shapes.replace("#", column).replace("%", other.name), table.name);
  }
}
