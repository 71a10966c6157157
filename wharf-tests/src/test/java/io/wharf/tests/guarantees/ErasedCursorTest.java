package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fetches from a query that began before an ERASE. */
class ErasedCursorTest extends InProcessClusterTest {
  private static final String QUERY = "SELECT id FROM t ORDER BY id";
  private static final String SET_KEY = "ALTER TABLE t SET (erase_key = 'id')";
  private static final String ERASE = "ERASE FROM t WHERE id = 3";

  @BeforeEach
  void createRows() {
    createTable(5);
  }

  @Test
  void failsFetchAfterEraseUnderNewKey() {
    first.execute("BEGIN", "DECLARE c CURSOR FOR " + QUERY);
    assertThat(first.query("FETCH 1 FROM c")).isEqualTo("1");

    second.execute(SET_KEY, ERASE);

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
    first.execute("ROLLBACK");
    assertThat(first.query(QUERY)).isEqualTo("1, 2, 4, 5");
  }

  @Test
  void failsPortalAfterErase() throws SQLException {
    first.execute(SET_KEY);
    Connection connection = first.getConnection();
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery(QUERY);
      assertThat(rows.next()).isTrue();

      second.execute(ERASE);

      assertThat(catchThrowableOfType(SQLException.class, rows::next).getSQLState())
          .isEqualTo("72000");
    }
    connection.rollback();
    assertThat(first.query(QUERY)).isEqualTo("1, 2, 4, 5");
  }

  @Test
  void failsFetchAfterEraseFromReplacingTable() {
    first.execute("DECLARE c CURSOR WITH HOLD FOR " + QUERY);

    second.execute(
        "ALTER TABLE t RENAME TO earlier", "CREATE TABLE t AS TABLE earlier", SET_KEY, ERASE);

    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("55000");
  }

  @Test
  void keepsPinnedSnapshotOnlyUntilCommit() {
    first.execute(
        SET_KEY,
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "DECLARE c CURSOR WITH HOLD FOR " + QUERY,
        "SAVEPOINT s",
        "ROLLBACK TO s");

    second.execute(ERASE);

    assertThat(first.query("FETCH 2 FROM c")).isEqualTo("1, 2");
    first.execute("COMMIT");
    assertThat(first.tryExecute("FETCH ALL FROM c")).isEqualTo("72000");
  }

  @Test
  void continuesAfterEarlierEraseAndEraseOfOtherTable() {
    first.execute(SET_KEY, ERASE, "CREATE TABLE other WITH (erase_key = 'id') AS SELECT 1 AS id");
    first.execute("BEGIN", "DECLARE c CURSOR FOR " + QUERY);

    second.execute("ERASE FROM other WHERE id = 1", "DELETE FROM t");

    assertThat(first.query("FETCH ALL FROM c")).isEqualTo("1, 2, 4, 5");
  }
}
