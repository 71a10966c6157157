package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short queries whose stages run in one task. */
class FusedStagesTest {
  private static final int SMALL_FILE_COUNT = 12;
  private static final String GROUPED_QUERY =
      "SELECT k, count(*), sum(id) FROM t GROUP BY k HAVING count(*) > 1 ORDER BY k";

  private InProcessCluster cluster;
  private SqlClient client;

  /** One large file, and small ones on all workers. */
  @BeforeEach
  void createTable(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
    client.execute(
        "SET wharf.result_cache = off",
        "CREATE TABLE t (id bigint, k integer, note text) WITH (auto_compaction = false)",
        "INSERT INTO t SELECT g, g % 7, md5(g::text) FROM generate_series(1, 60000) g");
    for (int index = 1; index <= SMALL_FILE_COUNT; index++) {
      client.execute("INSERT INTO t VALUES (-%d, %d, 'late')".formatted(index, index % 9));
    }
    client.execute("DELETE FROM t WHERE id % 1000 = 0");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private List<String> queryWithoutFusion(String sql) {
    FastPath.FUSED_STAGES.disable();
    try {
      return client.queryRows(sql);
    } finally {
      FastPath.FUSED_STAGES.setThreshold(FastPath.FUSED_STAGES.getDefaultThreshold());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GROUPED_QUERY,
        "SELECT id, note FROM t ORDER BY id LIMIT 20 OFFSET 5",
        "SELECT k, count(DISTINCT note), percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT max(id - previous) FROM (SELECT id, lag(id) OVER (PARTITION BY k ORDER BY id) AS previous FROM t) w"
      })
  void answersFromOneWorker(String sql) {
    List<String> expected = queryWithoutFusion(sql);
    long useCount = FastPath.SINGLE_WORKER_SCAN.getUseCount();

    assertThat(client.queryRows(sql)).isEqualTo(expected);
    assertThat(FastPath.SINGLE_WORKER_SCAN.getUseCount()).isGreaterThan(useCount);
  }

  /** The other workers hold some of the small files, and must not each aggregate their own. */
  @Test
  void retriesFusedStageAsOneTask() {
    List<String> expected = queryWithoutFusion("SELECT count(*), count(DISTINCT k) FROM t");
    InProcessCluster.Pause read =
        cluster.pauseNextCall(
            call -> call.nodeName().startsWith("worker") && call.objectName().endsWith(".parquet"));
    long useCount = FastPath.SINGLE_WORKER_SCAN.getUseCount();
    CompletableFuture<List<String>> rows =
        CompletableFuture.supplyAsync(
            () -> client.queryRows("SELECT count(note), count(DISTINCT k) FROM t"));

    cluster.killNode(read.awaitCall().nodeName());

    assertThat(rows.join()).isEqualTo(expected);
    assertThat(FastPath.SINGLE_WORKER_SCAN.getUseCount()).isGreaterThan(useCount);
    read.resume();
  }

  @Test
  void deliversLargeResultAfterLossOfAllWorkers() throws SQLException {
    long useCount = FastPath.FUSED_STAGES.getUseCount();
    client.getConnection().setAutoCommit(false);
    try (Statement statement = client.getConnection().createStatement()) {
      statement.setFetchSize(10);
      ResultSet rows =
          statement.executeQuery(
              "SELECT id, repeat(note, 8) FROM t WHERE id > 0 ORDER BY id LIMIT 59000");
      for (int index = 0; index < InProcessCluster.WORKER_COUNT; index++) {
        cluster.killNode("worker-" + index);
      }
      List<Long> ids = new ArrayList<>();
      while (rows.next()) {
        ids.add(rows.getLong(1));
      }

      assertThat(ids)
          .isEqualTo(
              LongStream.range(1, 60_000)
                  .filter(id -> id % 1000 != 0)
                  .limit(59_000)
                  .boxed()
                  .toList());
    }
    assertThat(FastPath.FUSED_STAGES.getUseCount()).isGreaterThan(useCount);
  }
}
