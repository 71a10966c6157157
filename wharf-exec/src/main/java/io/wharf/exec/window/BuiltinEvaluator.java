package io.wharf.exec.window;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Evaluates the ranking and navigation functions on a chunk. */
final class BuiltinEvaluator {
  private final WindowChunk chunk;
  private final WindowChunk.Runs partitions;
  private final WindowChunk.Runs peers;
  private final List<ColumnVector> arguments;
  private final ColumnBuilder output;

  private BuiltinEvaluator(WindowChunk chunk, WindowCall.Builtin call) {
    this.chunk = chunk;
    partitions = chunk.partitions;
    peers = chunk.peers;
    arguments = call.arguments().stream().map(chunk::getColumn).toList();
    output = new ColumnBuilder(call.output().type());
  }

  static ColumnVector evaluate(WindowChunk chunk, WindowCall.Builtin call) {
    BuiltinEvaluator evaluator = new BuiltinEvaluator(chunk, call);
    IntStream.range(0, chunk.rows.rowCount()).forEach(evaluator.createAppender(call));
    return evaluator.output.getView();
  }

  /** Returns the action that appends the result of one row. */
  private IntConsumer createAppender(WindowCall.Builtin call) {
    int[] peerOfRow = peers.runOfRow();
    return switch (call.function()) {
      case ROW_NUMBER -> row -> output.appendLong(row - partitions.getStart(row) + 1);
      case RANK -> row -> output.appendLong(countPrecedingRows(row) + 1);
      case DENSE_RANK ->
          row -> output.appendLong(peerOfRow[row] - peerOfRow[partitions.getStart(row)] + 1);
      case PERCENT_RANK ->
          row ->
              output.appendDouble(
                  (double) countPrecedingRows(row) / Math.max(1, countPartitionRows(row) - 1));
      case CUME_DIST ->
          row ->
              output.appendDouble(
                  (double) (peers.getEnd(row) - partitions.getStart(row))
                      / countPartitionRows(row));
      case NTILE -> this::appendTile;
      case LAG -> row -> appendNeighbor(row, -1);
      case LEAD -> row -> appendNeighbor(row, 1);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> {
        WindowChunk.Frames frames = chunk.computeFrames(call.frame());
        yield row -> appendFrameValue(call.function(), row, frames);
      }
    };
  }

  private int countPrecedingRows(int row) {
    return peers.getStart(row) - partitions.getStart(row);
  }

  private int countPartitionRows(int row) {
    return partitions.getEnd(row) - partitions.getStart(row);
  }

  private void appendTile(int row) {
    int firstRow = partitions.getStart(row);
    if (arguments.getFirst().isNull(firstRow)) {
      output.appendNull();
      return;
    }
    long tileCount =
        readPositive(0, firstRow, "ntile", SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION);
    long smallSize = countPartitionRows(row) / tileCount;
    long largeCount = countPartitionRows(row) % tileCount;
    int index = row - firstRow;
    output.appendLong(
        1
            + (index < largeCount * (smallSize + 1)
                ? index / (smallSize + 1)
                : (index - largeCount) / smallSize));
  }

  private void appendNeighbor(int row, int direction) {
    long offset = 1;
    if (arguments.size() > 1) {
      if (arguments.get(1).isNull(row)) {
        output.appendNull();
        return;
      }
      offset = Math.clamp(readLong(1, row), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
    long neighbor = row + direction * offset;
    if (neighbor >= partitions.getStart(row) && neighbor < partitions.getEnd(row)) {
      output.appendRow(arguments.getFirst(), (int) neighbor);
    } else if (arguments.size() > 2) {
      output.appendRow(arguments.get(2), row);
    } else {
      output.appendNull();
    }
  }

  private void appendFrameValue(WindowFunction function, int row, WindowChunk.Frames frames) {
    long position = 1;
    if (function == WindowFunction.LAST_VALUE) {
      position = 0;
      for (int range = 0; range < frames.getRangeCount(); range++) {
        position += frames.getEnd(row, range) - frames.getStart(row, range);
      }
    }
    if (function == WindowFunction.NTH_VALUE) {
      position =
          arguments.get(1).isNull(row)
              ? 0
              : readPositive(1, row, "nth_value", SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION);
    }
    for (int range = 0; range < frames.getRangeCount() && position >= 1; range++) {
      int start = frames.getStart(row, range);
      int length = frames.getEnd(row, range) - start;
      if (position <= length) {
        output.appendRow(arguments.getFirst(), start + (int) position - 1);
        return;
      }
      position -= length;
    }
    output.appendNull();
  }

  private long readPositive(int argumentIndex, int row, String functionName, SqlState sqlState) {
    long value = readLong(argumentIndex, row);
    if (value <= 0) {
      throw WharfException.format(
          sqlState, "argument of %s must be greater than zero, but is %d", functionName, value);
    }
    return value;
  }

  private long readLong(int argumentIndex, int row) {
    return ((LongColumn) arguments.get(argumentIndex)).values()[row];
  }
}
