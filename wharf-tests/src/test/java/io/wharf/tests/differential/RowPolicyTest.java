package io.wharf.tests.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.guarantees.InProcessCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row policies, column privileges and CREATEROLE must decide as PostgreSQL's do. */
@Tag("tools")
class RowPolicyTest {
  private static final long SEED = Long.getLong("wharf.policies.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("wharf.policies.rounds", 25);

  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "false",
          "region = 1",
          "region IN (1, 2) AND n < 7",
          "n % 2 = 0",
          "holder = current_user",
          "region IS NULL OR id > 10",
          "region = current_setting('app.region')::int",
          "pg_has_role('staff', 'member')",
          "region IN (SELECT region FROM entitlements WHERE login = current_user)",
          "EXISTS (SELECT FROM entitlements e WHERE e.region = t.region AND e.login <> holder)",
          "(SELECT count(*) FROM entitlements e WHERE e.region = t.region) BETWEEN 1 AND n");

  private static final List<String> GRANTS =
      List.of(
          "ALL",
          "ALL",
          "ALL",
          "SELECT, UPDATE",
          "INSERT, UPDATE, DELETE",
          "SELECT (id, n), INSERT (id, n, region), UPDATE (n), DELETE",
          "ALL (id, region, n)",
          "SELECT (region), INSERT, UPDATE (n, holder)");

  /** Each '#' becomes a small number. */
  private static final List<String> STATEMENTS =
      """
      SELECT * FROM t
      SELECT count(*) FROM t
      SELECT id, n FROM t WHERE n > # ORDER BY id LIMIT 3
      SELECT region, sum(n) FROM t GROUP BY 1
      SELECT a.id, b.n FROM t a LEFT JOIN t b ON b.id = a.id + 1
      SELECT login FROM entitlements JOIN t USING (region)
      SELECT login FROM entitlements NATURAL JOIN (SELECT id, n AS region FROM t) s
      SELECT row_to_json(t)::text FROM t
      SELECT * FROM entitlements e WHERE NOT EXISTS (SELECT FROM t WHERE t.region = e.region)
      WITH entitlements AS (SELECT 3 AS region, current_user::text AS login) SELECT id FROM t
      SELECT * FROM owners_view
      SELECT * FROM analysts_view
      INSERT INTO t VALUES (100 + #, # % 4, #, 'ana')
      INSERT INTO t (id, n) VALUES (200 + #, #) RETURNING id
      INSERT INTO t (id, region, n) SELECT id + 300, region, n + 1 FROM t WHERE n < #
      INSERT INTO t (id, region, n) VALUES (#, 1, #) ON CONFLICT DO NOTHING
      INSERT INTO t (id, region, n) VALUES (#, 1, #), (# + 20, 1, 2) ON CONFLICT (id) DO NOTHING RETURNING n
      INSERT INTO t (id, region, n) VALUES (#, 1, #) ON CONFLICT (id) DO UPDATE SET n = excluded.n
      INSERT INTO t VALUES (#, 1, 2, 'ana'), (# + 10, 1, 4, 'ana') ON CONFLICT (id) DO UPDATE SET n = t.n + 2, region = excluded.region RETURNING id
      UPDATE t SET n = #
      UPDATE t SET n = n + 2 WHERE id > #
      UPDATE t SET region = # % 4 WHERE id = # RETURNING id
      UPDATE t SET holder = 'ben' FROM entitlements e WHERE e.region = t.region
      UPDATE t SET n = e.region * 2 FROM entitlements e WHERE e.region = t.id AND e.login = 'ana'
      UPDATE t SET n = (SELECT max(n) FROM t)
      DELETE FROM t
      DELETE FROM t WHERE n > # RETURNING n
      DELETE FROM t USING entitlements e WHERE e.region = t.n
      MERGE INTO t USING (VALUES (#), (# + 10), (# + 20)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = n + 2
      MERGE INTO t USING (VALUES (#), (# + 10)) s (id) ON t.id = s.id WHEN MATCHED AND n > 4 THEN DELETE WHEN MATCHED THEN DO NOTHING
      MERGE INTO t USING (VALUES (# + 400)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, region, n) VALUES (s.id, 1, #)
      MERGE INTO t USING (VALUES (# + 400)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, region, n) VALUES (s.id, 2, #) RETURNING t.id
      MERGE INTO t USING (VALUES (#)) s (id) ON t.id = s.id WHEN NOT MATCHED BY SOURCE AND n < 3 THEN DELETE
      INSERT INTO t (id, region, n) VALUES («i500», 1, «i2») ;; «i501» «i#»
      UPDATE t SET n = «i1» WHERE id = «i2» ;; «i#» «i2» ;; «i4» «i#»
      INSERT INTO t (id, region, n) VALUES («i3», 1, «i#») ON CONFLICT (id) DO UPDATE SET n = excluded.n ;; «i3» «i2»
      """
          .lines()
          .toList();

  @AutoClose private static InProcessCluster cluster;
  @AutoClose private static PostgresInstance postgres;
  @AutoClose private static Connection expectedConnection;
  @AutoClose private static Connection actualConnection;
  @TempDir private static Path clusterDirectory;
  @TempDir private static Path postgresDirectory;

