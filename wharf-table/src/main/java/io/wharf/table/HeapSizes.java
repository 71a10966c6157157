package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.format.PackedStatistics;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.PositionDeleteDigest;
import io.wharf.type.Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates of the heap that snapshots and commits retain, by which history is bounded. */
public final class HeapSizes {
  private static final int SNAPSHOT_BYTES = 512;
  private static final int COMMIT_BYTES = 256;
  private static final int CHANGE_BYTES = 64;
  private static final int DESCRIPTOR_BYTES = 176;
  private static final int DECODED_STATISTICS_BYTES = 192;
  private static final int FILE_VERSION_BYTES = 72;
  private static final int VECTOR_REFERENCE_BYTES = 56;
  private static final int MAP_ENTRY_BYTES = 96;
  private static final int PACKED_STATISTICS_BYTES = 100;
  private static final int TABLE_STATISTICS_BYTES = 320;
  private static final int FIELD_BYTES = 160;

  /** A table's state, and the tree nodes that lead to it. */
  private static final int TABLE_BYTES = 768;

  private static final int REFERENCE_BYTES = 8;
  private static final int TREE_NODE_BYTES = 56;
  private static final int DIGEST_BYTES = 17;
  private static final int DECODED_DIGEST_BYTES = 36;
  private static final int LOADED_FILE_BYTES = 128;
  private static final int DIFFERENCE_FILE_BYTES = 768;

  /**
   * An entry of {@link CommitRecord#markedFiles}, and a hash of its {@link PositionDeleteDigest}.
   */
  private static final int MARKED_FILE_BYTES = 20;

  private HeapSizes() {}

  /** Returns the bytes of {@code snapshot} if it shares nothing, as after a checkpoint's load. */
  public static long estimateSnapshot(Snapshot snapshot) {
    return estimateUnshared(snapshot, Snapshot.createEmpty(snapshot.warehouseId));
  }

  /** Returns the bytes that {@code older} retains beyond those of {@code newer}. */
  public static long estimateUnshared(Snapshot older, Snapshot newer) {
    return estimateUnshared(older, newer, older.tables.keySet());
  }

  /** Compares only the tables {@code tableIds}, which must include all that differ. */
  public static long estimateUnshared(Snapshot older, Snapshot newer, Collection<Long> tableIds) {
    long bytes =
        SNAPSHOT_BYTES
            + older.fileLedger.estimateUnsharedBytes(newer.fileLedger)
            + older.droppedTables.estimateUnsharedBytes(newer.droppedTables);
    for (long tableId : tableIds) {
      bytes +=
          getFiles(older, tableId).estimateUnsharedBytes(getFiles(newer, tableId))
              + estimateUnsharedDefinition(older.findTable(tableId), newer.findTable(tableId));
    }
    return bytes;
  }

  @SuppressWarnings("ReferenceEquality") // Only the same instance saves memory.
  private static long estimateUnsharedDefinition(
      @Nullable TableState older, @Nullable TableState newer) {
    return older == null || (newer != null && newer.definition == older.definition)
        ? 0
        : estimateDefinition(older.definition);
  }

  private static long estimateDefinition(TableDefinition table) {
    return TABLE_BYTES + (long) FIELD_BYTES * table.fields().size();
  }

  /**
   * Like {@link #estimateUnshared}, with the statistics and views that a checkpoint's load copies.
   */
  @SuppressWarnings("ReferenceEquality") // Only the same instance saves memory.
  public static long estimatePastSnapshot(Snapshot past, Snapshot other) {
    long bytes = estimateUnshared(past, other);
    for (TableState table : past.getTables()) {
      TableState otherTable = other.findTable(table.definition.id());

      if (otherTable == null || otherTable.columnStatistics != table.columnStatistics) {
        bytes += (long) TABLE_STATISTICS_BYTES * table.columnStatistics.size();
      }
    }
    for (ViewDefinition view : past.getViews()) {
      if (other.findView(view.schemaName(), view.name()) != view) {
        bytes += view.queryText().length();
      }
    }
    return bytes;
  }

