package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A MERGE on enough workers for range exchanges and for the workers' cache of new objects. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WideMergeTest {
  private static final int WORKER_COUNT = 36;
  private static final List<FastPath> LOWERED_PATHS =
      List.of(FastPath.STORED_KEY_SET, FastPath.STORED_DELETION_VECTOR);
  private static final String MERGE =
      """
      MERGE INTO t USING s ON t.id = s.id
      WHEN MATCHED AND s.id % 9 = 0 THEN DELETE
      WHEN MATCHED THEN UPDATE SET revision = t.revision + 1
      WHEN NOT MATCHED THEN INSERT VALUES (s.id, 80, 7)""";
  private static final String SUMMARY =
      "SELECT revision, count(*), count(DISTINCT id), sum(id) FROM t GROUP BY 1 ORDER BY 1";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startOnRemoteStore(directory, WORKER_COUNT);
  }

  @BeforeEach
  void createTables() {
    LOWERED_PATHS.forEach(path -> path.setThreshold(64));
    client = cluster.connect(0);
    client.execute(
        "DROP TABLE IF EXISTS t, s",
        "CREATE TABLE t (id bigint, part integer, revision integer) WITH (partitioning = 'part', auto_compaction = false)",
        "INSERT INTO t SELECT id, id / 10000, 0 FROM generate_series(0, 799999) id",
        "CREATE TABLE s (id bigint, part integer) WITH (partitioning = 'part', auto_compaction = false)",
        "INSERT INTO s SELECT id, id % 41 FROM generate_series(0, 899999, 3) id",
        "INSERT INTO s VALUES (NULL, 0), (NULL, 1)");
  }

  @AfterEach
  void resetCluster() throws IOException {
    LOWERED_PATHS.forEach(path -> path.setThreshold(path.getDefaultThreshold()));
    cluster.reset();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void joinsByRangesAndReadsItsOwnObjectsFromPeers() {
    long rangeUseCount = FastPath.KEY_RANGE_EXCHANGE.getUseCount();
    long peerUseCount = FastPath.PEER_OBJECT_CACHE.getUseCount();

    assertThat(client.execute(MERGE)).isEqualTo(300_002);

    assertThat(FastPath.KEY_RANGE_EXCHANGE.getUseCount()).isGreaterThan(rangeUseCount);
    assertThat(FastPath.PEER_OBJECT_CACHE.getUseCount()).isGreaterThan(peerUseCount);
    assertThat(client.query(SUMMARY)).isEqualTo(predictSummary());
  }

  @Test
  void secondReplicasLoadTheFilesOfABulkWriteWithoutAQuery() {
    Map<String, Set<String>> readersByFile = new ConcurrentHashMap<>();
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet")) {
            Set<String> readers =
                readersByFile.computeIfAbsent(
                    call.objectName(), _ -> ConcurrentHashMap.newKeySet());
            if (call.methodName().equals("readRange")) {
              readers.add(call.nodeName());
            }
          }
          return call.action().call();
        });

    client.execute("INSERT INTO t SELECT id, id / 100000, 0 FROM generate_series(0, 999999) id");

    // A worker that another test has restarted may not hold its shards yet.
    Concurrency.waitUntil(
        "two workers have read most of the 10 new files",
        () -> readersByFile.values().stream().filter(readers -> readers.size() >= 2).count() > 5);
  }

  @Test
  void lookupScansOnlyItsPartitionAfterInsertsOfHighKeysAndCompaction() {
    client.execute(
        "DROP TABLE t, s",
        "CREATE TABLE t (id bigint, part integer, revision integer) WITH (partitioning = 'part', sorted_by = 'id')",
        "INSERT INTO t SELECT id, id / 10000, 0 FROM generate_series(0, 399999) id",
        "CREATE TABLE s AS SELECT id + CASE WHEN id % 2 = 0 THEN 9000000 ELSE 0 END AS id, part FROM t WHERE id % 5 = 0",
        """
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET revision = 1
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.part, 7)""");
    TableState table =
        requireNonNull(cluster.getCommits().getFreshSnapshot().findTable("public", "t"));
    cluster.getCompactor().compactTable(table, Long.MAX_VALUE, System::currentTimeMillis);

    assertThat(client.query("EXPLAIN ANALYZE SELECT * FROM t WHERE id = 395005"))
        .contains("scanned files: 2,");
  }

  @Test
  void refusesTargetRowWithTwoSourceRows() {
    client.execute("INSERT INTO s VALUES (400002, 40)");
    assertThat(client.tryExecute(MERGE)).isEqualTo("21000");
  }

  @ParameterizedTest
  @ValueSource(strings = {".keys", ".puffin", ".parquet"})
  void mergesExactlyWhileWorkersAreKilled(String suffix) {
    InProcessCluster.Pause pause =
        cluster.pauseNextCall(
            call ->
                call.methodName().equals("put")
                    && call.nodeName().startsWith("worker")
                    && call.objectName().endsWith(suffix));
    CompletableFuture<String> result = client.startExecution(MERGE);
    pause.awaitCall();

    cluster.killNode("worker-3");
    cluster.killNode("worker-20");
    pause.resume();

    assertThat(result.join()).isEqualTo(SqlClient.SUCCESS);
    assertThat(client.query(SUMMARY)).isEqualTo(predictSummary());
  }

  private String predictSummary() {
    return client.query(
        """
        SELECT revision, count(*), count(DISTINCT id), sum(id) FROM (
          SELECT id, CASE WHEN id >= 800000 THEN 7 WHEN id % 3 = 0 THEN 1 ELSE 0 END AS revision
          FROM generate_series(0, 899999) id
          WHERE CASE WHEN id >= 800000 THEN id % 3 = 0 ELSE id % 9 <> 0 END
          UNION ALL VALUES (NULL::integer, 7), (NULL, 7)) expected
        GROUP BY 1 ORDER BY 1""");
  }
}
