package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements on files succeed or fail with 53200, and end no process with a small heap. */
@Tag("slow")
final class FileMemoryTest {
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster =
        TestCluster.start(
            clusterDirectory, 1, 1, "--worker-heap=512m", "--coordinator-heap=384m", "--threads=4");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void restartExitedNodes() {
    cluster.restartNodes();
  }

  @AfterEach
  void assertNodesAreRunning() throws IOException {
    for (String nodeName : List.of("coordinator-0", "worker-0")) {
      assertThat(ProcessHandle.of(cluster.getPid(nodeName)).filter(ProcessHandle::isAlive))
          .as(nodeName)
          .isPresent();
    }
  }

  @Test
  void infersColumnsOfCsvForManySessions() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.csv"), "a,b,c,d,e\n" + "1,2,3,4,5\n".repeat(110_000));
    List<SqlClient> clients = Stream.generate(FileMemoryTest::connect).limit(20).toList();
    try {
      List<CompletableFuture<String>> results =
          clients.stream()
              .map(client -> client.startExecution("SELECT sum(a) FROM read_csv('" + file + "')"))
              .toList();

      assertThat(results)
          .map(CompletableFuture::join)
          .contains(SqlClient.SUCCESS)
          .isSubsetOf(SqlClient.SUCCESS, "53200");
    } finally {
      clients.forEach(SqlClient::close);
    }
  }

  @Test
  void sessionsWaitForTheSampleOfCompressedCsv() throws IOException {
    Path file = directory.resolve("a.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("id,name\n".getBytes(UTF_8));
      for (int id = 0; id < 60_000; id++) {
        output.write((id + ",customer " + id % 100 + "\n").getBytes(UTF_8));
      }
    }
    List<SqlClient> clients = Stream.generate(FileMemoryTest::connect).limit(12).toList();
    try {
      List<CompletableFuture<String>> results =
          clients.stream()
              .map(
                  client -> client.startExecution("EXPLAIN SELECT * FROM read_csv('" + file + "')"))
              .toList();

      assertThat(results).map(CompletableFuture::join).containsOnly(SqlClient.SUCCESS);
    } finally {
      clients.forEach(SqlClient::close);
    }
  }

  @Test
  void exportsFewCsvFilesForEachWidePartition() throws IOException {
    try (SqlClient client = connect()) {
      client.execute(
          "COPY (SELECT id %% 1000 AS part, %s FROM generate_series(1, 60000) id) TO '%s/' (FORMAT csv, PARTITION_BY (part))"
              .formatted(formatColumns("id % 7"), directory));
    }

    try (Stream<Path> paths = Files.walk(directory)) {
      // Each of the 4 threads may open a file in each partition.
      assertThat(paths.filter(path -> path.toString().endsWith(".csv")).count())
          .isBetween(1000L, 4000L);
    }
  }

  @Test
  void adoptsOrRefusesFilesWithLargeFooters() throws IOException {
    for (int index = 0; index < 8; index++) {
      Path file = directory.resolve(index + ".parquet");
      try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
        duckDb.execute(
            "COPY (SELECT %s) TO '%s'".formatted(formatColumns(index + "::bigint"), file));
      }
      ExternalFileTestBase.editFooter(
          file,
          footer ->
              footer.setRow_groups(Collections.nCopies(700, footer.getRow_groups().getFirst())));
    }

    try (SqlClient client = connect()) {
      client.execute("CREATE TABLE adopted (c0 bigint) WITH (auto_compaction = false)");
      assertThat(client.tryExecute("ALTER TABLE adopted ADD FILES '" + directory + "/'"))
          .isIn(SqlClient.SUCCESS, "53200");
    }
  }

  @Test
  void exportsManyWidePartitions() {
    try (SqlClient client = connect()) {
      client.execute("CREATE TABLE source AS SELECT id FROM generate_series(1, 4000) id");

      assertThat(
              client.execute(
                  "COPY (SELECT id, %s FROM source) TO '%s/' (FORMAT parquet, PARTITION_BY (id))"
                      .formatted(formatColumns("id::text"), directory)))
          .isEqualTo(4000);
    }
  }

  private static String formatColumns(String expression) {
    return IntStream.range(0, 200)
        .mapToObj(index -> expression + " AS c" + index)
        .collect(Collectors.joining(", "));
  }

  private static SqlClient connect() {
    return new SqlClient(cluster.getUrl(0));
  }
}
