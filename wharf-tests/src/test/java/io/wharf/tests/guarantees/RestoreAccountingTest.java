package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.TableProperty;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.TailMarker;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore refuses the erasures that it cannot assign to a table, and accepts dbt's rebuilds. */
class RestoreAccountingTest {
  private static final String CREATE_MEMBER =
      "CREATE ERASE DOMAIN d AS bigint; CREATE TABLE member WITH (erase_key = 'customer', erase_domain = 'd') AS TABLE raw;";
  private static final String ERASE_DOMAIN = "ERASE FROM DOMAIN d WHERE VALUE = 42;";
  private static final String ASSIGN = "UPDATE member SET customer = 42 WHERE id = 2;";
  private static final String REBUILD =
      "CREATE TABLE rebuilt AS TABLE member; BEGIN; DROP TABLE member; ALTER TABLE rebuilt RENAME TO member; COMMIT;";
  private static final String SWAP_IN_COPY =
      "BEGIN; CREATE TABLE staged AS TABLE member; DROP TABLE raw; ALTER TABLE staged RENAME TO raw; COMMIT;";
  private static final String MOVE =
      "CREATE SCHEMA app; CREATE TABLE app.moved WITH (erase_key = 'customer') AS TABLE raw; DROP TABLE raw;";
  private static final String ROTATE =
      "SELECT 1|ALTER TABLE raw RENAME TO old; CREATE TABLE raw (id integer, customer bigint);";
  private static final String ERASE_MOVED = "ERASE FROM app.moved WHERE customer = 42;";

  @TempDir Path directory;
  private final ObjectStore backup = new MemoryObjectStore();
  private final ObjectStore restored = new MemoryObjectStore();
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void createTable() throws IOException {
    cluster = new InProcessCluster(directory.resolve("original"));
    client = cluster.connect(0);
    execute(
        "CREATE TABLE raw (id integer, customer bigint); INSERT INTO raw VALUES (1, 42), (2, NULL), (3, 7)");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void refusesUnrelatedWarehouse() throws IOException {
    waitForAuditLog(client);
    Backup.run(cluster.store, backup, false);
    try (InProcessCluster other = new InProcessCluster(directory.resolve("other"))) {
      waitForAuditLog(other.connect(0));

      assertThatThrownBy(() -> Restore.run(backup, restored, other.store, true))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.CONFIG_FILE_ERROR)
          .hasMessageContaining("none of the backup's tables");
    }
  }

