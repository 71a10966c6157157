package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.ArrayCodec;
import io.wharf.text.ArrayElements;
import io.wharf.text.ArrayText;
import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Functions of arrays, which are held as {@link ArrayText}. An instance serves one call. */
final class ArrayFunctions {
  private static final Pattern NAME_PART =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"\\s*+|([^\".]++))(?:\\.(?!\\z)|\\z)");

  private final ArrayElements parsedElements = new ArrayElements();
  private final ParsedArgument<ArrayElements> array =
      new ParsedArgument<>(
          0,
          (data, start, end) -> {
            parsedElements.split(data, start, end);
            return parsedElements;
          },
          /* reusesResult= */ true);

  static void construct(Invocation call) {
    ArrayCodec codec = call.getCodec().getArrayCodec();
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    for (int index = 0; index < call.getArgumentCount(); index++) {
      codec.appendElement(call.getType(index), call.getColumn(index), call.getRow(), text);
    }
    text.appendByte('}');
    call.returnBuffer();
  }

  static void formatElement(Invocation call) {
    if (call.isNull(0)) {
      call.returnString(ArrayText.formatElement(null));
      return;
    }
    // The quoted text follows the plain one in the buffer.
    TextBuffer text = bufferArgument(call, 0);
    int start = text.getLength();
    ArrayText.appendElement(text.getData(), 0, start, text);
    call.getOutput().appendBytes(text.getData(), start, text.getLength());
  }

  /** A NULL array counts as empty, unless both are NULL. */
  static void concatenate(Invocation call) {
    if (call.isNull(0) && call.isNull(1)) {
      call.returnNull();
      return;
    }
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    appendElements(call, 0, text);
    appendElements(call, 1, text);
    text.appendByte('}');
    call.returnBuffer();
  }

  /**
   * Appends the elements of the array argument at {@code index} to the unfinished array in {@code
   * text}.
   */
  static void appendElements(Invocation call, int index, TextBuffer text) {
    if (!call.isNull(index) && call.getByteCount(index) > "{}".length()) {
      ArrayText.startElement(text);
      text.append(call.getData(index), call.getStart(index) + 1, call.getEnd(index) - 1);
    }
  }

  /** A NULL delimiter separates all characters. */
  static void splitString(Invocation call) {
    if (call.isNull(0)) {
      call.returnNull();
      return;
    }
    byte[] data = call.getData(0);
    int end = call.getEnd(0);
    int delimiterLength = call.isNull(1) ? 0 : call.getByteCount(1);
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    int start = call.getStart(0);
    for (boolean hasNext = start < end; hasNext; ) {
      int elementEnd = findElementEnd(call, start, end);
      ArrayText.appendElement(data, start, elementEnd, text);
      start = elementEnd + delimiterLength;
      hasNext = elementEnd < end;
      if (hasNext) {
        text.appendByte(',');
      }
    }
    text.appendByte('}');
    call.returnBuffer();
  }

  private static int findElementEnd(Invocation call, int start, int end) {
    if (call.isNull(1)) {
      return Utf8.skipCharacters(call.getData(0), start, end, 1);
    }
    int index =
        call.getByteCount(1) == 0
            ? -1
            : ByteSearch.findFirst(
                call.getData(0), start, end, call.getData(1), call.getStart(1), call.getEnd(1));
    return index < 0 ? end : index;
  }

  /**
   * Splits a qualified name. Unlike in PostgreSQL, an unquoted part may have spaces, as type names
   * do.
   */
  static void parseIdentifier(Invocation call) {
    String name = call.getString(0);
    List<String> parts = new ArrayList<>();
    Matcher matcher = NAME_PART.matcher(name);
    int end = -1;
    while (matcher.find()) {
      String quoted = matcher.group(1);
      parts.add(
          quoted == null
              ? Utf8.foldIdentifier(matcher.group(2).trim())
              : quoted.replace("\"\"", "\""));
      end = matcher.end();
    }
    if (end != name.length()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"%s\"", name);
    }
    call.returnString(ArrayText.format(parts));
  }

  static void countElements(Invocation call) {
    call.returnLong(ArrayText.countElements(call.getData(0), call.getStart(0), call.getEnd(0)));
  }

  void getElement(Invocation call) {
    ArrayElements elements = array.getValue(call);
    long subscript = call.getLong(1);
    int index = (int) subscript - 1;
    if (subscript < 1 || subscript > elements.getCount() || elements.isNull(index)) {
      call.returnNull();
    } else if (call.getResultType().holdsAnyString()) {
      call.getOutput()
          .appendBytes(elements.getData(), elements.getStart(index), elements.getEnd(index));
    } else {
      call.getCodec()
          .parse(
              call.getResultType(),
              elements.getData(),
              elements.getStart(index),
              elements.getEnd(index),
              call.getOutput());
    }
  }

  /** Casts a text to an array of strings, whose elements need no conversion. */
  void normalizeStrings(Invocation call) {
    parsedElements.parse(call.getData(0), call.getStart(0), call.getEnd(0));
    returnElements(call, parsedElements, 0, Integer.MAX_VALUE);
  }

  void takeSlice(Invocation call) {
    returnElements(call, array.getValue(call), Math.max(call.getInt(1), 1) - 1, call.getInt(2));
  }

  private static void returnElements(
      Invocation call, ArrayElements elements, int startIndex, int endIndex) {
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    for (int index = startIndex; index < Math.min(endIndex, elements.getCount()); index++) {
      elements.appendElement(index, text);
    }
    text.appendByte('}');
    call.returnBuffer();
  }

  /** A NULL element is spelled as the third argument, or omitted if that is NULL. */
  void joinElements(Invocation call) {
    if (call.isNull(0) || call.isNull(1)) {
      call.returnNull();
      return;
    }
    ArrayElements elements = array.getValue(call);
    TextBuffer text = call.startBuffer();
    boolean isFirst = true;
    for (int index = 0; index < elements.getCount(); index++) {
      if (!elements.isNull(index) || !call.isNull(2)) {
        if (!isFirst) {
          call.appendBytes(1);
        }
        isFirst = false;
        if (elements.isNull(index)) {
          call.appendBytes(2);
        } else {
          text.append(elements.getData(), elements.getStart(index), elements.getEnd(index));
        }
      }
    }
    call.returnBuffer();
  }

  /** Returns the call's buffer, set to the text of a non-null argument. */
  private static TextBuffer bufferArgument(Invocation call, int index) {
    TextBuffer text = call.startBuffer();
    if (call.getType(index).isString()) {
      call.appendBytes(index);
    } else {
      call.appendText(index);
    }
    return text;
  }
}
