package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Past versions, RESTORE and REVERT give the right rows or refuse after changes of columns. */
class ReplacedColumnTest extends InProcessClusterTest {
  private static final String UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";

  @ParameterizedTest
  @ValueSource(strings = {"OPTIMIZE t FULL", "UPDATE t SET id = id; ALTER TABLE t DROP legacy"})
  void keepsRowWhoseFormerNumberIsErasedKeyOfAnotherCustomer(String statements) {
    first.execute(
        "CREATE TABLE t (id integer, customer bigint, account bigint)",
        "INSERT INTO t VALUES (1, 42, 7), (2, 43, 42)",
        "INSERT INTO t VALUES (3, 44, 8)");
    long start = getVersion();
    execute(
        "ALTER TABLE t RENAME customer TO legacy; ALTER TABLE t RENAME account TO customer; ALTER TABLE t SET (erase_key = 'customer'); ERASE FROM t WHERE customer = 42");
    execute(statements);

    assertThat(second.query(selectIds(start))).isEqualTo("1, 3");
    assertThat(second.query(selectChanges(start))).isEmpty();
    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);
    assertDurableResult("SELECT id, customer FROM t ORDER BY id", "1 7, 3 8");
  }

  @ParameterizedTest
  @CsvSource({
    "integer, 42, 43, text, 42",
    "'numeric(12, 2)', 42, 43, bigint, 42",
    "text, 042, 43, integer, 42",
    "text, A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11, B0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11, uuid," + UUID
  })
  void hidesErasedKeyOfRetypedAndRenamedColumn(
      String oldType, String oldKey, String otherKey, String newType, String erasedKey) {
    first.execute(
        "CREATE TABLE t (id integer, code %s)".formatted(oldType),
        "INSERT INTO t VALUES (1, '%s'), (2, '%s'), (3, NULL)".formatted(oldKey, otherKey));
    long start = getVersion();
    execute("ALTER TABLE t RENAME code TO customer; DELETE FROM t WHERE id <> 2");
    replaceColumn("customer", newType, "customer::" + newType);
    first.execute(
        "ALTER TABLE t SET (erase_key = 'customer')",
        "ERASE FROM t WHERE customer = '%s'".formatted(erasedKey),
        "ALTER TABLE t RENAME customer TO buyer");

    assertThat(second.query(selectIds(start))).isEqualTo("2, 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD code text; UPDATE t SET code = 'C' || customer; ALTER TABLE t DROP customer; ALTER TABLE t RENAME code TO customer; ALTER TABLE t RENAME customer TO code",
        "ALTER TABLE t ADD code text; UPDATE t SET code = 'C' || customer; ALTER TABLE t DROP customer",
        "ALTER TABLE t ADD code text DEFAULT ''; UPDATE t SET code = 'C' || customer"
      })
  void refusesVersionWithRowThatNeverHadKey(String statements) {
    long start = createTableWithCustomers();
    first.execute("DELETE FROM t WHERE id = 1");
    long deleted = getVersion();
    execute(statements);
    first.execute("ALTER TABLE t SET (erase_key = 'code')");
    assertThat(second.query(selectIds(start))).isEqualTo("1, 2");

    first.execute("ERASE FROM t WHERE code = 'C42'");

    assertThat(second.tryExecute(selectIds(start))).isEqualTo("72000");
    assertThat(second.tryExecute(selectChanges(start))).isEqualTo("72000");
    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + start)).isEqualTo("72000");
    assertThat(first.tryExecute(formatReinsertion(deleted))).isEqualTo("72000");
    assertDurableResult("SELECT id FROM t", "2");
  }

  @Test
  void refusesToDeleteLiveRowWhoseReplacedNumberIsErased() {
    long start = createTableWithCustomers();
    replaceColumn("customer", "bigint", "customer - 1");
    execute("ALTER TABLE t SET (erase_key = 'customer'); ERASE FROM t WHERE customer = 42");

    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + start)).isEqualTo("72000");
    assertDurableResult("SELECT id, customer FROM t", "1 41");
  }

  @Test
  void restoreConvertsColumnThatWasReplacedAndRenamed() {
    createTableWithCustomers();
    first.execute("UPDATE t SET price = NULL WHERE id = 2");
    long start = getVersion();
    first.execute("DELETE FROM t WHERE id = 1");
    replaceColumn("customer", "bigint", "customer");
    replaceColumn("price", "bigint", "price");
    first.execute("ALTER TABLE t RENAME price TO amount");
    replaceColumn("amount", "text", "amount");

    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);

    assertDurableResult("SELECT id, customer, amount FROM t ORDER BY id", "1 42 10, 2 43 null");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertStoresNoNullForReplacedColumn(boolean addsColumnFirst) {
    createTableWithCustomers();
    String addition = "ALTER TABLE t ADD wide bigint";
    first.execute(addsColumnFirst ? addition : "SELECT 1", "DELETE FROM t WHERE id = 1");
    long deleted = getVersion();
    first.execute(addsColumnFirst ? "SELECT 1" : addition);
    execute(
        "UPDATE t SET wide = price; ALTER TABLE t DROP price; ALTER TABLE t RENAME wide TO price");

    assertThat(first.tryExecute(formatReinsertion(deleted))).isEqualTo("55000");
    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + (deleted - 1)))
        .isEqualTo(addsColumnFirst ? "55000" : SqlClient.SUCCESS);
    assertDurableResult(
        "SELECT id, price FROM t ORDER BY id", addsColumnFirst ? "2 20" : "1 10, 2 20");
  }

  @ParameterizedTest
  @CsvSource({
    "NULL, NULL, SELECT 1",
    "NULL, 5, SELECT 1",
    "5, NULL, SELECT 1",
    "5, 5, ALTER TABLE t ADD serial integer; ALTER TABLE t SET (unique_key = 'serial')"
  })
  void revertTakesNoNullKeyAsProof(String oldKey, String newKey, String statements) {
    first.execute(
        "CREATE TABLE t (id integer, customer integer) WITH (unique_key = 'id')",
        "INSERT INTO t VALUES (%s, 42), (2, 43)".formatted(oldKey));
    execute(
        "BEGIN; DELETE FROM t WHERE customer = 42; INSERT INTO t VALUES (%s, 42); COMMIT"
            .formatted(newKey));
    long replaced = getVersion();
    execute("DELETE FROM t WHERE customer = 42; " + statements);

    assertThat(first.tryExecute(formatReinsertion(replaced))).isEqualTo("55000");
    assertThat(first.query("SELECT customer FROM t")).isEqualTo("43");
    first.execute(formatReinsertion(replaced).replace("reinsert", "reinsert_all"));
    assertDurableResult("SELECT customer FROM t ORDER BY 1", "42, 43");
  }

  @Test
  void revertRecordsChangedKeyBeforeFirstErase() {
    createTableWithCustomers();
    execute("ALTER TABLE t SET (erase_key = 'customer'); UPDATE t SET customer = 7 WHERE id = 1");
    long mistake = getVersion();
    first.execute("REVERT TABLE t VERSION %d WITH (erase_keys = 'restore')".formatted(mistake));

    execute("DELETE FROM t WHERE id = 1; ERASE FROM t WHERE customer = 42");

    assertThat(second.query(selectIds(mistake))).isEqualTo("2");
  }

  @Test
  void restoreBeforeEraseKeyKeepsEarlierChangesOfKeyKnown() {
    long start = createTableWithCustomers();
    execute("UPDATE t SET customer = 7 WHERE id = 1; RESTORE TABLE t TO VERSION AS OF " + start);

    execute(
        "DELETE FROM t WHERE id = 1; ALTER TABLE t SET (erase_key = 'customer'); ERASE FROM t WHERE customer = 7");

    assertThat(second.query(selectIds(start))).isEqualTo("2");
  }

  @Test
  void refusesRowOfVersionWithinFirstOfTwoReplacements() {
    createTableWithCustomers();
    execute("ALTER TABLE t ADD wide bigint; DELETE FROM t WHERE id = 1");
    long deleted = getVersion();
    execute(
        "UPDATE t SET wide = customer; ALTER TABLE t DROP customer; ALTER TABLE t RENAME wide TO customer");
    replaceColumn("customer", "text", "customer");

    assertThat(first.tryExecute(formatReinsertion(deleted))).isEqualTo("55000");
    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + (deleted - 1)))
        .isEqualTo("55000");
    execute("ALTER TABLE t SET (erase_key = 'customer'); ERASE FROM t WHERE customer = '42'");
    assertThat(second.tryExecute(selectIds(deleted - 1))).isEqualTo("72000");
  }

  @Test
  void restoresRenamedTableAfterEraseUnderItsFormerName() {
    long start = createTableWithCustomers();
    first.execute("DELETE FROM t WHERE id = 1");
    long deleted = getVersion();
    execute(
        "ALTER TABLE t RENAME TO u; CREATE TABLE t (id integer) WITH (erase_key = 'id'); ERASE FROM t WHERE id = 1");

    assertThat(first.execute(formatReinsertion(deleted).replace(" t ", " u "))).isEqualTo(1);
    first.execute("TRUNCATE u", "RESTORE TABLE u TO VERSION AS OF " + start);

    assertThat(second.query("SELECT id FROM u ORDER BY id")).isEqualTo("1, 2");
    assertThat(second.tryExecute(selectIds(start))).isEqualTo("72000");
  }

  private long createTableWithCustomers() {
    first.execute(
        "CREATE TABLE t (id integer, customer integer, price integer) WITH (auto_compaction = false)",
        "INSERT INTO t VALUES (1, 42, 10), (2, 43, 20)");
    return getVersion();
  }

  private void replaceColumn(String name, String type, String expression) {
    first.execute(
        "ALTER TABLE t ADD replacement " + type,
        "UPDATE t SET replacement = " + expression,
        "ALTER TABLE t DROP " + name,
        "ALTER TABLE t RENAME replacement TO " + name);
  }

  private void execute(String statements) {
    first.execute(statements.split("; "));
  }

  private long getVersion() {
    return first.queryLong("SELECT max(sequence) FROM system.commits");
  }

  private static String selectIds(long version) {
    return "SELECT id FROM t FOR VERSION AS OF %d ORDER BY id".formatted(version);
  }

  private String selectChanges(long version) {
    return "SELECT id FROM table_changes('t', %d, %d)".formatted(version, getVersion());
  }

  private static String formatReinsertion(long version) {
    return "REVERT TABLE t VERSION %d WITH (deleted_rows = 'reinsert')".formatted(version);
  }
}
