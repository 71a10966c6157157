package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.catalog.DifferenceMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The changed files of {@code table_changes} count against the heap while its result is open. */
class ChangeFeedMemoryTest {
  private static final String CURRENT_VERSION = "SELECT max(sequence) FROM system.commits";

  @Test
  void cursorHoldsItsDifferenceUntilItCloses(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = InProcessCluster.startWithWorkers(directory, 1)) {
      SqlClient client = cluster.connect(0);
      client.execute(
          "CREATE TABLE t (id int, day int) WITH (partitioning = 'day', auto_compaction = false)",
          "INSERT INTO t SELECT g, g % 1000 FROM generate_series(1, 2000) g");
      String firstVersion = client.query(CURRENT_VERSION);
      client.execute("DELETE FROM t WHERE id <= 1000");
      String declaration =
          "DECLARE changes CURSOR FOR SELECT day FROM table_changes('t', %s, %s) ORDER BY day"
              .formatted(firstVersion, client.query(CURRENT_VERSION));
      client.execute("BEGIN", declaration);
      assertThat(client.query("FETCH 1 FROM changes")).isEqualTo("0");

      AtomicBoolean hasWaited = new AtomicBoolean();
      DifferenceMemory.Lease wholeLimit =
          DifferenceMemory.PROCESS.createLease(
              () -> {
                if (!hasWaited.getAndSet(true)) {
                  client.execute("COMMIT");
                }
              });
      try {
        wholeLimit.reserveBytes(Long.MAX_VALUE);
      } finally {
        wholeLimit.release();
      }

      assertThat(hasWaited).isTrue();
    }
  }
}
