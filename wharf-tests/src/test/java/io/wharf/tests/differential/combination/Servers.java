package io.wharf.tests.differential.combination;

import static io.wharf.tests.differential.Outcome.executeRequired;

import io.wharf.tests.differential.PostgresInstance;
import io.wharf.tests.guarantees.InProcessCluster;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** PostgreSQL and a cluster. The cluster runs in this process, and so shares its fast paths. */
final class Servers implements AutoCloseable {
  /**
   * The driver's choice of format depends on a connection's history, and changes a value's text.
   */
  private static final String TEXT_FORMAT = "&binaryTransfer=false";

  private final Path directory;
  private final PostgresInstance postgres;

  private final InProcessCluster cluster;

  Servers(Path directory, Path postgresDirectory) throws IOException {
    this.directory = directory;
    cluster = InProcessCluster.startOnRemoteStore(directory);
    postgres = new PostgresInstance(postgresDirectory);
  }

  /** Starts a new warehouse and a new model, and returns an empty directory for files. */
  Path reset() throws IOException, SQLException {
    Path runDirectory =
        Files.createTempDirectory(
            directory, "run"); // COPY TO resolves the path that stands for the store.
    Files.createDirectory(runDirectory.resolve("store"));
    resetThresholds();
    cluster.replaceWarehouse(runDirectory);
    try (Connection connection = postgres.connect();
        InputStream model = Servers.class.getResourceAsStream("/combination/model.sql")) {
      executeRequired(connection, new String(model.readAllBytes(), StandardCharsets.UTF_8));
    }
    return Files.createDirectory(runDirectory.resolve("files"));
  }

  void restartNodes(List<String> nodeNames) throws IOException {
    nodeNames.forEach(cluster::killNode);
    cluster.restartNodes();
  }

  Connection connectToPostgres() throws SQLException {
    return DriverManager.getConnection(postgres.getUrl() + TEXT_FORMAT);
  }

  Connection connectToWharf(int coordinatorIndex) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + cluster.getClientPort(coordinatorIndex)
            + "/wharf?user=wharf"
            + TEXT_FORMAT);
  }

  @Override
  public void close() throws IOException {
    resetThresholds();
    try (postgres) {
      cluster.close();
    }
  }

  private static void resetThresholds() {
    for (FastPath path : FastPath.values()) {
      path.setThreshold(path.getDefaultThreshold());
    }
  }
}
