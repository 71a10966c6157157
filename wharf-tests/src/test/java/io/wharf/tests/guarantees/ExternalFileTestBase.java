package io.wharf.tests.guarantees;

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
    storeDirectory = clusterDirectory.resolve("store");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void dropTable() {
    client.execute("DROP TABLE IF EXISTS t");
  }

  static String loadPublishedTable() {
    return new RestCatalog(cluster.getCommits(), cluster.store, "/store/")
        .handleRequest("GET", List.of("v1", "namespaces", "public", "tables", "t"), null, "wharf")
        .toString();
  }

  String formatAddFiles(String pattern) {
    return "ALTER TABLE t ADD FILES '" + directory + "/" + pattern + "'";
  }

  String formatCopy(String pattern) {
    return "COPY t FROM '" + directory + "/" + pattern + "' (FORMAT parquet)";
  }

  Path writeFile(String name, String query) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet)");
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
}