  /**
   * Returns in constant time the bytes that {@code table} holds because it has or had files, apart
   * from deleted positions, which folds bound.
   */
  public static long estimateFileMetadata(Snapshot snapshot, TableState table) {
    return estimateLiveFiles(table)
        + (long) DIGEST_BYTES
            * snapshot.fileLedger.getLoads(table.definition.id()).digests().getSize();
  }

  /** Like {@link #estimateFileMetadata(Snapshot, TableState)}, without the table's digests. */
  static long estimateLiveFiles(TableState table) {
    return table.files.getDescriptorBytes()
        + (long) FILE_VERSION_BYTES * table.getFileCount()
        + (long) TABLE_STATISTICS_BYTES * table.columnStatistics.size();
  }

  /**
   * Returns at least the sum of {@link #estimateFileMetadata(Snapshot, TableState)} for the
   * temporary or the permanent tables, without visiting them.
   */
  public static long boundFileMetadata(Snapshot snapshot, boolean isTemporary) {
    return (isTemporary
            ? snapshot.totals.temporaryFileBytes()
            : snapshot.totals.permanentFileBytes())
        + DIGEST_BYTES * snapshot.fileLedger.countTableDigests();
  }

  /**
   * Returns the sum of {@link #estimateFileMetadata(Snapshot, TableState)} for all tables, and the
   * bytes of the warehouse's digests.
   */
  public static long estimateFileMetadata(Snapshot snapshot) {
    return boundFileMetadata(snapshot, /* isTemporary= */ false)
        + snapshot.totals.temporaryFileBytes()
        + (long) DIGEST_BYTES * snapshot.fileLedger.digests.getSize();
  }

  /** Returns the bytes of the descriptor of a file of {@code table} that is yet to be written. */
  public static long estimateNewDescriptor(TableDefinition table) {
    return DESCRIPTOR_BYTES
        + FILE_VERSION_BYTES
        + (long) PACKED_STATISTICS_BYTES * table.fields().size();
  }

  /**
   * Returns the bytes of a scan of the rows that {@code included} has and {@code excluded} lacks. A
   * file that has lost rows gets a new version, which is also encoded and sent.
   */
  public static long estimateDifference(TableState included, TableState excluded) {
    long bytes = 0;
    for (FileVersion file : included.getFiles()) {
      FileVersion other = excluded.findFile(file.file().id());
      if (other == null) {
        bytes += MAP_ENTRY_BYTES;
      } else if (other.getLiveRowCount() < file.getLiveRowCount()) {
        long positionBytes =
            Math.min(2L * other.deleted().cardinality(), file.file().rowCount() / 8);
        bytes += DIFFERENCE_FILE_BYTES + 3 * (estimateDescriptor(file.file()) + positionBytes);
      }
    }
    return bytes;
  }

  public static long estimateCommit(CommitRecord commit) {
    return COMMIT_BYTES
        + (long) MARKED_FILE_BYTES * commit.markedFiles().size()
        + commit.changes().stream().mapToLong(HeapSizes::estimateChange).sum();
  }

  /** {@code newer} is null if the newer snapshot has no file in the slot of {@code older}. */
  @SuppressWarnings("ReferenceEquality") // Only the same instance saves memory.
  static long estimateFileVersion(FileVersion older, @Nullable FileVersion newer) {
    if (older == newer) {
      return 0;
    }
    DeletionVector deleted = older.deleted();
    if (newer == null || older.file() != newer.file()) {
      return FILE_VERSION_BYTES + estimateDescriptor(older.file()) + estimatePositions(deleted);
    }
    return FILE_VERSION_BYTES
        + deleted.estimateUnsharedBytes(newer.deleted())
        + (deleted.storedVectors() == newer.deleted().storedVectors()
            ? 0
            : estimateVectors(deleted));
  }

  private static FileIndex getFiles(Snapshot snapshot, long tableId) {
    TableState table = snapshot.findTable(tableId);
    return table == null ? FileIndex.EMPTY : table.files;
  }

