package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.memory.ManagedCache;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge also removes what other statements have derived from the erased rows. */
class PurgeDerivedDataTest {
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void purgeKeepsCommitsOfDroppedTablesWithoutTheirValues() {
    client.execute(
        "CREATE TABLE erased_customers WITH (erase_key = 'id') AS SELECT 1 AS id",
        "CREATE TABLE staged_items (id integer)",
        "INSERT INTO staged_items SELECT generate_series(1, 77)",
        "DROP TABLE staged_items",
        "ERASE FROM erased_customers WHERE id = 1",
        "OPTIMIZE erased_customers PURGE",
        "VACUUM erased_customers");

    assertThat(cluster.getCommits().getRecentCommits())
        .filteredOn(commit -> commit.summary().commandTag().equals("INSERT 0 77"))
        .singleElement()
        .matches(commit -> commit.changes().stream().noneMatch(Change.WriteRows.class::isInstance));
  }

  @Test
  void purgeDeletesKeySetsUnderOtherTablesAndKeepsTheirHistory() throws IOException {
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT n::bigint * n * 1000003 AS id FROM generate_series(1, 20000) n",
        "CREATE TABLE other AS SELECT n::bigint * 1000003 AS id FROM generate_series(1, 100000) n");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("MERGE INTO other USING t ON other.id = t.id WHEN MATCHED THEN DELETE");
    assertThat(listKeySets()).isNotEmpty();

    client.execute("ERASE FROM t WHERE id = 1000003", "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(listKeySets()).isEmpty();
    assertThat(client.query("SELECT count(*) FROM other FOR VERSION AS OF " + version))
        .isEqualTo("100000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"OPTIMIZE x PURGE; VACUUM x", "DROP TABLE x"})
  void purgeOfTemporaryTableWaitsForStatementsOfOtherUsers(String ending) throws IOException {
    client.execute(
        "CREATE USER reader",
        "CREATE TABLE t AS SELECT n::bigint * n * 1000003 AS id FROM generate_series(1, 20000) n",
        "CREATE TABLE other AS SELECT n::bigint * 1000003 AS id FROM generate_series(1, 100000) n");
    SqlClient writer = cluster.connect(0);
    writer.execute("BEGIN", "MERGE INTO other USING t ON other.id = t.id WHEN MATCHED THEN DELETE");
    List<String> keySets = listKeySets();
    assertThat(keySets).isNotEmpty();
    Concurrency.waitUntil(
        "the idle writer's reservation has ended",
        () -> cluster.getCommits().getFreshSnapshot().getReservations().isEmpty());
    SqlClient reader = cluster.connect(0, "user=reader");

    reader.execute(
        "CREATE TEMP TABLE x (k int) WITH (erase_key = 'k')", "ERASE FROM x WHERE k = 1");
    reader.execute(ending.split("; "));
    cluster.getPurger().purgeIfDue(System.currentTimeMillis());

    assertThat(
            client.query("SELECT count(*) FROM system.queries WHERE query = 'CREATE USER reader'"))
        .isEqualTo("1");
    assertThat(listKeySets()).isEqualTo(keySets);
    writer.execute("COMMIT");
    Concurrency.waitUntil(
        "the batch is purged two hours later",
        () -> {
          cluster
              .getPurger()
              .purgeIfDue(System.currentTimeMillis() + Duration.ofHours(2).toMillis());
          return cluster.getCommits().getFreshSnapshot().getErasures().values().stream()
              .allMatch(batches -> batches.getLast().state() == ErasureBatch.State.PURGED);
        });
    assertThat(
            client.query(
                "SELECT count(*) FROM system.queries WHERE query = 'CREATE USER reader' OR query LIKE 'MERGE INTO other%'"))
        .isEqualTo("2");
  }

  @Test
  void purgeRedactsOnlyStatementsThatMayQuoteItsTable() {
    client.execute(
        "CREATE TABLE other (name text)",
        "CREATE TABLE t WITH (erase_key = 'name') AS SELECT 'secret' AS name UNION ALL SELECT name FROM other",
        "CREATE VIEW v AS TABLE t",
        "CREATE TEMP TABLE staging (name text)",
        "INSERT INTO staging VALUES ('secret')",
        "DROP TABLE staging",
        "INSERT INTO other VALUES ('secret')",
        "SELECT 'secret'",
        "SET application_name = 'secret'",
        "SELECT * FROM other JOIN v USING (name) WHERE name = 'secret'",
        "SELECT * FROM t WHERE name = '" + " ".repeat(5000) + "secret'");
    assertThat(client.tryExecute("SELECT * FROM other, misspelled WHERE name = 'secret'"))
        .isEqualTo("42P01");

    client.execute("ERASE FROM t WHERE name = 'secret'", "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.query("SELECT query FROM system.queries"))
        .contains("INSERT INTO other VALUES (?)", "<redacted by a purge>")
        .doesNotContain("secret", "WHERE name");
  }

  @Test
  void purgeKeepsCachedAggregatesOfOtherTables() {
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 2) AS id",
        "CREATE TABLE other AS SELECT n % 3 AS id FROM generate_series(1, 100000) n");
    String query = "SELECT id, count(*) FROM other GROUP BY 1";
    Concurrency.waitUntil(
        "the aggregates are cached",
        () -> client.query("EXPLAIN ANALYZE " + query).contains("scanned: 0"));

    client.execute("ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.query("EXPLAIN ANALYZE " + query)).contains("scanned: 0");
  }

  /** Three attempts at intervals of 500 ms end before the restart. */
  @ParameterizedTest
  @ValueSource(strings = {"coordinator-1", "worker-0"})
  void purgeWaitsForRestartOfNode(String nodeName) throws IOException {
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 2) AS id",
        "ERASE FROM t WHERE id = 1",
        "OPTIMIZE t PURGE");
    cluster.drainNode(nodeName, Duration.ZERO, Duration.ofSeconds(10));

    CompletableFuture<String> vacuum = client.startExecution("VACUUM t");
    vacuum.copy().completeOnTimeout("running", 4, TimeUnit.SECONDS).join();
    cluster.restartNodes();

    assertThat(vacuum.join()).isEqualTo(SqlClient.SUCCESS);
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
  }

