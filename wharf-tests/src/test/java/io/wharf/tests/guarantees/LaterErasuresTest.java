package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectNames.Kind;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.S3Options;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.LocationAliases;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore repeats every ERASE that followed its backup, or refuses. */
class LaterErasuresTest {
  private static final String CREATE_ADOPTED =
      "CREATE TABLE adopted (id integer) WITH (erase_key = 'id', auto_compaction = false)";
  private static final String ERASE = "ERASE FROM t WHERE customer = 42;";
  private static final String CREATE_DOMAIN = "CREATE ERASE DOMAIN d AS bigint;";
  private static final String JOIN_DOMAIN =
      CREATE_DOMAIN + "ALTER TABLE t SET (erase_domain = 'd');";
  private static final String ERASE_DOMAIN = "ERASE FROM DOMAIN d WHERE VALUE = 42;";
  private static final String EXTEND_DOMAIN =
      "CREATE TABLE o (id bigint) WITH (erase_key = 'id'); ERASE FROM o WHERE id = 42; ALTER TABLE o SET (erase_domain = 'd'); ALTER ERASE DOMAIN d ADD ERASURES FROM o;";
  private static final String SWAP =
      "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u SELECT * FROM t;"
          + "BEGIN; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t; COMMIT;";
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

  /** The backup is updated at the bar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        JOIN_DOMAIN + ERASE_DOMAIN + "|SELECT 1",
        JOIN_DOMAIN + "|" + ERASE_DOMAIN,
        "SELECT 1|" + JOIN_DOMAIN + ERASE_DOMAIN,
        "SELECT 1|" + ERASE + JOIN_DOMAIN,
        CREATE_DOMAIN + ERASE_DOMAIN + "|ALTER TABLE t SET (erase_domain = 'd')",
        JOIN_DOMAIN + "|DROP TABLE t;" + ERASE_DOMAIN,
        JOIN_DOMAIN + "|" + REBUILD + ERASE_DOMAIN + REBUILD,
        JOIN_DOMAIN + "|" + EXTEND_DOMAIN,
        JOIN_DOMAIN + "|DROP TABLE t;" + EXTEND_DOMAIN
      })
  void repeatsErasuresOfDomain(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    client.execute(parts[0].split(";"));
    Backup.run(cluster.store, backup, true);
    client.execute(parts[1].split(";"));

    assertRestoredIds(false, "2, 3, 4");
  }

  @Test
  void restoredDomainKeepsLaterErasuresForNewMembers() throws IOException {
    client.execute(CREATE_DOMAIN);
    Backup.run(cluster.store, backup, true);
    client.execute(ERASE_DOMAIN);
    Restore.run(backup, restored, cluster.store, false);

    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient session = copy.connect(0);
      session.execute("ALTER TABLE t SET (erase_domain = 'd')");
      assertThat(session.query("SELECT id FROM t ORDER BY 1")).isEqualTo("2, 3, 4");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1|" + JOIN_DOMAIN + "DROP TABLE t;" + ERASE_DOMAIN,
        CREATE_DOMAIN
            + "ERASE FROM DOMAIN d WHERE VALUE = 1|ALTER TABLE t SET (erase_domain = 'd'); DROP TABLE t;"
            + ERASE_DOMAIN,
        CREATE_DOMAIN
            + "|CREATE TABLE u (LIKE t) WITH (erase_key = 'customer', erase_domain = 'd'); DROP TABLE t; ALTER TABLE u RENAME TO t;"
            + ERASE_DOMAIN,
        JOIN_DOMAIN
            + "|DROP TABLE t;"
            + ERASE_DOMAIN
            + "BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP ERASE DOMAIN d; COMMIT"
      })
  void refusesUnprovenErasuresOfDomain(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    client.execute(parts[0].split(";"));
    Backup.run(cluster.store, backup, true);
    client.execute(parts[1].split(";"));

    assertRefusal();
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

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "OPTIMIZE t"})
  void deletesRowThatWasDeletedAfterItsAssignmentWasUndone(String statement) throws IOException {
    client.execute(
        "UPDATE t SET customer = 42 WHERE id > 2",
        "UPDATE t SET customer = id + 4 WHERE id > 2",
        "DELETE FROM t WHERE id = 3",
        ERASE,
        statement);
    assertRestoredIds(false, "2, 4");
  }

  /** The entry of the backup or the next one shows the format, unless it has been rewritten. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsKeyAssignmentsThatFirstReleaseMadeAfterNewerBackup(boolean isKnownAtBackup)
      throws IOException {
    long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
    if (isKnownAtBackup) {
      setFormatVersion(cluster.store, StoreAudit.getSlotName(cluster.store, sequence), 1);
      Backup.run(cluster.store, backup, true);
    }
    client.execute("UPDATE t SET customer = 42 WHERE id = 3", ERASE);
    String slotName = StoreAudit.getSlotName(cluster.store, sequence + 1);
    Stored.Entry.Builder entry =
        Envelope.ENTRY
            .unwrap(slotName, cluster.store.getExisting(slotName), Stored.Entry.parser())
            .toBuilder();
    Stored.Statement.Builder update = entry.getStatementsBuilder(0);
    List<Stored.Change> changes = new ArrayList<>(update.getChangesList());
    assertThat(changes.removeIf(Stored.Change::hasReassignEraseKey)).isTrue();
    update.clearChanges().addAllChanges(changes);
    cluster.store.put(slotName, List.of(ByteBuffer.wrap(Envelope.ENTRY.wrap(entry.build()))));
    if (!isKnownAtBackup) {
      setFormatVersion(cluster.store, slotName, 1);
    }

    assertRestoredIds(false, "2, 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "OPTIMIZE adopted", "ERASE FROM adopted WHERE id = 2"})
  void takesOriginalsOfEarlierReleasesBackupFromSource(String statement) throws IOException {
    client.execute(CREATE_ADOPTED);
    Path original = adoptFile("a.parquet");
    backUpWithoutOriginals();
    client.execute(statement);

    assertThat(Restore.run(backup, new MemoryObjectStore(), null, true).warnings())
        .singleElement()
        .asString()
        .contains("\"public.adopted\"");
    assertRestoredOriginal(original);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "OPTIMIZE adopted"})
  void takesOnlyOriginalsThatWereAdoptedBeforeBackup(String statement) throws IOException {
    client.execute(CREATE_ADOPTED);
    Path original = adoptFile("a.parquet");
    client.execute(statement);
    backUpWithoutOriginals();
    adoptFile("later.parquet");
    client.execute("OPTIMIZE adopted");

    assertRestoredOriginal(original);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "OPTIMIZE adopted"})
  void purgeWaitsForUnknownOriginalsUntilTheyAreForgotten(String statement) throws IOException {
    client.execute(CREATE_ADOPTED);
    Path original = adoptFile("a.parquet");
    client.execute(statement);
    backUpWithoutOriginals();
    String name = backup.list("backup/").getLast().name();
    Stored.Checkpoint.Builder checkpoint =
        Envelope.CHECKPOINT
            .unwrap(name, backup.getExisting(name), Stored.Checkpoint.parser())
            .toBuilder()
            .clearFileLedger();
    checkpoint.getTablesBuilderList().stream()
        .filter(table -> table.getDefinition().getName().equals("adopted"))
        .forEach(
            table ->
                table.addAdoptedLocations(
                    ValueCodec.encodeUuid(LocationAliases.computeDigest(original.toString()))));
    backup.put(name, List.of(ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()))));
    setFormatVersion(backup, name, 2);
    assertThat(Restore.run(backup, new MemoryObjectStore(), cluster.store, false).warnings())
        .isEmpty();

    assertThat(Restore.run(backup, restored, null, true).warnings()).hasSize(1);

    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient session = copy.connect(0);
      session.execute(
          "ERASE FROM adopted WHERE id = 1", "OPTIMIZE adopted PURGE", "VACUUM adopted");
      assertThat(session.query("SELECT state FROM system.erasures")).isEqualTo("residual");
      session.execute(
          "FORGET FILES '%s'"
              .formatted(session.query("SELECT location FROM system.residual_copies")));
      assertThat(session.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    }
  }

  private Path adoptFile(String name) throws IOException {
    Path original = directory.toRealPath().resolve(name);
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT unnest([1, 2, 3]) AS id) TO '" + original + "'");
    }
    client.execute("ALTER TABLE adopted ADD FILES '" + original + "' WITH (copied_files = 'add')");
    return original;
  }

  private void backUpWithoutOriginals() throws IOException {
    try (ExternalFiles files = new ExternalFiles(S3Options.DEFAULT)) {
      Backup.run(new AdoptingObjectStore(cluster.store, files), backup, true);
    }
    String name = backup.list("backup/").getLast().name();
    Stored.Checkpoint.Builder checkpoint =
        Envelope.CHECKPOINT
            .unwrap(name, backup.getExisting(name), Stored.Checkpoint.parser())
            .toBuilder()
            .clearResidualCopies();
    backup.put(name, List.of(ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()))));
    setFormatVersion(backup, name, 2);
  }

  private void assertRestoredOriginal(Path original) throws IOException {
    assertThat(Restore.run(backup, restored, cluster.store, false).warnings()).isEmpty();
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient copyClient = copy.connect(0);
      copyClient.execute(
          "ERASE FROM adopted WHERE id = 1", "OPTIMIZE adopted PURGE", "VACUUM adopted");
      assertThat(copyClient.query("SELECT DISTINCT state FROM system.erasures"))
          .isEqualTo("residual");
      assertThat(copyClient.query("SELECT location FROM system.residual_copies"))
          .isEqualTo(original.toString());
    }
  }

  private static void setFormatVersion(ObjectStore store, String name, int version)
      throws IOException {
    store.put(name, List.of(ByteBuffer.wrap(withFormatVersion(store.getExisting(name), version))));
  }

  static byte[] withFormatVersion(byte[] envelope, int version) {
    ByteBuffer bytes = ByteBuffer.wrap(envelope.clone());
    int checksumOffset = bytes.putInt(Integer.BYTES, version).limit() - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, checksumOffset);
    return bytes.putInt(checksumOffset, (int) checksum.getValue()).array();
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
    client.execute((REBUILD + ERASE).split(";"));
    client.execute(SqlClient.ignoreErasures("DROP TABLE t"));
    assertRefusal();
  }

  @Test
  void refusesSourceThatLostItsLastEntries() throws IOException {
    client.execute(ERASE);
    long keptSequence = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("ERASE FROM t WHERE customer = 7", "INSERT INTO t VALUES (6, 60)");
    cluster.close();
    for (ObjectStore.ObjectInfo slot :
        cluster.store.listAfter("log/", StoreAudit.getSlotName(cluster.store, keptSequence))) {
      cluster.store.delete(slot.name());
    }
    ObjectStore source = cluster.store;
    cluster = new InProcessCluster(directory.resolve("unused"));

    assertThatThrownBy(() -> Restore.run(backup, restored, source, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("has lost");
    Restore.run(backup, restored, source, true);
  }

  /** The objects have the names of a statement that began at the log's last version. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesUncommittedTombstonesForLostEraseOnlyIfTheyAreNew(boolean isNew) throws IOException {
    client.execute(ERASE, "CREATE TABLE o (id bigint) WITH (erase_key = 'id')");
    client.execute("ERASE FROM o WHERE id = 1");
    cluster.close();
    ObjectStore source = cluster.store;
    cluster = new InProcessCluster(directory.resolve("unused"));
    Snapshot last = StoreAudit.openLog(source).getLatest();
    TableState copied = findTombstones(last, isNew ? "o" : "t");
    byte[] content = source.getExisting(copied.getFiles().getFirst().file().objectName());
    long tableId = findTombstones(last, "t").getDefinition().id();
    for (Kind kind : List.of(Kind.PARQUET, Kind.INDEX, Kind.MAP)) {
      source.putIfAbsent(ObjectNames.create(tableId, last.getSequence(), kind), content);
    }

    if (isNew) {
      assertThatThrownBy(() -> Restore.run(backup, restored, source, false))
          .hasMessageContaining("has lost the ERASE");
    } else {
      assertThat(Restore.run(backup, restored, source, false).warnings()).isEmpty();
    }
  }

  private static TableState findTombstones(Snapshot snapshot, String tableName) {
    TableDefinition table = snapshot.findTable("public", tableName).getDefinition();
    return snapshot.findTable(TableKeys.listTombstoneSets(table).getFirst().describeTable().id());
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
