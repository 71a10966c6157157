package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import java.util.Arrays;
import java.util.HexFormat;

/** The tokens of JSON in UTF-8. Methods that read JSON expect it to be valid. */
public final class JsonText {
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final String ESCAPE_LETTERS = "\"\\bfnrt/";
  private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t/";

  private JsonText() {}

  public static boolean isContainer(byte firstByte) {
    return firstByte == '{' || firstByte == '[';
  }

  /**
   * Returns the result of {@code jsonb_typeof} for the value that starts with {@code firstByte}.
   */
  public static String getTypeName(byte firstByte) {
    return switch (firstByte) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  public static WharfException createCastError(byte firstByte, Type target) {
    return WharfException.format(
        SqlState.INVALID_PARAMETER_VALUE,
        "cannot cast jsonb %s to type %s",
        getTypeName(firstByte),
        target);
  }

  /** Returns the index of the first token at or after {@code start}. */
  public static int skipSpaces(byte[] data, int start) {
    int position = start;
    while (isSpace(data[position])) {
      position++;
    }
    return position;
  }

  static boolean isSpace(byte value) {
    return value <= ' ' && (value == ' ' || value == '\n' || value == '\t' || value == '\r');
  }

  static boolean isEscapeLetter(int value) {
    return ESCAPE_LETTERS.indexOf(value) >= 0;
  }

  /**
   * Returns the index after the value that starts at {@code start}, which is at most {@code end}.
   */
  public static int findValueEnd(byte[] data, int start, int end) {
    if (data[start] == '"') {
      return findStringEnd(data, start);
    }
    int position = start + 1;
    if (!isContainer(data[start])) {
      // Spaces and commas precede '-', and only an exponent has a '+'.
      while (position < end
          && (data[position] >= '-' || data[position] == '+')
          && !isClosing(data[position])) {
        position++;
      }
      return position;
    }
    for (int depth = 1; depth > 0; ) {
      byte value = data[position];
      position = value == '"' ? findStringEnd(data, position) : position + 1;
      depth += isContainer(value) ? 1 : isClosing(value) ? -1 : 0;
    }
    return position;
  }

  /**
   * Returns the start of the value of {@code key}, which has its quotes, in the jsonb at {@code
   * start}, or -1.
   */
  public static int findJsonbMember(byte[] data, int start, byte[] key) {
    if (data[start] != '{' || data[start + 1] == '}') {
      return -1;
    }
    for (int keyStart = start + 1; ; ) {
      int keyEnd = findStringEnd(data, keyStart);
      int valueStart = keyEnd + ": ".length();
      if (keyEnd - keyStart == key.length
          && Arrays.equals(data, keyStart, keyEnd, key, 0, key.length)) {
        return valueStart;
      }
      int valueEnd = findValueEnd(data, valueStart, data.length);
      if (data[valueEnd] == '}') {
        return -1;
      }
      keyStart = valueEnd + ", ".length();
    }
  }

  static boolean isClosing(byte value) {
    return value == '}' || value == ']';
  }

  /** Returns the index after the quote that closes the one at {@code start}. */
  static int findStringEnd(byte[] data, int start) {
    int position = Delimiters.findEither(data, start + 1, data.length, '"', '\\');
    while (data[position] == '\\') {
      position = Delimiters.findEither(data, position + 2, data.length, '"', '\\');
    }
    return position + 1;
  }

  public static void appendNull(TextBuffer output) {
    output.append(NULL, 0, NULL.length);
  }

  /** Appends what precedes an element of a jsonb array, whose bracket {@code output} has. */
  public static void startElement(TextBuffer output) {
    if (output.getData()[output.getLength() - 1] != '[') {
      output.appendByte(',');
      output.appendByte(' ');
    }
  }

  /** Returns {@code text} as a string. */
  public static byte[] quote(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    TextBuffer output = new TextBuffer();
    appendQuoted(bytes, 0, bytes.length, output);
    return Arrays.copyOf(output.getData(), output.getLength());
  }

  /** Appends the text {@code data[start, end)} as a string. */
  public static void appendQuoted(byte[] data, int start, int end, TextBuffer output) {
    output.appendByte('"');
    int copiedEnd = start;
    for (int index = start; index < end; index++) {
      int value = data[index] & 0xFF;
      if (value < ' ' || value == '"' || value == '\\') {
        output.append(data, copiedEnd, index);
        copiedEnd = index + 1;
        output.appendByte('\\');
        int letterIndex = ESCAPED_CHARACTERS.indexOf(value);
        if (letterIndex < 0) {
          output.append("u00" + HexFormat.of().toHexDigits(data[index]));
        } else {
          output.appendByte(ESCAPE_LETTERS.charAt(letterIndex));
        }
      }
    }
    output.append(data, copiedEnd, end);
    output.appendByte('"');
  }

  /** Appends the text of the string {@code data[start, end)}, or any other value unchanged. */
  public static void appendUnquoted(byte[] data, int start, int end, TextBuffer output) {
    if (data[start] != '"') {
      output.append(data, start, end);
      return;
    }
    int position = start + 1;
    while (true) {
      int escapeStart = findBackslash(data, position, end - 1);
      output.append(data, position, escapeStart);
      if (escapeStart == end - 1) {
        return;
      }
      if (data[escapeStart + 1] == 'u') {
        position = appendCodePoint(data, escapeStart, output);
      } else {
        output.appendByte(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(data[escapeStart + 1])));
        position = escapeStart + 2;
      }
    }
  }

  /** Decodes one Unicode escape or a surrogate pair of them, and returns the index after it. */
  private static int appendCodePoint(byte[] data, int start, TextBuffer output) {
    int codePoint = readCodeUnit(data, start);
    int end = start + 6;
    if (data[end] == '\\'
        && data[end + 1] == 'u'
        && Character.isSurrogatePair((char) codePoint, readCodeUnit(data, end))) {
      codePoint = Character.toCodePoint((char) codePoint, readCodeUnit(data, end));
      end += 6;
    } else if (Character.isSurrogate((char) codePoint)) {
      throw WharfException.format(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type json: surrogate %s is not part of a pair",
          Utf8.decode(data, start, end));
    } else if (codePoint == 0) {
      throw WharfException.format(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "unsupported Unicode escape sequence: %s cannot be converted to text",
          Utf8.decode(data, start, end));
    }
    output.append(Character.toString(codePoint));
    return end;
  }

  private static char readCodeUnit(byte[] data, int escapeStart) {
    return (char) HexFormat.fromHexDigits(Utf8.decode(data, escapeStart + 2, escapeStart + 6));
  }

  public static boolean hasEscapes(byte[] data, int start, int end) {
    return findBackslash(data, start, end) < end;
  }

  private static int findBackslash(byte[] data, int start, int end) {
    return Delimiters.find(data, start, end, '\\');
  }

  /** Compares the texts of two keys in jsonb's order: by length, then by bytes. */
  public static int compareKeys(
      byte[] data, int leftStart, int leftEnd, int rightStart, int rightEnd) {
    int order = (leftEnd - leftStart) - (rightEnd - rightStart);
    return order != 0
        ? order
        : Arrays.compareUnsigned(data, leftStart, leftEnd, data, rightStart, rightEnd);
  }

  public static int compareKeys(String left, String right) {
    int leftEnd = left.getBytes(UTF_8).length;
    byte[] data = (left + right).getBytes(UTF_8);
    return compareKeys(data, 0, leftEnd, leftEnd, data.length);
  }
}