  @Test
  void refusesAncestorOfTheBackupsWarehouse() throws IOException {
    ObjectStore child = new MemoryObjectStore();
    ObjectStore childBackup = new MemoryObjectStore();
    Backup.run(cluster.store, backup, false);
    Restore.run(backup, child, null, false);
    Backup.run(child, childBackup, false);
    execute("CREATE SCHEMA later");

    assertThatThrownBy(() -> Restore.run(childBackup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("no record of a restore");
    Restore.run(backup, new MemoryObjectStore(), child, false);
  }

  @Test
  void refusesWarehouseRestoredFromEarlierBackup() throws IOException {
    ObjectStore child = new MemoryObjectStore();
    Backup.run(cluster.store, backup, false);
    Restore.run(backup, child, null, false);
    execute("CREATE SCHEMA later");
    Backup.run(cluster.store, backup, true);
    long backupSequence = StoreAudit.openLog(cluster.store).getLatest().getSequence();
    try (InProcessCluster branch = new InProcessCluster(directory.resolve("child"), child)) {
      SqlClient session = branch.connect(0);
      while (branch.getCommits().getFreshSnapshot().getSequence() <= backupSequence) {
        session.execute("INSERT INTO raw VALUES (4, 4)");
      }
    }
    ObjectStore childBackup = new MemoryObjectStore();
    ObjectStore grandchild = new MemoryObjectStore();
    Backup.run(child, childBackup, false);
    Restore.run(childBackup, grandchild, null, false);

    for (ObjectStore source : List.of(child, childBackup, grandchild)) {
      assertThatThrownBy(() -> Restore.run(backup, restored, source, false))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
          .hasMessageContaining("restored from a version before");
    }
  }

  @Test
  void refusesSourceWhoseLostTailWasRecordedByStart() throws IOException {
    Backup.run(cluster.store, backup, false);
    cluster.close();
    Snapshot last = StoreAudit.openLog(cluster.store).getLatest();
    Stored.Entry marker =
        Stored.Entry.newBuilder()
            .setWarehouseId(ValueCodec.encodeUuid(last.getWarehouseId()))
            .setSequence(last.getSequence() + 100)
            .build();
    cluster.store.put(TailMarker.NAME, List.of(ByteBuffer.wrap(Envelope.ENTRY.wrap(marker))));
    cluster.restartNodes();

    assertThatThrownBy(() -> Restore.run(backup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("were lost");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SWAP_IN_COPY + ERASE_DOMAIN + "DROP TABLE raw",
        SWAP_IN_COPY + "DROP TABLE raw;" + ERASE_DOMAIN,
        SWAP_IN_COPY + ERASE_DOMAIN + "DROP TABLE raw; CREATE TABLE raw (id integer)",
        "CREATE TABLE staged AS TABLE member; DROP TABLE raw; ALTER TABLE staged RENAME TO raw; DROP TABLE raw;"
            + ERASE_DOMAIN
      })
  void refusesTableWhoseDroppedSuccessorJoinedAsCopy(String script) throws IOException {
    execute(CREATE_MEMBER + "ERASE FROM DOMAIN d WHERE VALUE = 9");
    Backup.run(cluster.store, backup, false);
    execute(script);

    assertRefusal("public.raw");
  }

  @Test
  void refusesRotatedTableThatWasRebuiltAsCopy() throws IOException {
    execute(CREATE_MEMBER + "ALTER TABLE raw SET (erase_key = 'customer')");
    Backup.run(cluster.store, backup, false);
    execute(
        "ALTER TABLE raw RENAME TO old; CREATE TABLE raw (id integer, customer bigint);"
            + "CREATE TABLE v2 AS SELECT old.* FROM old JOIN member USING (customer); DROP TABLE old;"
            + ERASE_DOMAIN);

    assertRefusal("public.raw");
  }

  @Test
  void acceptsDroppedTableBesideNewCopyWithoutLaterErasure() throws IOException {
    execute(CREATE_MEMBER + "ERASE FROM DOMAIN d WHERE VALUE = 9");
    Backup.run(cluster.store, backup, false);
    execute("CREATE TABLE totals AS TABLE member; DROP TABLE raw");

    Restore.run(backup, restored, cluster.store, false);

    assertThat(queryRestored("raw")).containsExactly("1, 2, 3");
  }

  @Test
  void acceptsDroppedTableBesideRebuiltCopyAndLaterErasure() throws IOException {
    execute(
        "CREATE TABLE unrelated AS VALUES (1), (2), (3); ALTER TABLE unrelated RENAME column1 TO id;"
            + CREATE_MEMBER
            + "ERASE FROM DOMAIN d WHERE VALUE = 9; CREATE TABLE model AS TABLE member");
    Backup.run(cluster.store, backup, false);
    rebuildModel("model", "member");
    rebuildModel("model", "member");
    execute(ERASE_DOMAIN + "DROP TABLE unrelated");

    Restore.run(backup, restored, cluster.store, false);

    assertThat(queryRestored("unrelated", "model")).containsExactly("1, 2, 3", "2, 3");
  }

  @Test
  void droppedMemberKeepsItsDeadlineBesideNewMember() throws IOException {
    execute(CREATE_MEMBER);
    Backup.run(cluster.store, backup, false);
    execute(
        "CREATE TABLE other (customer bigint) WITH (erase_key = 'customer', erase_domain = 'd', purge_deadline_days = 1);"
            + ERASE_DOMAIN
            + "DROP TABLE member");

    Restore.run(backup, restored, cluster.store, false);

    TableState member = StoreAudit.openLog(restored).getLatest().findTable("public", "member");
    assertThat(member.getDefinition().getProperty(TableProperty.PURGE_DEADLINE_DAYS)).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ASSIGN + ERASE_DOMAIN + REBUILD,
        ASSIGN + "DROP TABLE member;" + ERASE_DOMAIN,
        REBUILD + ASSIGN + ERASE_DOMAIN,
        REBUILD + ASSIGN + REBUILD + ERASE_DOMAIN,
        "CREATE TABLE rebuilt WITH (erase_domain = '') AS TABLE member; UPDATE rebuilt SET customer = 42 WHERE id = 2;"
            + "BEGIN; DROP TABLE member; ALTER TABLE rebuilt RENAME TO member; COMMIT;"
            + ERASE_DOMAIN
      })
  void refusesRebuiltMemberWhoseKeysWereAssigned(String script) throws IOException {
    execute(CREATE_MEMBER);
    Backup.run(cluster.store, backup, false);
    execute(script);

    assertRefusal("public.member");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MOVE + ERASE_MOVED,
        MOVE + ERASE_MOVED + "CREATE TABLE raw (id integer, customer bigint)",
        MOVE + ERASE_MOVED + "SET wharf.ignore_erasures = on; DROP TABLE app.moved",
        MOVE + "ALTER TABLE app.moved SET (erase_domain = 'd');" + ERASE_DOMAIN,
        MOVE
            + "ALTER TABLE app.moved SET (erase_domain = 'd'); DROP TABLE app.moved;"
            + ERASE_DOMAIN
      })
  void refusesTableThatGotItsKeyUnderAnotherName(String script) throws IOException {
    execute("CREATE ERASE DOMAIN d AS bigint; ERASE FROM DOMAIN d WHERE VALUE = 1");
    Backup.run(cluster.store, backup, false);
    execute(script);

    assertRefusal("public.raw");
  }

  /** The backup is made at the bar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE v2 (LIKE raw INCLUDING ALL)|INSERT INTO v2 TABLE raw; DROP TABLE raw; ERASE FROM v2 WHERE customer = 42",
        "CREATE TABLE v2 (buyer bigint) WITH (erase_key = 'buyer')|INSERT INTO v2 SELECT customer FROM raw; DROP TABLE raw; ERASE FROM v2 WHERE buyer = 42",
        "CREATE TABLE v2 WITH (erase_key = 'customer') AS SELECT * FROM raw WHERE id = 3|INSERT INTO v2 TABLE raw; DROP TABLE raw; ERASE FROM v2 WHERE customer = 42",
        ROTATE
            + "CREATE TABLE v2 (LIKE old INCLUDING ALL); INSERT INTO v2 TABLE old; DROP TABLE old; ERASE FROM v2 WHERE customer = 42;"
            + "BEGIN; CREATE TABLE v3 (LIKE v2 INCLUDING ALL); ERASE FROM v3 LIKE v2; DROP TABLE v2; COMMIT",
        ROTATE
            + "CREATE TABLE v2 WITH (erase_key = 'buyer') AS SELECT customer AS buyer FROM old; DROP TABLE old; ERASE FROM v2 WHERE buyer = 42",
        ROTATE
            + "CREATE ERASE DOMAIN d AS bigint; CREATE TABLE v2 WITH (erase_key = 'buyer', erase_domain = 'd') AS SELECT customer AS buyer FROM old; DROP TABLE old;"
            + ERASE_DOMAIN,
        ROTATE
            + "CREATE ERASE DOMAIN d AS bigint; ALTER TABLE old SET (erase_domain = 'd'); DROP TABLE old;"
            + ERASE_DOMAIN
      })
  void refusesTableWhoseRowsMovedToAnotherTable(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    execute("ALTER TABLE raw SET (erase_key = 'customer');" + parts[0]);
    Backup.run(cluster.store, backup, false);
    execute(parts[1]);

    assertRefusal("public.raw");
  }

  @Test
  void refusesKeyColumnThatReplacedAnotherAndWasRenamed() throws IOException {
    execute("ALTER TABLE raw ADD number bigint");
    Backup.run(cluster.store, backup, false);
    execute(
        "DELETE FROM raw; ALTER TABLE raw DROP customer; ALTER TABLE raw RENAME number TO customer; ALTER TABLE raw RENAME customer TO buyer;"
            + "ALTER TABLE raw SET (erase_key = 'buyer'); ERASE FROM raw WHERE buyer = 42");

    assertRefusal("public.raw");
  }

  @Test
  void acceptsDroppedTableBesideErasuresOfAnother() throws IOException {
    execute(
        "ALTER TABLE raw SET (erase_key = 'customer'); CREATE TABLE other WITH (erase_key = 'customer') AS SELECT 42::bigint AS customer");
    Backup.run(cluster.store, backup, false);
    execute("DROP TABLE raw; ERASE FROM other WHERE customer = 42");

    Restore.run(backup, restored, cluster.store, false);

    assertThat(queryRestored("raw")).containsExactly("1, 2, 3");
  }

  @Test
  void acceptsDbtRunsBesideErasures() throws IOException {
    execute(CREATE_MEMBER);
    execute(
        """
        CREATE TABLE landing WITH (erase_key = 'customer') AS TABLE raw;
        CREATE TABLE first WITH (erase_key = 'customer') AS TABLE raw;
        CREATE TABLE second WITH (erase_key = 'customer') AS TABLE raw;
        ERASE FROM first WHERE customer = 7; ERASE FROM second WHERE customer = 42;
        CREATE TABLE model AS TABLE member; CREATE TABLE keyless AS TABLE raw""");
    Backup.run(cluster.store, backup, false);
    for (int run = 0; run < 3; run++) {
      List.of("first", "second", "keyless").forEach(name -> rebuildModel(name, "raw"));
      rebuildModel("model", "member");
      execute("UPDATE keyless SET id = id");
      execute(
          ERASE_DOMAIN
              + "CREATE TABLE added%d AS TABLE member;".formatted(run)
              + "UPDATE landing SET customer = 42 WHERE id = 2; ERASE FROM landing WHERE customer = 42");
    }
    writeCheckpoint();

    Restore.run(backup, restored, cluster.store, false);

    assertThat(queryRestored("landing", "first", "second", "model", "keyless"))
        .containsExactly("3", "1, 2", "2, 3", "2, 3", "1, 2, 3");
  }

  @Test
  void refusesRebuiltMemberBehindCheckpointOfEarlierFormat() throws IOException {
    execute(CREATE_MEMBER);
    Backup.run(cluster.store, backup, false);
    execute(ASSIGN + ERASE_DOMAIN + REBUILD);
    String name = writeCheckpoint();
    Stored.Checkpoint checkpoint =
        Envelope.CHECKPOINT.unwrap(
            name, cluster.store.getExisting(name), Stored.Checkpoint.parser());
    byte[] earlier =
        Envelope.CHECKPOINT.wrap(checkpoint.toBuilder().clearErasureActivity().build());
    assertRefusal("public.member");

    cluster.store.put(name, List.of(ByteBuffer.wrap(earlier)));

    assertRefusal("public.member");
  }

  @Test
  void omitsStoredViewsOfTableThatGotEraseKey() throws IOException {
    execute(
        "CREATE MATERIALIZED VIEW report AS TABLE raw; CREATE MATERIALIZED VIEW derived AS TABLE report; CREATE MATERIALIZED VIEW kept AS SELECT 5 AS id");
    Backup.run(cluster.store, backup, false);
    execute(
        "DROP MATERIALIZED VIEW derived, report; ALTER TABLE raw SET (erase_key = 'customer'); ERASE FROM raw WHERE customer = 42");

    assertThat(Restore.run(backup, restored, cluster.store, false).warnings())
        .hasSize(2)
        .anyMatch(warning -> warning.contains("\"public.report\""));

    assertThat(queryRestored("raw", "kept")).containsExactly("2, 3", "5");
    assertThat(StoreAudit.openLog(restored).getLatest().findTable("public", "report")).isNull();
  }

  @Test
  void keepsDeadlineThatWasLoweredAfterTheBackup() throws IOException {
    Backup.run(cluster.store, backup, false);
    execute(
        "ALTER TABLE raw SET (erase_key = 'customer', purge_deadline_days = 3); ERASE FROM raw WHERE customer = 42");

    Restore.run(backup, restored, cluster.store, false);

    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      assertThat(
              copy.connect(0)
                  .query("SELECT purge_deadline <= now() + interval '3 days' FROM system.erasures"))
          .isEqualTo("t");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeWaitsForAbsentNodeOnlyIfItsClusterServesTheRestoredStore(boolean isSameCluster)
      throws IOException {
    execute("ALTER TABLE raw SET (erase_key = 'customer'); ERASE FROM raw WHERE customer = 42");
    LocalDirectoryId absent =
        LocalDirectoryId.of(
            new NodeAddress("127.0.0.1", TestCluster.findFreePorts(1)),
            directory.resolve("absent"));
    cluster.store.put(absent.getObjectName(), List.of());
    Backup.run(cluster.store, backup, false);
    Restore.run(backup, restored, null, true);
    cluster.close();
    if (isSameCluster) {
      cluster.store = restored;
      cluster.restartNodes();
    } else {
      cluster = new InProcessCluster(directory.resolve("copy"), restored);
    }

    client = cluster.connect(0);
    execute("OPTIMIZE raw PURGE; VACUUM raw");

    assertThat(client.query("SELECT state FROM system.erasures"))
        .isEqualTo(isSameCluster ? "residual" : "purged");
  }

  private void execute(String script) {
    client.execute(script.strip().split(";"));
  }

  private void rebuildModel(String name, String sourceName) {
    execute(
        "BEGIN; CREATE TABLE %1$s__tmp AS TABLE %2$s; ALTER TABLE %1$s RENAME TO %1$s__backup; ALTER TABLE %1$s__tmp RENAME TO %1$s; COMMIT; DROP TABLE %1$s__backup"
            .formatted(name, sourceName));
  }

  private String writeCheckpoint() throws IOException {
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    return LogStore.CHECKPOINT_PREFIX + LogStore.pad(log.getLatest().getSequence());
  }

  private static void waitForAuditLog(SqlClient session) {
    session.execute("CREATE USER audited");
    Concurrency.waitUntil(
        "the audit log has a row",
        () -> session.queryLong("SELECT count(*) FROM system.audit_log") > 0);
  }

  private void assertRefusal(String tableName) {
    assertThatThrownBy(() -> Restore.run(backup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("\"" + tableName + "\"");
  }

  private List<String> queryRestored(String... tableNames) throws IOException {
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient session = copy.connect(0);
      return List.of(tableNames).stream()
          .map(name -> session.query("SELECT id FROM " + name + " ORDER BY 1"))
          .toList();
    }
  }
}
