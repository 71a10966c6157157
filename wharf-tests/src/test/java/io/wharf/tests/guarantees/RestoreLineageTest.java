package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogStore;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore follows the recorded renames and copies of a table, whatever its name or columns. */
class RestoreLineageTest {
  private static final String ERASE_DOMAIN = "ERASE FROM DOMAIN d WHERE VALUE = 42;";
  private static final String ERASE_KEYED = "ERASE FROM keyed WHERE buyer = 42;";
  private static final String FILL_KEYED = "INSERT INTO keyed SELECT customer FROM raw;";
  private static final String MEMBERSHIP = "(erase_key = 'customer', erase_domain = 'd')";
  private static final String JOIN_RAW = "ALTER TABLE raw SET " + MEMBERSHIP;
  private static final String ADD_SELLER =
      "ALTER TABLE raw ADD seller bigint; ALTER TABLE raw SET (erase_key = 'seller', erase_domain = 'd')";
  private static final String CREATE_SALES =
      "CREATE TABLE sales WITH (erase_key = 'id') AS SELECT buyer AS id FROM other;";
  private static final String DERIVE_TOTALS =
      "CREATE TABLE totals WITH (erase_key = 'customer') AS TABLE raw;";
  private static final String SWAP_RAW =
      "BEGIN; CREATE TABLE raw_tmp AS TABLE raw; ALTER TABLE raw RENAME TO raw_old; ALTER TABLE raw_tmp RENAME TO raw; COMMIT; DROP TABLE raw_old;";
  private static final String SWAP_MEMBER =
      "BEGIN; CREATE TABLE member_tmp AS SELECT member.* FROM member JOIN raw USING (customer); ALTER TABLE member RENAME TO member_old; ALTER TABLE member_tmp RENAME TO member; COMMIT; DROP TABLE member_old;";

  private static final String SWAP_MEMBER_ALONE =
      "BEGIN; CREATE TABLE member_tmp AS TABLE member; ALTER TABLE member RENAME TO member_old; ALTER TABLE member_tmp RENAME TO member; COMMIT; DROP TABLE member_old;";