  private final Random random = new Random(SEED);
  private final List<String> script = new ArrayList<>();

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    cluster = new InProcessCluster(clusterDirectory);
    postgres = new PostgresInstance(postgresDirectory);
    expectedConnection = postgres.connect();
    actualConnection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(0) + "/wharf?user=wharf");
  }

  @Test
  void answersRandomStatementsUnderRandomPolicies() {
    for (String sql :
        List.of(
            "CREATE ROLE staff",
            "CREATE ROLE ana IN ROLE staff",
            "CREATE ROLE ben",
            "CREATE ROLE keeper",
            "CREATE ROLE auditor BYPASSRLS",
            "CREATE TABLE entitlements (login text, region int)",
            "INSERT INTO entitlements VALUES ('ana', 1), ('ana', 2), ('ben', 2), ('keeper', 3)",
            "GRANT SELECT ON entitlements TO PUBLIC",
            "SET app.region = '2'")) {
      runRequired(sql);
    }

    Map<String, Integer> countsBySqlState = new HashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      script.clear();
      createRandomTable();
      for (String template : STATEMENTS) {
        runRequired("BEGIN");
        runRequired("SET ROLE " + choose(List.of("ana", "ana", "ana", "ben", "keeper", "auditor")));
        Outcome outcome =
            compare(
                Pattern.compile("#")
                    .matcher(template)
                    .replaceAll(_ -> Integer.toString(random.nextInt(10))));
        countsBySqlState.merge(outcome.sqlState(), 1, Integer::sum);
        if (outcome.isSuccess()) {
          runRequired("RESET ROLE");
          runRequired("TABLE t");
        }
        runRequired(
            outcome.isSuccess() && random.nextInt(8) == 0 && !template.startsWith("DELETE")
                ? "COMMIT"
                : "ROLLBACK");
      }
      runRequired("DROP VIEW owners_view, analysts_view");
      runRequired("DROP TABLE t");
    }
    assertThat(countsBySqlState.get(Outcome.SUCCESS)).isGreaterThan(10 * ROUND_COUNT);
    assertThat(countsBySqlState.get("42501")).isGreaterThan(5 * ROUND_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"policy-commands.sql", "role-management.sql"})
  void answersScript(String name) throws IOException {
    try (InputStream input =
        requireNonNull(RowPolicyTest.class.getResourceAsStream("/access/" + name))) {
      new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .forEach(this::compare);
    }
  }

  private void createRandomTable() {
    runRequired("CREATE TABLE t (id int PRIMARY KEY, region int, n int, holder text)");
    runRequired(
        "INSERT INTO t SELECT i, nullif(i % 4, 0), i * 7 % 10, (ARRAY['ana', 'ben', 'keeper'])[i % 3 + 1] FROM generate_series(0, 19) i");
    runRequired("ALTER TABLE t OWNER TO keeper");
    for (String role : List.of("staff", "ben", "auditor")) {
      runRequired("GRANT %s ON t TO %s".formatted(choose(GRANTS), role));
    }
    runRequired(
        "ALTER TABLE t "
            + choose(
                List.of(
                    "ENABLE ROW LEVEL SECURITY",
                    "ENABLE ROW LEVEL SECURITY",
                    "ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
                    "FORCE ROW LEVEL SECURITY")));
    for (int index = random.nextInt(6); index >= 0; index--) {
      String command =
          index == 0 ? "ALL" : choose(List.of("ALL", "SELECT", "INSERT", "UPDATE", "DELETE"));
      boolean hasCheck =
          command.equals("INSERT")
              || (List.of("ALL", "UPDATE").contains(command) && random.nextBoolean());
      runRequired(
          "CREATE POLICY p%d ON t AS %s FOR %s TO %s%s%s"
              .formatted(
                  index,
                  index > 0 && random.nextInt(4) == 0 ? "RESTRICTIVE" : "PERMISSIVE",
                  command,
                  choose(List.of("PUBLIC", "PUBLIC", "staff", "ana, ben")),
                  command.equals("INSERT") ? "" : " USING (" + choose(CONDITIONS) + ")",
                  hasCheck ? " WITH CHECK (" + choose(CONDITIONS) + ")" : ""));
    }
    runRequired("CREATE VIEW owners_view AS SELECT id, holder FROM t");
    runRequired("CREATE VIEW analysts_view AS SELECT id, n FROM t");
    runRequired("ALTER VIEW owners_view OWNER TO keeper");
    runRequired("ALTER VIEW analysts_view OWNER TO ana");
    runRequired("GRANT SELECT ON owners_view, analysts_view TO PUBLIC");
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }

  private void runRequired(String sql) {
    assertThat(compare(sql).message()).as(sql).isEmpty();
  }

  private Outcome compare(String sql) {
    script.add(sql);
    Outcome expected = Outcome.execute(expectedConnection, sql);
    assertThat(expected.findDifference(Outcome.execute(actualConnection, sql), false))
        .as(() -> String.join(";\n", script))
        .isEmpty();
    return expected;
  }
}
