package io.wharf.exec.aggregate;

import com.tdunning.math.stats.MergingDigest;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code approx_percentile}, by a t-digest. A state is the fraction, whether a digest follows, and
 * then that digest or the values.
 */
final class DigestAccumulator implements Accumulator {
  private static final int COMPRESSION = 200;

  /** The heap of a digest with its buffers. */
  private static final int DIGEST_BYTES = 56 << 10;

  /** A smaller group keeps its values, and has an exact result. */
  private static final int MAX_VALUE_COUNT = 512;

  private static final class Group {
    double fraction;
    double[] values = {};
    int valueCount;

    /** Null while the group keeps its values. */
    @Nullable MergingDigest digest;
  }

  /** Null for an empty group. */
  private @Nullable Group[] groups = {};

  private long groupBytes;

  @Override
  public void reserveGroups(int groupCount) {
    groups = States.<@Nullable Group>grow(groups, groupCount);
  }

  @Override
  public void addInput(GroupIds groupIds, Batch arguments) {
    int[] ids = groupIds.getIds();
    double[] values = ((DoubleColumn) arguments.getColumn(0)).values();
    double[] fractions = ((DoubleColumn) arguments.getColumn(1)).values();
    for (int row = 0; row < groupIds.getRowCount(); row++) {
      if (!Double.isFinite(values[row])) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "approx_percentile cannot aggregate the value %s",
            values[row]);
      }
      addValue(getGroup(ids[row], fractions[row]), values[row]);
    }
  }

  @Override
  public void addStates(GroupIds groupIds, ColumnVector states) {
    int[] ids = groupIds.getIds();
    for (int row = 0; row < groupIds.getRowCount(); row++) {
      ByteBuffer state = ByteBuffer.wrap(States.copyBytes((BytesColumn) states, row));
      Group group = getGroup(ids[row], state.getDouble());
      if (state.get() != 0) {
        // In t-digest 3.3, add(List) can overflow the buffer of a digest that has unmerged values.
        getDigest(group).add(MergingDigest.fromBytes(state));
      } else {
        while (state.hasRemaining()) {
          addValue(group, state.getDouble());
        }
      }
    }
  }

  @Override
  public void appendState(int groupId, ColumnBuilder output) {
    Group group = groups[groupId];
    if (group == null) {
      output.appendNull();
      return;
    }
    // Reading a digest merges its buffer.
    synchronized (group) {
      MergingDigest digest = group.digest;
      int byteCount = digest == null ? Double.BYTES * group.valueCount : digest.byteSize();
      ByteBuffer state = ByteBuffer.allocate(Double.BYTES + 1 + byteCount);
      state.putDouble(group.fraction).put((byte) (digest == null ? 0 : 1));
      if (digest == null) {
        state.asDoubleBuffer().put(group.values, 0, group.valueCount);
      } else {
        digest.asBytes(state);
      }
      output.appendBytes(state.array(), 0, state.capacity());
    }
  }

  @Override
  public void appendResult(int groupId, ColumnBuilder output) {
    Group group = groups[groupId];
    if (group == null) {
      output.appendNull();
      return;
    }
    synchronized (group) {
      Arrays.sort(group.values, 0, group.valueCount);
      output.appendDouble(
          group.digest != null
              ? group.digest.quantile(group.fraction)
              : group.values[Math.max(0, (int) Math.ceil(group.fraction * group.valueCount) - 1)]);
    }
  }

  @Override
  public long getRetainedBytes() {
    return 64L * groups.length + groupBytes;
  }

  private Group getGroup(int groupId, double fraction) {
    Group group = groups[groupId];
    if (group == null) {
      if (!(fraction >= 0 && fraction <= 1)) {
        throw WharfException.format(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "percentile value %s is not between 0 and 1",
            fraction);
      }
      group = new Group();
      group.fraction = fraction;
      groups[groupId] = group;
    }
    return group;
  }

  private void addValue(Group group, double value) {
    if (group.digest != null || group.valueCount == MAX_VALUE_COUNT) {
      getDigest(group).add(value);
      return;
    }
    int previousLength = group.values.length;
    group.values = States.grow(group.values, group.valueCount + 1);
    group.values[group.valueCount++] = value;
    groupBytes += (long) Double.BYTES * (group.values.length - previousLength);
  }

  private MergingDigest getDigest(Group group) {
    MergingDigest digest = group.digest;
    if (digest == null) {
      digest = new MergingDigest(COMPRESSION);
      Arrays.stream(group.values, 0, group.valueCount).forEach(digest::add);
      groupBytes += DIGEST_BYTES - (long) Double.BYTES * group.values.length;
      group.values = new double[0];
      group.valueCount = 0;
      group.digest = digest;
    }
    return digest;
  }
}
