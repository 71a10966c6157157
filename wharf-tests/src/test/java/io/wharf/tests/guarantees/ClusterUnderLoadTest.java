package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import io.wharf.bench.BenchCommand;
import io.wharf.bench.driver.Dialect;
import io.wharf.bench.driver.Latencies;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.ParquetGenerator;
import io.wharf.bench.workload.Table;
import io.wharf.bench.workload.Write;
import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Contention and node failures on a cluster of processes. System properties give the full size, as
 * docs/guarantees.md lists.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class ClusterUnderLoadTest {
  private static final Dataset DATASET =
      Dataset.ofDefaultCorrections(1, Long.getLong("wharf.rows", 1_200_000), 365);
  private static final int MERGE_RUN_COUNT = Integer.getInteger("wharf.mergeRuns", 1);
  private static final Duration PHASE_DURATION =
      Duration.ofSeconds(Integer.getInteger("wharf.seconds", 0));
  private static final String MERGE = new Write.Merge(Dataset.Corrections.RECENT).getSql();
  private static final int MAX_FAULT_RUN_COUNT = 10;
  private static final int DEFAULT_MIXED_SECONDS = 10;
  private static final int COMMITS_BEFORE_KILL = 10;
  private static final int DELETER_COUNT = 8;
  private static final long PROBE_INTERVAL_NANOS = 50_000_000;

  private Path directory;
  private Path dataDirectory;
  private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) {
    directory = Path.of(System.getProperty("wharf.directory", temporaryDirectory.toString()));
    dataDirectory =
        Path.of(
            System.getProperty(
                "wharf.dataDirectory", temporaryDirectory.resolve("data").toString()));
    cluster =
        TestCluster.start(
            directory,
            2,
            3,
            "--worker-heap=" + System.getProperty("wharf.workerHeap", "1g"),
            "--coordinator-heap=2g");
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  /** Each statement moves one unit between two rows, so every snapshot has the same totals. */
  @Test
  void disjointWritersBesideContinuousCompactionAreNeverRefused() {
    String totals = "SELECT count(*), count(DISTINCT id), sum(v) FROM disjoint WHERE id > 0";
    LongAdder commitCount = new LongAdder();
    LongAdder compactionCount = new LongAdder();
    try (SqlClient compactor = connect(0);
        SqlClient reader = connect(1)) {
      compactor.execute(
          "DROP TABLE IF EXISTS disjoint",
          "CREATE TABLE disjoint WITH (sorted_by = 'id') AS SELECT id, 0 AS v FROM generate_series(-100000, 100000) id");
      LongAdder deleteCount = new LongAdder();
      long startNanos = System.nanoTime();
      CompletableFuture<Void> writers =
          Concurrency.startThreads(
              50,
              index -> {
                try (SqlClient client = connect(index % 2)) {
                  for (int round = 0;
                      round < 3 || (round < 2000 && !hasPhaseEnded(startNanos));
                      round++) {
                    int id = 50 * (round % 7) + index + 1;
                    assertThat(
                            client.execute(
                                "UPDATE disjoint SET v = v + CASE id WHEN %d THEN 1 ELSE -1 END WHERE id IN (%1$d, %d)"
                                    .formatted(id, id + 50_000)))
                        .isEqualTo(2);
                    deleteCount.add(
                        client.execute("DELETE FROM disjoint WHERE id = " + -(50 * round + index)));
                    commitCount.add(2);
                  }
                }
              });
      CompletableFuture<Void> compaction =
          Concurrency.startThreads(
              1,
              _ ->
                  Concurrency.repeatDuring(
                      writers,
                      () -> {
                        compactor.execute("OPTIMIZE disjoint");
                        compactionCount.increment();
                      }));
      Concurrency.repeatDuring(
          compaction, () -> assertThat(reader.query(totals)).isEqualTo("100000 100000 0"));
      report(
          "disjoint writers: %d commits and %d OPTIMIZE runs in %.1f s",
          commitCount.sum(), compactionCount.sum(), getSeconds(startNanos));
      long roundCount = commitCount.sum() / 2;
      assertThat(deleteCount.sum()).isEqualTo(roundCount);
      assertThat(reader.query("SELECT count(*), sum(abs(v)) FROM disjoint"))
          .isEqualTo((200_001 - roundCount) + " " + 2 * roundCount);
    }
  }

  /** Writers pick among 10 rows, and half of their statements go to the first. */
  @ParameterizedTest
  @ValueSource(ints = {5, 50, 200})
  void everyWriterOfHotRowsProgressesAndNoUpdateIsLost(int writerCount) {
    try (SqlClient reader = connect(0)) {
      reader.execute(
          "DROP TABLE IF EXISTS hot",
          "CREATE TABLE hot AS SELECT id, 0 AS v FROM generate_series(1, 10) id");
      int[] commitCounts = new int[writerCount];
      int[] maxRetryCounts = new int[writerCount];
      long startNanos = System.nanoTime();
      Concurrency.startThreads(
              writerCount,
              index -> {
                Random random = new Random(31L * index * index + index);
                try (SqlClient client = connect(index % 2)) {
                  do {
                    int id = random.nextBoolean() ? 1 : random.nextInt(2, 11);
                    maxRetryCounts[index] =
                        Math.max(
                            maxRetryCounts[index],
                            client.executeWithRetries("UPDATE hot SET v = v + 1 WHERE id = " + id));
                    commitCounts[index]++;
                  } while (!hasPhaseEnded(startNanos));
                }
              })
          .join();
      int commitCount = IntStream.of(commitCounts).sum();
      report(
          "%d hot writers: %.0f commits/s, at least %d each, at most %d retries",
          writerCount,
          commitCount / getSeconds(startNanos),
          IntStream.of(commitCounts).min().orElseThrow(),
          IntStream.of(maxRetryCounts).max().orElseThrow());
      assertThat(reader.query("SELECT count(*), sum(v) FROM hot")).isEqualTo("10 " + commitCount);
    }
  }

  @Test
  void mergeCommitsOnFirstAttemptBesideOverlappingDeletes() throws IOException, SQLException {
    try (SqlClient client = connect(0)) {
      loadShipments(client);
      String liveCustomers = "SELECT customer_id FROM shipments WHERE ship_date >= '2026-12-25'";
      Queue<String> overlapping =
          new ConcurrentLinkedQueue<>(
              client.queryRows(
                  "SELECT customer_id FROM corrections WHERE customer_id IN (%s) GROUP BY 1 HAVING count(*) = 1 AND min(action) = 'U' LIMIT 20000"
                      .formatted(liveCustomers)));
      Queue<String> disjoint =
          new ConcurrentLinkedQueue<>(
              client.queryRows(
                  liveCustomers + " EXCEPT SELECT customer_id FROM corrections LIMIT 20000"));
      for (int run = 0; run < MERGE_RUN_COUNT; run++) {
        Latencies latencies = new Latencies();
        AtomicReference<String> phase = new AtomicReference<>("before");
        CompletableFuture<Void> merged = new CompletableFuture<>();
        LongAdder retryCount = new LongAdder();
        CompletableFuture<Void> deleters =
            Concurrency.startThreads(
                DELETER_COUNT,
                index -> {
                  boolean overlaps = index < DELETER_COUNT / 2;
                  try (SqlClient deleter = connect(index % 2)) {
                    Concurrency.repeatDuring(
                        merged,
                        () -> {
                          String customer = (overlaps ? overlapping : disjoint).poll();
                          if (customer != null) {
                            long startNanos = System.nanoTime();
                            int retries =
                                deleter.executeWithRetries(
                                    "DELETE FROM shipments WHERE customer_id = " + customer);
                            latencies.record(
                                overlaps ? "overlapping" : phase.get(),
                                System.nanoTime() - startNanos);
                            assertThat(retries)
                                .as("retries for customer " + customer)
                                .isLessThanOrEqualTo(overlaps ? 1 : 0);
                            retryCount.add(retries);
                            assertThat(
                                    deleter.query(
                                        "SELECT count(*) FROM shipments WHERE customer_id = %s AND shipment_id <= %d"
                                            .formatted(customer, DATASET.rowCount())))
                                .isEqualTo("0");
                          }
                          LockSupport.parkNanos(4 * PROBE_INTERVAL_NANOS);
                        });
                  }
                });
        Concurrency.waitUntil(
            "deletes run",
            () -> latencies.getCount("before") >= DELETER_COUNT || deleters.isDone());
        phase.set("during");
        long startNanos = System.nanoTime();
        String sqlState = client.tryExecute(MERGE);
        double seconds = getSeconds(startNanos);
        merged.complete(null);
        deleters.join();
        report(
            "MERGE: %s in %.1f s; %d overlapping deletes retried; delete latencies: %s",
            sqlState, seconds, retryCount.sum(), latencies.summarize());
        assertThat(sqlState).isEqualTo(SUCCESS);
      }
    }
  }

  /**
   * The signal follows the MERGE's first data file, so a short MERGE can finish the worker's tasks
   * before it. Such a run must pass every check too, but the fault is then injected again.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void mergeSurvivesKilledOrPausedWorker(boolean kills)
      throws IOException, SQLException, InterruptedException {
    try (SqlClient client = connect(0);
        ObjectStore store = new DirectoryObjectStore(directory.resolve("store"))) {
      loadShipments(client);
      client.execute("ALTER TABLE shipments SET (auto_compaction = false)");
      for (int runCount = 1; !runMergeWithWorkerFault(client, store, kills); runCount++) {
        assertThat(runCount).as("MERGEs that the fault missed").isLessThan(MAX_FAULT_RUN_COUNT);
      }
      client.execute("ALTER TABLE shipments SET (auto_compaction = true)");
    }
  }

  /** Returns whether the MERGE was running at the signal and, if {@code kills}, retried a task. */
  private boolean runMergeWithWorkerFault(SqlClient client, ObjectStore store, boolean kills)
      throws IOException, InterruptedException {
    String expected =
        client.query(
            """
          SELECT count(*), count(*), sum(coalesce(t.revision + 1, s.revision))
          FROM corrections s LEFT JOIN shipments t USING (shipment_id)
          WHERE s.action = 'I' OR (s.action = 'U' AND t.revision IS NOT NULL)
          """);
    long initialRetryCount = countTaskRetries();
    long startSequence = client.queryLong("SELECT max(sequence) FROM system.commits");
    long startNanos = System.nanoTime();
    CompletableFuture<String> merge = client.startExecution(MERGE);
    Concurrency.waitUntil(
        "the MERGE writes", () -> merge.isDone() || hasDataFileAfter(store, startSequence));
    CompletableFuture<?> exit = CompletableFuture.completedFuture(null);
    if (kills) {
      exit = cluster.sendKillSignal("worker-1").onExit();
    } else {
      cluster.pauseNode("worker-1");
    }
    boolean wasRunning = !merge.isDone();
    double signalSeconds = getSeconds(startNanos);
    boolean hasRetried;
    try {
      assertThat(merge.join()).isEqualTo(SUCCESS);
      hasRetried = countTaskRetries() > initialRetryCount;
      report(
          "worker %s after %.1f s of a MERGE of %.1f s; task retried: %b",
          kills ? "killed" : "paused", signalSeconds, getSeconds(startNanos), hasRetried);
    } finally {
      if (!kills) {
        cluster.resumeNode("worker-1");
      }
      exit.join();
      cluster.restartNodes();
    }
    assertThat(
            client.query(
                "SELECT count(*), count(DISTINCT shipment_id), sum(revision) FROM shipments WHERE shipment_id IN (SELECT shipment_id FROM corrections)"))
        .isEqualTo(expected);
    // A restart ends the superseded attempts, which could otherwise write after the listing.
    cluster.killNode("worker-1");
    cluster.restartNodes();
    client.execute("DROP TABLE IF EXISTS hot, disjoint, probe");
    StoreAudit.assertCollectionLeavesReachableSet(client, store);
    return wasRunning && (hasRetried || !kills);
  }

  private long countTaskRetries() throws IOException {
    return Files.readAllLines(cluster.getNodeDirectory("coordinator-0").resolve("log")).stream()
        .filter(line -> line.contains("retrying a task"))
        .count();
  }

  private enum NodeRole {
    WORKER,
    COMMITTER,
    FOLLOWER
  }

  /**
   * The benchmark checks its answers. A probe on a surviving connection must see no error at all.
   *
   * <p>The driver never resends a write whose connection was lost, so its write rate is required
   * only if all its connections survive. Each coordinator is therefore killed twice: with half of
   * the benchmark's connections, and with none.
   *
   * <p>Rates and latencies depend on the machine, so only a run with {@code wharf.seconds} checks
   * them.
   */
  @ParameterizedTest
  @CsvSource({
    "WORKER, false",
    "COMMITTER, true",
    "COMMITTER, false",
    "FOLLOWER, true",
    "FOLLOWER, false"
  })
  void killedNodeUnderMixedLoadFailsNoQueryAndCommitsResume(NodeRole role, boolean losesConnections)
      throws IOException, SQLException {
    try (SqlClient client = connect(0)) {
      client.execute(
          "DROP TABLE IF EXISTS probe, shipments", "CREATE TABLE probe AS SELECT 0 AS v");
      loadShipments(client);
    }
    boolean isTimed = PHASE_DURATION.isPositive();
    int committerIndex = readCommitterIndex();
    int survivorIndex = role == NodeRole.COMMITTER ? 1 - committerIndex : committerIndex;
    String nodeName = role == NodeRole.WORKER ? "worker-0" : "coordinator-" + (1 - survivorIndex);
    int secondUrlIndex =
        losesConnections || role == NodeRole.WORKER ? 1 - survivorIndex : survivorIndex;
    try (SqlClient writer = connect(survivorIndex);
        SqlClient reader = connect(survivorIndex)) {
      Path reportFile = directory.resolve(role + "-" + losesConnections + ".json");
      Files.deleteIfExists(reportFile);
      String keyedCommits =
          "SELECT count(idempotency_key) FROM system.commits WHERE sequence > "
              + reader.queryLong("SELECT max(sequence) FROM system.commits");
      CompletableFuture<Integer> benchmark =
          CompletableFuture.supplyAsync(
              () ->
                  BenchCommand.execute(
                      "mixed",
                      "--no-load",
                      "--json=" + reportFile,
                      "--rows=" + DATASET.rowCount(),
                      "--warm-up=" + (isTimed ? 5 : 0),
                      "--rate=" + (isTimed ? 40 : 10),
                      "--duration="
                          + (isTimed ? PHASE_DURATION.toSeconds() : DEFAULT_MIXED_SECONDS),
                      "--url=" + cluster.getUrl(survivorIndex),
                      "--url=" + cluster.getUrl(secondUrlIndex)),
              Thread::startVirtualThread);
      Latencies latencies = new Latencies();
      CompletableFuture<Void> probes =
          Concurrency.startThreads(
              2,
              index ->
                  Concurrency.repeatDuring(
                      benchmark,
                      () -> {
                        long startNanos = System.nanoTime();
                        if (index == 0) {
                          writer.execute("UPDATE probe SET v = v + 1");
                        } else {
                          reader.query(
                              "SELECT count(*), sum(revision) FROM shipments WHERE ship_date >= '2026-12-01'");
                        }
                        latencies.record(
                            index == 0 ? "commit" : "query", System.nanoTime() - startNanos);
                        LockSupport.parkNanos(PROBE_INTERVAL_NANOS);
                      }));
      if (isTimed) {
        LockSupport.parkNanos(PHASE_DURATION.dividedBy(2).plusSeconds(5).toNanos());
      } else {
        try (SqlClient observer = connect(survivorIndex)) {
          Concurrency.waitUntil(
              "the benchmark commits",
              () -> benchmark.isDone() || observer.queryLong(keyedCommits) >= COMMITS_BEFORE_KILL);
        }
      }
      assertThat(readCommitterIndex()).as("the committer at the kill").isEqualTo(committerIndex);
      assertThat(benchmark).isNotDone();
      cluster.killNode(nodeName);
      try {
        probes.join();
        // The benchmark may have ended before a probe started after the kill.
        assertThat(writer.execute("UPDATE probe SET v = v + 1")).isEqualTo(1);
      } finally {
        cluster.restartNodes();
      }
      report(
          "%s killed (connections lost: %b): slowest commit %.0f ms, slowest query %.0f ms",
          role,
          losesConnections,
          latencies.getPercentileMillis("commit", 100),
          latencies.getPercentileMillis("query", 100));
      assertThat(reportFile)
          .content()
          .containsPattern("wrong_answers\\W+0\\b")
          .containsPattern("failed_statements\\W+0\\b");
      if (!losesConnections) {
        assertThat(reportFile).content().containsPattern("connection_errors\\W+0\\b");
      }
      assertThat(reader.queryLong("SELECT v FROM probe"))
          .isEqualTo(latencies.getCount("commit") + 1);
      if (isTimed) {
        assertThat(reportFile).content().doesNotContain("behind their arrivals");
        if (!losesConnections) {
          assertThat(benchmark.join()).isZero();
        }
        assertThat(latencies.getPercentileMillis("commit", 100)).isLessThan(3000);
      }
    }
  }

  private SqlClient connect(int coordinatorIndex) {
    return new SqlClient(cluster.getUrl(coordinatorIndex));
  }

  private int readCommitterIndex() throws IOException {
    try (ObjectStore store = new DirectoryObjectStore(directory.resolve("store"))) {
      return cluster.getCoordinatorIndex(StoreAudit.openLog(store).readToTail().getCommitter());
    }
  }

  private void loadShipments(SqlClient client) throws IOException, SQLException {
    if (!client.tryExecute("SELECT FROM shipments LIMIT 0").equals(SUCCESS)) {
      Path files = ParquetGenerator.generate(DATASET, dataDirectory);
      try (Statement statement = client.getConnection().createStatement()) {
        for (Table table :
            List.of(Table.HUBS, Table.CUSTOMERS, Table.CORRECTIONS, Table.SHIPMENTS)) {
          Dialect.WHARF.loadTable(
              statement,
              table,
              files.toString(),
              List.of(
                  "partitioning = 'ship_date'",
                  "sorted_by = 'shipment_id'",
                  "index_columns = 'customer_id'"),
              false);
        }
      }
    }
  }

  private static boolean hasDataFileAfter(ObjectStore store, long sequence) {
    try {
      return store.list(ObjectNames.DATA_PREFIX).stream()
          .map(object -> ObjectNames.parse(object.name()))
          .anyMatch(
              name ->
                  name != null
                      && name.kind() == ObjectNames.Kind.PARQUET
                      && name.startSequence() > sequence);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasPhaseEnded(long startNanos) {
    return System.nanoTime() - startNanos >= PHASE_DURATION.toNanos();
  }

  private static double getSeconds(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }

  @FormatMethod
  private static void report(String format, Object... arguments) {
    System.out.println("RESULT " + String.format(Locale.ROOT, format, arguments));
  }
}
