package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.wharf.coordinator.maintenance.TableJobs;
import io.wharf.table.log.CommitLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Lookups through spanning indexes read few files, and find what a scan finds. */
class SpanningIndexTest {
  private static final Pattern FILE_COUNT = Pattern.compile("scanned files: (\\d+)");

  private static InProcessCluster cluster;
  private SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Each of 40 files spans nearly all keys, so statistics prune none. Key 500 is in two files. */
  @BeforeEach
  void createTable() throws IOException {
    cluster.reset();
    client = cluster.connect(0);
    client.execute(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id integer, customer bigint, name text, part integer) WITH (partitioning = 'part', index_columns = 'customer, name', auto_compaction = false, spanning_index_min_files = 4)");
    insertFiles(0, 40);
  }

  private void insertFiles(int firstPart, int fileCount) {
    client.execute(
        "INSERT INTO t SELECT n, nullif(n / 2, 7), 'name' || n, %d + n %% %d FROM generate_series(1, 3000) n"
            .formatted(firstPart, fileCount));
    waitUntilCovered(client);
  }

  /** Waits until spanning indexes cover every file of table {@code t}. */
  static void waitUntilCovered(SqlClient client) {
    Concurrency.waitUntil(
        "the indexes cover all files",
        () ->
            client.queryLong(
                    "SELECT (SELECT count(*) FROM system.files WHERE table_name = 't') - coalesce(sum(live_file_count), 0) FROM system.spanning_indexes")
                == 0);
  }

  private int countScannedFiles(String sql) {
    String plan = client.query("EXPLAIN ANALYZE " + sql);
    return FILE_COUNT
        .matcher(plan)
        .results()
        .mapToInt(match -> Integer.parseInt(match.group(1)))
        .max()
        .orElseThrow(() -> new AssertionError(plan));
  }

  @Test
  void lookupsFollowWritesCompactionMergesAndTimeTravel() throws IOException {
    assertThat(countScannedFiles("SELECT id FROM t WHERE customer = 500")).isEqualTo(2);
    assertThat(countScannedFiles("SELECT id FROM t WHERE name IN ('name2222', 'name3')"))
        .isEqualTo(2);
    client.execute("BEGIN");
    assertThat(
            countScannedFiles(
                "DELETE FROM t WHERE customer IN (SELECT g * 250 FROM generate_series(2, 2) g)"))
        .isEqualTo(2);
    client.execute("ROLLBACK");
    assertThat(client.query("SELECT count(*) FROM t WHERE customer = 500 OR customer IS NULL"))
        .isEqualTo("4");
    long version = client.queryLong("SELECT max(sequence) FROM system.commits");

    client.execute("BEGIN", "UPDATE t SET customer = 500 WHERE id = 17");
    assertThat(client.query("SELECT sum(id) FROM t WHERE customer = 500")).isEqualTo("2018");
    client.execute("COMMIT", "DELETE FROM t WHERE id = 1000", "OPTIMIZE t");
    assertThat(client.query("SELECT sum(id) FROM t WHERE customer = 500")).isEqualTo("1018");
    for (int part = 40; part < 70; part += 10) {
      insertFiles(part, 10);
    }
    Concurrency.waitUntil(
        "the indexes have merged",
        () -> client.queryLong("SELECT count(*) FROM system.spanning_indexes") == 1);
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    cluster.close();
    cluster.restartNodes();
    client = cluster.connect(1);

    assertThat(countScannedFiles("SELECT id FROM t WHERE customer = 500")).isEqualTo(8);
    for (int customer = 1; customer < 1500; customer += 97) {
      assertThat(client.query("SELECT count(*), sum(id) FROM t WHERE customer = " + customer))
          .isEqualTo(
              client.query("SELECT count(*), sum(id) FROM t WHERE customer + 0 = " + customer));
    }
    assertThat(client.execute("DELETE FROM t WHERE customer = 500")).isEqualTo(8);
    assertThat(
            client.query(
                "SELECT sum(id) FROM t FOR VERSION AS OF " + version + " WHERE customer = 500"))
        .isEqualTo("2001");
    StoreAudit.assertCollectionLeavesReachableSet(client, cluster.store);
  }

