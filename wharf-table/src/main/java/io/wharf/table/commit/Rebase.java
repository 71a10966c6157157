package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.file.DeletionVector;
import io.wharf.table.AdoptionTransfers;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.PositionDeleteDigest;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Moves a transaction's reads and changes past later commits: it detects conflicts that bitmaps
 * decide, collects the {@link RowCheck}s that they do not, and translates positions.
 *
 * <p>Invariant: all positions name files that are live after the last commit passed, or the
 * transaction's own. An instance whose {@link #validateAgainst} threw must be discarded.
 */
final class Rebase {
  private final UUID statementId;
  private final List<ScanRead> reads;
  private final List<Change> changes;
  private final List<RowCheck> openChecks;
  private final Set<Long> tableIds;
  private PositionDeleteDigest positionDeleteDigest;

  /**
   * The maps of positions that this instance has copied, and may therefore modify. A bulk change
   * passes many rewrites, and marks up to every file of its table.
   */
  private final Set<Map<Long, DeletionVector>> ownMaps =
      Collections.newSetFromMap(new IdentityHashMap<>());

  Rebase(UUID statementId, List<ScanRead> reads, List<Change> changes) {
    this.statementId = statementId;
    this.reads = new ArrayList<>(reads);
    this.changes = new ArrayList<>(changes);
    openChecks = new ArrayList<>();
    positionDeleteDigest = PositionDeleteDigest.of(changes);
    tableIds = new HashSet<>();
    reads.forEach(read -> tableIds.add(read.tableId()));
    for (Change change : changes) {
      if (change instanceof Change.TableChange tableChange) {
        tableIds.add(tableChange.tableId());
      } else if (change instanceof Change.LedgerChange ledgerChange
          && ledgerChange.tableId() != 0) {
        tableIds.add(ledgerChange.tableId());
      }
    }
  }

  Rebase(Rebase source) {
    statementId = source.statementId;
    reads = new ArrayList<>(source.reads);
    changes = new ArrayList<>(source.changes);
    openChecks = new ArrayList<>(source.openChecks);
    tableIds = source.tableIds;
    positionDeleteDigest = source.positionDeleteDigest;
  }

  List<ScanRead> getReads() {
    return reads;
  }

  List<Change> getChanges() {
    return changes;
  }

  /** Returns the checks that must all be negative before the transaction may commit. */
  List<RowCheck> getOpenChecks() {
    return openChecks;
  }

  /** Returns the tables that the transaction reads or changes. */
  Set<Long> getTableIds() {
    return tableIds;
  }

  /** Throws 40001 if {@code commit} is known to conflict. */
  void validateAgainst(CommitRecord commit, PositionLoader loader) {
    UUID otherId = commit.summary().id();
    for (Change change : commit.changes()) {
      if (change instanceof Change.AdvancePurge step
          && changes.stream().anyMatch(own -> mayRestorePurgedRows(own, step))) {
        throw createConflict(otherId, "began to purge rows that its outputs may hold");
      }
      if (NameConflicts.redefinesTarget(change, changes)) {
        throw createConflict(
            otherId, "altered or dropped a table, view, schema or role that it names");
      }
      if (AdoptionTransfers.conflictsWith(change, changes)) {
        throw createConflict(otherId, "changed which files one of its tables has adopted");
      }
      if (change instanceof Change.TableChange other && tableIds.contains(other.tableId())) {
        switch (other) {
          case Change.WriteRows write -> passWrite(commit, write, loader);
          case Change.Rewrite rewrite -> passRewrite(otherId, rewrite, loader);
          case Change.Fold _, Change.RecordVerification _, Change.ReplaceIndexes _ -> {}
          case Change.Truncate _ -> passTruncate(otherId, other.tableId());

          case Change.AlterTable _, Change.DropTable _ ->
              throw createConflict(otherId, "altered or dropped a table that it uses");
        }
      }
    }
  }