  private List<String> listKeySets() throws IOException {
    return cluster.store.list(ObjectNames.DATA_PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .filter(name -> name.endsWith(".keys"))
        .toList();
  }

  /** The second rebuild either takes its final name in the commit of its ERASE, or is abandoned. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT; OPTIMIZE t PURGE",
        "COMMIT; BEGIN; ERASE FROM t LIKE rebuilt; DROP TABLE rebuilt; COMMIT"
      })
  void purgeKeepsHistoryOfTableThatOnlySharedStagingName(String ending) {
    client.execute(
        "CREATE TABLE rebuilt AS SELECT 1 AS id",
        "ALTER TABLE rebuilt RENAME TO other",
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 2) AS id",
        "CREATE TABLE rebuilt (LIKE t INCLUDING ALL)",
        "INSERT INTO rebuilt TABLE t");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(
        "DROP TABLE other", "ERASE FROM t WHERE id = 1", "BEGIN", "ERASE FROM rebuilt LIKE t");
    client.execute(ending.split("; "));
    client.execute("VACUUM");

    assertThat(client.tryExecute("RESTORE TABLE other TO VERSION AS OF " + version))
        .isEqualTo("72000");
    client.execute("SET wharf.ignore_erasures = on");
    assertThat(client.execute("RESTORE TABLE other TO VERSION AS OF " + version)).isOne();
  }

  @Test
  void purgeLoadsNoSnapshotForEachDroppedPredecessor() throws IOException {
    int predecessorCount = 40;
    String create = "CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 2) AS id";
    for (int index = 0; index < predecessorCount; index++) {
      client.execute(create, "DROP TABLE t");
    }
    client.execute(create, "ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE");
    CommitService commits = cluster.getCommits();
    commits
        .getHistory()
        .invalidate(
            new ManagedCache.Purge(
                commits.getFreshSnapshot().getSequence(), _ -> true, _ -> true, _ -> false));
    AtomicInteger readCount = new AtomicInteger();
    String slotName = StoreAudit.getSlotName(cluster.store, 3);
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("get") && call.objectName().equals(slotName)) {
            readCount.incrementAndGet();
          }
          return call.action().call();
        });

    client.execute("VACUUM t", "VACUUM DROPPED");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(readCount).as("replays of the log").hasValueLessThan(predecessorCount);
  }
}
