package io.wharf.exec.aggregate;

import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code count(DISTINCT x)} of 64-bit values, with one {@link AdaptiveLongSet} for each group. */
final class DistinctCountAccumulator implements Accumulator {
  /** The first groups trade memory for speed: they change to a bitset while it is still sparse. */
  private static final int EAGER_GROUP_COUNT = 32;

  private static final int EAGER_WORDS_PER_VALUE = 64;
  private static final int COMPACT_WORDS_PER_VALUE = 2;

  /** More sets would get too few values from each buffer. */
  private static final int MAX_BUFFERED_GROUP_COUNT = 8192;

  private final GroupedValueBuffer buffer = new GroupedValueBuffer();
  private AdaptiveLongSet[] sets = {};
  private int setCount;

  /** Values that {@link #prepareOutput} moves to the sets. Null unless their range is narrow. */
  private @Nullable GroupBitsets bitsets;

  private long uncoveredRowCount;
  private long setBytes;

  @Override
  public void reserveGroups(int groupCount) {
    sets = States.grow(sets, groupCount);
    while (setCount < groupCount) {
      AdaptiveLongSet set =
          new AdaptiveLongSet(
              setCount < EAGER_GROUP_COUNT ? EAGER_WORDS_PER_VALUE : COMPACT_WORDS_PER_VALUE);
      sets[setCount++] = set;
      setBytes += set.getRetainedBytes();
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    LongColumn column = (LongColumn) arguments.getColumn(0);
    long[] values = column.values();
    int rowCount = groups.getRowCount();
    if (bitsets == null || !bitsets.covers(column, setCount)) {
      replaceBitsets(column, rowCount);
    }
    if (bitsets != null && bitsets.covers(column, setCount)) {
      bitsets.addValues(ids, values, rowCount);
      return;
    }
    int firstMiss = addToWindows(sets, ids, values, 0, rowCount);
    if (firstMiss == rowCount) {
      return;
    }
    boolean hasFewSets = setCount <= EAGER_GROUP_COUNT;
    if (setCount <= MAX_BUFFERED_GROUP_COUNT && !(hasFewSets && hasAnyWindow())) {
      if (groups.isConstant()) {
        addRun(groups.getConstantGroup(), values, firstMiss, rowCount);
      } else if (buffer.appendRows(ids, values, firstMiss, rowCount) || hasFewSets) {
        drainBuffer();
      }
      return;
    }
    for (int row = firstMiss;
        row < rowCount;
        row = addToWindows(sets, ids, values, row + 1, rowCount)) {
      AdaptiveLongSet set = sets[ids[row]];
      setBytes -= set.getRetainedBytes();
      set.add(values[row]);
      setBytes += set.getRetainedBytes();
    }
  }

  /** New bitsets are paid for by the rows that the previous ones did not cover. */
  private void replaceBitsets(LongColumn column, int rowCount) {
    uncoveredRowCount += rowCount;
    GroupBitsets replacement =
        setCount > EAGER_GROUP_COUNT
            ? null
            : GroupBitsets.tryCreate(column, setCount, EAGER_WORDS_PER_VALUE * uncoveredRowCount);
    if (replacement != null) {
      prepareOutput();
      bitsets = replacement;
      uncoveredRowCount = 0;
    }
  }

  private void drainBuffer() {
    buffer.drainRuns(setCount, this::addRun);
  }

  private void addRun(int group, long[] values, int start, int end) {
    setBytes -= sets[group].getRetainedBytes();
    sets[group].addValues(values, start, end);
    setBytes += sets[group].getRetainedBytes();
  }

  private boolean hasAnyWindow() {
    return Arrays.stream(sets, 0, setCount).anyMatch(AdaptiveLongSet::hasWindow);
  }

  @Override
  public void prepareOutput() {
    drainBuffer();
    for (int group = 0; bitsets != null && group < bitsets.getGroupCount(); group++) {
      setBytes -= sets[group].getRetainedBytes();
      bitsets.copyGroup(group, sets[group]);
      setBytes += sets[group].getRetainedBytes();
    }
    bitsets = null;
  }

  /** Returns the first row from {@code start} on whose value is outside its window, or the end. */
  private static int addToWindows(
      AdaptiveLongSet[] sets, int[] ids, long[] values, int start, int end) {
    int row = start;
    while (row < end && sets[ids[row]].tryAddToWindow(values[row])) {
      row++;
    }
    return row;
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    BytesColumn bytes = (BytesColumn) states;
    for (int row = 0; row < groups.getRowCount(); row++) {
      AdaptiveLongSet set = sets[ids[row]];
      setBytes -= set.getRetainedBytes();
      set.addSerialized(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
      setBytes += set.getRetainedBytes();
    }
  }

  /** Merges the set of group {@code otherGroups[start + i]} into the group of row i. */
  void addSets(GroupIds groups, DistinctCountAccumulator other, int[] otherGroups, int start) {
    reserveGroups(groups.getGroupCount());
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      AdaptiveLongSet set = sets[ids[row]];
      setBytes -= set.getRetainedBytes();
      set.addAll(other.sets[otherGroups[start + row]]);
      setBytes += set.getRetainedBytes();
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    byte[] state = sets[group].serialize();
    output.appendBytes(state, 0, state.length);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    output.appendLong(sets[group].countValues());
  }

  @Override
  public long getRetainedBytes() {
    return setBytes
        + buffer.getRetainedBytes()
        + (bitsets == null ? 0 : bitsets.getRetainedBytes());
  }
}
