package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.server.cli.WharfCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code node drain --decommission} and {@code --zone}, on real processes. */
final class DecommissionTest {
  private static final String CACHE_FILE_NAME = "0123456789abcdef-0-1";

  @TempDir Path directory;

  @Test
  void retiredWorkerKeepsNoCacheAndBlocksNoPurge() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(directory, 1, 3, "--zone=a,b", "--worker-heap=512m");
        Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      assertThat(
              queryText(
                  statement, "SELECT string_agg(zone, '' ORDER BY address) FROM system.nodes"))
          .isEqualTo("aaba");
      statement.execute(
          "CREATE TABLE t WITH (erase_key = 'customer') AS SELECT id, id % 10 AS customer FROM generate_series(1, 100000) id");
      Path cacheFile = createFile(cluster, "worker-0", CACHE_FILE_NAME);
      Path otherFile = createFile(cluster, "worker-0", "lost+found/notes.txt");

      assertThat(decommissionNode("coordinator-0")).contains("needs a running worker");
      assertThat(decommissionNode("worker-0")).contains("has deleted its caches and exited");

      assertThat(cacheFile).doesNotExist();
      assertThat(otherFile).exists();
      statement.execute("ERASE FROM t WHERE customer = 7");
      statement.execute("OPTIMIZE t PURGE");
      statement.execute("VACUUM t");
      assertThat(queryText(statement, "SELECT state FROM system.erasures")).isEqualTo("purged");
      assertThat(countRegistrations()).isEqualTo(3);

      // A directory that is not empty stands for a cache file that cannot be deleted.
      createFile(cluster, "worker-1", CACHE_FILE_NAME + "/rows");

      assertThat(decommissionNode("worker-1")).contains("is not decommissioned");

      assertThat(countRegistrations()).isEqualTo(3);
    }
  }

  private static Path createFile(TestCluster cluster, String nodeName, String nameInCache)
      throws IOException {
    Path file = cluster.getNodeDirectory(nodeName).resolve("local/cache").resolve(nameInCache);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, "rows");
  }

  private long countRegistrations() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("store/nodes"))) {
      return files.count();
    }
  }

  /** Returns the command's output. */
  private String decommissionNode(String nodeName) {
    StringWriter output = new StringWriter();
    int exitCode =
        WharfCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute("node", "drain", nodeName, "--decommission", "--directory=" + directory);
    assertThat(exitCode == 0).as(output.toString()).isEqualTo(nodeName.equals("worker-0"));
    return output.toString();
  }

  private static String queryText(Statement statement, String query) throws SQLException {
    try (ResultSet rows = statement.executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}
