package io.wharf.tests;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClusterStopTest {
  /** The open transaction would hold the drain for 600 s. */
  @Test
  @Timeout(240)
  void stopInterruptsRestartThatWaitsForDrain(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1);
        Connection connection = cluster.connect(0)) {
      connection.createStatement().execute("BEGIN");
      ProcessHandle coordinator = ProcessHandle.of(cluster.getPid("coordinator-0")).orElseThrow();
      Process restart =
          new ProcessBuilder(
                  System.getProperty("wharf.root") + "/bin/wharf",
                  "cluster",
                  "restart",
                  "--directory=" + directory)
              .redirectErrorStream(true)
              .start();
      try {
        while (!Files.readString(directory.resolve("nodes/coordinator-0/log"))
            .contains("draining")) {
          Thread.sleep(100);
        }

        CompletableFuture.runAsync(() -> cluster.runCommand("stop"), Thread::startVirtualThread)
            .get(60, SECONDS);

        assertThat(restart.inputReader().readAllAsString()).contains("interrupted");
        coordinator.onExit().get(60, SECONDS);
        assertThatThrownBy(() -> cluster.runCommand("status"))
            .hasMessageContaining("no node is running");
      } finally {
        restart.destroyForcibly().waitFor();
      }
    }
  }
}
