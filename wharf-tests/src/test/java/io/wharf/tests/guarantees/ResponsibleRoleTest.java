package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
