package io.wharf.coordinator.maintenance;

import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a maintenance loop which tables have changed, so that its jobs follow the commits and not
 * the number of tables. Not thread-safe.
 */
final class TableChanges {
  /** About this many unchanged tables are examined in a round, for retries and deadlines. */
  static final int UNCHANGED_TABLES_PER_ROUND = 256;

  private static final class Examination {
    WeakReference<TableState> state = new WeakReference<>(null);
    long changeRound;
    long startRound = -1;
  }

  private final int settlingRoundCount;
  private final Map<Long, Examination> examinationsByTableId = new HashMap<>();
  private long round;
  private int intervalRoundCount = 1;

  /** A table is also examined in the {@code settlingRoundCount} rounds after its change. */
  TableChanges(int settlingRoundCount) {
    this.settlingRoundCount = settlingRoundCount;
  }

  void beginRound(Snapshot snapshot) {
    round++;
    intervalRoundCount = Math.ceilDiv(snapshot.getTables().size(), UNCHANGED_TABLES_PER_ROUND);
    if (examinationsByTableId.size() > 2 * snapshot.getTables().size()) {
      examinationsByTableId.keySet().removeIf(tableId -> snapshot.findTable(tableId) == null);
    }
  }

  /** Returns whether {@code table} needs a job. Called for each table in each round. */
  boolean needsJob(TableState table) {
    Examination examination =
        examinationsByTableId.computeIfAbsent(table.getDefinition().id(), _ -> new Examination());
    if (!examination.state.refersTo(table)) {
      examination.state = new WeakReference<>(table);
      examination.changeRound = round;
    }
    // The id spreads the tables that changed together over the rounds of an interval.
    long offset = Math.floorMod(table.getDefinition().id(), intervalRoundCount);
    return examination.startRound < examination.changeRound + settlingRoundCount
        || (round + offset) / intervalRoundCount
            > (examination.startRound + offset) / intervalRoundCount;
  }

  /** Records that a job for the table has started in this round. */
  void recordStart(long tableId) {
    examinationsByTableId.computeIfAbsent(tableId, _ -> new Examination()).startRound = round;
  }
}
