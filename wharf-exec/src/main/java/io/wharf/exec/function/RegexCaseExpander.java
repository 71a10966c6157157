package io.wharf.exec.function;

import io.wharf.exec.function.RegexTranslator.Dialect;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Rewrites a regular expression that ignores case as one that does not. PostgreSQL matches only the
 * lower and the upper case of a pattern's character, whereas RE2/J matches every character with the
 * same case folding.
 */
final class RegexCaseExpander {
  private static final String CHARACTER =
      "\\\\x\\{[^}]*\\}|\\\\x\\p{XDigit}+|\\\\[0-7]{1,3}|\\\\?.";

  /** A class, a collating element, a character or a range within brackets. */
  private static final Pattern MEMBER =
      Pattern.compile(
          "(?s)\\[([:.=])[^\\]]{1,32}\\1\\]|(?<first>"
              + CHARACTER
              + ")(?:-(?!\\])(?<last>"
              + CHARACTER
              + "))?");

  private static final Pattern HEXADECIMAL = Pattern.compile("\\\\x\\{?0*(\\p{XDigit}{1,6})\\}?");
  private static final Pattern OCTAL = Pattern.compile("\\\\([0-7]{3})");
  private static final Pattern RE2_CLASS =
      Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+\\\\[pP]|\\[:\\^");

  /** Computed at the first use. */
  private static final class CasedCharacters {
    static final int[] POINTS =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(RegexCaseExpander::hasCases)
            .toArray();

    private CasedCharacters() {}
  }

  private RegexCaseExpander() {}

  /**
   * Returns false if RE2/J's folding is right: for ASCII on both sides, and for a pattern with a
   * class that only RE2 has.
   */
  static boolean needsExpansion(String pattern, Dialect dialect) {
    boolean isAscii =
        dialect == Dialect.ASCII
            && pattern.chars().allMatch(unit -> unit <= 0x7F)
            && !pattern.contains("\\x");
    return !isAscii && !RE2_CLASS.matcher(pattern).find();
  }

  static String expand(String pattern) {
    StringBuilder result = new StringBuilder();
    Matcher atom = RegexParser.ATOM.matcher(pattern);
    while (atom.find()) {
      String token = atom.group();
      int point = decodeCharacter(token);
      if (token.equals("[")) {
        // The bracket is never closed, which RE2/J reports.
        return pattern;
      } else if (token.startsWith("[")) {
        appendBrackets(token, result);
      } else if (hasCases(point)) {
        appendCases(point, result.append('[')).append(']');
      } else {
        result.append(token);
      }
    }
    return result.toString();
  }

  private static void appendBrackets(String token, StringBuilder result) {
    int start = token.startsWith("[^") ? 2 : 1;
    result.append(token, 0, start);
    Matcher member = MEMBER.matcher(token).region(start, token.length());
    while (member.find()) {
      appendMember(member, result);
      RegexTranslator.requireBoundedLength(result);
    }
  }

  private static void appendMember(MatchResult member, StringBuilder result) {
    String text = member.group();
    int first = member.group("first") == null ? -1 : decodeCharacter(member.group("first"));
    if (member.group("last") != null) {
      int last = decodeCharacter(member.group("last"));
      result.append(text);
      for (int point : CasedCharacters.POINTS) {
        if (first >= 0 && first <= point && point <= last) {
          appendCases(point, result);
        }
      }
    } else if (hasCases(first)) {
      appendCases(first, result);
    } else {
      result.append(text.equals("[:lower:]") || text.equals("[:upper:]") ? "[:alpha:]" : text);
    }
  }

  private static StringBuilder appendCases(int point, StringBuilder result) {
    // An escape cannot merge with a preceding hexadecimal escape, as a letter could.
    return result.append(
        "\\x{%x}\\x{%x}".formatted(Character.toLowerCase(point), Character.toUpperCase(point)));
  }

  private static boolean hasCases(int point) {
    return point >= 0 && Character.toLowerCase(point) != Character.toUpperCase(point);
  }

  /** Returns the code point that {@code token} matches, or -1 for a class or an anchor. */
  private static int decodeCharacter(String token) {
    if (!token.startsWith("\\") || token.length() == 1) {
      return token.codePointAt(0);
    }
    Matcher hexadecimal = HEXADECIMAL.matcher(token);
    if (hexadecimal.matches()) {
      return Integer.parseInt(hexadecimal.group(1), 16);
    }
    Matcher octal = OCTAL.matcher(token);
    if (octal.matches()) {
      return Integer.parseInt(octal.group(1), 8);
    }
    int escaped = token.codePointAt(1);
    if ("abfnrtv01234567".indexOf(escaped) >= 0) {
      // These characters precede all letters, so their exact values do not matter.
      return 0;
    }
    return escaped <= 0x7F && Character.isLetter(escaped) ? -1 : escaped;
  }
}
