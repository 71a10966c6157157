package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.log.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore repeats every ERASE that followed its backup, or refuses. */
class LaterErasuresTest {
  private static final String ERASE = "ERASE FROM t WHERE customer = 42;";
  private static final String SWAP =
      "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u SELECT * FROM t;"
          + "ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t;";
  private static final String REBUILD = SWAP + "DROP TABLE old;";

  @TempDir Path directory;
  private final ObjectStore backup = new MemoryObjectStore();
  private final ObjectStore restored = new MemoryObjectStore();
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void createBackup() throws IOException {
    cluster = new InProcessCluster(directory.resolve("original"));
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE t (id integer, customer bigint) WITH (erase_key = 'customer')",
        "INSERT INTO t VALUES (1, 42), (2, NULL), (3, 7), (4, 8)");
    Backup.run(cluster.store, backup, false);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void repeatsErasuresUnderReplacedSecret() throws IOException {
    client.execute(
        "CREATE TABLE other (customer bigint) WITH (erase_key = 'customer')",
        "ERASE FROM other WHERE customer = 42",
        "ERASE FROM t LIKE other");
    assertRestoredIds(false, "2, 3, 4");
  }

  @Test
  void deletesRowsThatGotErasedKeyUnlessAssignmentWasUndone() throws IOException {
    client.execute(
        "UPDATE t SET customer = 42",
        "DELETE FROM t WHERE id = 3",
        "UPDATE t SET customer = 8 WHERE id = 4",
        ERASE);
    assertRestoredIds(false, "4");
  }

  @Test
  void acceptsStagingTableWithCopiedTombstones() throws IOException {
    client.execute(ERASE, "CREATE TABLE staging (LIKE t INCLUDING ALL)");
    assertRestoredIds(false, "2, 3, 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SWAP + ERASE,
        REBUILD + ERASE + "ALTER TABLE t RENAME TO renamed",
        REBUILD + ERASE + REBUILD,
        "UPDATE t SET customer = 9 WHERE id = 4;" + ERASE + "OPTIMIZE t PURGE; VACUUM t"
      })
  void repeatsUnprovenErasuresOnlyOnRequest(String statements) throws IOException {
    client.execute(statements.split(";"));
    assertRefusal();
    assertRestoredIds(true, "2, 3, 4");
  }

  @Test
  void refusesErasuresOfDroppedSuccessor() {
    client.execute((REBUILD + ERASE + "DROP TABLE t").split(";"));
    assertRefusal();
  }

  @Test
  void refusesSourceThatLostItsLastEntries() throws IOException {
    client.execute(ERASE);
    long keptSequence = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("ERASE FROM t WHERE customer = 7", "INSERT INTO t VALUES (6, 60)");
    cluster.close();
    for (ObjectStore.ObjectInfo slot :
        cluster.store.listAfter("log/", LogStore.getSlotName(keptSequence))) {
      cluster.store.delete(slot.name());
    }
    ObjectStore source = cluster.store;
    cluster = new InProcessCluster(directory.resolve("unused"));

    assertThatThrownBy(() -> Restore.run(backup, restored, source, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("has lost");
    Restore.run(backup, restored, source, true);
  }

  private void assertRefusal() {
    assertThatThrownBy(() -> Restore.run(backup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("\"public.t\"");
  }

  private void assertRestoredIds(boolean allowsUnprovenErasures, String expectedIds)
      throws IOException {
    Restore.run(backup, restored, cluster.store, allowsUnprovenErasures);
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient copyClient = copy.connect(0);
      copyClient.execute("INSERT INTO t VALUES (5, 42)");
      assertThat(copyClient.query("SELECT id FROM t ORDER BY 1")).isEqualTo(expectedIds);
      copy.reset();
    }
  }

  @Test
  void deletesRowThatEraseMissedBeforeBackup() throws IOException {
    ErasedHistoryTest.eraseWithoutDeleting(cluster, client, "public");
    Backup.run(cluster.store, backup, true);
    client.execute(ERASE);

    assertRestoredIds(false, "2, 3, 4");
  }

  @Test
  void appliesAssignmentsOfOneTransactionInOrder() throws IOException {
    String update = "UPDATE t SET customer = CASE id WHEN 3 THEN %d ELSE %d END WHERE id > 2";
    client.execute("BEGIN");
    for (int round = 0; round < 30; round++) {
      client.execute(update.formatted(42, 8));
    }
    client.execute(update.formatted(7, 42), "COMMIT");
    client.execute(ERASE);

    assertRestoredIds(false, "2, 3");
  }

  @Test
  void refusesRestoredSourceThatLacksKeyAssignments() throws IOException {
    client.execute("UPDATE t SET customer = 42 WHERE id = 3", ERASE);
    ObjectStore firstRestored = new MemoryObjectStore();
    Restore.run(backup, firstRestored, cluster.store, false);

    assertThatThrownBy(() -> Restore.run(backup, restored, firstRestored, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void refusesReplacedKeyColumn() throws IOException {
    client.execute(
        "DROP TABLE t", "CREATE TABLE t AS SELECT '42' AS customer, NULL::bigint AS number");
    Backup.run(cluster.store, backup, true);
    client.execute(
        "DELETE FROM t",
        "ALTER TABLE t DROP customer",
        "ALTER TABLE t RENAME number TO customer",
        "ALTER TABLE t SET (erase_key = 'customer')",
        ERASE);

    assertRefusal();
  }

  /** Both branches give their next row the same id. */
  @Test
  void refusesKeyAssignmentsOfAnotherBranch() throws IOException {
    ObjectStore branch = new MemoryObjectStore();
    Restore.run(backup, branch, cluster.store, false);
    client.execute("INSERT INTO t VALUES (5, 50)");
    Backup.run(cluster.store, backup, true);
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("branch"), branch)) {
      copy.connect(0)
          .execute(
              "INSERT INTO t VALUES (6, 60)", "UPDATE t SET customer = 42 WHERE id = 6", ERASE);
      copy.reset();
    }

    assertThatThrownBy(() -> Restore.run(backup, restored, branch, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED);
  }
}