  /** Returns whether {@code own} copies rows or keys that a purge has just stopped looking for. */
  private static boolean mayRestorePurgedRows(Change own, Change.AdvancePurge step) {
    return own instanceof Change.TableChange tableChange
        && switch (tableChange) {
          case Change.Rewrite rewrite ->
              rewrite.tableId() == step.tableId() && step.state() == ErasureBatch.State.CLOSED;
          case Change.ReplaceIndexes replace ->
              replace.tableId() == step.tableId() && step.state() == ErasureBatch.State.REWRITTEN;
          case Change.AlterTable _,
              Change.DropTable _,
              Change.WriteRows _,
              Change.Truncate _,
              Change.Fold _,
              Change.RecordVerification _ ->
              false;
        };
  }

  /** Answers the open checks, and throws 40001 if one matches. */
  void resolveChecks(RowChecker checker) {
    RowCheck match = checker.findFirstMatch(openChecks);
    if (match != null && match.read().uniqueViolation() != null) {
      throw WharfException.format(
          SqlState.UNIQUE_VIOLATION,
          "%s: concurrent statement %s added the same key",
          match.read().uniqueViolation(),
          match.otherId());
    }
    if (match != null) {
      throw createConflict(match.otherId(), "added or removed a row that it read");
    }
    openChecks.clear();
  }

  private void passWrite(CommitRecord commit, Change.WriteRows write, PositionLoader loader) {
    UUID otherId = commit.summary().id();
    boolean mayShareDeletes = positionDeleteDigest.mayIntersect(commit.positionDeleteDigest());
    for (int i = 0; i < changes.size(); i++) {
      if (!(changes.get(i) instanceof Change.TableChange tableChange)) {
        continue;
      }
      switch (tableChange) {
        case Change.WriteRows own when own.tableId() == write.tableId() -> {
          if (mayShareDeletes) {
            requireDisjoint(otherId, own.positionDeletes(), write.positionDeletes(), loader);
          }
        }
        case Change.Rewrite own when own.tableId() == write.tableId() -> {
          Map<Long, DeletionVector> carried = loader.translate(write.positionDeletes(), own);
          if (!carried.isEmpty()) {
            own.carriedDeletes()
                .forEach(
                    (fileId, positionDeletes) ->
                        carried.merge(fileId, positionDeletes, DeletionVector::union));
            changes.set(
                i,
                new Change.Rewrite(
                    own.tableId(),
                    own.inputFileIds(),
                    own.outputs(),
                    own.positionMapName(),
                    carried));
          }
        }
        case Change.AlterTable _,
            Change.DropTable _,
            Change.Truncate _,
            Change.Fold _,
            Change.RecordVerification _,
            Change.ReplaceIndexes _,
            Change.WriteRows _,
            Change.Rewrite _ -> {}
      }
    }
    for (ScanRead read : reads) {
      if (read.tableId() == write.tableId()) {
        requireDisjoint(otherId, read.unchangedPositions(), write.positionDeletes(), loader);
        // A row that the other transaction added is no duplicate if either one then removes it.
        boolean isInconclusive =
            read.uniqueViolation() != null
                && (truncatesTable(write.tableId())
                    || write.addedFiles().stream()
                        .anyMatch(file -> commit.markedFiles().containsKey(file.id())));
        RowCheck.collect(
            isInconclusive ? read.withUniqueViolation(null) : read,
            otherId,
            write,
            read.coveredByDeletes() ? null : commit.markedFiles()::get,
            openChecks);
      }
    }
  }

  private boolean truncatesTable(long tableId) {
    return changes.stream()
        .anyMatch(change -> change instanceof Change.Truncate own && own.tableId() == tableId);
  }

