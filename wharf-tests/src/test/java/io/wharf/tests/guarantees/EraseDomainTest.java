package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One ERASE FROM DOMAIN removes a customer from every member, and no later statement revives it.
 */
class EraseDomainTest extends InProcessClusterTest {
  private static final String MEMBER = "WITH (erase_key = 'id', erase_domain = '$d')";
  private static final String ERASE = "ERASE FROM DOMAIN $d WHERE VALUE = 42";
  private static final String SWAP = "ALTER TABLE t RENAME TO old; ALTER TABLE s RENAME TO t";
  private static final String OWN_ERASURE =
      "CREATE TABLE o WITH (erase_key = 'id') AS TABLE raw|ERASE FROM o WHERE id = 43";
  private static final String JOIN_OWN = OWN_ERASURE + "|ALTER TABLE o SET (erase_domain = '$d')";

  @BeforeEach
  void createMembers() {
    execute(
        first,
        "CREATE ERASE DOMAIN $d AS bigint|CREATE TABLE raw AS SELECT generate_series(41, 44) AS id"
            + "|CREATE TABLE t "
            + MEMBER
            + " AS TABLE raw"
            + "|CREATE TABLE u (customer bigint, v integer) WITH (erase_key = 'customer', erase_domain = '$d')"
            + "|INSERT INTO u SELECT id, v FROM raw, generate_series(1, 2) v");
  }

  @Test
  void erasesFromAllMembersInOneCommit() {
    long version = getVersion();
    assertThat(
            second.execute(
                expand(
                    "ERASE FROM DOMAIN $d WHERE VALUE IN (42, 42, NULL, 5000000000) REQUEST 'R-1'")))
        .isEqualTo(3);

    assertThat(first.execute("INSERT INTO u VALUES (42, 3), (45, 3)")).isOne();
    assertThat(first.tryExecute("UPDATE t SET id = 42 WHERE id = 41")).isEqualTo("23514");
    assertThat(first.query("SELECT count(*) FROM u FOR VERSION AS OF " + version)).isEqualTo("6");
    first.execute("RESTORE TABLE u TO VERSION AS OF " + version);
    assertThat(first.query("SELECT count(*) FROM u")).isEqualTo("6");
    assertThat(
            queryRequests(
                "request_id, user_name, key_count, table_name, row_count, state, purge_deadline > requested_at, purged_at"))
        .isEqualTo("R-1 wharf 2 t 1 open t null, R-1 wharf 2 u 2 open t null");
    assertThat(
            first.query(
                expand(
                    "SELECT count(DISTINCT sequence) FROM system.erasure_requests WHERE domain_name = '$d'")))
        .isEqualTo("1");
    assertThat(
            first.query(expand("SELECT query FROM system.queries WHERE query LIKE 'ERASE%$d %'")))
        .isEqualTo(expand("ERASE FROM DOMAIN $d WHERE <redacted>"));
    assertDurableResult("SELECT id FROM t ORDER BY 1", "41, 43, 44");
  }

  @Test
  void requestsShowThePurgeOfEachTable() {
    execute(
        first,
        ERASE
            + " REQUEST 'a'|OPTIMIZE t PURGE|VACUUM t|VACUUM DROPPED|ERASE FROM DOMAIN $d WHERE VALUE = 43 REQUEST 'b'");
    assertThat(queryRequests("request_id, table_name, state, purged_at IS NOT NULL"))
        .isEqualTo("a t purged t, a u open f, b t open f, b u open f");
    execute(first, "DROP TABLE u|VACUUM RETAIN '0 seconds'");
    assertDurableResult(
        expand(
            "SELECT request_id, state FROM system.erasure_requests WHERE domain_name = '$d' AND table_name = 'u' ORDER BY 1"),
        "a purged, b purged");
  }

  @Test
  void rollbackLeavesNoRequest() {
    execute(first, "BEGIN|" + ERASE);
    assertThat(queryRequests("table_name, sequence, state")).isEqualTo("t null open, u null open");
    execute(first, "ROLLBACK|ERASE FROM DOMAIN $d WHERE VALUE IN (SELECT id FROM raw WHERE false)");
    assertThat(queryRequests("table_name")).isEmpty();
    assertThat(first.execute("INSERT INTO t VALUES (42)")).isOne();
  }

