package io.wharf.exec.aggregate;

import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;

/**
 * {@code sum} and {@code avg} of integers and decimals.
 *
 * <p>Invariant: a group's sum is {@code high * 2^64 + low} with a signed {@code low}, so adding a
 * 64-bit value touches the high word only on overflow. The high words are allocated by the first
 * overflow, and only an average counts its values, so that many groups fit the CPU cache.
 */
final class ExactSumAccumulator implements InvertibleAccumulator {
  // The words of a serialized state.
  private static final int LOW = 0;
  private static final int COUNT = 1;
  private static final int HIGH = 2;

  private final boolean average;
  private final int inputScale;
  private final Type resultType;

  /** A group has {@code 1 << widthShift} words: its low word and, for an average, its count. */
  private final int widthShift;

  private long[] words = {};

  /** Lacks the last groups if their high words are 0. */
  private long[] highs = {};

  /** Whether each group has a value. Empty for an average. */
  private boolean[] valueFlags = {};

  ExactSumAccumulator(boolean average, int inputScale, Type resultType) {
    this.average = average;
    this.widthShift = average ? 1 : 0;
    this.inputScale = inputScale;
    this.resultType = resultType;
  }

  @Override
  public void reserveGroups(int groupCount) {
    words = States.grow(words, (long) groupCount << widthShift);
    if (!average && valueFlags.length < words.length) {
      valueFlags = Arrays.copyOf(valueFlags, words.length);
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    if (arguments.getColumn(0) instanceof LongColumn column) {
      addNarrowValues(groups, column);
    } else {
      addWideValues(groups, (Int128Column) arguments.getColumn(0));
    }
  }

  private void addNarrowValues(GroupIds groups, LongColumn column) {
    int rowCount = groups.getRowCount();
    long[] values = column.values();
    if (groups.isConstant() && hasNarrowSum(column, rowCount)) {
      add(groups.getConstantGroup(), sum(values, rowCount), rowCount);
    } else if (groups.hasFewSlots() && hasNarrowSum(column, rowCount)) {
      long[] sums = groups.sumValues(values);
      long[] counts = groups.countRows();
      for (int slot = 0; slot < groups.getSlotCount(); slot++) {
        if (counts[slot] > 0) {
          add(groups.getGroup(slot), sums[slot], counts[slot]);
        }
      }
    } else {
      int[] ids = groups.getIds();
      for (int row = addUntilOverflow(ids, values, 0, rowCount);
          row < rowCount;
          row = addUntilOverflow(ids, values, row + 1, rowCount)) {
        add(ids[row], values[row], 1);
      }
    }
  }

  /** Returns the first row from {@code start} on that would overflow a low word, or {@code end}. */
  private int addUntilOverflow(int[] ids, long[] values, int start, int end) {
    return average
        ? addAndCount(words, ids, values, start, end)
        : addAndFlag(words, valueFlags, ids, values, start, end);
  }

  private static int addAndCount(long[] words, int[] ids, long[] values, int start, int end) {
    for (int row = start; row < end; row++) {
      int offset = 2 * ids[row];
      long previous = words[offset + LOW];
      long sum = previous + values[row];
      if (((previous ^ sum) & (values[row] ^ sum)) < 0) {
        return row;
      }
      words[offset + LOW] = sum;
      words[offset + COUNT]++;
    }
    return end;
  }

  private static int addAndFlag(
      long[] lows, boolean[] flags, int[] ids, long[] values, int start, int end) {
    for (int row = start; row < end; row++) {
      int group = ids[row];
      long previous = lows[group];
      long sum = previous + values[row];
      if (((previous ^ sum) & (values[row] ^ sum)) < 0) {
        return row;
      }
      lows[group] = sum;
      flags[group] = true;
    }
    return end;
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    if (!(states instanceof BytesColumn bytes)) {
      addWideValues(groups, (Int128Column) states);
      return;
    }
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      addWide(
          ids[row],
          States.readWord(bytes, row, HIGH),
          States.readWord(bytes, row, LOW),
          States.readWord(bytes, row, COUNT));
    }
  }

