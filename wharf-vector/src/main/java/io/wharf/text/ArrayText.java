package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's text of a one-dimensional array, which is also an array's representation in a
 * vector. Elements are given as their text, where null is NULL.
 */
public final class ArrayText {
  private static final byte[] NULL = "NULL".getBytes(UTF_8);

  private ArrayText() {}

  public static List<@Nullable String> parse(String literal) {
    byte[] text = literal.getBytes(UTF_8);
    ArrayElements elements = new ArrayElements();
    elements.parse(text, 0, text.length);
    return elements.toList();
  }

  public static String format(List<? extends @Nullable String> elements) {
    return elements.stream()
        .map(ArrayText::formatElement)
        .collect(Collectors.joining(",", "{", "}"));
  }

  public static String formatElement(@Nullable String element) {
    if (element == null) {
      return "NULL";
    }
    byte[] bytes = element.getBytes(UTF_8);
    TextBuffer text = new TextBuffer();
    appendElement(bytes, 0, bytes.length, text);
    return text.toString();
  }

  /** Appends what precedes an element of an array, whose opening brace {@code output} has. */
  public static void startElement(TextBuffer output) {
    if (output.getData()[output.getLength() - 1] != '{') {
      output.appendByte(',');
    }
  }

  /**
   * Returns the index after the element of an array value that starts at {@code start}, with its
   * quotes.
   */
  public static int findElementEnd(byte[] data, int start, int closingBraceIndex) {
    return data[start] == '"'
        ? JsonText.findStringEnd(data, start)
        : Delimiters.find(data, start, closingBraceIndex, ',');
  }

  /** Returns the number of elements of the array value {@code data[start, end)}. */
  public static int countElements(byte[] data, int start, int end) {
    int commaCount = Delimiters.countUnquoted(data, start, end, ',');
    if (commaCount >= 0) {
      return commaCount + Math.min(end - start - "{}".length(), 1);
    }
    int count = 0;
    for (int position = start + 1; position < end - 1; count++) {
      position = findElementEnd(data, position, end - 1) + 1;
    }
    return count;
  }

  public static void appendNull(TextBuffer output) {
    output.append(NULL, 0, NULL.length);
  }

  /** Appends the element {@code data[start, end)} to {@code output}, in quotes if it needs them. */
  public static void appendElement(byte[] data, int start, int end, TextBuffer output) {
    int index = start;
    while (index < end
        && !ArrayElements.isSyntax(data[index])
        && !ArrayElements.isSpace(data[index])) {
      index++;
    }
    if (index == end && start < end && !ArrayElements.isNullKeyword(data, start, end)) {
      output.append(data, start, end);
      return;
    }
    output.appendByte('"');
    for (index = start; index < end; index++) {
      if (data[index] == '"' || data[index] == '\\') {
        output.appendByte('\\');
      }
      output.appendByte(data[index]);
    }
    output.appendByte('"');
  }

  /**
   * Returns the type of {@code element}. A numeric has its own scale, unless the array declares
   * one.
   */
  public static Type inferElementType(Type arrayType, String element) {
    Type type = arrayType.getElementType();
    return type.kind() == TypeKind.DECIMAL && type.variant() != Type.Variant.DECLARED
        ? Decimals.inferType(TextCodec.parseNumeric(element))
        : type;
  }

  /** Returns {@code arrayType} with a scale that holds each element of a numeric {@code array}. */
  public static Type inferType(Type arrayType, Value array) {
    if (arrayType.kind() != TypeKind.DECIMAL_ARRAY
        || arrayType.getElementType().variant() == Type.Variant.DECLARED
        || array.isNull()) {
      return arrayType;
    }
    int scale = 0;
    for (String element : parse(array.toString())) {
      if (element != null) {
        scale = Math.max(scale, inferElementType(arrayType, element).scale());
      }
    }
    return Type.decimal(Type.MAX_DECIMAL_PRECISION, scale)
        .withVariant(Type.Variant.UNCONSTRAINED)
        .getArrayType();
  }
}
