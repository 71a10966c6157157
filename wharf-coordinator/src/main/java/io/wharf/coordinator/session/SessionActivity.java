package io.wharf.coordinator.session;

import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.monitoring.Query;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.statement.Results;
import io.wharf.coordinator.statement.SessionContext;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.workload.SessionAdmission;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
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
  private volatile boolean isActive;

  /** The statement whose implicit transaction has changes to commit, or null. */
  private @Nullable Query uncommittedQuery;

  SessionActivity(Monitoring monitoring, SessionContext session, SessionAdmission admission) {
    this.monitoring = monitoring;
    this.session = session;
    this.transactions = session.transactions();
    this.admission = admission;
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
  Results runStatement(Statement statement, String text, Supplier<Results> body) {
    Query query = startQuery(statement, text);
    Results results = runActive(() -> runObserved(query, body));
    setActive(true);
    return results
        .onSuspend(() -> setActive(false))
        .onResume(() -> setActive(true))
        .onClose(() -> setActive(false))
        .onClose(() -> handleClose(query, results.getFailure()));
  }

  /** Runs a session command. Only a COMMIT of changes is recorded. */
  StatementResult runCommand(SessionCommand command, String text, Supplier<StatementResult> body) {
    finishUncommitted();
    if (!(command instanceof SessionCommand.Commit) || !transactions.hasChanges()) {
      return runActive(body);
    }
    return runCommit(startQuery(command, text), body);
  }

  /** Records a statement that failed while it was prepared. */
  void recordFailure(Statement statement, String text, WharfException failure) {
    monitoring.registry().finish(startQuery(statement, text), failure);
  }

  void commitImplicitTransaction(Cancellation cancellation) {
    Query query = uncommittedQuery;
    uncommittedQuery = null;
    if (query == null) {
      transactions.commit(cancellation);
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
      monitoring.registry().finish(uncommittedQuery, null);
      uncommittedQuery = null;
    }
  }

  /** Returns null unless this session is running the statement {@code queryId}. Thread-safe. */
  @Nullable Query findRunningQuery(long queryId) {
    return monitoring.registry().findRunning(session.processId(), queryId);
  }

  void endSession() {
    monitoring.registry().endSession(session.processId());
  }

  private void setActive(boolean active) {
    isActive = active;
    transactions.setIdle(!active);
  }

  private Query startQuery(Statement statement, String text) {
    finishUncommitted();
    return monitoring
        .registry()
        .start(
            session.processId(),
            session.user().getRole().name(),
            transactions.getTransaction().getId(),
            statement,
            text);
  }

  private <T> T runCommit(Query query, Supplier<T> commit) {
    query.markCommitting();
    T result = runActive(() -> runObserved(query, commit));
    monitoring.registry().finish(query, null);
    return result;
  }

  /** Finishes {@code query} only if {@code action} fails. */
  private <T> T runObserved(Query query, Supplier<T> action) {
    try (ProgressNotifier _ =
        ProgressNotifier.start(
            query,
            transactions.getSettings().progressInterval,
            monitoring.queries(),
            session.channel())) {
      return query.getProgress().bindAndRun(action);
    } catch (RuntimeException | StackOverflowError e) {
      WharfException failure = WharfException.from(e);
      monitoring.registry().finish(query, failure);
      throw failure;
    }
  }

  private void handleClose(Query query, @Nullable RuntimeException failure) {
    if (failure == null && !transactions.isExplicit() && transactions.hasChanges()) {
      finishUncommitted();
      uncommittedQuery = query;
    } else {
      monitoring.registry().finish(query, failure == null ? null : WharfException.from(failure));
    }
  }
}
