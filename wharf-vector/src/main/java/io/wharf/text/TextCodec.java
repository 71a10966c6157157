package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Int128;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.ZoneConverter;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's text input and output. Parsing the output of a value gives that value. An instance
 * is cheap, reuses its buffers and is not thread-safe.
 */
public final class TextCodec {
  private static final Pattern UUID_TEXT = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
  private static final int MAX_QUOTED_LENGTH = 200;

  private final ZoneConverter zone;
  private final DateTimeParser dateTimeParser;
  private final NumberParser numberParser = new NumberParser();
  private final NumberFormatter numberFormatter = new NumberFormatter();
  private final Int128 wide = new Int128();
  private final TextBuffer scratch = new TextBuffer();

  // Each is null until its first use.
  private @Nullable ArrayCodec arrayCodec;
  private @Nullable JsonParser jsonParser;
  private @Nullable JsonbConformer conformer;

  public TextCodec(ZoneId timeZone) {
    this(timeZone, DateOrder.UNSPECIFIED);
  }

  public TextCodec(ZoneId timeZone, DateOrder dateOrder) {
    zone = new ZoneConverter(timeZone);
    dateTimeParser = new DateTimeParser(zone, dateOrder);
  }

  /** Appends the value spelled by {@code data[start, end)}, or throws and appends nothing. */
  public void parse(Type type, byte[] data, int start, int end, ColumnBuilder output) {
    TypeKind kind = type.kind();
    switch (kind) {
      case BOOLEAN -> output.appendLong(parseBoolean(data, start, end) ? 1 : 0);
      case SMALLINT, INTEGER, BIGINT ->
          output.appendLong(numberParser.parseInteger(kind, data, start, end));
      case REAL, DOUBLE -> output.appendDouble(numberParser.parseFloat(kind, data, start, end));
      case DECIMAL -> {
        numberParser.parseDecimal(type, data, start, end, wide);
        if (type.getPhysicalType() == PhysicalType.LONG) {
          output.appendLong(wide.getLow());
        } else {
          output.appendInt128(wide.getHigh(), wide.getLow());
        }
      }
      case UNKNOWN, VARCHAR, TEXT -> {
        Utf8.validate(data, start, end);
        output.appendBytes(data, start, fitLength(type, data, start, end));
      }
      case BYTEA -> {
        scratch.reset();
        if (end - start >= 2 && data[start] == '\\' && data[start + 1] == 'x') {
          ByteaText.decodeHex(data, start + 2, end, scratch);
        } else {
          ByteaText.decodeEscape(data, start, end, scratch);
        }
        output.appendBytes(scratch.getData(), 0, scratch.getLength());
      }
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          output.appendLong(type.roundMicroseconds(dateTimeParser.parse(kind, data, start, end)));
      case INTERVAL -> {
        IntervalParser.parse(Utf8.decode(data, start, end), wide);
        output.appendInt128(wide.getHigh(), wide.getLow());
      }
      case UUID -> parseUuid(Utf8.decode(data, start, end), output);
      case JSON, JSONB -> parseJson(type, data, start, end, output);
      default -> appendText(getArrayCodec().normalize(type, data, start, end), output);
    }
  }

  private void parseJson(Type type, byte[] data, int start, int end, ColumnBuilder output) {
    if (jsonParser == null) {
      jsonParser = new JsonParser();
    }
    if (type.kind() == TypeKind.JSONB && !type.isNested()) {
      appendText(jsonParser.normalize(data, start, end), output);
      return;
    }
    jsonParser.validate(data, start, end);
    if (type.kind() == TypeKind.JSON) {
      output.appendBytes(data, start, end);

    } else {
      if (conformer == null) {
        conformer = new JsonbConformer(this);
      }
      appendText(conformer.conform(type, data, start, end), output);
    }
  }

  private static void appendText(TextBuffer text, ColumnBuilder output) {
    output.appendBytes(text.getData(), 0, text.getLength());
  }

  public ArrayCodec getArrayCodec() {
    if (arrayCodec == null) {
      arrayCodec = new ArrayCodec(this);
    }
    return arrayCodec;
  }

  ZoneConverter getZone() {
    return zone;
  }

  public Value parse(Type type, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    ColumnBuilder builder = new ColumnBuilder(type);
    parse(type, bytes, 0, bytes.length, builder);
    return builder.getView().getValue(0);
  }

