package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Workers exit after a client has read the first rows of a result of about 150 MB. */
class LargeResultRecoveryTest extends InProcessClusterTest {
  private static final int ROW_COUNT = 600_000;
  private static final String PADDING = "repeat(md5(id::text), 8)";
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final BitSet receivedIds = new BitSet();

  @BeforeEach
  void createTable() {
    receivedIds.clear();
    first.execute(
        "CREATE TABLE t (id integer, part integer) WITH (partitioning = 'part', auto_compaction = false)",
        "INSERT INTO t SELECT id, id %% 30 FROM generate_series(1, %d) id".formatted(ROW_COUNT));
  }

  /** The sums of doubles, and the LIMIT, make the earlier stage unrepeatable. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, :padding FROM t",
        "SELECT id, :padding, random() FROM t",
        "SELECT id, :padding FROM t JOIN (SELECT id FROM t) u USING (id)",
        "SELECT id, :padding, count(*) FROM t GROUP BY id",
        "SELECT id, :padding, sum(part::float8) FROM t GROUP BY id",
        "SELECT id, :padding FROM t LIMIT 1000000",
        "SELECT id, :padding FROM generate_series(1, 600000) id"
      })
  void portalReturnsEveryRowOnce(String query) throws SQLException {
    first.getConnection().setAutoCommit(false);
    try (Statement statement = first.getConnection().createStatement()) {
      statement.setFetchSize(5000);
      ResultSet rows = statement.executeQuery(query.replace(":padding", PADDING));
      for (int rowCount = 1; rows.next(); rowCount++) {
        recordId(rows.getInt(1));
        if (rowCount == 1000) {
          cluster.killNode("worker-0");
        }
      }
    }

    assertAllIdsReceived();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET part = part + 30 RETURNING id, :padding",
        "DELETE FROM t RETURNING id, :padding",
        "INSERT INTO t SELECT id, 30 FROM t RETURNING id, :padding"
      })
  void writeReturnsEveryRowOnce(String write) throws SQLException {
    portalReturnsEveryRowOnce(write);
    first.getConnection().commit();

    assertThat(second.queryLong("SELECT count(DISTINCT id) FROM t WHERE part >= 30"))
        .isEqualTo(write.startsWith("DELETE") ? 0 : ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, :padding FROM t",
        "SELECT id, :padding FROM t GROUP BY id",
        "SELECT id, :padding, sum(part::float8) FROM t GROUP BY id",
        "SELECT id, :padding FROM t ORDER BY id"
      })
  void idleCursorDelaysNoDrain(String query) throws IOException {
    first.execute("BEGIN", "DECLARE c CURSOR FOR " + query.replace(":padding", PADDING));
    fetchIds(1);

    for (int index = 0; index < InProcessCluster.WORKER_COUNT; index++) {
      assertThat(cluster.drainNode("worker-" + index, Duration.ZERO, DRAIN_TIMEOUT)).isZero();
      cluster.restartNodes();
    }

    while (fetchIds(50_000) > 0) {}
    assertAllIdsReceived();
  }

  @Test
  void drainWaitsForCursorWithRowsBeyondSpoolLimit() {
    first.execute(
        "SET wharf.result_spool_limit = '3MB'",
        "BEGIN",
        "DECLARE c CURSOR FOR SELECT id, %s FROM t GROUP BY id".formatted(PADDING));
    fetchIds(1);

    assertThat(cluster.drainNode("worker-0", Duration.ZERO, Duration.ofSeconds(2))).isPositive();
  }

  @Test
  void sortedCursorKeepsItsOrder() {
    first.execute(
        "BEGIN", "DECLARE c CURSOR FOR SELECT id, %s FROM t ORDER BY part, id".formatted(PADDING));
    assertThat(first.query("FETCH 1 FROM c")).startsWith("30 ");

    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));

    assertThat(first.query("FETCH 1 FROM c")).startsWith("60 ");
    assertThat(first.execute("MOVE %d IN c".formatted(ROW_COUNT - 3))).isEqualTo(ROW_COUNT - 3);
    assertThat(first.queryRows("FETCH ALL FROM c"))
        .singleElement()
        .asString()
        .startsWith("599999 ");
  }

  /** The parts that run later read the cursor's snapshot, on whichever nodes are left. */
  @Test
  void cursorKeepsItsSnapshotAcrossRestartOfAllWorkers() throws IOException {
    first.execute("BEGIN", "DECLARE c CURSOR FOR SELECT id, %s FROM t".formatted(PADDING));
    fetchIds(1000);

    second.execute("DELETE FROM t WHERE id % 2 = 0", "OPTIMIZE t");
    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));
    cluster.restartNodes();

    while (fetchIds(50_000) > 0) {}
    assertAllIdsReceived();
  }

  @Test
  void copyReturnsEveryRowOnce() throws SQLException {
    CopyOut copy =
        first
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SELECT id, %s FROM t) TO STDOUT".formatted(PADDING));
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      if (receivedIds.isEmpty()) {
        cluster.killNode("worker-2");
      }
      new String(row, UTF_8)
          .lines()
          .forEach(line -> recordId(Integer.parseInt(line.substring(0, line.indexOf('\t')))));
    }

    assertAllIdsReceived();
  }

  @Test
  void rowsBeyondSpoolLimitAreStreamed() {
    first.execute(
        "SET wharf.result_spool_limit = '3MB'",
        "BEGIN",
        "DECLARE c CURSOR FOR SELECT id, %s FROM t GROUP BY id".formatted(PADDING));

    while (fetchIds(50_000) > 0) {}

    assertAllIdsReceived();
  }

  /** Each pair of files has more output than the limit, and one file has nearly all of its rows. */
  @Test
  void scanOfUnequalFilesIsDividedUntilItsPartsFit() {
    first.execute(
        "CREATE TABLE u WITH (partitioning = 'part', auto_compaction = false) AS SELECT id, CASE WHEN id <= 30 THEN 2 * id ELSE 2 * part + 1 END AS part FROM t",
        "SET wharf.result_spool_limit = '1MB'",
        "BEGIN",
        "DECLARE c CURSOR FOR SELECT id, %s FROM u".formatted(PADDING));

    while (fetchIds(50_000) > 0) {}

    assertAllIdsReceived();
  }

  @Test
  void closedCursorLeavesNoTask() {
    first.execute(
        "BEGIN", "DECLARE c CURSOR FOR SELECT id, %s FROM t GROUP BY id".formatted(PADDING));
    fetchIds(10);

    first.execute("CLOSE c");

    Concurrency.waitUntil(
        "no worker holds a task",
        () ->
            second.queryLong(
                    "SELECT sum(task_count - system_task_count) FROM system.nodes WHERE role = 'worker'")
                == 0);
  }

  private int fetchIds(int maxRowCount) {
    List<String> rows = first.queryRows("FETCH %d FROM c".formatted(maxRowCount));
    rows.forEach(row -> recordId(Integer.parseInt(row.substring(0, row.indexOf(' ')))));
    return rows.size();
  }

  private void recordId(int id) {
    if (receivedIds.get(id)) {
      throw new AssertionError("row " + id + " was sent twice");
    }
    receivedIds.set(id);
  }

  private void assertAllIdsReceived() {
    assertThat(receivedIds.cardinality()).isEqualTo(ROW_COUNT);
    assertThat(receivedIds.nextClearBit(1)).isEqualTo(ROW_COUNT + 1);
  }
}
