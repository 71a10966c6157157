package io.wharf.coordinator.statement;

import io.wharf.coordinator.transaction.KeyedTransaction;
import io.wharf.coordinator.transaction.WriteIntent;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.table.Snapshot;
import io.wharf.table.model.StoredWrites.Effect;
import io.wharf.table.model.StoredWrites.Result;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A writing statement of a keyed transaction. A first run records its result. A retry returns that
 * result without binding the statement, whose names the first run may have changed.
 *
 * @param write the syntax tree inside EXPLAIN ANALYZE and EXECUTE
 */
record KeyedStatement(
    SessionContext session,
    KeyedTransaction transaction,
    Statement write,
    boolean isExplained,
    String digest) {
  /** Returns null unless {@code source} writes, and its transaction has a key. */
  static @Nullable KeyedStatement tryCreate(
      SessionContext session, SourceStatement source, List<Expression.Constant> parameters) {
    KeyedTransaction transaction = session.transactions().findKeyedTransaction();
    if (transaction == null) {
      return null;
    }
    Statement write = WriteIntents.findWrite(source.statement(), session.objects());
    return write == null
        ? null
        : new KeyedStatement(
            session,
            transaction,
            write,
            source.statement() instanceof Command.Explain,
            WriteDigests.computeStatementDigest(session, source, parameters));
  }

  /**
   * Returns the first run's result, or null if the statement must run. The transaction must have
   * begun the statement.
   */
  @Nullable Results tryReplay(Supplier<StatementBinder.Bound> binding) {
    Snapshot base = session.transactions().getTransaction().getBase();
    Result stored = transaction.beginWrite(digest, base);
    if (stored == null) {
      return null;
    }
    return switch (stored.effect()) {
      case PERMANENT -> skipWrite(stored);
      case TEMPORARY -> null;
      case MIXED ->
          throw transaction
              .getFirstRun()
              .createRetryError(
                  "a statement that changes both temporary and permanent relations cannot run in part");
      case NONE -> hasTemporaryTargetNow(binding, base) ? null : skipWrite(stored);
      case FAILED ->
          throw WharfException.format(
              SqlState.valueOf(stored.text()),
              "this statement failed with the same SQLSTATE in the run that committed idempotency key \"%s\"",
              transaction.getFirstRun().key().getUnqualifiedName());
    };
  }

  /**
   * DDL that had nothing to do may find a temporary table of this session. Throws 55000 if it finds
   * a permanent table that the first run did not change.
   */
  private boolean hasTemporaryTargetNow(Supplier<StatementBinder.Bound> binding, Snapshot base) {
    WriteIntent intent;
    try {
      intent = WriteIntents.describeWrite(binding.get().statement());
    } catch (WharfException e) {
      throwIfCanceled(e);
      return false;
    }
    if (intent != null
        && intent.targetIds().stream()
            .anyMatch(id -> base.findTable(id) != null && !transaction.hasFirstRunChanged(id))) {
      throw transaction.getFirstRun().createReuseError();
    }
    return intent != null && intent.effect() == Effect.TEMPORARY;
  }

  private Results skipWrite(Result stored) {
    if (hasReturningClause() && !isExplained) {
      throw transaction.getFirstRun().createRetryError("the rows of RETURNING are not stored");
    }
    if (write instanceof Command.CopyFrom copy && copy.location() == null) {
      CopyModification.skipClientRows(session, copy.options(), stored.copyColumnCount());
    }
    session.transactions().recordWriteEffect(stored.effect());
    completeWrite(stored, Set.of());
    if (!isExplained) {
      return Results.ofTag(stored.text());
    }
    String line = "Not executed: the idempotency key is already committed, with " + stored.text();
    return Results.ofRows(
        new BoundStatement.Explain(new BoundStatement.NoOperation(stored.text()), true)
            .resultColumns(),
        List.of(List.of(Value.of(line))),
        "EXPLAIN");
  }

  /** Begins a write of a first run that is not passed to {@link #tryReplay}. */
  void beginFirstRun() {
    var _ = transaction.beginWrite(digest, session.transactions().getTransaction().getBase());
  }

  /** Records the statement after it has run. */
  void recordResult(StatementBinder.Bound bound, WriteIntent intent, Results results) {
    WriteResult result = results.getWrite();
    completeWrite(
        new Result(
            intent.getStoredEffect(),
            result != null ? result.commandTag() : results.getCommandTag(),
            bound.scope().catalog().getLookups().listSettingNames(),
            bound.statement() instanceof BoundStatement.CopyFrom copy && copy.location() == null
                ? copy.fields().size()
                : 0),
        intent.targetIds());
  }

  void recordFailure(RuntimeException failure) {
    transaction.recordFailure(digest, WharfException.from(failure).getSqlState());
  }

  /**
   * Handles a {@code failure} to bind the statement for a Parse message. Returns if this is a retry
   * whose description needs no binding, and otherwise throws.
   */
  void handleDescriptionFailure(
      WharfException failure, SourceStatement source, List<Type> declaredTypes) {
    if (!transaction.isRetry()) {
      recordFailure(failure);
      throw failure;
    }
    throwIfCanceled(failure);
    if (transaction.getFirstRun().key().aborted()) {
      throw transaction.getFirstRun().createReuseError();
    }
    if (isExplained
        || hasReturningClause()
        || declaredTypes.size() < source.countParameters()
        || declaredTypes.stream().anyMatch(type -> type.kind() == TypeKind.UNKNOWN)) {
      throw transaction
          .getFirstRun()
          .createRetryError(
              "the types of this statement cannot be determined now (%s)"
                  .formatted(failure.getMessage()));
    }
  }

  private void completeWrite(Result result, Set<Long> targetIds) {
    transaction.completeWrite(
        digest,
        WriteDigests.computeSettingsDigest(session.getSettings(), result.settingNames()),
        result,
        targetIds);
  }

  private boolean hasReturningClause() {
    Statement main = write instanceof Command.ModifyingWith with ? with.main() : write;
    return main instanceof Query
        || (main instanceof DataChange change && !change.returning().isEmpty());
  }

  private static void throwIfCanceled(WharfException failure) {
    if (failure.getSqlState() == SqlState.QUERY_CANCELED) {
      throw failure;
    }
  }
}
