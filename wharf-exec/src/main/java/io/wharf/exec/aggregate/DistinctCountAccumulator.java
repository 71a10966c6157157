package io.wharf.exec.aggregate;

import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.List;

/** {@code count(DISTINCT x)} of 64-bit values, with one {@link AdaptiveLongSet} for each group. */
final class DistinctCountAccumulator implements Accumulator {
  /** The first groups trade memory for speed: they change to a bitset while it is still sparse. */
  private static final int EAGER_GROUP_COUNT = 32;

  private static final int EAGER_WORDS_PER_VALUE = 64;
  private static final int COMPACT_WORDS_PER_VALUE = 2;

  private final List<AdaptiveLongSet> sets = new ArrayList<>();
  private long setBytes;

  @Override
  public void reserveGroups(int groupCount) {
    while (sets.size() < groupCount) {
      AdaptiveLongSet set =
          new AdaptiveLongSet(
              sets.size() < EAGER_GROUP_COUNT ? EAGER_WORDS_PER_VALUE : COMPACT_WORDS_PER_VALUE);
      sets.add(set);
      setBytes += set.getRetainedBytes();
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    long[] values = ((LongColumn) arguments.getColumn(0)).values();
    int rowCount = groups.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      AdaptiveLongSet set = sets.get(ids[row]);
      if (!set.tryAddToWindow(values[row])) {
        setBytes -= set.getRetainedBytes();
        set.add(values[row]);
        setBytes += set.getRetainedBytes();
      }
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    BytesColumn bytes = (BytesColumn) states;
    for (int row = 0; row < groups.getRowCount(); row++) {
      AdaptiveLongSet set = sets.get(ids[row]);
      setBytes -= set.getRetainedBytes();
      set.addSerialized(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
      setBytes += set.getRetainedBytes();
    }
  }

  /** Merges the set of group {@code firstGroup + i} of {@code other} into the group of row i. */
  void addSets(GroupIds groups, DistinctCountAccumulator other, int firstGroup) {
    reserveGroups(groups.getGroupCount());
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      AdaptiveLongSet set = sets.get(ids[row]);
      setBytes -= set.getRetainedBytes();
      set.addAll(other.sets.get(firstGroup + row));
      setBytes += set.getRetainedBytes();
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    byte[] state = sets.get(group).serialize();
    output.appendBytes(state, 0, state.length);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    output.appendLong(sets.get(group).countValues());
  }

  @Override
  public long getRetainedBytes() {
    return setBytes;
  }
}
