package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tests.guarantees.InProcessCluster.StoreCall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P8: tasks that die, straggle or lose their input, and stores that fail. */
class TaskRecoveryTest extends InProcessClusterTest {
  private static final String SUMMARY =
      "SELECT count(*), count(DISTINCT id), min(v), max(v) FROM t";
  private static final String UPDATE = "UPDATE t SET v = v + 1";

  /** Every worker owns files, and its exchange output is too large to travel in a reply. */
  private void createWideTable() {
    first.execute(
        "CREATE TABLE t (id integer, v integer, part integer, padding text) WITH (partitioning = 'part', auto_compaction = false)",
        "INSERT INTO t SELECT id, 0, id % 50, repeat(md5(id::text), 8) FROM generate_series(1, 100000) id");
  }

  /** F10: the worker dies in the middle of its files, and takes its exchange output with it. */
  @Test
  void killedWriterIsReplacedAndItsFilesAreCollected() throws IOException {
    createWideTable();
    Pause pause = cluster.pauseNextCall(TaskRecoveryTest::isDataFileOfWorker);
    CompletableFuture<String> update = first.startExecution(UPDATE);
    cluster.killNode(pause.awaitCall().nodeName());
    assertThat(update.join()).isEqualTo(SUCCESS);
    assertSupersededFileIsCollected(pause);
  }

  /** F10: the worker answers probes, so only speculation can replace its attempt. */
  @Test
  void stragglerThatFinishesAfterCommitChangesNothing() throws IOException {
    createWideTable();
    Pause pause = cluster.pauseNextCall(TaskRecoveryTest::isDataFileOfWorker);
    assertThat(first.execute(UPDATE)).isEqualTo(100_000);
    assertSupersededFileIsCollected(pause);
  }

  /** F9: the other writers have consumed the output that is lost, and a rerun picks other rows. */
  @ParameterizedTest
  @ValueSource(strings = {"WHERE random() < 0.5", "ORDER BY random() LIMIT 50000"})
  void consumersNeverMixTwoAttemptsOfVolatileSource(String selection) {
    createWideTable();
    Pause pause = cluster.pauseNextCall(TaskRecoveryTest::isDataFileOfWorker);
    CompletableFuture<Long> merge =
        CompletableFuture.supplyAsync(
            () ->
                first.execute(
                    """
        MERGE INTO t USING (SELECT id, padding FROM t %s) s ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET v = v + 1, padding = s.padding
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, 7, 0, '')
        """
                        .formatted(selection)),
            Thread::startVirtualThread);
    cluster.killNode(pause.awaitCall().nodeName());
    long rowCount = merge.join();
    pause.resume();
    assertThat(rowCount).isBetween(45_000L, 55_000L);
    assertDurableResult(
        "SELECT count(*), count(DISTINCT id), max(v), sum(v) FROM t",
        "100000 100000 1 " + rowCount);
  }

  /** F9: a source this small would otherwise be scanned by every task. */
  @Test
  void smallVolatileSourceIsEvaluatedOnce() {
    createWideTable();
    first.execute(
        "CREATE TABLE s AS SELECT 100 * id + id % 50 AS id FROM generate_series(1, 900) id");
    long rowCount =
        first.execute(
            """
        MERGE INTO t USING (SELECT id FROM s WHERE random() < 0.5) s ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 7, 0, '')
        """);
    assertThat(rowCount).isBetween(300L, 600L);
    assertDurableResult("SELECT count(*), sum(v) FROM t", "100000 " + rowCount);
  }

