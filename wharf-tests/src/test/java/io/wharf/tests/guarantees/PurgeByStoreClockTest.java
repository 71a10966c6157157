package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Purges on a store that has a clock of its own. */
class PurgeByStoreClockTest {
  @Test
  void startsNoPurgeUntilStoreConfirmsTime(@TempDir Path directory) throws IOException {
    AtomicLong storeMillis = new AtomicLong(System.currentTimeMillis());
    ObjectStore store =
        new ForwardingObjectStore(new MemoryObjectStore(false)) {
          @Override
          public OptionalLong estimateClockMillis() {
            return OptionalLong.of(storeMillis.get());
          }
        };
    try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      client.execute(
          "CREATE TABLE t WITH (erase_key = 'id', auto_compaction = false) AS SELECT generate_series(1, 3) AS id",
          "ERASE FROM t WHERE id = 1");
      long aheadMillis = storeMillis.get() + Duration.ofDays(365).toMillis();

      assertThat(purgeAt(cluster, aheadMillis)).isEqualTo("open");

      storeMillis.set(aheadMillis);
      assertThat(purgeAt(cluster, aheadMillis)).isEqualTo("purged");
    }
  }

  /** Runs a round for the rewrite and one for the completion, and returns the batch's state. */
  private static String purgeAt(InProcessCluster cluster, long nowMillis) {
    cluster.getPurger().purgeIfDue(nowMillis);
    cluster.getPurger().purgeIfDue(nowMillis);
    return cluster.connect(0).query("SELECT state FROM system.erasures");
  }
}
