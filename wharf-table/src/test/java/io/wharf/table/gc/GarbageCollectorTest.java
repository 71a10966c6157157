package io.wharf.table.gc;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.assertThrows;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GarbageCollectorTest {
  private TestNode node;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(100);
  }

  @Test
  void leavesExactlyReachableObjectsAndDryRunPredictsIt() throws IOException {
    node.commitOrThrow(node.prepareCompaction(true));
    node.prepareIncrement(Filter.ofId(1));
    List<ObjectStore.ObjectInfo> before = node.store.list("");

    CollectionReport predicted = node.collect(Duration.ZERO, true);

    assertThat(node.store.list("")).isEqualTo(before);
    assertThat(node.collect(Duration.ZERO, false)).isEqualTo(predicted);
    assertThat(node.store.list("data/"))
        .extracting(ObjectStore.ObjectInfo::name)
        .containsExactlyInAnyOrderElementsOf(
            node.getTable().getFiles().stream().map(file -> file.file().objectName()).toList());
    node.assertRows(createRows(1, 100));
  }

  @Test
  void readerLoadsCheckpointIfManifestIsCollectedAfterItsEntryWasRead() throws IOException {
    TestNode reader = node.startPeer();
    node.commitOrThrow(
        node.prepare(
            snapshot -> {
              List<Change> changes = new ArrayList<>();
              List<DataFile> files = new ArrayList<>();
              for (int id = 101; id <= 2100; id++) {
                changes.addAll(
                    node.engine.insert(snapshot, TABLE_ID, createRows(id, id)).changes());
              }
              changes.forEach(change -> files.addAll(((Change.WriteRows) change).addedFiles()));
              return new FakeEngine.Effects(
                  List.of(), List.of(new Change.WriteRows(TABLE_ID, 1, files, Map.of())));
            }));
    AtomicBoolean hasCollected = new AtomicBoolean();
    reader.store.setInterceptor(
        (_, name, call) -> {
          if (name.endsWith(".manifest") && !hasCollected.getAndSet(true)) {
            node.collect(Duration.ZERO, false);
          }
          return call.run();
        });

    reader.log.readToTail();

    assertThat(hasCollected).isTrue();
    assertThat(reader.readRows()).isEqualTo(createRows(1, 2100));
  }

  @Test
  void retainsSnapshotsOfRetentionPeriod() throws IOException {
    List<Instant> times = new ArrayList<>();
    for (int day = 1; day <= 10; day++) {
      times.add(Instant.ofEpochMilli(node.clockMillis.addAndGet(Duration.ofDays(1).toMillis())));
      node.commitOrThrow(node.prepareDelete(Filter.ofId(day)));
      node.commitOrThrow(node.prepareCompaction(false));
    }

    node.collect(GarbageCollector.DEFAULT_RETENTION, false);

    CommitLog log = node.startPeer().log;
    for (int day = 3; day <= 10; day++) {
      assertThat(node.engine.readTable(log.loadSnapshot(times.get(day - 1)), TABLE_ID))
          .isEqualTo(createRows(day + 1, 100));
    }
    assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> log.loadSnapshot(times.get(1)));
    assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> log.loadSnapshot(3));
    assertThrows(SqlState.INVALID_PARAMETER_VALUE, () -> log.loadSnapshot(1000));
  }

  @Test
  void loadsRetainedSnapshotWhileItsLogPrefixExpires() throws IOException {
    long sequence = node.log.getLatest().getSequence();
    TestNode reader = node.startPeer();
    reader.commitOrThrow(reader.prepareDelete(Filter.ofId(1)));
    reader.store.interceptOnce(
        InterceptingStore.Operation.LIST,
        (_, _, call) -> {
          Object listing = call.run();
          node.log.getLogStore().writeCheckpoint(node.log.getLatest());
          node.log.getLogStore().getSlots().expireEntries(sequence);
          return listing;
        });

    assertThat(node.engine.readTable(reader.log.loadSnapshot(sequence), TABLE_ID)).hasSize(100);
  }

  @Test
  void collectionOfOneTableKeepsManifestsAndOtherTables() throws IOException {
    List<DataFile> files =
        LongStream.rangeClosed(101, 1100)
            .mapToObj(
                id -> node.engine.writeFile(node.log.getLatest(), TABLE_ID, createRows(id, id)))
            .toList();
    node.commitOrThrow(
        node.prepareChanges(
            new Change.WriteRows(TABLE_ID, 1, files, Map.of()),
            new Change.CreateTable(FakeEngine.defineTable(8, "u", 1))));
    assertThat(node.store.list("log/").getLast().size()).isLessThan(1000);
    CommitRequest otherInsert =
        node.prepare(snapshot -> node.engine.insert(snapshot, 8, createRows(1, 1)));
    node.commitOrThrow(node.prepareCompaction(false));

    node.collector.collect(OptionalLong.of(TABLE_ID), Duration.ZERO, false);

    assertThat(node.store.list(ObjectNames.getTablePrefix(TABLE_ID))).hasSizeLessThan(6);
    node.commitOrThrow(otherInsert);
    node.log.getLatest().requireRetained(8, 4);
    assertThrows(
        SqlState.SNAPSHOT_TOO_OLD, () -> node.log.getLatest().requireRetained(TABLE_ID, 4));
    node.assertRows(createRows(1, 1100));
  }

  @Test
  void listsFileForPurgeFromItsFirstDelete() throws IOException {
    node.commitOrThrow(node.prepareDelete(Filter.ofId(1)));
    long deadlineMillis = node.clockMillis.addAndGet(Duration.ofDays(30).toMillis());
    node.commitOrThrow(node.prepareDelete(Filter.ofIds(50, 51)));
    node.log.getLogStore().writeCheckpoint(node.log.getLatest());

    TableState table = node.startPeer().getTable();

    long startMillis = deadlineMillis - Duration.ofHours(6).toMillis();
    assertThat(table.listFilesToPurge(startMillis - 1)).isEmpty();
    assertThat(table.listFilesToPurge(startMillis))
        .containsExactly(node.getTable().getFiles().getFirst());
  }
}