  @TempDir Path directory;
  private final ObjectStore backup = new MemoryObjectStore();
  private final ObjectStore restored = new MemoryObjectStore();
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void createTables() throws IOException {
    cluster = new InProcessCluster(directory.resolve("original"));
    client = cluster.connect(0);
    execute(
        """
        CREATE ERASE DOMAIN d AS bigint; ERASE FROM DOMAIN d WHERE VALUE = 9;
        CREATE TABLE raw (customer bigint); INSERT INTO raw VALUES (7), (42);
        CREATE TABLE keyed (buyer bigint) WITH (erase_key = 'buyer'); INSERT INTO keyed VALUES (1), (42);
        CREATE TABLE member (customer bigint) WITH (erase_key = 'customer', erase_domain = 'd');
        CREATE TABLE other AS SELECT 1::bigint AS buyer;
        INSERT INTO member VALUES (7), (42)""");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|" + FILL_KEYED + "DROP TABLE raw;" + ERASE_KEYED,
        FILL_KEYED + "|DROP TABLE raw;" + ERASE_KEYED,
        "|"
            + FILL_KEYED
            + "BEGIN; DROP TABLE raw; CREATE TABLE raw (customer bigint); COMMIT;"
            + ERASE_KEYED,
        "|INSERT INTO member TABLE raw; DROP TABLE raw; CREATE TABLE raw AS SELECT 1 AS id;"
            + ERASE_DOMAIN,
        "|CREATE TEMP TABLE t1 AS TABLE raw; INSERT INTO keyed TABLE t1; DROP TABLE raw;"
            + ERASE_KEYED,
        "|WITH moved AS (DELETE FROM raw RETURNING *) INSERT INTO keyed SELECT * FROM moved; DROP TABLE raw;"
            + ERASE_KEYED,
        "|MERGE INTO keyed USING raw ON false WHEN NOT MATCHED THEN INSERT VALUES (customer); DROP TABLE raw;"
            + ERASE_KEYED,
        "|CREATE TABLE loaded (id bigint) WITH (erase_key = 'id'); INSERT INTO loaded VALUES (42); DROP TABLE raw; ERASE FROM loaded WHERE id = 42",
        "|CREATE TABLE archive WITH (erase_key = 'customer') AS TABLE raw;"
            + SWAP_RAW
            + "ERASE FROM archive WHERE customer = 42"
      })
  void refusesTableWhoseRowsReachedErasedTable(String script) throws IOException {
    runAroundBackup(script);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|DROP TABLE raw;" + ERASE_KEYED + ERASE_DOMAIN,
        "|CREATE TABLE totals AS TABLE member; DROP TABLE raw;" + ERASE_KEYED + ERASE_DOMAIN,
        "|ALTER TABLE keyed RENAME TO sales; ERASE FROM sales WHERE buyer = 42; DROP TABLE raw;"
            + ERASE_DOMAIN,
        "|"
            + FILL_KEYED
            + SWAP_RAW
            + SWAP_MEMBER
            + ERASE_KEYED
            + ERASE_DOMAIN
            + SWAP_RAW
            + SWAP_MEMBER
      })
  void acceptsTableThatNoErasedTableContinues(String script) throws IOException {
    runAroundBackup(script);

    Restore.run(backup, restored, cluster.store, false);

    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient session = copy.connect(0);
      assertThat(session.query("TABLE raw ORDER BY 1")).isEqualTo("7, 42");
      assertThat(session.query("TABLE keyed")).isEqualTo("1");
      assertThat(session.query("TABLE member")).isEqualTo("7");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO raw VALUES (9)|ALTER TABLE raw SET " + MEMBERSHIP + ";" + SWAP_RAW,
        "|CREATE TABLE archive WITH " + MEMBERSHIP + " AS TABLE raw;" + SWAP_RAW + ERASE_DOMAIN,
        "|CREATE TABLE loaded (id bigint) WITH (erase_key = 'id'); INSERT INTO loaded VALUES (42); DROP TABLE raw;"
            + "INSERT INTO loaded SELECT buyer FROM keyed WHERE buyer = 1; ERASE FROM loaded WHERE id = 42",
        "|CREATE TEMP TABLE staged (id bigint); INSERT INTO staged VALUES (42); DROP TABLE raw;"
            + "CREATE TABLE loaded WITH (erase_key = 'id') AS TABLE staged; ERASE FROM loaded WHERE id = 42",
        "ALTER TABLE raw ADD seller bigint; ALTER TABLE raw SET "
            + MEMBERSHIP
            + "|BEGIN; CREATE TABLE rebuilt WITH (erase_key = 'seller', erase_domain = 'd') AS TABLE raw;"
            + "DROP TABLE raw; ALTER TABLE rebuilt RENAME TO raw; COMMIT;"
            + ERASE_DOMAIN,
        "ALTER TABLE raw SET "
            + MEMBERSHIP
            + "|UPDATE member SET customer = 42 WHERE customer = 7;"
            + "BEGIN; CREATE TABLE rebuilt AS TABLE member; DROP TABLE raw; ALTER TABLE rebuilt RENAME TO raw; COMMIT;"
            + ERASE_DOMAIN,
        "ALTER TABLE raw SET (erase_key = 'customer')|"
            + DERIVE_TOTALS
            + "ERASE FROM raw WHERE customer = 7; ERASE FROM totals WHERE customer = 42",
        "ALTER TABLE raw RENAME customer TO buyer|INSERT INTO keyed TABLE raw; DROP TABLE raw;"
            + "UPDATE keyed SET buyer = 1 WHERE buyer = 7; ERASE FROM keyed WHERE buyer = 1"
      })
  void refusesTableThatMayKeepErasedRows(String script) throws IOException {
    runAroundBackup(script);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO sales VALUES (42)",
        "INSERT INTO sales SELECT 42 FROM other WHERE buyer = 1",
        "INSERT INTO sales SELECT v.id FROM (VALUES (42)) v (id) JOIN other ON buyer = 1",
        "INSERT INTO sales SELECT buyer FROM other WHERE buyer = 1 UNION ALL SELECT 42",
        "MERGE INTO sales USING (VALUES (42)) v (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (v.id)",
        "BEGIN; INSERT INTO sales VALUES (42); INSERT INTO sales SELECT buyer FROM other WHERE buyer = 1; COMMIT",
        "CREATE TEMP TABLE staged AS SELECT buyer FROM other WHERE buyer = 1; INSERT INTO staged VALUES (42); INSERT INTO sales TABLE staged"
      })
  void refusesTableThatLaterLoadMayContinue(String load) throws IOException {
    runAroundBackup("|" + CREATE_SALES + load + "; DROP TABLE raw; ERASE FROM sales WHERE id = 42");

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE raw RENAME customer TO buyer|INSERT INTO keyed TABLE raw; DELETE FROM raw WHERE buyer = 42;"
            + SWAP_RAW
            + ERASE_KEYED,
        "|INSERT INTO member TABLE raw; BEGIN; DROP TABLE raw; CREATE TABLE raw AS SELECT 7 AS customer; COMMIT;"
            + ERASE_DOMAIN,
        "|INSERT INTO member TABLE raw; DELETE FROM raw WHERE customer = 42;"
            + SWAP_RAW
            + ERASE_DOMAIN
            + "DROP TABLE member",
        "|INSERT INTO member VALUES (42); DROP TABLE raw;" + ERASE_DOMAIN + "DROP TABLE member",
        "|CREATE TABLE sales WITH (erase_key = 'buyer') AS SELECT * FROM keyed JOIN (VALUES (42::bigint, 'Ann')) v (buyer, name) USING (buyer);"
            + "DROP TABLE raw; ERASE FROM sales WHERE buyer = 42"
      })
  void refusesTableWhoseErasedRowsWereArchivedOrReloaded(String script) throws IOException {
    runAroundBackup(script);

    assertRefusal();
  }

  @Test
  void acceptsDroppedTableBesideIncrementalModel() throws IOException {
    String increment =
        "INSERT INTO sales SELECT coalesce(buyer, -1) FROM other JOIN (VALUES (1)) v (id) ON buyer = v.id;";
    runAroundBackup(
        "|"
            + CREATE_SALES
            + increment
            + increment
            + "UPDATE sales SET id = id; DROP TABLE raw; ERASE FROM sales WHERE id = 42");

    Restore.run(backup, restored, cluster.store, false);

    assertRestoredRows("7, 42");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|INSERT INTO member VALUES (7), (42); DROP TABLE raw;" + ERASE_DOMAIN,
        "|CREATE TABLE archive AS SELECT raw.* FROM raw JOIN member USING (customer); DELETE FROM raw WHERE customer = 42;"
            + SWAP_RAW
            + ERASE_DOMAIN,
        "ALTER TABLE raw RENAME customer TO buyer|CREATE TABLE archive (LIKE member INCLUDING ALL); INSERT INTO archive TABLE raw;"
            + SWAP_RAW
            + ERASE_DOMAIN,
        ADD_SELLER
            + "|CREATE TABLE sales (customer bigint, seller bigint) WITH (erase_key = 'customer', erase_domain = 'd');"
            + "INSERT INTO sales VALUES (42); DROP TABLE raw;"
            + ERASE_DOMAIN,
        ADD_SELLER
            + "|BEGIN; CREATE TABLE rebuilt WITH "
            + MEMBERSHIP
            + " AS TABLE raw; DROP TABLE raw; ALTER TABLE rebuilt RENAME TO raw; COMMIT;"
            + ERASE_DOMAIN
            + "DROP TABLE raw"
      })
  void refusesTableThatClientOrDroppedMemberContinued(String script) throws IOException {
    runAroundBackup(script);

    assertRefusal();
  }

  /** The expected rows of {@code raw} follow the second bar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "|INSERT INTO member VALUES (8); DROP TABLE raw; ERASE FROM DOMAIN d WHERE VALUE = 8|7, 42",
        "|INSERT INTO member VALUES (8); DROP TABLE raw; ERASE FROM DOMAIN d WHERE VALUE = 8; DROP TABLE member|7, 42",
        "|INSERT INTO member TABLE raw; DELETE FROM raw WHERE customer = 7;"
            + SWAP_RAW
            + ERASE_DOMAIN
            + "|7, 42",
        "ALTER TABLE raw ADD name text|INSERT INTO member VALUES (8);"
            + SWAP_MEMBER_ALONE
            + "DROP TABLE raw; ERASE FROM DOMAIN d WHERE VALUE = 8;"
            + SWAP_MEMBER_ALONE
            + "|7 null, 42 null",
        "ALTER TABLE raw RENAME customer TO buyer|MERGE INTO keyed USING raw ON false WHEN NOT MATCHED THEN INSERT VALUES (raw.buyer);"
            + "DROP TABLE raw; ERASE FROM keyed WHERE buyer = 1|7, 42",
        "|INSERT INTO member TABLE raw; DROP TABLE raw; ERASE FROM DOMAIN d WHERE VALUE = 1|7, 42"
      })
  void needsConsentForLostValuesBesideErasedLoadTarget(String script) throws IOException {
    runAroundBackup(script);

    assertThatThrownBy(() -> Restore.run(backup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageMatching(".*public.raw.* has lost values of column .*\\nRestore a newer.*");
    Restore.run(backup, restored, cluster.store, true);

    assertRestoredRows(script.substring(script.lastIndexOf('|') + 1));
  }

  /** The expected rows of {@code raw} follow the second bar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        JOIN_RAW + "|INSERT INTO member VALUES (8); DROP TABLE raw;" + ERASE_DOMAIN + "|7",
        JOIN_RAW
            + "|ALTER TABLE raw RENAME customer TO client;"
            + SWAP_RAW
            + SWAP_RAW
            + ERASE_DOMAIN
            + "|7"
      })
  void acceptsTableBesideLoadsAndRenamedKeys(String script) throws IOException {
    runAroundBackup(script);

    Restore.run(backup, restored, cluster.store, false);

    assertRestoredRows(script.substring(script.lastIndexOf('|') + 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TABLE member", "SELECT member.customer FROM member, raw WHERE product = 7"})
  void acceptsRebuiltSourceOfNewModelThatCopiesMemberKeys(String query) throws IOException {
    String swapModel =
        "BEGIN; CREATE TABLE model_tmp AS %s; ALTER TABLE model RENAME TO model_old; ALTER TABLE model_tmp RENAME TO model; COMMIT; DROP TABLE model_old;"
            .formatted(query);
    runAroundBackup(
        "ALTER TABLE raw RENAME customer TO product|CREATE TABLE model AS %s;".formatted(query)
            + (SWAP_RAW
                    + SWAP_MEMBER.replace("USING (customer)", "ON product = 7")
                    + swapModel
                    + ERASE_DOMAIN)
                .repeat(2));

    Restore.run(backup, restored, cluster.store, false);

    assertRestoredRows("7, 42");
  }

  @Test
  void checkpointWithoutAllLoadsProvesNoAbsenceOfLoads() throws IOException {
    runAroundBackup("|" + CREATE_SALES + "DROP TABLE raw; ERASE FROM sales WHERE id = 42");
    Restore.run(backup, new MemoryObjectStore(), cluster.store, false);

    editCheckpoint(checkpoint -> checkpoint.getLineageBuilder().clearHasAllLoads());

    assertRefusal();
  }

  private void assertRestoredRows(String expectedRows) throws IOException {
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      assertThat(copy.connect(0).query("TABLE raw ORDER BY 1")).isEqualTo(expectedRows);
    }
  }

  /** The expected rows of {@code raw} follow the second bar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE merged (buyer bigint) WITH (erase_key = 'buyer')|MERGE INTO merged USING raw ON false WHEN NOT MATCHED THEN INSERT VALUES (customer);"
            + "DROP TABLE raw; ERASE FROM merged WHERE buyer = 1|7, 42",
        "CREATE TABLE merged (LIKE member INCLUDING ALL)|INSERT INTO merged TABLE raw; DROP TABLE raw; ERASE FROM DOMAIN d WHERE VALUE = 1|7, 42",
        "ALTER TABLE raw SET (erase_key = 'customer')|"
            + DERIVE_TOTALS
            + "ERASE FROM raw WHERE customer = 42; ERASE FROM totals WHERE customer = 42|7"
      })
  void acceptsTableThatKeepsNoErasedKeyOfItsCopy(String script) throws IOException {
    runAroundBackup(script);

    Restore.run(backup, restored, cluster.store, false);

    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      assertThat(copy.connect(0).query("TABLE raw ORDER BY 1"))
          .isEqualTo(script.substring(script.lastIndexOf('|') + 1));
    }
  }

  @Test
  void withoutLineageRefusesDroppedTableOnlyAfterLaterErasure() throws IOException {
    runAroundBackup(ERASE_KEYED + "|" + FILL_KEYED + SWAP_MEMBER + "DROP TABLE raw");
    removeLineage();
    Restore.run(backup, new MemoryObjectStore(), cluster.store, false);

    execute("ERASE FROM keyed WHERE buyer = 7");
    removeLineage();

    assertRefusal();
  }

  @Test
  void logsRecurringCopyOnce() throws IOException {
    long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
    execute(FILL_KEYED + FILL_KEYED + FILL_KEYED);

    CommitLog log = StoreAudit.openLog(cluster.store);
    long copyCount = 0;
    while (++sequence <= log.getLatest().getSequence()) {
      copyCount +=
          log.readChanges(sequence).changes().stream()
              .filter(Change.CopyRows.class::isInstance)
              .count();
    }
    assertThat(copyCount).isEqualTo(1);
  }

  /** The backup is made at the bar. The restore then reads the lineage from a checkpoint. */
  private void runAroundBackup(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    execute(parts[0]);
    Backup.run(cluster.store, backup, false);
    execute(parts[1]);
    writeCheckpoint();
  }

  private void removeLineage() throws IOException {
    editCheckpoint(Stored.Checkpoint.Builder::clearLineage);
  }

  private void editCheckpoint(Consumer<Stored.Checkpoint.Builder> edit) throws IOException {
    String name = writeCheckpoint();
    Stored.Checkpoint.Builder checkpoint =
        Envelope.CHECKPOINT
            .unwrap(name, cluster.store.getExisting(name), Stored.Checkpoint.parser())
            .toBuilder();
    edit.accept(checkpoint);
    cluster.store.put(name, List.of(ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()))));
  }

  private String writeCheckpoint() throws IOException {
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    return LogStore.CHECKPOINT_PREFIX + LogStore.pad(log.getLatest().getSequence());
  }

  private void execute(String script) {
    client.execute(script.strip().split(";"));
  }

  private void assertRefusal() {
    assertThatThrownBy(() -> Restore.run(backup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("\"public.raw\"");
  }
}
