package io.wharf.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about the session or its transaction. It needs no catalog. */
public sealed interface SessionCommand extends Statement {
  /** The isolation levels of SQL. */
  enum IsolationLevel {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }

  /** Transaction characteristics. A null component was not specified. */
  record TransactionModes(@Nullable IsolationLevel isolationLevel, @Nullable Boolean readOnly) {}

  /** BEGIN, or START TRANSACTION, as {@code commandTag} says. */
  record Begin(TransactionModes modes, String commandTag) implements SessionCommand {}

  /** COMMIT or END. */
  record Commit() implements SessionCommand {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements SessionCommand {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements SessionCommand {}

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String name) implements SessionCommand {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String name) implements SessionCommand {}

  /** SET SESSION CHARACTERISTICS if {@code sessionDefault}, else SET TRANSACTION. */
  record SetTransaction(TransactionModes modes, boolean sessionDefault) implements SessionCommand {}

  /**
   * SET. TIME ZONE, NAMES and SCHEMA are timezone, client_encoding and search_path.
   *
   * @param name in lower case
   * @param values the unquoted elements of the comma-separated list; empty for DEFAULT
   */
  record SetVariable(String name, List<String> values, boolean local) implements SessionCommand {}

  /**
   * RESET.
   *
   * @param name in lower case; null for ALL
   */
  record ResetVariable(@Nullable String name) implements SessionCommand {}

  /**
   * SHOW. TRANSACTION ISOLATION LEVEL is transaction_isolation.
   *
   * @param name in lower case; null for ALL
   */
  record ShowVariable(@Nullable String name) implements SessionCommand {}

  /** RESOLVE IDEMPOTENCY KEY. */
  record ResolveIdempotencyKey(String key) implements SessionCommand {}

  /** DECLARE CURSOR, which outlives its transaction if {@code withHold}. */
  record DeclareCursor(String name, boolean withHold, Query query) implements SessionCommand {}

  /** How the count of a FETCH is read: as a number of rows, or as the position of one row. */
  enum FetchDirection {
    FORWARD,
    ABSOLUTE,
    RELATIVE
  }

  /**
   * FETCH if {@code returnsRows}, else MOVE.
   *
   * @param count negative for BACKWARD, and of magnitude {@link Long#MAX_VALUE} for ALL
   */
  record Fetch(String cursorName, FetchDirection direction, long count, boolean returnsRows)
      implements SessionCommand {}

  /**
   * CLOSE.
   *
   * @param name null for ALL
   */
  record Close(@Nullable String name) implements SessionCommand {}

  /** UNLISTEN, DISCARD PLANS or DISCARD SEQUENCES, which reset state that no session has. */
  record NoOperation(String commandTag) implements SessionCommand {}

  /** DISCARD TEMPORARY. */
  record DiscardTemporary() implements SessionCommand {}

  /** DISCARD ALL. */
  record DiscardAll() implements SessionCommand {}

  /**
   * DEALLOCATE.
   *
   * @param name null for ALL
   */
  record Deallocate(@Nullable String name) implements SessionCommand {}
}
