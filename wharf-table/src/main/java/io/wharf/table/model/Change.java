package io.wharf.table.model;

import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.index.SpanningIndex;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One step of a commit. A commit applies its changes in order, all or none. */
public sealed interface Change {
  /** A change to the definition or the files of one existing table. */
  sealed interface TableChange extends Change {
    long tableId();
  }

  /** Creates an empty schema. */
  record CreateSchema(String schemaName) implements Change {}

  /** Drops a schema, which must be empty. */
  record DropSchema(String schemaName) implements Change {}

  /** Creates an empty table, whose id is a random positive number. */
  record CreateTable(TableDefinition definition) implements Change {}

  /** Replaces a table's definition by one with a higher schema version. */
  record AlterTable(TableDefinition definition) implements TableChange {
    @Override
    public long tableId() {
      return definition.id();
    }
  }

  /** Drops a table. */
  record DropTable(long tableId) implements TableChange {}

  /** Creates a view. */
  record CreateView(ViewDefinition definition) implements Change {}

  /** Replaces the view {@code name} of the definition's schema, and keeps its privileges. */
  record ReplaceView(String name, ViewDefinition definition) implements Change {}

  /** A change to roles, or to the owner, privileges or comments of an object. */
  sealed interface AccessChange extends Change {}

  /** Creates a role whose version is 0, or replaces the version before that of {@code role}. */
  record PutRole(Role role) implements AccessChange {}

  /** Drops a role, which must have no objects and no privileges. */
  record DropRole(String name) implements AccessChange {}

  /** Sets the owner of an object. */
  record SetOwner(Securable object, String ownerName) implements AccessChange {}

  /** Grants privileges, or revokes them unless {@code isGranted}. */
  record Grant(
      Securable object, List<String> granteeNames, Set<Privilege> privileges, boolean isGranted)
      implements AccessChange {
    /** One statement can repeat its grantees for thousands of objects, and decoding copies them. */
    public Grant {
      granteeNames = granteeNames.stream().map(String::intern).toList();
    }
  }

  /**
   * Sets a comment, or removes it if {@code text} is empty.
   *
   * @param columnKey empty for the object itself, else a table's field id or a view's column name
   */
  record SetComment(Securable object, String columnKey, String text) implements AccessChange {}

  /**
   * Replaces the row security of a table, which must have the version before that of {@code next}.
   */
  record SetRowSecurity(long tableId, RowSecurity next) implements AccessChange {}

  /** Drops a view. */
  record DropView(String schemaName, String name) implements Change {}

  /**
   * Adds files and deletes rows. A file whose last row is deleted leaves the table.
   *
   * @param positionDeletes by file id, positions that are live in the statement's snapshot
   */
  record WriteRows(
      long tableId,
      int schemaVersion,
      List<DataFile> addedFiles,
      Map<Long, DeletionVector> positionDeletes)
      implements TableChange {}

  /** Drops every file that the table has when the change commits. */
  record Truncate(long tableId) implements TableChange {}

  /**
   * Replaces files by others that hold the rows that were live in the statement's snapshot.
   *
   * @param positionMapName the object that holds the serialized {@code PositionMap}
   * @param carriedDeletes by output file id, the rows deleted since; empty until validation
   */
  record Rewrite(
      long tableId,
      List<Long> inputFileIds,
      List<DataFile> outputs,
      String positionMapName,
      Map<Long, DeletionVector> carriedDeletes)
      implements TableChange {
    public Rewrite {
      inputFileIds = inputFileIds.stream().sorted().toList();
    }

    public boolean hasInput(Long fileId) {
      return Collections.binarySearch(inputFileIds, fileId) >= 0;
    }
  }

  /**
   * Replaces the part {@code replaced} of a file's deletion vector by one vector of the same
   * positions. It has no effect if the file is gone or another fold has replaced any of that part.
   */
  record Fold(long tableId, long fileId, DeletionVector replaced, DeletionVectorReference vector)
      implements TableChange {}

  /**
   * Replaces the descriptors of adopted files by {@code files}, which differ only in their
   * verification and statistics. It has no effect on a file that is gone.
   */
  record RecordVerification(long tableId, List<DataFile> files) implements TableChange {}

  /**
   * Removes spanning indexes and adds one. It has no effect if one of {@code removedIds} is gone,
   * or if another index covers a live file of {@code added}.
   *
   * @param added null to only remove
   */
  record ReplaceIndexes(long tableId, List<Long> removedIds, @Nullable SpanningIndex added)
      implements TableChange {}

  /** Starts a reservation, or adds reads to the one that its owner has. */
  record Reserve(Reservation reservation) implements Change {}

  /** Ends a reservation, if it is live. */
  record Release(UUID ownerId) implements Change {}

