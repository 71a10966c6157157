package io.wharf.tests.differential.combination;

import static io.wharf.tests.differential.Outcome.executeRequired;
import static java.util.Objects.requireNonNull;

import io.wharf.tests.differential.Outcome;
import io.wharf.tuning.FastPath;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One client's connections to Wharf and to the model, which it keeps in the same state. */
final class Session implements AutoCloseable {

  static final String SET_KEY = "SET LOCAL wharf.idempotency_key = ";

  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String FAILED_TRANSACTION = "25P02";
  private static final Outcome KEY_MISUSE = createError("55000");

  private static final Outcome SKIPPED = createError("skipped");

  private final ScriptRun run;
  private final int index;
  private final Connection postgres;
  private Connection wharf;

  /** Null outside a transaction block. */
  private @Nullable Block block;

  /** The state of a transaction block. */
  private static final class Block {
    final ModelTransaction model;
    boolean hasFailed;

    /** Whether another session has written meanwhile, which alone justifies a 40001. */
    boolean hasConcurrentWrite;

    Optional<String> key = Optional.empty();

    /** Includes those that were skipped, failed or were rolled back to a savepoint. */
    final List<ModelTransaction.Entry> writes = new ArrayList<>();

    /** The writes of the first run that a retry has yet to repeat. Null unless it is a retry. */
    @Nullable Deque<ModelTransaction.Entry> storedWrites;

    Block(ModelTransaction model) {
      this.model = model;
    }

    void recordOutcome(Statement statement, Outcome outcome) {
      if (statement.isWrite()) {
        writes.add(new ModelTransaction.Entry(statement, outcome));
      }
    }
  }

  Session(ScriptRun run, int index) throws SQLException {
    this.run = run;
    this.index = index;
    postgres = run.servers.connectToPostgres();
    executeRequired(postgres, "SET TIME ZONE 'UTC'");
    wharf = connectToWharf();
  }

  Optional<Difference> execute(Statement statement) {
    String sql = statement.sql();
    if (sql.matches("(BEGIN|COMMIT|ROLLBACK|SAVEPOINT).*") || sql.startsWith(SET_KEY)) {
      return controlTransaction(statement);
    }
    if (block == null) {
      ModelTransaction model = new ModelTransaction(postgres, false);
      Optional<Difference> difference = compareStatement(statement, new Block(model));
      return model.commit().or(() -> difference);
    }
    if (block.hasFailed) {
      return sql.isEmpty()
          ? Optional.empty()
          : Difference.find(
              "model", statement, createError(FAILED_TRANSACTION), executeOnWharf(statement));
    }
    return block.storedWrites == null || statement.isQuery()
        ? compareStatement(statement, block)
        : compareRetriedWrite(statement, block);
  }

  /** Must precede each statement of another session. */
  void yieldTo(Statement statement) {
    if (block != null) {
      block.model.suspend();
      block.hasConcurrentWrite |= !statement.isQuery() && !statement.sql().startsWith("OPTIMIZE");
    }
  }

  boolean isInTransaction() {
    return block != null;
  }

  long fetchVersion() throws SQLException {
    executeRequired(wharf, "SET wharf.report_versions = on");
    try (PreparedStatement query = wharf.prepareStatement("SELECT count(*) FROM system.schemas")) {
      query.execute();
      return Long.parseLong(query.getWarnings().getMessage().replace("snapshot ", ""));
    }
  }

  /**
   * Returns the version of the last INSERT, UPDATE, DELETE, MERGE or REVERT that changed a row, or
   * 0.
   */
  long fetchLastCommit() throws SQLException {
    try (PreparedStatement query =
            wharf.prepareStatement(
                "SELECT max(sequence) FROM system.commits WHERE row_count > 0 AND command ~ '^(INSERT|UPDATE|DELETE|MERGE|REVERT)'");
        ResultSet row = query.executeQuery()) {
      return row.next() ? row.getLong(1) : 0;
    }
  }

  /** Ends any transaction, as the loss of the connection did. */
  void reconnect() throws SQLException {
    if (block != null) {
      block.model.rollBack();
      block = null;
    }
    wharf.close();
    wharf = connectToWharf();
  }

  @Override
  public void close() throws SQLException {
    wharf.close();
    postgres.close();
  }

  private Connection connectToWharf() throws SQLException {
    Connection connection = run.servers.connectToWharf(index);
    executeRequired(
        connection,
        "SET statement_timeout = '60s'; SET TIME ZONE '%s'"
            .formatted(Outcome.execute(postgres, "SHOW TimeZone").rows().getFirst().getFirst()));
    return connection;
  }

  private Optional<Difference> compareStatement(Statement statement, Block current) {
    Outcome expected = current.model.execute(statement);
    if (expected.isInconclusive()) {
      current.model.reject();
      run.countStatement(statement, "skipped");
      current.recordOutcome(statement, SKIPPED);
      // The model has pinned its snapshot all the same.
      current.hasFailed = !Outcome.execute(wharf, "SELECT 1").isSuccess();
      return Optional.empty();
    }
    Outcome actual = statement.sql().isEmpty() ? expected : executeOnWharf(statement);
    current.recordOutcome(statement, actual);
    if (actual.isSuccess()) {
      current.model.accept(statement, expected, actual);
    } else {
      current.model.reject();
      current.hasFailed = !statement.sql().isEmpty();
    }
    if (isAllowedRefusal(statement, actual, current)
        || current.model.hasConflict()
        || expected.sqlState().equals(SERIALIZATION_FAILURE)) {
      run.countStatement(statement, "refused");
      return Optional.empty();
    }
    run.countStatement(statement, actual.isSuccess() ? "succeeded" : "failed");
    Optional<Difference> difference = Difference.find("model", statement, expected, actual);
    return difference.isEmpty() && statement.isQuery() && actual.isSuccess()
        ? compareWithoutFastPaths(statement, actual)
        : difference;
  }

