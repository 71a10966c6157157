package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.DashboardCommand;
import io.wharf.bench.dashboard.DashboardRun;
import io.wharf.bench.dashboard.DashboardWorkload;
import io.wharf.bench.dashboard.DashboardWorkload.Name;
import io.wharf.bench.dashboard.ReplayChecker;
import io.wharf.bench.dashboard.Request.Kind;
import io.wharf.bench.dashboard.Response;
import io.wharf.bench.dashboard.ScheduleGenerator;
import io.wharf.bench.driver.Session;
import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.oracle.LogPosition;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Short runs of {@code bench-bi}, and faults planted in a recorded run, which its check must find.
 */
@Tag("slow")
final class DashboardWorkloadTest {
  private static final int ROW_COUNT = 20_000;

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static DashboardWorkload workload;
  private static List<Response> responses;

  @BeforeAll
  static void recordRun() throws IOException, SQLException {
    cluster = TestCluster.start(directory.resolve("cluster"), 1, 2, "--worker-heap=1g");
    Endpoints endpoints = new Endpoints(List.of(cluster.getUrl(0)), Map.of());
    workload = new DashboardWorkload(Name.RETAIL, ROW_COUNT, directory);
    try (Session session = new Session(endpoints, 0)) {
      workload.loadTables(session);
    }
    DashboardRun run = new DashboardRun();
    run.sendRequests(
        endpoints,
        new ScheduleGenerator(workload, 1, 10, Duration.ZERO, Duration.ofSeconds(2))
            .generateRequests());
    responses = run.getResponses();
    assertThat(run.getFailures()).isEmpty();
    assertThat(ReplayChecker.findWrongAnswers(workload, responses)).isEmpty();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void everyAnswerMatchesDuckDb(Name name) {
    Path resultsFile = directory.resolve(name + ".json");

    int exitCode =
        DashboardCommand.execute(
            name.name(),
            "--url=" + cluster.getUrl(0),
            "--rows=" + ROW_COUNT,
            "--rate=25",
            "--warm-up=0",
            "--duration=3",
            "--data-directory=" + directory,
            "--json=" + resultsFile);

    JsonNode results = new JsonMapper().readTree(resultsFile);
    assertThat(results.get("errors").valueStream()).isEmpty();
    assertThat(exitCode).isZero();
    assertThat(results.get("checked_answers").asInt()).isGreaterThan(50);
    assertThat(results.get("merge_rows").asInt()).isGreaterThan(50);
  }

  @Test
  void findsWrongValue() throws IOException, SQLException {
    Response read = findResponse(Kind.CHECKSUM);
    List<List<Object>> rows = new ArrayList<>(read.rows());
    List<Object> row = new ArrayList<>(rows.removeLast());
    row.set(2, ((BigDecimal) row.get(2)).add(BigDecimal.ONE));
    rows.add(row);

    assertThat(checkWithReplacement(read, rows, read.position()))
        .singleElement()
        .asString()
        .startsWith("final_lines at snapshot")
        .contains("row " + rows.size() + " is");
  }

  @Test
  void findsWrongRowCount() throws IOException, SQLException {
    Response merge = findResponse(Kind.MERGE);

    assertThat(checkWithReplacement(merge, List.of(List.of(1L)), merge.position()))
        .singleElement()
        .asString()
        .startsWith("merge_changes at commit")
        .contains("row 1 is [1] instead of");
  }

  @Test
  void findsStaleSnapshot() throws IOException, SQLException {
    Response read = findResponse(Kind.CHECKSUM);

    assertThat(checkWithReplacement(read, read.rows(), Optional.of(LogPosition.ofSnapshot(0))))
        .anyMatch(fault -> fault.endsWith("before final_lines at snapshot 0 was sent"))
        .anyMatch(fault -> fault.startsWith("final_lines at snapshot 0: row"));
  }

  @Test
  void findsEffectOfUnacknowledgedWrite() throws IOException, SQLException {
    List<Response> planted = new ArrayList<>(responses);
    planted.remove(findResponse(Kind.MERGE));

    assertThat(ReplayChecker.findWrongAnswers(workload, planted))
        .anyMatch(fault -> fault.startsWith("final_lines at snapshot"));
  }

  private static Response findResponse(Kind kind) {
    return responses.stream()
        .filter(response -> response.request().kind() == kind)
        .findFirst()
        .orElseThrow();
  }

  private static List<String> checkWithReplacement(
      Response original, List<List<Object>> rows, Optional<LogPosition> position)
      throws IOException, SQLException {
    List<Response> planted = new ArrayList<>(responses);
    planted.set(
        planted.indexOf(original),
        new Response(
            original.request(), original.sentNanos(), original.completedNanos(), rows, position));
    return ReplayChecker.findWrongAnswers(workload, planted);
  }
}
