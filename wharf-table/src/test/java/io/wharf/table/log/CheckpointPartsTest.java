package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.ObjectStore;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.model.Change;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.Row;
import io.wharf.table.testing.TestNode;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table starts with 200 files of two rows, in groups of about eight files. */
class CheckpointPartsTest {
  private static final int ROW_COUNT = 400;

  private TestNode node;

  @BeforeEach
  void createFiles() throws IOException {
    FastPath.CHECKPOINT_PART.setThreshold(4096);
    node = TestNode.create(4);
    for (int id = 5; id < ROW_COUNT; id += 2) {
      node.commitOrThrow(node.prepareInsert(TestNode.createRows(id, id + 1)));
    }
    writeCheckpoint();
  }

  @AfterEach
  void resetThreshold() {
    FastPath.CHECKPOINT_PART.disable();
  }

  @Test
  void restoresTheFilesAndStatisticsOfReplay() throws IOException {
    node.commitOrThrow(node.prepareDelete(Filter.ofId(101)));
    writeCheckpoint();

    TableState restored = node.startPeer().getTable();

    assertThat(listParts()).hasSizeGreaterThan(5);
    assertThat(restored.getFiles())
        .usingRecursiveFieldByFieldElementComparator()
        .isEqualTo(node.getTable().getFiles());
    for (int fieldId = 1; fieldId <= 2; fieldId++) {
      assertThat(restored.findColumnStatistics(fieldId))
          .isEqualTo(node.getTable().findColumnStatistics(fieldId));
    }
    assertThat(restored.findColumnStatistics(1)).isNotNull();
  }

  @Test
  void writesOnlyTheChangedParts() throws IOException {
    assertThat(writeCheckpoint()).isEmpty();
    node.commitOrThrow(node.prepareDelete(Filter.ofId(101)));
    assertThat(writeCheckpoint()).singleElement().asString().contains("/positions-");
    node.commitOrThrow(node.prepareDelete(Filter.ofId(102)));
    assertThat(writeCheckpoint()).hasSizeLessThanOrEqualTo(1);
    node.commitOrThrow(node.prepareInsert(TestNode.createRows(1001, 1002)));
    node = node.startPeer();
    assertThat(writeCheckpoint()).singleElement().asString().contains("/descriptors-");
  }

