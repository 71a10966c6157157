package io.wharf.vector;

import java.util.Arrays;

/**
 * Selects rows of one column into reused arrays, keeping dictionaries and bounds and copying no
 * string bytes. A result is valid until the next call, and no longer than its source. Not
 * thread-safe.
 */
public final class Gatherer {
  private long[] longs = {};
  private long[] highs = {};
  private double[] doubles = {};
  private int[] starts = {};
  private int[] ends = {};
  private boolean[] nulls = {};

  public static Gatherer[] createArray(int columnCount) {
    Gatherer[] gatherers = new Gatherer[columnCount];
    Arrays.setAll(gatherers, _ -> new Gatherer());
    return gatherers;
  }

  /** Returns the rows of {@code batch} named by {@code rows[offset, offset + count)}. */
  public static Batch gatherBatch(
      Gatherer[] gatherers, Batch batch, int[] rows, int offset, int count) {
    ColumnVector[] columns = new ColumnVector[gatherers.length];
    Arrays.setAll(columns, i -> gatherers[i].gather(batch.getColumn(i), rows, offset, count));
    return new Batch(count, columns);
  }

  /** Returns the rows of {@code source} named by {@code rows[offset, offset + count)}. */
  public ColumnVector gather(ColumnVector source, int[] rows, int offset, int count) {
    boolean[] sourceNulls = source.nulls();
    boolean[] resultNulls = null;
    if (sourceNulls != null) {
      nulls = nulls.length < count ? new boolean[roundCapacity(count)] : nulls;
      gather(sourceNulls, rows, offset, count, nulls, 0);
      resultNulls = nulls;
    }
    return switch (source) {
      case LongColumn column -> {
        longs = gatherInto(longs, column.values(), rows, offset, count);
        yield new LongColumn(longs, resultNulls, column.minimum(), column.maximum());
      }
      case DoubleColumn column -> {
        doubles = doubles.length < count ? new double[roundCapacity(count)] : doubles;
        gather(column.values(), rows, offset, count, doubles, 0);
        yield new DoubleColumn(doubles, resultNulls);
      }
      case Int128Column column -> {
        highs = gatherInto(highs, column.high(), rows, offset, count);
        longs = gatherInto(longs, column.low(), rows, offset, count);
        yield new Int128Column(highs, longs, resultNulls);
      }
      case DictionaryColumn column -> {
        starts = gatherInto(starts, column.codes(), rows, offset, count);
        yield new DictionaryColumn(column.dictionary(), starts, resultNulls);
      }
      case FlatBytesColumn column -> {
        starts = gatherInto(starts, column.starts(), rows, offset, count);
        ends = gatherInto(ends, column.ends(), rows, offset, count);
        yield new FlatBytesColumn(column.data(), starts, ends, resultNulls);
      }
    };
  }

  /**
   * Returns a buffer length for {@code count} rows that needs few reallocations and keeps small
   * inputs cheap.
   */
  public static int roundCapacity(int count) {
    return count <= 64 ? 64 : Math.max(count, Batch.MAX_ROWS);
  }

  private static long[] gatherInto(
      long[] buffer, long[] source, int[] rows, int offset, int count) {
    long[] target = buffer.length < count ? new long[roundCapacity(count)] : buffer;
    gather(source, rows, offset, count, target, 0);
    return target;
  }

  private static int[] gatherInto(int[] buffer, int[] source, int[] rows, int offset, int count) {
    int[] target = buffer.length < count ? new int[roundCapacity(count)] : buffer;
    for (int i = 0; i < count; i++) {
      target[i] = source[rows[offset + i]];
    }
    return target;
  }

  static void gather(
      long[] source, int[] rows, int offset, int count, long[] target, int targetOffset) {
    for (int i = 0; i < count; i++) {
      target[targetOffset + i] = source[rows[offset + i]];
    }
  }

  static void gather(
      double[] source, int[] rows, int offset, int count, double[] target, int targetOffset) {
    for (int i = 0; i < count; i++) {
      target[targetOffset + i] = source[rows[offset + i]];
    }
  }

  static void gather(
      boolean[] source, int[] rows, int offset, int count, boolean[] target, int targetOffset) {
    for (int i = 0; i < count; i++) {
      target[targetOffset + i] = source[rows[offset + i]];
    }
  }
}
