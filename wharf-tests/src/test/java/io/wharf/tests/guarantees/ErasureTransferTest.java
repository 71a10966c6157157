package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No drop or rebuild of an erased table brings its customer back under its name. */
class ErasureTransferTest extends InProcessClusterTest {
  private static final String SWAP = "ALTER TABLE t RENAME TO old; ALTER TABLE s RENAME TO t";
  private static final String QUERY = "SELECT id FROM t";

  @BeforeEach
  void eraseCustomer() {
    first.execute(
        "CREATE TABLE raw AS SELECT generate_series(42, 43) AS id",
        "CREATE TABLE t WITH (erase_key = 'id') AS TABLE raw",
        "ERASE FROM t WHERE id = 42");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS TABLE raw; " + SWAP + "|DROP TABLE old",
        "CREATE TABLE s WITH (erase_key = 'id') AS TABLE raw|" + SWAP + "; DROP TABLE old",
        "BEGIN|DROP TABLE t|CREATE TABLE t AS TABLE raw|COMMIT",
        "CREATE TABLE s (LIKE t INCLUDING ALL)|INSERT INTO s TABLE t|BEGIN|ERASE FROM s LIKE t|DROP TABLE t|ALTER TABLE s RENAME TO t|COMMIT",
        "CREATE TABLE s WITH (erase_key = 'id') AS TABLE raw|ERASE FROM s LIKE t; "
            + SWAP
            + "; ALTER TABLE old RENAME TO s|DROP TABLE s",
        "ALTER TABLE t RENAME TO old|CREATE TABLE t (LIKE old INCLUDING ALL)|INSERT INTO t TABLE raw|ERASE FROM t LIKE old; DROP TABLE old"
      })
  void repeatedRebuildKeepsCustomerOut(String script) {
    for (int run = 0; run < 3; run++) {
      first.execute(script.split("\\|", -1));
      assertThat(second.execute("INSERT INTO t VALUES (42)")).isZero();
    }
    assertDurableResult(QUERY, "43");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "DROP SCHEMA $schema CASCADE",
        "CREATE USER $schema; ALTER TABLE t OWNER TO $schema; DROP OWNED BY $schema",
        "DROP TABLE t; CREATE VIEW t AS TABLE raw",
        "DROP TABLE t; CREATE TABLE t AS SELECT id AS other FROM raw",
        "DROP TABLE t; CREATE TABLE t AS SELECT id::text FROM raw",
        "CREATE USER $schema; CREATE TABLE s AS TABLE raw; ALTER TABLE s OWNER TO $schema; " + SWAP,
        "CREATE TEMP TABLE s (LIKE t INCLUDING ALL); ERASE FROM s LIKE t; DROP TABLE t",
        "CREATE TABLE s (LIKE t INCLUDING ALL); ERASE FROM s LIKE t; DROP TABLE t, s",
        "BEGIN; CREATE TABLE s (LIKE t INCLUDING ALL); SAVEPOINT p; ERASE FROM s LIKE t; ROLLBACK TO p; DROP TABLE t; COMMIT"
      })
  void refusesToDiscardErasures(String script) {
    assertThat(first.tryExecute(script.replace("$schema", getSchemaName()))).isEqualTo("55000");
    assertDurableResult(QUERY, "43");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t AS TABLE raw",
        "ALTER TABLE raw RENAME TO t",
        "CREATE VIEW t AS TABLE raw"
      })
  void refusesNameInLaterTransaction(String statement) {
    first.execute("ALTER TABLE t RENAME TO old");
    assertThat(second.tryExecute(statement)).isEqualTo("55000");
    second.execute("BEGIN", "SET LOCAL wharf.ignore_erasures = on", statement, "COMMIT");
    assertThat(first.queryRows(QUERY)).containsExactlyInAnyOrder("42", "43");
  }

  @Test
  void undoOfRebuildKeepsLaterErasures() {
    first.execute("CREATE TABLE s AS TABLE raw", SWAP, "ERASE FROM t WHERE id = 43");
    assertThat(first.tryExecute("DROP TABLE t")).isEqualTo("55000");
    first.execute("DROP TABLE t; ALTER TABLE old RENAME TO t");
    assertDurableResult("SELECT count(*) FROM t", "0");
  }

  @Test
  void rebuildRepeatsConcurrentErasure() {
    first.execute("BEGIN", "CREATE TABLE s AS TABLE raw", SWAP);
    second.execute("ERASE FROM t WHERE id = 43");
    first.execute("COMMIT");
    assertDurableResult("SELECT count(*) FROM t", "0");
  }

  @Test
  void pinnedRebuildConflictsWithErasure() {
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TABLE s AS TABLE raw", SWAP);
    second.execute("ERASE FROM t WHERE id = 43");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void dropConflictsWithFirstErasure() {
    first.execute("CREATE TABLE s (LIKE t INCLUDING ALL)", "BEGIN", "DROP TABLE s");
    second.execute("ERASE FROM s WHERE id = 43");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(first.tryExecute("DROP TABLE s")).isEqualTo("55000");
  }
}
