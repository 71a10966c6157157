package io.wharf.tests;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The console's history, erasures and outcomes, in a browser, across a restart of the coordinators.
 */
@Tag("tools")
final class ConsoleHistoryTest {
  @Test
  void showsOutcomesAndKeepsTheHistoryAcrossARestart(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 2, 2)) {
      runStep(cluster, "beforeRestart");

      cluster.killNode("coordinator-0");
      cluster.killNode("coordinator-1");
      cluster.restartNodes();
      TestCluster.sendSignal(cluster.getPid("worker-1"), "TERM");

      runStep(cluster, "afterRestart");
    }
  }

  private static void runStep(TestCluster cluster, String step) throws Exception {
    ClientPrograms.runProgram(
        cluster,
        "clients/bin/node",
        List.of(
            ClientPrograms.SCRIPTS.resolve("console-history.js").toString(),
            cluster.getHttpUrl(1) + "/",
            step));
  }
}
