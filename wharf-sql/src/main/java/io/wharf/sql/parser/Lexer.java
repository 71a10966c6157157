package io.wharf.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.parser.Token.Kind;
import io.wharf.text.Utf8;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Splits text into tokens on demand, as PostgreSQL does with standard_conforming_strings on. */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
  private static final int MAX_NUMBER_LENGTH = 1000;

  private final String text;
  private int index;

  Lexer(String text) {
    this.text = text;
  }

  Token readToken() {
    skipWhitespaceAndComments();
    int start = index;
    if (index >= text.length()) {
      return new Token(Kind.END, "", start, start);
    }
    char first = text.charAt(index);
    char second = getCharacter(index + 1);
    if (isDigit(first) || (first == '.' && isDigit(second))) {
      return createToken(Kind.NUMBER, readNumber(), start);
    }
    if (isIdentifierStart(first)) {
      return readWordOrPrefixedString();
    }
    return switch (first) {
      case '\'' -> createToken(Kind.STRING, readString(false), start);
      case '"' -> createToken(Kind.QUOTED_IDENTIFIER, readQuotedIdentifier(), start);
      case '$' -> readParameterOrDollarString();
      case ',' -> readPunctuation(",");
      case '(' -> readPunctuation("(");
      case ')' -> readPunctuation(")");
      case ':' -> readPunctuation(second == ':' ? "::" : ":");
      default ->
          OPERATOR_CHARACTERS.indexOf(first) >= 0
              ? createToken(Kind.OPERATOR, readOperator(), start)
              : readPunctuation(String.valueOf(first));
    };
  }

  private Token createToken(Kind kind, String tokenText, int start) {
    return new Token(kind, tokenText, start, index);
  }

  private Token readPunctuation(String punctuation) {
    index += punctuation.length();
    return createToken(Kind.PUNCTUATION, punctuation, index - punctuation.length());
  }

  private void skipWhitespaceAndComments() {
    while (true) {
      char character = getCharacter(index);
      if (isWhitespace(character)) {
        index++;
      } else if (character == '-' && getCharacter(index + 1) == '-') {
        while (index < text.length() && text.charAt(index) != '\n' && text.charAt(index) != '\r') {
          index++;
        }
      } else if (character == '/' && getCharacter(index + 1) == '*') {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int start = index;
    int depth = 0;
    do {
      if (index >= text.length()) {
        throw createError("unterminated /* comment", start);
      } else if (text.startsWith("/*", index)) {
        depth++;
        index += 2;
      } else if (text.startsWith("*/", index)) {
        depth--;
        index += 2;
      } else {
        index++;
      }
    } while (depth > 0);
  }

  private Token readWordOrPrefixedString() {
    int start = index;
    if (getCharacter(index + 1) == '\'') {
      char prefix = Character.toLowerCase(text.charAt(index));
      if (prefix == 'b' || prefix == 'x') {
        throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "bit strings are not supported")
            .withPosition(start + 1);
      }
      if (prefix == 'e' || prefix == 'n') {
        index++;
        return createToken(Kind.STRING, readString(prefix == 'e'), start);
      }
    }
    while (isIdentifierPart(getCharacter(index)) || getCharacter(index) == '$') {
      index++;
    }
    return createToken(Kind.WORD, Utf8.foldIdentifier(text.substring(start, index)), start);
  }

  private String readNumber() {
    int start = index;
    int radix =
        text.charAt(index) != '0'
            ? 10
            : switch (getCharacter(index + 1)) {
              case 'x', 'X' -> 16;
              case 'o', 'O' -> 8;
              case 'b', 'B' -> 2;
              default -> 10;
            };
    if (radix != 10 && isDigit(getCharacter(index + 2), radix)) {
      index += 2;
      skipDigits(radix);
      return new BigInteger(finishNumber(start).substring(2), radix).toString();
    }
    skipDigits(10);
    if (getCharacter(index) == '.' && getCharacter(index + 1) != '.') {
      index++;
      skipDigits(10);
    }
    if (getCharacter(index) == 'e' || getCharacter(index) == 'E') {
      char sign = getCharacter(index + 1);
      int exponentStart = index + (sign == '+' || sign == '-' ? 2 : 1);
      if (isDigit(getCharacter(exponentStart))) {
        index = exponentStart;
        skipDigits(10);
      }
    }
    return finishNumber(start);
  }

  /** Skips digits, and single underscores between them. */
  private void skipDigits(int radix) {
    while (isDigit(getCharacter(index), radix)) {
      index++;
      if (getCharacter(index) == '_' && isDigit(getCharacter(index + 1), radix)) {
        index++;
      }
    }
  }

  private String finishNumber(int start) {
    if (isIdentifierStart(getCharacter(index))) {
      throw createError("trailing junk after numeric literal", start);
    }
    if (index - start > MAX_NUMBER_LENGTH) {
      throw WharfException.format(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "numeric literal has more than %d characters",
              MAX_NUMBER_LENGTH)
          .withPosition(start + 1);
    }
    return text.substring(start, index).replace("_", "");
  }

  private String readQuotedIdentifier() {
    int start = index;
    String name = readQuoted('"', "unterminated quoted identifier");
    if (name.isEmpty()) {
      throw createError("zero-length delimited identifier", start);
    }
    return name;
  }

  /** Reads up to the closing {@code quote}; a doubled one stands for itself. */
  private String readQuoted(char quote, String unterminatedMessage) {
    int start = index;
    int quoteCount = 0;
    do {
      index = text.indexOf(quote, index + 1) + 1;
      if (index == 0) {
        throw createError(unterminatedMessage, start);
      }
      quoteCount++;
    } while (getCharacter(index) == quote);
    String content = text.substring(start + 1, index - 1);
    return quoteCount == 1 ? content : content.replace("" + quote + quote, "" + quote);
  }

  /** Reads a string literal and those that continue it on following lines. */
  private String readString(boolean escapes) {
    String first = readStringSegment(escapes);
    if (!skipToContinuation()) {
      return first;
    }
    StringBuilder value = new StringBuilder(first);
    do {
      value.append(readStringSegment(escapes));
    } while (skipToContinuation());
    return value.toString();
  }

  private String readStringSegment(boolean escapes) {
    return escapes ? readEscapedString() : readQuoted('\'', "unterminated quoted string");
  }

  private boolean skipToContinuation() {
    int next = index;
    boolean hasNewline = false;
    for (; isWhitespace(getCharacter(next)); next++) {
      hasNewline |= text.charAt(next) == '\n';
    }
    if (hasNewline && getCharacter(next) == '\'') {
      index = next;
      return true;
    }
    return false;
  }

  private String readEscapedString() {
    int start = index++;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    while (true) {
      if (index >= text.length()) {
        throw createError("unterminated quoted string", start);
      }
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint);
      if (codePoint == '\\' && index < text.length()) {
        readEscape(bytes);
      } else if (codePoint != '\'') {
        bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
      } else if (getCharacter(index) == '\'') {
        bytes.write(text.charAt(index++));
      } else {
        return decodeUtf8(bytes.toByteArray(), start);
      }
    }
  }

  private void readEscape(ByteArrayOutputStream bytes) {
    int escape = text.codePointAt(index);
    if (isDigit(text.charAt(index), 8)) {
      bytes.write((int) readEscapeDigits(8, 1, 3));
      return;
    }
    index += Character.charCount(escape);
    if (escape == 'x' && isDigit(getCharacter(index), 16)) {
      bytes.write((int) readEscapeDigits(16, 1, 2));
      return;
    }
    int codePoint =
        switch (escape) {
          case 'b' -> '\b';
          case 'f' -> '\f';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'v' -> 0x0b;
          case 'u' -> readUnicodeEscape(4);
          case 'U' -> readUnicodeEscape(8);
          default -> escape;
        };
    bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
  }

  private int readUnicodeEscape(int digitCount) {
    long value = readEscapeDigits(16, digitCount, digitCount);
    if (digitCount == 4
        && Character.isHighSurrogate((char) value)
        && text.startsWith("\\u", index)) {
      index += 2;
      char low = (char) readEscapeDigits(16, 4, 4);
      if (Character.isLowSurrogate(low)) {
        return Character.toCodePoint((char) value, low);
      }
    }
    if (value > Character.MAX_CODE_POINT || Character.getType((int) value) == Character.SURROGATE) {
      throw createError("invalid Unicode escape value", index - digitCount);
    }
    return (int) value;
  }

  private long readEscapeDigits(int radix, int minimumCount, int maximumCount) {
    int start = index;
    while (index - start < maximumCount && isDigit(getCharacter(index), radix)) {
      index++;
    }
    if (index - start < minimumCount) {
      throw new WharfException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape")
          .withPosition(start);
    }
    return Long.parseLong(text, start, index, radix);
  }

  private static String decodeUtf8(byte[] bytes, int start) {
    String message = "invalid byte sequence for encoding \"UTF8\" in an escape string";
    try {
      String value = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (value.indexOf(0) < 0) {
        return value;
      }
    } catch (CharacterCodingException e) {
      throw new WharfException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, message, e)
          .withPosition(start + 1);
    }
    throw new WharfException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, message).withPosition(start + 1);
  }

  private Token readParameterOrDollarString() {
    int start = index++;
    if (isDigit(getCharacter(index))) {
      skipDigits(10);
      return createToken(Kind.PARAMETER, finishNumber(start + 1), start);
    }
    while (isIdentifierPart(getCharacter(index))) {
      index++;
    }
    if (getCharacter(index) != '$') {
      throw createError("syntax error at or near \"$\"", start);
    }
    String delimiter = text.substring(start, ++index);
    int end = text.indexOf(delimiter, index);
    if (end < 0) {
      throw createError("unterminated dollar-quoted string", start);
    }
    String value = text.substring(index, end);
    index = end + delimiter.length();
    return createToken(Kind.STRING, value, start);
  }

  /** An operator made only of standard SQL's characters cannot end in a sign: {@code a<-1}. */
  private String readOperator() {
    int start = index;
    boolean nonstandard = false;
    do {
      nonstandard |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(text.charAt(index++)) >= 0;
    } while (OPERATOR_CHARACTERS.indexOf(getCharacter(index)) >= 0
        && !text.startsWith("--", index)
        && !text.startsWith("/*", index));
    while (!nonstandard && index - start > 1 && "+-".indexOf(text.charAt(index - 1)) >= 0) {
      index--;
    }
    String symbol = text.substring(start, index);
    return symbol.equals("!=") ? "<>" : symbol;
  }

  /** Returns NUL beyond the end of the text. */
  private char getCharacter(int characterIndex) {
    return characterIndex < text.length() ? text.charAt(characterIndex) : '\0';
  }

  private static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isDigit(char character, int radix) {
    return character < 0x80 && Character.digit(character, radix) >= 0;
  }

  private static boolean isIdentifierStart(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character >= 0x80;
  }

  private static boolean isIdentifierPart(char character) {
    return isIdentifierStart(character) || isDigit(character);
  }

  private static WharfException createError(String message, int start) {
    return new WharfException(SqlState.SYNTAX_ERROR, message).withPosition(start + 1);
  }
}
