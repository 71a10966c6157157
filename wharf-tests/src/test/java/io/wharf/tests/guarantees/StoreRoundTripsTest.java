package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The column {@code store_round_trips} of {@code system.queries}. */
class StoreRoundTripsTest {
  @TempDir private Path directory;

  @Test
  void countsTheBarrierTheTasksAndTheCommit() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0, "user=wharf&preferQueryMode=simple");
      client.execute("CREATE TABLE t (id bigint) WITH (auto_compaction = false)");

      assertThat(countRoundTrips(client, "CREATE SCHEMA s")).isEqualTo(2);
      assertThat(countRoundTrips(client, "SELECT max(id % 7) FROM t")).isOne();
      assertThat(countRoundTrips(client, "INSERT INTO t SELECT * FROM generate_series(1, 3000)"))
          .isEqualTo(3);

      for (int index = 0; index < InProcessCluster.WORKER_COUNT; index++) {
        cluster.killNode("worker-" + index);
      }
      cluster.restartNodes();
      assertThat(countRoundTrips(client, "SELECT max(id % 11) FROM t")).isGreaterThan(1);
    }
  }

  private static long countRoundTrips(SqlClient client, String sql) {
    client.execute(sql);
    return client.queryLong(
        "SELECT store_round_trips FROM system.queries WHERE query = '%s'".formatted(sql));
  }
}
