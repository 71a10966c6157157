package io.wharf.exec.aggregate;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.spill.SpillFile;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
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
import java.util.Objects;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Percentiles of 64-bit values. A group keeps its values as words that are ordered like them.
 *
 * <p>Several percentiles of one column keep it once. The first call is their source, and the others
 * have only their fractions. A state is the fraction, the index of the source call or {@link
 * #OWN_WORDS}, and in the latter case the words.
 */
final class PercentileAccumulator implements Accumulator {
  private static final int OWN_WORDS = -1;
  private static final int BYTES_PER_GROUP = 13;

  /** Fewer words are not worth a block of their own. */
  private static final int MIN_SPILLED_WORD_COUNT = 1024;

  private final AggregateFunction function;
  private final boolean holdsDoubles;

  /** All ones for a descending order. */
  private final long inversion;

  /** The accumulators of all calls of the aggregation. */
  private Accumulator[] siblings = {};

  private int sourceIndex = OWN_WORDS;

  /** Null if words may not be spilled. */
  private @Nullable SpillFile file;

  /** An element is null if the group has no words here. */
  private @Nullable WordList[] lists = {};

  private long listBytes;
  private boolean[] valueFlags = {};

  /** Constant within a group. It differs between groups if it refers to an outer query. */
  private double[] fractions = {};

  private long[] batchWords = {};

  PercentileAccumulator(AggregateFunction function, Type type, boolean descending) {
    this.function = function;
    this.holdsDoubles = type.getPhysicalType() == PhysicalType.DOUBLE;
    this.inversion = descending ? -1 : 0;
  }

  /** Finds the source of the call at {@code callIndex} of {@code node}, unless states name it. */
  void shareWords(PlanNode.Aggregate node, int callIndex, Accumulator[] accumulators) {
    siblings = accumulators;
    AggregateCall call = node.calls().get(callIndex);
    boolean readsRows = node.step() == PlanNode.Step.SINGLE || node.step() == PlanNode.Step.PARTIAL;
    for (int index = callIndex - 1; readsRows && index >= 0; index--) {
      AggregateCall other = node.calls().get(index);
      if (accumulators[index] instanceof PercentileAccumulator source
          && source.inversion == inversion
          && other.arguments().getFirst().equals(call.arguments().getFirst())
          && Objects.equals(other.filter(), call.filter())
          && hasConstantFraction(node, other)) {
        sourceIndex = index;
      }
    }
  }

  /** A call whose fraction is NULL receives no rows. */
  private static boolean hasConstantFraction(PlanNode.Aggregate node, AggregateCall call) {
    return node.input() instanceof PlanNode.Project project
        && project.assignments().stream()
            .anyMatch(
                column ->
                    column.variable().equals(call.arguments().getLast())
                        && column.expression() instanceof Expression.Constant constant
                        && !constant.value().isNull());
  }

  /** Lets {@link #spillWords} use {@code spillFile}. States then must not leave the operator. */
  void setSpillFile(SpillFile spillFile) {
    file = spillFile;
  }

  /** Moves the words of the large groups to the spill file. */
  void spillWords() {
    for (WordList list : lists) {
      if (file != null && list != null && list.getResidentCount() >= MIN_SPILLED_WORD_COUNT) {
        listBytes -= list.getRetainedBytes();
        list.spillWords(file);
        listBytes += list.getRetainedBytes();
      }
    }
  }

  /** Returns the index, among {@code count} sorted values, of the discrete percentile. */
  static long findDiscreteIndex(double fraction, long count) {
    return Math.max(1, (long) Math.ceil(checkFraction(fraction) * (double) count)) - 1;
  }

  /**
   * Returns the continuous percentile of {@code count} values, given the value at each index. That
   * is requested for one index, and perhaps then for the next.
   */
  static double interpolate(double fraction, long count, LongToDoubleFunction sortedValues) {
    double position = checkFraction(fraction) * (double) (count - 1);
    double index = Math.floor(position);
    double lower = sortedValues.applyAsDouble((long) index);
    return index == position
        ? lower
        : lower + (sortedValues.applyAsDouble((long) index + 1) - lower) * (position - index);
  }

  @Override
  public void reserveGroups(int groupCount) {
    if (groupCount > lists.length) {
      lists = States.grow(lists, groupCount);
      valueFlags = Arrays.copyOf(valueFlags, lists.length);
      fractions = Arrays.copyOf(fractions, lists.length);
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int rowCount = groups.getRowCount();
    int[] ids = groups.getIds();
    double[] rowFractions = ((DoubleColumn) arguments.getColumn(1)).values();
    if (sourceIndex == OWN_WORDS) {
      encodeWords(arguments.getColumn(0), rowCount);
    }
    for (int start = 0, end = 1; start < rowCount; start = end++) {
      int group = ids[start];
      while (end < rowCount && ids[end] == group) {
        end++;
      }
      fractions[group] = rowFractions[start];
      valueFlags[group] = true;
      if (sourceIndex == OWN_WORDS) {
        WordList list = openList(group);
        list.addWords(batchWords, start, end - start);
        listBytes += list.getRetainedBytes();
      }
    }
  }

  private void encodeWords(ColumnVector column, int rowCount) {
    batchWords = Buffers.reserve(batchWords, rowCount);
    long[] words = batchWords;
    if (column instanceof DoubleColumn(double[] values, var _)) {
      for (int row = 0; row < rowCount; row++) {
        words[row] = flipNegative(Double.doubleToLongBits(values[row])) ^ inversion;
      }
    } else {
      long[] values = ((LongColumn) column).values();
      for (int row = 0; row < rowCount; row++) {
        words[row] = values[row] ^ inversion;
      }
    }
  }

  /** Returns the group's list, which the caller changes and then adds to {@code listBytes}. */
  private WordList openList(int group) {
    WordList list = lists[group];
    if (list == null) {
      list = new WordList();
      lists[group] = list;
    } else {
      listBytes -= list.getRetainedBytes();
    }
    return list;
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
      adoptSource(state.getInt());
      valueFlags[ids[row]] = true;
      if (state.hasRemaining()) {
        WordList list = openList(ids[row]);
        list.addSerialized(state);
        listBytes += list.getRetainedBytes();
      }
    }
  }

  /** The branches of a union may differ in whether they share. The source has all words anyway. */
  private void adoptSource(int index) {
    sourceIndex = index == OWN_WORDS ? sourceIndex : index;
  }

  /** Appends the words of group {@code otherGroups[start + i]} to the group of row i. */
  void addWordsOf(GroupIds groups, PercentileAccumulator other, int[] otherGroups, int start) {
    reserveGroups(groups.getGroupCount());
    adoptSource(other.sourceIndex);
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      int otherGroup = otherGroups[start + row];
      if (other.valueFlags[otherGroup]) {
        fractions[ids[row]] = other.fractions[otherGroup];
        valueFlags[ids[row]] = true;
      }
      WordList added = other.lists[otherGroup];
      if (added != null) {
        WordList list = openList(ids[row]);
        list.addAll(added);
        listBytes += list.getRetainedBytes();
      }
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    if (!valueFlags[group]) {
      output.appendNull();
      return;
    }
    WordList list = sourceIndex == OWN_WORDS ? lists[group] : null;
    long length = Double.BYTES + Integer.BYTES + (list == null ? 0 : list.getSerializedBytes());
    ByteBuffer state =
        ByteBuffer.allocate(States.computeCapacity(0, length)).order(ByteOrder.LITTLE_ENDIAN);
    state.putDouble(fractions[group]).putInt(sourceIndex);
    if (list != null) {
      list.serialize(state);
    }
    output.appendBytes(state.array(), 0, state.capacity());
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    if (!valueFlags[group]) {
      output.appendNull();
      return;
    }
    WordList list = getWords(group);
    if (function == AggregateFunction.PERCENTILE_CONT) {
      output.appendDouble(interpolate(fractions[group], list.getSize(), new ValueReader(list)));
      return;
    }
    long word = list.selectWord(findDiscreteIndex(fractions[group], list.getSize()), file);
    if (holdsDoubles) {
      output.appendDouble(decodeDouble(word));
    } else {
      output.appendLong(word ^ inversion);
    }
  }

  private WordList getWords(int group) {
    return sourceIndex == OWN_WORDS
        ? requireNonNull(lists[group])
        : ((PercentileAccumulator) siblings[sourceIndex]).getWords(group);
  }

  @Override
  public long getRetainedBytes() {
    return listBytes + (long) BYTES_PER_GROUP * lists.length;
  }

  /** Reads the value at one index, and then in a single pass the next. */
  private final class ValueReader implements LongToDoubleFunction {
    private final WordList list;
    private boolean hasWord;
    private long word;

    ValueReader(WordList list) {
      this.list = list;
    }

    @Override
    public double applyAsDouble(long index) {
      word = hasWord ? list.selectNextWord(index - 1, word, file) : list.selectWord(index, file);
      hasWord = true;
      return decodeDouble(word);
    }
  }

  private double decodeDouble(long word) {
    return Double.longBitsToDouble(flipNegative(word ^ inversion));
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
