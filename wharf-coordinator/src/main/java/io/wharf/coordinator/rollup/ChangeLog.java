package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.protocol.rollup.ChangeKey;
import io.wharf.rpc.Clock;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.storage.file.DataFile;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the commit log, and records in each tracked partition either the rows that an entry
 * changed or that they are unknown. Thread-safe.
 */
final class ChangeLog {
  /** Changes are not fetched for a partition that no rollup has used for this long. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** A snapshot is published just before its entry's listeners run. */
  private static final long LISTENER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Clock clock;
  private final ChangeFetcher fetcher;
  private final PreparedChanges prepared;

  @GuardedBy("this")
  private CompletableFuture<Void> nextEntry = new CompletableFuture<>();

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

  @GuardedBy("this")
  private long purgeSequence;

  /** The state after the last recorded entry; null before {@link #start}. */
  @GuardedBy("this")
  private @Nullable Snapshot snapshot;

  ChangeLog(Clock clock, ChangeFetcher fetcher, PreparedChanges prepared) {
    this.clock = clock;
    this.prepared = prepared;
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
    nextEntry.complete(null);
    nextEntry = new CompletableFuture<>();
  }

  /** Returns the state after the last recorded entry. */
  synchronized Snapshot getSnapshot() {
    return requireNonNull(snapshot);
  }

  /** Returns null unless the table is tracked at {@code sequence}, with all entries up to it. */
  @Nullable TrackedTable trackTable(long tableId, long sequence) {
    return awaitSequence(sequence) ? trackRecordedTable(tableId, sequence) : null;
  }

  /** Also returns null for a message from before the last purge, which may hold purged values. */
  @Nullable TrackedTable trackTableOfPeer(long tableId, long sequence) {
    TrackedTable table = trackTable(tableId, sequence);
    synchronized (this) {
      return sequence >= purgeSequence ? table : null;
    }
  }

  synchronized void recordPurge(LongPredicate isUnaffectedTable) {
    purgeSequence = getSnapshot().getSequence();
    closeTables(
        table ->
            !isUnaffectedTable.test(table.definition.id())
                || !table.joinedTableIds.stream().allMatch(isUnaffectedTable::test));
  }

  private boolean awaitSequence(long sequence) {
    long deadlineNanos = clock.getNanos() + LISTENER_TIMEOUT_NANOS;
    while (true) {
      CompletableFuture<Void> entry;
      synchronized (this) {
        if (getSnapshot().getSequence() >= sequence) {
          return true;
        }
        entry = nextEntry;
      }
      if (!clock.awaitCompletion(entry, deadlineNanos - clock.getNanos())) {
        return false;
      }
    }
  }

  private synchronized @Nullable TrackedTable trackRecordedTable(long tableId, long sequence) {
    TableState state = getSnapshot().findTable(tableId);
    if (state == null || state.hasUntrustedFiles()) {
      return null;
    }
    if (!tables.containsKey(tableId)
        && state.getFiles().stream()
            .anyMatch(file -> isRedacted(state.getDefinition(), file.file()))) {
      return null;
    }
    // The rows have not changed since, so the log may as well start there.
    long version = getVersion(tableId);
    TrackedTable table =
        tables.computeIfAbsent(tableId, _ -> new TrackedTable(state, version, clock.getNanos()));
    return table.startSequence <= sequence ? table : null;
  }

  /** Returns null if a joined table has changed since the recorded snapshot {@code sequence}. */
  synchronized @Nullable List<Long> findJoinedVersions(RollupPlan plan, long sequence) {
    TrackedTable table = tables.get(plan.scan().tableId());
    if (table != null) {
      plan.listJoinedScans().forEach(scan -> table.joinedTableIds.add(scan.tableId()));
    }
    List<Long> versions = Lists.mapAll(plan.listJoinedScans(), scan -> getVersion(scan.tableId()));
    return versions.stream().anyMatch(version -> version > sequence) ? null : versions;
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
            if (table != null
                && Stream.concat(
                        write.addedFiles().stream(),
                        write.positionDeletes().keySet().stream()
                            .map(fileId -> requireNonNull(commit.markedFiles().get(fileId))))
                    .anyMatch(file -> isRedacted(table.definition, file))) {
              closeTable(tableId);
            } else if (table != null) {
              recordWrite(
                  table,
                  FileChange.splitWrite(
                      write,
                      table.partitioning,
                      fileId -> requireNonNull(commit.markedFiles().get(fileId))),
                  sequence);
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
  }

  /**
   * Returns whether a purge cleared the file's partition values before this node read its entry.
   */
  private static boolean isRedacted(TableDefinition table, DataFile file) {
    return file.partitionValues().isEmpty()
        && !table.partitionSpecs().getSpec(file.partitionSpecId()).isEmpty();
  }

  private void recordWrite(
      TrackedTable table, Map<ChangeKey, List<FileChange>> changes, long sequence) {
    boolean isSmall =
        changes.values().stream().mapToLong(FileChange::sumRowCounts).sum()
            <= ChangeScanner.MAX_TABLE_ROW_COUNT;
    long nowNanos = clock.getNanos();
    List<PartitionChange> completed = new ArrayList<>();
    List<ChangeFetcher.Request> requests = new ArrayList<>();
    changes.forEach(
        (key, files) -> {
          Partition partition = table.addPartition(files.getFirst().file());
          if (partition == null) {
            return;
          }
          if (!partition.isActive(nowNanos)) {
            partition.truncateLog(sequence);
            return;
          }
          PartitionChange change =
              new PartitionChange(
                  partition, sequence, key, FileChange.sumRowCounts(files), nowNanos);
          partition.appendChange(change);
          PartitionChange.Rows rows = prepared.takeRows(table, key);
          if (rows == null && isSmall && ChangeScanner.canRead(files)) {
            requests.add(
                new ChangeFetcher.Request(change, files, partition.getIdleNanos(nowNanos)));
          } else {
            change.rows.complete(Optional.ofNullable(rows));
            completed.add(change);
          }
        });
    fetcher.retainChanges(table, completed);
    fetcher.submit(requests);
  }
}
