package io.wharf.coordinator.monitoring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Summarizes the files of each table, and counts its rewrites. Thread-safe. */
public final class TableMonitor {
  private static final int MIN_FILES_OF_LARGE_TABLE = 20_000;
  private static final Duration LARGE_TABLE_RETENTION = Duration.ofSeconds(15);

  private record Compactions(long count, long lastMillis) {}

  private record FileTotals(
      long deletedRowCount, int dirtyFileCount, long byteSize, int dueFileCount) {}

  private final Map<Long, Compactions> compactionsByTableId = new ConcurrentHashMap<>();

  /** The totals read every file of a table, so they are kept until it changes. */
  private final LoadingCache<TableState, FileTotals> totals =
      Caffeine.newBuilder().weakKeys().build(TableMonitor::sumFiles);

  /** By table id. A large table changes faster than its totals are worth computing. */
  private final Cache<Long, FileTotals> largeTableTotals =
      Caffeine.newBuilder().expireAfterWrite(LARGE_TABLE_RETENTION).build();

  void recordCommit(CommitRecord commit) {
    for (Change change : commit.changes()) {
      if (change instanceof Change.Rewrite rewrite) {
        compactionsByTableId.merge(
            rewrite.tableId(),
            new Compactions(1, commit.timestampMillis()),
            (total, added) -> new Compactions(total.count() + 1, added.lastMillis()));
      } else if (change instanceof Change.DropTable drop) {
        compactionsByTableId.remove(drop.tableId());
      }
    }
  }

  /** Returns the tables of {@code snapshot} by name. */
  public List<TableStatus> listTables(Snapshot snapshot) {
    return snapshot.getTables().stream()
        .map(this::describeTable)
        .sorted(Comparator.comparing(TableStatus::schemaName).thenComparing(TableStatus::tableName))
        .toList();
  }

  private TableStatus describeTable(TableState table) {
    TableDefinition definition = table.getDefinition();
    FileTotals files =
        table.getFileCount() < MIN_FILES_OF_LARGE_TABLE
            ? totals.get(table)
            : largeTableTotals.get(definition.id(), _ -> totals.get(table));
    Compactions compactions = compactionsByTableId.get(definition.id());
    return new TableStatus(
        definition.schemaName(),
        definition.name(),
        table.getFileCount(),
        table.getLiveRowCount(),
        files.deletedRowCount(),
        files.dirtyFileCount(),
        files.byteSize(),
        files.dueFileCount(),
        compactions == null ? 0 : compactions.count(),
        compactions == null ? null : compactions.lastMillis());
  }

  private static FileTotals sumFiles(TableState table) {
    long deletedRowCount = 0;
    int dirtyFileCount = 0;
    long byteSize = 0;
    for (FileVersion version : table.getFiles()) {
      deletedRowCount += version.deleted().cardinality();
      dirtyFileCount += version.deleted().cardinality() > 0 ? 1 : 0;
      byteSize += version.file().byteSize();
    }
    return new FileTotals(
        deletedRowCount, dirtyFileCount, byteSize, Compactor.countFilesToCompact(table));
  }
}
