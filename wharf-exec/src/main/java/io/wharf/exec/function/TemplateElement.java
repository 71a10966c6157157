package io.wharf.exec.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One keyword, or one literal character, of a {@code to_char} template for dates and times.
 *
 * @param keyword in upper case; empty for a literal
 * @param text as the template spells it
 * @param unpadded whether the prefix FM is present, or TM before a name
 * @param ordinalSuffix TH, th or empty
 * @param isSeparator whether it is an unquoted ASCII space or punctuation mark
 */
record TemplateElement(
    String keyword, String text, boolean unpadded, String ordinalSuffix, boolean isSeparator) {
  private static final String KEYWORDS =
      "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IW|IDDD|ID|I|BC|AD|B\\.C\\.|A\\.D\\.|RM|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|CC|J|Q|TZH|TZM|TZ|OF|FX";
  private static final Pattern ELEMENT =
      Pattern.compile(
          "(?<fill>FM|fm)?(?<translation>TM|tm)?(?<keyword>Month|Mon|Day|Dy|"
              + KEYWORDS
              + "|"
              + KEYWORDS.toLowerCase(Locale.ROOT)
              + ")(?<ordinal>TH|th)?"
              + "|\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"?|\\\\(?<escaped>\")|(?<literal>.)",
          Pattern.DOTALL);

  static List<TemplateElement> parseAll(String template) {
    List<TemplateElement> elements = new ArrayList<>();
    Matcher matcher = ELEMENT.matcher(template);
    while (matcher.find()) {
      String keyword = matcher.group("keyword");
      if (keyword != null) {
        elements.add(
            new TemplateElement(
                keyword.toUpperCase(Locale.ROOT),
                keyword,
                matcher.group("fill") != null
                    || (matcher.group("translation") != null && keyword.matches("(?i)month|day")),
                Objects.requireNonNullElse(matcher.group("ordinal"), ""),
                false));
      }
      Stream.of("quoted", "escaped", "literal")
          .map(matcher::group)
          .filter(Objects::nonNull)
          .flatMapToInt(text -> text.replaceAll("\\\\(.)", "$1").codePoints())
          .forEach(
              character ->
                  elements.add(
                      new TemplateElement(
                          "",
                          Character.toString(character),
                          false,
                          "",
                          matcher.group("literal") != null && isSeparatorCharacter(character))));
    }
    return elements;
  }

  static boolean isSeparatorCharacter(int character) {
    return character < 0x7F && !Character.isLetterOrDigit(character);
  }

  /** Returns the digit count to which a numeric keyword is padded, or 0 for another element. */
  int getWidth() {
    return switch (keyword) {
      case "Y", "I", "ID", "D", "W", "J", "Q", "SSSS", "SSSSS" -> 1;
      case "HH24", "HH12", "HH", "MI", "SS", "YY", "IY", "IW", "MM", "DD", "WW", "CC", "TZM" -> 2;
      case "MS", "YYY", "IYY", "IDDD", "DDD" -> 3;
      case "YYYY", "IYYY" -> 4;
      case "US" -> 6;
      default -> keyword.startsWith("FF") ? keyword.charAt(2) - '0' : 0;
    };
  }

  /** Returns whether the element's text may start with a digit. */
  boolean isNumeric() {
    return getWidth() > 0 || (keyword.isEmpty() && Character.isDigit(text.charAt(0)));
  }

  boolean isFraction() {
    return keyword.equals("MS") || keyword.equals("US") || keyword.startsWith("FF");
  }
}
