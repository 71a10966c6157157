package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Operations on UTF-8 byte ranges. All but {@link #validate} assume valid input. */
public final class Utf8 {
  /** A String of 2 bytes for each character, and the copies that functions on it make. */
  private static final int STRING_BYTES_PER_BYTE = 8;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8() {}

  /** Throws 22021 unless {@code data[start, end)} is well-formed UTF-8 without a zero byte. */
  public static void validate(byte[] data, int start, int end) {
    int index = start;
    while (index < end) {
      if (data[index] > 0) {
        index++;
      } else {
        index += validateSequence(data, index, end);
      }
    }
  }

  private static int validateSequence(byte[] data, int start, int end) {
    int first = data[start] & 0xFF;
    int length = getSequenceLength(data[start]);
    boolean valid = first >= 0xC2 && first <= 0xF4 && start + length <= end;
    for (int i = 1; valid && i < length; i++) {
      valid = isContinuation(data[start + i]);
    }
    if (valid) {
      // The second byte excludes overlong forms, surrogates and code points above U+10FFFF.
      int second = data[start + 1] & 0xFF;
      valid =
          second >= (first == 0xE0 ? 0xA0 : first == 0xF0 ? 0x90 : 0x80)
              && second <= (first == 0xED ? 0x9F : first == 0xF4 ? 0x8F : 0xBF);
    }
    if (!valid) {
      throw WharfException.format(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": %s",
          HexFormat.ofDelimiter(" ")
              .withPrefix("0x")
              .formatHex(data, start, Math.min(end, start + length)));
    }
    return length;
  }

  public static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }

  /** Returns the byte count of the character that starts with {@code firstByte}. */
  public static int getSequenceLength(byte firstByte) {
    int value = firstByte & 0xFF;
    return value < 0xC0 ? 1 : value < 0xE0 ? 2 : value < 0xF0 ? 3 : 4;
  }

  public static int countCharacters(byte[] data, int start, int end) {
    int count = 0;
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONG_VIEW.get(data, index);
      count += Long.BYTES - Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    for (; index < end; index++) {
      count += isContinuation(data[index]) ? 0 : 1;
    }
    return count;
  }

  /**
   * Returns the index after {@code characterCount} characters from {@code start}, at most {@code
   * end}.
   */
  public static int skipCharacters(byte[] data, int start, int end, long characterCount) {
    if (characterCount >= end - start) {
      return end;
    }
    int index = start;
    while (index - start + Long.BYTES <= characterCount
        && ((long) LONG_VIEW.get(data, index) & HIGH_BITS) == 0) {
      index += Long.BYTES;
    }
    for (int i = index - start; i < characterCount && index < end; i++) {
      index += getSequenceLength(data[index]);
    }
    return Math.min(index, end);
  }

  public static String decode(byte[] data, int start, int end) {
    HeapGuard.requireSpace((long) STRING_BYTES_PER_BYTE * (end - start));
    return new String(data, start, end - start, UTF_8);
  }

  /** Lowers only the ASCII letters, as PostgreSQL does in an unquoted identifier. */
  public static String foldIdentifier(String identifier) {
    char[] characters = identifier.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }
}
