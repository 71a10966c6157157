package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.TypeKind;
import java.util.HexFormat;
import java.util.Locale;

/** The hex and escape encodings of bytea. */
public final class ByteaText {
  /** A table, because the branches of {@link HexFormat} are mispredicted on hashes. */
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(UTF_8);

  private ByteaText() {}

  public static void encodeHex(byte[] data, int start, int end, TextBuffer output) {
    byte[] digits = output.reserve(2L * (end - start));
    int length = output.getLength();
    for (int index = start; index < end; index++) {
      digits[length++] = HEX_DIGITS[(data[index] >> 4) & 0xF];
      digits[length++] = HEX_DIGITS[data[index] & 0xF];
    }
    output.setLength(length);
  }

  /** Decodes pairs of hexadecimal digits, which whitespace may separate. */
  public static void decodeHex(byte[] data, int start, int end, TextBuffer output) {
    int index = start;
    while (index < end) {
      if (Character.isWhitespace(data[index])) {
        index++;
        continue;
      }
      if (index + 1 == end
          || !HexFormat.isHexDigit(data[index])
          || !HexFormat.isHexDigit(data[index + 1])) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid hexadecimal data: expected two digits at offset %d",
            index - start);
      }
      output.appendByte(
          (HexFormat.fromHexDigit(data[index]) << 4) | HexFormat.fromHexDigit(data[index + 1]));
      index += 2;
    }
  }

  public static void encodeEscape(byte[] data, int start, int end, TextBuffer output) {
    for (int index = start; index < end; index++) {
      if (data[index] <= 0) {
        output.append(String.format(Locale.ROOT, "\\%03o", data[index] & 0xFF));
      } else if (data[index] == '\\') {
        output.append("\\\\");
      } else {
        output.appendByte(data[index]);
      }
    }
  }

  /** Decodes text in which a backslash precedes another backslash or three octal digits. */
  public static void decodeEscape(byte[] data, int start, int end, TextBuffer output) {
    int index = start;
    while (index < end) {
      if (data[index] != '\\') {
        output.appendByte(data[index++]);
      } else if (index + 1 < end && data[index + 1] == '\\') {
        output.appendByte('\\');
        index += 2;
      } else if (index + 3 < end
          && (data[index + 1] & ~3) == '0'
          && (data[index + 2] & ~7) == '0'
          && (data[index + 3] & ~7) == '0') {
        output.appendByte(
            ((data[index + 1] & 3) << 6) | ((data[index + 2] & 7) << 3) | (data[index + 3] & 7));
        index += 4;
      } else {
        throw TextCodec.createSyntaxError(
            SqlState.INVALID_TEXT_REPRESENTATION, TypeKind.BYTEA, Utf8.decode(data, start, end));
      }
    }
  }
}
