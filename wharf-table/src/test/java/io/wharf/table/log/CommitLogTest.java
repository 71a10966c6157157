package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.testing.Filter;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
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
  void aRestartThatReadsEntriesInGroupsReachesTheTail() throws IOException {
    node.assertRows(createRows(DELETE_COUNT + 1, 300));
  }
}
