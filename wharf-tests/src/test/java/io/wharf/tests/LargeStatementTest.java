package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.wharf.bench.suite.Rows;
import io.wharf.rpc.Polling;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Runs statements whose rows, lists or intermediate results exceed the heaps of real processes. */
@Tag("slow")
final class LargeStatementTest {
  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            directory, 1, 2, "--worker-heap=384m", "--coordinator-heap=384m", "--threads=2");
    execute(
        "CREATE TABLE big AS SELECT i::bigint id, i::bigint * 7 cust, i % 10 d, md5(i::text) s FROM generate_series(1, 200000) i");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void requireAllNodes() {
    assertThat(queryLong("SELECT count(*) FROM system.nodes WHERE reachable")).isEqualTo(3);
  }

  @Test
  void compactsScansAndJoinsMegabyteStrings() {
    execute("CREATE TABLE docs (id int, body text) WITH (auto_compaction = false)");
    for (int first = 100; first < 700; first += 30) {
      execute(
          "INSERT INTO docs SELECT i, i || repeat('x', 1000000) FROM generate_series(%d, %d) i"
              .formatted(first, first + 29));
    }
    assertThat(queryLong("SELECT sum(octet_length(body)) FROM docs")).isEqualTo(600 * 1_000_003L);
    execute("OPTIMIZE docs");
    assertThat(queryLong("SELECT sum(octet_length(body)) FROM docs")).isEqualTo(600 * 1_000_003L);
    assertThat(
            queryLong(
                "SELECT sum(octet_length(body || s)) FROM big JOIN docs ON docs.id = 100 + d WHERE big.id <= 1000 AND docs.id < 110"))
        .isEqualTo(1000 * 1_000_035L);
  }

  @Test
  void subtractsDeletedRowsOfSmallFilesWithWideValues() {
    execute("CREATE TABLE notes (id int, body text) WITH (auto_compaction = false)");
    for (int first = 1000; first < 7000; first += 150) {
      execute(
          "INSERT INTO notes SELECT i, i || repeat('x', 100000) FROM generate_series(%d, %d) i"
              .formatted(first, first + 149));
    }
    String query = "SELECT sum(octet_length(body) + id) FROM notes";
    for (int remainder = 0; remainder < 3; remainder++) {
      int firstLiveRemainder = remainder;
      assertThat(queryLong(query))
          .isEqualTo(
              LongStream.range(1000, 7000)
                  .filter(id -> id % 70 >= firstLiveRemainder)
                  .map(id -> id + 100_004)
                  .sum());
      execute("DELETE FROM notes WHERE id % 70 = " + remainder);
    }
  }

  @Test
  void slicesExpressionsThatExpandValues() {
    assertThat(
            queryLong("SELECT sum(octet_length(repeat(s, 8192)) + id) FROM big WHERE id <= 3000"))
        .isEqualTo(3000 * 262_144L + 3000 * 3001 / 2);
    assertThat(
            queryLong(
                "SELECT sum(id) FROM big WHERE id <= 3000 AND octet_length(repeat(s, 8192 + d)) = 262144"))
        .isEqualTo(10 * 300 * 301 / 2);
    assertSqlState("SELECT max(octet_length(repeat(s, 20000000))) FROM big WHERE id = 1", "53200");
    assertSqlState(
        "SELECT max(length(upper(repeat('é' || id, 22000000)))) FROM big WHERE id < 3", "53200");
  }

  @Test
  void sharesOrRefusesLargeWindowResults() {
    assertThat(
            queryLong(
                "SELECT min(octet_length(a)) FROM (SELECT string_agg(s, ',') OVER (PARTITION BY d) a FROM big WHERE d = 0) w"))
        .isEqualTo(20_000 * 33 - 1);
    assertSqlState(
        "SELECT min(octet_length(a)) FROM (SELECT string_agg(s, ',') OVER (ORDER BY id) a FROM big WHERE d = 0) w",
        "53200");
  }

  @Test
  void looksUpLongListsOfPairs() {
    String pairs =
        LongStream.rangeClosed(1, 20_000)
            .mapToObj(id -> "(%d,%d)".formatted(id, 7 * id + id % 2))
            .collect(Collectors.joining(","));
    assertThat(queryLong("SELECT count(*) FROM big WHERE (id, cust) IN (" + pairs + ")"))
        .isEqualTo(10_000);
    assertThat(
            queryLong(
                "SELECT count(*) FROM big WHERE id BETWEEN 19901 AND 20100 AND ((id, CASE WHEN d > 0 THEN cust END) IN ("
                    + pairs
                    + ")) IS NULL"))
        .isEqualTo(10);
  }

  @Test
  void queuesLongStatements() {
    String query =
        LongStream.rangeClosed(1, 100_000)
            .mapToObj(id -> Long.toString(3 * id))
            .collect(Collectors.joining(",", "SELECT count(*) FROM big WHERE id IN (", ")"));
    assertThat(
            Collections.nCopies(16, query).stream()
                .gather(Gatherers.mapConcurrent(16, LargeStatementTest::queryLong)))
        .containsOnly(66_666L);
  }

  @Test
  void slowsAClientThatCopiesMoreThanTheHeap() throws SQLException {
    execute("CREATE TABLE copied (body text) WITH (auto_compaction = false)");
    byte[] line = ("x".repeat(1_000_000) + "\n").getBytes(StandardCharsets.UTF_8);
    try (Connection connection = cluster.connect(0)) {
      var copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY copied FROM STDIN");
      for (int row = 0; row < 600; row++) {
        copy.writeToCopy(line, 0, line.length);
      }
      assertThat(copy.endCopy()).isEqualTo(600);
    }
    assertThat(queryLong("SELECT sum(octet_length(body)) FROM copied")).isEqualTo(600_000_000);
  }

  @Test
  void refusesTooManyPartitions() {
    assertSqlState(
        "CREATE TABLE parts WITH (partitioning = 'i') AS SELECT i FROM generate_series(1, 1000000) i",
        "54000");
  }

  @Test
  void limitsSpillFiles() {
    assertSqlState(
        "SET temp_file_limit = '20MB'; SELECT a.s, b.s FROM big a, big b ORDER BY 1, 2", "53400");
  }

  /** A worker has slots for four long statements, so the tasks of the others are preempted. */
  @Test
  void countsEachRowOnceInQueriesAndWritesThatRestart() {
    execute("CREATE TABLE restarted (id bigint)");
    String rows = "SELECT id FROM big WHERE md5(md5(md5(s || %1$d))) <> ''";

    List<CompletableFuture<Long>> sums =
        LongStream.range(0, 16)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          execute("INSERT INTO restarted " + rows.formatted(index));
                          return queryLong("SELECT sum(id) FROM (" + rows.formatted(index) + ") r");
                        },
                        Thread::startVirtualThread))
            .toList();

    long idSum = 200_000L * 200_001 / 2;
    assertThat(sums).map(CompletableFuture::join).containsOnly(idSum);
    assertThat(queryLong("SELECT sum(id) FROM restarted")).isEqualTo(16 * idSum);
  }

  /** One batch of this filter would take hours. */
  @Test
  void stopsCanceledTaskInsideOneBatch() throws InterruptedException {
    assertSqlState(
        "SET statement_timeout = '1s'; SELECT count(*) FROM big WHERE repeat(s, 30000) ~ '([a-f0-9]+[0-9]){40}z'",
        "57014");

    assertThat(waitUntilIdle()).isTrue();
  }

  private static boolean waitUntilIdle() throws InterruptedException {
    return Polling.waitUntil(
        Duration.ofMinutes(1),
        () ->
            queryLong("SELECT sum(task_count) FROM system.nodes WHERE role = 'worker'") == 0
                && queryLong("SELECT count(*) FROM system.nodes WHERE busy_cores > 0.5") == 0);
  }

  /** Without {@code || s}, the coordinator evaluates the call while it plans. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "strpos(repeat('a', 10000000) || s, repeat('a', 5000000) || 'ba') > 0",
        "strpos(repeat('a', 10000000), repeat('a', 5000000) || 'ba') > id",
        "translate(repeat('a', 5000000) || s, repeat('b', 5000000), 'c') = ''",
        "btrim(repeat('a', 5000000) || s, repeat('b', 5000000) || 'a') = ''",
        "repeat('a', 5000000) || s LIKE '%' || repeat('a_', 100000) || 'b%'"
      })
  void stopsCanceledStringFunctionInsideOneRow(String condition) {
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> {
          assertSqlState(
              "SET statement_timeout = '1s'; SELECT count(*) FROM big WHERE " + condition, "57014");
          assertThat(waitUntilIdle()).isTrue();
        });
  }

  @Test
  void refusesCatalogCastsThatExpandExponentially() {
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> assertSqlState("SELECT 'pg_class'" + "::regclass::text".repeat(16), "54001"));
  }

  @Test
  void skipsHugeJoinBesideEmptyInput() {
    execute(
        "CREATE TABLE pairs AS SELECT id, id % 2 AS few, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS skewed FROM generate_series(1, 600000) id");
    for (String key : List.of("few", "skewed")) {
      String source =
          "(SELECT a.id %% 1000 AS id, max(a.id # b.id) AS m FROM pairs a JOIN pairs b USING (%s) GROUP BY 1) p"
              .formatted(key);
      for (String template :
          List.of(
              "SELECT max(m) FROM big t, %s WHERE %s",
              "DELETE FROM big t USING %s WHERE %s",
              "UPDATE big t SET d = m FROM %s WHERE %s",
              "MERGE INTO big t USING %s ON %s WHEN MATCHED THEN DELETE")) {
        execute(
            "SET statement_timeout = '60s'; "
                + template.formatted(source, "t.id = p.id AND t.s LIKE '%absent%'"));
      }
    }
  }

  @Test
  void runsMoreStagesThanMayRunAtOnce() {
    String branches =
        LongStream.rangeClosed(1, 100)
            .mapToObj("SELECT min(id) AS id FROM big WHERE cust >= 7 * %d"::formatted)
            .collect(Collectors.joining(" UNION ALL "));

    assertThat(queryLong("SELECT sum(id) FROM (" + branches + ") b")).isEqualTo(5050);
  }

  private static void assertSqlState(String sql, String expected) {
    assertThatThrownBy(() -> execute(sql))
        .cause()
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expected));
  }

  private static void execute(String sql) {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new CompletionException(e);
    }
  }

  private static long queryLong(String query) {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      return ((BigDecimal) Rows.read(statement, query).getFirst().getFirst()).longValueExact();
    } catch (SQLException e) {
      throw new CompletionException(e);
    }
  }
}
