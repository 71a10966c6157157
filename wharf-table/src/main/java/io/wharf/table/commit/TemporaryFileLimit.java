package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bounds the metadata of temporary tables' files, which every coordinator holds and any user may
 * create. Only new commits that add rows are checked, never the log's replay or a compaction.
 */
final class TemporaryFileLimit {
  private static final long SESSION_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 12;
  private static final long WAREHOUSE_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private TemporaryFileLimit() {}

  /** Returns the heap bytes of the files that {@code changes} add, by temporary schema. */
  static Map<String, Long> measureAddedFiles(Snapshot base, List<Change> changes) {
    Map<Long, TableDefinition> createdTables = new HashMap<>();
    Map<String, Long> bytesBySchema = new HashMap<>();
    for (Change change : changes) {
      if (change instanceof Change.CreateTable(TableDefinition table)) {
        createdTables.put(table.id(), table);
      } else if (change instanceof Change.WriteRows write && !write.addedFiles().isEmpty()) {
        TableState existing = base.findTable(write.tableId());
        TableDefinition table =
            existing != null ? existing.getDefinition() : createdTables.get(write.tableId());
        if (table != null && TableDefinition.isTemporarySchema(table.schemaName())) {
          bytesBySchema.merge(
              table.schemaName(), HeapSizes.estimateDescriptors(write.addedFiles()), Long::sum);
        }
      }
    }
    return bytesBySchema;
  }

  /** Throws 54000 if {@code changes} add files beyond a limit. */
  static void requireFilesFit(Snapshot base, List<Change> changes) {
    for (String schemaName : measureAddedFiles(base, changes).keySet()) {
      Snapshot next = base.overlay(changes);
      requireAtMost("the session's", measureFiles(next, schemaName::equals), SESSION_LIMIT_BYTES);
      requireAtMost(
          "all", measureFiles(next, TableDefinition::isTemporarySchema), WAREHOUSE_LIMIT_BYTES);
    }
  }

  private static void requireAtMost(String holder, long byteCount, long limitBytes) {
    if (byteCount > limitBytes) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the files of %s temporary tables would take %d bytes of metadata, and the coordinator's heap allows %d: write fewer and larger files, or drop or OPTIMIZE temporary tables",
          holder,
          byteCount,
          limitBytes);
    }
  }

  private static long measureFiles(Snapshot snapshot, Predicate<String> includesSchema) {
    List<Long> tableIds =
        snapshot.getTables().stream()
            .map(TableState::getDefinition)
            .filter(table -> includesSchema.test(table.schemaName()))
            .map(TableDefinition::id)
            .toList();
    return HeapSizes.estimateUnshared(
        snapshot, Snapshot.createEmpty(snapshot.getWarehouseId()), tableIds);
  }
}
