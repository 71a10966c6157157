package io.wharf.exec.aggregate;

import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.RowSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.text.TextBuffer;
import io.wharf.type.Int128;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Ordering;
import java.util.Arrays;
import java.util.List;

/**
 * The functions of a group's sorted rows: percentiles, {@code mode}, {@code string_agg} and the
 * first element.
 */
final class OrderedAccumulator extends RowListAccumulator {
  private static final int MAX_INSERTION_SORT_ROWS = 48;

  private final AggregateFunction function;
  private final List<SortColumn> ordering;
  private final RowComparator comparator;
  private final TypeKind kind;
  private final boolean skipsPeers;
  private final BatchBuilder rows;

  /**
   * For the first element: each group's least sort prefix. Rows with a greater one are not kept.
   */
  private long[] leastPrefixes = {};

  OrderedAccumulator(
      AggregateFunction function,
      List<Type> inputTypes,
      List<SortColumn> ordering,
      boolean skipsPeers) {
    super(inputTypes.size());
    this.skipsPeers = skipsPeers;
    this.ordering = ordering;
    this.function = function;
    comparator = new RowComparator(ordering);
    kind = inputTypes.getFirst().kind();
    rows = new BatchBuilder(appendGroupType(inputTypes));
  }

  @Override
  Batch getRows() {
    return rows.getView();
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    Batch batch = appendGroupColumn(arguments, groups);
    if (function == AggregateFunction.FIRST_ELEMENT) {
      appendLeadingRows(groups, batch);
    } else {
      rows.append(batch);
    }
  }

  private void appendLeadingRows(GroupIds groups, Batch batch) {
    int oldLength = leastPrefixes.length;
    leastPrefixes = States.grow(leastPrefixes, groups.getGroupCount());
    Arrays.fill(leastPrefixes, oldLength, leastPrefixes.length, Long.MAX_VALUE);
    int[] ids = groups.getIds();
    long[] prefixes = new long[batch.rowCount()];
    comparator.computePrefixes(batch, prefixes);
    for (int row = 0; row < prefixes.length; row++) {
      leastPrefixes[ids[row]] = Math.min(leastPrefixes[ids[row]], prefixes[row]);
    }
    int[] selectedRows = new int[prefixes.length];
    int count = 0;
    for (int row = 0; row < prefixes.length; row++) {
      selectedRows[count] = row;
      count += prefixes[row] == leastPrefixes[ids[row]] ? 1 : 0;
    }
    rows.appendSelected(batch, selectedRows, 0, count);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    Batch allRows = rows.getView();
    int[] sorted = sortGroup(group, allRows);
    if (sorted.length == 0) {
      output.appendNull();
      return;
    }
    ColumnVector values = allRows.getColumn(0);
    switch (function) {
      case STRING_AGG -> appendConcatenation(allRows, sorted, output);
      case FIRST_ELEMENT -> output.appendRow(values, sorted[0]);
      case MODE -> output.appendRow(values, findMode(values, sorted));
      case PERCENTILE_CONT -> {
        if (kind == TypeKind.INTERVAL) {
          appendInterpolatedInterval(values, sorted, readFraction(allRows, sorted[0]), output);
          return;
        }
        output.appendDouble(
            PercentileAccumulator.interpolate(
                readFraction(allRows, sorted[0]),
                sorted.length,
                index -> ((DoubleColumn) values).values()[sorted[(int) index]]));
      }
      case PERCENTILE_DISC ->
          output.appendRow(
              values,
              sorted[
                  (int)
                      PercentileAccumulator.findDiscreteIndex(
                          readFraction(allRows, sorted[0]), sorted.length)]);
      default -> throw new IllegalArgumentException(function + " does not depend on order");
    }
  }

  @Override
  public long getRetainedBytes() {
    return rows.getRetainedBytes() + 8L * leastPrefixes.length + getSortBytes(rows.getRowCount());
  }

  /**
   * Returns the indexes of the group's rows, stably sorted. A small group's rows are not copied.
   */
  private int[] sortGroup(int group, Batch allRows) {
    int[] indexes = listGroupRows(group);
    if (indexes.length > MAX_INSERTION_SORT_ROWS) {
      int[] sorted = RowSorter.sort(getGroupRows(group), ordering);
      Arrays.setAll(sorted, i -> indexes[sorted[i]]);
      return sorted;
    }
    // A loop of independent loads overlaps their cache misses.
    long[] prefixes = new long[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      prefixes[i] = comparator.computePrefix(allRows, indexes[i]);
    }
    for (int i = 1; i < indexes.length; i++) {
      int row = indexes[i];
      long prefix = prefixes[i];
      int target = i;
      while (target > 0
          && (prefixes[target - 1] > prefix
              || (prefixes[target - 1] == prefix
                  && comparator.compare(allRows, indexes[target - 1], allRows, row) > 0))) {
        indexes[target] = indexes[target - 1];
        prefixes[target] = prefixes[target - 1];
        target--;
      }
      indexes[target] = row;
      prefixes[target] = prefix;
    }
    return indexes;
  }

  private void appendConcatenation(Batch allRows, int[] sorted, ColumnBuilder output) {
    BytesColumn values = (BytesColumn) allRows.getColumn(0);
    BytesColumn delimiters = (BytesColumn) allRows.getColumn(1);
    TextBuffer text = new TextBuffer();
    for (int index = 0; index < sorted.length; index++) {
      int row = sorted[index];
      if (skipsPeers
          && index > 0
          && comparator.compare(allRows, sorted[index - 1], allRows, row) == 0) {
        continue;
      }
      if (index > 0 && !delimiters.isNull(row)) {
        text.append(delimiters.data(), delimiters.getStart(row), delimiters.getEnd(row));
      }
      text.append(values.data(), values.getStart(row), values.getEnd(row));
    }
    output.appendBytes(text.getData(), 0, text.getLength());
  }

  private static void appendInterpolatedInterval(
      ColumnVector values, int[] sorted, double fraction, ColumnBuilder output) {
    double position =
        PercentileAccumulator.interpolate(fraction, sorted.length, index -> (double) index);
    Value.Int128Value low = (Value.Int128Value) values.getValue(sorted[(int) position]);
    Value.Int128Value high = (Value.Int128Value) values.getValue(sorted[(int) Math.ceil(position)]);
    Int128 result = new Int128().set(low.high(), low.low());
    IntervalArithmetic.negate(result);
    IntervalArithmetic.add(result, high.high(), high.low());
    IntervalArithmetic.multiply(result, position - Math.floor(position));
    IntervalArithmetic.add(result, low.high(), low.low());
    output.appendInt128(result.getHigh(), result.getLow());
  }

  /** Returns the first row of the first longest run of equal values. */
  private int findMode(ColumnVector values, int[] sorted) {
    int bestStart = 0;
    int bestLength = 0;
    int start = 0;
    for (int index = 0; index < sorted.length; index++) {
      if (Ordering.compareRows(kind, values, sorted[start], values, sorted[index]) != 0) {
        start = index;
      }
      if (index - start + 1 > bestLength) {
        bestStart = start;
        bestLength = index - start + 1;
      }
    }
    return sorted[bestStart];
  }

  private static double readFraction(Batch allRows, int row) {
    return ((DoubleColumn) allRows.getColumn(1)).values()[row];
  }
}
