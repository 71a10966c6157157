package io.wharf.coordinator.session;

import io.wharf.coordinator.client.ClientSession.TransactionStatus;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.monitoring.Query;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.statement.Results;
import io.wharf.coordinator.statement.SessionContext;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.workload.SessionAdmission;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.parser.SourceStatement;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records one session's statements in the {@link QueryRegistry}. Confined to the session's thread,
 * except for {@link #getState}.
 *
 * <p>A write outside BEGIN and COMMIT stays running until its commit ends, because it may still
 * wait for a reservation or lose a conflict.
 */
final class SessionActivity {

  private final Monitoring monitoring;
  private final SessionContext session;
  private final TransactionController transactions;
  private final SessionAdmission admission;
  private final UncommittedWrites uncommittedWrites;
  private volatile boolean isActive;

  /** Null unless an administrator has ended the session. */
  private volatile @Nullable WharfException terminationCause;

  /** A statement that has started. {@code source} has its own text alone. */
  private record Started(Query query, SourceStatement source, int earlierChangeCount) {}

  /** The statement whose implicit transaction has changes to commit, or null. */
  private @Nullable Started uncommittedQuery;

  SessionActivity(Monitoring monitoring, SessionContext session, SessionAdmission admission) {
    this.monitoring = monitoring;
    this.session = session;
    this.transactions = session.transactions();
    this.admission = admission;
    this.uncommittedWrites = new UncommittedWrites(monitoring.registry());
  }

  /** See {@link io.wharf.coordinator.workload.SessionDirectory.Member#getState}. */
  String getState() {
    if (admission.isQueued()) {
      return "queued";
    }
    if (isActive) {
      return "active";
    }
    return transactions.isExplicit() ? "idle in transaction" : "idle";
  }

  /** Runs {@code action}, during which the session is active and keeps its reservation. */
  <T> T runActive(Supplier<T> action) {
    setActive(true);
    try {
      return action.get();
    } finally {
      setActive(false);
    }
  }

  /** Runs a statement that is not a session command. */
  Results runStatement(SourceStatement source, String displayedText, Supplier<Results> body) {
    Started query = startQuery(source, displayedText);
    Results results = runActive(() -> runObserved(query, body));
    setActive(true);
    return results
        .onSuspend(() -> setActive(false))
        .onResume(() -> setActive(true))
        .onClose(() -> setActive(false))
        .onClose(() -> handleClose(query, results.getFailure()));
  }

  /** Runs a session command. Only a COMMIT of changes is recorded. */
  StatementResult runCommand(
      SourceStatement source, String displayedText, Supplier<StatementResult> body) {
    finishUncommitted();
    if (!(source.statement() instanceof SessionCommand.Commit) || !transactions.hasChanges()) {
      try {
        StatementResult result = runActive(body);
        recordRollback();
        return result;
      } catch (WharfException e) {
        if (e.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE) {
          session.history().recordDeniedCommand(source);
        }
        throw e;
      }
    }
    if (transactions.getStatus() == TransactionStatus.FAILED) {
      uncommittedWrites.rollBackTo(0);
    }
    return runCommit(startQuery(source, displayedText), body);
  }

  /** Marks the writes that the transaction has undone since the last call. */
  void recordRollback() {
    uncommittedWrites.rollBackTo(countChanges());
  }

  /** Makes the running statement end with {@code cause} instead of 57014. Thread-safe. */
  void recordTermination(WharfException cause) {
    terminationCause = cause;
  }

  /**
   * Runs {@code preparation}, which binds {@code source}, and records the statement only if it
   * fails.
   */
  <T> T runPreparation(SourceStatement source, Supplier<T> preparation) {
    StatementProgress binding = new StatementProgress();
    try {
      return runActive(() -> binding.bindAndRun(preparation));
    } catch (WharfException e) {
      Started query = startQuery(source, source.text());
      monitoring
          .registry()
          .finish(query.query(), e, status -> session.history().recordEnd(status, source, binding));
      throw e;
    }
  }

  void commitImplicitTransaction(Cancellation cancellation) {
    Started query = uncommittedQuery;
    uncommittedQuery = null;
    if (query == null) {
      transactions.commit(cancellation);
      uncommittedWrites.keepAll();
      return;
    }
    runCommit(
        query,
        () -> {
          transactions.commit(cancellation);
          return true;
        });
  }

  /** Ends the statement that waits for its implicit commit, if there is one. */
  void finishUncommitted() {
    if (uncommittedQuery != null) {
      finish(uncommittedQuery, null);
      uncommittedQuery = null;
    }
  }

  /** Returns null unless this session is running the statement {@code queryId}. Thread-safe. */
  @Nullable Query findRunningQuery(long queryId) {
    return monitoring.registry().findRunning(session.processId(), queryId);
  }

  void endSession() {
    recordRollback();
    monitoring.registry().endSession(session.processId());
  }

  private void setActive(boolean active) {
    isActive = active;
    transactions.setIdle(!active);
  }

  private Started startQuery(SourceStatement source, String displayedText) {
    finishUncommitted();
    return new Started(
        monitoring
            .registry()
            .start(
                session.processId(),
                session.user().getRole(),
                transactions.getTransaction().getId(),
                source.statement(),
                displayedText),
        source,
        countChanges());
  }

  private int countChanges() {
    return transactions.hasChanges() ? transactions.getTransaction().getChangeCount() : 0;
  }

  private void finish(Started started, @Nullable WharfException failure) {
    if (failure == null && countChanges() > started.earlierChangeCount()) {
      uncommittedWrites.addWrite(started.query(), countChanges());
    }
    boolean isTerminated =
        failure != null
            && failure.getSqlState() == SqlState.QUERY_CANCELED
            && terminationCause != null;
    monitoring
        .registry()
        .finish(
            started.query(),
            isTerminated ? terminationCause : failure,
            status ->
                session
                    .history()
                    .recordEnd(status, started.source(), started.query().getProgress()));
  }

  private <T> T runCommit(Started query, Supplier<T> commit) {
    query.query().markCommitting();
    T result;
    try {
      result = runActive(() -> runObserved(query, commit));
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        uncommittedWrites.keepAll();
      }
      throw e;
    }
    uncommittedWrites.keepAll();
    finish(query, null);
    return result;
  }

  /** Finishes {@code query} only if {@code action} fails. */
  private <T> T runObserved(Started query, Supplier<T> action) {
    try (ProgressNotifier _ =
        ProgressNotifier.start(
            query.query(),
            transactions.getSettings().progressInterval,
            monitoring.queries(),
            session.channel())) {
      return query.query().getProgress().bindAndRun(action);
    } catch (RuntimeException | StackOverflowError e) {
      WharfException failure = WharfException.from(e);
      finish(query, failure);
      throw failure;
    }
  }

  private void handleClose(Started query, @Nullable RuntimeException failure) {
    if (failure == null && !transactions.isExplicit() && transactions.hasChanges()) {
      finishUncommitted();
      uncommittedQuery = query;
    } else {
      finish(query, failure == null ? null : WharfException.from(failure));
    }
  }
}
