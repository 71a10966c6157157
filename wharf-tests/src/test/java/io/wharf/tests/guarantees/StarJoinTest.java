package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the plans that depend on the rows of a dimension, and their answers after it changes. */
class StarJoinTest {
  @TempDir static Path directory;

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, 2);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE facts AS SELECT id, id % 1000 AS k FROM generate_series(0, 1099999) id");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void plannedKeysFollowTheStatementsSnapshot() {
    client.execute(
        "CREATE TABLE stores AS SELECT k::bigint, k / 10 AS region FROM generate_series(0, 999) k");
    String sql = "SELECT count(*) FROM facts JOIN stores USING (k) WHERE region = 4";
    assertThat(client.query("EXPLAIN " + sql))
        .contains("k >= 40 AND k <= 49")
        .doesNotContain("key set");
    assertThat(client.queryLong(sql)).isEqualTo(11_000);

    SqlClient pinned = cluster.connect(1);
    pinned.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    assertThat(pinned.queryLong(sql)).isEqualTo(11_000);
    client.execute("BEGIN", "INSERT INTO stores VALUES (7, 4), (7, 4), (NULL, 4), (5000000000, 4)");
    assertThat(client.queryLong(sql)).isEqualTo(13_200);
    client.execute("COMMIT");
    assertThat(pinned.queryLong(sql)).isEqualTo(11_000);
    pinned.execute("COMMIT");

    client.execute("DELETE FROM stores WHERE region = 4");
    assertThat(client.queryLong(sql)).isZero();
  }

  @Test
  void explainShowsNoKeysOfTableBehindView() {
    client.execute(
        "CREATE TABLE secrets AS SELECT k, k / 10 AS region FROM generate_series(0, 999) k",
        "CREATE VIEW totals AS SELECT count(*) FROM facts JOIN secrets USING (k) WHERE region = 73",
        "CREATE ROLE analyst LOGIN",
        "GRANT SELECT ON totals TO analyst");
    SqlClient analyst = cluster.connect(0, "user=analyst");

    assertThat(client.query("EXPLAIN SELECT * FROM totals")).contains("739");
    assertThat(analyst.tryExecute("EXPLAIN SELECT * FROM totals")).isEqualTo("42501");
    assertThat(analyst.queryLong("SELECT * FROM totals")).isEqualTo(11_000);
  }

  @Test
  void repeatedJoinKeepsItsDimensionUntilThatChanges() {
    client.execute(
        "CREATE TABLE labels AS SELECT id * 2 AS id, 1 AS weight FROM generate_series(0, 9999) id");
    String sql = "SELECT sum(weight) FROM facts LEFT JOIN labels USING (id) WHERE k = 4";
    String explain = "EXPLAIN " + sql;

    assertThat(client.query(explain)).doesNotContain("labels [replicated]");
    assertThat(client.queryLong(sql)).isEqualTo(20);
    assertThat(client.query(explain)).contains("labels [replicated]");

    assertThat(client.queryLong(sql)).isEqualTo(20);

    client.execute("UPDATE labels SET weight = 2 WHERE id = 4");
    assertThat(client.query(explain)).doesNotContain("labels [replicated]");
    for (int count = 0; count < 4; count++) {
      assertThat(client.queryLong(sql)).isEqualTo(21);
    }
  }
}
