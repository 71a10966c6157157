package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import java.util.Arrays;

/**
 * The group of each row of one batch, with the row counts and sums by group that accumulators use
 * when groups are few. Reused between batches, and not thread-safe.
 *
 * <p>Totals are kept in SIMD registers or, for more groups, in stripes that consecutive rows
 * alternate between, so a dominant group does not make each addition wait for the previous store.
 */
public final class GroupIds {
  private static final int STRIPE_COUNT = 4;
  private static final int MAX_FEW_GROUPS = 64;
  private static final int MIN_ROWS_PER_GROUP = 16;
  private static final int NOT_CONSTANT = -1;

  private int[] ids = {};
  private int rowCount;
  private int groupCount;
  private int constantGroup = NOT_CONSTANT;
  private boolean idsFilled;
  private boolean countsComputed;
  private boolean wideIdsComputed;
  private long[] wideIds = {};
  private long[] stripes = {};
  private long[] counts = {};
  private long[] sums = {};

  /** Makes row i belong to {@code newIds[i]}, which is below {@code newGroupCount}. */
  public GroupIds set(int[] newIds, int newRowCount, int newGroupCount) {
    ids = newIds;
    rowCount = newRowCount;
    groupCount = newGroupCount;
    constantGroup = NOT_CONSTANT;
    idsFilled = true;
    countsComputed = false;
    wideIdsComputed = false;
    return this;
  }

  /** Makes all rows belong to {@code group}. {@code buffer} has room for their ids. */
  public GroupIds setConstant(int[] buffer, int group, int newRowCount, int newGroupCount) {
    set(buffer, newRowCount, newGroupCount);
    constantGroup = group;
    idsFilled = false;
    return this;
  }

  public int[] getIds() {
    if (!idsFilled) {
      Arrays.fill(ids, 0, rowCount, constantGroup);
      idsFilled = true;
    }
    return ids;
  }

  int getRowCount() {
    return rowCount;
  }

  int getGroupCount() {
    return groupCount;
  }

  boolean isConstant() {
    return constantGroup != NOT_CONSTANT;
  }

  int getConstantGroup() {
    return constantGroup;
  }

  /** Returns whether {@link #countRows} and {@link #sumValues} are worth their cost per group. */
  boolean hasFewGroups() {
    return groupCount <= MAX_FEW_GROUPS && rowCount >= MIN_ROWS_PER_GROUP * groupCount;
  }

  /** Returns the number of rows in each group. It is computed once for all accumulators. */
  long[] countRows() {
    if (countsComputed) {
      return counts;
    }
    int[] groups = getIds();
    counts = Buffers.reserve(counts, MAX_FEW_GROUPS);
    if (groupCount <= MaskedSums.MAX_GROUP_COUNT) {
      MaskedSums.countRows(groups, rowCount, groupCount, counts);
    } else {
      long[] totals = clearStripes();
      for (int row = 0; row < rowCount; row++) {
        totals[groups[row] * STRIPE_COUNT + (row & (STRIPE_COUNT - 1))]++;
      }
      foldStripes(counts);
    }
    countsComputed = true;
    return counts;
  }

  /** Returns the sum of {@code values} in each group. The caller rules out overflow. */
  long[] sumValues(long[] values) {
    sums = Buffers.reserve(sums, MAX_FEW_GROUPS);
    if (groupCount <= MaskedSums.MAX_GROUP_COUNT) {
      MaskedSums.sumValues(getWideIds(), values, rowCount, groupCount, sums);
    } else {
      int[] groups = getIds();
      long[] totals = clearStripes();
      for (int row = 0; row < rowCount; row++) {
        totals[groups[row] * STRIPE_COUNT + (row & (STRIPE_COUNT - 1))] += values[row];
      }
      foldStripes(sums);
    }
    return sums;
  }

  private long[] getWideIds() {
    if (!wideIdsComputed) {
      wideIds = Buffers.reserve(wideIds, rowCount);
      int[] narrow = getIds();
      long[] wide = wideIds;
      for (int row = 0; row < rowCount; row++) {
        wide[row] = narrow[row];
      }
      wideIdsComputed = true;
    }
    return wideIds;
  }

  private long[] clearStripes() {
    if (stripes.length == 0) {
      stripes = new long[MAX_FEW_GROUPS * STRIPE_COUNT];
    }
    Arrays.fill(stripes, 0, groupCount * STRIPE_COUNT, 0);
    return stripes;
  }

  private void foldStripes(long[] result) {
    for (int group = 0; group < groupCount; group++) {
      long total = 0;
      for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
        total += stripes[group * STRIPE_COUNT + stripe];
      }
      result[group] = total;
    }
  }
}
