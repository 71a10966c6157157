package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullStoreTest {
  /** The store accepts only log entries, as its reserve does, until {@code freeingMethod} runs. */
  @ParameterizedTest
  @ExtendWith(DividedCheckpoints.class)
  @ValueSource(strings = {"delete", "releaseReservedSpace"})
  void vacuumMakesSpaceForItsCheckpoint(String freeingMethod, @TempDir Path directory)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0);
      client.execute(
          "CREATE TABLE staging AS SELECT md5(i::text) FROM generate_series(1, 50000) i",
          "TRUNCATE staging",
          "CREATE TABLE t AS SELECT 1 AS id");
      AtomicBoolean isFull = new AtomicBoolean(true);
      cluster.setInterceptor(
          call -> {
            if (call.methodName().equals(freeingMethod)) {
              isFull.set(false);
            }
            if (isFull.get() && call.methodName().startsWith("put") && !call.appendsToLog()) {
              throw new WharfException(
                  SqlState.DISK_FULL,
                  "the store is full",
                  new IOException("No space left on device"));
            }
            return call.action().call();
          });

      assertThat(client.tryExecute("VACUUM RETAIN '0 seconds'")).isEqualTo(SqlClient.SUCCESS);
      assertThat(client.queryLong("SELECT sum(id) FROM t")).isOne();
    }
  }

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
