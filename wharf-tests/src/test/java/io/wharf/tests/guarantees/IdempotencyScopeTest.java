package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key exists only inside the transaction of its write. */
class IdempotencyScopeTest extends InProcessClusterTest {
  private static final String INSERT = "INSERT INTO t VALUES (2, 0)";
  private static final String IDS = "SELECT id FROM t ORDER BY id";

  @BeforeEach
  void createOneRow() {
    createTable(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET :key",
        "SET LOCAL :key",
        "SELECT set_config('wharf.idempotency_key', 'k', false)",
        "SELECT set_config('wharf.idempotency_key', 'k', true)",
        "BEGIN; SET :key; COMMIT",
        "BEGIN; SET LOCAL :key; TABLE t; COMMIT",
        "SET :key; CREATE TEMP TABLE staging (id integer)",
        "BEGIN; SET :key; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT",
        "BEGIN; SET LOCAL :key; DELETE FROM t; SET wharf.idempotency_key = 'next'; COMMIT"
      })
  void keyWithoutWriteEndsTheConnection(String sql) {
    for (String mode : new String[] {"simple", "extended"}) {
      SqlClient client =
          cluster.connect(
              0, "user=wharf&preferQueryMode=%s&currentSchema=%s".formatted(mode, getSchemaName()));
      assertThatThrownBy(() -> client.execute(expandKey(sql)))
          .hasMessageContainingAll("SQLSTATE 55000", "BEGIN; SET LOCAL wharf.idempotency_key");
      assertThat(client.tryExecute(INSERT)).startsWith("08");
    }
    assertDurableResult(IDS, "1");
  }

  @Test
  void refusesKeyAsDefaultOfSessionOrRole() {
    assertThatThrownBy(
            () -> cluster.connect(0, "user=wharf&options=-c%20wharf.idempotency_key%3Dk"))
        .hasMessageContaining("SQLSTATE 55000");
    first.execute("CREATE ROLE loader", "ALTER ROLE loader RESET wharf.idempotency_key");
    assertThat(first.tryExecute(expandKey("ALTER ROLE loader SET :key"))).isEqualTo("55000");
  }

  @Test
  void invalidKeyIsNotFollowedByKeylessWrite() {
    String setKey = "SET wharf.idempotency_key = '%s'".formatted("k".repeat(257));
    assertThat(first.tryExecute(setKey)).isEqualTo("22023");
    assertThat(first.tryExecute(INSERT)).startsWith("08");

    second.execute("BEGIN", "SAVEPOINT s");
    assertThat(second.tryExecute(setKey)).isEqualTo("22023");
    second.execute("ROLLBACK TO s", INSERT);
    assertThat(second.tryExecute("COMMIT")).isEqualTo("55000");
    assertDurableResult(IDS, "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET wharf.idempotency_key",
        "SET wharf.idempotency_key = ''",
        "SET :key; RESET wharf.idempotency_key",
        "BEGIN; SET :key; ROLLBACK",
        "SET :key; DELETE FROM t WHERE false",
        "SET :key; DROP TABLE IF EXISTS missing",
        "BEGIN; SET LOCAL :key; CREATE TEMP TABLE IF NOT EXISTS staging (id integer); COMMIT",
        "BEGIN; SET LOCAL :key; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT"
      })
  void keyEndsWithItsTransaction(String sql) {
    first.execute(expandKey(sql), INSERT, expandKey(sql));
    assertThat(first.query("SHOW wharf.idempotency_key")).isEmpty();
    first.execute(INSERT);
    assertDurableResult(IDS, "1, 2, 2");
  }

  @Test
  void refusesKeylessCommitAfterSavepointRolledTheKeyBack() {
    String prologue = expandKey("BEGIN; SAVEPOINT s; SET LOCAL :key; ROLLBACK TO s");
    first.execute(prologue, INSERT);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    first.execute(prologue, "RESET wharf.idempotency_key", INSERT, "COMMIT");
    assertDurableResult(IDS, "1, 2");
  }

  /** Behind a pool, the session's next statement is another client's. */
  @Test
  void acceptsKeylessWriteAfterRetry() {
    String job = expandKey("SET LOCAL :key; " + INSERT);
    first.execute(job, job, "INSERT INTO t VALUES (3, 0)");
    assertDurableResult(IDS, "1, 2, 3");
  }

  private String expandKey(String sql) {
    return sql.replace(":key", "wharf.idempotency_key = '%s'".formatted(getSchemaName()));
  }
}
