package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/**
 * Rewrites a PostgreSQL regular expression for RE2/J. Character classes cover Unicode, as in
 * PostgreSQL's locale {@code C.UTF-8}, whose digits are ASCII.
 */
final class RegexTranslator {
  /** The syntax to write. */
  enum Dialect {
    /** RE2 with its own classes, which are right only for ASCII strings. */
    ASCII,
    /** RE2, whose word boundaries are right only for strings without other letters than ASCII. */
    UNICODE,
    /** The same syntax, but RE2 only tests characters, and {@link SubmatchResolver} searches. */
    UNICODE_BOUNDARIES
  }

  private static final int MAX_TRANSLATED_LENGTH = 4 << 20;
  private static final Pattern COLLATING_ELEMENT = Pattern.compile("\\[([.=])(?:.|[\\w-]+)\\1\\]");

  /** The members of each class, as text within brackets. They are computed at the first use. */
  private static final class Members {
    /** Letters are named by category, because RE2/J folds the case of a range one by one. */
    static final String ALPHABETIC =
        "\\p{L}"
            + formatRanges(point -> Character.isAlphabetic(point) && !Character.isLetter(point));

    static final Map<String, String> BY_NAME =
        Map.ofEntries(
            Map.entry("\\w", ALPHABETIC + "0-9_"),
            Map.entry(
                "\\W",
                formatRanges(
                    point ->
                        !Character.isAlphabetic(point)
                            && point != '_'
                            && (point < '0' || point > '9'))),
            Map.entry("\\s", formatRanges(RegexTranslator::isSpace)),
            Map.entry("[:word:]", ALPHABETIC + "0-9_"),
            Map.entry("[:alpha:]", ALPHABETIC),
            Map.entry("[:alnum:]", ALPHABETIC + "0-9"),
            Map.entry("[:upper:]", "\\p{Lu}"),
            Map.entry("[:lower:]", "\\p{Ll}"),
            Map.entry("[:space:]", formatRanges(RegexTranslator::isSpace)),
            Map.entry("[:punct:]", "\\p{P}\\p{S}"),
            Map.entry("[:cntrl:]", "\\p{Cc}"),
            Map.entry("\\S", formatLettersAnd(point -> !isSpace(point))),
            Map.entry(
                "[:graph:]", formatLettersAnd(point -> !isSpace(point) && isPrintable(point))),
            Map.entry("[:print:]", formatLettersAnd(RegexTranslator::isPrintable)));

    private Members() {}
  }

  private RegexTranslator() {}

  static String translate(String pattern, Dialect dialect, boolean multiline) {
    StringBuilder result = new StringBuilder();
    // The index of the first member of the open bracket expression, or -1 outside of one.
    int membersStart = -1;
    boolean excludesNewline = false;
    for (int index = 0; index < pattern.length(); ) {
      boolean inBrackets = membersStart >= 0;
      String token = pattern.substring(index, findTokenEnd(pattern, index, inBrackets));
      if (inBrackets && token.equals("]") && index > membersStart) {
        membersStart = -1;
        result.append(excludesNewline ? "\\n]" : token);
      } else if (inBrackets && pattern.startsWith("-]", index)) {
        // The hyphen must not form a range with the newline that may be appended.
        result.append("\\-");
      } else if (inBrackets
          && COLLATING_ELEMENT.matcher(pattern).region(index, pattern.length()).lookingAt()) {
        throw new WharfException(
            SqlState.INVALID_REGULAR_EXPRESSION,
            "invalid regular expression: collating elements and equivalence classes are not supported");
      } else if (!inBrackets && token.startsWith("[")) {
        excludesNewline = multiline && token.equals("[^");
        membersStart = index + token.length();
        result.append(token);
      } else {
        result.append(translateToken(token, inBrackets, dialect));
      }
      index += token.length();
      if (dialect != Dialect.ASCII) {
        requireBoundedLength(result);
      }
    }
    return result.toString();
  }

  static void requireBoundedLength(StringBuilder translation) {
    if (translation.length() > MAX_TRANSLATED_LENGTH) {
      throw WharfException.format(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "the classes of the regular expression expand to more than %d characters",
          MAX_TRANSLATED_LENGTH);
    }
  }

  private static int findTokenEnd(String pattern, int index, boolean inBrackets) {
    if (inBrackets && pattern.startsWith("[:", index)) {
      int end = index + 2;
      while (end < pattern.length() && Character.isLetter(pattern.charAt(end))) {
        end++;
      }
      return pattern.startsWith(":]", end) ? end + 2 : index + 1;
    }
    if (pattern.startsWith("\\x", index)) {
      int end = index + 2;
      while (end < pattern.length() && HexFormat.isHexDigit(pattern.charAt(end))) {
        end++;
      }
      return end;
    }
    boolean isPair =
        pattern.charAt(index) == '\\' || (!inBrackets && pattern.startsWith("[^", index));
    return Math.min(index + (isPair ? 2 : 1), pattern.length());
  }

  private static String translateToken(String token, boolean inBrackets, Dialect dialect) {
    // PostgreSQL reads every hexadecimal digit, and the libraries only two.
    if (token.startsWith("\\x") && token.length() > 2) {
      return "\\x{" + token.substring(2) + "}";
    }
    // RE2's own class of spaces lacks the vertical tab.
    String members =
        dialect != Dialect.ASCII && token.length() > 1
            ? Members.BY_NAME.get(token)
            : switch (token) {
              case "\\s" -> "[:space:]";
              case "\\S" -> "[:^space:]";
              default -> null;
            };
    if (members != null) {
      return inBrackets ? members : "[" + members + "]";
    }
    return switch (token) {
      case "\\y" -> "\\b";
      case "\\Y" -> "\\B";
      case "\\Z" -> "\\z";
      case "\\b" -> "\\x08";
      case "\\B" -> "\\\\";
      case "\\v" -> "\\x0B";
      default -> token;
    };
  }

  private static boolean isSpace(int point) {
    return Character.isSpaceChar(point) || (point >= '\t' && point <= '\r') || point == 0x85;
  }

  private static boolean isPrintable(int point) {
    return Character.isDefined(point) && !Character.isISOControl(point);
  }

  private static String formatLettersAnd(IntPredicate isMember) {
    return "\\p{L}" + formatRanges(point -> !Character.isLetter(point) && isMember.test(point));
  }

  private static String formatRanges(IntPredicate isMember) {
    StringBuilder ranges = new StringBuilder();
    for (int point = 0; point <= Character.MAX_CODE_POINT; point++) {
      if (isMember.test(point)) {
        int first = point;
        while (point < Character.MAX_CODE_POINT && isMember.test(point + 1)) {
          point++;
        }
        ranges.append("\\x{%x}-\\x{%x}".formatted(first, point));
      }
    }
    return ranges.toString();
  }
}
