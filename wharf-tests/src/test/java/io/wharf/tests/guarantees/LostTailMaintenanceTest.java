package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Verifier;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.SlotNames;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The objects under {@code gc/} that describe lost entries do not describe their replacements. */
class LostTailMaintenanceTest {
  private static final int SEGMENT_ENTRIES = 32;
  private static final String KEY = "SECRET_KEY";
  private static final String CREATE =
      "CREATE TABLE t (k text) WITH (erase_key = 'k', auto_compaction = false)";

  private @TempDir Path directory;
  private final ObjectStore store = new MemoryObjectStore();

  @Test
  void purgeIgnoresSummaryOfLostEntries() throws IOException {
    long keptSequence;
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("before"), store)) {
      cluster.connect(0).execute(CREATE);
      keptSequence = cluster.getCommits().getFreshSnapshot().getSequence();
      fillSegment(cluster);
      new LogSummaries(StoreAudit.openLog(store), SEGMENT_ENTRIES).writeIfDue();
      cluster.reset();
    }
    deleteEntriesAfter(keptSequence);

    assertPurgeRedactsNewEntry();
  }

  @Test
  void purgeIgnoresRedactionProgressOfLostEntries() throws IOException {
    long keptSequence;
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("before"), store)) {
      cluster.connect(0).execute(CREATE);
      keptSequence = cluster.getCommits().getFreshSnapshot().getSequence();
      fillSegment(cluster);
      cluster.connect(0).execute("ERASE FROM t WHERE k = 'other'", "OPTIMIZE t PURGE", "VACUUM t");
      cluster.reset();
    }
    deleteEntriesAfter(keptSequence);

    assertPurgeRedactsNewEntry();
  }

  @Test
  void verifyReportsSummaryOfLostEntries() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
      cluster.connect(0).execute(CREATE);
      fillSegment(cluster);
      new LogSummaries(StoreAudit.openLog(store), SEGMENT_ENTRIES).writeIfDue();
      cluster.reset();
    }
    deleteEntriesAfter(SEGMENT_ENTRIES - 1);

    assertThat(Verifier.verify(store, true).corruptions())
        .map(corruption -> corruption.objectName())
        .containsExactly(StoreAudit.getSlotName(store, SEGMENT_ENTRIES));
  }

  private void assertPurgeRedactsNewEntry() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("after"), store)) {
      SqlClient client = cluster.connect(0);
      client.execute("INSERT INTO t VALUES ('%s')".formatted(KEY), "TRUNCATE t");
      fillSegment(cluster);
      for (int index = 0; index < SEGMENT_ENTRIES; index++) {
        client.execute("CREATE SCHEMA s" + index);
      }

      client.execute("ERASE FROM t WHERE k = '%s'".formatted(KEY), "OPTIMIZE t PURGE", "VACUUM t");

      for (ObjectStore.ObjectInfo slot : store.list(SlotNames.PREFIX)) {
        assertThat(new String(store.getExisting(slot.name()), ISO_8859_1))
            .as(slot.name())
            .doesNotContain(KEY);
      }
      cluster.reset();
    }
  }

  private static void fillSegment(InProcessCluster cluster) {
    SqlClient client = cluster.connect(0);
    for (int index = 0;
        cluster.getCommits().getFreshSnapshot().getSequence() < SEGMENT_ENTRIES;
        index++) {
      client.execute("COMMENT ON TABLE t IS '%d'".formatted(index));
    }
  }

  private void deleteEntriesAfter(long sequence) throws IOException {
    for (ObjectStore.ObjectInfo slot :
        store.listAfter(SlotNames.PREFIX, StoreAudit.getSlotName(store, sequence))) {
      store.delete(slot.name());
    }
  }
}
