package io.wharf.exec.function;

import io.wharf.text.ArrayElements;
import io.wharf.text.JsonCursor;
import io.wharf.text.JsonText;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.type.DateTimes;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.time.ZoneOffset;
import java.util.Arrays;

/**
 * Encodes an array or a jsonb as bytes that compare as PostgreSQL compares the values. Not
 * thread-safe.
 */
final class SortKeys {
  /** The first byte of a jsonb's key, in ascending order. */
  private enum Tag {
    OUTERMOST_EMPTY_ARRAY,
    NULL,
    STRING,
    NEGATIVE,
    ZERO,
    POSITIVE,
    FALSE,
    TRUE,
    ARRAY,
    OBJECT
  }

  private static final int DAYS_PER_MONTH = 30;

  private final Type type;
  private final ColumnBuilder parsed;
  private final TextCodec codec = new TextCodec(ZoneOffset.UTC);
  private final ArrayElements elements = new ArrayElements();

  SortKeys(Type valueType) {
    type = valueType.isArray() ? valueType.getElementType() : valueType;
    parsed = new ColumnBuilder(type);
  }

  static RowFunction createFunction(Type type) {
    SortKeys keys = new SortKeys(type);
    return call -> {
      keys.appendArgument(call, 0, call.startBuffer());
      call.returnBuffer();
    };
  }

  /** Returns {@code greatest} if {@code direction} is 1, and {@code least} if it is -1. */
  static RowFunction createExtreme(Type type, int direction) {
    SortKeys keys = new SortKeys(type);
    return call -> {
      int best = 0;
      for (int index = 1; index < call.getArgumentCount(); index++) {
        if (call.isNull(best)
            || (!call.isNull(index) && keys.compareArguments(call, index, best) * direction > 0)) {
          best = index;
        }
      }
      call.getOutput().appendRow(call.getColumn(best), call.getRow());
    };
  }

  private int compareArguments(Invocation call, int left, int right) {
    TextBuffer keys = call.startBuffer();
    appendArgument(call, left, keys);
    int leftEnd = keys.getLength();
    appendArgument(call, right, keys);
    return Arrays.compareUnsigned(
        keys.getData(), 0, leftEnd, keys.getData(), leftEnd, keys.getLength());
  }

  private void appendArgument(Invocation call, int index, TextBuffer key) {
    if (call.getType(index).isArray()) {
      appendArray(call.getData(index), call.getStart(index), call.getEnd(index), key);
    } else {
      appendKey(call.getData(index), call.getStart(index), call.getEnd(index), key);
    }
  }

  private void appendArray(byte[] data, int start, int end, TextBuffer key) {
    elements.split(data, start, end);
    for (int index = 0; index < elements.getCount(); index++) {
      key.appendByte(elements.isNull(index) ? 1 : 0);
      if (!elements.isNull(index)) {
        appendKey(elements.getData(), elements.getStart(index), elements.getEnd(index), key);
      }
    }
  }

  /**
   * Appends the key of the jsonb or array element whose text is {@code data[start, end)}. No key is
   * a prefix of another.
   */
  void appendKey(byte[] data, int start, int end, TextBuffer key) {
    switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> appendNumber(data, start, end, key);
      case JSONB -> {
        if (data[start] == '[' && data[start + 1] == ']') {
          key.appendByte(Tag.OUTERMOST_EMPTY_ARRAY.ordinal());
        } else {
          appendJson(data, start, end, key);
        }
      }
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          appendSigned(((LongColumn) parse(data, start, end)).values()[0], Long.BYTES, key);
      case REAL, DOUBLE -> {
        // Adding zero removes the sign of -0.
        long bits =
            Double.doubleToLongBits(((DoubleColumn) parse(data, start, end)).values()[0] + 0.0);
        appendSigned(bits ^ ((bits >> 63) >>> 1), Long.BYTES, key);
      }
      case INTERVAL -> {
        Int128Column interval = (Int128Column) parse(data, start, end);
        long high = interval.high()[0];
        long days = (long) DAYS_PER_MONTH * Intervals.getMonths(high) + Intervals.getDays(high);
        appendSigned(days + DateTimes.getDate(interval.low()[0]), Long.BYTES, key);
        appendSigned(DateTimes.getTime(interval.low()[0]), Long.BYTES, key);
      }
      default -> {
        key.append(
            data,
            start,
            type.equals(Type.MIXED_CHARACTER)
                ? TextCodec.fitLength(Type.character(0), data, start, end)
                : end);
        key.appendByte(0);
      }
    }
  }

  private ColumnVector parse(byte[] data, int start, int end) {
    parsed.reset();
    codec.parse(type, data, start, end, parsed);
    return parsed.getView();
  }

  private static void appendJson(byte[] data, int start, int end, TextBuffer key) {
    switch (data[start]) {
      case 'n' -> key.appendByte(Tag.NULL.ordinal());
      case 'f' -> key.appendByte(Tag.FALSE.ordinal());
      case 't' -> key.appendByte(Tag.TRUE.ordinal());
      case '"' -> {
        key.appendByte(Tag.STRING.ordinal());
        JsonText.appendUnquoted(data, start, end, key);
        key.appendByte(0);
      }
      case '[', '{' -> {
        boolean isObject = data[start] == '{';
        JsonCursor member = new JsonCursor();
        key.appendByte((isObject ? Tag.OBJECT : Tag.ARRAY).ordinal());
        appendSigned(member.open(data, start).countRemaining(), Integer.BYTES, key);
        for (member.open(data, start); member.advance(); ) {
          if (isObject) {
            appendJson(data, member.getKeyStart(), member.getKeyEnd(), key);
          }
          appendJson(data, member.getStart(), member.getEnd(), key);
        }
      }
      default -> appendNumber(data, start, end, key);
    }
  }

  /** Appends the sign, the exponent and the significant digits of a number that has no exponent. */
  private static void appendNumber(byte[] data, int start, int end, TextBuffer key) {
    int firstDigit = start;
    while (firstDigit < end && data[firstDigit] <= '0') {
      firstDigit++;
    }
    if (firstDigit == end) {
      key.appendByte(Tag.ZERO.ordinal());
      return;
    }
    int lastDigit = end - 1;
    while (data[lastDigit] <= '0') {
      lastDigit--;
    }
    int point = start;
    while (point < end && data[point] != '.') {
      point++;
    }
    int signMask = data[start] == '-' ? -1 : 0;
    key.appendByte((signMask == 0 ? Tag.POSITIVE : Tag.NEGATIVE).ordinal());
    appendSigned((point - firstDigit) ^ signMask, Integer.BYTES, key);
    for (int index = firstDigit; index <= lastDigit; index++) {
      if (data[index] != '.') {
        key.appendByte(data[index] ^ signMask);
      }
    }
    key.appendByte(signMask);
  }

  private static void appendSigned(long value, int byteCount, TextBuffer key) {
    long biased = value + (1L << (Byte.SIZE * byteCount - 1));
    for (int index = byteCount - 1; index >= 0; index--) {
      key.appendByte((int) (biased >>> (Byte.SIZE * index)));
    }
  }
}
