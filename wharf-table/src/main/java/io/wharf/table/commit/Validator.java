package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Environment;
import io.wharf.table.InlineFiles;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.idempotency.KeyFinder;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.Reservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of validation that may block or take long. Any number of threads may call it. */
public final class Validator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Validator.class);

  /**
   * The cost in rows of the checks that a statement may bring to the committer's critical section.
   */
  static final long MAX_CRITICAL_SECTION_COST = 500_000;

  private static final int MAX_INLINE_CHANGE_BYTES = 64 << 10;
  private static final int MAX_CATCH_UP_ROUNDS = 4;
  private static final int MAX_ENTRIES_BEHIND = 8;
  private static final long MIN_SLOW_EVALUATION_MILLIS = 2000;
  private static final int MAX_GROWING_EVALUATION_COUNT = 4;

  /** The slow evaluations after a statement's first may together take this many times as long. */
  private static final int EVALUATION_BUDGET_RATIO = 4;

  private static final long MIN_EVALUATION_BUDGET_MILLIS = 20_000;

  final CommitLog log;
  final PositionLoader loader;
  final RowChecker checker;
  private final KeyFinder keyFinder;
  private final Consumer<String> manifestListener;

  /**
   * Creates a validator.
   *
   * @param manifestListener gets the name of each change manifest before an entry refers to it
   */
  public Validator(CommitLog log, PredicateEvaluator evaluator, Consumer<String> manifestListener) {
    this.log = log;
    this.manifestListener = manifestListener;
    loader = new PositionLoader(log.getEnvironment());
    checker = new RowChecker(evaluator, loader, log.getEnvironment().executor());
    keyFinder = new KeyFinder(log, KeyFinder.DEFAULT_CACHE_BYTES);
  }

  public KeyFinder getKeyFinder() {
    return keyFinder;
  }

  /** Returns the rows of {@code included} whose positions are not live in {@code excluded}. */
  public TableState subtractRows(TableState included, TableState excluded) {
    List<FileVersion> files = new ArrayList<>();
    IdentityHashMap<FileVersion, DeletionVector> shrunk = new IdentityHashMap<>();
    for (FileVersion file : included.getFiles()) {
      FileVersion other = excluded.findFile(file.file().id());
      if (other == null) {
        files.add(file);
      } else if (other.getLiveRowCount() < file.getLiveRowCount()) {
        shrunk.put(file, other.deleted());
      }
    }
    loader.prefetch(
        Stream.concat(shrunk.keySet().stream().map(FileVersion::deleted), shrunk.values().stream())
            .toList());
    shrunk.forEach(
        (file, laterDeleted) -> {
          RoaringBitmap skipped =
              RoaringBitmap.flip(loader.loadPositions(laterDeleted), 0L, file.file().rowCount());
          skipped.or(loader.loadPositions(file.deleted()));
          skipped.runOptimize();
          files.add(
              new FileVersion(
                  file.file(),
                  file.firstRowId(),
                  file.dataSequence(),
                  DeletionVector.of(skipped),
                  false));
        });
    return included.selectFiles(files);
  }

  /** Passes the commits since the snapshot of {@code submission}, and evaluates no predicate. */
  public void catchUp(Submission submission) {
    Snapshot _ = advance(submission);
  }

  /** Gives {@code submission} an outcome, or brings it close enough to the tail to commit. */
  public void prepare(Submission submission) {
    for (int round = 0; round < MAX_CATCH_UP_ROUNDS; round++) {
      Snapshot snapshot = advance(submission);
      if (submission.outcome != null || submission.refusal != null) {
        return;
      }
      try {
        // A cheap check of inline files waits for the critical section, which may need one anyway.
        if (submission.deferred
            || RowCheck.readsStore(submission.rebase.getOpenChecks())
            || RowCheck.estimateCost(submission.rebase.getOpenChecks())
                > MAX_CRITICAL_SECTION_COST / 2) {
          resolveOpenChecks(submission);
        }
        checkReservations(submission, snapshot);
        if (submission.outcome != null) {
          return;
        }
        // The committer checks again, but by then every coordinator has loaded the manifests.
        FileMetadataLimit.requireFilesFit(snapshot, submission.rebase.getChanges());
        loadAndEncode(submission);
      } catch (IOException | RuntimeException e) {
        refuse(submission, WharfException.from(e));
        return;
      }
      if (log.getLatest().getSequence() - submission.sequence <= MAX_ENTRIES_BEHIND) {
        return;
      }
    }
  }

  /**
   * Each round checks the rows that arrived during the last, so rounds that grow never end. They
   * grow geometrically, so their time has a limit too.
   */
  private void resolveOpenChecks(Submission submission) {
    if (submission.rebase.getOpenChecks().isEmpty()) {
      return;
    }
    if (submission.growingEvaluationCount == MAX_GROWING_EVALUATION_COUNT) {
      throw submission.createSlowValidationError();
    }
    LongSupplier clockMillis = log.getEnvironment().monotonicMillis();
    long startMillis = clockMillis.getAsLong();
    long timeoutMillis = Math.max(MIN_SLOW_EVALUATION_MILLIS, submission.evaluationBudgetMillis);
    submission.rebase.resolveChecks(
        checker.withCancellationCheck(
            () -> {
              submission.throwIfCanceled();
              if (clockMillis.getAsLong() - startMillis > timeoutMillis) {
                throw submission.createSlowValidationError();
              }
            }));
    long durationMillis = clockMillis.getAsLong() - startMillis;
    if (durationMillis >= MIN_SLOW_EVALUATION_MILLIS) {
      submission.evaluationBudgetMillis =
          submission.evaluationBudgetMillis == Long.MAX_VALUE
              ? Math.max(MIN_EVALUATION_BUDGET_MILLIS, EVALUATION_BUDGET_RATIO * durationMillis)
              : submission.evaluationBudgetMillis - durationMillis;
    }
    submission.growingEvaluationCount =
        durationMillis >= Math.max(MIN_SLOW_EVALUATION_MILLIS, submission.lastEvaluationMillis)
            ? submission.growingEvaluationCount + 1
            : 0;
    submission.lastEvaluationMillis = durationMillis;
  }

  private RowChecker getChecker(Submission submission) {
    return checker.withCancellationCheck(submission::throwIfCanceled);
  }

  private Snapshot advance(Submission submission) {
    try {
      Snapshot snapshot = log.readUpTo(submission.sequence);
      advanceTo(submission, snapshot, loader);
      return snapshot;
    } catch (IOException e) {
      failToReadHistory(submission, WharfException.from(e));
      return log.getLatest();
    }
  }

  /**
   * Reports an object that a collector deleted as 72000, although this node missed the watermark.
   */
  private void refuse(Submission submission, WharfException failure) {
    try {
      if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        submission.requireAboveWatermark(log.readToTail());
      }
      submission.refuse(failure);
    } catch (IOException e) {
      LOGGER.warn("cannot read the log to classify an aborted commit: {}", e.toString());
      submission.refuse(failure);
    } catch (WharfException e) {
      submission.refuse(e);
    }
  }

  /**
   * Passes the commits up to {@code snapshot}. If it throws {@link DeferredException}, {@code
   * submission} is unchanged.
   */
  void advanceTo(Submission submission, Snapshot snapshot, PositionLoader positionLoader) {
    try {
      submission.outcome = submission.findEarlierResult(snapshot, keyFinder);
    } catch (WharfException e) {
      failToReadHistory(submission, e);
    }
    if (submission.outcome != null) {
      return;
    }
    if (submission.sequence > snapshot.getSequence()) {
      failToReadHistory(
          submission,
          WharfException.format(
              SqlState.INVALID_PARAMETER_VALUE, "version %d does not exist", submission.sequence));
      return;
    }
    if (!log.hasCommitsAfter(submission.sequence)) {
      positionLoader.requireUnbounded();
    }
    CommitPass pass = new CommitPass(submission, positionLoader);
    pass.runStep(() -> submission.requireAboveWatermark(snapshot));
    if (positionLoader.equals(loader)) {
      pass.runStep(() -> prefetchDeletes(submission.rebase));
    }
    try {
      log.visitCommits(submission.sequence, snapshot.getSequence(), pass::visit);
    } catch (IOException | WharfException e) {
      failToReadHistory(submission, WharfException.from(e));
      return;
    }
    if (pass.earlierOutcome != null) {
      submission.outcome = pass.earlierOutcome;
      return;
    }
    pass.runStep(
        () -> CatalogRead.requireAll(submission.catalogReads, pass.rebase.getChanges(), snapshot));
    pass.runStep(() -> ResidualCopies.requireRetainedTables(snapshot, pass.rebase.getChanges()));
    if (pass.failure == null) {
      submission.rebase = pass.rebase;
    } else if (pass.failure instanceof DeferredException deferral) {
      throw deferral;
    } else if (positionLoader.equals(loader)) {
      refuse(submission, WharfException.from(pass.failure));
    } else {
      submission.refuse(pass.failure);
    }
    submission.sequence = snapshot.getSequence();
  }

  /** Otherwise each commit would load a few of the vectors, in its own round trip. */
  private void prefetchDeletes(Rebase rebase) {
    for (Change change : rebase.getChanges()) {
      if (change instanceof Change.WriteRows write) {
        loader.prefetch(write.positionDeletes().values());
      }
    }
  }

  /**
   * Validates a submission against one commit at a time. It goes on after a failure, because the
   * log may hold another copy of the request, whose outcome then counts.
   */
  private static final class CommitPass {
    private final Submission submission;
    private final PositionLoader loader;
    final Rebase rebase;

    /** Null unless a step has failed. */
    @Nullable RuntimeException failure;

    /** Null unless another copy of the request was logged. */
    @Nullable CommitOutcome earlierOutcome;

    CommitPass(Submission submission, PositionLoader loader) {
      this.submission = submission;
      this.loader = loader;
      rebase = new Rebase(submission.rebase);
    }

    void visit(CommitRecord commit) {
      if (earlierOutcome == null && commit.summary().id().equals(submission.summary.id())) {
        earlierOutcome = commit.getOutcome();
      }
      runStep(() -> rebase.validateAgainst(commit, loader));
    }

    void runStep(Runnable step) {
      if (failure == null && earlierOutcome == null && submission.refusal == null) {
        try {
          step.run();
        } catch (RuntimeException e) {
          failure = e;
        }
      }
    }
  }

  private static void failToReadHistory(Submission submission, WharfException failure) {
    submission.outcome =
        submission.resubmitted
            ? new CommitOutcome.Unknown(String.valueOf(failure.getMessage()))
            : CommitOutcome.Aborted.from(failure);
  }

  private void checkReservations(Submission submission, Snapshot snapshot) {
    List<RowCheck> checks =
        submission.collectReservationChecks(
            submission.rebase.getChanges(), snapshot.getReservations(), snapshot);
    RowCheck match = getChecker(submission).findFirstMatch(checks);
    if (match != null) {
      // A statement that has already lost should not wait to learn it.
      submission.rebase.resolveChecks(getChecker(submission));
      submission.outcome = new CommitOutcome.Blocked(match.otherId(), snapshot.getSequence());
      return;
    }
    for (Reservation reservation : snapshot.getReservations()) {
      if (reservation.ownerId().equals(submission.summary.id())) {
        break;
      }
      submission.clearReservation(reservation);
    }
  }

  private void loadAndEncode(Submission submission) throws IOException {
    submission
        .rebase
        .getReads()
        .forEach(read -> loader.prefetch(read.unchangedPositions().values()));
    for (Change change : submission.rebase.getChanges()) {
      if (change instanceof Change.TableChange tableChange) {
        switch (tableChange) {
          case Change.WriteRows write -> loader.prefetch(write.positionDeletes().values());
          case Change.Rewrite rewrite -> loader.loadMap(rewrite.positionMapName());
          case Change.AlterTable _,
              Change.DropTable _,
              Change.Truncate _,
              Change.Fold _,
              Change.RecordVerification _,
              Change.ReplaceIndexes _ -> {}
        }
      }
      if (!submission.encodedChanges.containsKey(change)) {
        submission.encodedChanges.put(change, encode(change, submission.snapshotSequence));
      }
    }
  }

  private Stored.Change encode(Change change, long startSequence) throws IOException {
    Stored.Change stored = ChangeCodec.encode(change);
    long tableId =
        switch (change) {
          case Change.TableChange tableChange -> tableChange.tableId();
          case Change.LedgerChange ledgerChange -> ledgerChange.tableId();
          default -> 0;
        };
    // Inline files have their own limit, and a manifest would cost the request that they save.
    if (stored.getSerializedSize() - InlineFiles.measureChange(change) <= MAX_INLINE_CHANGE_BYTES
        || tableId == 0) {
      return stored;
    }
    Environment environment = log.getEnvironment();
    String name =
        ObjectNames.create(tableId, startSequence, ObjectNames.Kind.MANIFEST, environment.random());
    environment.store().put(name, List.of(ByteBuffer.wrap(Envelope.MANIFEST.wrap(stored))));
    manifestListener.accept(name);
    return Stored.Change.newBuilder().setManifestName(name).build();
  }
}
