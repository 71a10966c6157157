package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bounds the metadata of tables' files. Every coordinator holds all of it, and a second copy while
 * it loads a past version. Temporary tables, which any user may create, have separate limits. The
 * absolute maxima here and in {@link DefinitionLimit} keep a checkpoint without its parts below 2
 * GiB.
 *
 * <p>Invariant: only new commits that add rows to a user's table and enlarge the metadata are
 * refused, never the log's replay, a deletion, an erasure or a compaction.
 */
public final class FileMetadataLimit {

  /** The limit of one statement's new files, whose change manifest is one message. */
  public static final long STATEMENT_LIMIT_BYTES = HeapShare.STATEMENT_FILES.getBytes();

  /** The limit of all permanent tables together. */
  private static final long PERMANENT_LIMIT_BYTES = HeapShare.PERMANENT_FILES.getBytes();

  private static final long TEMPORARY_LIMIT_BYTES = HeapShare.TEMPORARY_FILES.getBytes();
  private static final long SESSION_LIMIT_BYTES = TEMPORARY_LIMIT_BYTES / 3 * 2;
  private static final Predicate<String> IS_PERMANENT =
      schemaName -> !TableDefinition.isTemporarySchema(schemaName);

  /** Several compactions run at once, so each may add only this fraction of the limit. */
  private static final int REWRITE_GROWTH_RATIO = 64;

  private FileMetadataLimit() {}

  /** Throws 54000 if one statement's new files, of {@code byteCount} bytes, can never commit. */
  public static void requireStatementFits(long byteCount) {
    requireAtMost("the statement", byteCount, STATEMENT_LIMIT_BYTES);
  }

  /** Returns how many more files than it reads a compaction of {@code table} may write. */
  public static long countSpareFiles(Snapshot snapshot, TableDefinition table) {
    boolean isPermanent = IS_PERMANENT.test(table.schemaName());
    long limitBytes = isPermanent ? PERMANENT_LIMIT_BYTES : SESSION_LIMIT_BYTES;
    long usedBytes = HeapSizes.boundFileMetadata(snapshot, !isPermanent);
    if (limitBytes - usedBytes < limitBytes / REWRITE_GROWTH_RATIO) {
      usedBytes = measureFiles(snapshot, isPermanent ? IS_PERMANENT : IS_PERMANENT.negate());
    }
    return Math.clamp(limitBytes - usedBytes, 0, limitBytes / REWRITE_GROWTH_RATIO)
        / HeapSizes.estimateNewDescriptor(table);
  }

  /** Returns by schema the heap bytes of the files that {@code changes} add to users' tables. */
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
        if (table != null && TableKind.of(table) == TableKind.USER) {
          bytesBySchema.merge(
              table.schemaName(), HeapSizes.estimateDescriptors(write.addedFiles()), Long::sum);
        }
      }
    }
    return bytesBySchema;
  }

  /** Throws 54000 if {@code changes} add files, and enlarge the metadata beyond a limit. */
  static void requireFilesFit(Snapshot base, List<Change> changes) {
    Map<String, Long> bytesBySchema = measureAddedFiles(base, changes);
    long addedBytes = bytesBySchema.values().stream().mapToLong(Long::longValue).sum();
    Growth growth = new Growth(base, changes, addedBytes);
    if (bytesBySchema.keySet().stream().anyMatch(IS_PERMANENT)
        && HeapSizes.boundFileMetadata(base, /* isTemporary= */ false) + addedBytes
            > PERMANENT_LIMIT_BYTES) {
      growth.requireFits("permanent tables", IS_PERMANENT, PERMANENT_LIMIT_BYTES);
    }
    for (String schemaName : bytesBySchema.keySet()) {
      if (TableDefinition.isTemporarySchema(schemaName)
          && HeapSizes.boundFileMetadata(base, /* isTemporary= */ true) + addedBytes
              > SESSION_LIMIT_BYTES) {
        growth.requireFits(
            "the session's temporary tables", schemaName::equals, SESSION_LIMIT_BYTES);
        growth.requireFits("all temporary tables", IS_PERMANENT.negate(), TEMPORARY_LIMIT_BYTES);
      }
    }
  }

  /** {@code addedBytes} is an estimate, which saves applying {@code changes} far from a limit. */
  private record Growth(Snapshot base, List<Change> changes, long addedBytes) {
    void requireFits(String holder, Predicate<String> includesSchema, long limitBytes) {
      long baseBytes = measureFiles(base, includesSchema);
      if (baseBytes + addedBytes > limitBytes) {
        long newBytes = measureFiles(base.overlay(changes), includesSchema);
        if (newBytes > baseBytes) {
          requireAtMost(holder, newBytes, limitBytes);
        }
      }
    }
  }

  private static void requireAtMost(String holder, long byteCount, long limitBytes) {
    if (byteCount > limitBytes) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the files of %s would take %d bytes of metadata, and the coordinator's heap allows %d: write fewer and larger files, OPTIMIZE or drop tables, or enlarge the heap",
          holder,
          byteCount,
          limitBytes);
    }
  }

  private static long measureFiles(Snapshot snapshot, Predicate<String> includesSchema) {
    return snapshot.getTables().stream()
        .filter(table -> includesSchema.test(table.getDefinition().schemaName()))
        .mapToLong(table -> HeapSizes.estimateFileMetadata(snapshot, table))
        .sum();
  }
}