  /** Reads a numeric with the scale that it is written with. */
  public static BigDecimal parseNumeric(String text) {
    return NumberParser.parseNumeric(text);
  }

  /**
   * Returns the end of the characters that fit the string {@code type}. Throws 22001 unless the
   * excess is all spaces.
   */
  public static int fitLength(Type type, byte[] data, int start, int end) {
    int fittingEnd =
        type.precision() == 0 ? end : Utf8.skipCharacters(data, start, end, type.precision());
    for (int index = fittingEnd; index < end; index++) {
      if (data[index] != ' ') {
        throw WharfException.format(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type %s", type);
      }
    }
    while (type.isBlankPadded() && fittingEnd > start && data[fittingEnd - 1] == ' ') {
      fittingEnd--;
    }
    return fittingEnd;
  }

  /** Appends the text of the non-null value at {@code row}. */
  public void format(Type type, ColumnVector column, int row, TextBuffer output) {
    switch (column) {
      case LongColumn longs -> formatLong(type, longs.values()[row], output);
      case DoubleColumn doubles ->
          numberFormatter.formatFloat(doubles.values()[row], type.kind() == TypeKind.REAL, output);
      case Int128Column words -> formatInt128(type, words.high()[row], words.low()[row], output);
      case BytesColumn bytes -> {
        if (type.kind() == TypeKind.BYTEA) {
          output.append("\\x");
          ByteaText.encodeHex(bytes.data(), bytes.getStart(row), bytes.getEnd(row), output);
        } else if (type.kind() == TypeKind.TIMESTAMPTZ_ARRAY) {
          // The elements have the time zone in which they were written, which for a data file is
          // UTC.
          TextBuffer text =
              getArrayCodec().normalize(type, bytes.data(), bytes.getStart(row), bytes.getEnd(row));
          output.append(text.getData(), 0, text.getLength());
        } else {
          output.append(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
          if (type.isBlankPadded()) {
            int length = Utf8.countCharacters(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
            output.append(" ".repeat(Math.max(type.precision() - length, 0)));
          }
        }
      }
    }
  }

  /** Returns the text of the non-null {@code value}. */
  public String format(Type type, Value value) {
    ColumnBuilder builder = new ColumnBuilder(type);
    builder.appendValue(value);
    scratch.reset();
    format(type, builder.getView(), 0, scratch);
    return scratch.toString();
  }

  private void formatLong(Type type, long value, TextBuffer output) {
    switch (type.kind()) {
      case BOOLEAN -> output.appendByte(value == 0 ? 'f' : 't');
      case DECIMAL -> numberFormatter.formatDecimal(value >> 63, value, type, output);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          DateTimeWriter.writeDateTime(type.kind(), value, zone, false, output);
      case TIME -> DateTimeWriter.writeTime(value, output);
      default -> output.appendLong(value);
    }
  }

  private void formatInt128(Type type, long high, long low, TextBuffer output) {
    switch (type.kind()) {
      case INTERVAL -> DateTimeWriter.writeInterval(high, low, output);
      case UUID -> output.append(new UUID(high, low).toString());
      case DECFLOAT ->
          output.append(
              new DecimalFloat()
                  .set(high, low, type)
                  .toBigDecimal()
                  .stripTrailingZeros()
                  .toPlainString());
      default -> numberFormatter.formatDecimal(high, low, type, output);
    }
  }

  private static boolean parseBoolean(byte[] data, int start, int end) {
    if (end - start == 1 && (data[start] == 't' || data[start] == 'f')) {
      return data[start] == 't';
    }
    String text = Utf8.decode(data, start, end);
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default ->
          throw createSyntaxError(SqlState.INVALID_TEXT_REPRESENTATION, TypeKind.BOOLEAN, text);
    };
  }

  private static void parseUuid(String text, ColumnBuilder output) {
    String unbraced =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_TEXT.matcher(unbraced).matches()) {
      throw createSyntaxError(SqlState.INVALID_TEXT_REPRESENTATION, TypeKind.UUID, text);
    }
    String digits = unbraced.replace("-", "");
    output.appendInt128(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }

  static WharfException createSyntaxError(SqlState sqlState, TypeKind kind, String text) {
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return WharfException.createWithoutStackTrace(
        sqlState, "invalid input syntax for type " + kind.getSqlName() + ": \"" + quoted + "\"");
  }
}
