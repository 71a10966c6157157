package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The dispatch tree, second copies and split stealing, which need more than a few workers. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyWorkersTest {
  private static final int WORKER_COUNT = 40;
  private static final String SUMMARY =
      "SELECT id % 3, count(*), sum(id), max(id), count(DISTINCT id % 100) FROM t GROUP BY 1 ORDER BY 1";
  private static final String EXPECTED_SUMMARY =
      "0 300000 134999550000 899997 100, 1 300000 134999850000 899998 100, 2 300000 135000150000 899999 100";

  @TempDir static Path directory;
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, WORKER_COUNT);
    cluster
        .connect(0)
        .execute(
            "CREATE TABLE t (id bigint, part integer) WITH (partitioning = 'part', auto_compaction = false)",
            "INSERT INTO t SELECT id, id / 9000 FROM generate_series(0, 899999) id");
  }

  @AfterEach
  void resetCluster() throws IOException {
    cluster.reset();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersExactlyWhileRelaysAndTheirMembersAreKilled() throws IOException {
    SqlClient client = cluster.connect(1);
    for (int index = 0; index < WORKER_COUNT; index += 4) {
      CompletableFuture<String> summary =
          CompletableFuture.supplyAsync(() -> client.query(SUMMARY), Thread::startVirtualThread);
      cluster.killNode("worker-" + index);
      assertThat(summary.join()).isEqualTo(EXPECTED_SUMMARY);
      cluster.restartNodes();
    }
  }

  @Test
  void exchangesInTwoLevelsWhileWorkersAreKilled() throws IOException {
    SqlClient client = cluster.connect(0);
    client.execute("SET wharf.result_cache = off");
    Map<String, String> expectedByQuery =
        Map.of(
            "SELECT count(*), min(n), max(n), sum(total) FROM"
                + " (SELECT count(*) AS n, sum(id) AS total FROM t GROUP BY id % 300000) g",
            "300000 3 3 404999550000",
            "SELECT count(*), sum(id) FROM (SELECT id, row_number() OVER"
                + " (PARTITION BY id % 300000 ORDER BY id) % 3 AS n FROM t) w WHERE n = 1",
            "300000 44999850000");
    int workerIndex = 0;
    for (Map.Entry<String, String> entry : expectedByQuery.entrySet()) {
      String query = entry.getKey();
      Concurrency.waitUntil(
          "the files are spread over enough workers for two levels",
          () -> client.query("EXPLAIN ANALYZE " + query).contains("intermediate tasks: 36"));
      assertThat(client.query(query)).isEqualTo(entry.getValue());
      for (int round = 0; round < 3; round++) {
        CompletableFuture<String> result =
            CompletableFuture.supplyAsync(() -> client.query(query), Thread::startVirtualThread);
        cluster.killNode("worker-" + 5 * workerIndex++);
        assertThat(result.join()).isEqualTo(entry.getValue());
        cluster.restartNodes();
      }
    }
  }

  /** A gather has one bucket, so it cannot pass through two levels. */
  @Test
  void gathersLargeOutputsOfAllWorkers() {
    SqlClient client = cluster.connect(0);
    Concurrency.waitUntil(
        "the files are spread over enough workers for two levels",
        () ->
            client
                .query("EXPLAIN ANALYZE SELECT count(*) FROM t GROUP BY id % 300000")
                .contains("intermediate tasks: 36"));

    assertThat(
            client.queryLong(
                "SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY id, md5(id::text)) AS n FROM t) w WHERE n = id + 1"))
        .isEqualTo(900_000);
  }

  @Test
  void deadWorkerCausesNoStoreRead() throws IOException {
    SqlClient client = cluster.connect(0);
    Map<String, Set<String>> readersByObject = new ConcurrentHashMap<>();
    client.execute(
        "CREATE TABLE hot (id bigint, part integer) WITH (partitioning = 'part', auto_compaction = false)",
        "INSERT INTO hot SELECT id, id / 9000 FROM generate_series(0, 89999) id",
        "SET wharf.result_cache = off");
    String query = "SELECT sum(id % 7) FROM hot";
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet")) {
            readersByObject
                .computeIfAbsent(call.objectName(), _ -> ConcurrentHashMap.newKeySet())
                .add(call.nodeName());
          }
          return call.action().call();
        });
    restartWorkers();

    Concurrency.waitUntil(
        "two workers have read each file",
        () ->
            client.query(query).equals("269997")
                && readersByObject.values().stream().filter(readers -> readers.size() >= 2).count()
                    >= 10);
    cluster.killNode(readersByObject.values().iterator().next().iterator().next());
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet")) {
            throw new IOException("the store is down");
          }
          return call.action().call();
        });

    assertThat(client.query(query)).isEqualTo("269997");
  }

  @Test
  void idleWorkersTakeOverPartsOfOneSlowFile() {
    SqlClient client = cluster.connect(0);
    client.execute(
        "CREATE TABLE large (x bigint) WITH (auto_compaction = false, target_file_rows = 10000000)",
        "INSERT INTO large SELECT id::bigint * 7919 % 4000037 FROM generate_series(0, 4000036) id",
        "OPTIMIZE large");
    assertThat(client.queryLong("SELECT count(*) FROM system.files WHERE table_name = 'large'"))
        .isOne();
    Set<String> readers = ConcurrentHashMap.newKeySet();
    CompletableFuture<String> slowReader = new CompletableFuture<>();
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet")) {
            readers.add(call.nodeName());
            slowReader.complete(call.nodeName());
            if (readers.size() < 3 && slowReader.join().equals(call.nodeName())) {
              Thread.sleep(Duration.ofSeconds(2));
            }
          }
          return call.action().call();
        });

    assertThat(client.query("SELECT count(x), sum(x), count(DISTINCT x) FROM large"))
        .isEqualTo("4000037 8000146000666 4000037");
    assertThat(readers).hasSizeGreaterThan(2);
  }

  @Test
  void statementUnderWhichThreeWorkersExitFailsAndSparesTheOthers() {
    SqlClient client = cluster.connect(0);
    client.execute(
        "CREATE TABLE fatal WITH (auto_compaction = false) AS SELECT id FROM generate_series(1, 1000) id");
    Set<String> killedNodes = ConcurrentHashMap.newKeySet();
    String objectName =
        client.query("SELECT object_name FROM system.files WHERE table_name = 'fatal'");
    cluster.setInterceptor(
        call -> {
          if (call.objectName().equals(objectName) && killedNodes.add(call.nodeName())) {
            cluster.killNode(call.nodeName());
          }
          return call.action().call();
        });

    assertThat(client.tryExecute("SELECT sum(id % 7) FROM fatal")).isEqualTo("58030");
    assertThat(killedNodes).hasSize(3).allMatch(name -> name.startsWith("worker"));
  }

  @Test
  void restartedCoordinatorsReportAWorkerThatDiedEarlier() throws IOException {
    cluster.killNode("worker-5");

    cluster.restartCoordinators();

    SqlClient client = cluster.connect(0);
    Concurrency.waitUntil(
        "only the dead worker is unreachable",
        () ->
            client
                .query("SELECT address FROM system.nodes WHERE NOT reachable")
                .equals(cluster.getAddress("worker-5").toString()));
  }

  /** Empties the workers' caches. */
  private static void restartWorkers() throws IOException {
    IntStream.range(0, WORKER_COUNT).forEach(index -> cluster.killNode("worker-" + index));
    cluster.restartNodes();
  }
}
