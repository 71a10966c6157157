package io.wharf.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.client.StatementResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.Batches;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A position in the result of a running query, which only moves forward. Between fetches the query
 * is suspended. Confined to the session's thread.
 */
public final class Cursor {
  private static final Batch NO_ROWS = new Batch(0);

  private final SessionCommand.DeclareCursor declaration;
  private final StatementResult result;
  private Batch batch = NO_ROWS;
  private int nextRowIndex;
  private long consumedRowCount;
  private State state = State.RUNNING;

  private enum State {
    RUNNING,
    EXHAUSTED,
    CLOSED
  }

  Cursor(SessionCommand.DeclareCursor declaration, StatementResult result) {
    this.declaration = declaration;
    this.result = result;
    result.suspend();
  }

  public SessionCommand.DeclareCursor getDeclaration() {
    return declaration;
  }

  public List<ResultColumn> getColumns() {
    return requireNonNull(result.getColumns());
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  /** Starts a FETCH or a MOVE. Closing its result runs {@code closeAction}. */
  public StatementResult startFetch(SessionCommand.Fetch fetch, Runnable closeAction) {
    requireOpen();
    boolean isAbsolute = fetch.direction() == SessionCommand.FetchDirection.ABSOLUTE;
    long distance = isAbsolute ? fetch.count() - consumedRowCount : fetch.count();
    boolean repeatsRow = distance == 0 && consumedRowCount > 0 && (isRunning() || isAbsolute);
    if (distance < 0 || (repeatsRow && (fetch.returnsRows() || !isRunning()))) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cursor \"%s\" can only scan forward",
          declaration.name());
    }
    long rowLimit =
        fetch.direction() == SessionCommand.FetchDirection.FORWARD
            ? distance
            : Math.min(distance, 1);
    FetchResult rows =
        new FetchResult(fetch.returnsRows(), distance - rowLimit, rowLimit, closeAction);
    rows.rowCount = repeatsRow ? 1 : 0;
    rows.resume();
    return rows;
  }

  void close() {
    stopQuery(State.CLOSED);
  }

  private void stopQuery(State newState) {
    state = newState;
    batch = NO_ROWS;
    nextRowIndex = 0;
    result.close();
  }

  /** Returns between 1 and {@code rowLimit} rows, or null at the end. */
  private @Nullable Batch readRows(long rowLimit) {
    requireOpen();
    while (isRunning() && !hasVisibleRow()) {
      if (nextRowIndex < batch.rowCount()) {
        nextRowIndex++;
      } else {
        loadNextBatch();
      }
    }
    if (!isRunning()) {
      return null;
    }
    int startIndex = nextRowIndex;
    do {
      nextRowIndex++;
    } while (nextRowIndex - startIndex < rowLimit && hasVisibleRow());
    consumedRowCount += nextRowIndex - startIndex;
    return Batches.slice(batch, startIndex, nextRowIndex);
  }

  /** Returns whether the batch has a next row that is not erased. */
  private boolean hasVisibleRow() {
    return nextRowIndex < batch.rowCount() && !result.isErased(batch, nextRowIndex);
  }

  private void loadNextBatch() {
    Batch next;
    try {
      next = result.nextBatch();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    if (next == null) {
      stopQuery(State.EXHAUSTED);
    } else {
      batch = next;
      nextRowIndex = 0;
    }
  }

  private void requireOpen() {
    if (state == State.CLOSED) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cursor \"%s\" has failed or was closed",
          declaration.name());
    }
  }

  /** Skips {@code skipCount} rows, and then counts or returns up to {@code rowLimit}. */
  private final class FetchResult implements StatementResult {
    private final boolean returnsRows;
    private final long rowLimit;
    private final Runnable closeAction;
    private long skipCount;
    private long rowCount;
    private boolean isResumed;

    FetchResult(boolean returnsRows, long skipCount, long rowLimit, Runnable closeAction) {
      this.returnsRows = returnsRows;
      this.skipCount = skipCount;
      this.rowLimit = rowLimit;
      this.closeAction = closeAction;
    }

    @Override
    public @Nullable List<ResultColumn> getColumns() {
      return returnsRows ? result.getColumns() : null;
    }

    @Override
    public @Nullable Batch nextBatch() {
      while (rowCount < rowLimit) {
        Batch rows = readRows(skipCount > 0 ? skipCount : rowLimit - rowCount);
        if (rows == null) {
          break;
        }
        if (skipCount > 0) {
          skipCount -= rows.rowCount();
        } else {
          rowCount += rows.rowCount();
          if (returnsRows) {
            return rows;
          }
        }
      }
      return null;
    }

    @Override
    public void resume() {
      try {
        if (isRunning()) {
          result.resume();
        }
      } catch (RuntimeException e) {
        Cursor.this.close();
        throw e;
      }
      isResumed = rowCount > 0;
    }

    /** A portal with a row limit can hold a batch of this fetch across an ERASE. */
    @Override
    public boolean isErased(Batch rows, int row) {
      return isResumed && result.isErased(rows, row);
    }

    @Override
    public void suspend() {
      if (isRunning()) {
        result.suspend();
      }
    }

    /** The cursor has moved past those rows, so a later fetch would omit them. */
    @Override
    public void reportLostRows() {
      Cursor.this.close();
    }

    @Override
    public String getCommandTag() {
      return (returnsRows ? "FETCH " : "MOVE ") + rowCount;
    }

    @Override
    public void close() {
      try {
        suspend();
      } finally {
        closeAction.run();
      }
    }
  }
}