  @Test
  void restartedWorkersGetFileDescriptorsAgain() throws IOException {
    createWideTable();
    assertThat(first.query(SUMMARY)).isEqualTo("100000 100000 0 0");
    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));
    assertThat(first.query(SUMMARY)).as("without workers").isEqualTo("100000 100000 0 0");
    cluster.restartNodes();
    first.execute("DELETE FROM t WHERE id <= 50");
    assertDurableResult(SUMMARY, "99950 99950 0 0");
  }

  /** The coordinator's read never returns, so only the workers can finish the scan. */
  @Test
  void scanLeavesCoordinatorWhenWorkersReturn() throws IOException {
    createWideTable();
    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));
    Pause pause =
        cluster.pauseNextCall(
            call ->
                call.nodeName().equals("coordinator-0") && call.objectName().endsWith(".parquet"));
    CompletableFuture<String> summary =
        CompletableFuture.supplyAsync(() -> first.query(SUMMARY), Thread::startVirtualThread);
    pause.awaitCall();

    cluster.restartNodes();

    assertThat(summary.join()).isEqualTo("100000 100000 0 0");
    pause.resume();
  }

  /** Neither of the first two reads returns, and a stage of one task has no straggler. */
  @Test
  void scanReturnsToOwnerThatIsBack() throws IOException {
    createTable(1000);
    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));
    cluster.restartNodes();
    Pause ownerRead = cluster.pauseNextCall(call -> call.objectName().endsWith(".parquet"));
    CompletableFuture<String> sum =
        CompletableFuture.supplyAsync(
            () -> first.query("SELECT sum(id % 7) FROM t"), Thread::startVirtualThread);
    String owner = ownerRead.awaitCall().nodeName();
    Pause successorRead =
        cluster.pauseNextCall(
            call -> call.objectName().endsWith(".parquet") && !call.nodeName().equals(owner));
    cluster.killNode(owner);
    assertThat(successorRead.awaitCall().nodeName()).startsWith("worker");

    cluster.restartNodes();

    assertThat(sum.join()).isEqualTo("3003");
    ownerRead.resume();
    successorRead.resume();
  }

  @Test
  void tasksAndRewritesLeaveWorkerThatIsCutOffFromStore() {
    createWideTable();
    cluster.setInterceptor(
        call -> {
          if (call.nodeName().equals("worker-1")) {
            throw new IOException("connection timed out");
          }
          return call.action().call();
        });
    first.execute(UPDATE, "DELETE FROM t WHERE id <= 50");
    assertDurableResult(SUMMARY, "99950 99950 1 1");
  }

  @Test
  void rewriteMovesOffKilledWorker() {
    createWideTable();
    first.execute("DELETE FROM t WHERE id <= 50");
    Pause pause = cluster.pauseNextCall(TaskRecoveryTest::isDataFileOfWorker);
    CompletableFuture<String> compaction = first.startExecution("OPTIMIZE t");
    cluster.killNode(pause.awaitCall().nodeName());
    assertThat(compaction.join()).isEqualTo(SUCCESS);
    pause.resume();
    assertThat(queryFiles("sum(deleted_row_count)")).isEqualTo("0");
    assertDurableResult(SUMMARY, "99950 99950 0 0");
  }

  @Test
  void deletionVectorsAreCompactedWhileRewriteIsStalled() {
    Pause pause = cluster.pauseNextCall(call -> call.writes(".map"));
    first.execute("CREATE TABLE other AS SELECT 1 AS id", "INSERT INTO other VALUES (2)");
    pause.awaitCall();
    first.execute(
        "CREATE TABLE t WITH (auto_compaction = false) AS SELECT id FROM generate_series(1, 20000) id",
        "OPTIMIZE t",
        "DELETE FROM t WHERE id % 3 = 0");
    Concurrency.waitUntil(
        "the deleted set is folded", () -> queryFiles("sum(stored_vector_count)").equals("1"));
    pause.resume();
    first.execute("DROP TABLE other");
    assertDurableResult("SELECT count(*) FROM t", "13334");
  }

  /** {@link LargeResultRecoveryTest} shows that a result within the spool limit survives. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 | SELECT * FROM t",
        "1MB | SELECT id, repeat(max(padding), 6) FROM t GROUP BY id"
      })
  void lostResultStreamFailsQueryButNotConnection(String spoolLimit, String query)
      throws SQLException {
    createWideTable();
    first.execute("SET wharf.result_spool_limit = '%s'".formatted(spoolLimit));
    first.getConnection().setAutoCommit(false);
    try (Statement statement = first.getConnection().createStatement()) {
      statement.setFetchSize(1000);
      ResultSet rows = statement.executeQuery(query);
      IntStream.range(0, InProcessCluster.WORKER_COUNT)
          .forEach(index -> cluster.killNode("worker-" + index));
      assertThatThrownBy(
              () -> {
                while (rows.next()) {
                  rows.getInt(1);
                }
              })
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("58030"));
    }
    first.getConnection().rollback();
    assertThat(first.query(SUMMARY)).isEqualTo("100000 100000 0 0");
  }

  /** An UPDATE fails at its data file, and a small DELETE at its log entry. */
  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET v = 1 WHERE id = 1", "DELETE FROM t WHERE id = 1"})
  void fullDiskFailsWritesAndNotReads(String write) {
    createTable(100_000);
    cluster.setInterceptor(
        call -> {
          if (call.methodName().startsWith("put")) {
            throw new WharfException(SqlState.DISK_FULL, "No space left on device");
          }
          return call.action().call();
        });
    assertThat(first.tryExecute(write)).isEqualTo("53100");
    assertThat(second.query(SUMMARY)).isEqualTo("100000 100000 0 0");
    cluster.removeInterceptor();
    assertThat(first.execute(write)).isOne();
  }

  /** The S3 store reports status 503 as an IOException, once its retries are exhausted. */
  @Test
  void unavailableStoreFailsWritesAndNotCachedReads() {
    createTable(100_000);
    assertThat(first.query(SUMMARY)).isEqualTo("100000 100000 0 0");
    cluster.setInterceptor(
        _ -> {
          throw new IOException("503 Slow Down");
        });
    assertThat(first.tryExecute("INSERT INTO t VALUES (0, 0)")).isEqualTo("58030");
    assertThat(first.query(SUMMARY)).isEqualTo("100000 100000 0 0");
    cluster.removeInterceptor();
    assertDurableResult(SUMMARY, "100000 100000 0 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {".parquet", ".puffin"})
  void corruptObjectIsAnErrorAndNeverWrongRows(String suffix) throws IOException {
    first.execute(
        "CREATE TABLE t WITH (auto_compaction = false) AS SELECT id::bigint * id % 400009 AS x FROM generate_series(1, 400000) id",
        "OPTIMIZE t", "DELETE FROM t WHERE x % 2 = 0");
    String query = "SELECT count(*), sum(x) FROM t WHERE x % 3 = 0";
    String expected = first.query(query);
    String objectName = queryFiles("min(object_name)");
    String name =
        cluster.store.list(objectName.substring(0, objectName.lastIndexOf('/') + 1)).stream()
            .map(ObjectStore.ObjectInfo::name)
            .filter(
                candidate ->
                    suffix.equals(".parquet")
                        ? candidate.equals(objectName)
                        : candidate.endsWith(suffix))
            .findFirst()
            .orElseThrow();
    byte[] original = cluster.store.get(name);
    byte[] corrupt = original.clone();
    corrupt[corrupt.length / 2] ^= 1;
    cluster.store.put(name, List.of(ByteBuffer.wrap(corrupt)));
    cluster.close();
    cluster.restartNodes();
    SqlClient client = connect(0);
    assertThat(client.tryExecute(query)).isEqualTo("XX001");
    assertThat(client.tryExecute("OPTIMIZE t")).isEqualTo("XX001");
    cluster.store.put(name, List.of(ByteBuffer.wrap(original)));
    assertDurableResult(query, expected);
  }

  @Test
  void collectionRemovesAbandonedWrites() {
    Set<String> methodNames = ConcurrentHashMap.newKeySet();
    cluster.setInterceptor(
        call -> {
          methodNames.add(call.methodName());
          return call.action().call();
        });
    first.execute("VACUUM DRY RUN");
    assertThat(methodNames).doesNotContain("removeAbandonedWrites");
    first.execute("VACUUM");
    assertThat(methodNames).contains("removeAbandonedWrites");
  }

  private static boolean isDataFileOfWorker(StoreCall call) {
    return call.nodeName().startsWith("worker") && call.writes(".parquet");
  }

  private void assertSupersededFileIsCollected(Pause pause) throws IOException {
    String objectName = pause.awaitCall().objectName();
    pause.resume();
    assertThat(cluster.store.get(objectName)).isNotNull();
    assertThat(queryFiles("bool_or(object_name = '%s')".formatted(objectName))).isEqualTo("f");
    assertDurableResult(SUMMARY, "100000 100000 1 1");
    StoreAudit.assertCollectionLeavesReachableSet(first, cluster.store);
  }
}