  static Int128Column extractSums(BytesColumn averages, int rowCount) {
    long[] highWords = new long[rowCount];
    long[] lowWords = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (!averages.isNull(row)) {
        highWords[row] = States.readWord(averages, row, HIGH);
        lowWords[row] = States.readWord(averages, row, LOW);
      }
    }
    boolean[] nulls = averages.nulls();
    return new Int128Column(
        highWords, lowWords, nulls == null ? null : Arrays.copyOf(nulls, rowCount));
  }

  /** A sum cannot tell when no value is left. */
  @Override
  public boolean isInvertible() {
    return average;
  }

  @Override
  public void negateStates() {
    if (!average) {
      throw new IllegalStateException("a sum without a count of its values cannot be negated");
    }
    Arrays.setAll(highs, group -> -highs[group]);
    for (int offset = 0; offset + COUNT < words.length; offset += 2) {
      // The negation of the least low word is 2^64 plus that word.
      if (words[offset + LOW] == Long.MIN_VALUE) {
        addHigh(offset / 2, 1);
      }
      words[offset + LOW] = -words[offset + LOW];
      words[offset + COUNT] = -words[offset + COUNT];
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    if (!hasValue(group)) {
      output.appendNull();
    } else if (average) {
      States.appendWords(output, getLow(group), getCount(group), getHigh(group));
    } else {
      output.appendInt128(getHigh(group), getLow(group));
    }
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    if (!hasValue(group)) {
      output.appendNull();
      return;
    }
    Int128 result = new Int128().set(getHigh(group), getLow(group));
    if (average) {
      result.divideSum(inputScale, getCount(group), resultType);
    }
    Accumulators.appendExactResult(result, resultType, output);
  }

  @Override
  public void appendStates(int[] groups, int start, int end, ColumnBuilder output) {
    if (!tryAppendNarrowSums(groups, start, end, output)) {
      InvertibleAccumulator.super.appendStates(groups, start, end, output);
    }
  }

  @Override
  public void appendResults(int[] groups, int start, int end, ColumnBuilder output) {
    if (resultType.isDecimalFloat() || !tryAppendNarrowSums(groups, start, end, output)) {
      InvertibleAccumulator.super.appendResults(groups, start, end, output);
    }
  }

  /**
   * Appends the sums, or nothing and returns false if one is NULL or may exceed 64 bits. Other sums
   * are within the precision of every result type.
   */
  private boolean tryAppendNarrowSums(int[] groups, int start, int end, ColumnBuilder output) {
    if (average || highs.length > 0) {
      return false;
    }
    boolean[] flags = valueFlags;
    for (int i = start; i < end; i++) {
      if (!flags[groups[i]]) {
        return false;
      }
    }
    output.appendSelectedIntegers(words, groups, start, end - start);
    return true;
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(words, 0);
    Arrays.fill(valueFlags, false);
    highs = new long[0];
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return 8L * words.length + 8L * highs.length + valueFlags.length;
  }

  /** Returns whether every sum of the column's values fits in 64 bits. */
  private static boolean hasNarrowSum(LongColumn column, int rowCount) {
    long limit = Long.MAX_VALUE / rowCount;
    if (column.minimum() >= -limit && column.maximum() <= limit) {
      return true;
    }
    long[] values = column.values();
    long magnitudeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      magnitudeBits |= values[row] ^ (values[row] >> 63);
    }
    return magnitudeBits < limit;
  }

  private static long sum(long[] values, int rowCount) {
    long total = 0;
    for (int row = 0; row < rowCount; row++) {
      total += values[row];
    }
    return total;
  }

  private void addWideValues(GroupIds groups, Int128Column column) {
    long[] highs = column.high();
    long[] lows = column.low();
    int rowCount = groups.getRowCount();
    if (groups.isConstant() && tryAddAll(groups.getConstantGroup(), highs, lows, rowCount)) {
      return;
    }
    long excessBits = 0;
    for (int row = 0; row < rowCount; row++) {
      excessBits |= highs[row] ^ (lows[row] >> 63);
    }
    if (excessBits == 0) {
      addNarrowValues(groups, new LongColumn(lows, null, Long.MIN_VALUE, Long.MAX_VALUE));
      return;
    }

    int[] ids = groups.getIds();
    for (int row = 0; row < rowCount; row++) {
      addWide(ids[row], highs[row], lows[row], 1);
    }
  }

  /**
   * Sums in parts of 32 bits, which need no carries, or returns false if a value exceeds 96 bits.
   */
  private boolean tryAddAll(int group, long[] highs, long[] lows, int rowCount) {
    long excessBits = 0;
    long middle = 0;
    long bottom = 0;
    for (int row = 0; row < rowCount; row++) {
      excessBits |= (highs[row] + (1L << 31)) >>> 32;
      middle += lows[row] >>> 32;
      bottom += lows[row] & 0xFFFFFFFFL;
    }
    if (excessBits == 0) {
      addWide(group, sum(highs, rowCount) + (middle >>> 32), middle << 32, rowCount);
      add(group, bottom, 0);
    }
    return excessBits == 0;
  }

  /** Adds a value in two's complement. */
  private void addWide(int group, long high, long low, long count) {
    add(group, low, count);
    if (high != low >> 63) {
      addHigh(group, high);
      addHigh(group, low >>> 63);
    }
  }

  private void add(int group, long value, long count) {
    int offset = group << widthShift;
    long previous = words[offset + LOW];
    long sum = previous + value;
    words[offset + LOW] = sum;
    if (average) {
      words[offset + COUNT] += count;
    } else {
      valueFlags[group] |= count != 0;
    }
    if (((previous ^ sum) & (value ^ sum)) < 0) {
      addHigh(group, Long.signum(value));
    }
  }

  private void addHigh(int group, long value) {
    highs = States.grow(highs, group + 1L);
    long previous = highs[group];
    long sum = previous + value;
    if (((previous ^ sum) & (value ^ sum)) < 0 || sum == Long.MIN_VALUE) {
      throw States.createOverflowError(resultType);
    }
    highs[group] = sum;
  }

  private boolean hasValue(int group) {
    return average ? getCount(group) != 0 : valueFlags[group];
  }

  private long getCount(int group) {
    return words[2 * group + COUNT];
  }

  private long getLow(int group) {
    return words[group << widthShift];
  }

  /** Returns the high word of the sum in two's complement. */
  private long getHigh(int group) {
    return (group < highs.length ? highs[group] : 0) + (getLow(group) >> 63);
  }
}
