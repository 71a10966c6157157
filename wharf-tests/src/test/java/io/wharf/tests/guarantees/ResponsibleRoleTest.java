package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each evaluation sees exactly what the responsible role may see, up to its commit. */
class ResponsibleRoleTest extends InProcessClusterTest {
  private SqlClient user;

  @BeforeEach
  void createUser() {
    run(
        "CREATE ROLE :north; CREATE ROLE :south; CREATE USER :user IN ROLE :north;"
            + "GRANT ALL ON SCHEMA :schema TO :user;"
            + "CREATE TABLE t (region text, v integer);"
            + "INSERT INTO t VALUES (':north', 1), (':south', 2), (':user', 3), ('wharf', 4);"
            + "GRANT SELECT, DELETE ON t TO :user");
    user = cluster.connect(1, expand("user=:user&currentSchema=:schema"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          pg_has_role(region, 'member') | 4
          region = current_user | 3
          region = session_user | 3
          """)
  void refreshAppliesPoliciesOfViewOwner(String condition, long expectedSum) {
    createPolicy(condition);
    user.execute("CREATE MATERIALIZED VIEW m AS TABLE t");
    run("REFRESH MATERIALIZED VIEW m");
    assertThat(user.queryLong("SELECT sum(v) FROM m")).isEqualTo(expectedSum);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT query FROM system.queries WHERE user_name = 'wharf' AND query LIKE '%INSERT%'",
        "SELECT query FROM system.query_history WHERE user_name = 'wharf'",
        "SELECT table_name FROM system.files WHERE table_name LIKE 'hidden%'"
      })
  void refreshReadsSystemTablesAsViewOwner(String query) {
    run("CREATE TABLE hidden AS SELECT 1; CREATE TEMP TABLE hidden_temporary AS SELECT 1");
    cluster.flushHistory();
    user.execute("CREATE MATERIALIZED VIEW m AS " + query);
    assertThat(first.queryRows(query)).isNotEmpty();
    run("REFRESH MATERIALIZED VIEW m");
    assertThat(user.queryRows("TABLE m")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          pg_has_role(region, 'member') | REVOKE :north FROM :user | 40001
          NOT pg_has_role(region, 'member') | GRANT :south TO :user | 40001
          pg_has_role(region, ':north', 'member') | REVOKE :north FROM :user | 40001
          has_table_privilege('gate', 'SELECT') | REVOKE SELECT ON gate FROM :north | 40001
          region IN (SELECT role_name FROM system.role_members WHERE direct) | REVOKE :north FROM :user | 40001
          pg_has_role(region, 'member') | CREATE USER other_:user IN ROLE :north | 00000
          has_table_privilege('gate', 'SELECT') | GRANT SELECT ON gate TO :south | 00000
          has_table_privilege('gate', 'SELECT') | CREATE TABLE other (id integer); GRANT ALL ON other TO :user | 00000
          has_table_privilege('gate', 'SELECT') | REVOKE :north FROM :user | 40001
          has_table_privilege('gate', 'SELECT') | DROP TABLE gate; CREATE TABLE gate (id integer) | 40001
          NOT has_column_privilege('gate', 'id', 'UPDATE') | GRANT UPDATE (id) ON gate TO :north | 40001
          has_table_privilege(lower('gate'), 'SELECT') | REVOKE SELECT ON gate FROM :north | 40001
          region IN (SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'member')) | CREATE USER other_:user | 00000
          region IN (SELECT rolname FROM pg_roles r WHERE pg_has_role(current_user, r.oid, 'member')) | CREATE USER other_:user | 00000
          region IN (SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'member')) | REVOKE :north FROM :user | 40001
          region IN (SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'member') AND NOT rolcanlogin) | ALTER ROLE :north LOGIN | 40001
          region IN (SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'member') OR rolcanlogin) | ALTER ROLE :south LOGIN | 40001
          """)
  void commitValidatesAccessThatPolicyReads(String condition, String change, String sqlState) {
    run("CREATE TABLE gate (id integer); GRANT SELECT ON gate TO :north");
    createPolicy(condition);
    user.execute("BEGIN");
    assertThat(user.execute("DELETE FROM t")).isPositive();
    run(change);
    assertThat(user.tryExecute("COMMIT")).isEqualTo(sqlState.equals("00000") ? SUCCESS : sqlState);
  }

  @Test
  void accessFunctionsHonorAdminOptionAndNull() {
    String query =
        expand(
            "SELECT pg_has_role(':north', 'MEMBER WITH ADMIN OPTION'),"
                + " pg_has_role(':south', 'usage with grant option, member'),"
                + " pg_has_role(oid, ':north', 'MEMBER') FROM pg_roles WHERE rolname = current_user");
    assertThat(user.query(query)).isEqualTo("f f t");
    run("GRANT :south TO :north WITH ADMIN OPTION; GRANT :north TO :user WITH ADMIN OPTION");
    assertThat(user.query(query)).isEqualTo("t t t");
    for (String call :
        List.of(
            "pg_has_role(NULL, 'MEMBER')",
            "pg_has_role('wharf', NULL)",
            "pg_has_role(NULL, 'wharf', 'MEMBER')",
            "has_table_privilege(NULL, 'SELECT')",
            "has_table_privilege('t', NULL)",
            "has_schema_privilege('public', NULL)",
            "has_column_privilege('t', NULL, 'SELECT')")) {
      assertThat(user.query("SELECT " + call + " IS NULL")).as(call).isEqualTo("t");
      assertThat(first.query("SELECT " + call + " IS NULL")).as(call).isEqualTo("t");
    }
  }

  @Test
  void restoredTableKeepsLastPoliciesAndGainsNoPrivilege() {
    long version = first.queryLong("SELECT max(sequence) FROM system.commits");
    createPolicy("region = current_user");
    run("ALTER DEFAULT PRIVILEGES IN SCHEMA :schema GRANT ALL ON TABLES TO :user");
    run("DROP TABLE t");
    run("RESTORE TABLE t TO VERSION AS OF " + version);
    assertThat(user.query("SELECT sum(v) FROM t")).isEqualTo("3");
    assertThat(user.tryExecute("TRUNCATE t")).isEqualTo("42501");
  }

  @Test
  void restoredTableHidesAllRowsIfPolicyIsInapplicable() {
    long version = first.queryLong("SELECT max(sequence) FROM system.commits");
    createPolicy("true");
    run(
        "ALTER TABLE t ADD COLUMN visible boolean; CREATE POLICY q ON t AS RESTRICTIVE USING (visible)");
    run("DROP TABLE t");
    assertThat(first.collectNotices("RESTORE TABLE t TO VERSION AS OF " + version))
        .anyMatch(notice -> notice.contains("row security but no policy"));
    run("GRANT SELECT ON t TO :user");
    assertThat(user.query("SELECT count(*) FROM t")).isEqualTo("0");
  }

  @Test
  void uncommittedGrantEndsWithItsAuthorization() {
    run("REVOKE ALL ON t FROM :user; ALTER TABLE t OWNER TO :user");
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "GRANT SELECT ON t TO PUBLIC");
    run("ALTER TABLE t OWNER TO wharf");
    assertThat(user.tryExecute("TABLE t")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON t FROM :user; GRANT SELECT (region) ON t TO :user",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY"
      })
  void incrementalViewIsBuiltOnlyWhileOwnerMayReadItsInput(String restriction) {
    String status =
        expand(
            "SELECT failure IS NULL FROM system.materialized_views WHERE schema_name = ':schema'");
    user.execute("CREATE MATERIALIZED VIEW m AS SELECT count(*), sum(v) FROM t");
    run("REFRESH MATERIALIZED VIEW m");
    assertThat(first.query(status)).isEqualTo("t");
    run(restriction);
    run("REFRESH MATERIALIZED VIEW m");
    assertThat(first.query(status)).isEqualTo("f");
  }

  @Test
  void explainOmitsViewsOfHiddenColumns() {
    run("CREATE MATERIALIZED VIEW m AS SELECT v, region, count(*) FROM t GROUP BY 1, 2");
    second.execute("REFRESH MATERIALIZED VIEW m");
    assertThat(user.query("EXPLAIN SELECT count(*) FROM t WHERE region > ''"))
        .contains("materialized view");
    run("REVOKE SELECT ON t FROM :user; GRANT SELECT (region) ON t TO :user");
    assertThat(user.query("EXPLAIN SELECT count(*) FROM t WHERE region > ''"))
        .doesNotContain("materialized view");
  }

  @Test
  void onlySuperuserRaisesConnectionLimit() {
    run("ALTER USER :user CREATEROLE");
    user.execute(expand("CREATE USER new_:user"));
    run("ALTER USER new_:user CONNECTION LIMIT 2");
    assertThat(user.tryExecute(expand("ALTER USER new_:user CONNECTION LIMIT -1")))
        .isEqualTo("42501");
    assertThat(user.tryExecute(expand("ALTER USER new_:user CONNECTION LIMIT 3")))
        .isEqualTo("42501");
    assertThat(user.tryExecute(expand("ALTER USER new_:user CONNECTION LIMIT 1")))
        .isEqualTo(SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"regions", "region_view"})
  void policyReadsOnlyReplacementsOfKnownOwners(String sourceName) {
    String creation =
        "CREATE TABLE regions AS SELECT '%s' AS name; GRANT SELECT ON regions TO PUBLIC";
    run("GRANT ALL ON SCHEMA :schema TO :south");
    run("SET ROLE :south;" + creation.formatted("wharf") + "; RESET ROLE");
    run("CREATE VIEW region_view AS TABLE regions; GRANT SELECT ON region_view TO PUBLIC");
    createPolicy("region IN (SELECT name FROM " + sourceName + ")");
    run("SET ROLE :south; DROP TABLE regions;" + creation.formatted(":north") + "; RESET ROLE");
    assertThat(user.query("SELECT v FROM t")).isEqualTo("1");

    run("DROP TABLE regions");
    user.execute(expand(creation.formatted(":south")));

    assertThat(user.tryExecute("SELECT v FROM t")).isEqualTo("42501");
    run("ALTER POLICY p ON t USING (region IN (SELECT name FROM " + sourceName + "))");
    assertThat(user.query("SELECT v FROM t")).isEqualTo("2");
  }

  @Test
  void policyReadsReassignedView() {
    run("GRANT ALL ON SCHEMA :schema TO :south");
    run(
        "SET ROLE :south; CREATE VIEW regions AS SELECT 'wharf' AS name;"
            + "GRANT SELECT ON regions TO PUBLIC; RESET ROLE");
    createPolicy("region IN (SELECT name FROM regions)");

    run("REASSIGN OWNED BY :south TO :north");

    assertThat(user.query("SELECT v FROM t")).isEqualTo("4");
  }

  @Test
  void writeByKeyUnderMembershipPolicyConflictsOnlyWithItsKeys() {
    run(
        "INSERT INTO t SELECT ':north', n FROM generate_series(5, 100000) n;"
            + "ALTER TABLE t ADD PRIMARY KEY (v);"
            + "CREATE TABLE keys AS SELECT 1 AS v; GRANT SELECT ON keys TO :user");
    createPolicy("pg_has_role(region, 'member')");
    user.execute("BEGIN", "DELETE FROM t WHERE v IN (SELECT v FROM keys)");

    run("UPDATE t SET region = ':north' WHERE v = 7");

    assertThat(user.tryExecute("COMMIT")).isEqualTo(SqlClient.SUCCESS);
  }

  @Test
  void formerOwnerKeepsNoGrant() {
    run(
        "GRANT UPDATE (v) ON t TO :user; ALTER TABLE t OWNER TO :user; ALTER TABLE t OWNER TO :south");
    assertThat(user.tryExecute("TABLE t")).isEqualTo("42501");
    assertThat(user.tryExecute("UPDATE t SET v = 0")).isEqualTo("42501");
  }

  @Test
  void recreatedRoleCannotSignalSessionOfDroppedNamesake() {
    run("CREATE USER old_:user");
    int processId = cluster.connect(1, expand("user=old_:user")).getProcessId();
    run("DROP USER old_:user; CREATE USER old_:user CONNECTION LIMIT 1");
    assertThat(
            cluster
                .connect(0, expand("user=old_:user"))
                .tryExecute("SELECT pg_terminate_backend(%d)".formatted(processId)))
        .isEqualTo("42501");
  }

  @Test
  void recreatedRoleCannotVacuumDroppedTablesOfNamesake() {
    run("CREATE USER old_:user; ALTER TABLE t OWNER TO old_:user");
    long version = first.queryLong("SELECT max(sequence) FROM system.commits");
    run("DROP TABLE t; DROP USER old_:user; CREATE USER old_:user");

    cluster.connect(0, expand("user=old_:user")).execute("VACUUM DROPPED");

    assertThat(first.query("SELECT count(*) FROM t FOR VERSION AS OF " + version)).isEqualTo("4");
  }

  @Test
  void locationGrantCoversNoHiddenFile(@TempDir Path directory) throws IOException {
    Path root = Files.createDirectory(directory.toRealPath().resolve(".granted"));
    Files.writeString(Files.createDirectory(root.resolve(".aws")).resolve("credentials"), "key\n");
    run("GRANT ALL ON LOCATION '%s' TO :user".formatted(root));
    user.execute("CREATE TABLE lines (line text)");
    assertThat(user.tryExecute("COPY lines FROM '%s/.aws/credentials'".formatted(root)))
        .isEqualTo("42501");
    assertThat(user.tryExecute("COPY lines TO '%s/.profile'".formatted(root))).isEqualTo("42501");
    Path visible = Files.writeString(root.resolve("lines.txt"), "line\n");
    assertThat(user.execute("COPY lines FROM '%s'".formatted(visible))).isOne();
  }

  @Test
  void adminOptionOnMonitorRoleDelegatesIt() {
    run("GRANT pg_monitor TO :user WITH ADMIN OPTION");
    assertThat(user.tryExecute(expand("GRANT pg_monitor TO :south"))).isEqualTo(SUCCESS);
    assertThat(first.tryExecute("ALTER ROLE pg_monitor LOGIN")).isEqualTo("42501");
  }

  @Test
  void misusedFunctionsCauseNoInternalError() {
    user.execute("CREATE FUNCTION f(x int) RETURNS int RETURN x");
    assertThat(user.tryExecute("ALTER VIEW \"f/1\" RENAME TO g")).isEqualTo("42809");
    assertThat(first.tryExecute("TABLE system.functions")).isEqualTo(SUCCESS);
    assertThat(first.tryExecute("EXPLAIN ANALYZE SELECT pg_cancel_backend(1)")).isEqualTo("0A000");
    assertThat(first.tryExecute("EXPLAIN SELECT pg_cancel_backend(1)")).isEqualTo("0A000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          pg_has_role(region, 'member') | region <> '' AND v = 7 | 40001
          pg_has_role(region, 'member') | region <> '' AND v = 8 | 40001
          EXISTS (SELECT FROM bounds WHERE region < name) | v = 7 | 00000
          EXISTS (SELECT FROM bounds WHERE region < name) | v = 8 | 00000
          (SELECT count(*) FROM bounds WHERE region < name) > 0 | v = 7 | 40001
          (SELECT count(*) FROM bounds WHERE region < name) > 0 | v = 8 | 40001
          region IN (SELECT name FROM bounds) | v = 7 | 00000
          region = current_user | v = 7 | 00000
          pg_has_role(region, 'member') | region = 'other' AND v = 7 | 00000
          """)
  void conflictDoesNotDependOnHiddenValue(String policy, String guess, String sqlState) {
    run("CREATE TABLE bounds AS SELECT 'o' AS name; GRANT SELECT ON bounds TO :user");
    run("ALTER TABLE t ADD UNIQUE (region)");
    createPolicy(policy);
    user.execute("BEGIN", "CREATE TABLE own (id integer)", "DELETE FROM t WHERE " + guess);
    run("INSERT INTO t VALUES ('zone', 7)");
    assertThat(user.tryExecute("COMMIT")).isEqualTo(sqlState.equals("00000") ? SUCCESS : sqlState);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void conflictOfSourceDoesNotDependOnHiddenValue(int guess) {
    run("INSERT INTO t SELECT 'wharf', n FROM generate_series(10, 1000) n");
    run("CREATE TABLE regions AS SELECT 'wharf' AS name; GRANT SELECT ON regions TO :user");
    createPolicy("region IN (SELECT name FROM regions)");
    user.execute("CREATE TABLE own (row_count bigint)");
    user.execute("BEGIN", "INSERT INTO own SELECT count(*) FROM t WHERE v = " + guess);
    run("INSERT INTO t VALUES ('zone', 7)");
    assertThat(user.tryExecute("COMMIT")).isEqualTo(SUCCESS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO t VALUES ('hidden', 7) | 00000
          INSERT INTO t VALUES ('listed', 8), (':user', 8) | 00000
          INSERT INTO t VALUES (NULL, 7) | 00000
          INSERT INTO regions VALUES ('other', 'hidden') | 00000
          INSERT INTO t VALUES ('listed', 7) | 40001
          INSERT INTO t VALUES (':user', 7) | 40001
          DELETE FROM t WHERE region = 'listed' | 40001
          UPDATE t SET region = 'listed' WHERE region = 'secret' | 40001
          INSERT INTO regions VALUES (':user', 'secret') | 40001
          DELETE FROM regions | 40001
          """)
  void writeUnderAlternativePoliciesConflictsWithExactlyItsVisibleRows(
      String change, String sqlState) {
    run("CREATE TABLE regions (login text, name varchar(20)); GRANT SELECT ON regions TO :user");
    run("INSERT INTO regions VALUES (':user', 'listed'), (':user', 'unused'), (':user', NULL)");
    run("INSERT INTO t VALUES ('listed', 7), ('secret', 7)");
    createPolicy("region IN (SELECT name FROM regions WHERE login = current_user)");
    run("CREATE POLICY q ON t USING (region = current_user)");
    run("CREATE POLICY r ON t USING (EXISTS (SELECT FROM regions WHERE login = 'anyone'))");
    run("CREATE POLICY s ON t USING (region < (SELECT min(name) FROM regions WHERE login = ''))");
    user.execute("BEGIN");
    assertThat(user.execute("DELETE FROM t WHERE v = 7")).isOne();
    run(change);
    assertThat(user.tryExecute("COMMIT")).isEqualTo(sqlState);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          EXISTS | INSERT INTO t VALUES ('hidden', 7), (NULL, 7), ('listed', 8) | 00000
          EXISTS | INSERT INTO t VALUES ('restricted', 7) | 00000
          EXISTS | INSERT INTO regions VALUES ('other', 'secret', 9) | 00000
          EXISTS | INSERT INTO t VALUES ('listed', 7) | 40001
          EXISTS | INSERT INTO t VALUES ('unused', 7) | 40001
          EXISTS | DELETE FROM t WHERE region = 'listed' | 40001
          EXISTS | UPDATE t SET region = 'listed' WHERE region = 'secret' | 40001
          EXISTS | INSERT INTO regions VALUES (':user', 'secret', 9) | 40001
          EXISTS | UPDATE regions SET max_v = 0 WHERE name = 'listed' | 40001
          NOT EXISTS | INSERT INTO t VALUES ('listed', 7), ('hidden', 8) | 00000
          NOT EXISTS | INSERT INTO t VALUES ('hidden', 7) | 40001
          NOT EXISTS | INSERT INTO t VALUES (NULL, 7) | 40001
          NOT EXISTS | DELETE FROM regions WHERE name = 'listed' | 40001
          """)
  void writeUnderCorrelatedPolicyConflictsWithExactlyItsVisibleRows(
      String operator, String change, String sqlState) {
    run("CREATE TABLE regions (login text, name varchar(20), max_v bigint)");
    run("GRANT SELECT ON regions TO :user; INSERT INTO t VALUES ('listed', 7), ('secret', 7)");
    run(
        "INSERT INTO regions VALUES (':user', 'listed', 9), (':user', 'unused', 9),"
            + " (':user', 'restricted', 6), (':user', NULL, 9)");
    createPolicy(
        operator
            + " (SELECT 1 FROM regions r WHERE r.name = t.region AND login = current_user AND v <= max_v)");
    user.execute("BEGIN");
    assertThat(user.execute("DELETE FROM t WHERE v = 7")).isOne();
    run(change);
    assertThat(user.tryExecute("COMMIT")).isEqualTo(sqlState);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          EXISTS | UPDATE parents SET is_open = false WHERE id = 6 | 00000
          EXISTS | INSERT INTO parents VALUES (2000, true); INSERT INTO t VALUES ('new', 6), ('new', 2) | 00000
          EXISTS | UPDATE parents SET is_open = false WHERE id = 1 | 40001
          EXISTS | UPDATE parents SET is_open = true WHERE id = 2 | 40001
          EXISTS | INSERT INTO t VALUES ('new', 1) | 40001
          NOT EXISTS | INSERT INTO t VALUES ('new', 1), ('new', 3), ('new', 2000) | 00000
          NOT EXISTS | INSERT INTO t VALUES ('new', 2) | 40001
          NOT EXISTS | DELETE FROM parents WHERE id = 1 | 40001
          """)
  void conditionOnCorrelatedColumnNarrowsConflictsInBothTables(
      String operator, String change, String sqlState) {
    run("CREATE TABLE parents AS SELECT id, id <> 2 AS is_open FROM generate_series(1, 1000) id");
    run("GRANT SELECT ON parents TO :user");
    createPolicy(operator + " (SELECT FROM parents WHERE id = v AND is_open)");
    user.execute("BEGIN");
    assertThat(user.execute("DELETE FROM t WHERE v IN (1, 2)")).isOne();
    run(change);
    assertThat(user.tryExecute("COMMIT")).isEqualTo(sqlState);
  }

  @Test
  void writeUnderLargeCorrelatedPolicyConflictsWithRowBeyondTheEvaluatedOnes() {
    run("CREATE TABLE listed AS SELECT n FROM generate_series(1, 1000) n");
    run("GRANT SELECT ON listed TO :user");
    createPolicy("EXISTS (SELECT FROM listed WHERE n = v)");
    user.execute("BEGIN", "DELETE FROM t WHERE region = 'wharf'");
    run("INSERT INTO t VALUES ('wharf', 1000)");
    assertThat(user.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void writeOfNoRowsUnderAlternativePoliciesConflictsWithNewRegionAndRow() {
    run("CREATE TABLE regions (name text); GRANT SELECT ON regions TO :user");
    createPolicy(
        "region IN (SELECT name FROM regions) OR EXISTS (SELECT FROM regions WHERE name = '')");
    user.execute("BEGIN", "CREATE TABLE own (id integer)", "DELETE FROM t WHERE v = 7777");
    run("INSERT INTO t VALUES ('new', 7777); INSERT INTO regions VALUES ('new')");
    assertThat(user.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void temporaryTableBelongsToRoleThatCreatedIt() {
    run("CREATE TEMP TABLE login_rows AS SELECT 1; SET ROLE :north");
    run("CREATE TEMP TABLE role_rows AS SELECT 1");
    assertThat(first.tryExecute("TABLE login_rows")).isEqualTo("42501");
    assertThat(first.tryExecute("DROP TABLE login_rows")).isEqualTo("42501");
    assertThat(first.query("TABLE role_rows")).isEqualTo("1");
    run("SET ROLE :south");
    assertThat(first.tryExecute("TABLE role_rows")).isEqualTo("42501");
    run("SET ROLE :user");
    assertThat(first.query("TABLE role_rows")).isEqualTo("1");
  }

  @Test
  void errorDoesNotDependOnBoundsOfHiddenRows() {
    run("CREATE TABLE u AS SELECT k FROM generate_series(0, 10) k; GRANT SELECT ON u TO :user");
    run("ALTER TABLE t ADD s text");
    run("INSERT INTO t SELECT ':user', v, 'a' FROM generate_series(1, 100000) v");
    run("INSERT INTO t SELECT 'hidden', v, 'm' FROM generate_series(1, 100000) v");
    createPolicy("region = current_user");
    String query = "SELECT count(*) FROM u JOIN t ON v = 1 / k WHERE s = ";

    assertThat(Stream.of("'z'", "'m'").map(guess -> user.tryExecute(query + guess)))
        .containsExactly("22012", "22012");
  }

  @Test
  void errorDoesNotDependOnBoundsOfRowsThatViewHides() {
    run("CREATE TABLE u AS SELECT k FROM generate_series(0, 10) k; GRANT SELECT ON u TO :user");
    run("ALTER TABLE t ADD s text; REVOKE ALL ON t FROM :user");
    run("INSERT INTO t SELECT 'shown', v, 'a' FROM generate_series(1, 100000) v");
    run("INSERT INTO t SELECT 'hidden', v, 'm' FROM generate_series(1, 100000) v");
    run("CREATE VIEW shown AS SELECT * FROM t WHERE length(region) = 5");
    run("GRANT SELECT ON shown TO :user");
    String query = "SELECT count(*) FROM u JOIN shown ON v = 1 / k WHERE s = ";

    assertThat(Stream.of("'z'", "'m'").map(guess -> user.tryExecute(query + guess)))
        .containsExactly("22012", "22012");
  }

  private void createPolicy(String condition) {
    run("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (" + condition + ")");
  }

  private void run(String template) {
    first.execute(expand(template));
  }

  private String expand(String template) {
    return template
        .replaceAll(":(user|north|south)", "$1_" + getSchemaName())
        .replace(":schema", getSchemaName());
  }
}