  private Optional<Difference> compareWithoutFastPaths(Statement query, Outcome actual) {
    Map<FastPath, Long> thresholds = new EnumMap<>(FastPath.class);
    for (FastPath path : FastPath.values()) {
      thresholds.put(path, path.getThreshold());
      path.disable();
    }
    Outcome expected = executeOnWharf(query);
    thresholds.forEach(FastPath::setThreshold);
    return Difference.find("fast paths off", query.withModel(query.sql()), expected, actual);
  }

  /** A write under a committed key changes nothing, and reports what the first run did. */
  private Optional<Difference> compareRetriedWrite(Statement write, Block current) {
    if (write.sql().isEmpty()) {
      return Optional.empty();
    }
    ModelTransaction.Entry stored = requireNonNull(current.storedWrites).poll();
    if (stored != null && stored.outcome().equals(SKIPPED)) {
      return Optional.empty();
    }
    Outcome actual = executeOnWharf(write);
    current.hasFailed = !actual.isSuccess();
    run.countStatement(write, "retried");
    if (isAllowedRefusal(write, actual, current)) {
      return Optional.empty();
    }
    if (stored == null
        || !stored.outcome().isSuccess()
        || !stored.statement().sql().equals(write.sql())) {
      // A write without a stored result fails, for its key or for a reason of its own.
      return actual.isSuccess()
          ? Difference.find("retry", write, KEY_MISUSE, actual)
          : Optional.empty();
    }
    return Difference.find(
        "retry",
        write,
        stored.outcome().columns().isEmpty() ? stored.outcome() : KEY_MISUSE,
        actual);
  }

  /** Skips a statement that shrinking has separated from its transaction. */
  private Optional<Difference> controlTransaction(Statement statement) {
    String sql = statement.sql();
    if (sql.startsWith("BEGIN") != (block == null)) {
      return Optional.empty();
    }
    if (block == null) {
      executeRequired(wharf, sql);
      block =
          new Block(
              new ModelTransaction(postgres, sql.matches(".*(REPEATABLE READ|SERIALIZABLE)")));
    } else if (sql.equals("COMMIT") || sql.equals("ROLLBACK")) {
      Block ended = block;
      block = null;
      return endTransaction(statement, ended);
    } else if (!executeOnWharf(statement).isSuccess()) {
      block.hasFailed = true;
    } else if (sql.startsWith("SAVEPOINT")) {
      block.model.createSavepoint();
    } else if (sql.startsWith("ROLLBACK TO")) {
      block.model.rollBackToSavepoint();
      block.hasFailed = false;
    } else {
      block.key = Optional.of(sql);
      block.storedWrites =
          run.writesByKey.containsKey(sql) ? new ArrayDeque<>(run.writesByKey.get(sql)) : null;
    }
    return Optional.empty();
  }

  private Optional<Difference> endTransaction(Statement statement, Block ended) {
    // Committing a key without all of its writes would end the connection.
    boolean lacksWrites =
        ended.storedWrites == null
            ? ended.key.isPresent()
                && ended.writes.stream().noneMatch(write -> write.outcome().isSuccess())
            : !ended.storedWrites.isEmpty();
    if (statement.sql().equals("ROLLBACK") || ended.hasFailed || lacksWrites) {
      executeRequired(wharf, lacksWrites ? "ROLLBACK" : statement.sql());
      ended.model.rollBack();
      return Optional.empty();
    }
    Outcome actual = executeOnWharf(statement);
    run.countStatement(statement, actual.isSuccess() ? "succeeded" : "refused");
    if (actual.isSuccess()) {
      // A key whose writes were all rolled back to a savepoint stays unused.
      if (ended.model.hasWrite()) {
        ended.key.ifPresent(key -> run.writesByKey.putIfAbsent(key, ended.writes));
      }
      return ended.model.commit();
    }
    ended.model.rollBack();
    // Of two transactions that add one unique key, the later commit fails.
    return isAllowedRefusal(statement, actual, ended)
            || (ended.hasConcurrentWrite && actual.sqlState().equals("23505"))
        ? Optional.empty()
        : Difference.find("model", statement, ModelTransaction.NO_RESULT, actual);
  }

  private static boolean isAllowedRefusal(Statement statement, Outcome actual, Block current) {
    return statement.refusals().contains(actual.sqlState())
        || actual.isDocumentedRefusal()
        || (current.hasConcurrentWrite && actual.sqlState().equals(SERIALIZATION_FAILURE));
  }

  private Outcome executeOnWharf(Statement statement) {
    return Outcome.execute(wharf, statement.sql(), statement.usesParameters());
  }

  private static Outcome createError(String sqlState) {
    return new Outcome(sqlState, "", List.of(), List.of(), -1);
  }
}
