package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

  /** The table {@code s} ends with the erasures of {@code t}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s (LIKE t INCLUDING ALL)|ERASE FROM s LIKE t; DROP TABLE t",
        "ALTER TABLE t RENAME TO u|CREATE TABLE s (LIKE u INCLUDING ALL)|ERASE FROM s LIKE u; DROP TABLE u",
        "ALTER TABLE t RENAME TO s|DROP TABLE s; CREATE TABLE s AS TABLE raw",
        "ALTER TABLE t RENAME TO s|CREATE TABLE u AS TABLE raw; ALTER TABLE s RENAME TO old; ALTER TABLE u RENAME TO s|DROP TABLE old",
        "CREATE SCHEMA $schema_2|CREATE TABLE $schema_2.u (LIKE t INCLUDING ALL)|ERASE FROM $schema_2.u LIKE t; DROP TABLE t|CREATE TABLE s (LIKE $schema_2.u INCLUDING ALL)|ERASE FROM s LIKE $schema_2.u; DROP SCHEMA $schema_2 CASCADE"
      })
  void successorReservesNamesOfPredecessor(String script) {
    first.execute(script.replace("$schema", getSchemaName()).split("\\|", -1));
    assertThat(second.tryExecute("CREATE TABLE t AS TABLE raw")).isEqualTo("55000");
    assertThat(second.tryExecute("CREATE VIEW t AS TABLE raw")).isEqualTo("55000");
    second.execute("CREATE TABLE t WITH (erase_key = 'id') AS TABLE raw; ERASE FROM t LIKE s");
    assertDurableResult(QUERY, "43");
  }

  @Test
  void replacedTableStaysGuardedUnderItsFormerName() {
    first.execute(
        "ALTER TABLE t RENAME TO u",
        "ALTER TABLE u RENAME TO t; CREATE TABLE u (LIKE t INCLUDING ALL)");
    assertThat(second.tryExecute("DROP TABLE t")).isEqualTo("55000");
    assertThat(second.tryExecute("DROP TABLE u")).isEqualTo("55000");
  }

  @Test
  void successorInAnotherSchemaReservesName() {
    String successor = getSchemaName() + "_2.t";
    first.execute(
        "CREATE SCHEMA %s_2".formatted(getSchemaName()),
        "CREATE TABLE %s (LIKE t INCLUDING ALL)".formatted(successor),
        "ERASE FROM %s LIKE t; DROP TABLE t".formatted(successor));
    assertThat(second.tryExecute("CREATE TABLE t AS TABLE raw")).isEqualTo("55000");
    second.execute(
        "CREATE TABLE t (LIKE %s INCLUDING ALL)".formatted(successor), "INSERT INTO t TABLE raw");
    assertDurableResult(QUERY, "43");
  }

  /** The rebuilt table has no tombstone, or only those of LIKE. */
  @ParameterizedTest
  @ValueSource(strings = {"(id integer) WITH (erase_key = 'id')", "(LIKE t INCLUDING ALL)"})
  void rebuildKeepsStagingNameFree(String definition) {
    first.execute("CREATE TABLE u " + definition);
    for (String swap :
        List.of(
            "DROP TABLE u; ALTER TABLE s RENAME TO u",
            "ALTER TABLE u RENAME TO old; ALTER TABLE s RENAME TO u; DROP TABLE old")) {
      first.execute(
          "CREATE TABLE s WITH (erase_key = 'id') AS TABLE raw", "ERASE FROM s LIKE u; " + swap);
      first.execute("ERASE FROM u WHERE id = 43");
    }
    first.execute("CREATE TABLE s AS TABLE raw");
    assertThat(second.query("SELECT count(*) FROM u WHERE id = 43")).isEqualTo("0");
    assertThat(second.query("SELECT count(*) FROM s")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERASE FROM s WHERE id = 42",
        "ERASE FROM s LIKE s",
        "ERASE FROM s LIKE t",
        "ERASE FROM s WHERE id = 42; ALTER TABLE s RENAME TO u; ALTER TABLE u RENAME TO s"
      })
  void repeatedErasureGuardsCopy(String erasure) {
    first.execute("CREATE TABLE s (LIKE t INCLUDING ALL)", erasure);
    assertThat(second.tryExecute("DROP TABLE s")).isEqualTo("55000");
    second.execute("DROP TABLE s; CREATE TABLE s AS TABLE raw");
    assertThat(first.query("TABLE s")).isEqualTo("43");
  }

  @Test
  void copyThatTakesNameUnderOverrideIsGuarded() {
    first.execute(
        "CREATE TABLE s (LIKE t INCLUDING ALL)",
        SqlClient.ignoreErasures("DROP TABLE t; ALTER TABLE s RENAME TO t"));
    second.execute("DROP TABLE t; CREATE TABLE t AS TABLE raw");
    assertDurableResult(QUERY, "43");
  }

  @Test
  void restoredTableIsGuarded() {
    first.execute(
        "CREATE TABLE s (LIKE t INCLUDING ALL)", "DROP TABLE t; ALTER TABLE s RENAME TO t");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    first.execute(
        SqlClient.ignoreErasures("DROP TABLE t"), "RESTORE TABLE t TO VERSION AS OF " + version);
    second.execute("DROP TABLE t; CREATE TABLE t AS TABLE raw");
    assertDurableResult(QUERY, "43");
  }

  /** The ERASE commits after the session has checked the obligations of {@code script}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE u",
        "ALTER TABLE u RENAME TO old",
        "DROP TABLE u; CREATE TABLE u AS TABLE raw"
      })
  void commitConflictsWithFirstErasure(String script) {
    first.execute("CREATE TABLE u WITH (erase_key = 'id') AS TABLE raw", "BEGIN", script);
    second.execute("ERASE FROM u WHERE id = 42");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(first.query("TABLE u")).isEqualTo("43");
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
