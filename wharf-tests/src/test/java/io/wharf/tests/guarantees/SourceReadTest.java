package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which writes of the tables that a statement only reads are conflicts. */
class SourceReadTest extends InProcessClusterTest {
  private static final String KEEP_RESERVATION =
      "SET LOCAL wharf.reservation_idle_timeout = '1min'";
  private static final String WRITE = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final String TEMPORARY_COPY = "CREATE TEMPORARY TABLE staged AS SELECT * FROM t";

  @BeforeEach
  void createTables() {
    createTable(3);
    first.execute("CREATE TABLE model (id integer, v integer)");
    second.execute("SET lock_timeout = 1");
  }

  /** Returns the SQLSTATEs of {@code concurrentWrite} and of {@code laterSql} with the COMMIT. */
  private String runBeside(String earlierSql, String concurrentWrite, String laterSql) {
    first.execute("BEGIN", KEEP_RESERVATION, earlierSql);
    String states =
        second.tryExecute(concurrentWrite) + " " + first.tryExecute(laterSql + "; COMMIT");
    first.execute("ROLLBACK");
    return states;
  }

  private void joinDomain(String... tableNames) {
    first.execute("CREATE ERASE DOMAIN %s AS integer".formatted(getSchemaName()));
    for (String name : tableNames) {
      first.execute(
          "ALTER TABLE %s SET (erase_key = 'id', erase_domain = '%s')"
              .formatted(name, getSchemaName()));
    }
  }

  private String formatDomainErasure(int key) {
    return "ERASE FROM DOMAIN %s WHERE VALUE = %d".formatted(getSchemaName(), key);
  }

