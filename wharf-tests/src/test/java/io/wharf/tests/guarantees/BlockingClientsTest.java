package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** Clients that stall, or that may only read, do not keep others from writing. */
class BlockingClientsTest extends InProcessClusterTest {
  private static final String LONG_UPDATE = "UPDATE t SET v = 1 WHERE id % 100000 = 0";
  private static final String CREATE_SUMMARY =
      "CREATE TEMP TABLE summary AS SELECT count(*) + sum(v) AS total FROM t";

  @Test
  void readersTemporaryTableBlocksNoWriterAndMeetsNoConflict() {
    createTable(1_100_000);
    SqlClient reader = connectReader("temporary_reader");
    long expectedTotal = 1_100_000;

    for (String isolation : new String[] {"READ COMMITTED", "SERIALIZABLE"}) {
      reader.execute("BEGIN ISOLATION LEVEL " + isolation, CREATE_SUMMARY);
      assertThat(cluster.getCommits().getFreshSnapshot().getReservations()).isEmpty();
      first.execute("INSERT INTO t VALUES (0, 0)");
      reader.execute("SELECT 1", "COMMIT");

      assertThat(reader.queryLong("SELECT total FROM summary")).isEqualTo(expectedTotal++);
      reader.execute("DROP TABLE summary");
    }
  }

  @Test
  void validatesReadersTemporaryTableIfItFeedsPermanentTable() {
    createTable(10);
    SqlClient reader = connectReader("promoted_reader");
    reader.execute("BEGIN", CREATE_SUMMARY);

    first.execute("INSERT INTO t VALUES (0, 0)", "GRANT UPDATE ON t TO promoted_reader");

    assertThat(reader.tryExecute("UPDATE t SET v = (SELECT total FROM summary)"))
        .isEqualTo("40001");
  }

  @Test
  void reservationExpiresWhileClientSendsNoCopyData() throws SQLException {
    createTable(1_100_000);
    first.execute("BEGIN", LONG_UPDATE);
    CopyIn copy =
        first.getConnection().unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");

    second.execute("SET lock_timeout = '30s'");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 100000")).isEqualTo(SqlClient.SUCCESS);

    copy.endCopy();
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void reservationExpiresAndCancellationArrivesWhileClientReadsNoRows() throws SQLException {
    createTable(1_100_000);
    first.execute("BEGIN", LONG_UPDATE);
    CopyOut copy =
        first
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SELECT id, repeat('x', 100) FROM t) TO STDOUT");

    second.execute("SET lock_timeout = '30s'");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 100000")).isEqualTo(SqlClient.SUCCESS);

    second.execute("SELECT pg_cancel_backend(%d)".formatted(first.getProcessId()));
    Concurrency.waitUntil(
        "the COPY has ended",
        () ->
            second
                .query("SELECT state FROM pg_stat_activity WHERE pid = " + first.getProcessId())
                .startsWith("idle"));
    assertThatThrownBy(
            () -> {
              while (copy.isActive()) {
                copy.readFromCopy();
              }
            })
        .hasMessageContaining("canceling statement");
  }

  @Test
  void onlySuperuserRaisesTempFileLimit() {
    SqlClient reader = connectReader("spiller");

    reader.execute("SET temp_file_limit = '1GB'", "SET temp_file_limit = '100GB'");
    assertThat(reader.tryExecute("SET temp_file_limit = '101GB'")).isEqualTo("42501");
    assertThat(reader.tryExecute("SELECT set_config('temp_file_limit', '-1', false)"))
        .isEqualTo("42501");
    assertThat(reader.tryExecute("ALTER ROLE spiller SET temp_file_limit = -1")).isEqualTo("42501");
    assertThatThrownBy(() -> cluster.connect(0, "user=spiller&options=-c%20temp_file_limit=-1"))
        .hasMessageContaining("42501");

    first.execute("SET temp_file_limit = -1", "ALTER ROLE spiller SET temp_file_limit = '1MB'");
    reader.execute("ALTER ROLE spiller RESET ALL");
    SqlClient limited = cluster.connect(0, "user=spiller");
    assertThat(limited.query("SHOW temp_file_limit")).isEqualTo("1MB");
    assertThat(limited.tryExecute("SET temp_file_limit = '2MB'")).isEqualTo("42501");
  }

  @Test
  void seriesOfAltersLogsOnlyLastDefinitionAndRespectsSavepoints() {
    createTable(1);
    first.execute(
        "BEGIN",
        "ALTER TABLE t ADD a int DEFAULT 1",
        "SAVEPOINT s",
        "ALTER TABLE t ADD b int",
        "ALTER TABLE t ADD c int",
        "ROLLBACK TO s");
    for (int index = 0; index < 50; index++) {
      first.execute("ALTER TABLE t ADD c%d int DEFAULT %d".formatted(index, index));
    }
    first.execute("ALTER TABLE t ALTER c7 SET DEFAULT 0", "COMMIT");

    assertThat(
            cluster.getCommits().getRecentCommits().stream()
                .mapToInt(commit -> commit.changes().size()))
        .allMatch(changeCount -> changeCount < 10);
    assertThat(second.tryExecute("SELECT b FROM t")).isEqualTo("42703");
    assertDurableResult("SELECT id, a, c7, c49 FROM t", "1 1 7 49");
  }

  private SqlClient connectReader(String name) {
    first.execute(
        "CREATE USER " + name,
        "GRANT USAGE ON SCHEMA %s TO %s".formatted(getSchemaName(), name),
        "CREATE TABLE IF NOT EXISTS t (id int)",
        "GRANT SELECT ON t TO " + name);
    SqlClient reader = cluster.connect(0, "user=" + name);
    reader.execute("SET search_path = " + getSchemaName());
    return reader;
  }
}
