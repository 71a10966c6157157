package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.table.Snapshot;
import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tests.guarantees.InProcessCluster.StoreCall;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch waits for the dropped tables that may hold values of the erased one. */
class DroppedCopyTest {
  private static final String PURGE =
      "ERASE FROM t WHERE id = 42; OPTIMIZE t PURGE; VACUUM DROPPED; VACUUM t";

  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void createTables(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
    execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT n::bigint AS id, md5(n::text) AS name FROM generate_series(1, 100) n");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS SELECT id::text AS buyer FROM t",
        "CREATE TABLE s AS SELECT name FROM t",
        "CREATE TABLE other AS TABLE t; CREATE TABLE s AS TABLE other",
        "CREATE TABLE staged AS TABLE t; ALTER TABLE staged RENAME TO s"
      })
  void compactedCopyReopensBatchWhateverItsColumnNames(String copy) {
    execute(copy + "; INSERT INTO s TABLE s;" + PURGE + "; OPTIMIZE s FULL");
    assertThat(getState()).isEqualTo("purged");

    execute("DROP TABLE s");

    assertThat(getState()).isEqualTo("residual");
    execute("VACUUM DROPPED");
    assertThat(getState()).isEqualTo("purged");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERASE FROM t WHERE id = 7; OPTIMIZE t PURGE; VACUUM t; CREATE TABLE rebuilt (LIKE t INCLUDING ALL); INSERT INTO rebuilt TABLE t; BEGIN; ALTER TABLE t RENAME TO s; ALTER TABLE rebuilt RENAME TO t; COMMIT",
        "CREATE TABLE s WITH (erase_key = 'id') AS TABLE t; ERASE FROM s WHERE id = 7; OPTIMIZE s PURGE; VACUUM s"
      })
  void copyWithOwnPurgedBatchReopensLaterBatch(String copy) {
    execute(copy + ";" + PURGE);
    String query = "SELECT state FROM system.erasures ORDER BY last_sequence DESC LIMIT 1";
    assertThat(client.query(query)).isEqualTo("purged");

    // The background purge must list the copy's objects before it completes the batch again.
    String prefix = getObjectPrefix("s");
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("list") && call.objectName().equals(prefix)) {
            resumed.join();
          }
          return call.action().call();
        });

    try {
      execute("BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP TABLE s; COMMIT");
      assertThat(client.query(query)).isEqualTo("residual");
    } finally {
      resumed.complete(null);
    }

    execute("VACUUM DROPPED");
    assertThat(client.query(query)).isEqualTo("purged");
  }

  @Test
  void vacuumDroppedDeletesTableWithPurgedBatch() throws IOException {
    execute("ALTER TABLE t SET (auto_compaction = false);" + PURGE);
    execute("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(101, 20000) n");
    String prefix = getObjectPrefix("t");
    assertThat(cluster.store.list(prefix)).isNotEmpty();
    execute("BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP TABLE t; COMMIT");

    execute("VACUUM DROPPED");

    assertThat(cluster.store.list(prefix)).isEmpty();
  }

  private String getObjectPrefix(String tableName) {
    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    return ObjectNames.getTablePrefix(
        requireNonNull(snapshot.findTable("public", tableName)).getDefinition().id());
  }

  @Test
  void copyOfNamesakeInOtherSchemaLeavesBatchPurged() {
    execute(
        "CREATE SCHEMA app; CREATE TABLE app.t AS SELECT 1 AS id; CREATE TABLE s AS TABLE app.t;"
            + PURGE
            + "; SET wharf.ignore_erasures = on; DROP TABLE t; VACUUM DROPPED; VACUUM");

    execute("DROP TABLE s");

    assertThat(getState()).isEqualTo("purged");
  }

  /** Only a superuser's deadline expires the tables that other owners drop before the rewrite. */
  @ParameterizedTest
  @CsvSource({"analyst, 10, rewritten", "analyst, 7, open", "wharf, 10, open"})
  void rewriteLeavesTimeForDroppedTablesOfOtherOwners(
      String owner, int deadlineDays, String expectedState) {
    execute(
        "CREATE USER analyst; ALTER TABLE t OWNER TO %s; ALTER TABLE t SET (purge_deadline_days = %d); ERASE FROM t WHERE id = 42"
            .formatted(owner, deadlineDays));

    cluster.getPurger().purgeIfDue(System.currentTimeMillis() + Duration.ofHours(61).toMillis());

    assertThat(getState()).isEqualTo(expectedState);
  }

  @Test
  void slowCompletionDoesNotListCollectedTableAgain() {
    execute(
        "CREATE TABLE s (id bigint); DROP TABLE s; ERASE FROM t WHERE id = 42; OPTIMIZE t PURGE");
    Predicate<StoreCall> listsNodes =
        call ->
            call.nodeName().equals("coordinator-1")
                && call.methodName().equals("list")
                && call.objectName().equals("nodes/");
    Pause pause = cluster.pauseNextCall(listsNodes);
    SqlClient slowClient = cluster.connect(1);
    CompletableFuture<Void> slowVacuum =
        CompletableFuture.runAsync(
            () -> slowClient.execute("VACUUM t"), Thread::startVirtualThread);
    pause.awaitCall();
    execute("VACUUM t; VACUUM DROPPED");
    List<String> states = new CopyOnWriteArrayList<>(List.of(getState()));
    cluster.setInterceptor(
        call -> {
          if (listsNodes.test(call)) {
            states.add(getState());
          }
          return call.action().call();
        });

    pause.resume();
    slowVacuum.join();

    assertThat(states).containsOnly("purged");
  }

  private String getState() {
    return client.query("SELECT DISTINCT state FROM system.erasures");
  }

  private void execute(String script) {
    client.execute(script.split(";"));
  }
}
