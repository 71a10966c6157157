package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A call that the store never answers does not hold up its statement. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoreRelayTest {
  /** The other coordinator cannot write files either, so only a second direct call can succeed. */
  @Test
  void callThatLaterOnesOvertakeIsRepeated(@TempDir Path directory) throws IOException {
    CompletableFuture<Void> healed = new CompletableFuture<>();
    CompletableFuture<Void> lostCall = new CompletableFuture<>();
    try (InProcessCluster cluster = new InProcessCluster(directory, 400 << 20, 64 << 20)) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t (id integer) WITH (auto_compaction = false)");
      cluster.setInterceptor(
          call -> {
            if (call.writes(".parquet")
                && (!call.nodeName().equals("coordinator-0") || lostCall.complete(null))) {
              healed.join();
            }
            return call.action().call();
          });

      CompletableFuture<String> insert =
          cluster.connect(0).startExecution("INSERT INTO t VALUES (7)");
      lostCall.join();
      Concurrency.repeatDuring(insert, () -> client.execute("INSERT INTO t VALUES (0)"));

      assertThat(client.query("SELECT sum(id) FROM t")).isEqualTo("7");
    } finally {
      healed.complete(null);
    }
  }

  @Test
  void fileWriteInFlightIsRelayed(@TempDir Path directory) throws IOException {
    CompletableFuture<Void> healed = new CompletableFuture<>();
    AtomicReference<String> partitionedNode = new AtomicReference<>();
    try (InProcessCluster cluster = new InProcessCluster(directory, 400 << 20, 64 << 20)) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t (id integer) WITH (auto_compaction = false)");
      cluster.setInterceptor(
          call -> {
            if (call.writes(".parquet")) {
              partitionedNode.compareAndSet(null, call.nodeName());
            }
            if (call.nodeName().equals(partitionedNode.get())) {
              healed.join();
            }
            return call.action().call();
          });

      client.execute("INSERT INTO t VALUES (7)");

      assertThat(partitionedNode).hasValue("coordinator-0");
      assertThat(cluster.connect(1).query("SELECT id FROM t")).isEqualTo("7");
    } finally {
      healed.complete(null);
    }
  }
}
