package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches from a query that began before an ERASE. */
class ErasedCursorTest extends InProcessClusterTest {
  private static final String QUERY = "SELECT id FROM t ORDER BY id";
  private static final String KEYLESS_QUERY = "SELECT amount FROM t ORDER BY amount";
  private static final String SET_KEY = "ALTER TABLE t SET (erase_key = 'id')";
  private static final String ERASE = "ERASE FROM t WHERE id = 3";
  private static final String REBUILD =
      "BEGIN; CREATE TABLE t_tmp AS TABLE t; ALTER TABLE t RENAME TO t_old; ALTER TABLE t_tmp RENAME TO t; COMMIT; DROP TABLE t_old";

  @BeforeEach
  void createRows() {
    first.execute(
        "CREATE TABLE t AS SELECT id, 10 * id AS amount FROM generate_series(1, 5) AS id",
        "CREATE TABLE other AS SELECT generate_series(1, 5) AS id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        QUERY,
        "SELECT id FROM t GROUP BY id HAVING sum(amount) > 0 ORDER BY id",
        "SELECT id FROM other JOIN t USING (id) ORDER BY id",
        "SELECT other.id FROM other, t WHERE t.id = other.id ORDER BY 1",
        "SELECT t.id FROM t LEFT JOIN other ON other.id = amount ORDER BY 1",
        "WITH w AS (TABLE t) SELECT id FROM w WHERE id < 3 UNION SELECT id FROM w ORDER BY 1",
        "SELECT id FROM t QUALIFY row_number() OVER (PARTITION BY id) = 1 ORDER BY id"
      })
  void omitsErasedRowsOfResultWithKey(String query) {
    first.execute("BEGIN", "DECLARE c CURSOR FOR " + query);
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("1");

    second.execute(SET_KEY, ERASE);
    assertThat(first.query("FETCH 2 FROM c")).isEqualTo("2, 4");
    second.execute("ERASE FROM t WHERE id = 5");

    assertThat(first.queryRows("FETCH ALL FROM c")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        KEYLESS_QUERY,
        "SELECT id + 0 FROM t WHERE amount = 30",
        "SELECT id, lag(amount) OVER (ORDER BY id) FROM t",
        "SELECT a.id, b.amount FROM t a JOIN t b ON b.id = a.id + 1",
        "SELECT t.id, other.id FROM other LEFT JOIN t USING (id)",
        "SELECT id FROM t UNION ALL TABLE other",
        "SELECT id, (SELECT max(amount) FROM t WHERE t.id = other.id) FROM other"
      })
  void failsFetchOfErasedRowsWithoutKey(String query) {
    first.execute(SET_KEY, "DECLARE c CURSOR WITH HOLD FOR " + query);

    second.execute("UPDATE t SET amount = 0", ERASE);

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("55000");
  }

