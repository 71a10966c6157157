package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's text of a one-dimensional array, which is also an array's representation in a
 * vector. Elements are given as their text, where null is NULL.
 */
public final class ArrayText {
  /** One element, quoted or bare, with its terminator. */
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))(?:,(?!$)|$)",
          Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern BARE_ELEMENT = Pattern.compile("(?i)(?!null\\z)[^\\s\"\\\\{},]+");

  private ArrayText() {}

  public static List<@Nullable String> parse(String literal) {
    String text = literal.trim();
    if (text.startsWith("{") && text.endsWith("}")) {
      String content = text.substring(1, text.length() - 1).trim();
      if (content.startsWith("{")) {
        throw new WharfException(
            SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
      }
      List<@Nullable String> elements = new ArrayList<>();
      Matcher matcher = ELEMENT.matcher(content);
      int end = 0;
      while (matcher.find()) {
        String quoted = matcher.group(1);
        String element =
            quoted == null ? matcher.group(2).trim() : ESCAPE.matcher(quoted).replaceAll("$1");
        elements.add(quoted == null && element.equalsIgnoreCase("null") ? null : element);
        end = matcher.end();
      }
      if (end == content.length()) {
        return elements;
      }
    }
    throw WharfException.format(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"%s\"", literal);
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
    return BARE_ELEMENT.matcher(element).matches()
        ? element
        : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  /** Returns the type that holds {@code element} exactly: each numeric has its own scale. */
  public static Type inferElementType(Type arrayType, String element) {
    Type type = arrayType.getElementType();
    return type.kind() == TypeKind.DECIMAL
        ? Decimals.inferType(TextCodec.parseNumeric(element))
        : type;
  }

  /** Returns {@code arrayType} with a scale that holds each element of a numeric {@code array}. */
  public static Type inferType(Type arrayType, Value array) {
    if (arrayType.kind() != TypeKind.DECIMAL_ARRAY || array.isNull()) {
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
