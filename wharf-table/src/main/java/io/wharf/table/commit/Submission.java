package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.DroppedTables;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.Stored;
import io.wharf.table.idempotency.KeyFinder;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.StatementSummary;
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

/** One copy of a request on its way through a {@link Committer}. One thread uses it at a time. */
public final class Submission {
  /** A reservation that stops admitting new rows must be checked again. */
  private record ClearedReservation(UUID ownerId, boolean admitsNewRows) {
    static ClearedReservation of(Reservation reservation) {
      return new ClearedReservation(reservation.ownerId(), reservation.admitsNewRows());
    }
  }

  final StatementSummary summary;
  final long snapshotSequence;
  final List<CatalogRead> catalogReads;
  private final boolean needsOwnVersion;
  private final Set<Long> changedTableIds = new HashSet<>();

  /** Whether another copy may still commit, so that a refusal counts only once it is logged. */
  final boolean resubmitted;

  /** By table id, the lowest sequence at which the request read the table or named an object. */
  final Map<Long, Long> startSequences = new HashMap<>();

  /** The reservations that the request's rows are known to lie outside of. */
  private final Set<ClearedReservation> clearedReservations = new HashSet<>();

  /** Keyed by identity: translation replaces a change, which must then be encoded again. */
  final IdentityHashMap<Change, Stored.Change> encodedChanges = new IdentityHashMap<>();

  /** Has passed every commit up to {@code sequence}, unless {@code refusal} is set. */
  Rebase rebase;

  long sequence;
  boolean deferred;

  /** The newest version that is known to lack the request's idempotency key, or -1. */
  private long keyCheckedSequence = -1;

  /** How often the critical section exceeded its bound. */
  int deferralCount;

  /** How often it was left out of an entry so that a commit has its own version. */
  int exclusionCount;

  /** Null while the request may still commit. */
  CommitOutcome.@Nullable Aborted refusal;

  @Nullable CommitOutcome outcome;

  /** How long the last evaluation of its open checks took outside the critical section. */
  long lastEvaluationMillis;

  /** How many consecutive slow evaluations each took at least as long as the one before. */
  int growingEvaluationCount;

  /** The time that is left for slow evaluations. It is unlimited until the first has ended. */
  long evaluationBudgetMillis = Long.MAX_VALUE;

  /** Null unless the submitter has canceled the statement. */
  private volatile CommitOutcome.@Nullable Aborted cancellation;

  /**
   * Starts a submission.
   *
   * @param resubmitted whether an earlier submission has an unknown outcome
   * @param abortRequest null to commit; otherwise the refusal to log unless the request has
   *     committed
   */
  public Submission(
      CommitRequest request, boolean resubmitted, CommitOutcome.@Nullable Aborted abortRequest) {
    this.resubmitted = resubmitted;
    summary = request.summary();
    snapshotSequence = request.snapshotSequence();
    catalogReads = request.catalogReads();
    needsOwnVersion = request.needsOwnVersion();
    for (Change change : request.changes()) {
      if (change instanceof Change.TableChange tableChange) {
        changedTableIds.add(tableChange.tableId());
      }
    }
    sequence = snapshotSequence;
    refusal = abortRequest;
    rebase = new Rebase(summary.id(), request.reads(), request.changes());
    rebase.getTableIds().forEach(tableId -> startSequences.put(tableId, snapshotSequence));
    Set<String> objectNames = new HashSet<>();
    request.reads().forEach(read -> ObjectReferences.visitRead(read, objectNames::add));
    for (Change change : request.changes()) {
      ObjectReferences.visitChange(change, objectNames::add);
      // A purge relies on the start sequence of every file, so the watermark refuses inline ones
      // too.
      if (change instanceof Change.WriteRows write) {
        write.addedFiles().forEach(file -> objectNames.add(file.objectName()));
      }
    }
    for (String objectName : objectNames) {
      ObjectNames.ParsedName name = ObjectNames.parse(objectName);
      if (name != null) {
        startSequences.merge(name.tableId(), name.startSequence(), Math::min);
      }
    }
  }

  /** Returns null if the submission needs the committer's next step. */
  public @Nullable CommitOutcome getOutcome() {
    return outcome;
  }

  /** Returns whether this request and {@code other} must commit in different log entries. */
  boolean excludes(Submission other) {
    return (needsOwnVersion || other.needsOwnVersion)
        && !Collections.disjoint(changedTableIds, other.changedTableIds);
  }

  /** Ends a wait for a predicate with {@code cause}. Called from any thread. */
  public void cancel(CommitOutcome.Aborted cause) {
    cancellation = cause;
  }

  void throwIfCanceled() {
    CommitOutcome.Aborted cause = cancellation;
    if (cause != null) {
      throw cause.toException();
    }
  }

  WharfException createSlowValidationError() {
    return SlowValidation.createRefusal(
        summary.id(), "evaluates its condition more slowly than other statements change rows");
  }

  void refuse(RuntimeException failure) {
    refusal = CommitOutcome.Aborted.from(failure);
    if (!resubmitted) {
      outcome = refusal;
    }
  }

