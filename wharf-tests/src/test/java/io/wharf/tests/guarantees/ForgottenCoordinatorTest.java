package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.protocol.cache.LocalDirectoryId;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgottenCoordinatorTest {
  private static final String RETIRED = "coordinator-1";

  @Test
  void purgeDoesNotWaitForIt(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT 1 AS id");
      cluster.getCoordinator(1).getCommits().logStop();
      cluster.killNode(RETIRED);
      cluster.store.delete(
          LocalDirectoryId.of(cluster.getAddress(RETIRED), directory.resolve(RETIRED))
              .getObjectName());
      Concurrency.waitUntil(
          "the coordinator is silent",
          () -> cluster.getCommits().listResponsiveCoordinators().size() == 1);

      client.execute("ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE", "VACUUM t");

      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    }
  }
}
