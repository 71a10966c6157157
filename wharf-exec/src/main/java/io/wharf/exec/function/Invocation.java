package io.wharf.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.text.Utf8;
import io.wharf.type.DateTimes;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Int128;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.ZoneConverter;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor on the arguments and the result of one row. Arguments are numbered from 0. */
final class Invocation {
  private final Type[] argumentTypes;
  private final boolean[] constantFlags;

  /** Null unless the argument is a constant that has been decoded. */
  private final @Nullable String[] constantStrings;

  /** The entries of the string arguments are set for each batch. */
  private final ByteRanges[] byteRanges;

  private final byte[][] byteArrays;
  private final Type resultType;
  private final boolean wideResult;
  private final EvaluationContext context;
  private final ZoneConverter zone;
  private final ColumnBuilder output;
  private final TextBuffer buffer = new TextBuffer();
  private final Int128 accumulator = new Int128();
  private final Int128 operand = new Int128();
  private final DecimalFloat decimalFloat = new DecimalFloat();

  /** Null until its first use. */
  private @Nullable TextCodec codec;

  /** Null unless the function's results refer to its first argument. */
  private int @Nullable [] rangeStarts;

  private int[] rangeEnds = {};
  private ColumnVector[] arguments = {};
  private long batchNumber;
  private int row;

  Invocation(List<Expression> expressions, Type resultType, EvaluationContext context) {
    argumentTypes = new Type[expressions.size()];
    constantFlags = new boolean[expressions.size()];
    constantStrings = new String[expressions.size()];
    byteRanges = new ByteRanges[expressions.size()];
    byteArrays = new byte[expressions.size()][];
    for (int index = 0; index < argumentTypes.length; index++) {
      argumentTypes[index] = expressions.get(index).type();
      constantFlags[index] = expressions.get(index) instanceof Expression.Constant;
    }
    this.resultType = resultType;
    this.context = context;
    wideResult = resultType.getPhysicalType() == PhysicalType.INT128;
    zone = new ZoneConverter(context.timeZone());
    output = new ColumnBuilder(resultType);
  }

