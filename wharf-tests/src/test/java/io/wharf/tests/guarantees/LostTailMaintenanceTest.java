package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.TailMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The objects of lost entries reveal the loss, and do not pass for those of their replacements. */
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
    store.delete(TailMarker.NAME);

    assertThat(Verifier.verify(store, true).corruptions())
        .map(corruption -> corruption.objectName())
        .containsExactly(StoreAudit.getSlotName(store, SEGMENT_ENTRIES));
  }

  @Test
  void verifyAndRestoreNoticeLossOfSmallWrites() throws IOException {
    ObjectStore backup = new MemoryObjectStore();
    long keptSequence;
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("before"), store)) {
      cluster.connect(0).execute("CREATE TABLE t (id integer)");
      keptSequence = Backup.run(store, backup, false).snapshot().getSequence();
      cluster.connect(0).execute("INSERT INTO t VALUES (1), (2)", "DELETE FROM t WHERE id = 1");
      waitForMarker(cluster);
    }
    deleteEntriesAfter(keptSequence);

    assertThat(Verifier.verify(store, true).corruptions())
        .singleElement()
        .matches(corruption -> corruption.objectName().startsWith(SlotNames.PREFIX));
    assertThatThrownBy(() -> Restore.run(backup, new MemoryObjectStore(), store, false))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED);

    new InProcessCluster(directory.resolve("after"), store).close();
    assertThat(Verifier.verify(store, true).corruptions()).isEmpty();
    assertThat(Verifier.verify(store, true).lostSequence()).isGreaterThan(keptSequence);
  }

  /** The lost file's sequence is passed between the purge's rewrite and its completion. */
  @Test
  void startKeepsFilesOfLostCommitsAndPurgeDeletesThem() throws IOException {
    long keptSequence;
    String prefix;
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("before"), store)) {
      cluster.connect(0).execute(CREATE);
      Snapshot kept = cluster.getCommits().getFreshSnapshot();
      keptSequence = kept.getSequence();
      prefix = ObjectNames.getTablePrefix(kept.findTable("public", "t").getDefinition().id());
      fillSegment(cluster);
      cluster.connect(0).execute("INSERT INTO t VALUES ('lost')");
      waitForMarker(cluster);
    }
    deleteEntriesAfter(keptSequence);
    List<ObjectStore.ObjectInfo> lostFiles = store.list(prefix);

    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("after"), store)) {
      assertThat(store.list(prefix)).isNotEmpty().isEqualTo(lostFiles);
      SqlClient client = cluster.connect(0);
      client.execute("ERASE FROM t WHERE k = 'lost'", "OPTIMIZE t PURGE");
      fillSegment(cluster);
      client.execute("CREATE SCHEMA a", "CREATE SCHEMA b", "CREATE SCHEMA c", "VACUUM t");

      // The purge is complete, but for the local directories of the first cluster.
      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("residual");
      assertThat(store.list(prefix)).isEmpty();
    }
  }

  @Test
  void purgeDeletesFileOfLossThatNoStartHasNoticed() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
      cluster.connect(0).execute(CREATE, "INSERT INTO t VALUES ('a')");
      Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
      String name =
          ObjectNames.create(
              snapshot.findTable("public", "t").getDefinition().id(),
              snapshot.getSequence() + 1000,
              ObjectNames.Kind.PARQUET);
      store.putIfAbsent(name, new byte[1]);

      cluster.connect(0).execute("ERASE FROM t WHERE k = 'a'", "OPTIMIZE t PURGE", "VACUUM t");

      assertThat(store.get(name)).isNull();
    }
  }

  @Test
  void viewForgetsLostWrite() throws IOException {
    long keptSequence;
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("before"), store)) {
      SqlClient client = cluster.connect(0);
      client.execute(
          "CREATE TABLE t AS SELECT id, id % 2 AS kind FROM generate_series(1, 100000) g(id)",
          "CREATE MATERIALIZED VIEW totals AS SELECT kind, count(*) FROM t GROUP BY 1",
          "REFRESH MATERIALIZED VIEW totals");
      cluster.storeViews();
      keptSequence = cluster.getCommits().getFreshSnapshot().getSequence();
      client.execute("DELETE FROM t WHERE id <= 10");
      cluster.storeViews();
    }
    deleteEntriesAfter(keptSequence);
    // The loss must not depend on the marker, which can be a second behind.
    store.delete(TailMarker.NAME);

    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("after"), store)) {
      for (int index = 0; index < 2; index++) {
        SqlClient client = cluster.connect(index);
        client.execute("REFRESH MATERIALIZED VIEW totals");
        assertThat(client.query("TABLE totals ORDER BY 1")).isEqualTo("0 50000, 1 50000");
      }
    }
  }

  private void waitForMarker(InProcessCluster cluster) {
    long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
    Concurrency.waitUntil("the leader has marked the tail", () -> readMarker() >= sequence);
  }

  private long readMarker() {
    try {
      byte[] bytes = store.get(TailMarker.NAME);
      return bytes == null
          ? 0
          : Envelope.ENTRY.unwrap(TailMarker.NAME, bytes, Stored.Entry.parser()).getSequence();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
