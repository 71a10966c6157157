package io.wharf.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.BenchCommand;
import io.wharf.tests.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A short {@code bench overload}, without the checks that depend on the machine's speed. */
@Tag("slow")
final class OverloadTest {
  @Test
  void largeStatementsStopNoNodeAndNoDashboard(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    Path resultsFile = directory.resolve("results.json");
    try (TestCluster cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            1,
            2,
            "--worker-heap=1g",
            "--coordinator-heap=1g",
            "--threads=2")) {
      BenchCommand.execute(
          "overload",
          "--url=" + cluster.getUrl(0),
          "--rows=20000",
          "--rate=5",
          "--connections=10",
          "--writers=10",
          "--write-multiplier=0.25",
          "--warm-up=0",
          "--duration=20",
          "--large-sessions=12",
          "--large-rows=1000000",
          "--idle-within=60",
          "--data-directory=" + directory.resolve("generated"),
          "--json=" + resultsFile);
    }

    JsonNode results = new JsonMapper().readTree(resultsFile);
    assertThat(results.get("errors").valueStream().map(JsonNode::asString))
        .filteredOn(
            error ->
                !error.startsWith("writes did not keep their rate")
                    && !error.startsWith("reads fell more than"))
        .isEmpty();
    assertThat(results.get("large_statements").asInt()).isGreaterThan(12);
    assertThat(results.get("dashboard_count").asInt()).isPositive();
  }
}
