package io.wharf.exec.aggregate;

import io.wharf.type.DecimalFloat;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * {@code sum} and {@code avg} of decimal floating-point numbers.
 *
 * <p>Invariant: a state is the exact sum of its terms, and only the result is rounded. It therefore
 * does not depend on the order of the rows, and the result caches can remove rows from it.
 *
 * <p>Terms from 10^-10 to below 10^17 are added to a 256-bit integer with a fixed scale, which has
 * room for 2^55 of them. The others are added to a BigDecimal.
 */
final class DecimalFloatSumAccumulator implements InvertibleAccumulator {
  private static final int SCALE = DecimalFloat.PRECISION + 9;
  private static final int MAX_SHIFT = 26;
  private static final int VALUE_BYTES = 2 * Long.BYTES;
  private static final byte[] NO_BYTES = {};

  // A group has the words of its integer, the most significant one first, and then its count.
  private static final int COUNT = 4;
  private static final int WIDTH = 5;

  private final boolean average;
  private final DecimalTotals outliers = new DecimalTotals();
  private final DecimalFloat term = new DecimalFloat();
  private long[] words = {};

  DecimalFloatSumAccumulator(boolean average) {
    this.average = average;
  }

  @Override
  public void reserveGroups(int groupCount) {
    words = States.grow(words, (long) WIDTH * groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    Int128Column column = (Int128Column) arguments.getColumn(0);
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      addValue(ids[row], column.high()[row], column.low()[row]);
    }
  }

  private void addValue(int group, long high, long low) {
    words[WIDTH * group + COUNT]++;
    int shift = term.set(high, low, Type.DECFLOAT).getExponent() + SCALE;
    if (shift >= 0 && shift <= MAX_SHIFT) {
      addTerm(WIDTH * group, shift);
    } else {
      outliers.addTerm(group, term.toBigDecimal());
    }
  }

  /** Adds the signed coefficient of {@link #term} times {@code 10^shift}. */
  private void addTerm(int offset, int shift) {
    // 10^shift is 5^shift, which fits one word, times 2^shift.
    long factor =
        (Int128.getPowerHigh(shift) << 1 << (63 - shift)) | (Int128.getPowerLow(shift) >>> shift);
    long lower = term.getCoefficientLow() * factor;
    long carry = Math.unsignedMultiplyHigh(term.getCoefficientLow(), factor);
    long middle = term.getCoefficientHigh() * factor + carry;
    long upper =
        Math.multiplyHigh(term.getCoefficientHigh(), factor) + Int128.getBorrow(middle, carry);
    long sign = term.getSignMask();
    addWords(
        offset,
        shiftLeft(0, upper, shift) ^ sign,
        shiftLeft(upper, middle, shift) ^ sign,
        shiftLeft(middle, lower, shift) ^ sign,
        (lower << shift) ^ sign,
        -sign);
  }

  private static long shiftLeft(long word, long lowerWord, int shift) {
    return (word << shift) | (lowerWord >>> 1 >>> (63 - shift));
  }

  private void addWords(int offset, long word3, long word2, long word1, long word0, long carry) {
    long lastCarry =
        addWord(offset + 1, word2, addWord(offset + 2, word1, addWord(offset + 3, word0, carry)));
    words[offset] += word3 + lastCarry;
  }

  /** Returns the carry into the next word. */
  private long addWord(int index, long addend, long carry) {
    long previous = words[index];
    long sum = previous + addend + carry;
    words[index] = sum;
    return ((previous & addend) | ((previous | addend) & ~sum)) >>> 63;
  }

  /** Returns the states of groups with one value each, which are the encodings of the values. */
  static ColumnVector convertToStates(Int128Column values, int rowCount) {
    ColumnBuilder states = new ColumnBuilder(Type.BYTEA);
    ByteBuffer state = ByteBuffer.allocate(VALUE_BYTES);
    for (int row = 0; row < rowCount; row++) {
      state.putLong(0, values.high()[row]).putLong(Long.BYTES, values.low()[row]);
      states.appendBytes(state.array(), 0, VALUE_BYTES);
    }
    return states.getView();
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    BytesColumn bytes = (BytesColumn) states;
    ByteBuffer input = ByteBuffer.wrap(bytes.data());
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      int offset = WIDTH * ids[row];
      input.position(bytes.getStart(row));
      if (bytes.getEnd(row) - bytes.getStart(row) == VALUE_BYTES) {
        addValue(ids[row], input.getLong(), input.getLong());
        continue;
      }
      addWords(offset, input.getLong(), input.getLong(), input.getLong(), input.getLong(), 0);
      words[offset + COUNT] += input.getLong();
      if (input.position() < bytes.getEnd(row)) {
        outliers.addTerm(ids[row], DecimalTotals.decodeTotal(input));
      }
    }
  }

  @Override
  public void negateStates() {
    for (int offset = 0; offset + WIDTH <= words.length; offset += WIDTH) {
      for (int index = offset; index < offset + COUNT; index++) {
        words[index] = ~words[index];
      }
      addWords(offset, 0, 0, 0, 0, 1);
      words[offset + COUNT] = -words[offset + COUNT];
    }
    outliers.negateTotals();
  }

  /** A state has the group's words, and then the total of its outliers unless that is zero. */
  @Override
  public void appendState(int group, ColumnBuilder output) {
    BigDecimal rest = outliers.getTotal(group);
    byte[] suffix = rest.signum() == 0 ? NO_BYTES : DecimalTotals.encodeTotal(rest);
    byte[] state = copyWords(group, WIDTH, suffix.length).put(suffix).array();
    output.appendBytes(state, 0, state.length);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    int offset = WIDTH * group;
    if (words[offset + COUNT] == 0) {
      output.appendNull();
      return;
    }
    long divisor = average ? words[offset + COUNT] : 1;
    BigDecimal rest = outliers.getTotal(group);
    DecimalFloat result = new DecimalFloat();
    if (rest.signum() != 0
        || !result.trySetQuotient(
            words[offset],
            words[offset + 1],
            words[offset + 2],
            words[offset + 3],
            SCALE,
            divisor)) {
      result.set(
          new BigDecimal(new BigInteger(copyWords(group, COUNT, 0).array()), SCALE)
              .add(rest)
              .divide(BigDecimal.valueOf(divisor), DecimalFloat.MATH_CONTEXT));
    }
    Int128 encoding = result.encode(new Int128());
    output.appendInt128(encoding.getHigh(), encoding.getLow());
  }

  private ByteBuffer copyWords(int group, int wordCount, int spareByteCount) {
    ByteBuffer buffer = ByteBuffer.allocate(wordCount * Long.BYTES + spareByteCount);
    for (int index = 0; index < wordCount; index++) {
      buffer.putLong(words[WIDTH * group + index]);
    }
    return buffer;
  }

  @Override
  public long getRetainedBytes() {
    return 8L * words.length + outliers.getRetainedBytes();
  }
}
