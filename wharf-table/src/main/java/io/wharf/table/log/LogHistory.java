package io.wharf.table.log;

import io.wharf.memory.HeapShare;
import io.wharf.schema.HistoryTables;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent entries and snapshots that a node keeps in memory. Not thread-safe.
 *
 * <p>Entries get half of the byte limit, the snapshots just before the newest a quarter, and older
 * replay starts a quarter. One statement can change every file, and the writers beside it still
 * need its entry, so four entries and three snapshots may stay above the limit. Only the newest
 * entry stays above {@link #MAX_ENTRY_HEAP_BYTES}.
 */
final class LogHistory {
  private static final int MIN_ENTRY_COUNT = 4;
  private static final long MAX_ENTRY_HEAP_BYTES = HeapShare.LOG_ENTRIES.getBytes();
  private static final int REPLAY_STARTS_PER_HISTORY = 8;

  private record RetainedEntry(
      List<CommitRecord> commits,
      List<String> manifestNames,
      byte[] bytes,
      long weightBytes,
      long heapBytes) {}

  private final long maxEntryBytes;

  /** Consecutive entries that end at the newest snapshot. */
  private final NavigableMap<Long, RetainedEntry> entries = new TreeMap<>();

  /** The statements of other tables in the entries that purges have dropped, oldest first. */
  private final Deque<CommitRecord> sparedCommits = new ArrayDeque<>();

  private long sparedBytes;

  /** Snapshots spaced along the log, so that replay starts nearby. */
  private final RetainedSnapshots replayStarts;

  private final RetainedSnapshots recentSnapshots;

  /** Joins {@code replayStarts} once its successor, and so its cost, is known. */
  private Snapshot lastReplayStart;

  private long bytesSinceReplayStart;
  private long catalogBytesSinceReplayStart;
  private long entryBytes;
  private long entryHeapBytes;
  private long appliedBytes;

  LogHistory(Snapshot start, long maxBytes) {
    maxEntryBytes = maxBytes / 2;
    replayStarts = new RetainedSnapshots(maxBytes / 4);
    recentSnapshots = new RetainedSnapshots(maxBytes / 4);
    lastReplayStart = start;
  }

  /** Adds the entry that follows {@code previous}. */
  void addEntry(Snapshot previous, AppliedEntry entry) {
    Snapshot snapshot = entry.snapshot();
    long heapBytes =
        entry.bytes().length + entry.commits().stream().mapToLong(HeapSizes::estimateCommit).sum();
    long weightBytes = Math.min(heapBytes, Math.max(1, maxEntryBytes / MIN_ENTRY_COUNT));
    entries.put(
        snapshot.getSequence(),
        new RetainedEntry(
            entry.commits(), entry.manifestNames(), entry.bytes(), weightBytes, heapBytes));
    appliedBytes += heapBytes;
    entryBytes += weightBytes;
    entryHeapBytes += heapBytes;
    removeExcessSparedCommits();
    while ((entryBytes > maxEntryBytes || entryHeapBytes > MAX_ENTRY_HEAP_BYTES)
        && entries.size() > 1) {
      removeOldestEntry();
    }
    long catalogBytes =
        entry.commits().stream().mapToLong(HeapSizes::estimateCatalogAllocation).sum();
    recentSnapshots.add(
        previous,
        catalogBytes + HeapSizes.estimateUnshared(previous, snapshot, listChangedTables(entry)));
    catalogBytesSinceReplayStart += catalogBytes;
    bytesSinceReplayStart += heapBytes;
    if (bytesSinceReplayStart > maxEntryBytes / REPLAY_STARTS_PER_HISTORY) {
      replayStarts.add(
          lastReplayStart,
          catalogBytesSinceReplayStart + HeapSizes.estimateUnshared(lastReplayStart, snapshot));
      lastReplayStart = snapshot;
      bytesSinceReplayStart = 0;
      catalogBytesSinceReplayStart = 0;
    }
  }

  /**
   * Drops the entries up to {@code sequence}, and the snapshots before it. The statements that
   * change no table other than those that {@code isSparedTable} accepts, or dropped ones without
   * erasures, stay in {@link #listCommits}.
   */
  void removeUpTo(long sequence, Snapshot latest, LongPredicate isSparedTable) {
    LongPredicate isDroppedTable =
        id -> latest.findTable(id) == null && latest.getErasures(id).isEmpty();
    List<CommitRecord> spared =
        Stream.concat(sparedCommits.stream(), getCommits(0, sequence).stream())
            .filter(commit -> isSpared(commit, isSparedTable.or(isDroppedTable)))
            .map(commit -> removeValues(commit, isSparedTable))
            .toList();
    sparedCommits.clear();
    sparedCommits.addAll(spared);
    sparedBytes = sparedCommits.stream().mapToLong(HeapSizes::estimateCommit).sum();
    while (!entries.isEmpty() && entries.firstKey() <= sequence) {
      removeOldestEntry();
    }
    replayStarts.removeBefore(sequence);
    recentSnapshots.removeBefore(sequence);
    if (lastReplayStart.getSequence() < sequence) {
      lastReplayStart = latest;
    }
    removeExcessSparedCommits();
  }

  /**
   * Returns the retained statements, oldest first. Purges may have left gaps.
   *
   * @param minSparedSequence the oldest version that can still be read
   */
  List<CommitRecord> listCommits(long minSparedSequence) {
    return Stream.concat(
            sparedCommits.stream().filter(commit -> commit.sequence() >= minSparedSequence),
            getCommits(0, Long.MAX_VALUE).stream())
        .toList();
  }

  private static boolean isSpared(CommitRecord commit, LongPredicate isSparedTable) {
    List<Change> changes = listOwnChanges(commit);
    return !changes.isEmpty()
        && changes.stream().allMatch(change -> isSpared(change, isSparedTable));
  }

  /** The audit records that a statement carries are no change of its own. */
  private static List<Change> listOwnChanges(CommitRecord commit) {
    return commit.changes().stream()
        .filter(
            change ->
                !(change instanceof Change.WriteRows write
                    && write.tableId() == HistoryTables.AUDIT_LOG.id()))
        .toList();
  }

  /**
   * A dropped table may be a copy of the purged one, so its changes lose all but their table id,
   * which decides who may see the statement.
   */
  private static CommitRecord removeValues(CommitRecord commit, LongPredicate isSparedTable) {
    return new CommitRecord(
        commit.sequence(),
        commit.position(),
        commit.timestampMillis(),
        commit.summary(),
        listOwnChanges(commit).stream()
            .map(
                change ->
                    change instanceof Change.TableChange table
                            && !isSparedTable.test(table.tableId())
                        ? new Change.DropTable(table.tableId())
                        : change)
            .toList(),
        Map.of(),
        commit.positionDeleteDigest(),
        commit.refusal());
  }

  /** A reservation or a location may hold a value of any table. The log keeps all definitions. */
  private static boolean isSpared(Change change, LongPredicate isSparedTable) {
    return switch (change) {
      case Change.CreateTable create -> isSparedTable.test(create.definition().id());
      case Change.TableChange table -> isSparedTable.test(table.tableId());
      case Change.LedgerChange ledger -> isSparedTable.test(ledger.tableId());
      case Change.ReassignEraseKey(long tableId) -> isSparedTable.test(tableId);
      case Change.SetErasureGuard guard -> isSparedTable.test(guard.tableId());
      case Change.CreateSchema _,
          Change.DropSchema _,
          Change.CreateView _,
          Change.ReplaceView _,
          Change.DropView _,
          Change.AccessChange _,
          Change.CopyRows _,
          Change.Release _ ->
          true;
      case Change.Reserve _,
          Change.AddResidualCopies _,
          Change.RemoveResidualCopies _,
          Change.Erase _,
          Change.AdvancePurge _,
          Change.RaiseWatermark _,
          Change.ArchiveKeys _,
          Change.ResetClock _,
          Change.SetCoordinators _ ->
          false;
    };
  }

  private void removeExcessSparedCommits() {
    while (!sparedCommits.isEmpty() && entryHeapBytes + sparedBytes > maxEntryBytes) {
      sparedBytes -= HeapSizes.estimateCommit(sparedCommits.removeFirst());
    }
  }

  /** Returns the decoded size of all entries that were ever added. */
  long getAppliedBytes() {
    return appliedBytes;
  }

  boolean hasEntry(long sequence) {
    return entries.containsKey(sequence);
  }

  /** Returns the sequence of the oldest entry, or {@link Long#MAX_VALUE} if there is none. */
  long getFirstSequence() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.firstKey();
  }

  /** Returns the retained statements of entries (start, end]. */
  List<CommitRecord> getCommits(long start, long end) {
    return entries.subMap(start, false, end, true).values().stream()
        .<CommitRecord>mapMulti((entry, target) -> entry.commits().forEach(target))
        .toList();
  }

  /** Returns null if the entry is not retained. */
  @Nullable LoggedChanges findChanges(long sequence) {
    RetainedEntry entry = entries.get(sequence);
    return entry == null
        ? null
        : new LoggedChanges(
            sequence,
            entry.commits().stream().flatMap(commit -> commit.changes().stream()).toList(),
            entry.manifestNames());
  }

  /** Returns the stored entries that follow {@code sequence}, or none if the first is missing. */
  List<byte[]> getEntriesAfter(long sequence, int maxCount) {
    return hasEntry(sequence + 1)
        ? entries.subMap(sequence + 1, sequence + 1 + maxCount).values().stream()
            .map(RetainedEntry::bytes)
            .toList()
        : List.of();
  }

  /** Returns the newest retained snapshot at or before {@code sequence}, or null. */
  @Nullable Snapshot findReplayStart(long sequence) {
    Snapshot recent = recentSnapshots.findFloor(sequence);
    if (recent != null) {
      return recent;
    }
    return lastReplayStart.getSequence() <= sequence
        ? lastReplayStart
        : replayStarts.findFloor(sequence);
  }

  private void removeOldestEntry() {
    RetainedEntry oldest = entries.pollFirstEntry().getValue();
    entryBytes -= oldest.weightBytes();
    entryHeapBytes -= oldest.heapBytes();
  }

  private static Set<Long> listChangedTables(AppliedEntry entry) {
    Set<Long> tableIds = new HashSet<>();
    for (CommitRecord commit : entry.commits()) {
      for (Change change : commit.changes()) {
        if (change instanceof Change.TableChange table) {
          tableIds.add(table.tableId());
        } else if (change instanceof Change.AdvancePurge purge) {
          tableIds.add(purge.tableId());
        }
      }
    }
    return tableIds;
  }
}
