package io.wharf.tests;

import static io.wharf.tests.ClientPrograms.runPsql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The console, /metrics, /ready and the logs of real processes. */
@Tag("tools")
final class MonitoringEndpointsTest {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"), 2, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The statements run on the other coordinator than the one that serves the page. */
  @Test
  void consoleShowsTheClusterAndUsersTextAsText() throws Exception {
    ClientPrograms.runProgram(
        cluster,
        "clients/bin/node",
        List.of(
            ClientPrograms.SCRIPTS.resolve("console.js").toString(), cluster.getHttpUrl(1) + "/"));

    assertThat(fetch("/console/state?after=yesterday").statusCode()).isEqualTo(400);
  }

  @Test
  void metricsFollowStatementsTablesAndWorkers() throws Exception {
    Map<String, Double> before = scrapeMetrics();
    double writeCountBefore = sumCoordinatorWrites();
    runPsql(
        cluster,
        "CREATE TABLE \"a\"\"b\" WITH (auto_compaction = false) AS SELECT generate_series(1, 100) AS id",
        "DELETE FROM \"a\"\"b\" WHERE id <= 7");

    Map<String, Double> after = scrapeMetrics();

    String labels = "{schema=\"public\",table=\"a\\\"b\"}";
    String deleteCount = "wharf_statement_duration_seconds_count{command=\"delete\"}";
    assertThat(after)
        .containsEntry("wharf_table_rows" + labels, 93.0)
        .containsEntry("wharf_table_deleted_rows" + labels, 7.0)
        .containsEntry("wharf_commits_total", before.get("wharf_commits_total") + 2)
        .containsEntry(deleteCount, before.get(deleteCount) + 1)
        .containsEntry("wharf_purges_overdue", 0.0)
        .containsEntry("wharf_ready", 1.0);
    String worker =
        runPsql(cluster, "SELECT address FROM system.nodes WHERE role = 'worker'").getFirst();
    assertThat(after)
        .containsEntry(
            "wharf_node_heap_max_bytes{node=\"%s\",role=\"worker\"}".formatted(worker),
            (double) (1 << 30));
    assertThat(sumCoordinatorWrites()).isGreaterThanOrEqualTo(writeCountBefore + 2);

    runPsql(cluster, "DROP TABLE \"a\"\"b\"");
    assertThat(scrapeMetrics()).doesNotContainKey("wharf_table_rows" + labels);
  }

  @Test
  void pausedCoordinatorIsReportedAndLeftOut() throws Exception {
    cluster.pauseNode("coordinator-1");
    try {
      assertThat(runPsql(cluster, "SELECT count(DISTINCT coordinator) FROM system.queries"))
          .satisfiesExactly(
              notice -> assertThat(notice).endsWith("did not answer; its statements are missing"),
              count -> assertThat(count).isEqualTo("1"));
      assertThat(
              runPsql(cluster, "SELECT role, heap_max_bytes FROM system.nodes WHERE NOT reachable"))
          .containsExactly("coordinator|");
      assertThat(fetch("/ready").statusCode()).isEqualTo(200);
      assertThat(
              JsonMapper.shared()
                  .readTree(fetch("/console/state").body())
                  .get("missingCoordinators"))
          .hasSize(1);
    } finally {
      cluster.resumeNode("coordinator-1");
    }
  }

  @Test
  void hidesOtherUsersTextsAndMetricsWithoutPgMonitor() throws Exception {
    runPsql(cluster, "CREATE USER viewer");
    try (Connection connection = cluster.connect(1)) {
      CopyIn copy = startCopy(connection);
      assertThat(fetch("/console/state", "viewer").body())
          .contains("\"user\":\"viewer\"")
          .doesNotContain("\"user\":\"wharf\"", "confidential");
      String statementPath =
          "/console/statements/"
              + runPsql(
                      cluster,
                      "SELECT query_id FROM system.queries WHERE query LIKE 'COPY confidential%'")
                  .getFirst();
      assertThat(fetch(statementPath, "viewer").body())
          .contains("<insufficient privilege>")
          .doesNotContain("confidential");
      assertThat(sendRequest("POST", statementPath + "/cancel", "viewer").statusCode())
          .isEqualTo(403);
      assertThat(sendRequest("POST", statementPath + "/terminate", "viewer").statusCode())
          .isEqualTo(403);
      assertThat(fetch(statementPath + "/cancel").statusCode()).isEqualTo(404);
      assertThat(fetch("/metrics", "viewer").statusCode()).isEqualTo(403);
      assertThat(fetch("/console/state", "nobody").statusCode()).isEqualTo(401);
      assertThat(fetch("/ready", "nobody").statusCode()).isEqualTo(200);

      runPsql(cluster, "GRANT pg_monitor TO viewer");

      assertThat(fetch("/console/state", "viewer").body()).contains("COPY confidential");
      assertThat(fetch("/metrics", "viewer").statusCode()).isEqualTo(200);
      copy.endCopy();
      assertThat(sendRequest("POST", statementPath + "/cancel", "wharf").statusCode())
          .isEqualTo(409);
    }
  }

  @Test
  void psqlGetsProgressByDefault() throws Exception {
    assertThat(runPsql(cluster, "SHOW wharf.progress_interval")).containsExactly("5s");
  }

  @Test
  void logLinesAreJson() throws Exception {
    List<JsonNode> events =
        Files.readAllLines(cluster.getNodeDirectory("coordinator-0").resolve("log")).stream()
            .filter(line -> !line.startsWith("WARNING: ")) // The JVM writes these itself.
            .map(JsonMapper.shared()::readTree)
            .toList();

    assertThat(events)
        .anySatisfy(
            event -> {
              assertThat(Instant.parse(event.get("time").asString())).isBefore(Instant.now());
              assertThat(event.get("level").asString()).isEqualTo("INFO");
              assertThat(event.get("message").asString()).contains("accepts clients");
            });
  }

  /** Either coordinator may be the leader, and each exports only its own store calls. */
  private static double sumCoordinatorWrites() throws Exception {
    return Stream.of(scrapeMetrics(0), scrapeMetrics(1))
        .flatMap(metrics -> metrics.entrySet().stream())
        .filter(
            series ->
                series
                    .getKey()
                    .matches("wharf_node_store_calls_total.*operation=.write.*role=.coordinator.*"))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private static Map<String, Double> scrapeMetrics() throws Exception {
    return scrapeMetrics(0);
  }

  private static Map<String, Double> scrapeMetrics(int coordinatorIndex) throws Exception {
    return sendRequest(coordinatorIndex, "GET", "/metrics", "wharf")
        .body()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line -> Double.valueOf(line.substring(line.lastIndexOf(' ')))));
  }

  private static CopyIn startCopy(Connection connection) throws Exception {
    runPsql(cluster, "CREATE TABLE confidential (id integer)");
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY confidential FROM STDIN");
  }

  private static HttpResponse<String> fetch(String path) throws Exception {
    return fetch(path, "wharf");
  }

  private static HttpResponse<String> fetch(String path, String user) throws Exception {
    return sendRequest("GET", path, user);
  }

  private static HttpResponse<String> sendRequest(String method, String path, String user)
      throws Exception {
    return sendRequest(0, method, path, user);
  }

  private static HttpResponse<String> sendRequest(
      int coordinatorIndex, String method, String path, String user) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(cluster.getHttpUrl(coordinatorIndex) + path))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString((user + ":").getBytes(UTF_8)))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
