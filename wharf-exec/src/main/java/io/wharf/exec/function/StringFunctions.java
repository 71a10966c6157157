package io.wharf.exec.function;

import static io.wharf.exec.function.ByteSearch.HIGH_BITS;
import static io.wharf.exec.function.ByteSearch.LONG_VIEW;
import static io.wharf.exec.function.ByteSearch.LOW_BITS;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import io.wharf.type.TypeKind;
import java.util.Arrays;

/** String functions. Positions count characters from 1, or bytes for bytea. */
final class StringFunctions {
  private static final byte[] SPACE = {' '};

  private StringFunctions() {}

  static int countCharacters(Invocation call, int index) {
    return Utf8.countCharacters(call.getData(index), call.getStart(index), call.getEnd(index));
  }

  /**
   * Returns the index in the first argument after {@code count} characters from the index {@code
   * start}.
   */
  private static int skipCharacters(Invocation call, int start, long count) {
    return call.getType(0).kind() == TypeKind.BYTEA
        ? Math.clamp(start + count, start, call.getEnd(0))
        : Utf8.skipCharacters(call.getData(0), start, call.getEnd(0), count);
  }

  /** Returns the index of the second argument in the first, from the index {@code start}, or -1. */
  private static int findNeedle(Invocation call, int start) {
    return ByteSearch.findFirst(
        call.getData(0), start, call.getEnd(0), call.getData(1), call.getStart(1), call.getEnd(1));
  }

  static void concatenate(Invocation call) {
    call.startBuffer();
    call.appendBytes(0);
    call.appendBytes(1);
    call.returnBuffer();
  }

  static void convertCase(Invocation call, boolean upper) {
    writeWithCase(call, upper);
    call.returnBuffer();
  }

  /**
   * Returns the call's buffer, holding the first argument with each character mapped to one case.
   */
  static TextBuffer writeWithCase(Invocation call, boolean upper) {
    TextBuffer text = call.startBuffer();
    writeWithCase(call.getData(0), call.getStart(0), call.getEnd(0), upper, text);
    return text;
  }

  /** Replaces the content of {@code text} by {@code source[start, end)} in one case. */
  static void writeWithCase(byte[] source, int start, int end, boolean upper, TextBuffer text) {
    text.reset();
    text.append(source, start, end);
    byte[] data = text.reserve(Long.BYTES);
    LONG_VIEW.set(data, text.getLength(), 0L);
    if (!tryConvertAscii(data, (text.getLength() + Long.BYTES - 1) & -Long.BYTES, upper)) {
      text.reset();
      text.append(mapCase(Utf8.decode(source, start, end), upper));
    }
  }

