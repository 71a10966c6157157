package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.server.cli.WharfCommand;
import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.model.Incarnation;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces all coordinators at once, without the lock files of their local directories. */
class LostCoordinatorsTest {
  private static final List<String> NODE_NAMES = List.of("coordinator-0", "coordinator-1");
  private static final String LOCK_FILE_NAME = "incarnation.lock";
  private static final String KEYED_INSERT =
      "BEGIN; SET LOCAL wharf.idempotency_key = 'first'; INSERT INTO t VALUES (1); COMMIT";

  @TempDir private Path directory;

  /** The PID proves nothing, because the coordinators share this process. */
  @Test
  void freshReadsAndCommitsNeedTheCommandThatTheErrorNames() throws IOException {
    try (InProcessCluster cluster =
        new InProcessCluster(directory, new DirectoryObjectStore(directory.resolve("store")))) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t (id int)");
      client.execute(KEYED_INSERT);
      long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
      for (String nodeName : NODE_NAMES) {
        cluster.killNode(nodeName);
        Files.delete(directory.resolve(nodeName).resolve(LOCK_FILE_NAME));
      }
      cluster.restartNodes();

      client = cluster.connect(1);
      assertThat(client.tryExecute("INSERT INTO t VALUES (2)")).isEqualTo("57P03");
      assertThat(client.tryExecute("SELECT count(*) FROM t")).isEqualTo("57P03");
      String pastCount = "SELECT count(*) FROM t FOR VERSION AS OF " + sequence;
      assertThat(client.tryExecute(pastCount)).isEqualTo("57P03");
      client.execute("SET wharf.read_mode = 'last_known'");
      assertThat(client.queryLong(pastCount)).isOne();
      assertThat(client.queryLong("SELECT count(*) FROM t")).isOne();
      assertThat(client.tryExecute("INSERT INTO t VALUES (2)")).isEqualTo("25006");
      assertThat(client.tryExecute(KEYED_INSERT)).isEqualTo("25006");
      client.execute("RESET wharf.read_mode");
      WharfException error =
          catchThrowableOfType(WharfException.class, cluster.getCommits()::getFreshSnapshot);
      assertThat(error.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
      assertThat(error).hasMessageContaining("SET wharf.read_mode = 'last_known'");
      Matcher matcher =
          Pattern.compile("incarnation (\\S+) at .*\"wharf (\\S+) ").matcher(error.getMessage());
      assertThat(matcher.find()).isTrue();

      assertThat(runCommand(matcher.group(2), UUID.randomUUID().toString())).isOne();
      assertThat(runCommand(matcher.group(2), matcher.group(1))).isZero();

      assertThat(client.execute("INSERT INTO t VALUES (2)")).isOne();
      assertThat(cluster.connect(0).execute("DELETE FROM t")).isEqualTo(2);
    }
  }

  @Test
  void localClusterRestartsUnattendedAndLogsItsStop() throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 1)) {
      for (String nodeName : NODE_NAMES) {
        cluster.killNode(nodeName);
        Files.delete(cluster.getNodeDirectory(nodeName).resolve("local").resolve(LOCK_FILE_NAME));
      }
      cluster.restartNodes();

      for (int index = 0; index < NODE_NAMES.size(); index++) {
        try (SqlClient client = new SqlClient(cluster.getUrl(index))) {
          assertThat(client.execute("CREATE TABLE t%d AS SELECT 1 AS id".formatted(index))).isOne();
        }
      }
    }
    assertThat(listIncarnations())
        .extracting(Incarnation::state)
        .containsExactly(Incarnation.State.STOPPED, Incarnation.State.STOPPED);
  }

  @Test
  void failedStartLogsItsStop() throws Exception {
    try (ServerSocket usedSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + TestCluster.findFreePorts(1);
      ProcessBuilder builder =
          new ProcessBuilder(
                  Path.of(System.getProperty("wharf.root"), "bin/wharf").toString(),
                  "coordinator",
                  "--address=" + address,
                  "--coordinators=" + address,
                  "--port=" + usedSocket.getLocalPort(),
                  "--store=" + directory.resolve("store"),
                  "--local-directory=" + directory.resolve("local"))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("output").toFile());
      builder.environment().put("WHARF_JAVA_OPTIONS", "-Xmx512m");

      assertThat(builder.start().waitFor()).isNotZero();
    }
    assertThat(listIncarnations())
        .extracting(Incarnation::state)
        .containsExactly(Incarnation.State.STOPPED);
  }

  private List<Incarnation> listIncarnations() throws IOException {
    try (ObjectStore store = new DirectoryObjectStore(directory.resolve("store"))) {
      return StoreAudit.openLog(store).getLatest().getCoordinators().incarnations();
    }
  }

  private int runCommand(String command, String argument) {
    return WharfCommand.createCommandLine()
        .execute(command, argument, "--store=" + directory.resolve("store"));
  }
}
