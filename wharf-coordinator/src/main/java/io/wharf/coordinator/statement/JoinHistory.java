package io.wharf.coordinator.statement;

import io.wharf.table.TableState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the statements that could have used a kept join table of each table since its rows last
 * changed. It only chooses between plans, so a missed change costs one build. Thread-safe.
 */
final class JoinHistory {
  private static final int MAX_TABLE_COUNT = 10_000;

  private record Uses(long nextRowId, long liveRowCount, int fileCount, long statementCount) {}

  private final Map<Long, Uses> usesByTableId = new ConcurrentHashMap<>();

  /** Records one more statement that joins {@code table}, and returns their number. */
  long recordUse(TableState table) {
    if (usesByTableId.size() > MAX_TABLE_COUNT) {
      usesByTableId.clear();
    }
    Uses first = new Uses(table.getNextRowId(), table.getLiveRowCount(), table.getFileCount(), 1);
    return usesByTableId
        .merge(table.getDefinition().id(), first, JoinHistory::addUse)
        .statementCount();
  }

  private static Uses addUse(Uses earlier, Uses added) {
    return earlier.nextRowId == added.nextRowId
            && earlier.liveRowCount == added.liveRowCount
            && earlier.fileCount == added.fileCount
        ? new Uses(added.nextRowId, added.liveRowCount, added.fileCount, earlier.statementCount + 1)
        : added;
  }
}
