package io.wharf.tests.sequences;

import io.wharf.storage.ObjectStore;
import io.wharf.tests.guarantees.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** A cluster with one session on each coordinator. Each sequence gets its own schema. */
final class Warehouse implements AutoCloseable {
  private final Path directory;
  private final InProcessCluster cluster;
  private final List<Connection> sessions = new ArrayList<>();
  private int schemaCount;

  Warehouse(Path directory) throws IOException {
    this.directory = directory;
    cluster = InProcessCluster.startWithWorkers(createNodeDirectory(), 1);
  }

  /** COPY TO resolves the path that stands for the store. */
  private Path createNodeDirectory() throws IOException {
    Path nodeDirectory = Files.createTempDirectory(directory, "nodes");
    Files.createDirectory(nodeDirectory.resolve("store"));
    return nodeDirectory;
  }

  /** Switches to a new schema, and returns an empty directory for its files. */
  Path startSequence() throws IOException, SQLException {
    schemaCount++;
    prepareSessions();
    executeSql(0, "CREATE SCHEMA #; CREATE ERASE DOMAIN # AS bigint");
    return Files.createTempDirectory(directory, "files");
  }

  /** Returns the rows of a query, and no rows for another statement. */
  List<Row> executeSql(int sessionIndex, String sql) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (Statement statement = sessions.get(sessionIndex).createStatement()) {
      if (statement.execute(sql.replace("#", getSchemaName())) && sql.startsWith("SELECT")) {
        ResultSet result = statement.getResultSet();
        while (result.next()) {
          rows.add(new Row(result.getLong(1), result.getLong(2)));
        }
      }
    }
    return rows;
  }

  String getSchemaName() {
    return "s" + schemaCount;
  }

  ObjectStore getStore() {
    return cluster.getStore();
  }

  long getSequence() {
    return cluster.getCommits().getFreshSnapshot().getSequence();
  }

  /** Returns the version of the last statement. Those of background work may follow it. */
  long getClientSequence() {
    try {
      return executeSql(
              0,
              "SELECT max(sequence), 0 FROM system.commits WHERE command ~ '^(CREATE|ALTER|INSERT|UPDATE|DELETE|ERASE|RESTORE|REVERT)'")
          .getFirst()
          .id();
    } catch (SQLException e) {
      throw new Violation(Violation.Kind.UNEXPECTED_ERROR, e.toString());
    }
  }

  void restartNodes(boolean writesCheckpoint) throws IOException, SQLException {
    if (writesCheckpoint) {
      cluster.writeCheckpoint();
    }
    close();
    cluster.restartNodes();
    prepareSessions();
  }

  void replaceStore() throws IOException, SQLException {
    close();
    cluster.replaceWarehouse(createNodeDirectory());
  }

  private void prepareSessions() throws SQLException {
    for (int index = 0; index < 2; index++) {
      if (sessions.size() == index) {
        sessions.add(
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/wharf?user=wharf&preferQueryMode=simple"
                    .formatted(cluster.getClientPort(index))));
      }
      executeSql(index, "SET search_path = s" + schemaCount);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection session : sessions) {
      session.close();
    }
    sessions.clear();
    cluster.close();
  }
}
