package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unescaped elements of one {@link ArrayText}, numbered from 0. Reusable, not thread-safe. */
public final class ArrayElements {
  private final TextBuffer content = new TextBuffer();
  private byte[] source = {};
  private int[] starts = new int[8];
  private int[] ends = new int[8];
  private boolean[] nulls = new boolean[8];
  private int count;

  /** Replaces the elements by those of the literal {@code data[start, end)}, or throws 22P02. */
  public void parse(byte[] data, int start, int end) {
    content.reset();
    count = 0;
    if (!tryParse(data, start, end)) {
      throw WharfException.format(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "malformed array literal: \"%s\"",
          Utf8.decode(data, start, end));
    }
    source = content.getData();
  }

  /**
   * Like {@link #parse} for the value of an array, which is valid and has no spare spaces. The
   * elements may refer to {@code data}.
   */
  public void split(byte[] data, int start, int end) {
    source = data;
    count = 0;
    for (int position = start + 1; position < end - 1; ) {
      if (data[position] == '"') {
        int quote = Delimiters.findEither(data, position + 1, end, '"', '\\');
        if (data[quote] != '"') {
          parse(data, start, end);
          return;
        }
        addElement(position + 1, quote, false);
        position = quote + 2;
      } else {
        int comma = Delimiters.find(data, position, end - 1, ',');
        addElement(position, comma, data[position] == 'N' && isNullKeyword(data, position, comma));
        position = comma + 1;
      }
    }
  }

  public int getCount() {
    return count;
  }

  public boolean isNull(int index) {
    return nulls[index];
  }

  public byte[] getData() {
    return source;
  }

  public int getStart(int index) {
    return starts[index];
  }

  public int getEnd(int index) {
    return ends[index];
  }

  /** Appends the element at {@code index} to the unfinished array in {@code output}. */
  public void appendElement(int index, TextBuffer output) {
    ArrayText.startElement(output);
    if (nulls[index]) {
      ArrayText.appendNull(output);
    } else {
      ArrayText.appendElement(getData(), getStart(index), getEnd(index), output);
    }
  }

  /** Returns the elements as strings, where null is NULL. */
  public List<@Nullable String> toList() {
    List<@Nullable String> elements = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      elements.add(nulls[index] ? null : Utf8.decode(getData(), getStart(index), getEnd(index)));
    }
    return elements;
  }

  private boolean tryParse(byte[] data, int start, int end) {
    int opening = skipSpaces(data, start, end);
    int closing = trimSpaces(data, opening, end) - 1;
    if (closing <= opening || data[opening] != '{' || data[closing] != '}') {
      return false;
    }
    int position = skipSpaces(data, opening + 1, closing);
    if (position == closing) {
      return true;
    }
    if (data[position] == '{') {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
    }
    content.reserve(closing - opening);
    while (true) {
      position =
          data[position] == '"'
              ? readQuoted(data, position + 1, closing)
              : readBare(data, position, closing);
      if (position < 0 || data[position] != ',') {
        return position == closing;
      }
      position = skipSpaces(data, position + 1, closing);
    }
  }

  /**
   * Returns the index after the element and its trailing spaces, or -1 if it has no closing quote.
   */
  private int readQuoted(byte[] data, int start, int end) {
    byte[] output = content.getData();
    int length = content.getLength();
    int position = start;
    while (position < end && data[position] != '"') {
      position += data[position] == '\\' ? 1 : 0;
      output[length++] = data[position++];
    }
    content.setLength(length);
    finishElement(false);
    return position < end ? skipSpaces(data, position + 1, end) : -1;
  }

  /** Returns the index after the element and its trailing spaces, or -1 if it is empty. */
  private int readBare(byte[] data, int start, int end) {
    int position = start;
    byte[] output = content.getData();
    int length = content.getLength();
    int trimmedEnd = start;
    while (position < end
        && (!isSyntax(data[position]) || (data[position] == '\\' && position + 1 < end))) {
      boolean isSignificant = !isSpace(data[position]);
      position += data[position] == '\\' ? 1 : 0;
      output[length++] = data[position++];
      if (isSignificant) {
        content.setLength(length);
        trimmedEnd = position;
      }
    }
    finishElement(isNullKeyword(data, start, trimmedEnd));
    return position > start ? position : -1;
  }

  private void finishElement(boolean isNull) {
    addElement(count == 0 ? 0 : ends[count - 1], content.getLength(), isNull);
  }

  private void addElement(int start, int end, boolean isNull) {
    if (count == starts.length) {
      HeapGuard.requireSpace(18L * count);
      starts = Arrays.copyOf(starts, 2 * count);
      ends = Arrays.copyOf(ends, starts.length);
      nulls = Arrays.copyOf(nulls, starts.length);
    }
    starts[count] = start;
    ends[count] = end;
    nulls[count++] = isNull;
  }

  private static int skipSpaces(byte[] data, int start, int end) {
    int position = start;
    while (position < end && isSpace(data[position])) {
      position++;
    }
    return position;
  }

  private static int trimSpaces(byte[] data, int start, int end) {
    int position = end;
    while (position > start && isSpace(data[position - 1])) {
      position--;
    }
    return position;
  }

  static boolean isSpace(byte value) {
    return value == ' ' || (value >= '\t' && value <= '\r');
  }

  static boolean isSyntax(byte value) {
    return value == ',' || value == '"' || value == '\\' || value == '{' || value == '}';
  }

  public static boolean isNullKeyword(byte[] data, int start, int end) {
    return end - start == 4
        && (data[start] | 0x20) == 'n'
        && (data[start + 1] | 0x20) == 'u'
        && (data[start + 2] | 0x20) == 'l'
        && (data[start + 3] | 0x20) == 'l';
  }
}
