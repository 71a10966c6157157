package io.wharf.tests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sample that CI can afford. docs/testing.md describes the properties for longer runs. */
@Tag("tools")
class DifferentialTest {
  private static final long SEED = Long.getLong("wharf.differential.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("wharf.differential.rounds", 20);
  private static final int LARGE_ROW_COUNT = Integer.getInteger("wharf.differential.rows", 3000);
  private static final int PADDING_ROW_COUNT =
      Integer.getInteger("wharf.differential.padding", 1_010_000);
  private static final String LOGIC_FILES =
      System.getProperty(
          "wharf.logictest.files", "select2|evidence/in2|random/groupby/slt_good_13");
  private static final int LOGIC_QUERY_INTERVAL =
      Integer.getInteger("wharf.logictest.interval", 20);

  @TempDir private static Path clusterDirectory;
  @TempDir private static Path postgresDirectory;
  private static TestCluster cluster;
  private static PostgresInstance postgresInstance;

  @AutoClose private final Connection wharf;
  @AutoClose private final Connection postgres;

  DifferentialTest() throws SQLException {
    wharf = cluster.connect(0);
    postgres = postgresInstance.connect();
  }

  @BeforeAll
  static void startServers() throws IOException {
    postgresInstance = new PostgresInstance(postgresDirectory);
    cluster = TestCluster.start(clusterDirectory, 1, 2);
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (var _ = postgresInstance;
        var _ = cluster) {
      // Closes each server that started.
    }
  }

  @Test
  void answersRandomStatementsLikePostgres() {
    DifferentialRun run =
        new DifferentialRun(wharf, postgres, SEED, LARGE_ROW_COUNT, PADDING_ROW_COUNT);
    run.createTables();
    for (int round = 0; round < ROUND_COUNT; round++) {
      run.compareChange();
      if (round % 4 == 0) {
        run.changeTimeZone();
        run.compareDefinitions();
      }
      for (int index = 0; index < 3; index++) {
        run.compareQuery();
        run.compareRepeatedQuery();
        run.compareOperation();
        run.compareEvaluation();
      }
    }
    System.out.println("Compared statements by SQLSTATE: " + run.statementCounts);

    assertThat(run.differences).isEmpty();
    assertThat(run.statementCounts.get(Outcome.SUCCESS)).isGreaterThan(8 * ROUND_COUNT);
    assertThat(List.of("[hash by", "[broadcast]", "[replicated]", "[partial]", "in key set"))
        .as("plan shapes that no compared query has")
        .allMatch(
            shape ->
                run.comparedQueries.stream()
                    .anyMatch(
                        sql ->
                            Outcome.execute(wharf, "EXPLAIN " + sql)
                                .rows()
                                .toString()
                                .contains(shape)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT degrees(1.7e308::float8)",
        "SELECT radians(5e-324::float8)",
        "SELECT count(DISTINCT (SELECT random() WHERE g = g)) FROM generate_series(1, 5) g",
        "SELECT g / 3 FROM generate_series(1, 20) g ORDER BY 1 DESC OFFSET 1 FETCH FIRST 3 ROWS WITH TIES",
        "SELECT g / 3 FROM generate_series(1, 20) g ORDER BY 1 OFFSET 1 FETCH FIRST 0 ROWS WITH TIES",
        "SELECT 1 FETCH FIRST ROW WITH TIES",
        "SELECT nth_value(g / 3, 4) OVER w, last_value(g / 3) OVER w, sum(g) OVER w FROM generate_series(1, 30) g WINDOW w AS (ORDER BY g / 3 GROUPS 1 PRECEDING EXCLUDE TIES) ORDER BY g",
        "SELECT CASE WHEN g > 0 THEN (SELECT count(*) FROM generate_series(1, 9) h WHERE h < 6 / g) END FROM generate_series(0, 3) g ORDER BY g",
        "SELECT CASE WHEN g > 0 THEN 6 / g IN (SELECT generate_series(1, 3)) END FROM generate_series(0, 3) g ORDER BY g",
        "SELECT sum(6 / g) FILTER (WHERE g > 0), mode() WITHIN GROUP (ORDER BY 2 / g) FILTER (WHERE g > 0) FROM generate_series(0, 3) g",
        "SELECT sum(6 / g) FILTER (WHERE g IN (SELECT 2)) OVER (ORDER BY g) FROM generate_series(0, 3) g ORDER BY g",
        "SELECT (SELECT max((SELECT g))) FROM generate_series(1, 3) g",
        "SELECT (SELECT max(g) FILTER (WHERE sum(g) > 0)) FROM generate_series(1, 3) g",
        "SELECT var_pop(n), var_samp(n + 1000000000000)::int FROM (VALUES (600), (470), (170), (430), (300)) v(n)",
        "SELECT g FROM generate_series(1, 9) g ORDER BY -g LIMIT (SELECT 3) OFFSET (SELECT NULL::int)",
        "SELECT g FROM generate_series(1, 9) g LIMIT (SELECT -1)",
        "SELECT g FROM generate_series(1, 9) g LIMIT (SELECT g)",
        "SELECT * FROM generate_series(0, 3) n, LATERAL (SELECT g FROM generate_series(1, 9) g ORDER BY g LIMIT n OFFSET n) l ORDER BY 1, 2",
      })
  void answersLikePostgres(String sql) {
    assertThat(Outcome.execute(postgres, sql).findDifference(Outcome.execute(wharf, sql), true))
        .isEmpty();
  }

  @Test
  void readsAndChangesMixedFilesLikePostgres() {
    assertThat(Outcome.execute(postgres, MixedFileCases.CREATE_TABLE).message()).isEmpty();
    assertThat(
            Outcome.execute(wharf, MixedFileCases.CREATE_TABLE + MixedFileCases.TABLE_OPTIONS)
                .message())
        .isEmpty();
    for (String sql : MixedFileCases.generateStatements(new Choices(SEED))) {
      Outcome expected = Outcome.execute(postgres, sql);
      assertThat(expected.message()).as(sql).isEmpty();
      assertThat(expected.findDifference(Outcome.execute(wharf, sql), false)).as(sql).isEmpty();
    }
  }

  @Test
  void copiesColumnsLikePostgres() {
    for (String sql :
        List.of(
            "CREATE TABLE original (a int NOT NULL DEFAULT 7, b varchar(2))",
            "CREATE TABLE plain (LIKE original)",
            "INSERT INTO plain DEFAULT VALUES",
            "CREATE TABLE complete (LIKE original INCLUDING ALL)",
            "INSERT INTO complete (b) VALUES ('x') RETURNING *")) {
      answersLikePostgres(sql);
    }
  }

  @Test
  void givesNoWrongAnswerToSqlLogicTests() throws IOException {
    LogicTestRun run = new LogicTestRun(wharf, postgres);
    JarFile corpus =
        ((JarURLConnection) getClass().getResource("/test/select1.test").openConnection())
            .getJarFile();
    for (JarEntry entry :
        corpus.stream()
            .filter(entry -> entry.getName().matches("test/(" + LOGIC_FILES + ")\\.test"))
            .toList()) {
      try (InputStream script = corpus.getInputStream(entry)) {
        run.runScript(
            entry.getName(),
            new String(script.readAllBytes(), StandardCharsets.UTF_8),
            LOGIC_QUERY_INTERVAL);
      }
    }
    System.out.println("sqllogictest records by verdict: " + run.recordCounts);

    assertThat(run.recordCounts)
        .as("%s", run.failures)
        .containsKey(LogicTestRun.Verdict.RECORDED_ANSWER)
        .doesNotContainKey(LogicTestRun.Verdict.WRONG);
  }
}