  @Test
  void continuesWithoutKeyIfNoErasedRowGivesValues() {
    first.execute(
        SET_KEY,
        "BEGIN",
        "DECLARE filtered CURSOR FOR SELECT amount FROM t WHERE amount <> 30 ORDER BY 1",
        "DECLARE tested CURSOR FOR SELECT id FROM other WHERE id IN (SELECT id FROM t) ORDER BY 1");

    second.execute(ERASE, "ERASE FROM t WHERE id = 9", "DELETE FROM t");

    assertThat(first.query("FETCH ALL FROM filtered")).isEqualTo("10, 20, 40, 50");
    assertThat(first.query("FETCH ALL FROM tested")).isEqualTo("1, 2, 3, 4, 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {QUERY, "FETCH ALL FROM c"})
  void portalOmitsErasedRows(String query) throws SQLException {
    first.execute(SET_KEY, "DECLARE c CURSOR WITH HOLD FOR " + QUERY);
    Connection connection = first.getConnection();
    connection.setAutoCommit(false);
    List<Integer> ids = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery(query);

      second.execute(ERASE);

      while (rows.next()) {
        ids.add(rows.getInt(1));
      }
    }
    connection.rollback();
    assertThat(ids).containsExactly(1, 2, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", erase_domain = 'd'"})
  void rebuildEndsCursorsOnlyWithLaterErasure(String domainOption) {
    if (!domainOption.isEmpty()) {
      first.execute("CREATE ERASE DOMAIN d AS integer");
    }
    first.execute("ALTER TABLE t SET (erase_key = 'id'%s)".formatted(domainOption));
    String target = domainOption.isEmpty() ? "t WHERE id" : "DOMAIN d WHERE VALUE";
    first.execute(
        "ERASE FROM %s = 2".formatted(target),
        "DECLARE keyed CURSOR WITH HOLD FOR " + QUERY,
        "DECLARE keyless CURSOR WITH HOLD FOR " + KEYLESS_QUERY);

    second.execute(REBUILD.split(";"));
    // The commit of this rebuild deletes the erased key again.
    second.execute(
        REBUILD.replace("AS TABLE t", "AS TABLE t; INSERT INTO t_tmp VALUES (2, 20)").split(";"));
    assertThat(first.query("FETCH 1 FROM keyed")).isEqualTo("1");
    assertThat(first.query("FETCH 1 FROM keyless")).isEqualTo("10");
    second.execute("ERASE FROM %s = 3".formatted(target));
    second.execute(REBUILD.split(";"));

    assertThat(first.tryExecute("FETCH ALL FROM keyed")).isEqualTo("72000");
    assertThat(first.tryExecute("FETCH ALL FROM keyless")).isEqualTo("72000");
  }

  /** The steps with a leading {@code >} run in the cursor's transaction. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY; DROP TABLE t; ALTER TABLE v2 RENAME TO t; ERASE FROM t WHERE id = 13",
        "COPY; DROP TABLE t; ERASE FROM v2 WHERE id = 13",
        "COPY; ERASE FROM v2 WHERE id = 13; ALTER TABLE t RENAME TO t_old",
        "COPY; DROP TABLE t; ERASE FROM v2 WHERE id = 13; SET wharf.ignore_erasures = on; DROP TABLE v2",
        "COPY; DROP TABLE t; >ERASE FROM v2 WHERE id = 13",
        ">COPY; >DROP TABLE t; >ALTER TABLE v2 RENAME TO t; >ERASE FROM t WHERE id = 13",
        "COPY; ERASE FROM v2 WHERE id = 13; >DROP TABLE t",
        "COPY; ERASE FROM t WHERE id = 13; BEGIN; ERASE FROM v2 LIKE t; DROP TABLE t; COMMIT",
        "UPDATE t SET id = 9 WHERE id = 3; ERASE FROM t WHERE id = 9; " + REBUILD,
        "CREATE TABLE v2 AS TABLE t; DROP TABLE t; CREATE ERASE DOMAIN later AS integer; ALTER TABLE v2 SET (erase_key = 'amount', erase_domain = 'later'); ERASE FROM DOMAIN later WHERE VALUE = 30; DROP TABLE v2"
      })
  void failsFetchAfterErasureBesideRebuild(String steps) {
    first.execute(SET_KEY, "BEGIN", "DECLARE c CURSOR FOR " + QUERY);

    for (String step : steps.split("; ", -1)) {
      String text =
          step.replace(">", "")
              .replace(
                  "COPY",
                  "CREATE TABLE v2 (LIKE t INCLUDING ALL); INSERT INTO v2 SELECT id + 10, amount FROM t");
      (step.startsWith(">") ? first : second).execute(text.split(";"));
    }

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
    first.execute("ROLLBACK");
    second.execute("RESET wharf.ignore_erasures");
  }

  @Test
  void continuesBesideErasuresOfTablesThatWereNotRebuilt() {
    first.execute(
        SET_KEY,
        "INSERT INTO t SELECT id + 5, 0 FROM other WHERE id = 1",
        "BEGIN",
        "CREATE TABLE own AS TABLE other",
        "DECLARE c CURSOR FOR SELECT t.id FROM t JOIN other USING (id) JOIN own USING (id) ORDER BY 1");

    second.execute(
        "BEGIN",
        "CREATE TABLE other_tmp AS TABLE other",
        "DROP TABLE other",
        "ALTER TABLE other_tmp RENAME TO other",
        "COMMIT",
        ERASE);

    assertThat(first.query("FETCH ALL FROM c")).isEqualTo("1, 2, 4, 5");
    first.execute("ROLLBACK");
  }

  @Test
  void omitsErasedRowsOfRenamedTable() {
    first.execute(SET_KEY, "DECLARE c CURSOR WITH HOLD FOR " + QUERY);

    second.execute("ALTER TABLE t RENAME TO renamed", "ERASE FROM renamed WHERE id = 3");

    assertThat(first.query("FETCH ALL FROM c")).isEqualTo("1, 2, 4, 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"smallint", "text", "varchar(40)", "char(40)", "uuid"})
  void omitsErasedKeyOfEachType(String type) {
    String prefix = type.equals("smallint") ? "" : "00000000-0000-0000-0000-00000000000";
    first.execute(
        "CREATE TABLE typed WITH (erase_key = 'name') AS SELECT id, ('%s' || id)::%s AS name FROM t"
            .formatted(prefix, type),
        "DECLARE c CURSOR WITH HOLD FOR TABLE typed ORDER BY id");

    second.execute("ERASE FROM typed WHERE name = '%s3'".formatted(prefix));

    assertThat(first.queryRows("FETCH ALL FROM c"))
        .hasSize(4)
        .noneMatch(row -> row.startsWith("3"));
  }

  @Test
  void uncommittedTombstoneHidesNoOtherErasure() {
    first.execute(SET_KEY, "BEGIN", "ERASE FROM t WHERE id = 1", "DECLARE c CURSOR FOR " + QUERY);

    second.execute(ERASE);

    assertThat(first.query("FETCH ALL FROM c")).isEqualTo("2, 4, 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", erase_domain = 'own'"})
  void omitsOwnErasuresUntilTheirRollback(String domainOption) {
    if (!domainOption.isEmpty()) {
      first.execute("CREATE ERASE DOMAIN own AS integer");
    }
    String target = domainOption.isEmpty() ? "t WHERE id" : "DOMAIN own WHERE VALUE";
    first.execute(
        "ALTER TABLE t SET (erase_key = 'id'%s)".formatted(domainOption),
        "BEGIN",
        "DECLARE c CURSOR WITH HOLD FOR " + QUERY,
        "ERASE FROM %s = 1".formatted(target),
        "ERASE FROM %s = 5".formatted(target));
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("2");
    first.execute("SAVEPOINT s", "ERASE FROM %s = 4".formatted(target));
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("3");

    first.execute("ROLLBACK TO s");
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("4");
    first.execute("COMMIT");

    assertThat(first.queryRows("FETCH ALL FROM c")).isEmpty();
  }

  @Test
  void omitsOwnErasuresOnBothSidesOfDeclare() {
    first.execute(SET_KEY, "BEGIN", "ERASE FROM t WHERE id = 1", "DECLARE c CURSOR FOR " + QUERY);

    first.execute(ERASE);
    assertThat(first.query("FETCH 2 FROM c")).isEqualTo("2, 4");
    first.execute("ERASE FROM t WHERE id = 5");

    assertThat(first.queryRows("FETCH ALL FROM c")).isEmpty();
    first.execute("COMMIT");
  }

  @Test
  void failsFetchWithoutKeyOnlyAfterMatchingOwnErasure() {
    first.execute(
        SET_KEY, "BEGIN", "DECLARE c CURSOR FOR " + KEYLESS_QUERY, "ERASE FROM t WHERE id = 9");
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("10");

    first.execute(ERASE);

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
    first.execute("ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsFetchAfterOwnErasureWithNewKeys(boolean hadEraseKey) {
    if (hadEraseKey) {
      first.execute(SET_KEY);
    }
    first.execute("BEGIN", "DECLARE c CURSOR FOR " + QUERY);

    first.execute(
        hadEraseKey ? "UPDATE t SET id = 9 WHERE id = 2" : SET_KEY,
        "ERASE FROM t WHERE id IN (3, 9)");

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
    first.execute("ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"4", "NULL"})
  void failsFetchOnlyIfRowGotErasedKey(String earlierKey) {
    first.execute(
        SET_KEY,
        "UPDATE t SET id = %s WHERE amount = 40".formatted(earlierKey),
        "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY amount");
    second.execute(
        "UPDATE t SET id = CASE amount WHEN 40 THEN 9 ELSE id END", "ERASE FROM t WHERE id = 1");
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("2");

    second.execute("ERASE FROM t WHERE id = 9");

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
  }

  @Test
  void erasureOfCopyCountsOnlyAfterDropOfTable() {
    first.execute(SET_KEY, "DECLARE c CURSOR WITH HOLD FOR " + QUERY);
    second.execute("CREATE TABLE v2 (LIKE t INCLUDING ALL)", "INSERT INTO v2 TABLE t");
    second.execute("ERASE FROM v2 WHERE id = 1");
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("1");

    second.execute("DROP TABLE t");

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
  }

  @Test
  void pastVersionOmitsErasedRows() {
    first.execute(SET_KEY);
    long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
    first.execute(
        "ERASE FROM t WHERE id = 1",
        "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t FOR VERSION AS OF %d ORDER BY id"
            .formatted(sequence));

    second.execute(ERASE);

    assertThat(first.query("FETCH ALL FROM c")).isEqualTo("2, 4, 5");
  }

  @Test
  void failsFetchAfterEraseFromUnrelatedTableOfSameName() {
    first.execute("DECLARE c CURSOR WITH HOLD FOR " + QUERY);

    second.execute(
        "ALTER TABLE t RENAME TO earlier", "CREATE TABLE t AS TABLE earlier", SET_KEY, ERASE);

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
  }

  @Test
  void failsFetchAfterDropOfTombstones() {
    first.execute(SET_KEY, "DECLARE c CURSOR WITH HOLD FOR " + QUERY);

    second.execute(
        ERASE, "BEGIN", "SET LOCAL wharf.ignore_erasures = on", "DROP TABLE t", "COMMIT");

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
  }

  @Test
  void keepsPinnedSnapshotOnlyUntilCommit() {
    first.execute(
        SET_KEY,
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "DECLARE c CURSOR WITH HOLD FOR " + QUERY);

    second.execute("ERASE FROM t WHERE id IN (2, 3)");

    assertThat(first.query("FETCH 2 FROM c")).isEqualTo("1, 2");
    first.execute("COMMIT");
    assertThat(first.query("FETCH ALL FROM c")).isEqualTo("4, 5");
  }
}
