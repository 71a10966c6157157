package io.wharf.tests.differential.combination;

import java.util.List;

/** Statements whose WITH clause changes one table, and whose main part uses the changed rows. */
final class RowMove implements Operation {
  private static final List<String> TEMPLATES =
      List.of(
          "WITH d AS (DELETE FROM %1$s WHERE id %% 11 = 3 RETURNING id, i) SELECT count(*), sum(id), max(i) FROM d",
          "WITH d AS (DELETE FROM %1$s WHERE id %% 7 = 2 RETURNING id, i) INSERT INTO %2$s (id, i) SELECT -id - 1, i FROM d",
          "WITH u AS (UPDATE %1$s SET s = 1 WHERE id %% 5 = 1 RETURNING id), n AS (INSERT INTO %2$s (id) SELECT -id - 2501 FROM u RETURNING id)"
              + " SELECT (SELECT count(*) FROM u), sum(id) FROM n");

  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign source = script.pickTable();
    TableDesign target = script.pickTable();
    script.add(script.choices.pickElement(TEMPLATES).formatted(source.name, target.name));
    script.addContentCheck(source);
    script.addContentCheck(target);
  }
}
