package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore refuses rows that the source has lost, if an erasure elsewhere may concern them. */
class RestoreLostRowsTest {
  private static final String LOAD = "INSERT INTO sales VALUES (1042);";
  private static final String ERASE = "ERASE FROM sales WHERE buyer = 1042;";
  private static final String JOIN =
      "INSERT INTO sales SELECT payer FROM orders JOIN payments ON order_id = id;";
  private static final String MOVE =
      "WITH moved AS (DELETE FROM orders WHERE id = 1 RETURNING customer) INSERT INTO sales TABLE moved;";
  private static final String COPY_AND_DROP =
      "INSERT INTO sales SELECT customer FROM orders; DROP TABLE orders;";
  private static final String ERASE_AFTER_SWAP =
      "BEGIN; ALTER TABLE live RENAME TO orders; ALTER TABLE staged RENAME TO live; COMMIT; ALTER TABLE live SET (erase_key = 'customer')|"
          + "DROP TABLE orders; ERASE FROM live WHERE customer = 42";
  private static final String FILL_FROM_LANDING =
      "CREATE TABLE landing AS TABLE orders; DROP TABLE orders; CREATE TABLE staged AS TABLE payments; ALTER TABLE staged RENAME TO orders; INSERT INTO orders TABLE landing";
  private static final String RENAME_TO_ORDERS =
      "ALTER TABLE orders RENAME TO loaded; ALTER TABLE loaded RENAME TO orders;";
  private static final String REBUILD_THROUGH_STAGING =
      "INSERT INTO staging SELECT * FROM orders WHERE customer <> 42; BEGIN; DROP TABLE orders; CREATE TABLE orders AS TABLE staging; COMMIT;";
  private static final String SWAP =
      "DROP TABLE orders; ALTER TABLE staged RENAME TO orders; COMMIT;";
  private static final String REBUILD =
      "BEGIN; CREATE TABLE staged AS SELECT * FROM orders WHERE id = 2;" + SWAP;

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
        CREATE TABLE orders (id bigint, customer bigint); INSERT INTO orders VALUES (1, 42), (2, 7);
        CREATE TABLE payments (order_id bigint, payer bigint); INSERT INTO payments VALUES (1, 1042);
        CREATE TABLE sales (buyer bigint) WITH (erase_key = 'buyer')""");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|" + LOAD + "DROP TABLE orders;" + ERASE,
        "|" + LOAD + REBUILD + ERASE,
        RENAME_TO_ORDERS
            + "|"
            + LOAD
            + "BEGIN; CREATE TABLE orders__dbt_tmp AS SELECT * FROM orders WHERE id = 2; DROP TABLE orders; ALTER TABLE orders__dbt_tmp RENAME TO orders; COMMIT;"
            + ERASE,
        RENAME_TO_ORDERS
            + "|"
            + LOAD
            + "BEGIN; CREATE TABLE staged (LIKE orders); INSERT INTO staged VALUES (2, 7);"
            + SWAP
            + ERASE,
        "|" + JOIN + REBUILD + ERASE,
        "|INSERT INTO sales SELECT customer FROM orders WHERE id = 2;" + JOIN + REBUILD + ERASE,
        "ALTER TABLE orders SET (erase_key = 'customer')|" + LOAD + "DROP TABLE orders;" + ERASE,
        "|" + LOAD + "BEGIN; CREATE TABLE staged AS SELECT id FROM orders;" + SWAP + ERASE,
        "|" + LOAD + "BEGIN; CREATE TABLE staged AS TABLE payments;" + SWAP + ERASE,
        "DROP TABLE orders; CREATE TABLE orders AS SELECT order_id AS id FROM payments|"
            + LOAD
            + REBUILD
            + ERASE,
        "ALTER TABLE sales RENAME TO other|CREATE TABLE sales (LIKE other INCLUDING ALL);"
            + LOAD
            + REBUILD
            + ERASE
            + "SET wharf.ignore_erasures = on; DROP TABLE sales",
        "|INSERT INTO sales SELECT payer FROM orders JOIN payments ON order_id = id WHERE payer <> customer; DROP TABLE orders;"
            + ERASE,
        "|UPDATE orders SET customer = payer FROM payments WHERE order_id = id;"
            + COPY_AND_DROP
            + ERASE,
        "|UPDATE orders SET customer = 1042 WHERE id = 1;" + COPY_AND_DROP + ERASE,
        "|UPDATE orders SET customer = CASE id WHEN 1 THEN 1042 ELSE customer END;"
            + COPY_AND_DROP
            + ERASE,
        "ALTER TABLE orders RENAME TO landing; CREATE TABLE staged AS SELECT id, customer + 1000 AS buyer FROM landing; ALTER TABLE staged RENAME TO orders|"
            + "INSERT INTO sales SELECT payer FROM orders JOIN payments ON order_id = id WHERE payer <> id;"
            + "BEGIN; CREATE TABLE staged AS SELECT id, customer + 1000 AS buyer FROM landing WHERE id = 2;"
            + SWAP
            + ERASE,
        "INSERT INTO sales SELECT customer FROM orders; ALTER TABLE sales RENAME TO archive|DROP TABLE orders; ERASE FROM archive WHERE buyer = 42",
        "ALTER TABLE orders RENAME TO live; CREATE TABLE staged AS TABLE live;" + ERASE_AFTER_SWAP,
        "ALTER TABLE orders RENAME TO landing; CREATE TABLE staged AS TABLE landing; ALTER TABLE staged RENAME TO live; CREATE TABLE staged AS TABLE landing;"
            + ERASE_AFTER_SWAP,
        FILL_FROM_LANDING
            + "|"
            + LOAD
            + "DROP TABLE orders; CREATE TABLE orders (id bigint);"
            + ERASE,
        RENAME_TO_ORDERS
            + "CREATE TABLE staging (LIKE orders)|"
            + LOAD
            + REBUILD_THROUGH_STAGING
            + ERASE,
        RENAME_TO_ORDERS
            + "CREATE TABLE staging AS TABLE orders|DROP TABLE staging; CREATE TABLE staging (LIKE orders);"
            + LOAD
            + REBUILD_THROUGH_STAGING
            + ERASE,
        "ALTER TABLE orders RENAME TO landing; CREATE TABLE live AS TABLE landing; ALTER TABLE live RENAME TO orders; CREATE TABLE live (id bigint)|"
            + LOAD
            + "DROP TABLE orders;"
            + ERASE,
        "INSERT INTO payments SELECT id, customer FROM orders WHERE id = 2|"
            + JOIN
            + "DROP TABLE orders;"
            + ERASE,
        "|INSERT INTO sales SELECT customer FROM orders; ALTER TABLE orders DROP customer; ERASE FROM sales WHERE buyer = 42",
        "|INSERT INTO sales SELECT customer + 1 FROM orders;"
            + MOVE
            + "ERASE FROM sales WHERE buyer = 42",
        "ALTER TABLE sales RENAME TO other|CREATE TABLE sales (LIKE other INCLUDING ALL);"
            + MOVE
            + "ERASE FROM sales WHERE buyer = 42; SET wharf.ignore_erasures = on; DROP TABLE sales",
        "INSERT INTO sales SELECT customer FROM orders; ALTER TABLE sales RENAME TO archive|DELETE FROM orders; ERASE FROM archive WHERE buyer = 42",
        "ALTER TABLE orders RENAME TO live; INSERT INTO sales SELECT customer FROM live; ALTER TABLE live RENAME TO orders|TRUNCATE orders; ERASE FROM sales WHERE buyer = 42",
        "|" + MOVE + "ERASE FROM sales WHERE buyer = 42",
        "ALTER TABLE orders SET (erase_key = 'customer')|"
            + MOVE
            + "ERASE FROM sales WHERE buyer = 42",
        "|INSERT INTO sales SELECT customer FROM orders; TRUNCATE orders; ERASE FROM sales WHERE buyer = 42"
      })
  void refusesRowsThatMayHaveReachedErasedTable(String script) throws IOException {
    runAroundBackup(script);

    assertThatThrownBy(() -> Restore.run(backup, restored, cluster.store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("table \"public.orders\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|" + LOAD + "DROP TABLE orders",
        LOAD + "|DROP TABLE orders;" + ERASE,
        "CREATE ERASE DOMAIN d AS bigint; ERASE FROM sales WHERE buyer = 99; ALTER TABLE sales SET (erase_domain = 'd');"
            + "ALTER TABLE orders SET (erase_key = 'customer', erase_domain = 'd')|"
            + LOAD
            + "DROP TABLE orders; ERASE FROM DOMAIN d WHERE VALUE = 1042",
        "|" + LOAD + "DELETE FROM orders;" + ERASE,
        "|" + MOVE + LOAD + ERASE,
        "|INSERT INTO sales SELECT customer FROM orders; DELETE FROM orders WHERE id = 2; ERASE FROM sales WHERE buyer = 42",
        "ALTER TABLE orders ADD loaded date DEFAULT '2026-01-01'|"
            + LOAD
            + "BEGIN; CREATE TABLE staged AS SELECT id AS number, customer, loaded + 1 AS loaded FROM orders;"
            + SWAP
            + ERASE,
        "CREATE MATERIALIZED VIEW report AS SELECT id FROM orders ORDER BY id LIMIT 1|"
            + LOAD
            + "DROP MATERIALIZED VIEW report;"
            + ERASE
      })
  void acceptsRowsThatAreLiveOrUnrelated(String script) throws IOException {
    runAroundBackup(script);

    assertThat(Restore.run(backup, restored, cluster.store, false).warnings()).isEmpty();

    assertThat(queryRestored("SELECT id, customer FROM orders ORDER BY 1")).isEqualTo("1 42, 2 7");
  }

  /** Each run changes every model. The backup has the version that the first run has set aside. */
  @Test
  void acceptsAndReportsModelsBesideLoadsAndErasures() throws IOException {
    String total =
        "SELECT sum(id) AS total, label FROM orders, (VALUES ('a')) v (label) GROUP BY 2";
    String increment =
        "CREATE TEMP TABLE recent_tmp AS SELECT id FROM orders WHERE id > (SELECT max(id) FROM recent);"
            + "INSERT INTO recent TABLE recent_tmp; DROP TABLE recent_tmp;";
    runAroundBackup(
        "CREATE TABLE totals_tmp AS %s; ALTER TABLE totals_tmp RENAME TO totals;".formatted(total)
            + "INSERT INTO totals VALUES (0, 'b'); CREATE TABLE recent AS SELECT id FROM orders;"
            + increment
            + formatSwap("totals", total)
            + "|DROP TABLE totals_old;");
    for (int run = 3; run < 6; run++) {
      execute(
          "INSERT INTO orders VALUES (%1$d, %1$d); INSERT INTO sales VALUES (%1$d);".formatted(run)
              + formatSwap("totals", total)
              + formatSwap("recent", "SELECT max(id) AS id FROM orders")
              + "DROP TABLE totals_old, recent_old;"
              + increment
              + "INSERT INTO sales SELECT payer FROM payments, totals; ERASE FROM sales WHERE buyer = "
              + run);
    }

    List<String> warnings = Restore.run(backup, restored, cluster.store, false).warnings();

    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("\"public.recent\", \"public.totals\", \"public.totals_old\".");
    assertThat(queryRestored("SELECT total, count(*) FROM totals, recent GROUP BY 1"))
        .isEqualTo("3 2");
  }

  @Test
  void acceptsAndReportsModelThatWasWrittenBackAndRefreshedView() throws IOException {
    String query = "SELECT sum(customer) AS total FROM orders";
    runAroundBackup(
        "CREATE TABLE totals AS %s; UPDATE orders SET id = total FROM totals;".formatted(query)
            + "CREATE MATERIALIZED VIEW report AS SELECT customer FROM orders ORDER BY 1 LIMIT 1|"
            + "INSERT INTO orders VALUES (3, 3); REFRESH MATERIALIZED VIEW report;"
            + formatSwap("totals", query)
            + "DROP TABLE totals_old;"
            + LOAD
            + ERASE);

    assertThat(Restore.run(backup, restored, cluster.store, false).warnings())
        .singleElement()
        .asString()
        .contains("\"public.report\", \"public.totals\".");
  }

  @Test
  void acceptsAndReportsDbtModelThatReadsNoTable() throws IOException {
    String build =
        "CREATE TABLE calendar__dbt_tmp AS SELECT generate_series(%d, 3) AS date_key;"
            + "DROP TABLE IF EXISTS calendar; ALTER TABLE calendar__dbt_tmp RENAME TO calendar;";
    runAroundBackup(build.formatted(1) + "|" + LOAD + build.formatted(2) + ERASE);

    assertThat(Restore.run(backup, restored, cluster.store, false).warnings())
        .singleElement()
        .asString()
        .contains("\"public.calendar\".");
  }

  private static String formatSwap(String name, String query) {
    return "BEGIN; CREATE TABLE %1$s_tmp AS %2$s; ALTER TABLE %1$s RENAME TO %1$s_old; ALTER TABLE %1$s_tmp RENAME TO %1$s; COMMIT;"
        .formatted(name, query);
  }

  /** The backup is made at the bar. */
  private void runAroundBackup(String script) throws IOException {
    String[] parts = script.split("\\|", -1);
    execute(parts[0]);
    Backup.run(cluster.store, backup, false);
    execute(parts[1]);
  }

  private void execute(String script) {
    client.execute(script.strip().split(";"));
  }

  private String queryRestored(String query) throws IOException {
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      return copy.connect(0).query(query);
    }
  }
}
