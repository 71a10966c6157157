package io.wharf.table.gc;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureBatch.State;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PurgedHistoryTest {
  @Test
  void overduePurgeAwaitsOlderTransactionsForAnHourAfterItsRewrite() throws IOException {
    TestNode node = TestNode.create(10);
    node.commitOrThrow(node.prepareChanges(Change.Erase.of(TABLE_ID, 1)));
    node.clockMillis.addAndGet(Duration.ofDays(31).toMillis());
    node.commitOrThrow(
        node.prepareChanges(
            new Change.AdvancePurge(TABLE_ID, State.CLOSED, Long.MAX_VALUE, 0, 0),
            new Change.AdvancePurge(TABLE_ID, State.REWRITTEN, Long.MAX_VALUE, 0, 0)));
    Snapshot snapshot = node.log.getLatest();
    ErasureBatch batch = snapshot.getErasures(TABLE_ID).getFirst();
    long hourMillis = Duration.ofHours(1).toMillis();

    assertThat(PurgedHistory.isAtDeadline(snapshot, TABLE_ID, batch, batch.stateMillis()))
        .isFalse();
    assertThat(
            PurgedHistory.isAtDeadline(snapshot, TABLE_ID, batch, batch.stateMillis() + hourMillis))
        .isTrue();
  }
}
