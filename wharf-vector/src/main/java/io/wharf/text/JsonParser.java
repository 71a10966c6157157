package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.util.HexFormat;

/** Validates JSON, and converts it to the text of a jsonb value. Reusable, not thread-safe. */
final class JsonParser {
  private static final int MAX_DEPTH = 1000;

  // The limits of PostgreSQL's numeric.
  private static final int MAX_INTEGER_DIGITS = 131_072;
  private static final int MAX_FRACTION_DIGITS = 16_383;

  private final TextBuffer output = new TextBuffer();
  private final TextBuffer unquoted = new TextBuffer();
  private final JsonbObjectWriter objects = new JsonbObjectWriter(output);
  private byte[] data = {};
  private int start;
  private int end;
  private int position;
  private boolean convertsTokens;

  /** Throws 22P02 unless {@code json[from, to)} is one JSON value. */
  void validate(byte[] json, int from, int to) {
    convertsTokens = false;
    parseDocument(json, from, to);
  }

  /** Returns the jsonb text of {@code json[from, to)}, which is valid until the next call. */
  TextBuffer normalize(byte[] json, int from, int to) {
    convertsTokens = true;
    parseDocument(json, from, to);
    return output;
  }

  private void parseDocument(byte[] json, int from, int to) {
    Utf8.validate(json, from, to);
    data = json;
    start = from;
    end = to;
    position = from;
    objects.reset();
    parseValue(0);
    skipSpaces();
    require(position == end);
  }

  private void parseValue(int depth) {
    if (depth > MAX_DEPTH) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX, "JSON is nested more than %d levels deep", MAX_DEPTH);
    }
    skipSpaces();
    switch (peekByte()) {
      case '{' -> parseObject(depth);
      case '[' -> parseArray(depth);
      case '"' -> parseString();
      case 't' -> parseKeyword("true");
      case 'f' -> parseKeyword("false");
      case 'n' -> parseKeyword("null");
      default -> parseNumber();
    }
  }

  private void parseObject(int depth) {
    position++;
    int firstMember = objects.startObject();
    if (!acceptToken('}')) {
      do {
        skipSpaces();
        objects.startKey();
        parseString();
        objects.finishKey();
        require(acceptToken(':'));
        parseValue(depth + 1);
      } while (acceptToken(','));
      require(acceptByte('}'));
    }
    objects.finishObject(firstMember);
  }

  private void parseArray(int depth) {
    position++;
    output.appendByte('[');
    if (!acceptToken(']')) {
      do {
        JsonText.startElement(output);
        parseValue(depth + 1);
      } while (acceptToken(','));
      require(acceptByte(']'));
    }
    output.appendByte(']');
  }

  private void parseString() {
    int tokenStart = position;
    require(acceptByte('"'));
    boolean hasEscapes = false;
    for (int value = readByte(); value != '"'; value = readByte()) {
      require(value >= ' ');
      if (value == '\\') {
        hasEscapes = true;
        int letter = readByte();
        require(letter == 'u' || JsonText.isEscapeLetter(letter));
        for (int digit = 0; letter == 'u' && digit < 4; digit++) {
          require(HexFormat.isHexDigit(readByte()));
        }
      }
    }
    if (hasEscapes && convertsTokens) {
      unquoted.reset();
      JsonText.appendUnquoted(data, tokenStart, position, unquoted);
      JsonText.appendQuoted(unquoted.getData(), 0, unquoted.getLength(), output);
    } else {
      output.append(data, tokenStart, position);
    }
  }

  private void parseKeyword(String keyword) {
    for (int index = 0; index < keyword.length(); index++) {
      require(acceptByte(keyword.charAt(index)));
    }
    output.append(data, position - keyword.length(), position);
  }

  private void parseNumber() {
    int tokenStart = position;
    boolean mayBeNegativeZero = acceptByte('-') && peekByte() == '0';
    if (!acceptByte('0')) {
      skipDigits();
    }
    if (acceptByte('.')) {
      skipDigits();
    }
    boolean hasExponent = acceptByte('e') || acceptByte('E');
    if (hasExponent) {
      position += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
      skipDigits();
    }
    if (convertsTokens && (hasExponent || mayBeNegativeZero)) {
      output.append(formatPlainNumber(Utf8.decode(data, tokenStart, position)));
    } else {
      output.append(data, tokenStart, position);
    }
  }

  /** Returns the valid JSON number {@code text} without an exponent. */
  static String formatPlainNumber(String text) {
    String message = "JSON number " + text + " overflows numeric format";
    BigDecimal number;
    try {
      if (text.length() > 2 * MAX_INTEGER_DIGITS) {
        throw new WharfException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a JSON number has too many digits");
      }
      number = new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message, e);
    }
    if (number.scale() > MAX_FRACTION_DIGITS
        || (long) number.precision() - number.scale() > MAX_INTEGER_DIGITS) {
      throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message);
    }
    return number.toPlainString();
  }

  private void skipDigits() {
    int firstDigit = position;
    while (peekByte() >= '0' && peekByte() <= '9') {
      position++;
    }
    require(position > firstDigit);
  }

  private void skipSpaces() {
    while (position < end && JsonText.isSpace(data[position])) {
      position++;
    }
  }

  /** Returns -1 at the end of the input. */
  private int peekByte() {
    return position < end ? data[position] & 0xFF : -1;
  }

  private int readByte() {
    require(position < end);
    return data[position++] & 0xFF;
  }

  private boolean acceptToken(char expected) {
    skipSpaces();
    return acceptByte(expected);
  }

  private boolean acceptByte(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  private void require(boolean isValid) {
    if (!isValid) {
      throw TextCodec.createSyntaxError(
          SqlState.INVALID_TEXT_REPRESENTATION, TypeKind.JSON, Utf8.decode(data, start, end));
    }
  }
}