  void startBatch(ColumnVector[] newArguments) {
    arguments = newArguments;
    batchNumber++;
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index] instanceof BytesColumn column) {
        byteRanges[index] = new ByteRanges(column);
        byteArrays[index] = column.data();
      }
    }
    output.reset();
  }

  long getBatchNumber() {
    return batchNumber;
  }

  void setRow(int newRow) {
    row = newRow;
  }

  int getRow() {
    return row;
  }

  ColumnBuilder getOutput() {
    return output;
  }

  long getTransactionTime() {
    return context.transactionMicroseconds();
  }

  /** Returns the session's time zone. */
  ZoneConverter getZone() {
    return zone;
  }

  TextCodec getCodec() {
    if (codec == null) {
      codec = new TextCodec(context.timeZone(), context.dateOrder());
    }
    return codec;
  }

  Type getResultType() {
    return resultType;
  }

  int getArgumentCount() {
    return arguments.length;
  }

  Type getType(int index) {
    return argumentTypes[index];
  }

  boolean isConstant(int index) {
    return constantFlags[index];
  }

  ColumnVector getColumn(int index) {
    return arguments[index];
  }

  boolean isNull(int index) {
    return arguments[index].isNull(row);
  }

  long getLong(int index) {
    return ((LongColumn) arguments[index]).values()[row];
  }

  int getInt(int index) {
    return (int) getLong(index);
  }

  /** Returns {@code defaultValue} if the call omits the argument. */
  int getInt(int index, int defaultValue) {
    return index < arguments.length ? getInt(index) : defaultValue;
  }

  double getDouble(int index) {
    return ((DoubleColumn) arguments[index]).values()[row];
  }

  /** Returns the high word of an INT128 argument, or the sign extension of a LONG. */
  long getHigh(int index) {
    return arguments[index] instanceof Int128Column words
        ? words.high()[row]
        : getLong(index) >> 63;
  }

  long getLow(int index) {
    return arguments[index] instanceof Int128Column words ? words.low()[row] : getLong(index);
  }

  /** Returns the reused 128-bit value in which a function builds its result. */
  Int128 getAccumulator() {
    return accumulator;
  }

  /** Returns the accumulator, set to an argument. */
  Int128 loadAccumulator(int index) {
    return accumulator.set(getHigh(index), getLow(index));
  }

  /** Returns a second reused 128-bit value, set to an argument. */
  Int128 loadOperand(int index) {
    return operand.set(getHigh(index), getLow(index));
  }

  BigDecimal getBigDecimal(int index) {
    return getType(index).isDecimalFloat()
        ? loadDecimalFloat(index).toBigDecimal()
        : loadOperand(index).toBigDecimal(getType(index).scale());
  }

  /** Returns a reused decimal floating-point value, set to an argument. */
  DecimalFloat loadDecimalFloat(int index) {
    return decimalFloat.set(getHigh(index), getLow(index), getType(index));
  }

  byte[] getData(int index) {
    return byteArrays[index];
  }

  int getStart(int index) {
    return byteRanges[index].getStart(row);
  }

  int getEnd(int index) {
    return byteRanges[index].getEnd(row);
  }

  int getByteCount(int index) {
    return getEnd(index) - getStart(index);
  }

  String getString(int index) {
    String text = constantStrings[index];
    if (text == null) {
      text = Utf8.decode(getData(index), getStart(index), getEnd(index));
      constantStrings[index] = constantFlags[index] ? text : null;
    }
    return text;
  }

  /** Returns {@code defaultValue} if the call omits the argument. */
  String getString(int index, String defaultValue) {
    return index < arguments.length ? getString(index) : defaultValue;
  }

  /** Returns the emptied buffer whose content {@link #returnBuffer} returns. */
  TextBuffer startBuffer() {
    buffer.reset();
    return buffer;
  }

  /** Appends the bytes of a string or bytea argument to the buffer. */
  void appendBytes(int index) {
    buffer.append(getData(index), getStart(index), getEnd(index));
  }

  /** Appends the text output of a non-null argument of any type to the buffer. */
  void appendText(int index) {
    getCodec().format(getType(index), arguments[index], row, buffer);
  }

  void returnNull() {
    output.appendNull();
  }

  void returnBoolean(boolean value) {
    output.appendLong(value ? 1 : 0);
  }

  /**
   * Returns a value of a LONG type, or throws if it is outside the range of an integer type or of
   * date.
   */
  void returnLong(long value) {
    TypeKind kind = resultType.kind();
    if ((kind == TypeKind.INTEGER && value != (int) value)
        || (kind == TypeKind.SMALLINT && value != (short) value)) {
      throw createRangeError();
    }
    output.appendLong(kind == TypeKind.DATE ? DateTimes.requireDate(value) : value);
  }

  /**
   * Returns an integer, a date or the unscaled value of a decimal, or throws if it is out of range.
   */
  void returnExact(Int128 value) {
    if (resultType.kind() == TypeKind.DECIMAL) {
      value.requirePrecision(resultType);
    }
    if (wideResult) {
      returnWords(value);
    } else if (value.fitsLong()) {
      returnLong(value.getLow());
    } else {
      throw createRangeError();
    }
  }

  /** Rounds {@code value} to the decimal result type. */
  void returnDecimal(BigDecimal value) {
    returnExact(
        resultType.isDecimalFloat()
            ? decimalFloat.set(value).encode(accumulator)
            : accumulator.setSignificant(value, resultType));
  }

  /** Returns an interval, a UUID or the encoding of a DECFLOAT. */
  void returnWords(Int128 value) {
    output.appendInt128(value.getHigh(), value.getLow());
  }

  void returnDouble(double value) {
    output.appendDouble(value);
  }

  /**
   * Rounds {@code value} to the float result type. An infinite or zero result is 22003 unless
   * allowed.
   */
  void returnFloat(double value, boolean infinityAllowed, boolean zeroAllowed) {
    double rounded = resultType.kind() == TypeKind.REAL ? (float) value : value;
    if ((Double.isInfinite(rounded) && !infinityAllowed) || (rounded == 0 && !zeroAllowed)) {
      throw new WharfException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (rounded == 0 ? "underflow" : "overflow"));
    }
    output.appendDouble(rounded);
  }

  /** Returns a byte range of the first argument's array. */
  void returnRange(int start, int end) {
    if (rangeStarts == null) {
      output.appendBytes(getData(0), start, end);
    } else {
      rangeStarts[row] = start;
      rangeEnds[row] = end;
    }
  }

  /**
   * Makes {@link #returnRange} copy no bytes in this batch, and returns the column that it fills.
   * The function must return nothing else.
   */
  ColumnVector startRanges(int rowCount, boolean @Nullable [] nulls) {
    if (rangeStarts == null || rangeStarts.length < rowCount) {
      rangeStarts = new int[Gatherer.roundCapacity(rowCount)];
      rangeEnds = new int[rangeStarts.length];
    } else if (nulls != null) {
      Arrays.fill(rangeStarts, 0);
      Arrays.fill(rangeEnds, 0);
    }
    return new FlatBytesColumn(getData(0), rangeStarts, rangeEnds, nulls);
  }

  void returnBytes(byte[] bytes) {
    output.appendBytes(bytes, 0, bytes.length);
  }

  void returnString(String text) {
    returnBytes(text.getBytes(UTF_8));
  }

  void returnBuffer() {
    output.appendBytes(buffer.getData(), 0, buffer.getLength());
  }

  WharfException createRangeError() {
    return new WharfException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, resultType.kind().getSqlName() + " out of range");
  }
}
