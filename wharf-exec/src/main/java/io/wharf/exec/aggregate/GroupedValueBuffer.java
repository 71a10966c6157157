package io.wharf.exec.aggregate;

import io.wharf.vector.Batch;
import java.util.Arrays;

/**
 * Collects values of many groups, and hands them over one group at a time. Adding each row to its
 * own set instead would miss the CPU cache several times for each. Not thread-safe.
 */
final class GroupedValueBuffer {
  private static final int MAX_VALUE_COUNT = 1 << 16;

  /** Takes the values of one group. */
  interface RunConsumer {
    void accept(int group, long[] values, int start, int end);
  }

  private int[] groups = {};
  private long[] values = {};
  private long[] sortedValues = {};
  private int valueCount;

  /** Appends the rows [start, end), and returns whether the buffer should be drained. */
  boolean appendRows(int[] rowGroups, long[] rowValues, int start, int end) {
    values = States.grow(values, (long) valueCount + end - start);
    if (groups.length < values.length) {
      groups = Arrays.copyOf(groups, values.length);
    }
    System.arraycopy(rowGroups, start, groups, valueCount, end - start);
    System.arraycopy(rowValues, start, values, valueCount, end - start);
    valueCount += end - start;
    return valueCount > MAX_VALUE_COUNT - Batch.MAX_ROWS;
  }

  /** Empties the buffer, whose groups are all below {@code groupCount}. */
  void drainRuns(int groupCount, RunConsumer consumer) {
    if (valueCount == 0) {
      return;
    }
    int[] offsets = new int[groupCount + 1];
    for (int i = 0; i < valueCount; i++) {
      offsets[groups[i] + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      offsets[group + 1] += offsets[group];
    }
    sortedValues = States.grow(sortedValues, values.length);
    for (int i = 0; i < valueCount; i++) {
      sortedValues[offsets[groups[i]]++] = values[i];
    }
    valueCount = 0;
    for (int group = 0, start = 0; group < groupCount; start = offsets[group++]) {
      if (start < offsets[group]) {
        consumer.accept(group, sortedValues, start, offsets[group]);
      }
    }
  }

  long getRetainedBytes() {
    return 12L * values.length + 8L * sortedValues.length;
  }
}
