package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.iceberg.RestCatalog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A cluster, and a directory of input files for the table {@code t}, which each test creates. */
abstract class ExternalFileTestBase {
  static final long QUERY_MEMORY_BYTES = 64 << 20;

  static InProcessCluster cluster;
  static SqlClient client;
  static Path storeDirectory;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new InProcessCluster(clusterDirectory, QUERY_MEMORY_BYTES);
    client = cluster.connect(0);
    storeDirectory = Files.createDirectories(clusterDirectory.resolve("store"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void dropTable() {
    client.execute("ROLLBACK", "SET LOCAL wharf.ignore_erasures = on; DROP TABLE IF EXISTS t");
  }

  static String loadPublishedTable() {
    return new RestCatalog(cluster.getCommits(), cluster.store, "/store/")
        .handleRequest("GET", List.of("v1", "namespaces", "public", "tables", "t"), null, "wharf")
        .toString();
  }

  String formatAddFiles(String pattern) {
    return "ALTER TABLE t ADD FILES '" + directory + "/" + pattern + "'";
  }

  String formatAddFiles(String pattern, String copiedFiles) {
    return formatAddFiles(pattern) + " WITH (copied_files = '" + copiedFiles + "')";
  }

  /** Asserts 55000, the ids of t under each option, and that no option is needed after 'skip'. */
  void assertOptionDecides(String pattern, String idsAfterSkip, String idsAfterAdd) {
    String query = "SELECT id FROM t ORDER BY id";
    String initialIds = client.query(query);
    assertThat(client.tryExecute(formatAddFiles(pattern))).isEqualTo("55000");
    assertThat(client.query(query)).isEqualTo(initialIds);

    client.execute("BEGIN", formatAddFiles(pattern, "add"));
    String addedIds = client.query(query);
    client.execute("ROLLBACK");
    assertThat(addedIds).isEqualTo(idsAfterAdd);

    client.execute(formatAddFiles(pattern, "skip"), formatAddFiles(pattern));
    assertThat(client.query(query)).isEqualTo(idsAfterSkip);
  }

  String formatCopy(String pattern) {
    return "COPY t FROM '" + directory + "/" + pattern + "' (FORMAT parquet)";
  }

  Path writeFile(String name, String query) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      // The ledger outlives a test, so the files of different tests get different footers.
      duckDb.execute(
          "COPY (%s) TO '%s' (FORMAT parquet, KV_METADATA {test: '%s'})"
              .formatted(query, file, directory));
    }
    return file;
  }

  static void editFooter(Path file, Consumer<FileMetaData> editor) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int footerEnd = content.length - 8;
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    int footerStart = footerEnd - buffer.getInt(footerEnd);
    FileMetaData footer =
        Util.readFileMetaData(
            new ByteArrayInputStream(content, footerStart, footerEnd - footerStart));
    editor.accept(footer);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, footerStart);
    Util.writeFileMetaData(footer, output);
    buffer.putInt(footerEnd, output.size() - footerStart);
    output.write(content, footerEnd, 8);
    Files.write(file, output.toByteArray());
  }

  static ColumnMetaData getFirstChunk(FileMetaData footer) {
    return footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data();
  }
}