  /** Throws 72000 if garbage collection may have deleted an object that the request depends on. */
  void requireAboveWatermark(Snapshot snapshot) {
    startSequences.forEach(
        (tableId, startSequence) -> {
          long watermark = snapshot.getWatermark(tableId).statementSequence();
          if (startSequence < watermark) {
            // The drop of a member raises its watermark, but is an ordinary conflict for its
            // domain.
            CatalogRead.requireAll(
                catalogReads.stream().filter(CatalogRead.EraseDomain.class::isInstance).toList(),
                List.of(),
                snapshot);
            requireUndropped(snapshot, tableId);
            throw WharfException.format(
                SqlState.SNAPSHOT_TOO_OLD,
                "snapshot too old: statement %s started at version %d, and garbage collection has passed version %d",
                summary.id(),
                startSequence,
                watermark);
          }
        });
  }

  /** The drop of a table with erasures raises its watermark, but is an ordinary conflict. */
  private void requireUndropped(Snapshot snapshot, long tableId) {
    DroppedTables.Entry dropped = snapshot.getDroppedTables().findEntry(tableId);
    if (dropped != null
        && dropped.dropSequence() > snapshotSequence
        && !snapshot.getErasures(tableId).isEmpty()) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: statement %s uses a table that version %d has dropped",
          summary.id(),
          dropped.dropSequence());
    }
  }

  /**
   * Returns the outcome that the request's idempotency key already decides, or null if none. It may
   * read the store.
   */
  @Nullable CommitOutcome findEarlierResult(Snapshot snapshot, KeyFinder finder) {
    IdempotencyKey key = summary.idempotencyKey();
    if (key == null) {
      return null;
    }
    IdempotencyKeys.Entry earlier = finder.findEntry(snapshot, key.name(), keyCheckedSequence);
    if (earlier == null) {
      keyCheckedSequence = snapshot.getSequence();
      return null;
    }
    return key.aborted() || earlier.isRepeatedBy(key.digest())
        ? earlier.result()
        : CommitOutcome.Aborted.from(earlier.createReuseError());
  }

  /** Returns whether {@link #findEarlierResult} may read the store. */
  boolean needsArchivedKeys(Snapshot snapshot) {
    return summary.idempotencyKey() != null
        && !snapshot.getIdempotencyKeys().listRunsAfter(keyCheckedSequence).isEmpty();
  }

  /** Returns whether the request's idempotency key is among the recent ones of {@code snapshot}. */
  boolean hasRecentKey(Snapshot snapshot) {
    IdempotencyKey key = summary.idempotencyKey();
    return key != null
        && snapshot.getIdempotencyKeys().findRecentEntry(key.name(), snapshot.getRunningMillis())
            != null;
  }

  /** Throws 53400 if {@code snapshot} cannot retain the request's idempotency key. */
  void requireKeyCapacity(Snapshot snapshot) {
    if (summary.idempotencyKey() != null) {
      snapshot.getIdempotencyKeys().requireCapacity();
    }
  }

  void clearReservation(Reservation reservation) {
    clearedReservations.add(ClearedReservation.of(reservation));
  }

  /**
   * Returns the checks of {@code changes} against those of {@code reservations} that are older than
   * its own, and are still live in {@code snapshot}.
   */
  List<RowCheck> collectReservationChecks(
      List<Change> changes, List<Reservation> reservations, Snapshot snapshot) {
    List<RowCheck> checks = new ArrayList<>();
    for (Reservation reservation : reservations) {
      if (reservation.ownerId().equals(summary.id())) {
        break;
      }
      if (clearedReservations.contains(ClearedReservation.of(reservation))
          || snapshot.findReservation(reservation.ownerId()) == null) {
        continue;
      }
      for (ScanRead read : reservation.reads()) {
        TableState table = snapshot.findTable(read.tableId());
        for (Change change : changes) {
          if (table != null
              && change instanceof Change.TableChange own
              && own.tableId() == read.tableId()) {
            collectReservationCheck(reservation, read, table, own, checks);
          }
        }
      }
    }
    return checks;
  }

  /**
   * Returns false if no row that the request removes can match {@code reserved}. Each of those rows
   * matched one of its own reads, so deletes of different keys need no look at the rows.
   */
  private boolean mayRemoveRowsOf(ScanRead reserved) {
    List<ScanRead> ownReads =
        rebase.getReads().stream().filter(own -> own.tableId() == reserved.tableId()).toList();
    return ownReads.isEmpty() || ownReads.stream().anyMatch(reserved::mayOverlap);
  }

  private void collectReservationCheck(
      Reservation reservation,
      ScanRead read,
      TableState table,
      Change.TableChange own,
      List<RowCheck> checks) {
    UUID ownerId = reservation.ownerId();
    switch (own) {
      case Change.WriteRows write ->
          RowCheck.collect(
              read,
              ownerId,
              reservation.admitsNewRows()
                  ? new Change.WriteRows(
                      write.tableId(), write.schemaVersion(), List.of(), write.positionDeletes())
                  : write,
              !mayRemoveRowsOf(read)
                  ? null
                  : fileId -> {
                    FileVersion file = table.findFile(fileId);
                    return file == null ? null : file.file();
                  },
              checks);
      case Change.AlterTable _, Change.DropTable _, Change.Truncate _ ->
          checks.add(
              new RowCheck(ScanRead.ofWholeTable(table.getDefinition()), ownerId, List.of()));
      case Change.Rewrite _,
          Change.Fold _,
          Change.RecordVerification _,
          Change.ReplaceIndexes _ -> {}
    }
  }
}