  /**
   * Raises the watermark as far as live reservations allow.
   *
   * @param tableId null for the whole warehouse
   */
  record RaiseWatermark(@Nullable Long tableId, GcWatermark watermark) implements Change {}

  /**
   * Declares that the statement has written tombstones of a table, and adds them to its open batch.
   *
   * @param keyCount 0 if they hide no row, as in a new table, so that no purge is needed
   * @param originSequence of the first ERASE on another table that this one repeats, or 0
   * @param originMillis the time from which the deadline of those counts, or 0 if they have none
   * @param sourceId the table after LIKE in an ERASE, or 0
   */
  record Erase(long tableId, long keyCount, long originSequence, long originMillis, long sourceId)
      implements Change {
    public static Erase of(long tableId, long keyCount) {
      return new Erase(tableId, keyCount, 0, 0, 0);
    }
  }

  /** Replaces the guard of a table's erasures. */
  record SetErasureGuard(long tableId, ErasureGuard guard) implements Change {}

  /**
   * Moves the table's erasure batches that end by {@code lastSequence} to {@code state}.
   *
   * @param expiryMillis for REWRITTEN: see {@link ErasureBatch}
   * @param writtenBytes for REWRITTEN: the size of the files that the purge wrote
   */
  record AdvancePurge(
      long tableId,
      ErasureBatch.State state,
      long lastSequence,
      long expiryMillis,
      long writtenBytes)
      implements Change {}

  /**
   * Records that {@code copies} may hold rows of the batches whose purge sequence is at least
   * {@code sequence}.
   */
  record AddResidualCopies(long tableId, long sequence, List<ResidualCopy> copies)
      implements Change {}

  /**
   * Records that {@code copies} hold no row of the batches whose purge sequence is at most {@code
   * sequence}.
   */
  record RemoveResidualCopies(long tableId, long sequence, List<ResidualCopy> copies)
      implements Change {}

  /** A change to the {@code FileLedger}. */
  sealed interface LedgerChange extends Change {
    /** Returns the table that the statement writes, or 0 if it writes none. */
    long tableId();
  }

  /**
   * Adds {@code files} to the sets of the warehouse and of the table. Its commit repeats the
   * decision of {@code AdoptionRule}.
   *
   * @param addsCopies whether the statement adds files whose rows the table may have
   */
  record RecordAdoption(long tableId, List<LoadedFile> files, boolean addsCopies)
      implements LedgerChange {}

  /**
   * Edits the table's set. The table can then no longer take that of the table it was created LIKE.
   *
   * @param hasWrittenRows the table's new flag, or null to keep it
   */
  record EditAdoptions(
      long tableId,
      List<UUID> addedDigests,
      List<UUID> removedDigests,
      @Nullable Boolean hasWrittenRows)
      implements LedgerChange {
    /** Returns the changes that add {@code digests}, which may be empty, to the table's set. */
    public static List<Change> planAddition(long tableId, List<UUID> digests) {
      return digests.isEmpty()
          ? List.of()
          : List.of(new EditAdoptions(tableId, digests, List.of(), null));
    }
  }

  /** Adds {@code digests} to the set of the warehouse alone, as COPY FROM does. */
  record AddLedgerDigests(long tableId, List<UUID> digests) implements LedgerChange {}

  /** Records that the ledger has all that can be recovered from log formats 1 to 3. */
  record CompleteLedgerUpgrade() implements LedgerChange {
    @Override
    public long tableId() {
      return 0;
    }
  }

  /**
   * Adds a run of idempotency keys. It has no effect if one of {@code replacedIds} is gone.
   *
   * @param replacedIds the merged runs; empty if {@code added} holds the recent keys up to its last
   *     sequence
   */
  record ArchiveKeys(KeyRun added, List<Long> replacedIds) implements Change {}

  /**
   * Declares that the statement has given an existing row of a table another erase key, or has
   * inserted a row under its old row id.
   */
  record ReassignEraseKey(long tableId) implements Change {}

  /**
   * Declares that the statement has read the tables {@code sourceIds} to fill a table. That table
   * is among them if a column got values of another, or computed ones.
   *
   * @param isExhaustive whether the table's preceding write has no rows from a client or a file
   * @param columnsBySourceId all columns that each source has filled; unknown for an absent source
   */
  record CopyRows(
      long tableId,
      List<Long> sourceIds,
      boolean isExhaustive,
      Map<Long, List<ColumnCopy>> columnsBySourceId)
      implements Change {}

  /** Declares that the clock of the next entry is right, even if it is behind the log. */
  record ResetClock() implements Change {}

  /** Replaces the membership view, if it has the version before that of {@code next}. */
  record SetCoordinators(Coordinators next) implements Change {}
}