  /** Converts {@code data[0, length)}, or returns false and may corrupt it unless it is ASCII. */
  static boolean tryConvertAscii(byte[] data, int length, boolean upper) {
    long firstLetter = upper ? 'a' : 'A';
    long signs = 0;
    int index = 0;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONG_VIEW.get(data, index);
      LONG_VIEW.set(data, index, flipLetters(word, firstLetter));
      signs |= word;
    }
    for (; index < length; index++) {
      signs |= data[index];
      data[index] = (byte) flipLetters(data[index], firstLetter);
    }
    return (signs & HIGH_BITS) == 0;
  }

  /** Changes the case of the 26 letters from {@code firstLetter} in a word of ASCII bytes. */
  private static long flipLetters(long word, long firstLetter) {
    // Each sum sets the high bit of the bytes that are at least its bound.
    long letters =
        (word + (0x80 - firstLetter) * LOW_BITS)
            & ~(word + (0x80 - firstLetter - 26) * LOW_BITS)
            & HIGH_BITS;
    return word ^ (letters >>> 2);
  }

  static String mapCase(String text, boolean upper) {
    StringBuilder mapped = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            character ->
                mapped.appendCodePoint(
                    upper ? Character.toUpperCase(character) : Character.toLowerCase(character)));
    return mapped.toString();
  }

  static void capitalizeWords(Invocation call) {
    StringBuilder result = new StringBuilder();
    boolean inWord = false;
    for (int character : call.getString(0).codePoints().toArray()) {
      result.appendCodePoint(
          inWord ? Character.toLowerCase(character) : Character.toUpperCase(character));
      inWord = Character.isAlphabetic(character) || (character >= '0' && character <= '9');
    }
    call.returnString(result.toString());
  }

  static void takeSubstring(Invocation call) {
    long skippedCount = call.getLong(1) - 1;
    int start = skipCharacters(call, call.getStart(0), skippedCount);
    if (call.getArgumentCount() == 2) {
      call.returnRange(start, call.getEnd(0));
    } else if (call.getLong(2) < 0) {
      throw WharfException.format(
          SqlState.SUBSTRING_ERROR, "negative substring length %d is not allowed", call.getLong(2));
    } else {
      call.returnRange(
          start, skipCharacters(call, start, call.getLong(2) + Math.min(skippedCount, 0)));
    }
  }

  static void overlay(Invocation call) {
    long skippedCount = call.getLong(2) - 1;
    if (skippedCount < 0) {
      throw WharfException.format(
          SqlState.SUBSTRING_ERROR, "overlay position %d is not positive", call.getLong(2));
    }
    TextBuffer result = call.startBuffer();
    result.append(
        call.getData(0), call.getStart(0), skipCharacters(call, call.getStart(0), skippedCount));
    call.appendBytes(1);
    result.append(
        call.getData(0),
        skipCharacters(
            call, call.getStart(0), skippedCount + call.getInt(3, countCharacters(call, 1))),
        call.getEnd(0));
    call.returnBuffer();
  }

  static void takeLeft(Invocation call) {
    long count = call.getLong(1);
    call.returnRange(
        call.getStart(0),
        skipCharacters(
            call, call.getStart(0), count < 0 ? countCharacters(call, 0) + count : count));
  }

  static void takeRight(Invocation call) {
    // PostgreSQL's negation of the smallest integer overflows, so it removes no character.
    long count = call.getLong(1) == Integer.MIN_VALUE ? Integer.MAX_VALUE : call.getLong(1);
    call.returnRange(
        skipCharacters(
            call, call.getStart(0), count < 0 ? -count : countCharacters(call, 0) - count),
        call.getEnd(0));
  }

  static void findPosition(Invocation call) {
    int index = findNeedle(call, call.getStart(0));
    call.returnLong(
        index < 0 ? 0 : Utf8.countCharacters(call.getData(0), call.getStart(0), index) + 1);
  }

  static void testPrefix(Invocation call) {
    int length = call.getByteCount(1);
    call.returnBoolean(
        length <= call.getByteCount(0)
            && Arrays.equals(
                call.getData(0),
                call.getStart(0),
                call.getStart(0) + length,
                call.getData(1),
                call.getStart(1),
                call.getEnd(1)));
  }

  static void trim(Invocation call, boolean leading, boolean trailing) {
    byte[] data = call.getData(0);
    int start = call.getStart(0);
    int end = call.getEnd(0);
    while (leading && start < end && isTrimmed(call, data, start)) {
      start += Utf8.getSequenceLength(data[start]);
    }
    for (int index = end - 1; trailing && index >= start; index--) {
      if (!Utf8.isContinuation(data[index])) {
        if (!isTrimmed(call, data, index)) {
          break;
        }
        end = index;
      }
    }
    call.returnRange(start, end);
  }

  private static boolean isTrimmed(Invocation call, byte[] data, int index) {
    if (call.getArgumentCount() == 1) {
      return data[index] == ' ';
    }
    ByteSearch.checkpointIfLong(call.getByteCount(1));
    return ByteSearch.findFirst(
            call.getData(1),
            call.getStart(1),
            call.getEnd(1),
            data,
            index,
            index + Utf8.getSequenceLength(data[index]))
        >= 0;
  }

  static void pad(Invocation call, boolean leading) {
    long missingCount = call.getLong(1) - countCharacters(call, 0);
    byte[] filler =
        call.getArgumentCount() == 2
            ? SPACE
            : Arrays.copyOfRange(call.getData(2), call.getStart(2), call.getEnd(2));
    if (missingCount <= 0 || filler.length == 0) {
      call.returnRange(call.getStart(0), skipCharacters(call, call.getStart(0), call.getLong(1)));
      return;
    }
    TextBuffer result = call.startBuffer();
    result.reserve(4 * call.getLong(1));
    if (!leading) {
      call.appendBytes(0);
    }
    int fillerCount = Utf8.countCharacters(filler, 0, filler.length);
    for (; missingCount > 0; missingCount -= fillerCount) {
      result.append(filler, 0, Utf8.skipCharacters(filler, 0, filler.length, missingCount));
    }
    if (leading) {
      call.appendBytes(0);
    }
    call.returnBuffer();
  }

  static void replace(Invocation call) {
    TextBuffer result = call.startBuffer();
    if (call.getByteCount(1) == 1 && call.getByteCount(2) <= 1) {
      replaceByte(call, result);
      call.returnBuffer();
      return;
    }
    int start = call.getStart(0);
    for (int index = findNeedle(call, start);
        index >= 0 && call.getByteCount(1) > 0;
        index = findNeedle(call, start)) {
      result.append(call.getData(0), start, index);
      call.appendBytes(2);
      start = index + call.getByteCount(1);
    }
    result.append(call.getData(0), start, call.getEnd(0));
    call.returnBuffer();
  }

  /** Replaces or removes one byte without a branch for each occurrence. */
  private static void replaceByte(Invocation call, TextBuffer result) {
    byte[] source = call.getData(0);
    byte[] target = result.reserve(call.getByteCount(0));
    byte needle = call.getData(1)[call.getStart(1)];
    int removalMask = call.getByteCount(2) - 1;
    int changedBits = removalMask == 0 ? needle ^ call.getData(2)[call.getStart(2)] : 0;
    int length = 0;
    for (int index = call.getStart(0), end = call.getEnd(0); index < end; index++) {
      int matchMask = (((source[index] ^ needle) & 0xFF) - 1) >> 31;
      target[length] = (byte) (source[index] ^ (changedBits & matchMask));
      length += 1 + (matchMask & removalMask);
    }
    result.setLength(length);
  }

  static void translate(Invocation call) {
    TextBuffer result = call.startBuffer();
    byte[] data = call.getData(0);
    int start = call.getStart(0);
    while (start < call.getEnd(0)) {
      ByteSearch.checkpointIfLong(call.getByteCount(1));
      int end = start + Utf8.getSequenceLength(data[start]);
      int index =
          ByteSearch.findFirst(call.getData(1), call.getStart(1), call.getEnd(1), data, start, end);
      if (index < 0) {
        result.append(data, start, end);
      } else {
        int replacement =
            Utf8.skipCharacters(
                call.getData(2),
                call.getStart(2),
                call.getEnd(2),
                Utf8.countCharacters(call.getData(1), call.getStart(1), index));
        result.append(
            call.getData(2),
            replacement,
            Utf8.skipCharacters(call.getData(2), replacement, call.getEnd(2), 1));
      }
      start = end;
    }
    call.returnBuffer();
  }

  static void repeat(Invocation call) {
    long count = call.getByteCount(0) == 0 ? 0 : call.getLong(1);
    call.startBuffer().reserve(count * call.getByteCount(0));
    for (long i = 0; i < count; i++) {
      call.appendBytes(0);
    }
    call.returnBuffer();
  }

  static void splitPart(Invocation call) {
    long position = call.getLong(2);
    if (position == 0) {
      throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    if (position < 0) {
      for (int start = call.getStart(0); start >= 0; start = findNextField(call, start)) {
        position++;
      }
      position++;
    }
    int start = position > 0 ? call.getStart(0) : -1;
    for (long field = 1; field < position && start >= 0; field++) {
      start = findNextField(call, start);
    }
    if (start < 0) {
      call.returnRange(0, 0);
    } else {
      int next = findNextField(call, start);
      call.returnRange(start, next < 0 ? call.getEnd(0) : next - call.getByteCount(1));
    }
  }

  /** Returns the index after the next delimiter, or -1 if there is none. */
  private static int findNextField(Invocation call, int start) {
    int index = call.getByteCount(1) == 0 ? -1 : findNeedle(call, start);
    return index < 0 ? -1 : index + call.getByteCount(1);
  }
}