  private void passRewrite(UUID otherId, Change.Rewrite rewrite, PositionLoader loader) {
    boolean isMoved = false;
    for (int i = 0; i < changes.size(); i++) {
      if (!(changes.get(i) instanceof Change.TableChange tableChange)) {
        continue;
      }
      switch (tableChange) {
        case Change.WriteRows own when own.tableId() == rewrite.tableId() -> {
          Map<Long, DeletionVector> positionDeletes =
              movePositions(own.positionDeletes(), rewrite, loader);
          if (positionDeletes != null) {
            changes.set(
                i,
                new Change.WriteRows(
                    own.tableId(), own.schemaVersion(), own.addedFiles(), positionDeletes));
            isMoved = true;
          }
        }
        case Change.Rewrite own when own.inputFileIds().stream().anyMatch(rewrite::hasInput) ->
            throw createConflict(otherId, "rewrote one of its input files");
        case Change.AlterTable _,
            Change.DropTable _,
            Change.Truncate _,
            Change.Fold _,
            Change.RecordVerification _,
            Change.ReplaceIndexes _,
            Change.WriteRows _,
            Change.Rewrite _ -> {}
      }
    }
    if (isMoved) {
      positionDeleteDigest = PositionDeleteDigest.of(changes);
    }
    for (int i = 0; i < reads.size(); i++) {
      Map<Long, DeletionVector> moved =
          movePositions(reads.get(i).unchangedPositions(), rewrite, loader);
      if (moved != null) {
        reads.set(i, reads.get(i).withUnchangedPositions(moved));
      }
    }
  }

  /** Only a blind insert, which read nothing, can follow a TRUNCATE of its table. */
  private void passTruncate(UUID otherId, long tableId) {
    boolean usesRows = reads.stream().anyMatch(read -> read.tableId() == tableId);
    for (Change change : changes) {
      usesRows |=
          change instanceof Change.TableChange tableChange
              && switch (tableChange) {
                case Change.WriteRows own ->
                    own.tableId() == tableId && !own.positionDeletes().isEmpty();
                case Change.Rewrite own -> own.tableId() == tableId;
                case Change.AlterTable _,
                    Change.DropTable _,
                    Change.Truncate _,
                    Change.Fold _,
                    Change.RecordVerification _,
                    Change.ReplaceIndexes _ ->
                    false;
              };
    }
    if (usesRows) {
      throw createConflict(otherId, "truncated a table that it read");
    }
  }

  /** Returns null if none of {@code positions} lies in an input of {@code rewrite}. */
  private @Nullable Map<Long, DeletionVector> movePositions(
      Map<Long, DeletionVector> positions, Change.Rewrite rewrite, PositionLoader loader) {
    Map<Long, DeletionVector> inputPositions = new HashMap<>();
    for (Long fileId : rewrite.inputFileIds()) {
      DeletionVector marked = positions.get(fileId);
      if (marked != null) {
        inputPositions.put(fileId, marked);
      }
    }
    if (inputPositions.isEmpty()) {
      return null;
    }
    Map<Long, DeletionVector> translated = loader.translate(inputPositions, rewrite);
    Map<Long, DeletionVector> moved =
        ownMaps.contains(positions) ? positions : new HashMap<>(positions);
    ownMaps.add(moved);
    inputPositions.keySet().forEach(moved::remove);
    moved.putAll(translated);
    return moved;
  }

  private void requireDisjoint(
      UUID otherId,
      Map<Long, DeletionVector> left,
      Map<Long, DeletionVector> right,
      PositionLoader loader) {
    if (left.size() > right.size()) {
      requireDisjoint(otherId, right, left, loader);
      return;
    }
    List<DeletionVector> pairs = new ArrayList<>();
    for (Map.Entry<Long, DeletionVector> entry : left.entrySet()) {
      DeletionVector other = right.get(entry.getKey());
      if (other != null) {
        pairs.add(entry.getValue());
        pairs.add(other);
      }
    }
    loader.prefetch(pairs);
    for (int i = 0; i < pairs.size(); i += 2) {
      if (RoaringBitmap.intersects(
          loader.loadPositions(pairs.get(i)), loader.loadPositions(pairs.get(i + 1)))) {
        throw createConflict(otherId, "updated or deleted one of the same rows");
      }
    }
  }

  private WharfException createConflict(UUID winnerId, String cause) {
    return WharfException.format(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: statement %s conflicts with committed statement %s, which %s",
        statementId,
        winnerId,
        cause);
  }
}