  private void enlargeSource() {
    first.execute("INSERT INTO t SELECT id, 0 FROM generate_series(4, 1000000) id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE next AS SELECT * FROM t | DROP TABLE model; ALTER TABLE next RENAME TO model
          CREATE TABLE next (LIKE model); INSERT INTO next SELECT * FROM t \
            | DROP TABLE model; ALTER TABLE next RENAME TO model
          CREATE TEMPORARY TABLE staged AS SELECT * FROM t WHERE id > (SELECT count(*) FROM model) \
            | DELETE FROM model WHERE id IN (SELECT id FROM staged); INSERT INTO model SELECT * FROM staged
          DROP TABLE model; CREATE MATERIALIZED VIEW model AS SELECT * FROM t ORDER BY id LIMIT 5 | SELECT 1
          CREATE TEMPORARY TABLE staged AS SELECT * FROM t \
            | SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; INSERT INTO model SELECT * FROM staged
          """)
  void modelBuildsBesideWritesOfItsSource(String fill, String publication) {
    assertThat(runBeside(fill, WRITE + "; INSERT INTO t VALUES (4, 0)", publication))
        .isEqualTo("00000 00000");

    assertThat(first.query("SELECT * FROM model ORDER BY id")).isEqualTo("1 0, 2 0, 3 0");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "4 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; ALTER TABLE next RENAME TO t",
        "ALTER TABLE t RENAME TO former; ALTER TABLE next RENAME TO t",
        "TRUNCATE t; INSERT INTO t SELECT * FROM next",
        "DELETE FROM t; INSERT INTO t SELECT * FROM next",
        "UPDATE t SET v = next.v + 10 FROM next WHERE next.id = t.id",
        "SELECT 1; INSERT INTO t SELECT id + 10, v FROM next",
        "CREATE TABLE third AS SELECT * FROM next; DROP TABLE next, t; ALTER TABLE third RENAME TO t"
      })
  void rebuildThatWouldLoseAWriteConflictsAndItsRetryCommits(String replacement) {
    String copy = "CREATE TABLE next AS SELECT * FROM t";

    assertThat(runBeside(copy, WRITE, replacement)).isEqualTo("00000 40001");
    assertThat(first.query("SELECT sum(v) FROM t")).isEqualTo("1");
    assertThat(runBeside(copy, WRITE, replacement)).isEqualTo("55P03 00000");
  }

  @Test
  void rebuildConflictsWithWriteBeforeItsCommitOrBetweenItsCopies() {
    String replacement = "TRUNCATE t; INSERT INTO t SELECT * FROM staged";
    assertThat(runBeside(TEMPORARY_COPY + "; " + replacement, WRITE, "SET LOCAL lock_timeout = 0"))
        .isEqualTo("00000 40001");

    first.execute("INSERT INTO model VALUES (0, 0)");
    assertThat(
            runBeside(
                TEMPORARY_COPY + " WHERE id = 1",
                WRITE,
                "INSERT INTO staged SELECT * FROM t WHERE id > 1; " + replacement))
        .isEqualTo("00000 40001");
    assertDurableResult("SELECT sum(v) FROM t", "2");
  }

  @Test
  void copiesOfOneTransactionAgree() {
    assertThat(
            runBeside(
                "CREATE TABLE a AS TABLE t",
                WRITE + "; INSERT INTO model VALUES (1, 1)",
                "CREATE TABLE b AS TABLE model"))
        .isEqualTo("00000 40001");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE next, 40001",
    "COPY next TO STDOUT, 40001",
    "DELETE FROM next RETURNING id, 40001",
    "UPDATE next SET id = NULL, 40001",
    "INSERT INTO next (v) SELECT id FROM next, 40001",
    "ALTER TABLE next RENAME TO published, 00000",
    "SELECT count(*) FROM pg_class, 00000"
  })
  void transactionCannotUseItsCopyAfterAnErasure(String statement, String sqlState) {
    joinDomain("t");
    first.execute("BEGIN", "CREATE TABLE next AS TABLE t");
    second.execute(formatDomainErasure(2));

    assertThat(first.tryExecute(statement)).isEqualTo(sqlState);
  }

  @Test
  void rebuildIgnoresWritesOfRowsBeforeItHasReadThem() {
    assertThat(
            runBeside(
                TEMPORARY_COPY + " WHERE id > 1",
                WRITE,
                "INSERT INTO staged SELECT * FROM t WHERE id = 1; TRUNCATE t; INSERT INTO t SELECT * FROM staged"))
        .isEqualTo("00000 00000");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "3 1");
  }

  @Test
  void concurrentIncrementsThroughTemporaryTablesAreAllKept() {
    Concurrency.startThreads(
            6,
            index -> {
              SqlClient client = connect(index % 2);
              client.execute("CREATE TEMPORARY TABLE staged (LIKE t)");
              for (int count = 0; count < 10; count++) {
                int _ =
                    client.executeWithRetries(
                        index < 2
                            ? WRITE
                            : """
                            TRUNCATE staged; INSERT INTO staged SELECT * FROM t WHERE id = 1;
                            DELETE FROM t WHERE id = 1; INSERT INTO t SELECT id, v + 1 FROM staged\
                            """);
              }
            })
        .join();

    assertDurableResult("SELECT count(*), sum(v) FROM t", "3 60");
  }

  @Test
  void writeOfSharedTableAndSerializableCopyStillConflict() {
    assertThat(runBeside("INSERT INTO model SELECT * FROM t", WRITE, "SELECT 1"))
        .isEqualTo("00000 40001");

    first.execute("INSERT INTO model VALUES (0, 0)");
    first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE", "CREATE TABLE next AS SELECT * FROM t");
    second.execute(WRITE);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t", "ALTER TABLE t RENAME COLUMN v TO w", "DROP TABLE t"})
  void copyConflictsWithDefinitionOfItsSource(String statement) {
    assertThat(runBeside("CREATE TABLE next AS SELECT * FROM t", statement, "SELECT 1"))
        .isEqualTo("00000 40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE next AS SELECT * FROM t",
        "CREATE TABLE next (id integer, v integer); INSERT INTO next SELECT * FROM t"
      })
  void erasureReachesMemberThatIsBeingBuilt(String fill) {
    joinDomain("t");

    assertThat(runBeside(fill, WRITE + "; " + formatDomainErasure(2), "SELECT 1"))
        .isEqualTo("00000 00000");
    assertThat(first.query("SELECT id FROM next ORDER BY id")).isEqualTo("1, 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TABLE next WITH (erase_domain = '') AS SELECT * FROM t | SELECT 1
          CREATE TABLE next AS SELECT sum(v) FROM t | SET LOCAL lock_timeout = 0
          CREATE TEMPORARY TABLE staged AS SELECT * FROM t | INSERT INTO model SELECT * FROM staged
          CREATE TEMPORARY TABLE staged AS SELECT * FROM t | INSERT INTO model SELECT * FROM staged; DROP TABLE staged
          """)
  void erasureThatWouldMissACopyConflicts(String fill, String laterSql) {
    joinDomain("t", "model");

    assertThat(runBeside(fill, formatDomainErasure(2), laterSql)).isEqualTo("00000 40001");
    assertThat(runBeside(fill, formatDomainErasure(9), laterSql)).isEqualTo("55P03 00000");
  }

  @ParameterizedTest
  @CsvSource({"TEMPORARY, false", "TEMPORARY, true", "'', false"})
  void fetchOfCopiedRowsFailsAfterTheirErasure(String modifier, boolean runsOtherStatement)
      throws SQLException {
    joinDomain("t");
    first.getConnection().setAutoCommit(false);
    first.execute("CREATE %s TABLE next (id integer)".formatted(modifier));
    try (Statement statement = first.getConnection().createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows =
          statement.executeQuery("INSERT INTO next SELECT id FROM t ORDER BY id RETURNING id");
      assertThat(rows.next()).isTrue();
      second.execute(formatDomainErasure(2));
      if (runsOtherStatement) {
        first.execute("SELECT 1");
      }

      assertThatThrownBy(rows::next).hasFieldOrPropertyWithValue("SQLState", "40001");
    }
  }

  @Test
  void erasureConflictsOnlyIfTheRowsThatWereCopiedHaveChanged() {
    first.execute("ALTER TABLE t SET (erase_key = 'id')");
    String copy = "CREATE TABLE %s AS SELECT * FROM t WHERE id < 3";

    assertThat(runBeside(copy.formatted("a"), WRITE, "SELECT 1")).isEqualTo("00000 00000");
    assertThat(runBeside(copy.formatted("b"), "ERASE FROM t WHERE id = 3", "SELECT 1"))
        .isEqualTo("00000 00000");
    first.execute("BEGIN", copy.formatted("c"));
    second.execute("DELETE FROM t WHERE id = 2", "ERASE FROM t WHERE id = 2");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void longCopyBlocksOnlyTheStatementsThatWouldAbortIt() {
    enlargeSource();
    first.execute("ALTER TABLE t SET (erase_key = 'id')");

    first.execute("BEGIN", KEEP_RESERVATION, "CREATE TABLE next AS SELECT sum(v) FROM t");
    assertThat(second.tryExecute(WRITE)).isEqualTo(SUCCESS);
    assertThat(second.tryExecute("ERASE FROM t WHERE id = 2")).isEqualTo("55P03");
    assertThat(second.tryExecute("ALTER TABLE t ADD w integer")).isEqualTo("55P03");
    assertThat(first.tryExecute("COMMIT")).isEqualTo(SUCCESS);
    assertThat(first.query("SELECT * FROM next")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE next AS TABLE t",
        "CREATE TABLE next (LIKE t INCLUDING ALL); INSERT INTO next SELECT id, v + 0 FROM t"
      })
  void firstLongRebuildReservesItsSource(String copy) {
    enlargeSource();

    assertThat(runBeside(copy, WRITE, "DROP TABLE t; ALTER TABLE next RENAME TO t"))
        .isEqualTo("55P03 00000");
  }

  @Test
  void longFullCopyThatKeptItsSourceDoesNotReserveItAgain() {
    enlargeSource();

    assertThat(runBeside("CREATE TABLE backup_1 AS TABLE t", WRITE, "SELECT 1"))
        .isEqualTo("55P03 00000");
    assertThat(runBeside("CREATE TABLE backup_2 AS TABLE t", WRITE, "SELECT 1"))
        .isEqualTo("00000 00000");
  }

  @Test
  void longModelOfAllColumnsBuildsBesideWritesOfItsSource() {
    enlargeSource();
    first.execute(
        "CREATE SCHEMA marts_%s; CREATE ROLE reader_%1$s; GRANT SELECT ON t TO reader_%1$s;"
                .formatted(getSchemaName())
            + "GRANT ALL ON SCHEMA %s TO reader_%1$s".formatted(getSchemaName()));

    for (String copy :
        List.of(
            "CREATE TABLE model__dbt_tmp AS (SELECT * FROM t)",
            "SET LOCAL application_name = 'dbt'; CREATE TABLE incremental AS (SELECT * FROM t)",
            "CREATE TABLE marts_%s.model AS TABLE t",
            "SET LOCAL ROLE reader_%s; CREATE TABLE extract AS TABLE t",
            TEMPORARY_COPY)) {
      assertThat(runBeside(copy.formatted(getSchemaName()), WRITE, "SELECT 1"))
          .as(copy)
          .isEqualTo("00000 00000");
    }
  }

  @Test
  void longCopyReservesItsSourceWhileItsJobGoesOnToChangeIt() {
    enlargeSource();
    String copy = "CREATE TEMPORARY TABLE staged_%d AS SELECT max(v) AS v FROM t";
    String update = "UPDATE t SET v = (TABLE staged_%d) WHERE id = 2";

    assertThat(runBeside(copy.formatted(1), WRITE, update.formatted(1))).isEqualTo("00000 40001");
    first = connect(0);
    assertThat(runBeside(copy.formatted(2), WRITE, update.formatted(2))).isEqualTo("55P03 00000");
    assertThat(runBeside(copy.formatted(3), WRITE, "SELECT 1")).isEqualTo("55P03 00000");
    assertThat(runBeside(copy.formatted(4), WRITE, "SELECT 1")).isEqualTo("00000 00000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM model WHERE id IN (SELECT id FROM t WHERE v > 0)",
        "CREATE TEMPORARY TABLE closed AS SELECT id FROM t WHERE v > 0; DELETE FROM model WHERE id IN (TABLE closed)"
      })
  void moveConflictsIfItsStatementsSawDifferentRowsOfAJoinedTable(String deletion) {
    first.execute("INSERT INTO model TABLE t", "CREATE TABLE archive (LIKE t)");
    String copy =
        "CREATE TEMPORARY TABLE staged AS SELECT * FROM model WHERE id IN (SELECT id FROM t WHERE v > 0)";

    assertThat(runBeside(copy, WRITE, "INSERT INTO archive TABLE staged; " + deletion))
        .isEqualTo("00000 40001");
  }

  @Test
  void refreshReservesItsSourcesAtOnce() {
    first.execute("CREATE MATERIALIZED VIEW stored AS SELECT * FROM t ORDER BY id LIMIT 5");

    assertThat(runBeside("REFRESH MATERIALIZED VIEW stored", WRITE, "SELECT 1"))
        .isEqualTo("55P03 00000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM i JOIN t USING (id)",
        "SELECT * FROM t JOIN i USING (id)",
        "SELECT * FROM i LEFT JOIN t USING (id)",
        "SELECT * FROM t WHERE id IN (SELECT id FROM i)",
        "SELECT * FROM i WHERE EXISTS (SELECT FROM t WHERE t.id = i.id)",
        "SELECT * FROM i JOIN t USING (id) JOIN t AS other ON other.id = i.v",
        "INSERT INTO receipts SELECT t.v FROM i JOIN t USING (id)"
      })
  void joinWithWritingWithConflictsOnlyWithItsKeys(String main) {
    first.execute("CREATE TABLE receipts (v integer)");
    String statement = "WITH i AS (INSERT INTO model VALUES (1, 1) RETURNING *) " + main;

    assertThat(runBeside(statement, "UPDATE t SET v = 5 WHERE id = 2", "SELECT 1"))
        .isEqualTo("00000 00000");
    assertThat(runBeside(statement, WRITE, "SELECT 1")).isEqualTo("00000 40001");
  }

  @Test
  void joinWithWritingWithConflictsWithNewRowOfItsKey() {
    String statement =
        "WITH i AS (INSERT INTO model VALUES (7, 1) RETURNING *) SELECT * FROM i LEFT JOIN t USING (id)";

    assertThat(runBeside(statement, "INSERT INTO t VALUES (7, 0)", "SELECT 1"))
        .isEqualTo("00000 40001");
  }
}
