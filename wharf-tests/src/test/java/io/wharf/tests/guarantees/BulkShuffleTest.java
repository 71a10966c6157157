package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shuffle between 36 workers, whose replies wait in the producers' windows. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkShuffleTest {
  private static final FastPath WINDOW = FastPath.BULK_REPLY_WINDOW;

  @AfterEach
  void restoreThreshold() {
    WINDOW.setThreshold(WINDOW.getDefaultThreshold());
  }

  @Test
  void survivesLossOfWorkerBesideShortQueries(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = InProcessCluster.startWithWorkers(directory, 36)) {
      SqlClient writer = cluster.connect(0);
      SqlClient reader = cluster.connect(0);
      String options = "WITH (partitioning = 'part', auto_compaction = false)";
      writer.execute(
          "CREATE TABLE source "
              + options
              + " AS SELECT id / 10000 AS part, id, md5(id::text) AS note FROM generate_series(0, 899999) id",
          "CREATE TABLE target (part integer, id integer, note text) " + options);
      reader.execute("SET wharf.result_cache = off");
      String shortQuery = "SELECT count(*) FROM source WHERE id % 1000 = 1";
      assertThat(reader.query(shortQuery)).isEqualTo("900");
      WINDOW.setThreshold(1);
      long useCount = WINDOW.getUseCount();
      InProcessCluster.Pause pause =
          cluster.pauseNextCall(
              call -> call.nodeName().startsWith("worker") && call.writes(".parquet"));

      CompletableFuture<Void> insert =
          CompletableFuture.runAsync(
              () -> writer.execute("INSERT INTO target SELECT id % 50, id, note FROM source"));
      CompletableFuture<Void> loss =
          pause.reached().thenAcceptAsync(call -> cluster.killNode(call.nodeName()));
      while (!insert.isDone()) {
        assertThat(reader.query(shortQuery)).isEqualTo("900");
      }

      insert.join();
      loss.join();
      pause.resume();
      String checksum = "SELECT count(*), sum(id), sum(hashtext(note) # id) FROM ";
      assertThat(reader.query(checksum + "target")).isEqualTo(reader.query(checksum + "source"));
      assertThat(WINDOW.getUseCount()).isGreaterThan(useCount);
    }
  }
}
