package io.wharf.exec.join;

import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** An array indexed by one integer key whose values are close together. */
final class DenseIndex extends JoinIndex {
  private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MAX_SLOTS_PER_ROW = 8;
  private static final int MIN_SLOT_LIMIT = 1 << 14;
  private static final int MAX_SLOT_COUNT = 1 << 30;

  private final BuildPages pages;
  private final long minimum;

  /** The first row id plus one for each key, then a slot that stays 0 for all other keys. */
  private final int[] heads;

  private DenseIndex(BuildPages pages, long minimum, int slotCount) {
    super(pages);
    this.pages = pages;
    this.minimum = minimum;
    heads = new int[slotCount + 1];
  }

  /** Returns null if the values of {@code keys} are too far apart. */
  static @Nullable DenseIndex tryCreate(BuildPages pages, BuildColumn.Longs keys) {
    long range = keys.maximum() - keys.minimum();
    long slotLimit =
        Math.clamp((long) MAX_SLOTS_PER_ROW * pages.getRowCount(), MIN_SLOT_LIMIT, MAX_SLOT_COUNT);
    return Long.compareUnsigned(range, slotLimit) >= 0
        ? null
        : new DenseIndex(pages, keys.minimum(), (int) range + 1);
  }

  @Override
  void insertPage(int pageIndex) {
    Batch page = pages.getPage(pageIndex);
    LongColumn keys = (LongColumn) page.getColumn(0);
    int firstId = BuildPages.getFirstId(pageIndex);
    for (int row = 0; row < page.rowCount(); row++) {
      if (!keys.isNull(row)) {
        int previous =
            (int) HEADS.getAndSet(heads, (int) (keys.values()[row] - minimum), firstId + row + 1);
        if (previous != 0) {
          link(firstId + row, previous - 1);
        }
      }
    }
  }

  @Override
  Prober openProber() {
    return this::findFirstRows;
  }

  private void findFirstRows(Batch keys, int[] ids) {
    LongColumn column = (LongColumn) keys.getColumn(0);
    long[] values = column.values();
    int rowCount = keys.rowCount();
    int absentSlot = heads.length - 1;
    // Two loops without branches: the first vectorizes, and the loads of the second overlap.
    for (int row = 0; row < rowCount; row++) {
      long flippedOffset = (values[row] - minimum) ^ Long.MIN_VALUE;
      ids[row] = (int) Math.min(flippedOffset, absentSlot ^ Long.MIN_VALUE);
    }
    for (int row = 0; row < rowCount; row++) {
      ids[row] = heads[ids[row]] - 1;
    }
    removeNullKeys(column, rowCount, ids);
  }
}
