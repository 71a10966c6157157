package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The group of each row of one batch, with the row counts and sums by group that accumulators use
 * when groups are few. Reused between batches, and not thread-safe.
 *
 * <p>Totals are by slot: the dense code of a row's key if there is one, else its group. Rows are
 * translated from codes to groups only for an accumulator that asks for {@link #getIds}.
 *
 * <p>Totals are kept in SIMD registers or, for more groups, in stripes that consecutive rows
 * alternate between, so a dominant group does not make each addition wait for the previous store.
 */
public final class GroupIds {
  private static final int STRIPE_COUNT = 4;
  private static final int MAX_STRIPED_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 512;
  private static final int MIN_ROWS_PER_SLOT = 4;
  private static final int MIN_ROWS_PER_STRIPED_SLOT = 16;
  private static final int NOT_CONSTANT = -1;

  private int[] ids = {};
  private int rowCount;
  private int groupCount;
  private int constantGroup = NOT_CONSTANT;
  private int[] slots = {};
  private int slotCount;

  /** Null if the slots are the groups. */
  private int @Nullable [] groupsBySlot;

  private boolean idsFilled;
  private boolean countsComputed;
  private boolean wideSlotsComputed;
  private long[] wideSlots = {};
  private long[] stripes = {};
  private long[] counts = {};
  private long[] sums = {};

  /** Makes row i belong to {@code newIds[i]}, which is below {@code newGroupCount}. */
  public GroupIds set(int[] newIds, int newRowCount, int newGroupCount) {
    ids = newIds;
    rowCount = newRowCount;
    groupCount = newGroupCount;
    slots = newIds;
    slotCount = newGroupCount;
    groupsBySlot = null;
    constantGroup = NOT_CONSTANT;
    idsFilled = true;
    countsComputed = false;
    wideSlotsComputed = false;
    return this;
  }

  /** Makes all rows belong to {@code group}. {@code buffer} has room for their ids. */
  public GroupIds setConstant(int[] buffer, int group, int newRowCount, int newGroupCount) {
    set(buffer, newRowCount, newGroupCount);
    constantGroup = group;
    idsFilled = false;
    return this;
  }

  /**
   * Makes row i belong to {@code groupsByCode[codes[i]]}. The caller then completes {@code
   * groupsByCode} for the codes that have rows, and calls {@link #setGroupCount}.
   */
  void setCodes(int[] buffer, int[] codes, int codeCount, int[] groupsByCode, int newRowCount) {
    set(buffer, newRowCount, 0);
    slots = codes;
    slotCount = codeCount;
    groupsBySlot = groupsByCode;
    idsFilled = false;
  }

  GroupIds setGroupCount(int newGroupCount) {
    groupCount = newGroupCount;
    return this;
  }

  public int[] getIds() {
    if (!idsFilled) {
      int[] groups = groupsBySlot;
      if (groups == null) {
        Arrays.fill(ids, 0, rowCount, constantGroup);
      } else {
        for (int row = 0; row < rowCount; row++) {
          ids[row] = groups[slots[row]];
        }
      }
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

  /** Returns whether totals by slot are worth their cost for each slot. */
  static boolean areFewSlots(int slotCount, int rowCount) {
    return slotCount <= MAX_SLOT_COUNT && rowCount >= MIN_ROWS_PER_SLOT * slotCount;
  }

  boolean hasFewSlots() {
    return areFewSlots(slotCount, rowCount);
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the group of a slot that has rows. */
  int getGroup(int slot) {
    return groupsBySlot == null ? slot : groupsBySlot[slot];
  }

  /** Returns the number of rows in each slot. It is computed once for all accumulators. */
  long[] countRows() {
    if (countsComputed) {
      return counts;
    }
    int[] rowSlots = getSlots();
    counts = reserveTotals(counts);
    if (slotCount <= MaskedSums.MAX_GROUP_COUNT) {
      MaskedSums.countRows(rowSlots, rowCount, slotCount, counts);
    } else if (usesStripes()) {
      long[] totals = clearStripes();
      for (int row = 0; row < rowCount; row++) {
        totals[rowSlots[row] * STRIPE_COUNT + (row & (STRIPE_COUNT - 1))]++;
      }
      foldStripes(counts);
    } else {
      long[] totals = counts;
      Arrays.fill(totals, 0, slotCount, 0);
      for (int row = 0; row < rowCount; row++) {
        totals[rowSlots[row]]++;
      }
    }
    countsComputed = true;
    return counts;
  }

  /** Returns the sum of {@code values} in each slot. The caller rules out overflow. */
  long[] sumValues(long[] values) {
    int[] rowSlots = getSlots();
    sums = reserveTotals(sums);
    if (slotCount <= MaskedSums.MAX_GROUP_COUNT) {
      MaskedSums.sumValues(getWideSlots(), values, rowCount, slotCount, sums);
    } else if (usesStripes()) {
      long[] totals = clearStripes();
      for (int row = 0; row < rowCount; row++) {
        totals[rowSlots[row] * STRIPE_COUNT + (row & (STRIPE_COUNT - 1))] += values[row];
      }
      foldStripes(sums);
    } else {
      long[] totals = sums;
      Arrays.fill(totals, 0, slotCount, 0);
      for (int row = 0; row < rowCount; row++) {
        totals[rowSlots[row]] += values[row];
      }
    }
    return sums;
  }

  private int[] getSlots() {
    return groupsBySlot == null ? getIds() : slots;
  }

  private long[] reserveTotals(long[] totals) {
    return Buffers.reserve(totals, Math.max(slotCount, MaskedSums.MAX_GROUP_COUNT));
  }

  private boolean usesStripes() {
    return slotCount <= MAX_STRIPED_SLOT_COUNT && rowCount >= MIN_ROWS_PER_STRIPED_SLOT * slotCount;
  }

  private long[] getWideSlots() {
    if (!wideSlotsComputed) {
      wideSlots = Buffers.reserve(wideSlots, rowCount);
      int[] narrow = getSlots();
      long[] wide = wideSlots;
      for (int row = 0; row < rowCount; row++) {
        wide[row] = narrow[row];
      }
      wideSlotsComputed = true;
    }
    return wideSlots;
  }

  private long[] clearStripes() {
    stripes = Buffers.reserve(stripes, MAX_STRIPED_SLOT_COUNT * STRIPE_COUNT);
    Arrays.fill(stripes, 0, slotCount * STRIPE_COUNT, 0);
    return stripes;
  }

  private void foldStripes(long[] result) {
    for (int slot = 0; slot < slotCount; slot++) {
      long total = 0;
      for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
        total += stripes[slot * STRIPE_COUNT + stripe];
      }
      result[slot] = total;
    }
  }
}
