package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.system.ValueRows;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds {@link StatementResult}s. */
public final class Results implements StatementResult {
  private final @Nullable List<ResultColumn> columns;
  private final Supplier<@Nullable Batch> batches;
  private final LongFunction<String> tagOfRowCount;
  private final List<Runnable> closeActions = new ArrayList<>();
  private final List<Runnable> resumeActions = new ArrayList<>();
  private final List<Runnable> suspendActions = new ArrayList<>();
  private Runnable fetchAction = () -> {};
  private Runnable missingFileCheck = () -> {};
  private Runnable erasureCheck = () -> {};
  private long rowCount;
  private long retainedBytes;

  /** Null unless the statement wrote. */
  private @Nullable WriteResult write;

  /** Null unless the rows are those of a query. */
  private @Nullable CursorErasures erasures;

  /** Null unless reading a batch has failed. */
  private @Nullable RuntimeException failure;

  private Results(
      @Nullable List<ResultColumn> columns,
      Supplier<@Nullable Batch> batches,
      LongFunction<String> tagOfRowCount) {
    this.columns = columns;
    this.batches = batches;
    this.tagOfRowCount = tagOfRowCount;
  }

  public static Results ofTag(String commandTag) {
    return new Results(null, () -> null, _ -> commandTag);
  }

  static Results ofWrite(WriteResult write) {
    return ofTag(write.commandTag()).withWrite(write);
  }

  public static Results ofRows(
      List<ResultColumn> columns, List<List<Value>> rows, String commandTag) {
    return ofBatches(
        columns,
        ValueRows.toBatches(columns.stream().map(ResultColumn::type).toList(), rows),
        commandTag);
  }

  static Results ofBatches(List<ResultColumn> columns, List<Batch> rows, String commandTag) {
    Iterator<Batch> batches = rows.iterator();
    return new Results(columns, () -> batches.hasNext() ? batches.next() : null, _ -> commandTag);
  }

  /** Returns the rows of {@code execution}, which the result closes. */
  public static Results ofExecution(
      List<ResultColumn> columns, Execution execution, LongFunction<String> tagOfRowCount) {
    return ofCursor(columns, execution, execution.openCursor(), tagOfRowCount);
  }

  /** Like {@link #ofExecution}, with a {@code cursor} of {@code execution}. */
  static Results ofCursor(
      List<ResultColumn> columns,
      Execution execution,
      ResultCursor cursor,
      LongFunction<String> tagOfRowCount) {
    Results results = new Results(columns, cursor::nextBatch, tagOfRowCount);
    results.retainedBytes = cursor.getMaxRetainedBytes();
    return results.onClose(execution::close);
  }

  public Results onClose(Runnable action) {
    closeActions.add(action);
    return this;
  }

  public Results onResume(Runnable action) {
    resumeActions.add(action);
    return this;
  }

  public Results onSuspend(Runnable action) {
    suspendActions.add(action);
    return this;
  }

  /** Runs {@code action}, which may block or throw, before each batch is read. */
  Results onFetch(Runnable action) {
    fetchAction = action;
    return this;
  }

  /** Runs {@code check}, which may throw another error, if reading a batch fails with 58P01. */
  Results onMissingFile(Runnable check) {
    missingFileCheck = check;
    return this;
  }

  Results withErasures(CursorErasures queryErasures) {
    erasures = queryErasures;
    return withErasureCheck(queryErasures::applyNewErasures).onClose(queryErasures::close);
  }

  /** Runs {@code check}, which may block or throw, before each fetch after a suspension. */
  Results withErasureCheck(Runnable check) {
    erasureCheck = check;
    return this;
  }

  Results withWrite(@Nullable WriteResult result) {
    write = result;
    return this;
  }

  /** Returns null unless the statement wrote. */
  @Nullable WriteResult getWrite() {
    return write;
  }

  /** Estimates the bytes of rows that the result buffers while the client does not read. */
  long getRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public void suspend() {
    runOrClose(() -> suspendActions.forEach(Runnable::run));
  }

  private void runOrClose(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      failure = e;
      close();
      throw e;
    }
  }

  @Override
  public void resumeFirstRequest() {
    if (failure != null) {
      throw failure;
    }
    resumeActions.forEach(Runnable::run);
  }

  @Override
  public void resume() {
    resumeFirstRequest();
    runOrClose(erasureCheck);
  }

  @Override
  public boolean isErased(Batch batch, int row) {
    return erasures != null && erasures.isErased(batch, row);
  }

  /** Passes the remaining rows to {@code consumer}, and returns the number of all rows. */
  public long drain(Consumer<Batch> consumer) {
    for (Batch batch = nextBatch(); batch != null; batch = nextBatch()) {
      consumer.accept(batch);
    }
    return rowCount;
  }

  @Override
  public @Nullable List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public @Nullable Batch nextBatch() {
    if (failure != null) {
      throw failure;
    }
    try {
      fetchAction.run();
      Batch batch = readBatch();
      rowCount += batch == null ? 0 : batch.rowCount();
      return batch;
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private @Nullable Batch readBatch() {
    try {
      return batches.get();
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.UNDEFINED_FILE) {
        missingFileCheck.run();
      }
      throw e;
    }
  }

  /** Returns null unless reading a batch has failed. */
  public @Nullable RuntimeException getFailure() {
    return failure;
  }

  @Override
  public String getCommandTag() {
    return tagOfRowCount.apply(rowCount);
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
    closeActions.clear();
  }
}
