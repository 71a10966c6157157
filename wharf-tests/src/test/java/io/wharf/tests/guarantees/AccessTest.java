package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.tests.guarantees.InProcessCluster.Pause;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Roles, privileges and limits. The administrator and the user are on different coordinators. */
class AccessTest extends InProcessClusterTest {
  private static final String DENIED = "42501";
  private static final List<String> TABLE_PRIVILEGES =
      List.of("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "MAINTAIN", "ERASE");

  private String userName;
  private SqlClient user;

  @BeforeEach
  void createUser() {
    userName = "user_" + getSchemaName();
    run(
        "CREATE USER :user; GRANT USAGE ON SCHEMA :schema TO :user;"
            + "CREATE TABLE t (id integer, v integer)"
            + " WITH (auto_compaction = false, erase_key = 'id', unique_key = 'id');"
            + "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)");
    user = logIn(1, "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT | SELECT count(*) FROM t
          SELECT | WITH unused AS (TABLE t) SELECT 1
          SELECT | SELECT 1 WHERE false AND EXISTS (SELECT FROM t)
          SELECT | EXPLAIN TABLE t
          SELECT | SELECT * FROM t FOR VERSION AS OF :version
          SELECT | SELECT * FROM table_changes('t', :version, :version)
          SELECT | CREATE TEMP TABLE copied AS TABLE t
          SELECT | CREATE TEMP TABLE copied (LIKE t)
          SELECT | SELECT set_config('application_name', v::text, false) FROM t
          INSERT | INSERT INTO t VALUES (4, 0) RETURNING 1
          INSERT SELECT | INSERT INTO t VALUES (4, 0) RETURNING *
          UPDATE | UPDATE t SET v = 1
          UPDATE SELECT | UPDATE t SET v = v + 1
          UPDATE SELECT | UPDATE t SET v = 1 WHERE EXISTS (SELECT t.* WHERE true)
          DELETE | DELETE FROM t
          DELETE | EXPLAIN ANALYZE DELETE FROM t
          DELETE SELECT | DELETE FROM t RETURNING t.id
          DELETE SELECT | DELETE FROM t USING (VALUES (1)) s (k) WHERE id = k
          INSERT | MERGE INTO t USING (VALUES (9)) s (k) ON false WHEN NOT MATCHED THEN INSERT VALUES (k, 0)
          SELECT UPDATE DELETE | MERGE INTO t USING (VALUES (1)) s (k) ON id = k WHEN MATCHED AND false THEN DELETE WHEN MATCHED THEN UPDATE SET v = 1
          TRUNCATE | TRUNCATE t
          MAINTAIN | OPTIMIZE t
          MAINTAIN | VACUUM t
          ERASE | ERASE FROM t WHERE id = 1
          SELECT INSERT UPDATE DELETE | RESTORE TABLE t TO VERSION AS OF :version
          """)
  void statementNeedsExactlyItsPrivileges(String privileges, String template) {
    String sql =
        template.replace(":version", first.query("SELECT max(sequence) FROM system.commits"));
    List<String> required = List.of(privileges.split(" "));
    for (String missing : required) {
      run("GRANT ALL ON t TO :user; REVOKE " + missing + " ON t FROM :user");
      assertThat(user.tryExecute(sql)).as("without %s", missing).isEqualTo(DENIED);
    }
    assertThat(first.query("SELECT count(*), sum(v) FROM t")).isEqualTo("3 0");
    run("REVOKE ALL ON t FROM :user; GRANT " + String.join(", ", required) + " ON t TO :user");
    assertThat(
            TABLE_PRIVILEGES.stream()
                .filter(
                    name ->
                        user.query("SELECT has_table_privilege('t', '" + name + "')").equals("t")))
        .containsExactlyInAnyOrderElementsOf(required);
    assertThat(user.tryExecute(sql)).isEqualTo(SUCCESS);
  }

  @Test
  void reportsPrivilegesOfPublic() {
    run("GRANT SELECT, UPDATE (v) ON t TO PUBLIC; GRANT DELETE ON t TO :user");

    assertThat(
            first.query(
                """
                SELECT has_table_privilege('public', 't', 'SELECT'),
                  has_column_privilege('public', 't', 'v', 'UPDATE'), has_table_privilege('public', 't', 'DELETE')"""))
        .isEqualTo("t t f");
  }

  @Test
  void privilegesOnRowsAllowNoDefinitionOrAdministration(@TempDir Path directory) {
    run("CREATE VIEW w AS TABLE t; GRANT ALL ON ALL TABLES IN SCHEMA :schema TO PUBLIC");
    for (String sql :
        List.of(
            "DROP TABLE t",
            "ALTER TABLE t ADD COLUMN c integer",
            "ALTER TABLE t OWNER TO :user",
            "DROP VIEW w",
            "ALTER VIEW w RENAME TO x",
            "CREATE OR REPLACE VIEW w AS SELECT 1",
            "CREATE TABLE public.n (a integer)",
            "EXPLAIN ANALYZE CREATE TABLE n AS SELECT 1",
            "CREATE SCHEMA n",
            "DROP SCHEMA :schema CASCADE",
            "GRANT SELECT ON t TO :user",
            "REVOKE ALL ON ALL TABLES IN SCHEMA :schema FROM PUBLIC",
            "GRANT CREATE ON SCHEMA :schema TO :user",
            "GRANT CREATE ON DATABASE wharf TO :user",
            "ALTER DEFAULT PRIVILEGES FOR ROLE wharf GRANT ALL ON TABLES TO :user",
            "OPTIMIZE t PURGE",
            "VACUUM t RETAIN '0 seconds'",
            "VACUUM",
            "COPY t TO ':directory/out.csv'",
            "COPY t FROM ':directory/in.csv'",
            "ALTER TABLE t ADD FILES ':directory/*.parquet'",
            "CREATE TEMP TABLE n FROM ICEBERG ':directory'",
            "CREATE USER n",
            "DROP USER wharf",
            "ALTER USER :user SUPERUSER",
            "ALTER USER :user CONNECTION LIMIT -1",
            "ALTER USER :user RESET wharf.max_memory",
            "ALTER USER wharf PASSWORD 'x'",
            "GRANT wharf TO :user",
            "REASSIGN OWNED BY wharf TO :user",
            "REASSIGN OWNED BY :user TO wharf")) {
      assertThat(user.tryExecute(expand(sql).replace(":directory", directory.toString())))
          .as(sql)
          .isEqualTo(DENIED);
    }
    assertThat(directory).isEmptyDirectory();
    assertThat(user.query("SELECT count(*) FROM w")).isEqualTo("3");
    run("REVOKE USAGE ON SCHEMA :schema FROM :user");
    assertThat(user.tryExecute("TABLE t")).isEqualTo(DENIED);
  }

  @Test
  void copyThroughTheClientNeedsOnlyTablePrivileges() throws Exception {
    CopyManager copy = user.getConnection().unwrap(PGConnection.class).getCopyAPI();
    assertThatThrownBy(() -> copy.copyIn("COPY t FROM STDIN", new StringReader("4\t0\n")))
        .hasMessageContaining("lacks INSERT");
    assertThatThrownBy(() -> copy.copyOut("COPY t TO STDOUT", new StringWriter()))
        .hasMessageContaining("lacks SELECT");
    run("GRANT SELECT, INSERT ON t TO :user");
    assertThat(copy.copyIn("COPY t FROM STDIN", new StringReader("4\t0\n"))).isOne();
    assertThat(copy.copyOut("COPY t TO STDOUT", new StringWriter())).isEqualTo(4);
  }

  @Test
  void revocationReachesPreparedStatementsPinnedSnapshotsAndPastVersions() throws SQLException {
    run("GRANT SELECT ON t TO :user");
    String past =
        "SELECT * FROM t FOR VERSION AS OF "
            + user.query("SELECT max(sequence) FROM system.commits");
    SqlClient pinned = logIn(1, "");
    pinned.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE t");
    user.execute("PREPARE p AS TABLE t", past);
    try (PreparedStatement prepared = user.getConnection().prepareStatement("TABLE t")) {
      for (int i = 0; i < 10; i++) {
        prepared.execute();
      }
      run("REVOKE SELECT ON t FROM :user");
      assertThatThrownBy(prepared::execute).hasMessageContaining("lacks SELECT");
    }
    assertThat(user.tryExecute("EXECUTE p")).isEqualTo(DENIED);
    assertThat(pinned.tryExecute("TABLE t")).isEqualTo(DENIED);
    assertThat(user.tryExecute(past)).isEqualTo(DENIED);

    run("DROP TABLE t; CREATE TABLE t (id integer); GRANT SELECT ON t TO :user");
    assertThat(user.tryExecute(past)).as("a dropped table of the same name").isEqualTo(DENIED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT ALL ON r TO :user | :rebuild; GRANT ALL ON r TO :user | TABLE r | true
          ALTER TABLE r OWNER TO :user | :rebuild; ALTER TABLE r OWNER TO :user | TABLE r | true
          GRANT SELECT (id) ON r TO :user | :rebuild; GRANT SELECT (id) ON r TO :user | SELECT id FROM r | true
          GRANT ALL ON r TO :user | :rebuild; GRANT ALL ON r TO :user | UPDATE r SET id = 2 | false
          ALTER TABLE r OWNER TO :user | :rebuild; ALTER TABLE r OWNER TO :user | DROP TABLE r | false
          GRANT ALL ON r TO :user | :rebuild | TABLE r | false
          GRANT ALL ON r TO :user | DROP TABLE r | TABLE r | false
          SELECT 1 | :rebuild; GRANT ALL ON r TO :user | TABLE r | false
          GRANT ALL ON r TO :user | REVOKE ALL ON r FROM :user; :rebuild; GRANT ALL ON r TO :user | TABLE r | false
          ALTER TABLE r OWNER TO :user | ALTER TABLE r OWNER TO wharf; :rebuild; GRANT ALL ON r TO :user | TABLE r | false
          GRANT ALL ON r TO :user | :hide; :rebuild; GRANT ALL ON r TO :user | TABLE r | false
          GRANT ALL ON r TO :user | :rebuild; GRANT ALL ON r TO :user; :hide | TABLE r | false
          GRANT ALL ON r TO :user; :hide | :rebuild; GRANT ALL ON r TO :user | TABLE r | false
          CREATE ROLE g_:user; GRANT g_:user TO :user; GRANT ALL ON r TO g_:user | REVOKE g_:user FROM :user; :rebuild; GRANT ALL ON r TO :user | TABLE r | false
          """)
  void pinnedTransactionReadsRebuiltTableOnlyWithUnbrokenPrivilege(
      String setUp, String change, String statement, boolean isAllowed) {
    String hide = "ALTER TABLE r ENABLE ROW LEVEL SECURITY";
    run("CREATE TABLE r AS SELECT 1 AS id; " + setUp.replace(":hide", hide));
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    run(
        change
            .replace(":hide", hide)
            .replace(":rebuild", "DROP TABLE r; CREATE TABLE r AS SELECT 2 AS id"));
    if (isAllowed) {
      assertThat(user.query(statement)).isEqualTo("1");
      run("REVOKE ALL ON r FROM :user; ALTER TABLE r OWNER TO wharf");
    }
    assertThat(user.tryExecute(statement)).isEqualTo("40001");
    user.execute("ROLLBACK");
  }

  @Test
  void viewReadsWithItsOwnersPrivilegesAndKeepsItsGrants() {
    run("CREATE VIEW w AS SELECT id FROM t; GRANT SELECT ON w TO :user");
    run("CREATE OR REPLACE VIEW w AS SELECT id FROM t WHERE id = 1; ALTER VIEW w RENAME TO x");
    assertThat(user.query("TABLE x")).isEqualTo("1");
    assertThat(user.tryExecute("SELECT * FROM x, t")).isEqualTo(DENIED);

    run("GRANT CREATE ON SCHEMA :schema TO :user; GRANT SELECT ON t TO :user");
    user.execute("CREATE VIEW own AS TABLE t");
    run("REVOKE SELECT ON t FROM :user");
    assertThat(user.tryExecute("TABLE own")).isEqualTo(DENIED);
    assertThat(user.tryExecute("ALTER VIEW own OWNER TO wharf")).isEqualTo(DENIED);

    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE x");
    run("DROP VIEW own; CREATE VIEW own AS SELECT 1; GRANT SELECT ON own TO :user");
    assertThat(user.tryExecute("TABLE own"))
        .as("the old query, with a new owner")
        .isEqualTo("40001");
    user.execute("ROLLBACK");

    run("DROP VIEW x; CREATE VIEW x AS TABLE t");
    assertThat(user.tryExecute("TABLE x")).isEqualTo(DENIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n.* FROM notes n WHERE id % 2 = 1",
        "SELECT n.* FROM notes n JOIN visible USING (id)",
        "SELECT n.* FROM notes n, visible v WHERE n.id = v.id OR n.id = v.id + 2",
        "SELECT * FROM notes n WHERE EXISTS (SELECT FROM visible v WHERE v.id = n.id)",
        "SELECT * FROM notes WHERE id NOT IN (SELECT id + 1 FROM visible)",
        "SELECT * FROM notes WHERE id = (SELECT min(id) FROM visible)",
        "SELECT * FROM notes GROUP BY id, note HAVING min(id) = 1",
        "TABLE notes EXCEPT SELECT * FROM notes WHERE id = 2"
      })
  void viewRevealsNoHiddenRowInAnError(String definition) {
    run(
        "CREATE TABLE notes (id, note) AS VALUES (1, '7'), (2, 'secret');"
            + "CREATE TABLE visible AS SELECT 1 AS id;"
            + "CREATE VIEW w AS "
            + definition
            + "; GRANT SELECT ON w TO :user");
    for (String query :
        List.of(
            "SELECT count(*) FROM w WHERE note::integer = 7",
            "SELECT count(*) FROM w WHERE 1 / (id - 2) < 0",
            "SELECT count(*) FROM w WHERE id + 2147483646 > 0",
            "SELECT count(*) FROM w WHERE 'a' LIKE CASE note WHEN 'secret' THEN '\\' ELSE 'a' END",
            "SELECT count(*) FROM w WHERE (CASE note WHEN 'secret' THEN DATE '300000-01-01' END)::timestamp IS NULL",
            "SELECT count(*) FROM w JOIN generate_series(1, 9) g (n) ON note::integer = n",
            "SELECT count(*) FROM w a JOIN w b ON a.note::integer = b.note::integer",
            "SELECT count(*) FROM generate_series(1, 9) g (n) WHERE n IN (SELECT note::integer FROM w)",
            "SELECT count(*) FROM generate_series(1, 9) g (n) WHERE EXISTS (SELECT FROM w WHERE id = n AND note::integer = 7)",
            "SELECT count((SELECT sum(note::integer) FROM w WHERE id = n)) FROM generate_series(1, 9) g (n)",
            "SELECT count(*) FROM w WHERE (SELECT note::integer) = 7",
            "SELECT count(*) FROM w, generate_series(7, note::integer)",
            "SELECT count(DISTINCT note::integer) FROM w",
            "SELECT id FROM w ORDER BY note::integer LIMIT 1")) {
      assertThat(user.query(query)).as(query).isEqualTo("1");
    }
  }

  @Test
  void viewRevealsNoFiguresOfHiddenRows() {
    run("CREATE VIEW w AS SELECT id FROM t WHERE id = 1; GRANT SELECT ON w TO :user");
    user.execute("PREPARE read_view AS TABLE w");
    List<String> explains =
        List.of("EXPLAIN TABLE w", "EXPLAIN ANALYZE TABLE w", "EXPLAIN EXECUTE read_view");
    String stageCount = "SELECT count(*) FROM system.stages WHERE scanned_row_count > 0";
    explains.forEach(sql -> assertThat(user.tryExecute(sql)).as(sql).isEqualTo(DENIED));
    user.execute("SELECT pg_sleep(id * 0.3) FROM w");
    assertThat(user.query(stageCount)).isEqualTo("0");

    run("GRANT SELECT ON t TO :user");
    explains.forEach(sql -> assertThat(user.query(sql)).contains("Scan"));
    user.execute("SELECT pg_sleep(id * 0.3) FROM w");
    assertThat(user.query(stageCount)).isNotEqualTo("0");
  }

  @Test
  void searchPathOfTheReaderSelectsNoTableInAView() {
    String version = "SELECT max(sequence) FROM system.commits";
    String before = first.query(version);
    run(
        "CREATE SCHEMA hidden_:schema; CREATE TABLE hidden_:schema.t AS SELECT 7 AS id;"
            + "INSERT INTO t VALUES (4, 0)");
    run(
        "CREATE VIEW w AS SELECT id FROM table_changes('t', %s, %s); GRANT SELECT ON w TO :user"
            .formatted(before, first.query(version)));
    user.execute(expand("SET search_path = hidden_:schema, :schema"));
    assertThat(user.query("TABLE w")).isEqualTo("4");
    user.execute("CREATE VIEW pg_temp.t AS SELECT 1 AS id");
    assertThat(user.query("TABLE w")).isEqualTo("4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON w TO :user | DROP VIEW w; CREATE VIEW w AS TABLE t
          GRANT SELECT ON w TO :user | ALTER VIEW w RENAME TO x; CREATE VIEW w AS TABLE t
          DROP VIEW w | DROP VIEW w; CREATE VIEW w AS TABLE t
          CREATE OR REPLACE VIEW w AS SELECT 2 | ALTER VIEW w OWNER TO wharf
          GRANT ALL ON SCHEMA :user TO :user | DROP SCHEMA :user; CREATE SCHEMA :user
          GRANT SELECT ON w TO :user_peer | DROP ROLE :user_peer; CREATE ROLE :user_peer
          DROP SCHEMA :user | DROP SCHEMA :user; CREATE SCHEMA :user
          """)
  void ownersChangeDoesNotReachAnotherOwnersObjectOfTheSameName(String own, String concurrent) {
    run(
        "CREATE SCHEMA AUTHORIZATION :user; CREATE VIEW w AS SELECT 1; ALTER VIEW w OWNER TO :user");
    run("GRANT CREATE ON SCHEMA :schema TO :user; CREATE ROLE :user_peer");
    user.execute("BEGIN", expand(own));
    run(concurrent);
    assertThat(user.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void uniqueViolationShowsTheKeyOnlyToReadersOfTheTable() {
    run(
        "CREATE TABLE u (a integer, b text) WITH (unique_key = 'a, b');"
            + "INSERT INTO u VALUES (1, 'hidden'), (2, 'hidden'); GRANT UPDATE ON u TO :user");
    assertThatThrownBy(() -> user.execute("UPDATE u SET a = 3"))
        .hasMessageContaining("duplicate key")
        .hasMessageNotContaining("hidden");
    run("GRANT SELECT ON u TO :user");
    assertThatThrownBy(() -> user.execute("UPDATE u SET a = 3"))
        .hasMessageContaining("(3, hidden)");
  }

  @Test
  void creatorOwnsItsTablesUntilTheyAreReassigned() {
    run("GRANT CREATE ON SCHEMA :schema TO :user");
    user.execute(
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "CREATE TABLE own AS SELECT 1 AS a",
        "UPDATE own SET a = a + 1",
        "ALTER TABLE own RENAME TO renamed",
        "GRANT SELECT ON renamed TO PUBLIC",
        "COMMIT",
        "CREATE TEMP TABLE scratch AS TABLE renamed",
        "DELETE FROM scratch WHERE a = 2");
    String ownerQuery =
        expand(
            "SELECT tableowner FROM pg_tables WHERE schemaname = ':schema' AND tablename = 'renamed'");
    assertThat(first.query(ownerQuery)).isEqualTo(userName);
    assertThat(first.tryExecute(expand("DROP USER :user"))).isEqualTo("2BP01");

    run("REASSIGN OWNED BY :user TO wharf");
    user.execute("CREATE TABLE discarded (a integer)", "CREATE VIEW w AS TABLE discarded");
    run("DROP OWNED BY :user; DROP USER :user");
    run("CREATE USER :user SUPERUSER");
    assertThat(first.query(ownerQuery)).isEqualTo("wharf");
    assertThat(first.tryExecute("TABLE discarded")).isEqualTo("42P01");
    assertThat(user.tryExecute("TABLE t")).as("a session of the dropped role").isEqualTo("28000");
  }

  @Test
  void groupsDefaultPrivilegesAndPasswordsSurviveARestartFromACheckpoint() throws IOException {
    run(
        "CREATE ROLE :user_readers; CREATE ROLE :user_team IN ROLE :user_readers;"
            + "GRANT :user_team TO :user; ALTER USER :user PASSWORD 'pässword';"
            + "ALTER USER :user SET statement_timeout = '7s';"
            + "ALTER DEFAULT PRIVILEGES IN SCHEMA :schema GRANT SELECT ON TABLES TO :user_readers;"
            + "CREATE TABLE later AS SELECT 5; REVOKE TEMP ON DATABASE wharf FROM PUBLIC");
    assertThat(first.tryExecute(expand("GRANT :user TO :user_readers"))).isEqualTo("0LP01");
    run("VACUUM RETAIN '0 seconds'");
    cluster.close();
    cluster.restartNodes();
    first = connect(0);

    assertThatThrownBy(() -> logIn(1, "&password=other")).hasMessageContaining("28P01");
    user = logIn(1, "&password=pässword");
    assertThat(user.query("TABLE later")).isEqualTo("5");
    assertThat(user.query("SHOW statement_timeout")).isEqualTo("7s");
    assertThat(user.tryExecute("TABLE t")).isEqualTo(DENIED);
    assertThat(user.tryExecute("CREATE TEMP TABLE n (a integer)")).isEqualTo(DENIED);
    run("GRANT TEMP ON DATABASE wharf TO PUBLIC; DROP ROLE :user_team");
    assertThat(user.tryExecute("TABLE later")).isEqualTo(DENIED);
  }

  @Test
  void setRoleTakesTheRolesPrivilegesWhileTheMembershipLasts() {
    run("SET ROLE :user");
    assertThat(first.query("SELECT current_user, session_user")).isEqualTo(userName + " wharf");
    assertThat(first.tryExecute("TABLE t")).isEqualTo(DENIED);
    run("RESET ROLE; CREATE ROLE :user_team; GRANT CREATE, USAGE ON SCHEMA :schema TO :user_team");
    assertThat(user.tryExecute("SET ROLE wharf")).isEqualTo(DENIED);
    assertThat(user.tryExecute("SELECT set_config('role', 'wharf', false)")).isEqualTo(DENIED);
    assertThat(logIn(1, "&options=-c%20role=wharf").tryExecute("TABLE t")).isEqualTo(DENIED);

    run("GRANT :user_team TO :user");
    assertThat(
            user.query(
                expand(
                    "SELECT pg_has_role(':user_team', 'member'), pg_has_role('wharf', 'member')")))
        .isEqualTo("t f");
    user.execute(expand("SET ROLE :user_team"), "CREATE TABLE shared (a integer)");
    run("REVOKE :user_team FROM :user");
    assertThat(user.tryExecute("TABLE shared")).isEqualTo(DENIED);
    user.execute("SET ROLE NONE");
    assertThat(user.tryExecute("TABLE shared")).as("the group owns it").isEqualTo(DENIED);
  }

  @Test
  void loginFollowsTheRolesAttributesOnEveryCoordinator() throws SQLException {
    assertThatThrownBy(() -> cluster.connect(1, "user=missing")).hasMessageContaining("28000");
    user.getConnection()
        .unwrap(PGConnection.class)
        .alterUserPassword(userName, "own".toCharArray(), null);
    run("ALTER USER :user CONNECTION LIMIT 2");
    logIn(0, "&password=own");
    assertThatThrownBy(() -> logIn(0, "&password=own")).hasMessageContaining("53300");
    run("ALTER USER :user CONNECTION LIMIT -1 VALID UNTIL '2001-01-01'");
    assertThatThrownBy(() -> logIn(1, "&password=own")).hasMessageContaining("28P01");
    run("ALTER USER :user VALID UNTIL 'infinity' NOLOGIN");
    assertThatThrownBy(() -> logIn(1, "&password=own")).hasMessageContaining("28000");

    assertThat(first.tryExecute("ALTER USER wharf NOSUPERUSER")).isEqualTo(DENIED);
    assertThat(first.tryExecute("DROP ROLE pg_monitor")).isEqualTo(DENIED);
    assertThat(first.tryExecute(expand("CREATE USER :user"))).isEqualTo("42710");
    assertThat(first.tryExecute("CREATE USER public")).isEqualTo("42939");
    assertThat(first.tryExecute("GRANT SELECT ON t TO missing")).isEqualTo("42704");
    assertThat(first.tryExecute("GRANT USAGE ON t TO PUBLIC")).isEqualTo("0LP01");
    assertThat(first.tryExecute("GRANT SELECT ON t TO PUBLIC WITH GRANT OPTION"))
        .isEqualTo("0A000");

    first.execute("BEGIN", expand("ALTER USER :user LOGIN"));
    second.execute(expand("ALTER USER :user PASSWORD 'new'"));
    assertThat(first.tryExecute("COMMIT")).as("a lost update of the password").isEqualTo("40001");
  }

  @Test
  void systemTablesHideOtherUsersStatementsAndFiguresAndAllSecrets() {
    run("ERASE FROM t WHERE id = 3");
    run("SELECT 'confidential'");
    first.execute(expand("ALTER USER :user PASSWORD 'hunter2'"));
    assertThat(first.tryExecute(expand("ALTER USER :user SET password = 'hunter2'")))
        .isEqualTo("42704");
    assertThatThrownBy(() -> first.execute("CREATE USER n PASSWORD hunter2"))
        .hasMessageNotContaining("hunter2");
    assertThatThrownBy(() -> first.execute("COPY t FROM 's3://key:hunter2@bucket/a'"))
        .hasMessageContaining("22023")
        .hasMessageNotContaining("hunter2");
    assertThat(first.query("SELECT query FROM system.queries") + first.query("TABLE system.roles"))
        .contains("confidential", "PASSWORD <redacted>")
        .doesNotContain("hunter2", "SCRAM-SHA-256$");

    String figures =
        expand(
            """
            SELECT EXISTS (SELECT FROM system.files WHERE schema_name = ':schema'),
              EXISTS (SELECT FROM system.tables WHERE schema_name = ':schema'),
              EXISTS (SELECT FROM system.erasures WHERE schema_name = ':schema'),
              (SELECT reltuples > 0 FROM pg_class WHERE oid = 't'::regclass)""");
    assertThat(user.query(figures)).isEqualTo("f f f f");
    assertThat(user.query("SELECT query FROM system.queries")).doesNotContain("confidential");
    run("GRANT SELECT ON t TO :user; GRANT pg_monitor TO :user");
    assertThat(user.query(figures)).isEqualTo("t t t t");
    assertThat(user.query("SELECT count(object_name) FROM system.files")).isEqualTo("0");
    assertThat(user.query("SELECT query FROM system.queries")).contains("confidential");
  }

  @Test
  void resetAllKeepsRole() {
    first.execute(expand("SET ROLE :user"), "RESET ALL");
    assertThat(first.query("SELECT current_user")).isEqualTo(expand(":user"));
    first.execute("DISCARD ALL");
    assertThat(first.query("SELECT current_user")).isEqualTo("wharf");
  }

  @Test
  void commitsShowOnlyOwnIdempotencyKeys() {
    run("GRANT ALL ON t TO :user");
    first.execute("SET wharf.idempotency_key = 'private-key'; DELETE FROM t WHERE false");
    user.execute("SET wharf.idempotency_key = 'own-key'; DELETE FROM t WHERE false");
    assertThat(
            user.query(
                "SELECT idempotency_key FROM system.commits WHERE idempotency_key IS NOT NULL"))
        .isEqualTo(expand("\":user\".own-key"));
  }

  @Test
  void idempotencyKeyOfOneUserDiscardsNoWriteOfAnother() {
    run("GRANT INSERT ON t TO :user");
    String setKey = expand("SET wharf.idempotency_key = ':schema'; ");
    user.execute(setKey + "INSERT INTO t VALUES (4, 0)", setKey + "INSERT INTO t VALUES (4, 0)");
    first.execute(setKey + "INSERT INTO t VALUES (6, 0)");
    assertThat(first.query("SELECT id FROM t WHERE id > 3 ORDER BY id")).isEqualTo("4, 6");
  }

  @Test
  void statementsAboveTheLimitQueueAndCanBeCanceledFromAnotherCoordinator() {
    run("GRANT ALL ON t TO :user; ALTER USER :user SET wharf.max_running_statements = 1");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> insertion = user.startExecution("INSERT INTO t VALUES (4, 0)");
    pause.awaitCall();
    List<CompletableFuture<String>> queued = new ArrayList<>();
    List<String> processIds = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      SqlClient client = logIn(1, "");
      processIds.add(Integer.toString(client.getProcessId()));
      queued.add(client.startExecution("DELETE FROM t WHERE id = " + (i + 1)));
    }
    String queuedCount =
        expand(
            "SELECT count(*) FROM system.sessions WHERE user_name = ':user' AND state = 'queued'");
    Concurrency.waitUntil("all are queued", () -> first.queryLong(queuedCount) == 3);
    Concurrency.waitUntil(
        "system.queries shows them",
        () -> first.queryLong("SELECT count(*) FROM system.queries WHERE phase = 'queued'") == 3);
    assertThat(second.query("SELECT count(*) FROM t")).as("another user").isEqualTo("3");

    assertThat(logIn(0, "").query("SELECT pg_cancel_backend(" + processIds.get(0) + ")"))
        .isEqualTo("t");
    assertThat(queued.get(0).join()).isEqualTo("57014");
    assertThat(
            first.query(
                "SELECT usename, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = "
                    + processIds.get(1)))
        .isEqualTo(userName + " t");
    assertThat(queued.get(1).join()).isEqualTo("57P01");

    run("REVOKE DELETE ON t FROM :user");
    pause.resume();
    assertThat(insertion.join()).isEqualTo(SUCCESS);
    assertThat(queued.get(2).join()).as("revoked while it was queued").isEqualTo(DENIED);
    assertThat(user.query("SELECT count(*) FROM t")).isEqualTo("4");
  }

  /** A load balancer sends the driver's second connection, with the cancel request, elsewhere. */
  @Test
  void cancelRequestReachesTheSessionThroughAnotherCoordinator() throws Exception {
    run("GRANT INSERT ON t TO :user");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> insertion;
    try (ServerSocket balancer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> forwardConnections(balancer, List.of(1, 0)));
      SqlClient balanced =
          new SqlClient(
              "jdbc:postgresql://127.0.0.1:%d/wharf?user=%s&currentSchema=%s&sslmode=disable"
                  .formatted(balancer.getLocalPort(), userName, getSchemaName()));
      insertion =
          balanced
              .startExecution("INSERT INTO t VALUES (4, 0)")
              .whenComplete((_, _) -> balanced.close());
      pause.awaitCall();
      balanced.cancel();
    }
    assertThat(insertion.orTimeout(1, TimeUnit.MINUTES).join()).isEqualTo("57014");
    pause.resume();
    assertThat(first.query("SELECT count(*) FROM t")).isEqualTo("3");
  }

  @Test
  void terminationRollsBackAnIdleTransactionAndNeedsTheSessionsRole() {
    run("GRANT DELETE ON t TO :user");
    assertThat(user.tryExecute("SELECT pg_terminate_backend(" + first.getProcessId() + ")"))
        .isEqualTo(DENIED);
    assertThat(user.query("SELECT pg_cancel_backend(0)")).isEqualTo("f");
    user.execute("BEGIN", "DELETE FROM t");
    run(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = ':user' AND state = 'idle in transaction'");
    assertThat(user.tryExecute("COMMIT")).isIn("57P01", "08006");
    assertThat(first.query("SELECT count(*) FROM t")).isEqualTo("3");
  }

  @Test
  void memoryLimitMakesOnlyItsUserSpillOrFail() {
    String sort =
        "SELECT count(*) FROM (SELECT DISTINCT md5(i::text) FROM generate_series(1, 400000) i) s";
    String collect =
        "SELECT length(string_agg(md5(i::text), '')) FROM generate_series(1, 400000) i";
    run("ALTER USER :user SET wharf.max_memory = '8MB'");
    user.execute("ALTER USER CURRENT_USER RESET ALL");
    assertThat(user.query(sort)).isEqualTo("400000");
    assertThatThrownBy(() -> user.query(collect))
        .hasMessageContainingAll("53200", "wharf.max_memory");
    assertThat(second.query(collect)).isEqualTo("12800000");
  }

  /** Connects each client of {@code listener} to the next of {@code coordinatorIndexes}. */
  private void forwardConnections(ServerSocket listener, List<Integer> coordinatorIndexes) {
    try {
      for (int index : coordinatorIndexes) {
        Socket client = listener.accept();
        Socket server = new Socket(listener.getInetAddress(), cluster.getClientPort(index));
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException e) {
      // The copy in the other direction has closed the source.
    }
  }

  private SqlClient logIn(int coordinatorIndex, String parameters) {
    return cluster.connect(
        coordinatorIndex, "user=" + userName + "&currentSchema=" + getSchemaName() + parameters);
  }

  private void run(String template) {
    first.execute(expand(template));
  }

  private String expand(String template) {
    return template.replace(":user", userName).replace(":schema", getSchemaName());
  }
}
