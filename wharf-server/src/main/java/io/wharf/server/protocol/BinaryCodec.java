package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import io.wharf.type.DateTimes;
import io.wharf.type.Intervals;
import io.wharf.type.PostgresType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.UUID;

/**
 * PostgreSQL's binary format of every type: its {@code send} and {@code recv} functions. Not
 * thread-safe.
 */
final class BinaryCodec {
  /** The byte that precedes the text of a jsonb. */
  static final int JSONB_VERSION = 1;

  private static final long EPOCH_DAYS = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long EPOCH_MICROSECONDS = EPOCH_DAYS * DateTimes.MICROSECONDS_PER_DAY;

  private final BinaryNumeric numeric = new BinaryNumeric();

  /** Appends the non-null value at {@code row}. */
  void encode(Type type, ColumnVector column, int row, TextBuffer output) {
    switch (column) {
      case LongColumn longs -> encodeLong(type, longs.values()[row], output);
      case DoubleColumn doubles -> {
        if (type.kind() == TypeKind.REAL) {
          NetworkOrder.appendInt(output, Float.floatToIntBits((float) doubles.values()[row]));
        } else {
          NetworkOrder.appendLong(output, Double.doubleToLongBits(doubles.values()[row]));
        }
      }
      case Int128Column words -> encodeInt128(type, words.high()[row], words.low()[row], output);
      case BytesColumn bytes -> {
        if (type.kind() == TypeKind.JSONB) {
          output.appendByte(JSONB_VERSION);
        }
        output.append(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
      }
    }
  }

  private void encodeLong(Type type, long value, TextBuffer output) {
    switch (type.kind()) {
      case BOOLEAN -> output.appendByte((int) value);
      case SMALLINT -> NetworkOrder.appendShort(output, (int) value);
      case INTEGER -> NetworkOrder.appendInt(output, (int) value);
      case DATE -> NetworkOrder.appendInt(output, (int) (value - EPOCH_DAYS));
      case TIMESTAMP, TIMESTAMPTZ -> NetworkOrder.appendLong(output, value - EPOCH_MICROSECONDS);
      case DECIMAL -> numeric.encode(value >> 63, value, type, output);
      default -> NetworkOrder.appendLong(output, value);
    }
  }

  private void encodeInt128(Type type, long high, long low, TextBuffer output) {
    switch (type.kind()) {
      case DECIMAL -> numeric.encode(high, low, type, output);
      case INTERVAL -> {
        NetworkOrder.appendLong(output, low);
        NetworkOrder.appendInt(output, Intervals.getDays(high));
        NetworkOrder.appendInt(output, Intervals.getMonths(high));
      }
      default -> {
        NetworkOrder.appendLong(output, high);
        NetworkOrder.appendLong(output, low);
      }
    }
  }

  /**
   * Decodes the remaining bytes of {@code input}. Strings, JSON, numerics and arrays are the
   * caller's.
   */
  static Value decode(TypeKind kind, ByteBuffer input) {
    int size = PostgresType.of(kind).length();
    if (size >= 0 && input.remaining() != size) {
      throw WharfException.format(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "a binary %s has %d bytes, not %d",
          kind.getSqlName(),
          size,
          input.remaining());
    }
    return switch (kind) {
      case BOOLEAN -> Value.of(input.get() != 0);
      case SMALLINT -> Value.of(input.getShort());
      case INTEGER -> Value.of(input.getInt());
      case BIGINT -> Value.of(input.getLong());
      case REAL -> new Value.DoubleValue(input.getFloat());
      case DOUBLE -> new Value.DoubleValue(input.getDouble());
      case DATE -> Value.of(DateTimes.requireDate(input.getInt() + EPOCH_DAYS));
      case TIME -> {
        long time = input.getLong();
        if (time < 0 || time > DateTimes.MICROSECONDS_PER_DAY) {
          throw DateTimes.createRangeError("time");
        }
        yield Value.of(time);
      }
      // A sum that overflows is near Long.MIN_VALUE, and so out of range too.
      case TIMESTAMP, TIMESTAMPTZ ->
          Value.of(DateTimes.requireTimestamp(input.getLong() + EPOCH_MICROSECONDS));
      case INTERVAL -> {
        long microseconds = input.getLong();
        int days = input.getInt();
        int months = input.getInt();
        if (months == days
            && ((days == Integer.MAX_VALUE && microseconds == Long.MAX_VALUE)
                || (days == Integer.MIN_VALUE && microseconds == Long.MIN_VALUE))) {
          throw DateTimes.createRangeError("interval"); // PostgreSQL's encoding of infinity.
        }
        yield new Value.Int128Value(Intervals.packHigh(months, days), microseconds);
      }
      case UUID -> new Value.Int128Value(input.getLong(), input.getLong());
      case BYTEA -> {
        byte[] bytes = new byte[input.remaining()];
        input.get(bytes);
        yield new Value.BytesValue(bytes);
      }
      default -> throw new IllegalArgumentException("kind " + kind + " is decoded by the caller");
    };
  }
}
