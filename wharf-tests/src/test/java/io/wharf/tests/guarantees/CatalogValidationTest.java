package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.guarantees.InProcessCluster.Pause;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement was bound from is validated when its snapshot moves, and at COMMIT. */
class CatalogValidationTest extends InProcessClusterTest {
  @Test
  void longWriteDoesNotCombineReplacedViewWithNewerSnapshot() {
    createTable(10_000);
    first.execute(
        "CREATE TABLE blue AS SELECT id FROM t",
        "CREATE TABLE green (id integer)",
        "CREATE VIEW feed AS SELECT id FROM blue",
        "BEGIN",
        "CREATE OR REPLACE VIEW feed AS SELECT id FROM green",
        "DELETE FROM blue USING t WHERE blue.id = t.id");
    // The reservation of an idle transaction would expire.
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> load =
        first.startExecution("INSERT INTO green SELECT generate_series(1, 10000); COMMIT");
    pause.awaitCall();
    CompletableFuture<String> merge =
        second.startExecution(
            "MERGE INTO t USING (SELECT id FROM feed WHERE id > 0) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 1");
    Concurrency.waitUntil(
        "the MERGE has reserved its rows",
        () -> cluster.getCommits().getFreshSnapshot().getReservations().size() == 2);
    pause.resume();

    assertThat(load.join()).isEqualTo(SqlClient.SUCCESS);
    assertThat(merge.join()).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource({
    "SERIALIZABLE, information_schema.tables, CREATE TABLE other (id integer), 40001",
    "SERIALIZABLE, information_schema.views, CREATE VIEW other AS TABLE t, 40001",
    "SERIALIZABLE, pg_attribute, ALTER TABLE t ADD other integer, 40001",
    "SERIALIZABLE, pg_namespace, CREATE SCHEMA other_schema, 40001",
    "SERIALIZABLE, pg_class, CREATE TEMP TABLE other (id integer), 00000",
    "SERIALIZABLE, pg_class, DELETE FROM t, 00000",
    "SERIALIZABLE, pg_type, CREATE SCHEMA type_lookup_schema, 00000",
    "SERIALIZABLE, pg_type JOIN pg_namespace n ON n.oid = typnamespace, DROP TABLE t, 00000",
    "SERIALIZABLE, (SELECT 't'::regclass) r, CREATE TABLE other (id integer), 00000",
    "SERIALIZABLE, (SELECT 't'::regclass::oid) r, DROP TABLE t, 40001",
    "SERIALIZABLE, (SELECT to_regclass('other')) r, CREATE TABLE other (id integer), 40001",
    "SERIALIZABLE, (SELECT to_regclass('oth' || 'er')) r, CREATE TABLE other (id integer), 40001",
    "SERIALIZABLE, pg_class WHERE oid <> 't'::regclass, CREATE TABLE other (id integer), 40001",
    "SERIALIZABLE, pg_settings, CREATE TABLE other (id integer), 00000",
    "READ COMMITTED, pg_class, CREATE TABLE other (id integer), 00000"
  })
  void validatesCatalogQueriesOfPinnedTransaction(
      String level, String source, String other, String expected) {
    createTable(1);
    first.execute(
        "BEGIN ISOLATION LEVEL " + level,
        "SELECT count(*) FROM " + source,
        "CREATE TABLE own (id integer)");
    second.execute(other);
    assertThat(first.tryExecute("COMMIT")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD COLUMN IF NOT EXISTS v integer",
        "DROP COLUMN IF EXISTS absent",
        "SET (auto_compaction = false)"
      })
  void alterThatChangesNothingAbortsNoWriter(String action) {
    createTable(1);
    first.execute("BEGIN", "UPDATE t SET v = 1");
    second.execute("ALTER TABLE t " + action);
    first.execute("COMMIT");
    assertDurableResult("TABLE t", "1 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM t WHERE id IN (TABLE w) | CREATE OR REPLACE VIEW w AS SELECT 2 AS id | COMMIT",
        "DELETE FROM t WHERE id IN (TABLE w) | DROP VIEW w | SELECT 1",
        "DELETE FROM t; DROP TABLE IF EXISTS u | CREATE TABLE u AS TABLE t | COMMIT",
        "CREATE TABLE u (LIKE t) | ALTER TABLE t ADD note text | COMMIT",
        "ERASE FROM t WHERE id = 5000000000 | ALTER TABLE t ALTER id TYPE bigint | COMMIT"
      })
  void writeConflictsWithRedefinitionOfNameThatItUsed(
      String write, String redefinition, String nextStatement) {
    createTable(2);
    first.execute("ALTER TABLE t SET (erase_key = 'id')", "CREATE VIEW w AS SELECT 1 AS id");
    first.execute("BEGIN", write);
    second.execute(redefinition);

    assertThat(first.tryExecute(nextStatement)).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource({"READ COMMITTED, 00000", "SERIALIZABLE, 40001"})
  void viewOfQueryIsValidatedOnlyInPinnedSnapshot(String level, String expectedState) {
    createTable(2);
    first.execute("CREATE VIEW w AS SELECT 1 AS id");
    first.execute("BEGIN ISOLATION LEVEL " + level, "TABLE w", "DELETE FROM t WHERE id = 1");
    second.execute("CREATE OR REPLACE VIEW w AS SELECT 2 AS id");

    assertThat(first.tryExecute("COMMIT")).isEqualTo(expectedState);
  }

  @Test
  void ownChangesOfNamesDoNotConflictWithUnrelatedCommits() {
    createTable(2);
    first.execute(
        "BEGIN",
        "ALTER TABLE t RENAME TO u",
        "CREATE VIEW w AS TABLE u",
        "CREATE TABLE t AS TABLE w");
    second.execute("CREATE VIEW unrelated AS SELECT 1");
    first.execute("DROP VIEW w", "DROP TABLE u", "COMMIT");

    assertDurableResult("SELECT count(*) FROM t", "2");
  }

  @Test
  void longWriteKeepsSnapshotThatQueryWithoutScanPinned() {
    createTable(1_000_000);
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    second.execute("INSERT INTO t VALUES (0, 0)");

    assertThat(first.execute("CREATE TABLE u AS TABLE t")).isEqualTo(1_000_000);
  }

  @Test
  void timestampAfterSnapshotSelectsThatSnapshot() {
    createTable(2);
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    second.execute("DELETE FROM t");

    assertThat(first.query("SELECT count(*) FROM t FOR TIMESTAMP AS OF current_date + 2"))
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"day*.parquet", "day1.parquet"})
  void adoptionThatSkipsFilesConflictsOnlyWithTruncate(String pattern, @TempDir Path directory)
      throws SQLException {
    String addFiles = "ALTER TABLE t ADD FILES '%s/%s'".formatted(directory, pattern);
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      for (int id = 1; id <= 2; id++) {
        duckDb
            .createStatement()
            .execute("COPY (SELECT %d AS id) TO '%s/day%d.parquet'".formatted(id, directory, id));
      }
    }
    first.execute(
        "CREATE TABLE t (id integer)",
        "ALTER TABLE t ADD FILES '%s/day1.parquet'".formatted(directory));
    first.execute("BEGIN", addFiles, "INSERT INTO t VALUES (3)");
    second.execute("INSERT INTO t VALUES (4)", "DELETE FROM t WHERE id = 1");
    first.execute("SELECT 1");
    second.execute("TRUNCATE t");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO t VALUES (1, 0) | 23505",
        "UPDATE t SET v = 1 / v WHERE id = 1 | 22012"
      })
  void serializableValidatesRowsThatMadeWriteFail(String write, String expectedState) {
    createTable(2);
    first.execute("ALTER TABLE t SET (unique_key = 'id')", "CREATE TABLE children (id integer)");
    first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE", "SAVEPOINT attempt");
    assertThat(first.tryExecute(write)).isEqualTo(expectedState);
    first.execute("ROLLBACK TO attempt", "INSERT INTO children VALUES (1)");
    second.execute("DELETE FROM t WHERE id = 1");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void repeatableSampleKeepsItsRowsAndConflictsAfterCompaction() {
    createTable(2000);
    String sample = "SELECT id FROM t TABLESAMPLE BERNOULLI (1) REPEATABLE (7) ORDER BY id";
    first.execute("INSERT INTO t SELECT id + 2000, 0 FROM t");
    String expectedIds = first.query(sample);
    first.execute("CREATE TABLE u (id integer)", "BEGIN", "INSERT INTO u " + sample);
    long sampledId = first.queryLong("SELECT min(id) FROM u");
    second.execute("OPTIMIZE t");
    String compactedIds = second.query(sample);
    second.execute("DELETE FROM t WHERE id = " + sampledId);

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(compactedIds).isEqualTo(expectedIds);
  }

  @Test
  void repeatableSampleIncludesUncommittedRows() {
    createTable(0);
    String count = "SELECT count(*) FROM t TABLESAMPLE BERNOULLI (50) REPEATABLE (7)";
    first.execute("BEGIN", "INSERT INTO t SELECT generate_series(1, 200000), 0");
    assertThat(first.queryLong(count)).isBetween(90_000L, 110_000L);
    first.execute(count, count, "COMMIT");

    second.execute("SET wharf.result_cache = off");
    assertDurableResult(count, second.query(count));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE owned OWNER TO %s | REASSIGN OWNED BY %s TO wharf | 40001",
        "GRANT ALL ON owned TO PUBLIC | REASSIGN OWNED BY %s TO wharf | 40001",
        "DROP TABLE owned | REASSIGN OWNED BY %s TO wharf | 40001",
        "ALTER TABLE owned DROP v | REASSIGN OWNED BY %s TO wharf | 40001",
        "TRUNCATE t | REVOKE TRUNCATE ON t FROM %s_group | 40001",
        "TRUNCATE t | REVOKE %1$s_group FROM %1$s | 40001",
        "CREATE TABLE u (id integer) | REVOKE CREATE ON SCHEMA %1$s FROM %1$s | 40001",
        "TRUNCATE t | REVOKE INSERT ON t FROM %s_group | 00000",
        "CREATE TABLE u AS TABLE owned; TRUNCATE u | ALTER ROLE %s CONNECTION LIMIT 9 | 00000"
      })
  void privilegesMustHoldAtCommit(String write, String accessChange, String expectedState) {
    createTable(2);
    String roleName = getSchemaName();
    first.execute(
        """
        CREATE ROLE %1$s_group; CREATE ROLE %1$s IN ROLE %1$s_group;
        GRANT ALL ON SCHEMA %1$s TO %1$s; GRANT ALL ON t TO %1$s_group"""
            .formatted(roleName));
    second.execute("SET ROLE " + roleName, "CREATE TABLE owned AS TABLE t");
    second.execute("BEGIN", write.formatted(roleName));
    first.execute(accessChange.formatted(roleName));

    assertThat(second.tryExecute("COMMIT")).isEqualTo(expectedState);
  }

  @Test
  void formerSuperuserCannotCommit() {
    first.execute("CREATE USER demoted SUPERUSER");
    SqlClient demoted = cluster.connect(0, "user=demoted");
    demoted.execute("BEGIN", "CREATE USER successor SUPERUSER");
    first.execute("ALTER ROLE demoted NOSUPERUSER");

    assertThat(demoted.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void dropOwnedConflictsWithNewOwnerOfTable() {
    createTable(2);
    first.execute("CREATE ROLE former", "ALTER TABLE t OWNER TO former");
    first.execute("BEGIN", "DROP OWNED BY former");
    second.execute("ALTER TABLE t OWNER TO wharf");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }
}
