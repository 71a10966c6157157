package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction validates the index names, roles and privileges that it looked up, and no more. */
class CatalogReadValidationTest extends InProcessClusterTest {
  @BeforeEach
  void createObjects() {
    first.execute(
        expandNames(
            String.join(
                ";",
                "CREATE TABLE t (id integer)",
                "CREATE TABLE u (id integer)",
                "CREATE TABLE log (id integer)",
                "CREATE INDEX existing ON t (id)",
                "CREATE SCHEMA $_other",
                "CREATE ROLE $_leaver",
                "CREATE ROLE $_successor",
                "ALTER DEFAULT PRIVILEGES IN SCHEMA $ GRANT SELECT ON TABLES TO $_leaver")));
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED,CREATE INDEX j ON t (id),CREATE INDEX j ON u (id)",
    "READ COMMITTED,CREATE INDEX ON t (id),CREATE INDEX t_id_idx ON u (id)",
    "READ COMMITTED,CREATE INDEX t_id_idx ON u (id),CREATE INDEX ON t (id)",
    "READ COMMITTED,CREATE TABLE v (id integer PRIMARY KEY),CREATE INDEX v_pkey ON u (id)",
    "READ COMMITTED,CREATE TABLE v (a_b integer UNIQUE),CREATE TABLE v_a (b integer UNIQUE)",
    "READ COMMITTED,CREATE TABLE v (LIKE t INCLUDING ALL),CREATE INDEX v_id_idx ON u (id)",
    "SERIALIZABLE,DROP INDEX IF EXISTS j,CREATE INDEX j ON u (id)",
    "SERIALIZABLE,CREATE INDEX IF NOT EXISTS existing ON u (id),DROP INDEX existing",
    "READ COMMITTED,CREATE TABLE report (id integer),DROP OWNED BY $_leaver",
    "READ COMMITTED,CREATE VIEW report AS SELECT 1 AS id,DROP OWNED BY $_leaver",
    "SERIALIZABLE,CREATE TABLE report AS SELECT 1 AS id,DROP OWNED BY $_leaver",
    "READ COMMITTED,DROP OWNED BY $_leaver,CREATE TABLE report (id integer)",
    "READ COMMITTED,REASSIGN OWNED BY $_leaver TO $_successor,ALTER TABLE t OWNER TO $_leaver",
    "SERIALIZABLE,GRANT SELECT ON ALL TABLES IN SCHEMA $ TO $_successor,CREATE TABLE v (id integer)",
    "SERIALIZABLE,DROP ROLE IF EXISTS $_absent,CREATE ROLE $_absent"
  })
  void changedLookupIsConflict(String isolation, String ownSql, String otherSql) {
    assertThat(commitAfterConcurrentStatement(isolation, ownSql, otherSql)).isEqualTo("40001");
    assertThat(second.query("SELECT count(*) FROM log")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED,CREATE INDEX j ON t (id),CREATE INDEX k ON u (id)",
    "READ COMMITTED,CREATE INDEX ON t (id),CREATE INDEX ON u (id)",
    "READ COMMITTED,DROP INDEX existing; CREATE INDEX existing ON t (id),CREATE INDEX k ON u (id)",
    "READ COMMITTED,CREATE TABLE v (id integer PRIMARY KEY),CREATE TABLE w (id integer PRIMARY KEY)",
    "READ COMMITTED,CREATE TABLE v (id integer),ALTER DEFAULT PRIVILEGES IN SCHEMA $ GRANT SELECT ON TABLES TO $_successor",
    "READ COMMITTED,GRANT SELECT ON ALL TABLES IN SCHEMA $ TO $_successor,CREATE TABLE v (id integer)",
    "READ COMMITTED,DROP OWNED BY $_successor,CREATE TABLE v (id integer)",
    "READ COMMITTED,REASSIGN OWNED BY $_leaver TO $_successor,CREATE TABLE v (id integer)",
    "SERIALIZABLE,GRANT SELECT ON ALL TABLES IN SCHEMA $ TO $_successor,CREATE TABLE $_other.v (id integer)",
    "SERIALIZABLE,ALTER DEFAULT PRIVILEGES IN SCHEMA $ GRANT INSERT ON TABLES TO $_leaver; CREATE TABLE v (id integer); DROP OWNED BY $_leaver,CREATE ROLE $_absent"
  })
  void unrelatedChangeIsNoConflict(String isolation, String ownSql, String otherSql) {
    assertThat(commitAfterConcurrentStatement(isolation, ownSql, otherSql)).isEqualTo(SUCCESS);
  }

  @Test
  void pinnedSnapshotDoesNotRestoreRevokedDefaultPrivilege() {
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO log VALUES (1)");
    second.execute(expandNames("DROP OWNED BY $_leaver"));
    first.execute("CREATE TABLE report (id integer)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  private String commitAfterConcurrentStatement(String isolation, String ownSql, String otherSql) {
    first.execute(
        "BEGIN ISOLATION LEVEL " + isolation, expandNames(ownSql), "INSERT INTO log VALUES (1)");
    second.execute(expandNames(otherSql));
    return first.tryExecute("COMMIT");
  }

  /** Replaces {@code $} with the test's schema name, because the tests share roles and schemas. */
  private String expandNames(String sql) {
    return sql.replace("$", getSchemaName());
  }
}
