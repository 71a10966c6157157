package io.wharf.server.protocol;

import io.wharf.coordinator.client.StatementResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.text.TextBuffer;
import io.wharf.vector.Batch;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A position in a statement's result, which successive Execute messages advance. */
final class PortalCursor implements AutoCloseable {
  private static final Batch NO_ROWS = new Batch(0);

  private final StatementResult result;
  private final Formats formats;
  private Batch batch = NO_ROWS;
  private int nextRow;
  private boolean hasFailed;

  PortalCursor(StatementResult result, Formats formats) {
    this.result = result;
    this.formats = formats;
  }

  /**
   * Sends up to {@code rowLimit} rows. Returns the command tag, or null if the limit was reached.
   * After a failure, later calls throw 55000, because they would omit the rows that were lost.
   */
  @Nullable String sendRows(long rowLimit, RowCodec codec, MessageWriter writer) {
    if (hasFailed) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again after an error");
    }
    try {
      return writeRows(rowLimit, codec, writer);
    } catch (RuntimeException | Error e) {
      hasFailed = true;
      result.reportLostRows();
      throw e;
    }
  }

  private @Nullable String writeRows(long rowLimit, RowCodec codec, MessageWriter writer) {
    List<ResultColumn> columns = Objects.requireNonNullElse(result.getColumns(), List.of());
    Consumer<TextBuffer> rowWriter =
        body -> codec.encodeRow(columns, formats, batch, nextRow++, body);
    for (long sentCount = 0; sentCount < rowLimit; sentCount++) {
      while (nextRow == batch.rowCount() || result.isErased(batch, nextRow)) {
        if (nextRow < batch.rowCount()) {
          nextRow++;
          continue;
        }
        Batch nextBatch = result.nextBatch();
        if (nextBatch == null) {
          String tag = result.getCommandTag();
          // As in PostgreSQL, the tag counts only the rows of this call.
          return result.getColumns() != null && tag.startsWith("SELECT ")
              ? "SELECT " + sentCount
              : tag;
        }
        batch = nextBatch;
        nextRow = 0;
      }
      writer.write('D', rowWriter);
    }
    result.suspend();
    return null;
  }

  void suspend() {
    result.suspend();
  }

  void resumeFirstRequest() {
    result.resumeFirstRequest();
  }

  void resume() {
    result.resume();
  }

  @Override
  public void close() {
    result.close();
  }
}
