package io.wharf.tests.differential.combination;

import java.util.ArrayList;
import java.util.List;

/**
 * Runs queries and changes under a row policy, after the same queries have filled the caches and
 * views without one. The model has PostgreSQL's own policies.
 */
final class RestrictedStatements implements Operation {
  private static final List<String> CONDITIONS =
      List.of(
          "id % 3 = 0",
          "b", "s IS NULL OR s > 2", "id < 20 AND current_user = 'analyst'", "t >= 'b'", "false");

  private static final List<String> CHANGES =
      List.of(
          "DELETE FROM %s WHERE id %% 7 = 1",
          "UPDATE %s SET f = 1.5 WHERE id %% 2 = 0",
          "MERGE INTO %s a USING (SELECT generate_series(1, 30, 4) AS id) q ON a.id = q.id WHEN MATCHED THEN UPDATE SET f = q.id");

  @Override
  public void addSteps(ScriptBuilder script) {
    TableDesign table = script.pickTable();
    script.addSteps(
        List.of(
            script
                .createStatement("CREATE ROLE analyst")
                .withoutModel()
                .allowRefusals(List.of("42710"))));
    script.addForModel(
        "DO $$ BEGIN CREATE ROLE analyst IN ROLE pg_read_all_data, pg_write_all_data; EXCEPTION WHEN duplicate_object THEN END $$");
    script.addForWharf("GRANT ALL ON ALL TABLES IN SCHEMA public TO analyst");
    script.add("ALTER TABLE %s ENABLE ROW LEVEL SECURITY".formatted(table.name));
    script.add(
        "CREATE POLICY p ON %s USING (%s) WITH CHECK (true)"
            .formatted(table.name, script.choices.pickElement(CONDITIONS)));

    List<Statement> queries = new ArrayList<>(script.recentQueries);
    queries.removeIf(
        query -> !query.sql().contains(table.name) || !query.sql().equals(query.modelSql()));
    queries.add(
        script.createStatement(
            "SELECT b, count(*), sum(i), max(t) FROM %s GROUP BY 1".formatted(table.name)));
    queries.add(RandomQuery.generateQuery(script, script.queries));
    List<Statement> repeated =
        queries.subList(Math.max(0, queries.size() - 5), queries.size()).stream()
            .map(query -> query.withSession(script.sessionIndex))
            .toList();
    script.addSteps(List.copyOf(repeated));
    script.add("SET ROLE analyst");
    script.addSteps(List.copyOf(repeated));
    script.add(script.choices.pickElement(CHANGES).formatted(table.name));
    script.addSteps(List.copyOf(repeated));
    script.add("RESET ROLE");

    script.addContentCheck(table);
    script.add("DROP POLICY p ON " + table.name);
    script.add("ALTER TABLE %s DISABLE ROW LEVEL SECURITY".formatted(table.name));
  }
}
