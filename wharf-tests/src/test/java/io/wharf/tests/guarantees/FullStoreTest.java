package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullStoreTest {
  @Test
  void nodesRestartAndServeReads(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      cluster.connect(0).execute("CREATE TABLE t AS SELECT 1 AS id");
      cluster.close();
      cluster.setInterceptor(
          call -> {
            if (call.methodName().startsWith("put")) {
              throw new WharfException(SqlState.DISK_FULL, "No space left on device");
            }
            return call.action().call();
          });

      cluster.restartNodes();

      SqlClient client = cluster.connect(0);
      assertThat(client.queryLong("SELECT sum(id) FROM t")).isOne();
      assertThat(client.tryExecute("INSERT INTO t VALUES (2)")).isEqualTo("53100");
      cluster.removeInterceptor();
      assertThat(client.execute("INSERT INTO t VALUES (2)")).isOne();
    }
  }
}
