package io.wharf.table.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Privilege;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.Securable;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The retained entries and snapshots stay within their limit beside large catalog changes. */
class LogHistoryTest {
  private static final int MAX_HISTORY_BYTES = 1 << 20;

  @Test
  void dropsSnapshotsThatRetainLargeViews() throws IOException {
    TestNode node = TestNode.create(100);
    AtomicReference<Snapshot> previous = new AtomicReference<>(node.log.getLatest());
    long startSequence = previous.get().getSequence();
    LogHistory history = new LogHistory(previous.get(), MAX_HISTORY_BYTES);
    node.log.addListener(entry -> history.addEntry(previous.getAndSet(entry.snapshot()), entry));
    String text = "x".repeat(MAX_HISTORY_BYTES / 8);

    for (int index = 0; index < 10; index++) {
      ViewDefinition view =
          new ViewDefinition(
              "public",
              "v",
              List.of(),
              text,
              List.of(),
              ViewDefinition.CURRENT_DIALECT_VERSION,
              null);
      node.commitOrThrow(node.prepareChanges(new Change.CreateView(view)));
      node.commitOrThrow(node.prepareChanges(new Change.DropView("public", "v")));
    }

    assertThat(history.findReplayStart(startSequence + 10)).isNull();
  }

  @Test
  void decodedGrantsShareTheirGranteeNames() {
    assertThat(createGrant(1).granteeNames().getFirst())
        .isSameAs(createGrant(2).granteeNames().getFirst());
  }

  private static Change.Grant createGrant(long tableId) {
    String decodedName = String.valueOf("reader".toCharArray());
    return new Change.Grant(
        Securable.ofTable(tableId), List.of(decodedName), Set.of(Privilege.SELECT), true);
  }
}
