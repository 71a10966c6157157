package io.wharf.server.protocol;

import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.ClientSession.Prepared;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression.Constant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters. It runs at most once, from its first Execute message. */
final class Portal implements AutoCloseable {
  private final ParsedStatement statement;
  private final List<Constant> parameters;
  private final Formats resultFormats;
  private boolean started;
  private boolean completed;
  private @Nullable PortalCursor cursor; // Null unless rows may remain.

  Portal(ParsedStatement statement, List<Constant> parameters, Formats resultFormats) {
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }

  ParsedStatement getStatement() {
    return statement;
  }

  Formats getResultFormats() {
    return resultFormats;
  }

  /** Sends up to {@code rowLimit} rows, then the message that ends an Execute. */
  void execute(ClientSession session, long rowLimit, RowCodec codec, MessageWriter writer) {
    Prepared prepared = statement.prepared();
    if (prepared == null) {
      writer.write('I');
      return;
    }
    if (!started) {
      started = true;
      cursor = new PortalCursor(session.execute(prepared, parameters), resultFormats);
    } else if (session.getTransactionStatus() == ClientSession.TransactionStatus.FAILED) {
      throw new WharfException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    } else if (cursor != null) {
      cursor.resume();
    }
    boolean returnsRows = prepared.resultColumns() != null;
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
      return;
    }
    completed = true;
    close();
    writer.write('C', body -> MessageWriter.appendString(body, commandTag));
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
