package io.wharf.tests.iceberg;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The tests of a subclass share one warehouse, and each has its own directory. */
abstract class IcebergTestBase {
  @TempDir static Path clusterDirectory;
  static Warehouse warehouse;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws SQLException {
    warehouse = new Warehouse(clusterDirectory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    warehouse.close();
  }
}