  /** The new files make two runs, which no commit names while they are merged. */
  @Test
  void vacuumDuringIndexingKeepsCommittedIndexAndFailsNoJob() throws IOException {
    String committedName = client.query("SELECT object_names FROM system.spanning_indexes");
    ListAppender<ILoggingEvent> failures = new ListAppender<>();
    Logger logger = (Logger) LoggerFactory.getLogger(TableJobs.class);
    failures.start();
    logger.addAppender(failures);
    try {
      InProcessCluster.Pause merge =
          cluster.pauseNextCall(
              call -> call.methodName().equals("readRange") && call.objectName().endsWith(".span"));
      client.execute(
          "INSERT INTO t SELECT n, n, 'a', 40 + n % 4 FROM generate_series(10001, 2210000) n");
      String runName = merge.awaitCall().objectName();

      client.execute("VACUUM t RETAIN '0 seconds'");
      assertThat(cluster.store.get(runName)).isNull();
      merge.resume();
      waitUntilCovered(client);
    } finally {
      logger.detachAppender(failures);
    }

    assertThat(failures.list).isEmpty();
    assertThat(client.query("SELECT object_names FROM system.spanning_indexes"))
        .contains(committedName);
    assertThat(countScannedFiles("SELECT id FROM t WHERE customer = 500")).isEqualTo(2);
    StoreAudit.assertCollectionLeavesReachableSet(client, cluster.store);
  }

  @Test
  void stalledIndexGetsFewProbesAndIsUsedAgainAfterward() {
    AtomicInteger stalledCount = new AtomicInteger();
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    cluster.setInterceptor(
        call -> {
          if (call.nodeName().startsWith("coordinator") && call.objectName().endsWith(".span")) {
            stalledCount.incrementAndGet();
            stallEnd.join();
          }
          return call.action().call();
        });
    try {
      for (int customer = 500; customer < 510; customer++) {
        assertThat(client.queryLong("SELECT sum(id) FROM t WHERE customer = " + customer))
            .isEqualTo(4L * customer + 1);
      }
      assertThat(stalledCount.get()).isBetween(1, 4);
    } finally {
      stallEnd.complete(null);
    }

    Concurrency.waitUntil(
        "lookups use the index",
        () -> countScannedFiles("SELECT id FROM t WHERE customer = 500") == 2);
  }

  @Test
  void usersSeeOnlyIndexesOfTablesThatTheyMayRead() {
    client.execute("CREATE USER analyst", "SET ROLE analyst");
    String query = "SELECT count(*), count(object_names) FROM system.spanning_indexes";
    assertThat(client.query(query)).isEqualTo("0 0");
    client.execute("RESET ROLE", "GRANT SELECT ON t TO analyst", "SET ROLE analyst");
    assertThat(client.query(query)).isEqualTo("1 0");
  }

  @Test
  void deleteConflictsWithPhantomInFileThatItsIndexDoesNotCover() {
    client.execute("BEGIN", "DELETE FROM t WHERE customer = 500");
    cluster.connect(1).execute("UPDATE t SET customer = 500 WHERE id = 17");
    assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedIndexLosesNoRowAndIsRebuilt(boolean isMissing) throws IOException {
    String name = client.query("SELECT object_names FROM system.spanning_indexes");
    if (isMissing) {
      cluster.store.delete(name);
    } else {
      int byteCount = requireNonNull(cluster.store.get(name)).length;
      cluster.store.put(name, List.of(ByteBuffer.allocate(byteCount)));
    }

    assertThat(client.execute("DELETE FROM t WHERE customer = 500")).isEqualTo(2);
    assertThat(cluster.connect(1).execute("DELETE FROM t WHERE customer = 600")).isEqualTo(2);

    Concurrency.waitUntil(
        "the index is rebuilt",
        () -> countScannedFiles("SELECT id FROM t WHERE customer = 700") == 2);
  }
}
