package io.wharf.exec.aggregate;

import java.util.Arrays;

/**
 * Estimates the distinct keys of a whole input from those that its first rows have once and twice
 * (the bias-corrected Chao1 estimator). Not thread-safe.
 */
public final class GroupCountEstimator {
  private int[] rowCounts = {};
  private int groupCount;

  public void addRows(GroupIds groups) {
    groupCount = groups.getGroupCount();
    if (rowCounts.length < groupCount) {
      rowCounts = Arrays.copyOf(rowCounts, States.computeCapacity(rowCounts.length, groupCount));
    }
    int[] ids = groups.getIds();
    int[] counts = rowCounts;
    for (int row = 0; row < groups.getRowCount(); row++) {
      counts[ids[row]]++;
    }
  }

  public long estimateGroupCount() {
    long singleCount = 0;
    long doubleCount = 0;
    for (int rowCount : rowCounts) {
      singleCount += rowCount == 1 ? 1 : 0;
      doubleCount += rowCount == 2 ? 1 : 0;
    }
    return groupCount + singleCount * (singleCount - 1) / (2 * (doubleCount + 1));
  }
}
