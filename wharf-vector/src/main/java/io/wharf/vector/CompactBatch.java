package io.wharf.vector;

import io.wharf.memory.HeapGuard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of rows that an operator holds for later, from which any range can be read.
 * Narrow integers halve its memory traffic, and the collector's work with it.
 */
public final class CompactBatch {
  private final int rowCount;
  private final Column[] columns;

  private sealed interface Column {
    boolean @Nullable [] nulls();
  }

  /** {@code highs} is null for values of 64 bits. */
  private record Integers(
      CompactLongs lows, @Nullable CompactLongs highs, boolean @Nullable [] nulls)
      implements Column {}

  private record Doubles(double[] values, boolean @Nullable [] nulls) implements Column {}

  private record Strings(byte[] data, int[] offsets, boolean @Nullable [] nulls)
      implements Column {}

  /** Copies the rows of {@code batch} in the given {@code order}, which names each of them once. */
  public CompactBatch(Batch batch, int[] order) {
    rowCount = order.length;
    columns = new Column[batch.columns().length];
    Arrays.setAll(columns, i -> copyColumn(batch.getColumn(i), order));
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    long bytes = 0;
    for (Column column : columns) {
      bytes += column.nulls() == null ? 0 : rowCount;
      bytes +=
          switch (column) {
            case Integers(var lows, var highs, var _) ->
                lows.getRetainedBytes() + (highs == null ? 0 : highs.getRetainedBytes());
            case Doubles _ -> (long) Double.BYTES * rowCount;
            case Strings strings -> strings.data().length + (long) Integer.BYTES * rowCount;
          };
    }
    return bytes;
  }

  /** Appends rows [start, start + count) of the column at {@code columnIndex} to {@code target}. */
  void readColumn(int columnIndex, int start, int count, ColumnBuilder target) {
    switch (columns[columnIndex]) {
      case Integers(var lows, var highs, var nulls) ->
          target.appendCompact(lows, highs, nulls, start, count);
      case Doubles(var values, var nulls) ->
          target.appendRange(new DoubleColumn(values, nulls), start, count);
      case Strings(var data, var offsets, var nulls) ->
          target.appendConsecutive(data, offsets, nulls, start, count);
    }
  }

  private static Column copyColumn(ColumnVector column, int[] order) {
    boolean[] sourceNulls = column.nulls();
    boolean[] nulls = null;
    if (sourceNulls != null) {
      nulls = new boolean[order.length];
      Gatherer.gather(sourceNulls, order, 0, order.length, nulls, 0);
    }
    return switch (column) {
      case LongColumn longs ->
          new Integers(CompactLongs.create(longs.values(), order), null, nulls);
      case Int128Column wide ->
          new Integers(
              CompactLongs.create(wide.low(), order),
              CompactLongs.create(wide.high(), order),
              nulls);
      case DoubleColumn doubles -> {
        double[] values = new double[order.length];
        Gatherer.gather(doubles.values(), order, 0, order.length, values, 0);
        yield new Doubles(values, nulls);
      }
      case BytesColumn strings -> copyStrings(strings, order, nulls);
    };
  }

  private static Strings copyStrings(BytesColumn column, int[] order, boolean @Nullable [] nulls) {
    ByteRanges ranges = new ByteRanges(column);
    int length = Math.toIntExact(ranges.sumLengths(order.length));
    HeapGuard.requireSpace(length);
    byte[] data = new byte[length];
    int[] offsets = new int[order.length + 1];
    for (int i = 0, position = 0; i < order.length; i++) {
      position = ranges.copyRow(order[i], data, position);
      offsets[i + 1] = position;
    }
    return new Strings(data, offsets, nulls);
  }
}
