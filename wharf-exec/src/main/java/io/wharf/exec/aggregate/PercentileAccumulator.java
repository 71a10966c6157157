package io.wharf.exec.aggregate;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.LongColumn;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * Percentiles of 64-bit values. A group keeps its values as words that are ordered like them, and
 * selects the result in linear time, without sorting. A state is the fraction, then the words.
 */
final class PercentileAccumulator implements Accumulator {
  private static final long[] NO_WORDS = {};
  private static final int GROUP_OVERHEAD_BYTES = 40;
  private static final int MAX_SORTED_WORD_COUNT = 256;
  private static final int RADIX_BITS = 11;

  private final AggregateFunction function;
  private final boolean holdsDoubles;

  /** All ones for a descending order. */
  private final long inversion;

  private long[][] wordsByGroup = {};
  private int[] counts = {};
  private long wordCapacity;

  /** Constant within a group. It differs between groups if it refers to an outer query. */
  private double[] fractions = {};

  PercentileAccumulator(AggregateFunction function, Type type, boolean descending) {
    this.function = function;
    this.holdsDoubles = type.getPhysicalType() == PhysicalType.DOUBLE;
    this.inversion = descending ? -1 : 0;
  }

  /** Returns the index, among {@code count} sorted values, of the discrete percentile. */
  static int findDiscreteIndex(double fraction, int count) {
    return Math.max(1, (int) Math.ceil(checkFraction(fraction) * count)) - 1;
  }

  /** Returns the continuous percentile of {@code count} values, given the value at each index. */
  static double interpolate(double fraction, int count, IntToDoubleFunction sortedValues) {
    double position = checkFraction(fraction) * (count - 1);
    int index = (int) position;
    double lower = sortedValues.applyAsDouble(index);
    return index == position
        ? lower
        : lower + (sortedValues.applyAsDouble(index + 1) - lower) * (position - index);
  }

  @Override
  public void reserveGroups(int groupCount) {
    if (groupCount > counts.length) {
      int oldLength = counts.length;
      wordsByGroup = States.grow(wordsByGroup, groupCount);
      Arrays.fill(wordsByGroup, oldLength, wordsByGroup.length, NO_WORDS);
      counts = Arrays.copyOf(counts, wordsByGroup.length);
      fractions = Arrays.copyOf(fractions, wordsByGroup.length);
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    double[] rowFractions = ((DoubleColumn) arguments.getColumn(1)).values();
    for (int row = 0; row < groups.getRowCount(); row++) {
      fractions[ids[row]] = rowFractions[row];
    }
    if (arguments.getColumn(0) instanceof DoubleColumn(double[] values, var _)) {
      for (int row = 0; row < groups.getRowCount(); row++) {
        addWord(ids[row], flipNegative(Double.doubleToLongBits(values[row])) ^ inversion);
      }
    } else {
      long[] values = ((LongColumn) arguments.getColumn(0)).values();
      for (int row = 0; row < groups.getRowCount(); row++) {
        addWord(ids[row], values[row] ^ inversion);
      }
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    BytesColumn bytes = (BytesColumn) states;
    for (int row = 0; row < groups.getRowCount(); row++) {
      ByteBuffer state =
          ByteBuffer.wrap(
                  bytes.data(), bytes.getStart(row), bytes.getEnd(row) - bytes.getStart(row))
              .order(ByteOrder.LITTLE_ENDIAN);
      fractions[ids[row]] = state.getDouble();
      int count = state.remaining() / Long.BYTES;
      state.asLongBuffer().get(reserveWords(ids[row], count), counts[ids[row]], count);
      counts[ids[row]] += count;
    }
  }

  /** Appends the words of all groups of {@code other} from {@code start} to {@code groups}. */
  void addWordsOf(GroupIds groups, PercentileAccumulator other, int start) {
    reserveGroups(groups.getGroupCount());
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      int count = other.counts[start + row];
      if (count > 0) {
        fractions[ids[row]] = other.fractions[start + row];
        long[] words = reserveWords(ids[row], count);
        System.arraycopy(other.wordsByGroup[start + row], 0, words, counts[ids[row]], count);
        counts[ids[row]] += count;
      }
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    if (counts[group] == 0) {
      output.appendNull();
      return;
    }
    byte[] state = new byte[States.computeCapacity(0, (counts[group] + 1L) * Long.BYTES)];
    ByteBuffer.wrap(state)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putDouble(fractions[group])
        .asLongBuffer()
        .put(wordsByGroup[group], 0, counts[group]);
    output.appendBytes(state, 0, state.length);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    int count = counts[group];
    double fraction = fractions[group];
    if (count == 0) {
      output.appendNull();
    } else if (function == AggregateFunction.PERCENTILE_CONT) {
      output.appendDouble(interpolate(fraction, count, index -> selectDouble(group, index)));
    } else if (holdsDoubles) {
      output.appendDouble(selectDouble(group, findDiscreteIndex(fraction, count)));
    } else {
      output.appendLong(selectLong(group, findDiscreteIndex(fraction, count)));
    }
  }

  @Override
  public long getRetainedBytes() {
    return wordCapacity * Long.BYTES + (long) GROUP_OVERHEAD_BYTES * counts.length;
  }

  private void addWord(int group, long word) {
    reserveWords(group, 1)[counts[group]++] = word;
  }

  private long[] reserveWords(int group, int addedCount) {
    long[] words = wordsByGroup[group];
    if (addedCount > words.length - counts[group]) {
      wordCapacity -= words.length;
      words = States.grow(words, (long) counts[group] + addedCount);
      wordCapacity += words.length;
      wordsByGroup[group] = words;
    }
    return words;
  }

  private double selectDouble(int group, int index) {
    return Double.longBitsToDouble(flipNegative(selectLong(group, index)));
  }

  private long selectLong(int group, int index) {
    return selectWord(wordsByGroup[group], counts[group], index) ^ inversion;
  }

  /**
   * Returns the word that sorting would put at {@code index}, and changes none. Each step keeps the
   * words of one radix digit, which narrows their range by at least 11 bits.
   */
  private static long selectWord(long[] words, int count, int index) {
    if (count <= MAX_SORTED_WORD_COUNT) {
      long[] sorted = Arrays.copyOf(words, count);
      Arrays.sort(sorted);
      return sorted[index];
    }
    long minimum = words[0];
    long maximum = minimum;
    for (int i = 1; i < count; i++) {
      minimum = Math.min(minimum, words[i]);
      maximum = Math.max(maximum, words[i]);
    }
    if (minimum == maximum) {
      return minimum;
    }
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - RADIX_BITS);
    int[] digitCounts = new int[1 << RADIX_BITS];
    for (int i = 0; i < count; i++) {
      digitCounts[(int) ((words[i] - minimum) >>> shift)]++;
    }
    int digit = 0;
    int remainingIndex = index;
    while (remainingIndex >= digitCounts[digit]) {
      remainingIndex -= digitCounts[digit++];
    }
    long[] kept = new long[digitCounts[digit]];
    for (int i = 0, keptCount = 0; keptCount < kept.length; i++) {
      kept[keptCount] = words[i];
      keptCount += (words[i] - minimum) >>> shift == digit ? 1 : 0;
    }
    return selectWord(kept, kept.length, remainingIndex);
  }

  /** Converts between the bits of a double and a word in the same order, in both directions. */
  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  private static double checkFraction(double fraction) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1",
          fraction);
    }
    return fraction;
  }
}
