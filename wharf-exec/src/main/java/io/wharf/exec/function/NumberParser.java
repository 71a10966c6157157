package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@code to_number} template. As in PostgreSQL, a digit pattern consumes one character whatever
 * it is, and so does each character of literal text. Not thread-safe.
 */
final class NumberParser {
  private static final Pattern ELEMENT =
      Pattern.compile("(?is)FM|MI|PL|PR|SG|EEEE|RN|TH|\"[^\"]*\"|.");
  private static final Set<String> UNSUPPORTED_ELEMENTS =
      Set.of("EEEE", "RN", "TH", "V", "B", "C", "\\", "\"");

  private final List<String> elements = new ArrayList<>();
  private final boolean hasPoint;
  private final int integerDigitCount;
  private final int maxScale;

  private final StringBuilder digits = new StringBuilder();
  private String input = "";
  private int offset;

  /** '+' or '-', or a space before a sign is read. */
  private char sign;

  /** The digits that were read after the point, or -1 before the point. */
  private int scale;

  private NumberParser(String template) {
    for (Matcher element = ELEMENT.matcher(template); element.find(); ) {
      String text = element.group().toUpperCase(Locale.ROOT);
      if (UNSUPPORTED_ELEMENTS.contains(text)) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "to_number does not support %s in template \"%s\"",
            text,
            template);
      }
      if (text.startsWith("\"")) {
        elements.addAll(
            Collections.nCopies(
                element.group().codePointCount(0, element.group().length()) - 2, " "));
      } else {
        elements.add(
            switch (text) {
              case "0" -> "9";
              case "D" -> ".";
              case "G" -> ",";
              default -> text;
            });
      }
    }
    if (elements.indexOf(".") != elements.lastIndexOf(".")) {
      throw WharfException.format(
          SqlState.SYNTAX_ERROR, "template \"%s\" has several decimal points", template);
    }
    hasPoint = elements.contains(".");
    integerDigitCount =
        Collections.frequency(
            hasPoint ? elements.subList(0, elements.indexOf(".")) : elements, "9");
    maxScale = Collections.frequency(elements, "9") - integerDigitCount;
  }

  static RowFunction createParser() {
    ParsedArgument<NumberParser> template = new ParsedArgument<>(1, NumberParser::new);
    return call -> {
      if (call.getByteCount(1) == 0) {
        call.returnNull();
      } else {
        call.returnString(template.getValue(call).parseNumber(call.getString(0)));
      }
    };
  }

  private String parseNumber(String text) {
    input = text;
    offset = 0;
    sign = ' ';
    scale = -1;
    digits.setLength(0);
    for (int index = 0; index < elements.size() && offset < input.length(); index++) {
      switch (elements.get(index)) {
        case "9", "." -> readDigit(elements.get(index).equals("9"));
        case "," -> offset += getCharacter(0) == ',' ? 1 : 0;
        case "MI" -> readSign("-");
        case "PL" -> readSign("+");
        case "SG" -> readSign("+-");
        case "L" -> readSign("");
        case "S", "PR", "FM" -> {}
        default -> offset = input.offsetByCodePoints(offset, 1);
      }
    }
    if (digits.isEmpty()) {
      throw WharfException.format(
          SqlState.INVALID_TEXT_REPRESENTATION, "to_number finds no digit in \"%s\"", text);
    }
    BigDecimal number =
        new BigDecimal(
            new BigInteger(sign == '-' ? "-" + digits : digits.toString()), Math.max(0, scale));
    if (number.signum() != 0 && number.precision() - number.scale() > integerDigitCount) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "\"%s\" has more integer digits than the template",
          text);
    }
    return number.toPlainString();
  }

  /** Without one of {@code signs}, it skips a character that is no part of a number. */
  private void readSign(String signs) {
    if (signs.indexOf(getCharacter(0)) >= 0) {
      sign = input.charAt(offset++);
    } else if ("0123456789.,+-".indexOf(getCharacter(0)) < 0) {
      offset = input.offsetByCodePoints(offset, 1);
    }
  }

  private void readDigit(boolean mayHaveSign) {
    offset += getCharacter(0) == ' ' ? 1 : 0;
    char first = getCharacter(0);
    if (mayHaveSign
        && sign == ' '
        && digits.isEmpty()
        && (isSign(first) || (first == '<' && elements.contains("PR")))) {
      sign = first == '+' ? '+' : '-';
      offset++;
    }
    char character = getCharacter(0);
    boolean isDigit = character >= '0' && character <= '9';
    boolean isPoint = character == '.' && hasPoint && scale < 0;
    if (isDigit && scale < maxScale) {
      digits.append(character);
      scale += scale < 0 ? 0 : 1;
    } else if (isDigit) {
      offset++;
      return;
    } else if (isPoint) {
      scale = 0;
    }
    if (sign == ' ' && !digits.isEmpty()) {
      if (elements.contains("S")) {
        if ((isDigit || isPoint) && isSign(getCharacter(1))) {
          sign = input.charAt(++offset);
        }
      } else if (isSign(character)
          && (elements.contains("MI") || elements.contains("PL") || elements.contains("SG"))) {
        sign = character;
      }
    }
    offset++;
  }

  private static boolean isSign(char character) {
    return character == '+' || character == '-';
  }

  /** Returns NUL beyond the input. */
  private char getCharacter(int distance) {
    return offset + distance < input.length() ? input.charAt(offset + distance) : '\0';
  }
}
