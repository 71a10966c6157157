package io.wharf.coordinator.commit;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks what clients saw against one serial execution of the log. Each row is one file, whose id
 * is the row's key plus a multiple of {@link #KEY_COUNT}, and each write adds exactly one row.
 */
final class CommitOracle {
  static final int KEY_COUNT = 4;

  private static final Set<SqlState> ALLOWED_STATES =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.LOCK_NOT_AVAILABLE,
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.IO_ERROR,
          SqlState.DISK_FULL,
          SqlState.READ_ONLY_SQL_TRANSACTION);

  /** {@code replacedRows} is null for an insert, which reads nothing. */
  private record Write(Set<Long> replacedRows, long minSequence) {}

  private final EventLoop loop;

  /** These are keyed by the row that the write adds. */
  private final Map<Long, Write> writes = new HashMap<>();

  private final Map<Long, Long> acknowledgedSequences = new HashMap<>();
  private final Map<Long, WharfException> failures = new HashMap<>();
  private final Map<Long, Set<Long>> readRowsBySequence = new HashMap<>();
  private long observedSequence;

  CommitOracle(EventLoop loop) {
    this.loop = loop;
  }

  static Set<Long> listRows(Snapshot snapshot) {
    return snapshot.findTable(TestCluster.TABLE_ID).getFiles().stream()
        .map(file -> file.file().id())
        .collect(Collectors.toSet());
  }

  static Set<Long> selectRows(Set<Long> rows, long key) {
    return rows.stream().filter(row -> row % KEY_COUNT == key).collect(Collectors.toSet());
  }

  /** Checks that a read includes every commit that any client had observed before it began. */
  Snapshot readFreshSnapshot(CommitService service) {
    boolean isJoining = service.isListed() && !service.isAdmitted();
    long minSequence = observedSequence;
    Snapshot snapshot = service.getFreshSnapshot();
    long sequence = snapshot.getSequence();
    loop.checkInvariant(
        sequence >= minSequence, "stale read: version %d after %d", sequence, minSequence);
    if (isJoining) {
      loop.countEvent("ReadBeforeAdmission");
    }
    observedSequence = Math.max(observedSequence, sequence);
    Set<Long> rows = listRows(snapshot);
    loop.checkInvariant(
        readRowsBySequence.computeIfAbsent(sequence, _ -> rows).equals(rows),
        "two reads of version %d differ",
        sequence);
    loop.countEvent("FreshRead");
    return snapshot;
  }

  /** Returns the row that the write adds. */
  long beginWrite(long key, Set<Long> replacedRows) {
    long row = KEY_COUNT * (writes.size() + 1L) + key;
    writes.put(row, new Write(replacedRows, observedSequence + 1));
    return row;
  }

  void recordCommit(long row, long sequence) {
    acknowledgedSequences.put(row, sequence);
    observedSequence = Math.max(observedSequence, sequence);
  }

  void recordFailure(long row, WharfException failure) {
    if (failure.getSqlState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
      failures.put(row, failure);
    }
  }

  void recordError(WharfException error) {
    loop.countEvent(error.getSqlState().name());
    if (!ALLOWED_STATES.contains(error.getSqlState())) {
      loop.recordFailure(error);
    }
  }

  /** Replays all {@code commits} of the final log. */
  void checkLog(List<CommitRecord> commits) {
    Set<Long> rows = new HashSet<>();
    Map<Long, Long> committedSequences = new HashMap<>();
    Map<Long, Set<Long>> rowsBySequence = new HashMap<>();
    for (CommitRecord commit : commits) {
      if (commit.refusal() != null) {
        loop.countEvent("LoggedRefusal");
      }
      for (Change change : commit.changes()) {
        if (change instanceof Change.WriteRows logged) {
          long row = logged.addedFiles().getFirst().id();
          loop.checkInvariant(
              committedSequences.put(row, commit.sequence()) == null,
              "write %d has committed twice",
              row);
          applyWrite(row, commit.sequence(), rows);
        }
      }
      rowsBySequence.put(commit.sequence(), Set.copyOf(rows));
    }
    acknowledgedSequences.forEach(
        (row, sequence) ->
            loop.checkInvariant(
                sequence.equals(committedSequences.get(row)),
                "write %d was acknowledged at version %d, which lacks it",
                row,
                sequence));
    readRowsBySequence.forEach(
        (sequence, actual) ->
            loop.checkInvariant(
                actual.equals(rowsBySequence.get(sequence)),
                "a read of version %d saw %s; expected %s",
                sequence,
                actual,
                rowsBySequence.get(sequence)));
  }

  private void applyWrite(long row, long sequence, Set<Long> rows) {
    Write write = writes.get(row);
    loop.checkInvariant(
        !failures.containsKey(row),
        "write %d was reported as failed, but has committed: %s",
        row,
        failures.get(row));
    loop.checkInvariant(
        sequence >= write.minSequence(),
        "write %d precedes a commit that ended before it began",
        row);
    if (write.replacedRows() != null) {
      Set<Long> expected = selectRows(rows, row % KEY_COUNT);
      loop.checkInvariant(
          write.replacedRows().equals(expected),
          "write %d is not serializable: it replaced %s; expected %s",
          row,
          write.replacedRows(),
          expected);
      rows.removeAll(expected);
    }
    rows.add(row);
  }
}
