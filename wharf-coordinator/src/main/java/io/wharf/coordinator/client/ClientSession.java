package io.wharf.coordinator.client;

import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.sql.plan.Expression;
import io.wharf.text.DateOrder;
import io.wharf.type.Type;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a protocol needs from one client's session. Calls block, come from one thread at a time (but
 * {@link #cancel}), and fail with {@link WharfException}. After any error the protocol calls {@link
 * #abortStatement}.
 */
public interface ClientSession extends AutoCloseable {
  /** The state that ReadyForQuery reports. */
  enum TransactionStatus {
    IDLE,
    IN_TRANSACTION,
    FAILED
  }

  /**
   * A statement with resolved types.
   *
   * @param resultColumns null if the statement returns no rows
   * @param isQuery whether it only reads, so that it may start before the client asks for rows
   * @param conventions the settings in which its literals are read, or null for those of each
   *     execution
   */
  record Prepared(
      Statement statement,
      String text,
      List<Type> parameterTypes,
      @Nullable List<ResultColumn> resultColumns,
      boolean isQuery,
      @Nullable Conventions conventions) {}

  /**
   * Binds a statement. The types of parameters that are undeclared or {@link Type#UNKNOWN} are
   * inferred.
   */
  Prepared prepare(Statement statement, String text, List<Type> declaredTypes);

  /**
   * Executes a statement in the current transaction, and begins an implicit one if there is none.
   *
   * @param parameters one for each parameter. A numeric one has its value's own precision and
   *     scale.
   * @throws WharfException 0A000 if the result columns are no longer those of {@code prepared}
   */
  StatementResult execute(Prepared prepared, List<Expression.Constant> parameters);

  /**
   * Returns whether the protocol may collect the executions of a write for {@link #executeBatch}.
   */
  default boolean canBatchWrites() {
    return false;
  }

  /**
   * Runs a prefix of the {@code executions} of a write together, with the effects that {@link
   * #execute} would have for each. The caller executes the others one at a time.
   *
   * @return the command tag of each execution of the prefix
   */
  default List<String> executeBatch(Prepared prepared, List<List<Expression.Constant>> executions) {
    return List.of();
  }

  /**
   * Binds and executes a statement without parameters, on one snapshot.
   *
   * @param displayedText what monitoring shows, which may include the message's other statements
   */
  StatementResult execute(SourceStatement statement, String displayedText);

  /**
   * Commits the implicit transaction, if there is one. Called at Sync, and before the last
   * CommandComplete of a simple query. No completion of a write may be flushed to the client as
   * final before it returns.
   */
  void commitImplicitTransaction();

  /** Rolls back an implicit transaction, or marks an explicit one as failed. */
  void abortStatement();

  TransactionStatus getTransactionStatus();

  /** Returns null if DECLARE has created no open cursor with this name. */
  @Nullable List<ResultColumn> findCursorColumns(String name);

  /** Returns whether a cursor has unread rows, and so holds a snapshot and resources. */
  boolean hasRunningCursor();

  /**
   * Returns the settings that ParameterStatus reports. The same instance is returned until one
   * changes.
   */
  Map<String, String> getReportedSettings();

  ZoneId getTimeZone();

  DateOrder getDateOrder();

  /** Returns how long the client may be idle inside BEGIN, or zero for no limit. */
  Duration getIdleInTransactionTimeout();

  /**
   * Starts a wait that precedes a statement. The returned check throws 57014 after a cancel request
   * or the statement timeout.
   */
  Runnable beginWait();

  /** Throws if the running statement was canceled or has timed out. */
  default void throwIfCanceled() {}

  /**
   * Returns the length of the text that PREPARE stored under {@code name}, or 0 if there is none.
   */
  default int getPreparedTextLength(String name) {
    return 0;
  }

  /** Notes the Sync up to which messages were skipped after an error. */
  default void endSkippedMessages() {}

  String getUserName();

  int getProcessId();

  /** Returns what a cancel request must send with the process id. */
  int getCancelSecret();

  /** Cancels the running statement, if any. Called from any thread. */
  void cancel();

  @Override
  void close();
}
