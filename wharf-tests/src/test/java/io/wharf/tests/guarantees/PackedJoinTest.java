package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares joins on a cached dimension, which workers try to pack, with joins on its rows. */
class PackedJoinTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, 2);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE facts AS SELECT nullif(id * 3 - 100000, 2) AS k FROM generate_series(0::bigint, 299999) id",
        "INSERT INTO facts VALUES (9223372036854775807), (-9223372036854775807)");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The last three dimensions have a repeated key, a distant key and too many labels. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "nullif(id, 8), 'label' || nullif(id % 7, 1)",
        "50000 - id, id / 100",
        "9223372036854775807 - id, id % 2",
        "least(id, 119996), id % 3",
        "CASE WHEN id = 119000 THEN -9223372036854775807 ELSE id END, id % 3",
        "id, id / 10"
      })
  void matchesJoinWithoutCache(String columns) {
    client.execute(
        "DROP TABLE IF EXISTS dimension",
        "CREATE TABLE dimension AS SELECT * FROM (SELECT "
            + columns
            + " FROM generate_series(0::bigint, 119999) id) s (k, label)");
    compareJoins();
    client.execute("DELETE FROM dimension WHERE k % 1000 = 5");
    compareJoins();
  }

  /** The statements have equal build sides, and only the first may use a table without keys. */
  @Test
  void joinThatReadsBuildKeysIgnoresCachedPackedTable() {
    client.execute(
        "CREATE TABLE labels AS SELECT id AS k, id % 3 AS label FROM generate_series(0::bigint, 119999) id");
    for (String template :
        List.of(
            "SELECT sum(label), sum(f.k) FROM facts f LEFT JOIN %s d ON f.k = d.k",
            "SELECT sum(label), sum(d.k) FROM facts f LEFT JOIN %s d ON f.k = d.k",
            "SELECT sum(label), sum(d.k) FROM facts f JOIN %s d ON f.k = d.k",
            "SELECT sum(label), sum(f.k) FROM facts f LEFT JOIN %s d ON f.k = d.k AND d.k + label > f.k")) {
      String sql = template.formatted("labels");
      assertThat(client.query("EXPLAIN " + sql)).contains("labels [replicated]");
      assertThat(client.query(sql))
          .as(sql)
          .isEqualTo(client.query(template.formatted("(SELECT * FROM labels WHERE random() < 2)")));
    }
  }

  private static void compareJoins() {
    for (String template :
        List.of(
            "SELECT label, count(*), sum(f.k) FROM facts f JOIN %s d ON f.k = d.k GROUP BY 1 ORDER BY 1",
            "SELECT label, count(*), sum(f.k) FROM facts f LEFT JOIN %s d ON f.k = d.k AND mod(d.k, 5) <> 0 GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(k) FROM facts f WHERE NOT EXISTS (SELECT FROM %s d WHERE f.k = d.k)",
            "SELECT count(label), count(*) FROM facts f LEFT JOIN %s d ON f.k = d.k AND mod(d.k, 5) = 7")) {
      String sql = template.formatted("dimension");
      String expected =
          client.query(template.formatted("(SELECT * FROM dimension WHERE random() < 2)"));
      assertThat(client.query("EXPLAIN " + sql)).contains("dimension [replicated]");
      assertThat(List.of(client.query(sql), client.query(sql))).containsOnly(expected);
    }
  }
}
