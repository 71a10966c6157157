package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the commit log, and records in each tracked partition either the rows that an entry
 * changed or that they are unknown. Thread-safe.
 */
final class ChangeLog {
  /** Changes are not fetched for a partition or a column that no rollup has used for this long. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** The most rows that are fetched for one log entry, in one partition and in one table. */
  private static final int MAX_PARTITION_ROW_COUNT = 16_384;

  private static final int MAX_TABLE_ROW_COUNT = 65_536;

  /** A snapshot is published just before its entry's listeners run. */
  private static final long LISTENER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ChangeFetcher fetcher;

  @GuardedBy("this")
  private final Map<Long, TrackedTable> tables = new HashMap<>();

  /**
   * By table id, the last entry after {@code startSequence} that changed rows or the definition.
   */
  @GuardedBy("this")
  private final Map<Long, Long> lastChangeSequences = new HashMap<>();

  @GuardedBy("this")
  private long startSequence;

  @GuardedBy("this")
  private long closedTableCount;

  /** The state after the last recorded entry; null before {@link #start}. */
  @GuardedBy("this")
  private @Nullable Snapshot snapshot;

  ChangeLog(ChangeFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Starts at the newest snapshot. {@link #recordEntry} must already be a listener. */
  synchronized void start(Supplier<Snapshot> newestSnapshot) {
    restartAt(newestSnapshot.get());
  }

  synchronized void recordEntry(AppliedEntry entry) {
    long sequence = entry.snapshot().getSequence();
    if (snapshot == null || sequence <= snapshot.getSequence()) {
      return;
    }
    if (entry.bytes().length == 0 || sequence != snapshot.getSequence() + 1) {
      restartAt(entry.snapshot());
    } else {
      recordCommits(entry.commits(), sequence);
      snapshot = entry.snapshot();
    }
    notifyAll();
  }

  /** Returns null unless the table is tracked at {@code sequence}, with all entries up to it. */
  synchronized @Nullable TrackedTable trackTable(long tableId, long sequence) {
    long deadlineNanos = System.nanoTime() + LISTENER_TIMEOUT_NANOS;
    while (requireNonNull(snapshot).getSequence() < sequence) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return null;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        throw WharfException.from(e);
      }
    }
    Snapshot newest = requireNonNull(snapshot);
    TableState state = newest.findTable(tableId);
    if (state == null) {
      return null;
    }
    // The rows have not changed since, so the log may as well start there.
    long version = getVersion(tableId);
    TrackedTable table = tables.computeIfAbsent(tableId, _ -> new TrackedTable(state, version));
    return table.startSequence <= sequence ? table : null;
  }

  /**
   * Returns a sequence from which on the table is the same in all recorded snapshots, or {@link
   * Long#MAX_VALUE} if it was dropped.
   */
  synchronized long getVersion(long tableId) {
    return requireNonNull(snapshot).findTable(tableId) == null
        ? Long.MAX_VALUE
        : lastChangeSequences.getOrDefault(tableId, startSequence);
  }

  synchronized void closeTables(Predicate<TrackedTable> filter) {
    tables.values().stream()
        .filter(filter)
        .toList()
        .forEach(table -> closeTable(table.definition.id()));
  }

  @GuardedBy("this")
  private void closeTable(long tableId) {
    TrackedTable table = tables.remove(tableId);
    if (table != null) {
      table.close();
      closedTableCount++;
    }
  }

  synchronized long getClosedTableCount() {
    return closedTableCount;
  }

  @GuardedBy("this")
  private void restartAt(Snapshot start) {
    closeTables(_ -> true);
    lastChangeSequences.clear();
    startSequence = start.getSequence();
    snapshot = start;
  }

  @GuardedBy("this")
  private void recordCommits(List<CommitRecord> commits, long sequence) {
    Map<TrackedTable, List<FileChange>> changesByTable = new HashMap<>();
    for (CommitRecord commit : commits) {
      for (Change change : commit.changes()) {
        if (change instanceof Change.CreateTable(TableDefinition definition)) {
          lastChangeSequences.put(definition.id(), sequence);
        }
        if (!(change instanceof Change.TableChange tableChange)) {
          continue;
        }
        long tableId = tableChange.tableId();
        switch (tableChange) {
          case Change.WriteRows write -> {
            lastChangeSequences.put(tableId, sequence);
            TrackedTable table = tables.get(tableId);
            if (table != null) {
              List<FileChange> files =
                  changesByTable.computeIfAbsent(table, _ -> new ArrayList<>());
              write.addedFiles().forEach(file -> files.add(new FileChange(file, null)));
              write
                  .positionDeletes()
                  .forEach(
                      (fileId, positionDeletes) ->
                          files.add(
                              new FileChange(
                                  requireNonNull(commit.markedFiles().get(fileId)),
                                  positionDeletes)));
            }
          }
          case Change.AlterTable _, Change.Truncate _ -> {
            lastChangeSequences.put(tableId, sequence);
            closeTable(tableId);
          }
          case Change.DropTable _ -> {
            lastChangeSequences.remove(tableId);
            closeTable(tableId);
          }
          case Change.Rewrite _,
              Change.Fold _,
              Change.RecordVerification _,
              Change.ReplaceIndexes _ -> {}
        }
      }
    }
    changesByTable.forEach((table, changes) -> recordChanges(table, changes, sequence));
  }

  private void recordChanges(TrackedTable table, List<FileChange> changes, long sequence) {
    Map<Partition, List<FileChange>> changesByPartition = new HashMap<>();
    for (FileChange change : changes) {
      Partition partition = table.addPartition(change.file());
      if (partition != null) {
        changesByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(change);
      }
    }
    boolean isFetchable =
        !table.isClosed() && FileChange.sumRowCounts(changes) <= MAX_TABLE_ROW_COUNT;
    long nowNanos = System.nanoTime();
    List<ChangeFetcher.Request> requests = new ArrayList<>();
    changesByPartition.forEach(
        (partition, files) -> {
          long rowCount = FileChange.sumRowCounts(files);
          long idleNanos = partition.getIdleNanos(nowNanos);
          if (isFetchable
              && rowCount <= MAX_PARTITION_ROW_COUNT
              && idleNanos < IDLE_TIMEOUT.toNanos()
              && files.stream().allMatch(FileChange::hasInlinePositions)) {
            PartitionChange change = new PartitionChange(partition, sequence, (int) rowCount);
            partition.appendChange(change);
            requests.add(new ChangeFetcher.Request(change, files, idleNanos));
          } else {
            partition.truncateLog(sequence);
          }
        });
    fetcher.submit(requests);
  }
}
