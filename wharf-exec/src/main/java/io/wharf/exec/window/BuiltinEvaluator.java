package io.wharf.exec.window;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Evaluates the ranking and navigation functions on a chunk. */
final class BuiltinEvaluator {
  private final WindowChunk chunk;
  private final WindowChunk.Runs partitions;

  private final List<ColumnVector> arguments;
  private final ColumnBuilder output;

  private BuiltinEvaluator(WindowChunk chunk, WindowCall.Builtin call) {
    this.chunk = chunk;
    partitions = chunk.partitions;

    arguments = call.arguments().stream().map(chunk::getColumn).toList();
    output = new ColumnBuilder(call.output().type());
  }

  static ColumnVector evaluate(WindowChunk chunk, WindowCall.Builtin call) {
    BuiltinEvaluator evaluator = new BuiltinEvaluator(chunk, call);
    if (call.arguments().size() == 1
        && (call.function() == WindowFunction.LAG || call.function() == WindowFunction.LEAD)) {
      return evaluator.gatherAdjacentRows(call.function() == WindowFunction.LAG);
    }
    IntStream.range(0, chunk.rows.rowCount()).forEach(evaluator.createAppender(call));
    return evaluator.output.getView();
  }

  private ColumnVector gatherAdjacentRows(boolean isLag) {
    int rowCount = chunk.rows.rowCount();
    int[] rows =
        isLag ? Buffers.createRange(-1, rowCount - 1) : Buffers.createRange(1, rowCount + 1);
    rows[isLag ? 0 : rowCount - 1] = 0;
    ColumnVector values = new Gatherer().gather(arguments.getFirst(), rows, 0, rowCount);
    boolean[] nulls = Objects.requireNonNullElseGet(values.nulls(), () -> new boolean[rowCount]);
    int[] starts = partitions.starts();
    for (int run = 0; run <= partitions.runOfRow()[rowCount - 1]; run++) {
      nulls[isLag ? starts[run] : starts[run + 1] - 1] = true;
    }
    return Batches.replaceNulls(values, nulls);
  }

  /** Returns the action that appends the result of one row. */
  private IntConsumer createAppender(WindowCall.Builtin call) {
    return switch (call.function()) {
      case ROW_NUMBER -> row -> output.appendLong(chunk.countRowsBefore(row, row) + 1);
      case RANK -> row -> output.appendLong(chunk.countRowsBeforePeers(row) + 1);
      case DENSE_RANK -> row -> output.appendLong(chunk.countPeerGroupsBefore(row) + 1);
      case PERCENT_RANK ->
          row ->
              output.appendDouble(
                  (double) chunk.countRowsBeforePeers(row)
                      / Math.max(1, chunk.countPartitionRows(row) - 1));
      case CUME_DIST ->
          row ->
              output.appendDouble(
                  (double) chunk.countRowsThroughPeers(row) / chunk.countPartitionRows(row));
      case NTILE -> {
        WindowChunk.Exterior exterior = chunk.getExterior();
        // Only the partition's first row gives the argument.
        ColumnVector tileCounts =
            (exterior == null ? chunk.rows : exterior.firstRows())
                .getColumn(chunk.columns.indexOf(call.arguments().getFirst()));
        yield row -> appendTile(row, tileCounts);
      }
      case LAG, LEAD, LAG_IGNORE_NULLS, LEAD_IGNORE_NULLS -> {
        IntToLongFunction neighbors = findNeighbors(chunk, call);
        yield row -> appendNeighbor(row, neighbors.applyAsLong(row));
      }
      case FIRST_VALUE,
          LAST_VALUE,
          NTH_VALUE,
          FIRST_VALUE_IGNORE_NULLS,
          LAST_VALUE_IGNORE_NULLS,
          NTH_VALUE_IGNORE_NULLS -> {
        CountedRows counted = CountedRows.of(chunk, call);
        WindowChunk.Frames frames = chunk.getFrames(call.frame());
        yield row -> appendFrameValue(call.function(), row, frames, counted);
      }
    };
  }

  /** Maps a row to the one that lag or lead reads, which may be outside the chunk. */
  static IntToLongFunction findNeighbors(WindowChunk chunk, WindowCall.Builtin call) {
    long direction =
        call.function() == WindowFunction.LAG || call.function() == WindowFunction.LAG_IGNORE_NULLS
            ? -1
            : 1;
    CountedRows counted = CountedRows.of(chunk, call);
    if (call.arguments().size() == 1) {
      return row -> counted.findAtDistance(row, direction);
    }
    LongColumn offsets = (LongColumn) chunk.getColumn(call.arguments().get(1));
    return row ->
        offsets.isNull(row)
            ? row
            : counted.findAtDistance(
                row,
                direction
                    * Math.clamp(offsets.values()[row], Integer.MIN_VALUE, Integer.MAX_VALUE));
  }

  private void appendTile(int row, ColumnVector tileCounts) {
    int firstRow = partitions.getStart(row);
    if (tileCounts.isNull(firstRow)) {
      output.appendNull();
      return;
    }
    long tileCount =
        readPositive(tileCounts, firstRow, "ntile", SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION);
    long smallSize = chunk.countPartitionRows(row) / tileCount;
    long largeCount = chunk.countPartitionRows(row) % tileCount;
    long index = chunk.countRowsBefore(row, row);
    output.appendLong(
        1
            + (index < largeCount * (smallSize + 1)
                ? index / (smallSize + 1)
                : (index - largeCount) / smallSize));
  }

  private void appendNeighbor(int row, long neighbor) {
    if (arguments.size() > 1 && arguments.get(1).isNull(row)) {
      output.appendNull();
    } else if (neighbor >= partitions.getStart(row) && neighbor < partitions.getEnd(row)) {
      output.appendRow(arguments.getFirst(), (int) neighbor);
    } else if (arguments.size() > 2) {
      output.appendRow(arguments.get(2), row);
    } else {
      output.appendNull();
    }
  }

  private void appendFrameValue(
      WindowFunction function, int row, WindowChunk.Frames frames, CountedRows counted) {
    long position = 1;
    if (function == WindowFunction.LAST_VALUE
        || function == WindowFunction.LAST_VALUE_IGNORE_NULLS) {
      position = 0;
      for (int range = 0; range < frames.getRangeCount(); range++) {
        position +=
            counted.countBefore(frames.getEnd(row, range))
                - counted.countBefore(frames.getStart(row, range));
      }
    }
    if (function == WindowFunction.NTH_VALUE || function == WindowFunction.NTH_VALUE_IGNORE_NULLS) {
      position =
          arguments.get(1).isNull(row)
              ? 0
              : readPositive(
                  arguments.get(1),
                  row,
                  "nth_value",
                  SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION);
    }
    for (int range = 0; range < frames.getRangeCount() && position >= 1; range++) {
      int start = counted.countBefore(frames.getStart(row, range));
      int length = counted.countBefore(frames.getEnd(row, range)) - start;
      if (position <= length) {
        output.appendRow(arguments.getFirst(), counted.getRow(start + (int) position - 1));
        return;
      }
      position -= length;
    }
    output.appendNull();
  }

  private static long readPositive(
      ColumnVector column, int row, String functionName, SqlState sqlState) {
    long value = ((LongColumn) column).values()[row];
    if (value <= 0) {
      throw WharfException.format(
          sqlState, "argument of %s must be greater than zero, but is %d", functionName, value);
    }
    return value;
  }
}
