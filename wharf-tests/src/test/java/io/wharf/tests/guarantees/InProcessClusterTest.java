package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The tests of a subclass share one cluster, and each has its own schema. Every result that they
 * pass to {@link #assertDurableResult} is checked again after compaction, collection and a restart.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class InProcessClusterTest {
  private record ExpectedResult(String schemaName, String query, String rows) {}

  InProcessCluster cluster;

  /** Sessions on different coordinators. */
  SqlClient first;

  SqlClient second;

  private final List<ExpectedResult> expectedResults = new ArrayList<>();
  private int testCount;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
  }

  @BeforeEach
  void createSchema() {
    testCount++;
    first = connect(0);
    second = connect(1);
    first.execute("CREATE SCHEMA " + getSchemaName());
  }

  @AfterEach
  void resetCluster() throws IOException {
    cluster.reset();
  }

  @AfterAll
  void checkResultsAfterRestart() throws IOException {
    try (InProcessCluster closing = cluster) {
      closing.connect(0).execute("VACUUM RETAIN '0 seconds'");
      closing.close();
      closing.restartNodes();
      SqlClient client = closing.connect(1);
      for (ExpectedResult expected : expectedResults) {
        client.execute("SET search_path = " + expected.schemaName());
        assertThat(client.query(expected.query()))
            .as("%s after a restart", expected)
            .isEqualTo(expected.rows());
      }
    }
  }

  String getSchemaName() {
    return "test" + testCount;
  }

  SqlClient connect(int coordinatorIndex) {
    SqlClient client = cluster.connect(coordinatorIndex);
    client.execute("SET search_path = " + getSchemaName());
    return client;
  }

  /** Creates {@code t (id, v)}, with ids 1 to {@code rowCount} and {@code v = 0}. */
  void createTable(int rowCount) {
    first.execute(
        "CREATE TABLE t (id integer, v integer) WITH (auto_compaction = false)",
        "INSERT INTO t SELECT id, 0 FROM generate_series(1, %d) id".formatted(rowCount));
  }

  /** Returns {@code aggregates} over the files of {@code t}. */
  String queryFiles(String aggregates) {
    return first.query(
        "SELECT %s FROM system.files WHERE schema_name = '%s' AND table_name = 't'"
            .formatted(aggregates, getSchemaName()));
  }

  /** Asserts the result of a query on {@code t}, which the test does not change afterward. */
  void assertDurableResult(String query, String expectedRows) {
    SqlClient client = connect(0);
    assertThat(client.query(query)).as(query).isEqualTo(expectedRows);
    client.execute("OPTIMIZE t");
    assertThat(client.query(query)).as("%s after compaction", query).isEqualTo(expectedRows);
    expectedResults.add(new ExpectedResult(getSchemaName(), query, expectedRows));
  }
}
