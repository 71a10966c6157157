package io.wharf.tests.differential.combination;

/** A change of one of the shapes for which Wharf has fast paths. */
final class Correction implements Operation {
  static final String UPSERT =
      "MERGE INTO $A USING (SELECT b.id * 2 - 20 AS id, min(b.i) AS i, max(b.t) AS t FROM $B WHERE b.id < 300 GROUP BY 1) b ON a.id = b.id WHEN MATCHED THEN UPDATE SET i = b.i WHEN NOT MATCHED THEN INSERT (id, i, t) VALUES (b.id, b.i, b.t)";

  private static final String SHAPES =
      """
      DELETE FROM $A WHERE a.id IN ({i}, {i}, {i})
      DELETE FROM $A WHERE $LOOKUP_a AND a.id % 3 = 1
      DELETE FROM $A WHERE a.id % 17 = {s}
      DELETE FROM $A USING $B WHERE $MATCH_a AND b.id = {i} AND a.id % 2 = 0
      DELETE FROM $A WHERE a.id IN (SELECT DISTINCT ON (b.s) unnest(b.a) FROM $B ORDER BY b.s, b.id DESC, b.a)
      UPDATE $A SET n = round(n / nullif(i, 0) * s + 1e-9, 2) % 30000 WHERE $FILTER_a
      UPDATE $A SET n = {n}, s = {s} WHERE $LOOKUP_a
      UPDATE $A SET f = {f}, y = {y} WHERE $FILTER_a
      UPDATE $A SET d = {d}, z = {z}, b = NOT b WHERE a.id % 11 = {s}
      UPDATE $A SET s = {s}, i = {i}, l = {l}, t = {t}, u = {u} WHERE a.id % 17 = {s}
      UPDATE $A SET id = id + 1 WHERE $FILTER_a
      MERGE INTO $A USING (SELECT DISTINCT b.id FROM $B WHERE b.id < 40) b ON a.id = b.id WHEN MATCHED THEN UPDATE SET s = {s} WHEN NOT MATCHED BY SOURCE AND a.id BETWEEN 30 AND 50 THEN DELETE
      UPDATE $A SET m = {m} WHERE EXISTS (SELECT FROM $B WHERE $MATCH_a AND b.id < {i})
      """
          + UPSERT;

  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.add(generateChange(script, table));
    if (script.choices.nextChance(40)) {
      script.addContentCheck(table);
    }
  }

  static String generateChange(ScriptBuilder script, TableDesign table) {
    return ShapeExpander.expandAny(script, SHAPES, table.name);
  }
}
