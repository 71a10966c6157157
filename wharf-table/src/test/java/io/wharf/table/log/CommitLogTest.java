package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Environment;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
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
            new Environment(node.store, new SplittableRandom(1), node.clockMillis::get, executor),
            CommitLog.DEFAULT_HISTORY_BYTES);
    for (int id = DELETE_COUNT + 1; id < 300; id++) {
      node.commitOrThrow(node.prepareDelete(Filter.ofId(id)));
    }
    parallelReadCount.set(0);

    assertThat(follower.readToTail().findTable(TABLE_ID).getLiveRowCount()).isOne();
    assertThat(parallelReadCount).hasValue(Environment.PARALLEL_CALLS);
  }

  @Test
  void aRestartThatReadsEntriesInGroupsReachesTheTail() throws IOException {
    node.assertRows(createRows(DELETE_COUNT + 1, 300));
  }
}
