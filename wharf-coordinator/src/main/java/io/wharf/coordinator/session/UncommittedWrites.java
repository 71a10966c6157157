package io.wharf.coordinator.session;

import io.wharf.coordinator.monitoring.Query;
import io.wharf.coordinator.monitoring.QueryRegistry;
import io.wharf.coordinator.progress.StatementProgress.ChangeState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The ended statements that have changes in a session's open transaction. Not thread-safe. */
final class UncommittedWrites {
  /** The earlier writes of a longer transaction stay recorded as uncommitted. */
  private static final int MAX_WRITE_COUNT = 1000;

  /** {@code changeCount} is that of the transaction after the statement. */
  private record Write(Query query, int changeCount) {}

  private final QueryRegistry registry;
  private final Deque<Write> writes = new ArrayDeque<>();

  UncommittedWrites(QueryRegistry registry) {
    this.registry = registry;
  }

  void addWrite(Query query, int changeCount) {
    query.getProgress().setChangeState(ChangeState.UNCOMMITTED);
    writes.addLast(new Write(query, changeCount));
    if (writes.size() > MAX_WRITE_COUNT) {
      writes.removeFirst();
    }
  }

  /** Records a commit, or an unknown outcome, which the row of the COMMIT tells apart. */
  void keepAll() {
    writes.forEach(write -> write.query().getProgress().setChangeState(ChangeState.FINAL));
    writes.clear();
  }

  /** Records that the transaction has kept only its first {@code changeCount} changes. */
  void rollBackTo(int changeCount) {
    List<Query> undone = new ArrayList<>();
    while (!writes.isEmpty() && writes.getLast().changeCount() > changeCount) {
      undone.add(writes.removeLast().query());
      undone.getLast().getProgress().setChangeState(ChangeState.ROLLED_BACK);
    }
    if (!undone.isEmpty()) {
      registry.markRolledBack(undone);
    }
  }
}
