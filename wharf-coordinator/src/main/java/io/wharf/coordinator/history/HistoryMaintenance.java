package io.wharf.coordinator.history;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.PeriodicTask;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the flushes, and on the leader merges and expires the files of the {@link HistoryTables}.
 * Automatic compaction would take the pause between two flushes for the end of a load, and rewrite
 * each new file.
 */
public final class HistoryMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryMaintenance.class);
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration LAST_FLUSH_TIMEOUT = Duration.ofSeconds(3);
  private static final int MIN_MERGED_FILE_COUNT = 32;
  private static final long MAX_SMALL_FILE_BYTES = 8 << 20;
  private static final int MAX_RETENTION_DAYS = 36_500;

  private final CommitService commits;
  private final Compactor compactor;
  private final HistoryWriter writer;
  private final List<PeriodicTask> tasks = new CopyOnWriteArrayList<>();

  public HistoryMaintenance(CommitService commits, Compactor compactor, HistoryWriter writer) {
    this.commits = commits;
    this.compactor = compactor;
    this.writer = writer;
  }

  public void start() {

    tasks.add(PeriodicTask.start("history flush", RETRY_DELAY, this::flushWhenDue));
    tasks.add(
        PeriodicTask.start(
            "history maintenance",
            FLUSH_INTERVAL,
            () -> {
              if (commits.isCommitter()) {
                maintainTables(commits.getLastKnownSnapshot().getTime().getTrustedMillis());
              }
            }));
  }

  /** Flushes once more, if it was started and the store answers in time. */
  @Override
  public void close() {
    if (!tasks.isEmpty()) {
      tasks.forEach(PeriodicTask::close);
      tasks.clear();
      CompletableFuture.runAsync(writer::flush, Thread::startVirtualThread)
          .orTimeout(LAST_FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(
              failure -> {
                LOGGER.warn("the last rows of the history were not saved: {}", failure.toString());
                return null;
              })
          .join();
    }
  }

  /** Returns how many days before the current one {@code table} keeps. */
  public static int getRetentionDays(Snapshot snapshot, TableDefinition table) {
    return getDefinition(snapshot, HistoryTables.QUERY_HISTORY)
        .getProperty(HistoryTables.getRetentionProperty(table));
  }

  /** Returns the change of the retention of {@code table}, or throws 22023. */
  public static Change planRetention(Snapshot snapshot, TableDefinition table, int dayCount) {
    String name = HistoryTables.getRetentionProperty(table).name();
    int minDayCount = table.equals(HistoryTables.AUDIT_LOG) ? 1 : 0;
    if (dayCount < minDayCount || dayCount > MAX_RETENTION_DAYS) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be from %d to %d, not %d",
          name,
          minDayCount,
          MAX_RETENTION_DAYS,
          dayCount);
    }
    TableDefinition holder = getDefinition(snapshot, HistoryTables.QUERY_HISTORY);
    Map<String, String> properties = new HashMap<>(holder.properties());
    properties.put(name, Integer.toString(dayCount));
    return new Change.AlterTable(holder.withProperties(properties));
  }

  static TableDefinition getDefinition(Snapshot snapshot, TableDefinition initial) {
    TableState table = snapshot.findTable(initial.id());
    return table == null ? initial : table.getDefinition();
  }

  /** Removes the days that have expired at {@code nowMillis}, and merges small files. */
  public void maintainTables(long nowMillis) {
    long today = TimeUnit.MILLISECONDS.toDays(nowMillis);
    for (TableDefinition definition : HistoryTables.ALL) {
      Snapshot snapshot = commits.getLastKnownSnapshot();
      TableState table = snapshot.findTable(definition.id());
      if (table == null) {
        continue;
      }
      removeDaysBefore(snapshot, table, today - getRetentionDays(snapshot, definition));
      if (!listFilesToMerge(table, today).isEmpty()) {
        compactor.optimizeTable(
            definition.id(),
            newest -> listFilesToMerge(newest, today),
            new Cancellation(Duration.ZERO));
      }
    }
  }

  private void flushWhenDue() {
    try {
      writer.flushWhenDue(FLUSH_INTERVAL);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void removeDaysBefore(Snapshot snapshot, TableState table, long firstDay) {
    Map<Long, DeletionVector> deletes = new HashMap<>();
    for (FileVersion version : table.getFiles()) {
      DataFile file = version.file();
      if (getDay(version) < firstDay) {
        deletes.put(file.id(), DeletionVector.of(RoaringBitmap.bitmapOfRange(0, file.rowCount())));
      }
    }
    if (!deletes.isEmpty()) {
      TableDefinition definition = table.getDefinition();
      boolean _ =
          MaintenanceCommits.tryCommit(
              commits,
              snapshot,
              "EXPIRE HISTORY",
              new Change.WriteRows(
                  definition.id(), definition.schemaVersion(), List.of(), deletes));
    }
  }

  /** A past day ends with at most one small file, which is not in the log. */
  private static List<FileVersion> listFilesToMerge(TableState table, long today) {
    return table.getFiles().stream()
        .filter(version -> version.file().byteSize() < MAX_SMALL_FILE_BYTES)
        .collect(Collectors.groupingBy(HistoryMaintenance::getDay))
        .values()
        .stream()
        .filter(
            files ->
                getDay(files.getFirst()) < today
                    ? files.size() > 1 || files.getFirst().file().inlineContent() != null
                    : files.size() >= MIN_MERGED_FILE_COUNT)
        .flatMap(List::stream)
        .toList();
  }

  private static long getDay(FileVersion version) {
    return ((Value.LongValue) version.file().partitionValues().getFirst()).value();
  }
}
