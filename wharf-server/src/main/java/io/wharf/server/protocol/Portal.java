package io.wharf.server.protocol;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.ClientSession.Prepared;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression.Constant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameters. It runs at most once, from its first Execute message or {@link
 * #startQuery}.
 */
final class Portal implements AutoCloseable {
  private final ParsedStatement statement;
  private final List<Constant> parameters;
  private final Formats resultFormats;
  private final int parameterTextLength;
  private final MemoryCharge charge;
  private final long ordinal;
  private @Nullable WharfException startFailure; // Null unless startQuery has failed.
  private boolean started;
  private boolean completed;
  private boolean isFirstRequest = true; // False after a Sync, a Query or any Execute.
  private @Nullable PortalCursor cursor; // Null unless rows may remain.

  /** {@code parameterTextLength} is the estimate of {@link ParameterSizes}. */
  Portal(
      ParsedStatement statement,
      List<Constant> parameters,
      Formats resultFormats,
      int parameterTextLength,
      MemoryCharge charge,
      long ordinal) {
    this.ordinal = ordinal;
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.parameterTextLength = parameterTextLength;
    this.charge = charge;
  }

  /** Returns the {@link PlanMemory} that the next Execute needs. Only the first one plans. */
  int getPlannedTextLength(ClientSession session) {
    return started ? 0 : statement.getTextLength(session) + parameterTextLength;
  }

  /** Called when the session forgets the portal, which holds its parameters until then. */
  void releaseMemory() {
    charge.release();
  }

  ParsedStatement getStatement() {
    return statement;
  }

  List<Constant> getParameters() {
    return parameters;
  }

  boolean isStarted() {
    return started;
  }

  /** Ends an Execute whose statement has run as part of a batch. */
  void completeExecution() {
    started = true;
    completed = true;
  }

  Formats getResultFormats() {
    return resultFormats;
  }

  /** Returns how many portals the session had created before this one. */
  long getOrdinal() {
    return ordinal;
  }

  boolean isUnstartedQuery() {
    return !started && statement.isQuery();
  }

  /** Fixes the snapshot of a query. The first Execute reports a failure. */
  void startQuery(ClientSession session) {
    try {
      PortalCursor startedCursor = startStatement(session);
      startedCursor.suspend();
      cursor = startedCursor;
    } catch (WharfException e) {
      startFailure = e;
    }
  }

  /** Makes each later Execute a fetch from an open cursor. */
  void endFirstRequest() {
    isFirstRequest = false;
  }

  private PortalCursor startStatement(ClientSession session) {
    started = true;
    Prepared prepared = requireNonNull(statement.loadPrepared());
    return new PortalCursor(session.execute(prepared, parameters), resultFormats);
  }

  /**
   * Sends up to {@code rowLimit} rows. Returns the command tag for the caller to send, or null
   * after sending another message that ends an Execute.
   */
  @Nullable String execute(
      ClientSession session, long rowLimit, RowCodec codec, MessageWriter writer) {
    if (statement.isEmpty()) {
      writer.write('I');
      return null;
    }
    if (!started) {
      cursor = startStatement(session);
    } else if (session.getTransactionStatus() == ClientSession.TransactionStatus.FAILED) {
      throw new WharfException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    } else if (startFailure != null) {
      throw startFailure;
    } else if (cursor != null && isFirstRequest && rowLimit == Long.MAX_VALUE) {
      // Some drivers send Flush after each message of an ordinary query.
      cursor.resumeFirstRequest();
    } else if (cursor != null) {
      cursor.resume();
    }
    endFirstRequest();
    boolean returnsRows = statement.getResultColumns() != null;
    if (cursor == null && !(completed && returnsRows)) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
    }
    String commandTag =
        cursor == null
            ? "SELECT 0"
            : cursor.sendRows(returnsRows ? rowLimit : Long.MAX_VALUE, codec, writer);
    if (commandTag == null) {
      writer.write('s');
      return null;
    }
    completed = true;
    close();
    return commandTag;
  }

  @Override
  public void close() {
    PortalCursor openCursor = cursor;
    cursor = null;
    if (openCursor != null) {
      openCursor.close();
    }
  }
}