  @Test
  void storesDeleteTimesThatAClockResetHasLowered() throws IOException {
    node.clockMillis.addAndGet(Duration.ofDays(500).toMillis());
    node.commitOrThrow(node.prepareDelete(Filter.ofId(101)));
    writeCheckpoint();
    node.clockMillis.addAndGet(-Duration.ofDays(500).toMillis());
    node.commitOrThrow(node.prepareChanges(new Change.ResetClock()));
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("after_reset")));

    writeCheckpoint();

    assertThat(
            CheckpointCodec.encodeMessage(node.startPeer().log.getLatest(), Set.of())
                .getTablesList())
        .isEqualTo(CheckpointCodec.encodeMessage(node.log.getLatest(), Set.of()).getTablesList());
  }

  @Test
  void collectionLeavesExactlyThePartsOfTheRetainedCheckpoint() throws IOException {
    for (int id = 1; id <= ROW_COUNT; id += 3) {
      node.commitOrThrow(node.prepareUpdate(Filter.ofId(id), row -> new Row(row.id(), 1)));
      node.commitOrThrow(node.prepareDelete(Filter.ofId(id + 1)));
      writeCheckpoint();
    }

    node.collect(Duration.ZERO, false);

    long sequence = node.log.getLogStore().listCheckpoints().getFirst();
    assertThat(listParts()).isEqualTo(readPartNames(sequence));
    assertThat(node.startPeer().readRows()).isEqualTo(node.readRows());
  }

  /** The collector cannot see the checkpoint, and its own has another division. */
  @Test
  void collectorKeepsThePartsOfACheckpointThatIsBeingWritten() throws IOException {
    node.clockMillis.addAndGet(Duration.ofHours(1).toMillis());
    node.commitOrThrow(node.prepareDelete(Filter.ofId(1)));
    node.clockMillis.addAndGet(Duration.ofHours(1).toMillis());
    node.commitOrThrow(node.prepareDelete(Filter.ofId(399)));
    long sequence = node.log.getLatest().getSequence();
    runBeforeFirst(
        Operation.PUT,
        LogStore.CHECKPOINT_PREFIX,
        () -> {
          FastPath.CHECKPOINT_PART.setThreshold(16_384);
          node.startPeer().collect(Duration.ofMinutes(30), false);
        });

    writeCheckpoint();

    assertThat(node.log.getLogStore().listCheckpoints()).containsExactly(sequence - 1, sequence);
    assertThat(listParts()).containsAll(readPartNames(sequence));
    assertThat(node.startPeer().readRows()).isEqualTo(node.readRows());
  }

  @Test
  void readerMovesToTheCheckpointOfACollectorThatDeletesItsParts() throws IOException {
    node.commitOrThrow(node.prepareCompaction(false));
    runBeforeFirst(
        Operation.GET,
        CheckpointParts.PREFIX,
        () -> node.startPeer().collect(Duration.ZERO, false));

    Snapshot snapshot = node.log.getLogStore().loadCheckpoint(Long.MAX_VALUE);

    assertThat(snapshot.findTable(TABLE_ID).getFileCount()).isEqualTo(3);
  }

  @Test
  void startingNodeMovesToTheCheckpointOfACollectorThatDeletesItsParts() throws IOException {
    node.commitOrThrow(node.prepareCompaction(false));
    runBeforeFirst(Operation.GET, CheckpointParts.PREFIX, () -> node.collect(Duration.ZERO, false));

    CommitLog log = CommitLog.open(node.log.getEnvironment(), CommitLog.DEFAULT_HISTORY_BYTES);

    assertThat(log.getLatest().findTable(TABLE_ID).getFileCount()).isEqualTo(3);
  }

  @Test
  void lateCheckpointOfExpiredVersionIsTooOldAndNotDamage() throws IOException {
    long sequence = node.log.getLatest().getSequence();
    String name = LogStore.getCheckpointName(sequence);
    byte[] bytes = node.store.getExisting(name);
    node.commitOrThrow(node.prepareCompaction(false));
    node.collect(Duration.ZERO, false);
    node.store.putIfAbsent(name, bytes);

    TestNode.assertThrows(
        SqlState.SNAPSHOT_TOO_OLD, () -> node.log.getLogStore().loadSnapshot(sequence));
    assertThat(LogAudit.findCorruption(node.log.getEnvironment())).isEmpty();
  }

  @Test
  void namesMissingAndDamagedPartsAndWritesThemAgain() throws IOException {
    List<String> names = listParts().stream().sorted().limit(2).toList();
    node.store.delete(names.getFirst());
    assertThatThrownBy(node::startPeer).hasMessageContaining(names.getFirst());
    node.store.put(names.getLast(), List.of(ByteBuffer.wrap(new byte[20])));
    assertThat(LogAudit.findCorruption(node.log.getEnvironment()))
        .map(Corruption::objectName)
        .isEqualTo(names);

    node.commitOrThrow(node.prepareDelete(Filter.ofId(1)));
    writeCheckpoint();

    assertThat(node.startPeer().readRows()).isEqualTo(node.readRows());
  }

  private interface Action {
    void run() throws IOException;
  }

  private void runBeforeFirst(Operation operation, String prefix, Action action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    node.store.setInterceptor(
        (called, name, call) -> {
          if (called == operation && name.startsWith(prefix) && !hasRun.getAndSet(true)) {
            action.run();
          }
          return call.run();
        });
  }

  /** Returns the parts that it added. */
  private Set<String> writeCheckpoint() throws IOException {
    Set<String> earlierNames = listParts();
    node.log.getLogStore().writeCheckpoint(node.log.getLatest());
    Set<String> names = new HashSet<>(listParts());
    names.removeAll(earlierNames);
    return names;
  }

  private Set<String> listParts() throws IOException {
    return node.store.list(CheckpointParts.PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .collect(Collectors.toSet());
  }

  private Set<String> readPartNames(long sequence) throws IOException {
    String name = LogStore.getCheckpointName(sequence);
    return CheckpointParts.listNames(
        Envelope.CHECKPOINT.unwrap(name, node.store.getExisting(name), Stored.Checkpoint.parser()));
  }
}
