package io.wharf.table;

import io.wharf.memory.HeapShare;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.schema.TableProperty;
import io.wharf.storage.file.DataFile;
import io.wharf.table.model.Change;
import java.util.List;

/**
 * Bounds the data files that the log holds instead of the store. Such a file costs its statement no
 * store request, but every coordinator's heap and every checkpoint hold it until it is rewritten.
 *
 * <p>Invariant: a limit only makes a statement store its files as objects, and never fails it.
 */
public final class InlineFiles {
  private static final long MAX_STATEMENT_BYTES = 128 << 10;
  private static final long MAX_TRANSACTION_BYTES = 256 << 10;

  /** A transaction with more changes is not measured again, which would take quadratic time. */
  private static final int MAX_TRANSACTION_CHANGE_COUNT = 512;

  /** Each open transaction can exceed this by its own limit. */
  private static final long MAX_WAREHOUSE_BYTES = HeapShare.INLINE_FILES.getBytes();

  /** Every checkpoint repeats the live inline files, and there is one for each 1,000 entries. */
  private static final long MAX_AGE_ENTRIES = 5000;

  private static volatile boolean requiresCompaction = true;

  private InlineFiles() {}

  /**
   * False lets a test have inline files in a table whose files no compaction changes. No node does
   * that, because nothing would flush them.
   */
  public static void setRequiresCompaction(boolean isRequired) {
    requiresCompaction = isRequired;
  }

  /**
   * Returns how many bytes of inline files the next statement may add to {@code table}.
   *
   * @param base the committed snapshot of the statement
   * @param earlierChanges those of the statement's transaction
   */
  public static long computeAllowance(
      Snapshot base, List<Change> earlierChanges, TableDefinition table) {
    // Only compaction moves the rows to the store, and only an owner's VACUUM redacts the log.
    // A tombstone's object reveals its ERASE to a restore whose source has lost its last entries.
    if (TableKind.of(table) != TableKind.USER
        || (requiresCompaction && !table.getProperty(TableProperty.AUTO_COMPACTION))
        || TableDefinition.isTemporarySchema(table.schemaName())
        || earlierChanges.size() > MAX_TRANSACTION_CHANGE_COUNT) {
      return 0;
    }
    long transactionBytes = earlierChanges.stream().mapToLong(InlineFiles::measureChange).sum();
    return Math.clamp(
        Math.min(MAX_TRANSACTION_BYTES, MAX_WAREHOUSE_BYTES - measureSnapshot(base))
            - transactionBytes,
        0,
        MAX_STATEMENT_BYTES);
  }

  /**
   * Returns the sequence up to which compaction also rewrites the inline files that are not worth a
   * merge.
   */
  public static long computeFlushSequence(Snapshot snapshot) {
    return snapshot.getSequence()
        - (measureSnapshot(snapshot) > MAX_WAREHOUSE_BYTES / 2 ? 0 : MAX_AGE_ENTRIES);
  }

  public static long measureChange(Change change) {
    return change instanceof Change.WriteRows write
        ? write.addedFiles().stream().mapToLong(DataFile::getInlineBytes).sum()
        : 0;
  }

  public static long measureSnapshot(Snapshot snapshot) {
    return snapshot.totals.inlineBytes();
  }
}
