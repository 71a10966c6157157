package io.wharf.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchCommandTest {
  @TempDir Path directory;

  @Test
  void findsNoWrongAnswerInMixedRunOnDuckDb() {
    // The exit code also depends on the write rate, and so on the machine's speed.
    // One writer, because DuckDB does not serialize a MERGE and a DELETE that overlap.
    String record = "--record=" + directory.resolve("record");
    runBench(
        "mixed",
        "--duration=2",
        "--warm-up=0",
        "--connections=4",
        "--writers=1",
        "--burst=1:1:80",
        record);
    assertThat(readResults().get("failed_statements").asInt()).isZero();
    assertThat(readResults().get("dashboard_burst1_count").asInt()).isPositive();
    assertThat(readResults().has("wrong_answers")).isFalse();

    assertThat(runBench("check", record)).isZero();
    assertThat(readResults().get("checked_answers").asInt()).isGreaterThan(400);
    assertThat(readResults().get("wrong_answers").asInt()).isZero();
  }

  @Test
  void checksAnswersWithSparseCustomerIds() throws SQLException {
    assertThat(
            runBench(
                "debris",
                "--sparse-customers",
                "--warm-up=0",
                "--writers=1",
                "--commits=20",
                "--repeats=2"))
        .isZero();
    try (Connection connection = DriverManager.getConnection(getUrl());
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                """
                SELECT max(customer_id), count(*) FILTER (customer_id NOT IN (SELECT customer_id FROM shipments))
                FROM customers
                """)) {
      assertThat(row.next()).isTrue();
      assertThat(row.getLong(1)).isBetween(9_900_000_000L, 10_000_000_000L);
      assertThat(row.getLong(2)).as("deleted customers").isPositive();
    }
  }

  @Test
  void failsIfOneValueOfTheFinalTableDiffers() throws SQLException {
    assertThat(runBench("load")).isZero();
    try (Connection connection = DriverManager.getConnection(getUrl());
        Statement statement = connection.createStatement()) {
      statement.execute(
          "UPDATE shipments SET created_at = created_at + INTERVAL 1 SECOND WHERE shipment_id = 77");
    }

    assertThat(runBench("load", "--no-load")).isOne();
    assertThat(readResults().get("wrong_answers").asInt()).isOne();

    String record = "--record=" + directory.resolve("record");
    runBench("load", "--no-load", record);
    assertThat(runBench("check", record)).isOne();
    assertThat(readResults().get("wrong_answers").asInt()).isOne();
  }

  private int runBench(String... arguments) {
    Stream<String> common =
        Stream.of(
            "--rows=20000",
            "--files=4",
            "--url=" + getUrl(),
            "--data-directory=" + directory,
            "--json=" + directory.resolve("results.json"));
    return BenchCommand.execute(Stream.concat(Stream.of(arguments), common).toArray(String[]::new));
  }

  private String getUrl() {
    return "jdbc:duckdb:" + directory.resolve("test.duckdb");
  }

  private JsonNode readResults() {
    return new JsonMapper().readTree(directory.resolve("results.json"));
  }
}
