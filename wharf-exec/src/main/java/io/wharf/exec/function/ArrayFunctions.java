package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.ArrayText;
import io.wharf.text.TextBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Functions of arrays, which are held as {@link ArrayText}. An instance serves one call. */
final class ArrayFunctions {
  private static final Pattern NAME_PART =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"\\s*+|([^\".]++))(?:\\.(?!\\z)|\\z)");

  private final ParsedArgument<List<@Nullable String>> array =
      new ParsedArgument<>(0, ArrayText::parse);

  static void construct(Invocation call) {
    List<@Nullable String> elements = new ArrayList<>();
    for (int index = 0; index < call.getArgumentCount(); index++) {
      elements.add(formatArgument(call, index));
    }
    call.returnString(ArrayText.format(elements));
  }

  static void formatElement(Invocation call) {
    call.returnString(ArrayText.formatElement(formatArgument(call, 0)));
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
    String text = call.getString(0);
    if (call.isNull(1)) {
      call.returnString(ArrayText.format(text.codePoints().mapToObj(Character::toString).toList()));
      return;
    }
    String delimiter = call.getString(1);
    List<String> elements =
        delimiter.isEmpty() ? List.of(text) : List.of(text.split(Pattern.quote(delimiter), -1));
    call.returnString(ArrayText.format(text.isEmpty() ? List.of() : elements));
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
    call.returnLong(array.getValue(call).size());
  }

  void getElement(Invocation call) {
    List<@Nullable String> elements = array.getValue(call);
    long subscript = call.getLong(1);
    String element =
        subscript < 1 || subscript > elements.size() ? null : elements.get((int) subscript - 1);
    if (element == null) {
      call.returnNull();
    } else {
      call.getOutput().appendValue(call.getCodec().parse(call.getResultType(), element));
    }
  }

  void joinElements(Invocation call) {
    call.returnString(
        array.getValue(call).stream()
            .filter(Objects::nonNull)
            .collect(Collectors.joining(call.getString(1))));
  }

  /** Three-valued, like IN. It compares texts, so equal elements must have equal texts. */
  void testEqualsAny(Invocation call) {
    if (call.isNull(0)) {
      call.returnNull();
      return;
    }
    List<@Nullable String> elements = array.getValue(call);
    String operand = formatArgument(call, 1);
    if (operand != null && elements.contains(operand)) {
      call.returnBoolean(true);
    } else if (!elements.isEmpty() && (operand == null || elements.contains(null))) {
      call.returnNull();
    } else {
      call.returnBoolean(false);
    }
  }

  /** Returns null for NULL. */
  private static @Nullable String formatArgument(Invocation call, int index) {
    if (call.isNull(index)) {
      return null;
    }
    if (call.getType(index).isString()) {
      return call.getString(index);
    }
    TextBuffer text = call.startBuffer();
    call.appendText(index);
    return text.toString();
  }
}