  /** An entry's stored size accounts for the changes that grow little when they are decoded. */
  public static long estimateChange(Change change) {
    return CHANGE_BYTES
        + switch (change) {
          case Change.TableChange table -> estimateTableChange(table);
          case Change.CreateTable create -> estimateDefinition(create.definition());
          case Change.RecordAdoption adoption ->
              adoption.files().stream()
                  .mapToLong(
                      file -> LOADED_FILE_BYTES + (long) DIGEST_BYTES * file.fingerprints().size())
                  .sum();
          case Change.EditAdoptions edit ->
              (long) DECODED_DIGEST_BYTES
                  * (edit.addedDigests().size() + edit.removedDigests().size());
          case Change.AddLedgerDigests added ->
              (long) DECODED_DIGEST_BYTES * added.digests().size();
          case Change.Grant grant -> (long) REFERENCE_BYTES * grant.granteeNames().size();
          case Change.CreateView create -> create.definition().queryText().length();
          case Change.ReplaceView replace -> replace.definition().queryText().length();
          default -> 0;
        };
  }

  /**
   * Returns the bytes of the privileges and views that {@code commit} allocates in the snapshot.
   * Comparing those of two snapshots would take time in proportion to the whole catalog.
   */
  public static long estimateCatalogAllocation(CommitRecord commit) {
    long bytes = 0;
    for (Change change : commit.changes()) {
      if (change instanceof Change.Grant grant) {
        bytes += CHANGE_BYTES + (long) TREE_NODE_BYTES * grant.granteeNames().size();
      } else if (change instanceof Change.CreateView || change instanceof Change.ReplaceView) {
        bytes += estimateChange(change);
      }
    }
    return bytes;
  }

  private static long estimateTableChange(Change.TableChange change) {
    return switch (change) {
      case Change.WriteRows write ->
          estimateDescriptors(write.addedFiles())
              + estimatePositionDeletes(write.positionDeletes());
      case Change.Rewrite rewrite ->
          estimateDescriptors(rewrite.outputs())
              + estimatePositionDeletes(rewrite.carriedDeletes());
      case Change.RecordVerification verification -> estimateDescriptors(verification.files());
      case Change.Fold fold -> VECTOR_REFERENCE_BYTES + estimatePositions(fold.replaced());
      case Change.ReplaceIndexes(_, _, var added) ->
          added == null ? 0 : (long) Long.BYTES * added.fileIds().length;
      case Change.AlterTable alter -> estimateDefinition(alter.definition());
      case Change.DropTable _, Change.Truncate _ -> 0;
    };
  }

  private static long estimatePositionDeletes(Map<Long, DeletionVector> positionDeletes) {
    return positionDeletes instanceof PackedFileMap<DeletionVector> packed
        ? packed.getHeapBytes()
        : positionDeletes.values().stream()
            .mapToLong(positions -> MAP_ENTRY_BYTES + estimatePositions(positions))
            .sum();
  }

  private static long estimatePositions(DeletionVector positions) {
    return positions.estimateInlineBytes() + estimateVectors(positions);
  }

  private static long estimateVectors(DeletionVector positions) {
    return (long) VECTOR_REFERENCE_BYTES * positions.storedVectors().size();
  }

  public static long estimateDescriptors(List<DataFile> files) {
    return files.stream().mapToLong(HeapSizes::estimateDescriptor).sum();
  }

  static long estimateDescriptor(DataFile file) {
    long statisticsBytes =
        file.statistics() instanceof PackedStatistics packed
            ? packed.getByteCount()
            : (long) DECODED_STATISTICS_BYTES * file.statistics().size();
    long partitionBytes = 0;
    for (Value value : file.partitionValues()) {
      partitionBytes += value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0;
    }
    return statisticsBytes
        + partitionBytes
        + DESCRIPTOR_BYTES
        + file.objectName().length()
        + file.getInlineBytes();
  }
}
