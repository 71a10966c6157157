package io.wharf.tests.differential.combination;

import static io.wharf.tests.differential.Outcome.executeRequired;

import io.wharf.tests.differential.Outcome;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The model of one transaction: the statements that Wharf has accepted, and their effect in a
 * PostgreSQL transaction. The effect is undone while another session runs, and repeated afterward,
 * so PostgreSQL never blocks.
 *
 * <p>Invariant: the model commits by running the writes alone on the newest state. So if each gives
 * the result that Wharf gave, Wharf's order of commits is a serial order.
 */
final class ModelTransaction {
  static final Outcome NO_RESULT = new Outcome(Outcome.SUCCESS, "", List.of(), List.of(), 0);

  private static final int TIMEOUT_MILLIS = 200;

  /** A statement, and what Wharf answered. */
  record Entry(Statement statement, Outcome outcome) {}

  private final Connection postgres;
  private final boolean isPinned;
  private final List<Entry> entries = new ArrayList<>();
  private int savepointEntryCount;
  private boolean isApplied = true;

  /** Whether the last repetition of the writes gave another result than Wharf. */
  private boolean hasConflict;

  ModelTransaction(Connection postgres, boolean isPinned) {
    this.postgres = postgres;
    this.isPinned = isPinned;
    executeRequired(
        postgres,
        "BEGIN" + (isPinned ? " ISOLATION LEVEL REPEATABLE READ" : "") + "; SAVEPOINT start");
  }

  /** Runs {@code statement} provisionally. {@link #accept} or {@link #reject} must follow. */
  Outcome execute(Statement statement) {
    if (!isApplied) {
      hasConflict = repeatEntries(false).isPresent();
    }
    executeRequired(postgres, "SAVEPOINT statement");
    // A random join or subquery can be arbitrarily slow, and is then skipped.
    if (!statement.modelSql().matches("(?!CALL).*(JOIN|USING|\\(SELECT) .*")) {
      return executeModel(statement);
    }
    executeRequired(postgres, "SET LOCAL statement_timeout = " + TIMEOUT_MILLIS);
    return executeModel(
        statement.withModel(statement.modelSql() + "; SET LOCAL statement_timeout = 0"));
  }

  /** Keeps the last statement, for which Wharf returned {@code actual}. */
  void accept(Statement statement, Outcome expected, Outcome actual) {
    entries.add(new Entry(statement, actual));
    if (!expected.isSuccess()) {
      suspend();
    }
  }

  void reject() {
    executeRequired(postgres, "ROLLBACK TO statement");
  }

  /** Returns whether the writes cannot commit, so that results until the commit are unspecified. */
  boolean hasConflict() {
    return hasConflict;
  }

  /** Returns whether a write has succeeded, and was not rolled back to a savepoint. */
  boolean hasWrite() {
    return entries.stream().anyMatch(entry -> entry.statement().isWrite());
  }

  void createSavepoint() {
    savepointEntryCount = entries.size();
  }

  void rollBackToSavepoint() {
    entries.subList(savepointEntryCount, entries.size()).clear();
    suspend();
  }

  void suspend() {
    if (isApplied) {
      executeRequired(postgres, "ROLLBACK TO start");
      isApplied = false;
    }
  }

  void rollBack() {
    executeRequired(postgres, "ROLLBACK");
  }

  /** Follows Wharf's commit, and returns the difference that should have prevented it. */
  Optional<Difference> commit() {
    Optional<Difference> difference = Optional.empty();
    if (!isApplied || isPinned || hasConflict) {
      executeRequired(postgres, "ROLLBACK; BEGIN");
      // A transaction that changed nothing is serial at its snapshot.
      if (entries.stream().anyMatch(ModelTransaction::mayHaveChanged)) {
        difference = repeatEntries(isPinned);
      }
    }
    executeRequired(postgres, "COMMIT");
    return difference;
  }

  private static boolean mayHaveChanged(Entry entry) {
    Outcome outcome = entry.outcome();
    return entry.statement().isWrite()
        && (!entry.statement().sql().matches("(INSERT|UPDATE|DELETE|MERGE) .*")
            || outcome.updateCount() > 0
            || !outcome.rows().isEmpty());
  }

  private Optional<Difference> repeatEntries(boolean includesQueries) {
    isApplied = true;

    executeRequired(postgres, "SAVEPOINT repetition");
    Optional<Difference> difference =
        entries.stream()
            .filter(entry -> includesQueries || !entry.statement().isQuery())
            .flatMap(
                entry ->
                    Difference.find(
                        "serial order",
                        entry.statement(),
                        executeModel(entry.statement()),
                        entry.outcome())
                        .stream())
            .findFirst();
    difference.ifPresent(_ -> executeRequired(postgres, "ROLLBACK TO repetition"));
    return difference;
  }

  private Outcome executeModel(Statement statement) {
    if (statement.modelSql().isEmpty()) {
      return NO_RESULT;
    }
    return Outcome.execute(postgres, statement.modelSql(), statement.usesParameters());
  }
}
