package io.wharf.coordinator.history;

import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.protocol.admin.QueryStatus;

/** What a session leaves for the query history. */
record EndedStatement(
    QueryStatus status, Actor actor, RecordedText text, StatementProgress progress) {
  /** Returns the size of what only this record retains. */
  long estimateHeapBytes() {
    return 1024
        + 2L * text.text().length()
        + status.stages().stream().mapToLong(stage -> stage.plan().length()).sum();
  }
}
