package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that gets a member's keys joins its domain, or its transaction is refused. */
class KeyCopyTest extends InProcessClusterTest {
  private static final String CREATE_TARGET = "CREATE TABLE t (id bigint, customer bigint)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; CREATE TABLE staged (id bigint, customer bigint); INSERT INTO staged (id, customer) (SELECT id, customer FROM (TABLE member) model); ALTER TABLE staged RENAME TO t; COMMIT",
        CREATE_TARGET + "; INSERT INTO t TABLE member",
        CREATE_TARGET + "; EXPLAIN ANALYZE INSERT INTO t TABLE member",
        CREATE_TARGET + "; WITH added AS (INSERT INTO t TABLE member) SELECT 1",
        CREATE_TARGET
            + "; WITH moved AS (DELETE FROM member RETURNING *) INSERT INTO t TABLE moved",
        CREATE_TARGET
            + "; WITH added AS (INSERT INTO t SELECT * FROM member WHERE id = 1) INSERT INTO t SELECT * FROM member WHERE id = 2",
        "ALTER TABLE member ADD PRIMARY KEY (id); CREATE TABLE t AS SELECT id, customer FROM member GROUP BY id",
        "CREATE TABLE t AS SELECT DISTINCT ON (id) id, customer FROM member",
        "CREATE TEMP TABLE staged AS TABLE member; CREATE TABLE t AS TABLE staged",
        "CREATE TEMP TABLE staged (id bigint, customer bigint); INSERT INTO staged TABLE member; "
            + CREATE_TARGET
            + "; INSERT INTO t TABLE staged"
      })
  void newTableJoinsAsCopy(String statements) {
    createMember();
    execute(statements);

    second.execute(formatErasure(42));

    assertDurableResult("SELECT * FROM t", "2 43");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t TABLE member",
        "INSERT INTO t TABLE staged",
        "INSERT INTO t VALUES (1, (SELECT customer FROM member WHERE id = 1))",
        "UPDATE t SET customer = member.customer FROM member WHERE member.id = 1",
        "MERGE INTO t USING member ON t.id = member.id WHEN NOT MATCHED THEN INSERT VALUES (member.id, member.customer)"
      })
  void tableWithRowsNeedsDecision(String statement) {
    createMember();
    first.execute(CREATE_TARGET, "INSERT INTO t VALUES (9, 9)");
    first.execute("CREATE TEMP TABLE staged AS TABLE member");

    assertThat(first.tryExecute(statement)).isEqualTo("55000");
    assertThat(first.query("SELECT * FROM t")).isEqualTo("9 9");

    first.execute("ALTER TABLE t SET (erase_domain = '')", statement, formatErasure(42));
    assertDurableResult("SELECT count(*) FROM t WHERE customer = 42", "1");
  }

  @Test
  void writesThatCopyNoKeyNeedNoDecision() {
    createMember();
    first.execute(
        CREATE_TARGET,
        "INSERT INTO t VALUES (9, 42)",
        "UPDATE t SET id = member.id FROM member WHERE t.customer = member.customer",
        "INSERT INTO t SELECT count(*), NULL FROM member");
    execute("BEGIN; SAVEPOINT p; INSERT INTO t TABLE member; ROLLBACK TO p; COMMIT");

    assertDurableResult("SELECT * FROM t ORDER BY id", "1 42, 2 null");
  }

  @Test
  void joiningNeedsOwnershipAndUsage() {
    createMember();
    String role = getSchemaName() + "_writer";
    first.execute(
        CREATE_TARGET,
        "CREATE ROLE " + role,
        "GRANT ALL ON SCHEMA %s TO %s".formatted(getSchemaName(), role),
        "GRANT ALL ON t, member TO " + role);
    second.execute("SET ROLE " + role, CREATE_TARGET.replace(" t ", " own "));

    assertThat(second.tryExecute("INSERT INTO t TABLE member")).isEqualTo("55000");
    assertThat(second.tryExecute("INSERT INTO own TABLE member")).isEqualTo("42501");

    first.execute("GRANT USAGE ON ERASE DOMAIN %s TO %s".formatted(getSchemaName(), role));
    second.execute("INSERT INTO own TABLE member");
    first.execute(formatErasure(42));
    assertThat(second.query("SELECT id FROM own")).isEqualTo("2");
  }

  @Test
  void joinedTableKeepsProtectionOfItsOwnErasures() {
    createMember();
    first.execute(
        CREATE_TARGET + " WITH (erase_key = 'customer')",
        "ERASE FROM t WHERE customer = 43",
        "INSERT INTO t TABLE member");

    assertThat(first.tryExecute("DROP TABLE t")).isEqualTo("55000");
    first.execute(formatErasure(42));
    assertDurableResult("SELECT count(*) FROM t", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT coalesce(customer, -1) AS customer FROM member",
        "SELECT a.customer, b.customer AS other FROM member a JOIN member b USING (id)"
      })
  void laterStatementResolvesAmbiguousCopy(String query) {
    createMember();
    first.execute("BEGIN", "CREATE TABLE t AS " + query);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");

    first.execute("BEGIN", "CREATE TABLE t AS " + query, formatJoin("t"), "COMMIT");

    second.execute(formatErasure(42));
    assertDurableResult("SELECT customer FROM t", "43");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joiningTransactionSeesNoErasedKeyAndBlocksNoRequest(boolean createsTable) {
    createMember();
    String rows = "SELECT generate_series(42, 45) AS customer";
    first.execute(formatErasure(42), "CREATE TABLE raw AS " + rows);
    if (createsTable) {
      first.execute(
          "BEGIN",
          "CREATE TABLE t WITH (erase_key = 'customer', erase_domain = '%s') AS TABLE raw"
              .formatted(getSchemaName()));
    } else {
      first.execute("CREATE TABLE t AS " + rows, "BEGIN", formatJoin("t"));
    }

    assertThat(first.query("SELECT * FROM t ORDER BY 1")).isEqualTo("43, 44, 45");
    second.execute(formatErasure(43));
    first.execute("COMMIT");

    assertDurableResult("SELECT * FROM t ORDER BY 1", "44, 45");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id, id FROM member; INSERT INTO t TABLE member",
        "INSERT INTO t TABLE member; INSERT INTO t VALUES (3, 1)",
        "INSERT INTO t TABLE member; UPDATE t SET customer = customer - 41",
        "WITH added AS (INSERT INTO t VALUES (3, 1)) INSERT INTO t TABLE member",
        "CREATE TEMP TABLE staged AS TABLE member; UPDATE staged SET customer = customer - 41; INSERT INTO t TABLE staged",
        "CREATE TEMP TABLE staged AS SELECT id, id AS customer FROM member; INSERT INTO staged TABLE member; INSERT INTO t TABLE staged"
      })
  void columnWithOtherValuesNeedsDecision(String statements) {
    createMember();
    first.execute(formatErasure(1), "BEGIN", CREATE_TARGET);
    execute(statements);

    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
  }

  @Test
  void columnWithValuesFromFileNeedsDecision(@TempDir Path files) throws IOException {
    createMember();
    Path file = Files.writeString(files.resolve("rows.csv"), "3,1\n");
    first.execute(formatErasure(1), "BEGIN", CREATE_TARGET, "INSERT INTO t TABLE member");
    first.execute("COPY t FROM '%s' (FORMAT csv)".formatted(file));

    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP TABLE staged AS TABLE member; TRUNCATE staged",
        "CREATE TEMP TABLE staged (LIKE member)"
      })
  void temporaryTableWithOnlyOtherValuesCopiesNoKey(String statements) {
    createMember();
    execute(statements);
    first.execute(
        formatErasure(1), "INSERT INTO staged VALUES (3, 1)", "CREATE TABLE t AS TABLE staged");

    assertDurableResult("SELECT * FROM t", "3 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING (%s) s ON t.customer = s.customer WHEN MATCHED THEN UPDATE SET id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.customer)",
        "INSERT INTO t %s ON CONFLICT (customer) DO UPDATE SET id = excluded.id",
        "INSERT INTO t %s ON CONFLICT DO NOTHING"
      })
  void mergeOfEquatedKeyJoins(String statement) {
    createMember();
    first.execute(
        CREATE_TARGET + " WITH (unique_key = 'customer')",
        "CREATE TABLE raw WITH (erase_domain = '') AS TABLE member",
        statement.formatted("SELECT raw.* FROM raw JOIN member ON raw.customer = member.customer"));

    second.execute(formatErasure(42));

    assertDurableResult("SELECT * FROM t", "2 43");
  }

  @Test
  void firstWriteWithoutKeySendsNotice() {
    createMember();
    first.execute(CREATE_TARGET);

    assertThat(first.collectNotices("INSERT INTO t SELECT id, customer % 2 FROM member"))
        .anyMatch(notice -> notice.contains("is not a member"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT customer::text FROM member",
        "SELECT lower(md5(customer::text)) AS customer FROM member",
        "SELECT CASE WHEN id > 0 THEN customer + 0 END AS customer FROM member",
        "SELECT id, max(customer) AS customer FROM member GROUP BY id",
        "SELECT array_agg(customer) AS customer FROM member",
        "SELECT string_agg(customer::text, ',') AS customer FROM member",
        "SELECT lag(customer) OVER (ORDER BY id) AS customer FROM member",
        "SELECT jsonb_build_object('key', customer) AS customer FROM member",
        "SELECT raw.* FROM raw JOIN member ON raw.customer = member.customer::text",
        "SELECT raw.* FROM raw JOIN member ON raw.customer::bigint = member.customer",
        "TABLE staged"
      })
  void computedKeyNeedsDecision(String query) {
    createMember();
    first.execute(
        "CREATE TABLE raw AS SELECT '42' AS customer",
        "CREATE TEMP TABLE staged AS SELECT customer::text FROM member",
        "CREATE TABLE declined WITH (erase_domain = '') AS " + query,
        "CREATE TABLE filled (LIKE declined)");

    assertThat(first.tryExecute("CREATE TABLE t AS " + query)).isEqualTo("55000");
    assertThat(first.tryExecute("INSERT INTO filled " + query)).isEqualTo("55000");

    first.execute(
        "BEGIN", "CREATE TABLE t AS " + query, "ALTER TABLE t SET (erase_domain = '')", "COMMIT");
  }

  @Test
  void computedKeyJoinsByOptionAndStaysMemberInRebuilds() {
    createMember();
    String query = "SELECT id, max(customer) AS customer FROM member GROUP BY id";
    first.execute("BEGIN", "CREATE TABLE t AS " + query, formatJoin("t"), "COMMIT");
    execute(
        "BEGIN; CREATE TABLE staged AS %s; ALTER TABLE t RENAME TO old; ALTER TABLE staged RENAME TO t; COMMIT; DROP TABLE old"
            .formatted(query));

    second.execute(formatErasure(42));

    assertDurableResult("SELECT * FROM t", "2 43");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t AS %s",
        "CREATE TEMP TABLE staged AS %s; CREATE TABLE t AS TABLE staged",
        "CREATE TABLE t (surrogate text, customer bigint); INSERT INTO t %s"
      })
  void unchangedKeyJoinsBesideComputedOne(String statements) {
    createMember();
    execute(
        statements.formatted(
            "SELECT md5(customer || '-' || id) AS surrogate, customer FROM member"));

    second.execute(formatErasure(42));

    assertDurableResult("SELECT customer FROM t", "43");
  }

  @Test
  void keyComputedFromOtherDomainNeedsDecision() {
    createMember();
    first.execute(
        "CREATE ERASE DOMAIN %s_seller AS bigint".formatted(getSchemaName()),
        "CREATE TABLE sellers (seller bigint) WITH (erase_key = 'seller', erase_domain = '%s_seller')"
            .formatted(getSchemaName()));

    assertThat(
            first.tryExecute(
                "CREATE TABLE t AS SELECT customer, seller::text FROM member, sellers"))
        .isEqualTo("55000");
  }

  @Test
  void statisticsOfKeysNeedNoDecision() {
    createMember();

    first.execute(
        "CREATE TABLE t AS SELECT customer % 2 AS cohort, customer IS NULL AS is_guest, count(DISTINCT customer) AS customers, "
            + "sum(CASE WHEN customer > 42 THEN 1 ELSE 0 END) AS recent FROM member GROUP BY 1, 2");

    assertDurableResult("SELECT cohort, customers, recent FROM t ORDER BY 1", "0 1 0, 1 1 1");
  }

  @Test
  void rebuildWithAllOptionsStaysOutside() {
    createMember();
    execute(
        "CREATE TABLE old WITH (erase_domain = '') AS TABLE member; CREATE TABLE t (LIKE old INCLUDING ALL); INSERT INTO t TABLE old; INSERT INTO t TABLE member");

    second.execute(formatErasure(42));

    assertDurableResult("SELECT count(*) FROM t", "4");
  }

  @Test
  void concurrentRowPreventsJoin() {
    createMember();
    first.execute(formatErasure(1), CREATE_TARGET, "BEGIN", "INSERT INTO t TABLE member");
    second.execute("INSERT INTO t VALUES (3, 1)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    assertDurableResult("SELECT * FROM t", "3 1");
  }

  @Test
  void firstMergeJoinsAndCanBeReverted() {
    createMember();
    first.execute(
        CREATE_TARGET,
        "MERGE INTO t USING member m ON t.customer = m.customer WHEN MATCHED THEN UPDATE SET id = m.id WHEN NOT MATCHED THEN INSERT VALUES (m.id, m.customer)");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();

    first.execute(
        "REVERT TABLE t VERSION " + version, formatErasure(42), "INSERT INTO t VALUES (1, 42)");

    assertDurableResult("SELECT count(*) FROM t", "0");
  }

  @Test
  void rebuildKeepsDeclaredKeyBesideCopiedOne() {
    createMember();
    String query = "SELECT id + 41 AS customer, customer AS referrer FROM member";
    String swap = "; DROP TABLE t; ALTER TABLE staged RENAME TO t";
    first.execute(
        CREATE_TARGET, formatJoin("t"), "INSERT INTO member VALUES (1, 44)", formatErasure(42));
    execute("BEGIN; CREATE TABLE staged AS " + query + swap);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");

    execute(
        "BEGIN; CREATE TABLE staged (customer bigint, referrer bigint); INSERT INTO staged "
            + query
            + swap
            + "; COMMIT");

    assertDurableResult("SELECT * FROM t", "43 43");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t AS TABLE member",
        "CREATE TABLE t (LIKE member)",
        CREATE_TARGET + "; INSERT INTO t TABLE member",
        "CREATE TEMP TABLE staged AS TABLE member; CREATE TABLE t AS TABLE staged"
      })
  void copyInheritsShorterDeadline(String statements) {
    createMember();
    first.execute("ALTER TABLE member SET (purge_deadline_days = 3)");
    execute(statements);

    assertThat(first.query("SELECT reloptions::text FROM pg_class WHERE oid = 't'::regclass"))
        .contains("purge_deadline_days=3")
        .doesNotContain("purge_deadline_days=30");
  }

  @Test
  void droppedColumnDoesNotBlockHistoryOfInitialKey() {
    first.execute(
        "CREATE TABLE t (id bigint, note text, customer bigint)",
        "INSERT INTO t VALUES (1, 'guest', NULL), (2, 'b', 7), (3, 'c', 8)");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    execute(
        "ALTER TABLE t DROP note; ALTER TABLE t SET (erase_key = 'customer'); DELETE FROM t WHERE id = 1; ERASE FROM t WHERE customer = 7");

    assertThat(first.query("SELECT id FROM t FOR VERSION AS OF %d ORDER BY 1".formatted(version)))
        .isEqualTo("1, 3");
  }

  @Test
  void laterStatementOfJoiningMessageSeesNoErasedKey() {
    createMember();
    first.execute(
        formatErasure(42), "CREATE TABLE t AS SELECT generate_series(42, 43) AS customer");
    String options = "user=%s&preferQueryMode=simple".formatted(first.query("SELECT current_user"));

    try (SqlClient client = cluster.connect(0, options)) {
      client.execute(
          "SET search_path = " + getSchemaName(),
          formatJoin("t") + "; CREATE TABLE counted AS SELECT count(*) FROM t");
    }

    assertDurableResult("TABLE counted", "1");
  }

  @Test
  void laterStatementOfJoiningBatchSeesNoErasedKey() {
    createMember();
    first.execute(
        formatErasure(42), "CREATE TABLE t AS SELECT generate_series(42, 43) AS customer");

    // The driver sends both statements in the extended protocol, and then one Sync.
    first.execute(formatJoin("t") + "; CREATE TABLE counted AS SELECT count(*) FROM t");

    assertDurableResult("TABLE counted", "1");
  }

  private void createMember() {
    first.execute(
        "CREATE ERASE DOMAIN %s AS bigint".formatted(getSchemaName()),
        "CREATE TABLE member (id bigint, customer bigint)",
        formatJoin("member"),
        "INSERT INTO member VALUES (1, 42), (2, 43)");
  }

  private String formatJoin(String table) {
    return "ALTER TABLE %s SET (erase_key = 'customer', erase_domain = '%s')"
        .formatted(table, getSchemaName());
  }

  private String formatErasure(int key) {
    return "ERASE FROM DOMAIN %s WHERE VALUE = %d".formatted(getSchemaName(), key);
  }

  private void execute(String statements) {
    first.execute(statements.split("; "));
  }
}