  /** Each script creates the member {@code c}, with the customers of {@code raw}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE c " + MEMBER + " AS TABLE raw",
        "CREATE TABLE c AS TABLE raw|ALTER TABLE c SET (erase_domain = '$d', erase_key = 'id')",
        "CREATE TABLE c (id smallint) " + MEMBER + "; INSERT INTO c TABLE raw",
        "CREATE TABLE c (LIKE t)|INSERT INTO c TABLE raw",
        "CREATE TABLE c (LIKE t INCLUDING ALL); INSERT INTO c TABLE raw",
        "CREATE TABLE c WITH (erase_key = 'id') AS TABLE raw|ERASE FROM c LIKE t",
        "CREATE TABLE c AS TABLE t",
        "CREATE TABLE c AS SELECT * FROM raw JOIN t USING (id)",
        "CREATE TABLE c AS SELECT DISTINCT id FROM raw, u WHERE customer = id",
        "CREATE TABLE c AS SELECT raw.id AS other, t.id FROM raw JOIN t ON raw.id = t.id",
        "CREATE TABLE c AS TABLE t WITH NO DATA|INSERT INTO c TABLE raw",
        "CREATE TABLE c AS SELECT customer AS id, sum(v) FROM u GROUP BY 1",
        "CREATE TABLE c (id) AS SELECT id FROM t UNION SELECT customer FROM u UNION SELECT NULL WHERE false",
        "CREATE VIEW v AS SELECT DISTINCT customer::integer FROM u|CREATE TABLE c AS WITH w AS (TABLE v) SELECT customer AS id FROM w ORDER BY 1 LIMIT 9",
        "CREATE TABLE c AS SELECT DISTINCT id FROM t FULL JOIN u AS u (id) USING (id)",
        "CREATE TABLE c WITH (erase_key = 'id') AS SELECT DISTINCT id, customer FROM t JOIN u ON id = customer"
      })
  void newMemberGetsEarlierAndLaterErasures(String script) {
    execute(first, ERASE + "|" + script);
    assertThat(listIds("c")).isEqualTo("41, 43, 44");
    execute(second, "ERASE FROM DOMAIN $d WHERE VALUE = 43|INSERT INTO c (id) VALUES (42), (43)");
    assertDurableResult("SELECT id FROM c ORDER BY 1", "41, 44");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE c AS SELECT id % 1000 AS id FROM t",
        "CREATE TABLE c AS SELECT raw.id FROM raw LEFT JOIN t USING (id)",
        "CREATE TABLE c WITH (erase_domain = '') AS TABLE t",
        "CREATE TABLE c (LIKE t INCLUDING ALL) WITH (erase_domain = ''); INSERT INTO c TABLE t",
        "CREATE TEMP TABLE c AS TABLE t"
      })
  void otherCopyStaysOutside(String script) {
    execute(first, script + "|" + ERASE);
    assertThat(listIds("c")).isEqualTo("41, 42, 43, 44");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      value = {
        "CREATE TABLE c AS TABLE t # table \"c\" joined erase domain \"$d\" as the copy of a member, which removed 0 rows",
        "CREATE TABLE c AS SELECT count(id) FROM t # table \"c\" has data of table \"t\", but is not a member of its erase domain \"$d\"",
        "ERASE FROM DOMAIN $d WHERE VALUE = NULL # the condition names no key, so no request was recorded"
      })
  void sendsNotice(String sql, String expectedNotice) throws SQLException {
    try (Statement statement = first.getConnection().createStatement()) {
      statement.execute(expand(sql));
      assertThat(statement.getWarnings().getMessage()).isEqualTo(expand(expectedNotice));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      value = {
        "42710 # CREATE ERASE DOMAIN $d AS text",
        "42804 # CREATE ERASE DOMAIN other AS char(3)",
        "42704 # DROP ERASE DOMAIN missing",
        "42704 # CREATE TABLE c (id integer) WITH (erase_key = 'id', erase_domain = 'missing')",
        "22023 # CREATE TABLE c (id integer) WITH (erase_domain = '$d')",
        "22023 # CREATE TABLE c (id integer) WITH (erase_key = 'id', erase_domain = 'a b')",
        "42804 # CREATE TABLE c (id text) " + MEMBER,
        "0A000 # CREATE TEMP TABLE c (id integer) " + MEMBER,
        "0A000 # ALTER TABLE t SET (erase_domain = '')",
        "0A000 # CREATE ERASE DOMAIN other AS bigint; ALTER TABLE t SET (erase_domain = 'other')",
        "55000 # CREATE TABLE c AS SELECT id, customer FROM t, u",
        "55000 # CREATE TABLE c AS TABLE t UNION TABLE raw",
        "55000 # CREATE TABLE c WITH (erase_key = 'v') AS TABLE u",
        "55000 # ERASE FROM t WHERE id = 42",
        "55000 # ERASE FROM t LIKE t",
        "55000 # ALTER ERASE DOMAIN $d ADD ERASURES FROM raw",
        "42804 # ERASE FROM DOMAIN $d WHERE VALUE = 4.2",
        "0A000 # ERASE FROM DOMAIN $d WHERE VALUE > 1",
        "22023 # " + ERASE + " REQUEST repeat('x', 257)",
        "2BP01 # DROP ERASE DOMAIN $d",
        "55000 # " + ERASE + "; DROP TABLE t, u; DROP ERASE DOMAIN $d",
        "55000 # DROP TABLE t; CREATE VIEW t AS TABLE raw",
        "55000 # DROP TABLE t; CREATE TABLE t AS SELECT id AS other FROM raw"
      })
  void refusesStatement(String sqlState, String script) {
    assertThat(first.tryExecute(expand(script))).isEqualTo(sqlState);
    assertThat(listIds("t")).isEqualTo("41, 42, 43, 44");
  }

  @Test
  void joinHidesEarlierErasuresFromHistory() {
    execute(first, "CREATE TABLE c AS TABLE raw|" + ERASE);
    long version = getVersion();
    execute(first, "DELETE FROM c|ALTER TABLE c SET (erase_key = 'id', erase_domain = '$d')");

    assertThat(listIds("c FOR VERSION AS OF " + version)).isEqualTo("41, 43, 44");
    assertThat(
            first.query(
                "SELECT count(*) FROM table_changes('c', %d, %d)".formatted(version, getVersion())))
        .isEqualTo("3");
    assertThat(first.execute("RESTORE TABLE c TO VERSION AS OF " + version)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"|", "; "})
  void hidesVersionsOfRowThatGotErasedKey(String separator) {
    long version = getVersion();
    execute(
        first,
        "UPDATE t SET id = 50 WHERE id = 41" + separator + "ERASE FROM DOMAIN $d WHERE VALUE = 50");
    assertThat(listIds("t FOR VERSION AS OF " + version)).isEqualTo("42, 43, 44");
  }

  @Test
  void ownErasuresStayUntilTheyAreExtended() {
    execute(first, ERASE + "|" + JOIN_OWN);
    long version = getVersion();
    assertThat(first.execute("INSERT INTO o VALUES (42), (43), (45)")).isOne();
    assertThat(
            first.execute(
                "MERGE INTO o USING raw ON o.id = raw.id WHEN NOT MATCHED THEN INSERT VALUES (raw.id)"))
        .isZero();
    assertThat(first.query("INSERT INTO o VALUES (42), (43), (46) RETURNING id")).isEqualTo("46");
    assertThat(first.tryExecute("UPDATE o SET id = 43")).isEqualTo("23514");
    assertThat(first.tryExecute("DROP TABLE o")).isEqualTo("55000");
    assertThat(listIds("t")).isEqualTo("41, 43, 44");

    execute(
        second,
        "ALTER ERASE DOMAIN $d ADD ERASURES FROM o|DROP TABLE o|INSERT INTO t VALUES (43)|CREATE TABLE c "
            + MEMBER
            + " AS TABLE raw");

    assertThat(listIds("t FOR VERSION AS OF " + version)).isEqualTo("41, 44");
    assertThat(listIds("c")).isEqualTo("41, 44");
    assertDurableResult("SELECT id FROM t ORDER BY 1", "41, 44");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS TABLE raw; " + SWAP + "|DROP TABLE old",
        "CREATE TABLE s AS TABLE raw; "
            + SWAP
            + "; ALTER TABLE t SET (erase_key = 'id', erase_domain = '$d')|DROP TABLE old",
        "CREATE TABLE s AS TABLE t; " + SWAP + "|DROP TABLE old",
        "DROP TABLE t; CREATE TABLE t AS TABLE raw",
        "DROP TABLE t|CREATE TABLE t " + MEMBER + " AS TABLE raw",
        "CREATE TABLE s (LIKE t INCLUDING ALL)|INSERT INTO s TABLE t|ERASE FROM s LIKE t; DROP TABLE t; ALTER TABLE s RENAME TO t"
      })
  void rebuiltTableStaysMember(String script) {
    execute(
        first,
        script
            + "|"
            + ERASE
            + "|"
            + script
            + "|"
            + script
            + "|ERASE FROM DOMAIN $d WHERE VALUE = 43");
    execute(first, "DROP TABLE t");
    assertThat(second.tryExecute("CREATE TABLE t AS TABLE raw")).isEqualTo("55000");
    execute(
        second,
        "CREATE TABLE t (LIKE u)|CREATE TABLE s AS TABLE raw|CREATE TABLE old AS TABLE raw|INSERT INTO t (customer) TABLE raw");
    assertDurableResult("SELECT customer FROM t ORDER BY 1", "41, 44");
  }

  /**
   * The table {@code o} has its own erasure of 43, and the successor gets that and the domain's.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        JOIN_OWN + "|DROP TABLE o; CREATE TABLE o AS TABLE raw",
        JOIN_OWN + "|DROP TABLE o; CREATE TABLE o AS TABLE t",
        JOIN_OWN
            + "|CREATE TABLE s (LIKE o INCLUDING ALL)|INSERT INTO s TABLE raw|DROP TABLE o; ALTER TABLE s RENAME TO o",
        OWN_ERASURE + "|DROP TABLE o; CREATE TABLE o AS TABLE t",
        OWN_ERASURE
            + "|CREATE TABLE s AS TABLE t|ERASE FROM s LIKE o; DROP TABLE o; ALTER TABLE s RENAME TO o",
        OWN_ERASURE
            + "|CREATE TABLE s (LIKE o INCLUDING ALL) WITH (erase_domain = '$d')|INSERT INTO s TABLE raw|DROP TABLE o; ALTER TABLE s RENAME TO o"
      })
  void successorKeepsOwnErasures(String script) {
    execute(
        first,
        ERASE
            + "|"
            + script
            + "|DROP TABLE o; CREATE TABLE o AS TABLE raw|INSERT INTO o VALUES (42), (43)");
    assertThat(second.tryExecute("DROP TABLE o")).isEqualTo("55000");
    assertThat(listIds("t")).isEqualTo("41, 43, 44");
    assertDurableResult("SELECT id FROM o ORDER BY 1", "41, 44");
  }

  @Test
  void copyDropsAndFreesItsName() {
    execute(
        first,
        "CREATE TABLE c AS TABLE t|" + ERASE + "|DROP TABLE c; CREATE TABLE c AS SELECT 1 AS id");
    assertThat(listIds("c")).isEqualTo("1");
  }

  @Test
  void restoredMemberGetsErasuresSinceItsDrop() {
    execute(
        first,
        OWN_ERASURE
            + "|CREATE TABLE c (LIKE o INCLUDING ALL)|INSERT INTO c TABLE raw|ALTER TABLE c SET (erase_domain = '$d')");
    String restore = "RESTORE TABLE c TO VERSION AS OF " + getVersion();
    execute(first, SqlClient.ignoreErasures("DROP TABLE c") + "|" + ERASE);

    assertThat(first.tryExecute(restore)).isEqualTo("72000");
    first.execute(SqlClient.ignoreErasures(restore), "INSERT INTO c VALUES (42), (43)");
    assertDurableResult("SELECT id FROM c ORDER BY 1", "41, 44");
  }

  @Test
  void domainWithoutMembersHidesDroppedOnesAndDropsOnRequest() {
    long version = getVersion();
    execute(first, "DROP TABLE t, u|" + ERASE);
    assertThat(first.tryExecute("SELECT * FROM t FOR VERSION AS OF " + version)).isEqualTo("72000");
    assertThat(queryRequests("table_name, state")).isEqualTo("null open");

    execute(
        first,
        SqlClient.ignoreErasures("DROP ERASE DOMAIN $d")
            + "|DROP ERASE DOMAIN IF EXISTS $d|VACUUM RETAIN '0 seconds'");

    assertThat(queryRequests("table_name, state")).isEqualTo("null purged");
    execute(
        first,
        "CREATE ERASE DOMAIN $d AS integer|CREATE ERASE DOMAIN IF NOT EXISTS $d AS text|CREATE TABLE t "
            + MEMBER
            + " AS TABLE raw");
    assertDurableResult("SELECT count(*) FROM t", "4");
  }

  @ParameterizedTest
  @CsvSource({
    "text, varchar(9), '''a ''', '''a'''",
    "uuid, uuid, '''A0000000-0000-0000-0000-000000000000''', '''b0000000-0000-0000-0000-000000000000'''"
  })
  void erasesKeysOfOtherTypes(
      String domainType, String columnType, String erasedKey, String keptKey) {
    String insert = "INSERT INTO c VALUES (%s), (%s)".formatted(erasedKey, keptKey);
    execute(
        first,
        "CREATE ERASE DOMAIN $d_2 AS %s|CREATE TABLE c (id %s) WITH (erase_key = 'id', erase_domain = '$d_2')|%s"
            .formatted(domainType, columnType, insert));
    assertThat(first.execute(expand("ERASE FROM DOMAIN $d_2 WHERE VALUE = " + erasedKey))).isOne();
    assertThat(first.execute(insert)).isOne();
  }

  @Test
  void privilegesAreOnTheDomain() {
    execute(first, "CREATE USER $d|GRANT ALL ON SCHEMA $d TO $d|GRANT ALL ON t TO $d|" + ERASE);
    execute(
        second, "SET ROLE $d|CREATE TABLE c WITH (erase_key = 'id', erase_domain = '') AS TABLE t");
    String requestCount = "SELECT count(*) FROM system.erasure_requests";
    assertThat(second.query(requestCount)).isEqualTo("0");
    for (String statement :
        List.of(
            ERASE,
            "CREATE TABLE d AS TABLE t",
            "CREATE TABLE d (LIKE t)",
            "CREATE TABLE d (LIKE t INCLUDING ALL)",
            "ALTER TABLE c SET (erase_domain = '$d')",
            "ERASE FROM c LIKE t",
            "ALTER ERASE DOMAIN $d ADD ERASURES FROM t",
            "DROP ERASE DOMAIN $d",
            "GRANT ERASE ON ERASE DOMAIN $d TO $d",
            "CREATE ERASE DOMAIN other AS text")) {
      assertThat(second.tryExecute(expand(statement))).as(statement).isEqualTo("42501");
    }

    execute(first, "GRANT USAGE ON ERASE DOMAIN $d TO $d");
    execute(second, "ALTER TABLE c SET (erase_domain = '$d')");
    assertThat(second.tryExecute(expand(ERASE))).isEqualTo("42501");
    execute(first, "GRANT ERASE ON ERASE DOMAIN $d TO $d");
    assertThat(second.execute(expand("ERASE FROM DOMAIN $d WHERE VALUE = 43"))).isEqualTo(4);
    assertThat(second.query(requestCount)).isEqualTo("5");
    assertThat(
            first.query(
                expand(
                    "SELECT privilege FROM system.privileges WHERE kind = 'erase_domain' AND grantee = '$d' ORDER BY 1")))
        .isEqualTo("ERASE, USAGE");

    execute(first, "ALTER ERASE DOMAIN $d OWNER TO $d");
    assertThat(first.tryExecute(expand("DROP OWNED BY $d"))).isEqualTo("2BP01");
    assertDurableResult(
        expand(
            "SELECT name, type, owner, member_count FROM system.erase_domains WHERE name = '$d'"),
        expand("$d bigint $d 3"));
  }

  @Test
  void joinGetsErasureThatCommitsDuringItsTransaction() {
    execute(first, "BEGIN|CREATE TABLE c " + MEMBER + " AS TABLE raw");
    execute(second, ERASE);
    first.execute("COMMIT");
    assertThat(listIds("c")).isEqualTo("41, 43, 44");
  }

  /** The second script commits while the transaction of the first is open. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      value = {
        ERASE + " # CREATE TABLE c " + MEMBER + " AS TABLE raw",
        ERASE + " # INSERT INTO u VALUES (42, 3)",
        ERASE + " # ERASE FROM DOMAIN $d WHERE VALUE = 41; DROP TABLE u",
        "INSERT INTO u VALUES (42, 3) # " + ERASE,
        "ALTER TABLE e SET (erase_domain = '$d') # ERASE FROM e WHERE id = 42",
        "INSERT INTO u VALUES (43, 3) # ALTER ERASE DOMAIN $d ADD ERASURES FROM o",
        "ALTER ERASE DOMAIN $d ADD ERASURES FROM o # CREATE TABLE c (LIKE t)",
        "CREATE TABLE c (LIKE t) # ALTER ERASE DOMAIN $d ADD ERASURES FROM o",
        "ALTER TABLE e SET (erase_domain = '$d_2') # DROP ERASE DOMAIN $d_2",
        "DROP ERASE DOMAIN $d_2 # ERASE FROM DOMAIN $d_2 WHERE VALUE = 1",
        "CREATE ERASE DOMAIN $d_3 AS text # CREATE ERASE DOMAIN $d_3 AS text"
      })
  void laterCommitConflicts(String script, String concurrentScript) {
    execute(
        first,
        JOIN_OWN
            + "|CREATE ERASE DOMAIN $d_2 AS bigint|CREATE TABLE e (id bigint) WITH (erase_key = 'id')|BEGIN|"
            + script);
    execute(second, concurrentScript);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void retryReservesItsKeysInAllMembersWithOneCommit() {
    execute(first, "BEGIN|" + ERASE);
    execute(second, "INSERT INTO u VALUES (42, 3)");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    long version = getVersion();
    first.execute("BEGIN");

    assertThat(first.execute(expand(ERASE))).isEqualTo(4);

    first.execute("COMMIT");
    assertThat(
            first.query(
                "SELECT count(*) FROM system.commits WHERE command = 'RESERVE' AND sequence > "
                    + version))
        .isEqualTo("1");
    assertThat(first.query("SELECT count(*) FROM u WHERE customer = 42")).isEqualTo("0");
    assertThat(listIds("t")).isEqualTo("41, 43, 44");
  }

  @Test
  void unrelatedWritesDoNotConflict() {
    execute(first, "BEGIN|" + ERASE);
    execute(
        second, "ERASE FROM DOMAIN $d WHERE VALUE = 43|INSERT INTO u VALUES (44, 3)|OPTIMIZE u");
    execute(first, "COMMIT|BEGIN|DROP TABLE u");
    execute(second, "ERASE FROM DOMAIN $d WHERE VALUE = 44");
    first.execute("COMMIT");
    assertThat(listIds("t")).isEqualTo("41");
  }

  /** RESTORE reserves its table, and each query used to renew that reservation. */
  @Test
  void mostlyIdleTransactionDoesNotBlockErasure() {
    first.execute("BEGIN", "RESTORE TABLE t TO VERSION AS OF " + getVersion());
    second.execute("SET lock_timeout = '60s'");
    CompletableFuture<String> erasure =
        CompletableFuture.supplyAsync(() -> second.tryExecute(expand(ERASE)));

    Concurrency.waitUntil(
        "the erasure has ended",
        () -> {
          String _ = first.tryExecute("SELECT 1");
          return erasure.isDone();
        });

    assertThat(erasure.join()).isEqualTo(SqlClient.SUCCESS);
    first.execute("ROLLBACK");
    assertThat(listIds("t")).isEqualTo("41, 43, 44");
  }

  private String queryRequests(String columns) {
    return first.query(
        expand(
            "SELECT %s FROM system.erasure_requests WHERE domain_name = '$d' ORDER BY sequence, table_name"
                .formatted(columns)));
  }

  private String listIds(String table) {
    return first.query("SELECT id FROM %s ORDER BY 1".formatted(table));
  }

  /** Each part between bars is one query string. */
  private void execute(SqlClient client, String script) {
    client.execute(expand(script).split("\\|", -1));
  }

  /** Each test's domain has the name of its schema. */
  private String expand(String sql) {
    return sql.replace("$d", getSchemaName());
  }

  private long getVersion() {
    return cluster.getCommits().getFreshSnapshot().getSequence();
  }
}
