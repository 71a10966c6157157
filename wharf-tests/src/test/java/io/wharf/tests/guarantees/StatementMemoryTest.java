package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Statements and transactions accumulate more than the heap of a real coordinator process holds.
 */
@Tag("slow")
final class StatementMemoryTest {
  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            directory, 1, 1, "--worker-heap=1g", "--coordinator-heap=384m", "--threads=2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void restartExitedNodes() {
    cluster.restartNodes();
  }

  @Test
  void refusesShortStatementsThatCollectMoreThanTheHeap() {
    try (SqlClient client = connect()) {
      client.execute(
          "CREATE TEMP TABLE erased (k text) WITH (erase_key = 'k')",
          "CREATE TEMP TABLE defaults (a text DEFAULT '" + "x".repeat(1_000_000) + "')",
          "INSERT INTO defaults VALUES (DEFAULT), (DEFAULT)",
          "ERASE FROM erased WHERE k IN (SELECT md5(id::text) FROM generate_series(1, 100000) id)");

      assertThat(
              List.of(
                  "SELECT id, pg_cancel_backend(NULL::int) FROM generate_series(1, 50000000) id",
                  "SELECT set_config('app.id', repeat('x', 10000) || id, false) FROM generate_series(1, 100000) id",
                  "ERASE FROM erased WHERE k IN (SELECT repeat('x', 12000) || id FROM generate_series(1, 5000) id)",
                  "INSERT INTO defaults VALUES (DEFAULT)" + ",(DEFAULT)".repeat(3000)))
          .map(client::tryExecute)
          .containsOnly("53200");
      assertThat(client.execute("INSERT INTO defaults VALUES (DEFAULT), (DEFAULT)")).isEqualTo(2);
    }
  }

  @Test
  void countsRejectedRowsOfSessionsAndOfOneStatement(@TempDir Path files) throws IOException {
    String content = ("x".repeat(950) + ",n/a\n").repeat(9000);
    for (int index = 0; index < 6; index++) {
      Files.writeString(files.resolve(index + ".csv"), content);
    }
    String copy =
        "COPY rejects FROM '"
            + files
            + "/%s.csv' (FORMAT csv, ON_ERROR ignore, REJECT_LIMIT 100000)";
    List<SqlClient> clients = Stream.generate(() -> connect()).limit(8).toList();
    try {
      clients.getFirst().execute("CREATE TABLE rejects (payload text, amount integer)");
      assertThat(clients.getFirst().tryExecute(copy.formatted("*"))).isEqualTo("53200");

      assertThat(clients)
          .map(client -> client.tryExecute(copy.formatted("0")))
          .startsWith(SqlClient.SUCCESS)
          .endsWith("53200");
      clients.forEach(client -> client.execute("DISCARD ALL"));
      clients.getLast().execute(copy.formatted("0"));
      assertThat(clients.getLast().queryLong("SELECT count(*) FROM system.rejected_rows"))
          .isEqualTo(9000);
    } finally {
      clients.forEach(SqlClient::close);
    }
  }

  @Test
  void countsThePreparedTextOfExecute() {
    String literal = "'" + "x".repeat(1_500_000) + "'";
    try (SqlClient holder = connect();
        SqlClient client = new SqlClient(cluster.getUrl(0) + "&preferQueryMode=simple");
        SqlClient extendedClient = connect()) {
      String prepare = "PREPARE p AS SELECT length('" + "x".repeat(200_000) + "')";
      client.execute(prepare, "SET statement_timeout = '2s'");
      extendedClient.execute(prepare, "SET statement_timeout = '2s'");
      var holding = holder.startExecution("SELECT pg_sleep(600), length(" + literal + ")");
      try (SqlClient observer = connect()) {
        Concurrency.waitUntil(
            "the long text holds all plan memory",
            () ->
                observer.queryLong(
                        "SELECT count(*) FROM system.queries WHERE state = 'running' AND query LIKE 'SELECT pg_sleep%'")
                    == 1);
      }

      assertThat(List.of(client, extendedClient))
          .map(waiter -> waiter.tryExecute("EXECUTE p"))
          .containsOnly("57014");

      holder.cancel();
      assertThat(holding.join()).isEqualTo("57014");
      for (SqlClient waiter : List.of(client, extendedClient)) {
        waiter.execute("RESET statement_timeout");
        assertThat(waiter.queryLong("EXECUTE p")).isEqualTo(200_000);
      }
    }
  }

  @Test
  void survivesPipelinesThatTogetherExceedTheHeap() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    URI uri = URI.create(cluster.getUrl(0).substring("jdbc:".length()));
    byte[] parameters = "user\0wharf\0\0".getBytes(UTF_8);
    byte[] query = "SELECT pg_sleep(600)\0".getBytes(UTF_8);
    ByteBuffer pipeline = ByteBuffer.allocate(1 << 20);
    pipeline.putInt(8 + parameters.length).putInt(3 << 16).put(parameters);
    pipeline.put((byte) 'Q').putInt(4 + query.length).put(query);
    while (pipeline.remaining() >= 10_005) {
      pipeline.put((byte) 'd').putInt(10_004).put(new byte[10_000]);
    }
    try (SqlClient client = connect()) {
      for (int index = 0; index < 500; index++) {
        sockets.add(new Socket(uri.getHost(), uri.getPort()));
        OutputStream output = sockets.getLast().getOutputStream();
        // The write blocks once the coordinator stops reading, and fails when the socket closes.
        Thread.startVirtualThread(
            new FutureTask<>(
                () -> {
                  output.write(pipeline.array(), 0, pipeline.position());
                  return true;
                }));
      }

      Concurrency.waitUntil(
          "all sessions run or queue",
          () ->
              client.queryLong("SELECT count(*) FROM system.sessions WHERE state <> 'idle'") > 500);
      assertThat(client.queryLong("SELECT count(*) FROM system.nodes")).isEqualTo(2);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    try (SqlClient client = connect()) {
      Concurrency.waitUntil(
          "the disconnections are noticed",
          () -> client.queryLong("SELECT count(*) FROM system.sessions") == 1);
    }
  }

  @Test
  void limitsTheReadsThatOneTransactionRetains() {
    try (SqlClient client = connect()) {
      client.execute(
          "CREATE TABLE notes AS SELECT 'a' AS note", "BEGIN ISOLATION LEVEL SERIALIZABLE");
      String query =
          "SELECT count(*) FROM notes WHERE strpos('" + "x".repeat(1_000_000) + "', note) = 1";

      assertThat(
              IntStream.range(0, 500)
                  .mapToObj(_ -> client.tryExecute(query))
                  .filter(state -> !state.equals(SqlClient.SUCCESS))
                  .findFirst())
          .contains("53200");
      client.execute("ROLLBACK", "BEGIN ISOLATION LEVEL SERIALIZABLE", query, "COMMIT");
    }
  }

  @Test
  void limitsTheFileMetadataOfTemporaryTables() {
    String columns =
        IntStream.range(0, 1000)
            .mapToObj(index -> "md5((id + %d)::text) AS c%d".formatted(index, index))
            .collect(Collectors.joining(", "));
    String query = "SELECT " + columns + " FROM generate_series(1, 20) id";
    try (SqlClient client = connect();
        SqlClient other = connect()) {
      client.execute(
          "CREATE TEMP TABLE wide WITH (auto_compaction = false, target_file_rows = 1) AS "
              + query);

      assertThat(
              IntStream.range(0, 1000)
                  .mapToObj(_ -> client.tryExecute("INSERT INTO wide " + query))
                  .filter(state -> !state.equals(SqlClient.SUCCESS))
                  .findFirst())
          .contains("54000");
      other.execute("CREATE TEMP TABLE small AS SELECT 1 AS id");
      client.execute("TRUNCATE wide", "INSERT INTO wide " + query);
    }
  }

  private static SqlClient connect() {
    return new SqlClient(cluster.getUrl(0));
  }
}
