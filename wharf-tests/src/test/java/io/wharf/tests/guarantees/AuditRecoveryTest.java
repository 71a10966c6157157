package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.history.Actor;
import io.wharf.coordinator.history.AuditEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a coordinator on the audit files that a crash would have left. */
class AuditRecoveryTest {
  private static final String ACTIONS =
      "SELECT action FROM system.audit_log WHERE action LIKE 'EVENT%' ORDER BY 1";

  @TempDir Path directory;

  @Test
  void appendsNoRowTwiceAfterCrashDuringCommit() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      cluster.connect(0).execute("CREATE TABLE t (id integer)");
      Path spool = getSpoolDirectory(cluster);
      Map<Path, byte[]> files = new ConcurrentHashMap<>();
      // The monitor excludes the periodic flush.
      synchronized (cluster.getCoordinator(0).getHistory()) {
        cluster.getCoordinator(0).getHistory().flush();
        cluster.setInterceptor(
            call -> {
              if (call.appendsToLog()) {
                Map<Path, byte[]> current = readFiles(spool);
                current.keySet().removeIf(path -> !path.getFileName().toString().contains("_"));
                files.putAll(current);
              }
              return call.action().call();
            });
        recordEvent(cluster, "EVENT 1");
        cluster.getCoordinator(0).getHistory().flush();
        cluster.removeInterceptor();
      }
      assertThat(files).hasSize(1);

      restartWithFiles(cluster, files);

      assertThat(cluster.connect(1).query(ACTIONS)).isEqualTo("EVENT 1");
      assertThat(readFiles(spool)).doesNotContainKeys(files.keySet().toArray(Path[]::new));
    }
  }

  @Test
  void recoversRowsBeforeTornRow() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      cluster.connect(0).execute("CREATE TABLE t (id integer)");
      Path queue = getSpoolDirectory(cluster).resolve("queue");
      byte[] rows;
      synchronized (cluster.getCoordinator(0).getHistory()) {
        recordEvent(cluster, "EVENT 1");
        recordEvent(cluster, "EVENT 2");
        rows = Files.readAllBytes(queue);
        cluster.getCoordinator(0).getHistory().flush();
      }

      restartWithFiles(cluster, Map.of(queue, Arrays.copyOf(rows, rows.length - 6)));

      // The flush has committed both events, and the restored file adds its complete one.
      assertThat(cluster.connect(1).query(ACTIONS)).isEqualTo("EVENT 1, EVENT 1, EVENT 2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesStatementOnceAfterCrash(boolean isDuringCommit) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t (id integer)");
      Path auditSpool = getSpoolDirectory(cluster);
      Path spool =
          auditSpool.resolveSibling(
              auditSpool.getFileName().toString().replace("audit-", "statements-"));
      Map<Path, byte[]> files = new ConcurrentHashMap<>();
      synchronized (cluster.getCoordinator(0).getHistory()) {
        cluster.getCoordinator(0).getHistory().flush();
        client.execute("SELECT 'secret' AS recorded");
        if (isDuringCommit) {
          cluster.setInterceptor(
              call -> {
                if (call.appendsToLog()) {
                  Map<Path, byte[]> current = readFiles(spool);
                  current.keySet().removeIf(path -> !path.getFileName().toString().contains("_"));
                  files.putAll(current);
                }
                return call.action().call();
              });
        } else {
          files.putAll(readFiles(spool));
        }
        cluster.getCoordinator(0).getHistory().flush();
        cluster.removeInterceptor();
      }
      assertThat(files.values())
          .singleElement()
          .satisfies(bytes -> assertThat(bytes).asString(ISO_8859_1).doesNotContain("secret"));

      restartWithFiles(cluster, files);

      // The flush has committed the final row. Only a file without a request id adds another.
      assertThat(
              cluster
                  .connect(1)
                  .query(
                      "SELECT cpu_ms IS NULL FROM system.query_history WHERE query = 'SELECT ? AS recorded' ORDER BY 1"))
          .isEqualTo(isDuringCommit ? "f" : "f, t");
    }
  }

  private Path getSpoolDirectory(InProcessCluster cluster) {
    return directory.resolve(
        "coordinator-0/audit-" + cluster.getCommits().getFreshSnapshot().getWarehouseId());
  }

  private static void recordEvent(InProcessCluster cluster, String action) {
    cluster
        .getCoordinator(0)
        .getHistory()
        .recordEvent(
            AuditEvent.ofClient(
                Actor.ofClient(null, "127.0.0.1"), AuditEvent.Category.LOGIN, action, null));
  }

  private static Map<Path, byte[]> readFiles(Path spool) throws IOException {
    Map<Path, byte[]> files = new HashMap<>();
    try (Stream<Path> paths = Files.list(spool)) {
      for (Path path : paths.toList()) {
        try {
          files.put(path, Files.readAllBytes(path));
        } catch (NoSuchFileException _) {
          // A concurrent flush has renamed it.
        }
      }
    }
    return files;
  }

  private void restartWithFiles(InProcessCluster cluster, Map<Path, byte[]> files)
      throws IOException {
    Path spool = getSpoolDirectory(cluster);
    cluster.killNode("coordinator-0");
    for (Path path : readFiles(spool).keySet()) {
      Files.deleteIfExists(path);
    }
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    cluster.restartNodes();
    cluster.flushHistory();
  }
}
