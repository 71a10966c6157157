package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Aggregations that read bucket slices give the answers of a shuffle, after changes and faults. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketSliceTest {
  private static final int WORKER_COUNT = 34;
  private static final String SLICED_SCAN = "[34 bucket slices of customer]";

  /** Each has a placeholder for its key. No slices serve a computed key. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT level, count(DISTINCT %s), max(amount), count(*) FROM t"
              + " WHERE day BETWEEN 1 AND 6 AND amount > 20 GROUP BY 1 ORDER BY 1",
          "SELECT %s, sum(amount) FROM t WHERE day >= 2 AND level <> 'level 1'"
              + " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20");

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, WORKER_COUNT);
  }

  @BeforeEach
  void createTable() {
    client = cluster.connect(0);
    client.execute(
        "BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP TABLE IF EXISTS t; COMMIT",
        "CREATE TABLE t (id bigint, customer bigint, day integer, level text, amount numeric(9, 2))"
            + " WITH (partitioning = 'day', auto_compaction = false)",
        "INSERT INTO t " + selectRows(1, 400_000),
        "OPTIMIZE t");
    awaitSlices(client);
  }

  @AfterEach
  void resetCluster() throws IOException {
    cluster.reset();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** One row in a hundred has no customer, and the others' ids are sparse. */
  private static String selectRows(int firstId, int lastId) {
    return """
        SELECT id, CASE WHEN id %% 100 <> 3 THEN (id::bigint * 7919 %% 150001 - 9000) * 40009 END,
          id %% 8, CASE WHEN id %% 13 > 0 THEN 'level ' || id %% 5 END, id * 31 %% 10007 / 100.0
        FROM generate_series(%d, %d) g(id)"""
        .formatted(firstId, lastId);
  }

  private static String explainQuery(SqlClient session, String query) {
    return session.query("EXPLAIN ANALYZE " + query.formatted("customer"));
  }

  private static void awaitSlices(SqlClient session) {
    for (String query : QUERIES) {
      Concurrency.waitUntil(
          "the workers have the slices of " + query,
          () -> {
            String plan = explainQuery(session, query);
            return plan.contains(SLICED_SCAN) && plan.contains("fetched: 0");
          });
    }
  }

  private static List<String> computeExpectedAnswers(SqlClient session) {
    assertThat(session.query("EXPLAIN " + QUERIES.getFirst().formatted("-(-customer + 1) + 1")))
        .doesNotContain("slices");
    return QUERIES.stream()
        .map(query -> session.query(query.formatted("-(-customer + 1) + 1")))
        .toList();
  }

  private static List<String> runQueries(SqlClient session) {
    return QUERIES.stream().map(query -> session.query(query.formatted("customer"))).toList();
  }

  private static void assertSlicedAnswers(SqlClient session) {
    assertThat(runQueries(session)).isEqualTo(computeExpectedAnswers(session));
    awaitSlices(session);
    assertThat(runQueries(session)).isEqualTo(computeExpectedAnswers(session));
  }

  @Test
  void loadsSlicesOfWidenedColumn() {
    client.execute(
        "ALTER TABLE t ALTER COLUMN amount TYPE numeric(30, 2)",
        "UPDATE t SET amount = amount + 1e25");
    assertSlicedAnswers(client);
  }

  @Test
  void dividesSetsThatExceedTheUsersMemory() {
    client.execute(
        "INSERT INTO t SELECT id, id::bigint * 400009, id % 8 FROM generate_series(1, 1200000) id",
        "CREATE USER limited; ALTER USER limited SET wharf.max_memory = '4MB'",
        "GRANT SELECT ON t TO limited");
    String query = "SELECT count(DISTINCT customer), sum(amount) FROM t";
    Concurrency.waitUntil(
        "the workers have the slices",
        () -> client.query("EXPLAIN ANALYZE " + query).contains(SLICED_SCAN));
    SqlClient limited = cluster.connect(0, "user=limited");

    assertThat(client.query("EXPLAIN " + query)).doesNotContain("customer_range");
    assertThat(limited.query("EXPLAIN " + query)).contains(SLICED_SCAN, "customer_range");
    assertThat(limited.query(query)).isEqualTo(client.query(query));
  }

  @Test
  void followsInlineAndStoredChanges() {
    assertSlicedAnswers(client);
    List<String> changes =
        List.of(
            "DELETE FROM t WHERE id IN (10, 11, 12, 4004, 399998)",
            "UPDATE t SET amount = 9000, customer = 7 WHERE id BETWEEN 500 AND 520",
            "INSERT INTO t " + selectRows(400_001, 400_500),
            "DELETE FROM t WHERE id % 9 = 1",
            "DELETE FROM t WHERE id BETWEEN 2000 AND 2100",
            "INSERT INTO t " + selectRows(500_001, 540_000),
            "UPDATE t SET amount = amount + 1 WHERE day = 3 AND id % 3 = 0");
    SqlClient other = cluster.connect(1);
    awaitSlices(other);
    for (String change : changes) {
      other.execute(change);
      assertSlicedAnswers(client);
      assertSlicedAnswers(other);
    }
    client.execute("OPTIMIZE t");
    assertThat(runQueries(client)).isEqualTo(computeExpectedAnswers(client));
    awaitSlices(client);
    assertSlicedAnswers(client);
  }

  @Test
  void splitsLargeSetsByRange() {
    List<String> expected = computeExpectedAnswers(client);
    List<FastPath> paths = List.of(FastPath.BUCKET_SLICES, FastPath.SPLIT_DISTINCT_COUNT);
    try {
      paths.forEach(path -> path.setThreshold(2));
      assertThat(explainQuery(client, QUERIES.getFirst()))
          .contains(SLICED_SCAN, "[disjoint] by level, customer_range");
      assertThat(runQueries(client)).isEqualTo(expected);
    } finally {
      paths.forEach(path -> path.setThreshold(path.getDefaultThreshold()));
    }
  }

  @Test
  void olderSnapshotKeepsItsDeletedRows() {
    client.execute("DELETE FROM t WHERE id % 1000 = 2");
    SqlClient reader = cluster.connect(0);
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    List<String> expected = computeExpectedAnswers(reader);

    // More versions than a slice remembers.
    for (int remainder = 0; remainder < 7; remainder++) {
      client.execute("DELETE FROM t WHERE id % 97 = " + remainder);
      assertSlicedAnswers(client);
      assertThat(runQueries(reader)).isEqualTo(expected);
    }
    assertThat(explainQuery(reader, QUERIES.getFirst())).contains(SLICED_SCAN);
  }

  @Test
  void transactionSeesItsOwnChanges() {
    client.execute("BEGIN", "DELETE FROM t WHERE id % 11 = 0");
    List<String> changed = runQueries(client);
    assertThat(changed).isEqualTo(computeExpectedAnswers(client));
    client.execute("ROLLBACK", "DELETE FROM t WHERE id % 11 = 1");

    assertSlicedAnswers(client);
    assertThat(runQueries(client)).isNotEqualTo(changed);
  }

  @Test
  void declaredViewServesAggregationBesideAnotherScan() {
    // A view is only used if it has far fewer groups than its table has rows.
    String aggregation =
        "SELECT customer, sum(amount) AS total FROM t WHERE customer < -350000000 GROUP BY 1";
    String query =
        "SELECT max(total), (SELECT max(amount) FROM t) FROM (%s) a".formatted(aggregation);
    String expected = client.query(query);
    try {
      FastPath.BUCKET_SLICES.setThreshold(2);
      assertThat(client.query("EXPLAIN " + query)).contains(SLICED_SCAN);
      client.execute(
          "CREATE MATERIALIZED VIEW totals AS " + aggregation, "REFRESH MATERIALIZED VIEW totals");

      assertThat(client.query("EXPLAIN " + query)).contains("view public.totals covers");
      assertThat(client.query(query)).isEqualTo(expected);
    } finally {
      FastPath.BUCKET_SLICES.setThreshold(FastPath.BUCKET_SLICES.getDefaultThreshold());
      client.execute("DROP MATERIALIZED VIEW IF EXISTS totals");
    }
  }

  @Test
  void purgeEvictsSlicesOfErasedRows() {
    client.execute(
        "ALTER TABLE t SET (erase_key = 'id')",
        "ERASE FROM t WHERE id IN (SELECT id FROM t WHERE id <= 50000)");
    SqlClient other = cluster.connect(1);
    CompletableFuture<String> purge = other.startExecution("OPTIMIZE t PURGE");
    assertThat(runQueries(client)).isEqualTo(computeExpectedAnswers(client));
    assertThat(purge.join()).isEqualTo(SqlClient.SUCCESS);
    assertSlicedAnswers(client);

    // Every worker has slices, and only a few are replicas of other tables' files.
    String minBytesQuery = "SELECT min(cache_bytes) FROM system.nodes WHERE role = 'worker'";
    Concurrency.waitUntil(
        "min(cache_bytes) is positive", () -> client.queryLong(minBytesQuery) > 0);
    client.execute("TRUNCATE t", "OPTIMIZE t PURGE", "VACUUM t");
    Concurrency.waitUntil("min(cache_bytes) is 0", () -> client.queryLong(minBytesQuery) == 0);
  }

  @Test
  void shufflesInsteadOfFetchingWhenBothOwnersAreLost() {
    List<String> expected = computeExpectedAnswers(client);
    List<String> workers =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> "worker-" + index)
            .sorted(Comparator.comparing(cluster::getAddress))
            .toList();
    SqlClient other = cluster.connect(1);
    awaitSlices(other);
    // Each coordinator probably learns of the loss from the query that it has planned.
    cluster.killNode(workers.get(3));
    cluster.killNode(workers.get(3 + WORKER_COUNT / 2));

    CompletableFuture<List<String>> answers =
        CompletableFuture.supplyAsync(() -> runQueries(other), Thread::startVirtualThread);
    assertThat(explainQuery(client, QUERIES.getFirst())).doesNotContain("fetched:");
    assertThat(answers.join()).isEqualTo(expected);
  }

  @Test
  void followsLargeChangesWhileOwnersAreLost() throws IOException {
    IntStream.range(0, WORKER_COUNT)
        .mapToObj(index -> "worker-" + index)
        .sorted(Comparator.comparing(cluster::getAddress))
        .limit(WORKER_COUNT / 3)
        .forEach(cluster::killNode);

    client.execute(
        "DELETE FROM t WHERE id % 9 = 1", "INSERT INTO t " + selectRows(500_001, 540_000));
    assertSlicedAnswers(client);

    cluster.restartNodes();
    client.execute("DELETE FROM t WHERE id % 9 = 2");
    assertSlicedAnswers(client);
  }

  @Test
  void answersExactlyWhileOwnersAndHoldersAreKilled() throws IOException {
    for (int index = 0; index < WORKER_COUNT; index += 9) {
      // The workers are loading these deleted rows from the holders when one is killed.
      client.execute("DELETE FROM t WHERE id % 14 = " + index / 9);
      List<String> expected = computeExpectedAnswers(client);
      CompletableFuture<List<String>> answers =
          CompletableFuture.supplyAsync(() -> runQueries(client), Thread::startVirtualThread);
      cluster.killNode("worker-" + index);
      assertThat(answers.join()).isEqualTo(expected);
      assertThat(runQueries(client)).isEqualTo(expected);
      cluster.restartNodes();
      assertThat(runQueries(client)).isEqualTo(expected);
      awaitSlices(client);
      assertThat(runQueries(client)).isEqualTo(expected);
    }
  }
}
