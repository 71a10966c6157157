package io.wharf.table.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the files that log entries remove into batches, for eviction from caches. One thread at
 * a time may call {@link #finishRound}, and any thread {@link #recordEntry}.
 *
 * <p>Invariant: a removed file is in the first batch after its delay, however small it is. While it
 * waits for that batch, only its id and its objects' names are retained.
 */
public final class RemovedFiles {
  /**
   * Statements on earlier snapshots may still read a replaced file, for one to two such periods.
   */
  static final int REPLACED_FILE_ROUND_COUNT = 5;

  /** Files that have left their tables, and the objects that they refer to. */
  public record Batch(List<Long> fileIds, List<String> objectNames) {}

  private final long minBatchBytes;
  private final Queue<Supplier<TableState>> droppedTables = new ConcurrentLinkedQueue<>();

  /** The files are selected in a round, because {@link #recordEntry} runs under the log's lock. */
  private final Queue<Supplier<TableState>> replacedFiles = new ConcurrentLinkedQueue<>();

  private List<TableState> recentFiles = new ArrayList<>();
  private List<TableState> agingFiles = List.of();
  private Batch pending = new Batch(new ArrayList<>(), new ArrayList<>());
  private long pendingBytes;
  private long roundCount;

  @GuardedBy("this")
  private Snapshot previous;

  /** The files of a batch have at least {@code minBatchBytes} together. */
  public RemovedFiles(Snapshot initial, long minBatchBytes) {
    this.previous = initial;
    this.minBatchBytes = minBatchBytes;
  }

  public synchronized void recordEntry(AppliedEntry entry) {
    for (CommitRecord commit : entry.commits()) {
      for (Change change : commit.changes()) {
        if (change instanceof Change.TableChange tableChange) {
          TableState before = previous.findTable(tableChange.tableId());
          if (before != null) {
            recordChange(tableChange, before, entry.snapshot().findTable(tableChange.tableId()));
          }
        }
      }
    }
    previous = entry.snapshot();
  }

  /** Returns null while the files that are due are too few for a batch. */
  public @Nullable Batch finishRound() {
    takeAll(droppedTables).forEach(this::addPending);
    recentFiles.addAll(takeAll(replacedFiles));
    if (++roundCount % REPLACED_FILE_ROUND_COUNT == 0) {
      agingFiles.forEach(this::addPending);
      agingFiles = recentFiles;
      recentFiles = new ArrayList<>();
    }
    if (pendingBytes < minBatchBytes) {
      return null;
    }
    Batch batch = pending;
    pending = new Batch(new ArrayList<>(), new ArrayList<>());
    pendingBytes = 0;
    return batch;
  }

  /** {@code after} is null if the entry has dropped the table. */
  private void recordChange(
      Change.TableChange change, TableState before, @Nullable TableState after) {
    if (change instanceof Change.DropTable) {
      droppedTables.add(() -> before);
    } else if (change instanceof Change.Truncate) {
      replacedFiles.add(() -> before);
    } else if (change instanceof Change.Rewrite rewrite && after != null) {
      replacedFiles.add(() -> selectRemoved(rewrite.inputFileIds(), before, after));
    } else if (change instanceof Change.WriteRows write && after != null) {
      // A file leaves its table with its last live row.
      replacedFiles.add(() -> selectRemoved(write.positionDeletes().keySet(), before, after));
    }
  }

  private static TableState selectRemoved(
      Collection<Long> fileIds, TableState before, TableState after) {
    return before.selectDataFiles(
        fileIds.stream()
            .filter(fileId -> after.findFile(fileId) == null)
            .map(before::findFile)
            .filter(Objects::nonNull)
            .map(FileVersion::file)
            .toList());
  }

  private static List<TableState> takeAll(Queue<Supplier<TableState>> queue) {
    List<TableState> tables = new ArrayList<>();
    for (Supplier<TableState> next = queue.poll(); next != null; next = queue.poll()) {
      TableState table = next.get();
      if (table.getFileCount() > 0) {
        tables.add(table);
      }
    }
    return tables;
  }

  private void addPending(TableState table) {
    for (FileVersion version : table.getFiles()) {
      pending.fileIds().add(version.file().id());
      pendingBytes += version.file().byteSize();
    }
    ObjectReferences.visitTable(table, pending.objectNames()::add);
  }
}
