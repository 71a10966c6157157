package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.ArrayElements;
import io.wharf.text.ArrayText;
import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions of arrays, which are held as {@link ArrayText}. An instance serves one call. */
final class ArrayFunctions {
  private static final Pattern NAME_PART =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"\\s*+|([^\".]++))(?:\\.(?!\\z)|\\z)");

  private final ArrayElements parsedElements = new ArrayElements();
  private final ParsedArgument<ArrayElements> array =
      new ParsedArgument<>(
          0,
          (data, start, end) -> {
            parsedElements.parse(data, start, end);
            return parsedElements;
          },
          /* reusesResult= */ true);

  static void construct(Invocation call) {
    List<@Nullable String> elements = new ArrayList<>();
    for (int index = 0; index < call.getArgumentCount(); index++) {
      elements.add(call.isNull(index) ? null : bufferArgument(call, index).toString());
    }
    call.returnString(ArrayText.format(elements));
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
    List<@Nullable String> elements = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      if (!call.isNull(index)) {
        elements.addAll(ArrayText.parse(call.getString(index)));
      }
    }
    call.returnString(ArrayText.format(elements));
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
              ? matcher.group(2).trim().toLowerCase(Locale.ROOT)
              : quoted.replace("\"\"", "\""));
      end = matcher.end();
    }
    if (end != name.length()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"%s\"", name);
    }
    call.returnString(ArrayText.format(parts));
  }

  void countElements(Invocation call) {
    call.returnLong(array.getValue(call).getCount());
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
    ArrayElements elements = array.getValue(call);
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    for (int index = 0; index < elements.getCount(); index++) {
      if (index > 0) {
        text.appendByte(',');
      }
      if (elements.isNull(index)) {
        text.append(ArrayText.formatElement(null));
      } else {
        ArrayText.appendElement(
            elements.getData(), elements.getStart(index), elements.getEnd(index), text);
      }
    }
    text.appendByte('}');
    call.returnBuffer();
  }

  void joinElements(Invocation call) {
    ArrayElements elements = array.getValue(call);
    TextBuffer text = call.startBuffer();
    boolean isFirst = true;
    for (int index = 0; index < elements.getCount(); index++) {
      if (!elements.isNull(index)) {
        if (!isFirst) {
          call.appendBytes(1);
        }
        isFirst = false;
        text.append(elements.getData(), elements.getStart(index), elements.getEnd(index));
      }
    }
    call.returnBuffer();
  }

  /** Three-valued, like IN. It compares texts, so equal elements must have equal texts. */
  void testEqualsAny(Invocation call) {
    if (call.isNull(0)) {
      call.returnNull();
      return;
    }
    ArrayElements elements = array.getValue(call);
    TextBuffer operand = call.isNull(1) ? null : bufferArgument(call, 1);
    boolean isUnknown = false;
    for (int index = 0; index < elements.getCount(); index++) {
      if (operand == null || elements.isNull(index)) {
        isUnknown = true;
      } else if (Arrays.equals(
          operand.getData(),
          0,
          operand.getLength(),
          elements.getData(),
          elements.getStart(index),
          elements.getEnd(index))) {
        call.returnBoolean(true);
        return;
      }
    }
    if (isUnknown) {
      call.returnNull();
    } else {
      call.returnBoolean(false);
    }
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
