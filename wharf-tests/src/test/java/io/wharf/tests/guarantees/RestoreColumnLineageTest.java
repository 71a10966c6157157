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
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore tests the columns whose values have reached an erase key, whatever their names. The
 * erase key of {@code sales} has the name of an unrelated column of {@code orders}.
 */
class RestoreColumnLineageTest {
  private static final String ERASE = "ERASE FROM sales WHERE id = 42;";
  private static final String COPY = "INSERT INTO sales SELECT customer FROM orders;";
  private static final String MAKE_MODEL =
      "ALTER TABLE orders RENAME TO landing; CREATE TABLE orders_tmp AS TABLE landing; ALTER TABLE orders_tmp RENAME TO orders";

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
        CREATE TABLE orders (id bigint, customer bigint, code text);
        INSERT INTO orders VALUES (1, 42, '042'), (2, 7, '007');
        CREATE TABLE people AS SELECT generate_series(1, 50)::bigint AS person;
        CREATE TABLE sales (id bigint, spare bigint) WITH (erase_key = 'id')""");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  static List<String> listCopies() {
    return List.of(
        "|" + COPY,
        "|INSERT INTO sales SELECT coalesce(customer, -1) FROM orders",
        "|INSERT INTO sales SELECT max(customer) FROM orders GROUP BY id",
        "|INSERT INTO sales SELECT first_value(customer) OVER (PARTITION BY id) FROM orders",
        "|INSERT INTO sales SELECT (SELECT customer FROM orders WHERE id = 1)",
        "|INSERT INTO sales SELECT person FROM people LEFT JOIN orders ON person = customer",
        "|INSERT INTO sales SELECT person FROM people WHERE person IN (SELECT customer FROM orders)",
        "|INSERT INTO sales SELECT code::bigint FROM orders",
        "|INSERT INTO sales SELECT person FROM people JOIN orders ON abs(person) = abs(customer)",
        "|INSERT INTO sales SELECT person FROM people JOIN orders ON person IN (customer, id)",
        "|INSERT INTO sales SELECT person FROM people JOIN orders ON person BETWEEN customer AND customer",
        "|INSERT INTO sales SELECT person FROM people JOIN orders ON code LIKE concat('0', person)",
        "|INSERT INTO sales SELECT person FROM people WHERE person = ANY (ARRAY(SELECT customer FROM orders))",
        "|INSERT INTO sales SELECT 42, id FROM orders WHERE id = 1",
        "|CREATE TEMP TABLE staged AS SELECT 42 AS a FROM orders WHERE id = 1; INSERT INTO sales TABLE staged",
        "|INSERT INTO sales SELECT CASE code WHEN '042' THEN 42 END FROM orders",
        "|INSERT INTO sales SELECT unnest(array_agg(customer)) FROM orders",
        "|INSERT INTO sales WITH RECURSIVE r (a, b) AS (SELECT NULL::bigint, customer FROM orders UNION SELECT b, NULL FROM r) SELECT a FROM r",
        "|WITH moved AS (DELETE FROM orders WHERE id = 1 RETURNING customer) INSERT INTO sales TABLE moved",
        "|MERGE INTO sales USING orders ON false WHEN NOT MATCHED THEN INSERT VALUES (customer)",
        "|CREATE TEMP TABLE staged AS SELECT customer AS a, id AS b FROM orders; INSERT INTO sales TABLE staged",
        "|CREATE TEMP TABLE staged AS TABLE orders; UPDATE staged SET id = customer; INSERT INTO sales SELECT id FROM staged",
        "|INSERT INTO sales SELECT id FROM orders;" + COPY,
        "|INSERT INTO sales SELECT id FROM orders; UPDATE sales SET id = 42 WHERE id = 1",
        "|UPDATE orders SET id = customer; INSERT INTO sales SELECT id FROM orders",
        "|ALTER TABLE orders RENAME customer TO buyer; INSERT INTO sales SELECT buyer FROM orders",
        "|" + COPY + "ALTER TABLE sales RENAME id TO buyer",
        COPY
            + "ALTER TABLE orders RENAME customer TO buyer; ALTER TABLE sales RENAME id TO buyer|");
  }

  @ParameterizedTest
  @MethodSource("listCopies")
  void refusesDroppedTableWhoseValuesBecameErasedKey(String script) throws IOException {
    runAroundBackup(script + "; DROP TABLE orders;" + formatErasure(script));

    assertRefusal();
  }

  @ParameterizedTest
  @MethodSource("listCopies")
  void refusesTableThatWasRebuiltWithoutValuesThatBecameErasedKey(String script)
      throws IOException {
    runAroundBackup(
        script
            + ";"
            + formatRebuild("SELECT * FROM orders WHERE code = '007'")
            + formatErasure(script));

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(strings = {"42", "'42'"})
  void refusesDroppedTableThatClientMayHaveReloaded(String value) throws IOException {
    runAroundBackup(
        "ALTER TABLE orders DROP customer; ALTER TABLE orders ADD buyer %s; UPDATE orders SET buyer = %s|"
                .formatted(value.startsWith("'") ? "text" : "integer", value)
            + "INSERT INTO sales VALUES (42); DROP TABLE orders;"
            + ERASE);

    assertRefusal();
  }

  @Test
  void refusesMemberThatWasRebuiltWithOtherValuesUnderItsKey() throws IOException {
    runAroundBackup(
        "CREATE ERASE DOMAIN d AS bigint; ALTER TABLE orders SET (erase_key = 'id', erase_domain = 'd')|"
            + "BEGIN; CREATE TABLE staged WITH (erase_key = 'id', erase_domain = 'd') AS SELECT customer AS id FROM orders;"
            + "DROP TABLE orders; ALTER TABLE staged RENAME TO orders; COMMIT; ERASE FROM DOMAIN d WHERE VALUE = 42");

    assertRefusal();
  }

  /** The remaining order refers to 42 in another column. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.* FROM orders a LEFT JOIN orders b ON b.customer = a.id WHERE a.customer = 7",
        "SELECT greatest(id, customer) AS a, coalesce(id, customer) AS b FROM orders WHERE customer = 7",
        "SELECT id AS customer FROM orders WHERE customer = 7"
      })
  void refusesRebuildThatHasErasedKeyOnlyFromOtherColumn(String query) throws IOException {
    runAroundBackup(
        "UPDATE orders SET id = 42 WHERE id = 2|" + COPY + formatRebuild(query) + ERASE);

    assertRefusal();
  }

  @Test
  void refusesRebuildThatHasEachPartOfCompositeKey() throws IOException {
    runAroundBackup(
        "TRUNCATE orders; INSERT INTO orders VALUES (4, 2), (4, 3), (5, 2)|INSERT INTO sales SELECT id * 10 + customer FROM orders;"
            + formatRebuild("SELECT * FROM orders WHERE id + customer = 7")
            + ERASE);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsMemberThatWasRebuiltWithItsKey(boolean hasEarlierSwapOfColumns) throws IOException {
    String swap = "SELECT id AS customer, customer AS id FROM orders";
    runAroundBackup(
        formatRebuild(swap).repeat(hasEarlierSwapOfColumns ? 2 : 0)
            + "CREATE ERASE DOMAIN d AS bigint; ALTER TABLE orders SET (erase_key = 'customer', erase_domain = 'd')|"
            + formatRebuild("SELECT *, customer = id AS is_equal FROM orders")
            + "ERASE FROM DOMAIN d WHERE VALUE = 1");

    assertAcceptance();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders RENAME code TO label|",
        "|ALTER TABLE orders RENAME code TO label;"
      })
  void acceptsRebuiltMemberWhoseKeyTookFormerNameOfOtherColumn(String rename) throws IOException {
    runAroundBackup(
        "CREATE ERASE DOMAIN d AS bigint; ALTER TABLE orders SET (erase_key = 'customer', erase_domain = 'd');"
            + formatRebuild("TABLE orders")
            + rename
            + "ALTER TABLE orders RENAME customer TO code;"
            + formatRebuild("TABLE orders")
            + "ERASE FROM DOMAIN d WHERE VALUE = 1");

    assertAcceptance();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO sales SELECT person - 41, customer FROM orders, people WHERE person = 42",
        "INSERT INTO sales SELECT person - 41, customer FROM orders, people WHERE person = 42 AND customer <> orders.id",
        "INSERT INTO sales SELECT NULL, customer FROM orders; UPDATE sales SET id = 1 WHERE spare = 42"
      })
  void refusesRebuiltTableWhoseRowsGotTheirKeyElsewhere(String write) throws IOException {
    runAroundBackup(
        "|"
            + write
            + ";"
            + formatRebuild("SELECT * FROM orders WHERE id = 2")
            + "ERASE FROM sales WHERE id = 1");

    assertRefusal();
  }

  /** Order 1 is removed, and so is the unrelated customer 1. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY,
        "INSERT INTO sales SELECT customer, id FROM orders WHERE id NOT IN (SELECT spare FROM sales);"
      })
  void acceptsRebuiltTableWithUnrelatedColumnOfKeyName(String write) throws IOException {
    runAroundBackup(
        "|"
            + write
            + formatRebuild("SELECT * FROM orders WHERE id = 2")
            + "ERASE FROM sales WHERE id = 1");

    assertAcceptance();
  }

  @Test
  void acceptsDroppedTableWhoseCopiedColumnHasNoErasedKey() throws IOException {
    runAroundBackup("|" + COPY + "DROP TABLE orders; ERASE FROM sales WHERE id = 1");

    assertAcceptance();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|TABLE orders|" + COPY,
        "|TABLE orders|INSERT INTO sales SELECT code::bigint FROM orders;",
        "|SELECT id, customer AS buyer, code FROM orders|SELECT 1;",
        MAKE_MODEL
            + "|SELECT person AS buyer FROM people|INSERT INTO sales SELECT buyer FROM orders;"
      })
  void acceptsRebuiltTableThatStillHasTheValues(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    runAroundBackup(parts[0] + "|" + COPY + formatRebuild(parts[1]) + parts[2] + ERASE);

    assertAcceptance();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders RENAME TO purchases",
        "DROP TABLE orders; CREATE TABLE orders (id, customer, code) AS VALUES (1, 42, '042'), (2, 7, '007')"
      })
  void acceptsLoadBesideTableWhoseValuesAreStillLive(String statements) throws IOException {
    runAroundBackup(
        "|INSERT INTO sales VALUES (1);" + statements + "; ERASE FROM sales WHERE id = 1");

    assertAcceptance();
  }

  @Test
  void acceptsEraseKeyThatTookNameOfOtherColumn() throws IOException {
    runAroundBackup(
        "ALTER TABLE orders SET (erase_key = 'customer')|ALTER TABLE orders RENAME id TO number;"
            + "ALTER TABLE orders RENAME customer TO id; ERASE FROM orders WHERE id = 1");

    assertAcceptance();
  }

  /** Only the first key is a value of {@code orders}. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1042})
  void copyWithoutRecordedColumnsMayHaveFilledAnyColumn(int key) throws IOException {
    runAroundBackup(
        "|"
            + COPY
            + formatRebuild("SELECT * FROM orders WHERE id = 2")
            + "ERASE FROM sales WHERE id = "
            + key);
    String name = writeCheckpoint();
    Stored.Checkpoint.Builder checkpoint =
        Envelope.CHECKPOINT
            .unwrap(name, cluster.store.getExisting(name), Stored.Checkpoint.parser())
            .toBuilder();
    checkpoint.getLineageBuilder().clearEdges().clearUntracedSequence();
    cluster.store.put(name, List.of(ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()))));

    assertRefusal();
  }

  private static String formatErasure(String script) {
    return script.contains("sales RENAME") ? ERASE.replace("id", "buyer") : ERASE;
  }

  /** The statements of a dbt model. */
  private static String formatRebuild(String query) {
    return "BEGIN; CREATE TABLE orders_tmp AS %s; ALTER TABLE orders RENAME TO orders_old; ALTER TABLE orders_tmp RENAME TO orders; COMMIT; DROP TABLE orders_old;"
        .formatted(query);
  }

  /** The backup is made at the bar. The restore then reads the lineage from a checkpoint. */
  private void runAroundBackup(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    execute(parts[0]);
    Backup.run(cluster.store, backup, false);
    execute(parts[1]);
    writeCheckpoint();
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
        .hasMessageContaining("\"public.orders\"");
  }

  private void assertAcceptance() throws IOException {
    Restore.run(backup, restored, cluster.store, false);
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      assertThat(copy.connect(0).query("SELECT id, customer FROM orders ORDER BY 1"))
          .isEqualTo("1 42, 2 7");
    }
  }
}
