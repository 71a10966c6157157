package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Past versions of a table, or of a key column, whose name another one has taken. */
class ReplacedTableHistoryTest extends InProcessClusterTest {
  private static final String ERASE = "ERASE FROM t WHERE customer = 42";
  private static final String SWAP =
      "ALTER TABLE t RENAME TO swapped; ALTER TABLE spare RENAME TO t; ALTER TABLE swapped RENAME TO spare";

  private long start;

  @BeforeEach
  void createTableAndCopy() {
    first.execute(
        "CREATE TABLE t (id integer, customer integer) WITH (erase_key = 'customer')",
        "INSERT INTO t VALUES (1, 42), (2, 43)");
    start = getVersion();
    first.execute("CREATE TABLE spare (LIKE t INCLUDING ALL)", "INSERT INTO spare TABLE t");
  }

  @Test
  void undoOfRebuildConflictsWithErase() {
    first.execute(SWAP, "DROP TABLE spare");
    first.execute("BEGIN", "DROP TABLE t", "RESTORE TABLE t TO VERSION AS OF " + start);
    second.execute(ERASE);

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("TABLE t", "2 43");
  }

  @Test
  void restoreConflictsWithEraseOnTableThatWasDroppedAgain() {
    first.execute("DROP TABLE t", "BEGIN", "RESTORE TABLE t TO VERSION AS OF " + start);
    second.execute(
        "ALTER TABLE spare RENAME TO t", ERASE, SqlClient.ignoreErasures("DROP TABLE t"));

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void refusesDroppedTableAfterEraseOfSameTransaction() {
    first.execute(SWAP, "DROP TABLE spare", "ALTER TABLE t RENAME TO u");
    assertThat(
            first.tryExecute(
                "ERASE FROM u WHERE customer = 42; RESTORE TABLE t TO VERSION AS OF " + start))
        .isEqualTo("72000");
    assertThat(second.query("SELECT count(*) FROM u")).isEqualTo("2");
  }

  @Test
  void copyOfPastVersionConflictsWithErase() {
    first.execute("CREATE TABLE u (LIKE t)");
    first.execute("BEGIN", "INSERT INTO u SELECT * FROM t FOR VERSION AS OF " + start);
    second.execute(ERASE + "; DELETE FROM u WHERE customer = 42");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void refusesHistoryOfRenamedTableAfterEraseOnItsSuccessor() {
    String pastQuery = "SELECT count(*) FROM t FOR VERSION AS OF " + start;
    first.execute("ERASE FROM spare WHERE customer = 98");
    assertThat(second.query(pastQuery)).isEqualTo("2");

    first.execute(SWAP, "TRUNCATE spare", ERASE);
    assertThat(second.tryExecute(pastQuery)).isEqualTo("72000");

    // The table gets the erasures back with its name.
    first.execute(SWAP, "ERASE FROM spare WHERE customer = 99");
    assertThat(second.query(pastQuery)).isEqualTo("1");
    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);
    assertThat(second.query("TABLE t")).isEqualTo("2 43");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableOfOneCommitEndsHistoryOnlyInItsSchema(boolean isTemporary) {
    first.execute("DROP TABLE t");
    second.execute(
        "BEGIN",
        "CREATE %s TABLE t (customer integer) WITH (erase_key = 'customer')"
            .formatted(isTemporary ? "TEMP" : ""),
        ERASE,
        "SET LOCAL wharf.ignore_erasures = " + !isTemporary,
        "DROP TABLE t",
        "COMMIT");

    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + start))
        .isEqualTo(isTemporary ? SqlClient.SUCCESS : "72000");
  }

  @Test
  void hidesErasedKeyInRenamedColumnThatHadNameOfEraseKey() {
    first.execute("CREATE TABLE u AS SELECT id, customer::numeric(9, 0) FROM t");
    long version = getVersion();
    first.execute(
        "DELETE FROM u WHERE customer = 42",
        "ALTER TABLE u ADD replacement bigint",
        "UPDATE u SET replacement = customer",
        "ALTER TABLE u RENAME customer TO previous",
        "ALTER TABLE u RENAME replacement TO customer",
        "ALTER TABLE u SET (erase_key = 'customer')",
        "ERASE FROM u WHERE customer = 42");

    assertThat(second.query("SELECT id FROM u FOR VERSION AS OF " + version)).isEqualTo("2");
    assertThat(
            second.query(
                "SELECT DISTINCT id FROM table_changes('u', %d, %d)"
                    .formatted(version, getVersion())))
        .isEqualTo("2");
    // With a NULL key, no ERASE would find the customer that the column "previous" identifies.
    String restore = "RESTORE TABLE u TO VERSION AS OF " + version;
    assertThat(first.tryExecute(restore)).isEqualTo("55000");
    assertThat(second.query("SELECT id, customer FROM u")).isEqualTo("2 43");
    first.execute("ALTER TABLE u DROP previous", restore);
    assertThat(second.query("SELECT id, customer FROM u")).isEqualTo("2 43");
  }

  @Test
  void refusesChangesBetweenTwoTablesOfOneName() {
    String changes = "SELECT count(*) FROM table_changes('%s', %d, %d)";
    long copied = getVersion();
    assertThat(second.query(changes.formatted("spare", start, copied))).isEqualTo("2");
    first.execute(SWAP, "DROP TABLE spare");

    assertThat(second.tryExecute(changes.formatted("t", start, getVersion()))).isEqualTo("42P01");
    assertThat(second.tryExecute(changes.formatted("t", copied, getVersion()))).isEqualTo("42P01");
  }

  private long getVersion() {
    return cluster.getCommits().getFreshSnapshot().getSequence();
  }

  @Test
  void restoreConflictsWithEraseOnSuccessorThatWasRenamed() {
    first.execute("DROP TABLE t", "BEGIN", "RESTORE TABLE t TO VERSION AS OF " + start);
    second.execute(
        "ALTER TABLE spare RENAME TO t",
        ERASE,
        "ALTER TABLE t RENAME TO spare",
        "ERASE FROM spare WHERE customer = 99");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void refusesDroppedTableUnderItsLastNameAfterEraseOnSuccessor() {
    first.execute(SWAP);
    long swapped = getVersion();
    first.execute(ERASE, "DROP TABLE spare");

    assertThat(second.tryExecute("RESTORE TABLE spare TO VERSION AS OF " + swapped))
        .isEqualTo("72000");
  }
}
