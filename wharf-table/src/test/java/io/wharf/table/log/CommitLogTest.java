package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.TableKeys;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitLogTest {
  private static final int DELETE_COUNT = 200;

  private TestNode node;
  private long firstSequence;

  @BeforeEach
  void commitManyEntries() throws IOException {
    node = TestNode.create(300);
    firstSequence = node.log.getLatest().getSequence();
    for (int id = 1; id <= DELETE_COUNT; id++) {
      node.commitOrThrow(node.prepareDelete(Filter.ofId(id)));
    }
  }

  @Test
  void versionsWhoseEntriesAreInMemoryNeedNoStore() throws IOException {
    node.store.setInterceptor(
        (_, _, _) -> {
          throw new IOException("the store is unreachable");
        });
    for (int deletedCount = 0; deletedCount <= DELETE_COUNT; deletedCount++) {
      assertThat(
              node.log
                  .loadSnapshot(firstSequence + deletedCount)
                  .findTable(TABLE_ID)
                  .getLiveRowCount())
          .isEqualTo(300 - deletedCount);
    }
  }

  @Test
  void aNodeThatHasFallenBehindReadsEntriesInParallel() throws IOException {
    AtomicInteger parallelReadCount = new AtomicInteger();
    Executor executor =
        task -> {
          parallelReadCount.incrementAndGet();
          task.run();
        };
    CommitLog follower =
        CommitLog.open(
            Environment.createSteady(
                node.store, new SplittableRandom(1), node.clockMillis::get, executor),
            CommitLog.DEFAULT_HISTORY_BYTES);
    for (int id = DELETE_COUNT + 1; id < 300; id++) {
      node.commitOrThrow(node.prepareDelete(Filter.ofId(id)));
    }
    parallelReadCount.set(0);

    assertThat(follower.readToTail().findTable(TABLE_ID).getLiveRowCount()).isOne();
    assertThat(parallelReadCount).as("groups of 99 entries").hasValue(64 + 16 + 8);
  }

  @Test
  void aStartEndsBesideACommitterThatIsAsFastAsItsReads() throws IOException {
    long durableSequence = node.log.getLatest().getSequence();
    AtomicInteger commitCount = new AtomicInteger();
    AtomicBoolean isReadingGroup = new AtomicBoolean();
    InterceptingStore readerStore = new InterceptingStore(node.store);
    readerStore.setInterceptor(
        (operation, _, call) -> {
          if (operation == Operation.GET && !isReadingGroup.get()) {
            int count = commitCount.incrementAndGet();
            assertThat(count).as("commits during the start").isLessThan(1000);
            node.commitOrThrow(node.prepareInsert(createRows(300 + count, 300 + count)));
          }
          return call.run();
        });
    // The reads of a group run in parallel, and take the time of one.
    Executor executor =
        task -> {
          isReadingGroup.set(true);
          task.run();
          isReadingGroup.set(false);
        };

    CommitLog reader =
        CommitLog.open(
            Environment.createSteady(
                readerStore, new SplittableRandom(1), node.clockMillis::get, executor),
            CommitLog.DEFAULT_HISTORY_BYTES);

    assertThat(reader.getLatest().getSequence()).isGreaterThanOrEqualTo(durableSequence);
    long laterSequence = node.log.getLatest().getSequence();
    assertThat(reader.readToTail().getSequence()).isGreaterThanOrEqualTo(laterSequence);
  }

  @Test
  void onlyOneReaderFetchesGroupsAndOthersDoNotWaitForIt() throws IOException {
    AtomicInteger parallelReadCount = new AtomicInteger();
    AtomicReference<Runnable> overlappingRead = new AtomicReference<>(() -> {});
    Executor executor =
        task -> {
          parallelReadCount.incrementAndGet();
          overlappingRead.getAndSet(() -> {}).run();
          task.run();
        };
    CommitLog follower =
        CommitLog.open(
            Environment.createSteady(
                node.store, new SplittableRandom(1), node.clockMillis::get, executor),
            CommitLog.DEFAULT_HISTORY_BYTES);
    for (int id = DELETE_COUNT + 1; id < 300; id++) {
      node.commitOrThrow(node.prepareDelete(Filter.ofId(id)));
    }
    parallelReadCount.set(0);
    FutureTask<Snapshot> secondRead = new FutureTask<>(follower::readToTail);
    overlappingRead.set(secondRead);

    assertThat(follower.readToTail().findTable(TABLE_ID).getLiveRowCount()).isOne();

    assertThat(secondRead.resultNow().findTable(TABLE_ID).getLiveRowCount()).isOne();
    assertThat(parallelReadCount).hasValue(Environment.PARALLEL_CALLS);
  }

  @Test
  void writerRecognizesItsEntryAfterRedaction() throws IOException {
    node.commitOrThrow(
        node.prepareChanges(
            new Change.AlterTable(
                FakeEngine.defineTable(TABLE_ID, "t", 2)
                    .withProperties(Map.of(TableKeys.ERASE_FIELD_ID, "1")))));
    node.store.interceptOnce(
        Operation.PUT_IF_ABSENT,
        (_, name, call) -> {
          call.run();
          byte[] original = node.store.get(name);
          purgeOnPeer();
          assertThat(node.store.get(name)).isNotEqualTo(original);
          node.log.forgetHistory(node.log.readToTail().getSequence(), _ -> false);
          node.store.interceptOnce(
              Operation.LIST,
              (_, _, _) -> {
                throw new IOException("the listing of checkpoints timed out");
              });
          throw new IOException("the reply was lost");
        });

    CommitOutcome outcome = node.commit(node.prepareInsert(createRows(301, 301)));

    node.store.removeInterceptor();
    assertThat(outcome).isInstanceOf(CommitOutcome.Committed.class);
    node.assertRows(createRows(DELETE_COUNT + 1, 301));
  }

  /** Replaces all files, and redacts the entries that added them. */
  private void purgeOnPeer() throws IOException {
    TestNode peer = node.startPeer();
    peer.commitOrThrow(peer.prepareChanges(Change.Erase.of(TABLE_ID, 1)));
    peer.commitOrThrow(peer.prepareCompaction(false));
    long sequence = peer.log.getLatest().getSequence();
    peer.commitOrThrow(
        peer.prepareChanges(
            new Change.RaiseWatermark(TABLE_ID, new GcWatermark(sequence, sequence))));
    LogRedactor.redact(peer.log, peer.summaries);
  }

  @Test
  void aRestartThatReadsEntriesInGroupsReachesTheTail() throws IOException {
    node.assertRows(createRows(DELETE_COUNT + 1, 300));
  }
}
