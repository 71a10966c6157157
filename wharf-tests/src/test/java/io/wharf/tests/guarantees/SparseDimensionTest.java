package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares joins with a dimension that 40 workers pack by sparse keys, with joins that exchange it.
 * Lowered thresholds make its 40,000 rows too many for an ordinary replicated table.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SparseDimensionTest {
  private static final List<FastPath> LOWERED_PATHS =
      List.of(
          FastPath.EXCHANGED_BUILD_SIDE, FastPath.PACKED_JOIN_TABLE, FastPath.SPARSE_JOIN_TABLE);
  private static final String KEY = "id * 250007 - 5000000000";
  private static final String GROUPED_JOIN =
      "SELECT label, count(*), sum(f.k) FROM facts f JOIN %s d ON f.k = d.k GROUP BY 1 ORDER BY 1";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static SqlClient client;

  /** A fifth of the facts have no match, and some differ from a key only in their high bits. */
  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, 40);
    client = cluster.connect(0);
    client.execute(
        "SET wharf.result_cache = off",
        "CREATE TABLE facts (part integer, k bigint) WITH (partitioning = 'part', auto_compaction = false)",
        """
        INSERT INTO facts SELECT n / 15000, nullif(%s, -5000000000) + CASE WHEN n %% 11 = 0 THEN 17179869184 ELSE 0 END
        FROM (SELECT n, n * 7919 %% 45000 AS id FROM generate_series(0::bigint, 1499999) n) s
        """
            .formatted(KEY));
    LOWERED_PATHS.forEach(path -> path.setThreshold(1000));
    FastPath.KEPT_JOIN_TABLE.disable();
  }

  @AfterAll
  static void stopCluster() {
    LOWERED_PATHS.forEach(path -> path.setThreshold(path.getDefaultThreshold()));
    FastPath.KEPT_JOIN_TABLE.setThreshold(FastPath.KEPT_JOIN_TABLE.getDefaultThreshold());
    cluster.close();
  }

  @Test
  void packsOnceForEachWorkerAndVersion() {
    createDimension(KEY + ", 'label' || nullif(id % 7, 1)");
    for (String change :
        List.of(
            "DELETE FROM dimension WHERE k % 1000 = 5",
            "INSERT INTO dimension VALUES (44000 * 250007::bigint - 5000000000, 'new'), (NULL, 'null')",
            "UPDATE dimension SET label = 'changed' WHERE k % 100 = 7")) {
      client.execute(change);
      long useCount = FastPath.SPARSE_JOIN_TABLE.getUseCount();
      for (String template :
          List.of(
              GROUPED_JOIN,
              "SELECT label, count(*), sum(f.k) FROM facts f LEFT JOIN %s d ON f.k = d.k GROUP BY 1 ORDER BY 1",
              GROUPED_JOIN)) {
        assertThat(client.query("EXPLAIN " + template.formatted("dimension")))
            .contains("dimension [replicated]");
        compareWithExchangedJoin(template);
      }
      assertThat(FastPath.SPARSE_JOIN_TABLE.getUseCount() - useCount).isBetween(1L, 40L);
    }
    compareWithExchangedJoin(
        "SELECT count(*), sum(k) FROM facts f WHERE NOT EXISTS (SELECT FROM %s d WHERE f.k = d.k)");
  }

  @Test
  void cachesAggregatesOfFilesFromTheQueryThatPacksTheTable() {
    createDimension(KEY + ", 'label' || id % 7");
    try (SqlClient caching = cluster.connect(0)) {
      String sql = GROUPED_JOIN.formatted("dimension");
      for (String change :
          List.of(
              "UPDATE dimension SET label = 'changed' WHERE k % 100 = 7",
              "DELETE FROM dimension WHERE k % 100 = 8")) {
        client.execute(change);
        String expected = queryExchangedJoin(GROUPED_JOIN);
        long useCount = FastPath.FILE_AGGREGATE_CACHE.getUseCount();
        assertThat(caching.query(sql)).isEqualTo(expected);
        assertThat(FastPath.FILE_AGGREGATE_CACHE.getUseCount()).isGreaterThan(useCount);
        assertThat(caching.query(sql)).isEqualTo(expected);
      }
    }
  }

  @Test
  void sharesOneTableAmongFilters() {
    createDimension(KEY + ", 'label' || nullif(id % 7, 1)");
    long useCount = FastPath.SPARSE_JOIN_TABLE.getUseCount();
    for (String template :
        List.of(
            "SELECT count(*), sum(f.k) FROM facts f JOIN %s d ON f.k = d.k WHERE label = 'label2'",
            "SELECT count(*), sum(f.k) FROM facts f JOIN %s d ON f.k = d.k WHERE label IN ('label3', 'label4')",
            "SELECT label, count(*) FROM facts f LEFT JOIN %s d ON f.k = d.k AND label <> 'label5' GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(k) FROM facts f WHERE k IN (SELECT k FROM %s d WHERE label > 'label4')",
            "SELECT count(*), sum(k) FROM facts f WHERE NOT EXISTS (SELECT FROM %s d WHERE f.k = d.k AND label IS NULL)")) {
      assertThat(client.query("EXPLAIN " + template.formatted("dimension")))
          .contains("dimension [replicated]");
      compareWithExchangedJoin(template);
    }
    assertThat(FastPath.SPARSE_JOIN_TABLE.getUseCount() - useCount).isBetween(1L, 40L);
  }

  /** Without its filter and its key set, the query would conflict with writers of other rows. */
  @Test
  void keepsFilterOnScanInSerializableTransaction() {
    createDimension(KEY + ", 'label' || id % 7");
    client.execute("BEGIN ISOLATION LEVEL SERIALIZABLE");
    String plan =
        client.query(
            "EXPLAIN SELECT count(*) FROM facts JOIN dimension USING (k) WHERE label = 'label2'");
    client.execute("ROLLBACK");
    assertThat(plan).containsPattern("Scan dimension[^|;\\n]* where label = 'label2'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id / 2 * 250007, 'label' || id % 7", KEY + ", 'label' || id"})
  void exchangesTableWhoseFirstRowsRepeatKeysOrHaveManyLabels(String columns) {
    createDimension(columns);
    assertThat(client.query("EXPLAIN " + GROUPED_JOIN.formatted("dimension")))
        .doesNotContain("[replicated]");
  }

  @Test
  void joinsRepeatedKeyThatTheSampleLacks() {
    createDimension("least(id, 39990) * 250007 - 5000000000, 'label' || id % 7");
    assertThat(client.query("EXPLAIN " + GROUPED_JOIN.formatted("dimension")))
        .contains("dimension [replicated]");
    compareWithExchangedJoin(GROUPED_JOIN);
  }

  /** Workers cache no table of uncommitted rows. */
  @Test
  void exchangesTableInTransactionWithChanges() {
    createDimension(KEY + ", 'label' || id % 7");
    client.execute("BEGIN", "UPDATE dimension SET label = 'changed' WHERE k % 100 = 7");
    String plan = client.query("EXPLAIN " + GROUPED_JOIN.formatted("dimension"));
    client.execute("ROLLBACK");
    assertThat(plan).doesNotContain("[replicated]");
  }

  @Test
  void survivesLossOfWorkerThatIsPackingTheTable() {
    createDimension(KEY + ", 'label' || id % 7");
    String expected = queryExchangedJoin(GROUPED_JOIN);
    String sql = GROUPED_JOIN.formatted("dimension");
    assertThat(client.query("EXPLAIN " + sql)).contains("dimension [replicated]");
    // The facts are cached, so a worker reads only the dimension.
    InProcessCluster.Pause pause =
        cluster.pauseNextCall(
            call -> call.nodeName().startsWith("worker") && call.methodName().equals("readRange"));

    CompletableFuture<String> answer = CompletableFuture.supplyAsync(() -> client.query(sql));
    cluster.killNode(pause.awaitCall().nodeName());

    assertThat(answer.join()).isEqualTo(expected);
    pause.resume();
    cluster.removeInterceptor();
  }

  private static void createDimension(String columns) {
    client.execute(
        "DROP TABLE IF EXISTS dimension",
        "CREATE TABLE dimension WITH (auto_compaction = false) AS SELECT * FROM (SELECT "
            + columns
            + " FROM generate_series(0::bigint, 39999) id) s (k, label)");
  }

  private static void compareWithExchangedJoin(String template) {
    assertThat(client.query(template.formatted("dimension")))
        .isEqualTo(queryExchangedJoin(template));
  }

  private static String queryExchangedJoin(String template) {
    return client.query(template.formatted("(SELECT * FROM dimension WHERE random() < 2)"));
  }
}
