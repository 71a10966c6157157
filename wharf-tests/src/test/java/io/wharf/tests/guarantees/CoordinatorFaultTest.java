package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults of the leader, in a cluster with one coordinator and one worker in each of three zones.
 */
@Tag("slow")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoordinatorFaultTest {
  private static final int ZONE_COUNT = 3;
  private static final int ROW_COUNT = 400_000;

  @TempDir private Path directory;
  private TestCluster cluster;
  private int leaderIndex;

  @BeforeEach
  void startCluster() {
    cluster =
        TestCluster.start(
            directory,
            ZONE_COUNT,
            ZONE_COUNT,
            "--zone=a,b,c",
            "--threads=2",
            "--worker-heap=640m",
            "--coordinator-heap=640m");
    try (SqlClient client = new SqlClient(cluster.getUrl(0))) {
      client.execute(
          "CREATE TABLE counter AS SELECT 0 AS v",
          "CREATE TABLE target WITH (partitioning = 'part') AS SELECT id, id %% 12 AS part, 0 AS revision FROM generate_series(1, %d) ids (id)"
              .formatted(ROW_COUNT),
          "CREATE TABLE source AS SELECT 2 * id AS id FROM target");
    }
    leaderIndex = readLeaderIndex();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** A paused zone is cut off without a reset of its connections. */
  @ParameterizedTest(name = "killed: {0}")
  @ValueSource(booleans = {false, true})
  void lostZoneWithLeaderFailsNoStatementOfOtherCoordinators(boolean isKilled)
      throws IOException, InterruptedException {
    List<String> zoneNodes = List.of("coordinator-" + leaderIndex, "worker-" + leaderIndex);
    try (SqlClient merger = connectToFollower(1);
        SqlClient writer = connectToFollower(2);
        SqlClient reader = connectToFollower(1)) {
      // The MERGE cannot end while the zone is paused, unless it has survived the loss.
      for (String nodeName : zoneNodes) {
        cluster.pauseNode(nodeName);
      }
      CompletableFuture<String> merge =
          merger.startExecution(
              "MERGE INTO target USING source ON target.id = source.id WHEN MATCHED THEN UPDATE SET revision = revision + 1 WHEN NOT MATCHED THEN INSERT VALUES (source.id, 0, 1)");
      AtomicLong updateCount = new AtomicLong();
      CompletableFuture<Void> traffic =
          Concurrency.startThreads(
              1,
              _ ->
                  Concurrency.repeatDuring(
                      merge,
                      () -> {
                        assertThat(writer.execute("UPDATE counter SET v = v + 1")).isOne();
                        assertThat(reader.queryLong("SELECT v FROM counter"))
                            .isEqualTo(updateCount.incrementAndGet());
                        assertThat(reader.queryLong("SELECT sum(revision) FROM target"))
                            .isIn(0L, (long) ROW_COUNT);
                      }));
      if (isKilled) {
        Thread.sleep(300);
        for (String nodeName : zoneNodes) {
          cluster.killNode(nodeName);
        }
      }
      try {
        traffic.join();
        assertThat(merge.join()).isEqualTo(SUCCESS);
        assertThat(readLeaderIndex()).isNotEqualTo(leaderIndex);
      } finally {
        for (String nodeName : isKilled ? List.<String>of() : zoneNodes) {
          cluster.resumeNode(nodeName);
        }
      }
      cluster.restartNodes();

      try (SqlClient formerLeader = new SqlClient(cluster.getUrl(leaderIndex))) {
        assertThat(formerLeader.query("SELECT count(*), sum(revision), max(revision) FROM target"))
            .isEqualTo("%d %d 1".formatted(ROW_COUNT * 3 / 2, ROW_COUNT));
        assertThat(formerLeader.queryLong("SELECT v FROM counter")).isEqualTo(updateCount.get());
      }
    }
  }

  @Test
  void slowLeaderLosesItsRoleAndRefusesConnectionsUntilItRecovers()
      throws IOException, InterruptedException {
    String leaderName = "coordinator-" + leaderIndex;
    try (SqlClient existingSession = new SqlClient(cluster.getUrl(leaderIndex))) {
      assertThat(getReadinessStatus()).isEqualTo(200);
      Process throttle =
          new ProcessBuilder(
                  "bash",
                  "-c",
                  "while kill -STOP $0; do sleep 0.27; kill -CONT $0; sleep 0.03; done",
                  Long.toString(cluster.getPid(leaderName)))
              .start();
      try {
        Concurrency.waitUntil("the role moves", () -> readLeaderIndex() != leaderIndex);
        Concurrency.waitUntil("logins are refused", () -> tryConnect().equals("57P03"));
        assertThat(getReadinessStatus()).isEqualTo(503);
        assertThat(existingSession.execute("UPDATE counter SET v = v + 1")).isOne();
      } finally {
        throttle.destroyForcibly().waitFor();
        cluster.resumeNode(leaderName);
      }

      Concurrency.waitUntil("the coordinator is ready", () -> getReadinessStatus() == 200);
      assertThat(tryConnect()).isEqualTo(SUCCESS);
      assertThat(existingSession.queryLong("SELECT v FROM counter")).isOne();
    }
  }

  private SqlClient connectToFollower(int offset) {
    return new SqlClient(cluster.getUrl((leaderIndex + offset) % ZONE_COUNT));
  }

  private String tryConnect() {
    try (Connection _ = cluster.connect(leaderIndex)) {
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private int getReadinessStatus() {
    try {
      URI uri = URI.create(cluster.getHttpUrl(leaderIndex)).resolve("/ready");
      return ((HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY)).getResponseCode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int readLeaderIndex() {
    try (ObjectStore store = new DirectoryObjectStore(directory.resolve("store"))) {
      return cluster.getCoordinatorIndex(StoreAudit.openLog(store).readToTail().getCommitter());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
