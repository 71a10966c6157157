package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Snapshot;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: validates prepared submissions against the log's tail and against each other, and
 * appends them as one entry. One thread calls it at a time.
 *
 * <p>Invariant: a statement is logged only if it has passed every statement before it, and all of
 * its row checks were negative. Whatever this step cannot settle cheaply, it defers to {@link
 * Validator#prepare}. After {@link #MAX_DEFERRALS} such rounds the bound on rows is lifted, since
 * only the commits of one round remain. Predicates always have a timeout, and a statement that
 * still exceeds it after {@link #MAX_TOTAL_DEFERRALS} is refused; so validation ends under any
 * stream of writers.
 */
public final class Committer {
  private static final int MAX_DEFERRALS = 3;
  private static final int MAX_TOTAL_DEFERRALS = 6;
  private static final long EVALUATION_TIMEOUT_MILLIS = 200;

  /** Enough for a check of cached rows, and less than a request to a remote store. */
  private static final long MINORITY_TIMEOUT_MILLIS = 10;

  /** After twice this time without an entry, another coordinator takes over. */
  private static final long LONG_EVALUATION_TIMEOUT_MILLIS = 1000;

  /** A submission in a tentative entry, and the checks on which its place there depends. */
  private record Candidate(Submission submission, List<RowCheck> checks) {}

  private final Validator validator;
  private final CommitLog log;
  private final PositionLoader boundedLoader;
  private final String address;
  private final DefinitionLimit definitionLimit = new DefinitionLimit();

  public Committer(Validator validator, String address) {
    this.validator = validator;
    this.address = address;
    log = validator.log;
    boundedLoader = validator.loader.createBoundedView();
  }

  /** Writes at most one entry. A submission left without an outcome must be prepared again. */
  public void commit(List<Submission> batch) {
    Snapshot base = log.getLatest();
    definitionLimit.beginEntry(base, address);
    List<Submission> submissions = new ArrayList<>();
    for (Submission submission : batch) {
      submission.deferred = true;
      if (submission.needsArchivedKeys(base)) {
        continue;
      }
      try {
        validator.advanceTo(submission, base, getLoader(submission));
        if (submission.outcome == null) {
          submissions.add(submission);
        }
      } catch (DeferredException e) {
        submission.deferralCount++;
      }
    }
    // Small statements go first, so that none has to examine a large one in this step.
    // One that an earlier entry excluded precedes them, so that it cannot starve.
    submissions.sort(
        Comparator.<Submission>comparingInt(submission -> -submission.exclusionCount)
            .thenComparing(Committer::isLarge));

    // Leaving statements out only removes checks, so one round of evaluation is enough.
    EntryBuilder entry = new EntryBuilder(log, base, address);
    List<Candidate> candidates = fillEntry(entry, base, submissions);
    List<Submission> cleared = evaluateChecks(candidates);
    if (cleared.size() < candidates.size()) {
      entry = new EntryBuilder(log, base, address);
      candidates = fillEntry(entry, base, cleared);
    }
    if (!candidates.isEmpty()) {
      append(entry.build(), candidates);
    }
  }

  private List<Candidate> fillEntry(
      EntryBuilder entry, Snapshot base, List<Submission> submissions) {
    List<Candidate> candidates = new ArrayList<>();
    Set<UUID> statementIds = new HashSet<>();
    for (Submission submission : submissions) {
      if (!statementIds.add(submission.summary.id())
          || submission.hasRecentKey(entry.getSnapshot())) {
        continue;
      }
      if (submission.refusal != null) {
        entry.addRefusal(submission.summary, submission.refusal);
        candidates.add(new Candidate(submission, List.of()));
        continue;
      }
      if (entry.isFull()
          || candidates.stream().anyMatch(earlier -> earlier.submission().excludes(submission))) {
        submission.exclusionCount++;
        continue;
      }
      try {
        candidates.add(addStatement(entry, base, submission));
      } catch (DeferredException e) {
        submission.deferralCount++;
      } catch (RuntimeException e) {
        // A failure that depends on this entry is not final until the entry is logged.
        refuseIfInvalid(submission, base, entry.getCommits().isEmpty() ? e : null);
      }
    }
    return candidates;
  }

  private Candidate addStatement(EntryBuilder entry, Snapshot base, Submission submission) {
    PositionLoader loader = getLoader(submission);
    Rebase rebase = new Rebase(submission.rebase);
    entry.getCommits().forEach(commit -> rebase.validateAgainst(commit, loader));
    CatalogRead.requireAll(submission.catalogReads, rebase.getChanges(), entry.getSnapshot());
    submission.requireAboveWatermark(entry.getSnapshot());
    submission.requireKeyCapacity(entry.getSnapshot());
    definitionLimit.requireCatalogFits(entry.getSnapshot(), rebase.getChanges());
    DroppedTableLimit.requireSpace(entry.getSnapshot(), rebase.getChanges());
    FileMetadataLimit.requireFilesFit(entry.getSnapshot(), rebase.getChanges());
    List<RowCheck> checks = rebase.getOpenChecks();
    // Safety needs no reservation, so another statement's predicate never causes a refusal.
    // The owner of one that this entry logs takes its snapshot after the whole entry.
    if (submission.deferralCount < MAX_TOTAL_DEFERRALS) {
      checks.addAll(
          submission.collectReservationChecks(
              rebase.getChanges(), base.getReservations(), entry.getSnapshot()));
    }
    if (RowCheck.estimateCost(checks) > Validator.MAX_CRITICAL_SECTION_COST) {
      loader.requireUnbounded();
    }
    // Every later commit would wait for these checks, even if this one is alone in its entry.
    if (submission.deferralCount == 0 && RowCheck.involvesBulkChange(checks)) {
      throw new DeferredException();
    }
    entry.addStatement(
        submission.summary,
        rebase.getChanges(),
        change ->
            Objects.requireNonNullElseGet(
                submission.encodedChanges.get(change), () -> ChangeCodec.encode(change)));
    return new Candidate(submission, checks);
  }

  private static void refuseIfInvalid(
      Submission submission, Snapshot base, @Nullable RuntimeException failureAtBase) {
    if (failureAtBase != null) {
      submission.refuse(failureAtBase);
      return;
    }
    try {
      base.overlay(submission.rebase.getChanges());
    } catch (RuntimeException e) {
      submission.refuse(e);
    }
  }

  /** Returns the submissions whose checks are all negative. */
  private List<Submission> evaluateChecks(List<Candidate> candidates) {
    AtomicBoolean hasEnded = new AtomicBoolean();
    Runnable cancellationCheck =
        () -> {
          if (hasEnded.get()) {
            throw new WharfException(SqlState.QUERY_CANCELED, "the evaluation has timed out");
          }
        };
    List<CompletableFuture<Boolean>> matches = new ArrayList<>();
    for (Candidate candidate : candidates) {
      Submission submission = candidate.submission();
      matches.add(
          validator
              .checker
              .withCancellationCheck(cancellationCheck)
              .matchesAny(candidate.checks())
              .orTimeout(
                  submission.deferralCount < MAX_DEFERRALS
                      ? EVALUATION_TIMEOUT_MILLIS
                      : LONG_EVALUATION_TIMEOUT_MILLIS,
                  TimeUnit.MILLISECONDS));
    }
    deferSlowMinority(candidates, matches);
    List<Submission> cleared = new ArrayList<>();
    for (int i = 0; i < candidates.size(); i++) {
      Submission submission = candidates.get(i).submission();
      try {
        if (!matches.get(i).join()) {
          cleared.add(submission);
        }
      } catch (CompletionException e) {
        boolean hasTimedOut = e.getCause() instanceof TimeoutException;
        if (submission.deferralCount++ >= (hasTimedOut ? MAX_TOTAL_DEFERRALS : MAX_DEFERRALS)) {
          submission.refuse(hasTimedOut ? submission.createSlowValidationError() : e);
        }
      }
    }
    hasEnded.set(true);
    return cleared;
  }

  /**
   * Times out the slow checks of first attempts, if most of the entry waits for them. Otherwise the
   * entry waits, because statements that all check each other would be deferred again and again.
   */
  private static void deferSlowMinority(
      List<Candidate> candidates, List<CompletableFuture<Boolean>> matches) {
    boolean _ =
        CompletableFuture.allOf(matches.toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> true)
            .completeOnTimeout(false, MINORITY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (2 * matches.stream().filter(match -> !match.isDone()).count() <= matches.size()) {
      for (int i = 0; i < matches.size(); i++) {
        if (candidates.get(i).submission().deferralCount == 0) {
          matches.get(i).completeExceptionally(new TimeoutException());
        }
      }
    }
  }

  private void append(AppliedEntry entry, List<Candidate> candidates) {
    try {
      if (log.append(entry)) {
        for (int i = 0; i < candidates.size(); i++) {
          candidates.get(i).submission().outcome = entry.commits().get(i).getOutcome();
        }
      } else {
        log.readToTail();
      }
    } catch (IOException | RuntimeException e) {
      CommitOutcome.Aborted failure = CommitOutcome.Aborted.from(e);
      for (Candidate candidate : candidates) {
        Submission submission = candidate.submission();
        submission.outcome =
            failure.sqlState() == SqlState.DISK_FULL && !submission.resubmitted
                ? failure
                : new CommitOutcome.Unknown(failure.message());
      }
    }
  }

  private PositionLoader getLoader(Submission submission) {
    return submission.deferralCount < MAX_DEFERRALS ? boundedLoader : validator.loader;
  }

  private static boolean isLarge(Submission submission) {
    for (Change change : submission.rebase.getChanges()) {
      if (change instanceof Change.Rewrite
          || (change instanceof Change.WriteRows write
              && (write.addedFiles().stream().mapToLong(DataFile::rowCount).sum()
                      > Validator.MAX_CRITICAL_SECTION_COST / 10
                  || write.positionDeletes().values().stream()
                      .anyMatch(positionDeletes -> !positionDeletes.storedVectors().isEmpty())))) {
        return true;
      }
    }
    return false;
  }
}
