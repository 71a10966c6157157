package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console of real processes cancels and names the statement that its user means. */
final class ConsoleStatementsTest {
  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory, 2, 1, "--threads=2");
    try (SqlClient client = connect(0)) {
      client.execute("CREATE TABLE t AS SELECT id, 0 AS v FROM generate_series(1, 1100000) id");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void cancelsCursorAndNotTheSessionsRunningStatement() {
    try (SqlClient client = connect(1)) {
      client.execute("BEGIN", "DECLARE c CURSOR FOR SELECT * FROM t", "FETCH 1 FROM c");
      long cursorId = findRunningId(client, "DECLARE");
      CompletableFuture<String> other = client.startExecution("SELECT pg_sleep(3)");

      assertThat(startCancellation(cursorId).join().statusCode()).isEqualTo(200);

      assertThat(other.join()).isEqualTo(SqlClient.SUCCESS);
      assertThat(client.tryExecute("FETCH ALL FROM c")).isEqualTo("57014");
    }
  }

  /** The route finds the statement running, and then waits a second for the paused coordinator. */
  @Test
  void sparesNextStatementIfThePeerDelaysTheRequest() throws IOException, InterruptedException {
    try (SqlClient client = connect(0)) {
      client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      CompletableFuture<String> target = client.startExecution("SELECT pg_sleep(60)");
      long targetId = findRunningId(client, "SELECT pg_sleep");
      cluster.pauseNode("coordinator-1");
      try {
        CompletableFuture<HttpResponse<String>> reply = startCancellation(targetId);
        Thread.sleep(500);
        client.cancel();
        assertThat(target.join()).isEqualTo("57014");

        assertThat(client.tryExecute("ROLLBACK; SELECT pg_sleep(3)")).isEqualTo(SqlClient.SUCCESS);
        assertThat(reply.join().statusCode()).isIn(200, 409);
      } finally {
        cluster.resumeNode("coordinator-1");
      }
    }
  }

  @Test
  void restartedCoordinatorReusesNoStatementId() throws IOException {
    long earlierId = restartAndFindFirstId();
    restartAndFindFirstId();

    assertThat(startCancellation(earlierId).join().statusCode()).isEqualTo(404);
  }

  @Test
  void namesTheReservingStatementOfLongTransaction() {
    try (SqlClient holder = connect(0);
        SqlClient waiter = connect(1)) {
      holder.execute("BEGIN", "CREATE TABLE audit (id integer)");
      for (int index = 0; index < 12; index++) {
        holder.execute("INSERT INTO audit VALUES (1)");
      }
      holder.execute("UPDATE t SET v = 1 WHERE id % 2 = 0");
      CompletableFuture<String> sleep = holder.startExecution("SELECT pg_sleep(60)");
      CompletableFuture<String> delete = waiter.startExecution("DELETE FROM t WHERE id = 2");
      long deleteId = findRunningId(waiter, "DELETE");
      Concurrency.waitUntil("the DELETE waits", () -> fetchStatement(deleteId).contains("BLOCKED"));

      assertThat(fetchStatement(deleteId)).contains("UPDATE t SET v = 1");

      assertThat(startCancellation(deleteId).join().statusCode()).isEqualTo(200);
      assertThat(delete.join()).isEqualTo("57014");
      holder.cancel();
      assertThat(sleep.join()).isEqualTo("57014");
    }
  }

  @Test
  void canceledQueryKeepsItsScannedRows() {
    try (SqlClient client = connect(0);
        SqlClient observer = connect(0)) {
      CompletableFuture<String> scan =
          client.startExecution("SELECT max(md5(repeat(id::text, 2000))) FROM t");
      long id = findRunningId(client, "SELECT max");
      String rowCount =
          "SELECT coalesce(sum(scanned_row_count), 0) FROM system.stages WHERE query_id = " + id;
      Concurrency.waitUntil("the scan reports rows", () -> observer.queryLong(rowCount) > 0);

      assertThat(startCancellation(id).join().statusCode()).isEqualTo(200);

      assertThat(scan.join()).isEqualTo("57014");
      assertThat(observer.queryLong(rowCount)).isPositive();
    }
  }

  private static long restartAndFindFirstId() throws IOException {
    cluster.killNode("coordinator-1");
    cluster.restartNodes();
    try (SqlClient client = connect(1)) {
      return client.queryLong(
          "SELECT min(query_id) FROM system.queries WHERE pid = pg_backend_pid()");
    }
  }

  private static long findRunningId(SqlClient client, String prefix) {
    String query =
        "SELECT query_id FROM system.queries WHERE state = 'running' AND pid = %d AND query LIKE '%s%%'"
            .formatted(client.getProcessId(), prefix);
    try (SqlClient observer = connect(0)) {
      Concurrency.waitUntil(prefix + " runs", () -> !observer.queryRows(query).equals(List.of()));
      return observer.queryLong(query);
    }
  }

  private static String fetchStatement(long id) {
    return sendRequest("GET", Long.toString(id)).join().body();
  }

  private static CompletableFuture<HttpResponse<String>> startCancellation(long id) {
    return sendRequest("POST", id + "/cancel");
  }

  private static CompletableFuture<HttpResponse<String>> sendRequest(String method, String path) {
    return HttpClient.newHttpClient()
        .sendAsync(
            HttpRequest.newBuilder(
                    URI.create(cluster.getHttpUrl(0) + "/console/statements/" + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString("wharf:".getBytes(UTF_8)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }

  private static SqlClient connect(int coordinatorIndex) {
    return new SqlClient(cluster.getUrl(coordinatorIndex));
  }
}
