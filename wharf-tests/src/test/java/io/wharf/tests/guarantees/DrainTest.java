package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.table.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a draining node finishes, and what it refuses. */
class DrainTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

  @TempDir static Path directory;
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory);
    cluster.connect(0).execute("CREATE TABLE events (id bigint)");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The second reset closes the sessions with which the first awaited the restarted nodes. */
  @BeforeEach
  void resetCluster() throws IOException {
    cluster.reset();
    cluster.reset();
  }

  @Test
  void handsOverLeadershipAndServesSessionsUntilAPoolValidatesThem() throws Exception {
    int leaderIndex = findLeader();
    SqlClient busy = cluster.connect(leaderIndex);
    SqlClient pooled = cluster.connect(leaderIndex);
    assertThat(pooled.getConnection().isValid(10)).isTrue();

    CompletableFuture<Integer> drain = startDrain(leaderIndex, LONG_TIMEOUT, LONG_TIMEOUT);

    assertThat(findLeader()).isEqualTo(1 - leaderIndex);
    assertThat(busy.execute("INSERT INTO events VALUES (1)")).isEqualTo(1);
    assertThat(findLeader()).isEqualTo(1 - leaderIndex);
    assertThat(pooled.getConnection().isValid(10)).isFalse();
    assertThat(drain).isNotDone();
    busy.close();
    assertThat(drain.get(1, TimeUnit.MINUTES)).isZero();
  }

  @Test
  void endsSessionsOnlyBetweenTransactionsAfterTheGracePeriod() throws Exception {
    SqlClient idle = cluster.connect(0);
    SqlClient writer = cluster.connect(0);
    writer.execute("BEGIN", "INSERT INTO events VALUES (10)");

    CompletableFuture<Integer> drain = startDrain(0, Duration.ZERO, LONG_TIMEOUT);

    assertThat(cluster.getMonitoring(0).readiness().findProblem()).contains("draining");
    assertThat(cluster.connect(1).query("SELECT address FROM system.nodes WHERE draining"))
        .isEqualTo(cluster.getAddress("coordinator-0").toString());
    assertThat(writer.getConnection().isValid(10)).isTrue();
    writer.execute("INSERT INTO events VALUES (11)", "COMMIT");
    assertThat(drain.get(1, TimeUnit.MINUTES)).isZero();
    assertThat(idle.tryExecute("INSERT INTO events VALUES (12)")).isIn("57P01", "08006");
    assertThat(cluster.connect(1).query("SELECT id FROM events WHERE id >= 10 ORDER BY id"))
        .isEqualTo("10, 11");
  }

  @Test
  void reportsTheSessionsThatOutlastTheTimeout() throws Exception {
    cluster.connect(0).execute("BEGIN");
    assertThat(cluster.drainNode("coordinator-0", Duration.ZERO, Duration.ZERO)).isPositive();
  }

  /** Without a spool, a result cannot move to another node once the client has some of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsWorkersUntilTheClientHasReadTheirUnspooledRows(boolean isSpooled) throws Exception {
    SqlClient client = cluster.connect(0);
    client.execute(
        "SET wharf.result_spool_limit = " + (isSpooled ? "DEFAULT" : "0"),
        "DROP TABLE IF EXISTS texts",
        "CREATE TABLE texts AS SELECT i, md5(i::text) AS t FROM generate_series(1, 600000) g(i)");
    client.getConnection().setAutoCommit(false);
    try (Statement statement = client.getConnection().createStatement()) {
      statement.setFetchSize(1000);
      ResultSet rows = statement.executeQuery("SELECT i, t, t || t FROM texts");
      List<CompletableFuture<Integer>> drains =
          IntStream.range(0, InProcessCluster.WORKER_COUNT)
              .mapToObj(index -> startDrain("worker-" + index, Duration.ZERO, LONG_TIMEOUT))
              .toList();
      CompletableFuture<Void> allDrains =
          CompletableFuture.allOf(drains.toArray(CompletableFuture<?>[]::new));
      if (isSpooled) {
        allDrains.get(1, TimeUnit.MINUTES);
      } else {
        assertThatThrownBy(() -> allDrains.get(2, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      assertThat(cluster.connect(1).queryLong("SELECT count(DISTINCT t) FROM texts"))
          .isEqualTo(600_000);

      long sum = 0;
      while (rows.next()) {
        sum += rows.getLong(1);
      }
      client.getConnection().commit();
      assertThat(sum).isEqualTo(600_000L * 600_001 / 2);
      allDrains.get(1, TimeUnit.MINUTES);
      assertThat(drains).map(CompletableFuture::join).containsOnly(0);
    }
  }

  private static int findLeader() throws IOException {
    Snapshot snapshot = StoreAudit.openLog(cluster.store).getLatest();
    return snapshot.getCoordinators().active().indexOf(snapshot.getCommitter());
  }

  /** Returns once the coordinator refuses new sessions. */
  private static CompletableFuture<Integer> startDrain(
      int coordinatorIndex, Duration gracePeriod, Duration timeout) {
    CompletableFuture<Integer> drain =
        startDrain("coordinator-" + coordinatorIndex, gracePeriod, timeout);
    Concurrency.waitUntil(
        "new sessions are refused",
        () -> {
          try {
            cluster.connect(coordinatorIndex).close();
            return false;
          } catch (IllegalStateException e) {
            assertThat(e).hasMessageContaining("57P03");
            return true;
          }
        });
    return drain;
  }

  private static CompletableFuture<Integer> startDrain(
      String nodeName, Duration gracePeriod, Duration timeout) {
    return CompletableFuture.supplyAsync(
        () -> cluster.drainNode(nodeName, gracePeriod, timeout), Thread::startVirtualThread);
  }
}
