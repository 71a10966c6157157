package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients send or retain more than the heap of a real coordinator process holds. */
@Tag("slow")
final class CoordinatorMemoryTest {
  private static final String ANY_QUERY = "SELECT count(*) FROM keys WHERE id = ANY(?::int[])";

  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            directory, 1, 1, "--worker-heap=1g", "--coordinator-heap=384m", "--threads=2");
    try (SqlClient client = connect()) {
      client.execute(
          "CREATE TABLE keys AS SELECT id FROM generate_series(1, 1000) id", "CREATE USER analyst");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Keeps one test's failure from failing the others. */
  @BeforeEach
  void restartExitedNodes() {
    cluster.restartNodes();
  }

  @Test
  void commitsBurstOfMultiRowInserts() {
    String insert = "INSERT INTO burst VALUES (1,2,3)" + ",(1,2,3)".repeat(7499);
    try (SqlClient client = connect()) {
      client.execute("CREATE TABLE burst (a int, b int, c int)");

      assertThat(runConcurrently(200, writer -> writer.tryExecute(insert)))
          .containsOnly(SqlClient.SUCCESS);
      assertThat(client.queryLong("SELECT count(*) FROM burst")).isEqualTo(200 * 7500);
    }
  }

  @Test
  void queuesLargeArrayParameters() {
    int[] binaryKeys = IntStream.range(0, 400_000).toArray();
    String textKeys = "{" + joinKeys(400_000) + "}";

    assertThat(runConcurrently(10, client -> tryQuery(client, ANY_QUERY, binaryKeys)))
        .containsOnly("1000");
    assertThat(runConcurrently(10, client -> tryQuery(client, ANY_QUERY, textKeys)))
        .containsOnly("1000");
  }

  @Test
  void refusesArrayParameterThatExceedsTheHeap() {
    try (SqlClient client = connect()) {
      assertThat(tryQuery(client, ANY_QUERY, "{" + joinKeys(3_000_000) + "}")).isEqualTo("53200");
      assertThat(tryQuery(client, ANY_QUERY, new int[] {1, 2})).isEqualTo("2");
    }
  }

  @Test
  void refusesComputedOrRepeatedArraysThatExceedTheHeap() {
    String computed = "SELECT count(*) FROM keys WHERE id = ANY(string_to_array(?, ',')::int[])";
    String repeated =
        String.join(" UNION ALL ", Collections.nCopies(40, ANY_QUERY.replace("?", "$1")));
    try (SqlClient client = connect()) {
      assertThat(tryQuery(client, computed, joinKeys(2_500_000))).isEqualTo("53200");
      client.execute("PREPARE repeated (text) AS " + repeated);
      assertThat(client.tryExecute("EXECUTE repeated('{%s}')".formatted(joinKeys(300_000))))
          .isEqualTo("53200");
      assertThat(tryQuery(client, computed, joinKeys(200_000))).isEqualTo("1000");
    }
    String keys = joinKeys(200_000);
    assertThat(runConcurrently(40, client -> tryQuery(client, computed, keys)))
        .contains("1000")
        .isSubsetOf("1000", "53200");
  }

  @Test
  void answersOrRefusesConcurrentWideParameters() {
    byte[] content = new byte[10 << 20];
    Function<SqlClient, String> query =
        client -> tryQuery(client, "SELECT octet_length(?)", content);

    assertThat(runConcurrently(50, query)).isSubsetOf("10485760", "53200");
    Concurrency.waitUntil(
        "the closed sessions' memory is free",
        () -> runConcurrently(1, query).contains("10485760"));
  }

  @Test
  void runsPreparedStatementsWhoseSyntaxTreesExceedTheHeap() {
    String rows = "(0)" + ",(1)".repeat(30_000);
    try (SqlClient client =
        new SqlClient(
            cluster.getUrl(0) + "&prepareThreshold=1&preparedStatementCacheSizeMiB=200")) {
      for (int index = 0; index < 130; index++) {
        int addend = index % 120;
        String query = "SELECT count(*) + %d + ? FROM (VALUES %s) v".formatted(addend, rows);
        assertThat(tryQuery(client, query, 1)).isEqualTo(Integer.toString(30_002 + addend));
      }
    }
  }

  @Test
  void limitsPreparedStatementsOfOneUserUntilDeallocate() {
    String body = " (int) AS SELECT $1 IN (" + joinKeys(10_000) + ")";
    try (SqlClient analyst =
            new SqlClient(cluster.getUrl(0).replace("user=wharf", "user=analyst"));
        SqlClient other = connect()) {
      assertThat(findFirstError(analyst, 2000, index -> "PREPARE p" + index + body))
          .isEqualTo("53200");

      assertThat(other.tryExecute("PREPARE p" + body)).isEqualTo(SqlClient.SUCCESS);
      assertThat(analyst.query("EXECUTE p0 (7)")).isEqualTo("t");
      analyst.execute("DEALLOCATE p0", "DEALLOCATE p1");
      assertThat(analyst.tryExecute("PREPARE p0" + body)).isEqualTo(SqlClient.SUCCESS);
    }
  }

  @Test
  void limitsTheTotalSizeOfDefinitions() {
    String query = " AS SELECT '" + "x".repeat(2_000_000) + "' AS a";
    try (SqlClient client = connect()) {
      client.execute("CREATE SCHEMA large");

      assertThat(findFirstError(client, 100, index -> "CREATE VIEW large.v" + index + query))
          .isEqualTo("54000");

      client.execute("CREATE TABLE large.small (id int)", "DROP VIEW large.v0");
      assertThat(client.tryExecute("CREATE VIEW large.v0" + query)).isEqualTo(SqlClient.SUCCESS);
      client.execute("DROP SCHEMA large CASCADE", "BEGIN");
      assertThat(findFirstError(client, 100, _ -> "CREATE OR REPLACE VIEW replaced" + query))
          .isEqualTo("54000");
    }
  }

  @Test
  void answersSqlBesideUnfinishedHttpBodies() throws IOException {
    URI uri = URI.create(cluster.getHttpUrl(0));
    byte[] request =
        ("POST /ready HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1040010\r\n\r\n"
                + "x".repeat(1_040_000))
            .getBytes(UTF_8);
    List<Socket> sockets = new ArrayList<>();
    try (SqlClient client = connect()) {
      for (int index = 0; index < 600; index++) {
        sockets.add(new Socket(uri.getHost(), uri.getPort()));
        sockets.getLast().getOutputStream().write(request);
      }

      assertThat(client.queryRows("SELECT repeat('x', 30000) FROM keys")).hasSize(1000);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static SqlClient connect() {
    return new SqlClient(cluster.getUrl(0));
  }

  private static String joinKeys(int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(","));
  }

  private static List<String> runConcurrently(int clientCount, Function<SqlClient, String> action) {
    List<SqlClient> clients = IntStream.range(0, clientCount).mapToObj(_ -> connect()).toList();
    try {
      return clients.stream().gather(Gatherers.mapConcurrent(clientCount, action)).toList();
    } finally {
      clients.forEach(SqlClient::close);
    }
  }

  private static String findFirstError(
      SqlClient client, int statementCount, IntFunction<String> statements) {
    return IntStream.range(0, statementCount)
        .mapToObj(index -> client.tryExecute(statements.apply(index)))
        .filter(sqlState -> !sqlState.equals(SqlClient.SUCCESS))
        .findFirst()
        .orElse(SqlClient.SUCCESS);
  }

  /** Returns the first value of the result, or the SQLSTATE of the error. */
  private static String tryQuery(SqlClient client, String query, Object parameter) {
    try (PreparedStatement statement = client.getConnection().prepareStatement(query)) {
      statement.setObject(1, parameter);
      try (ResultSet result = statement.executeQuery()) {
        assertThat(result.next()).isTrue();
        return result.getString(1);
      }
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
