package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** Rewrites the patterns of LIKE ... ESCAPE and SIMILAR TO. */
final class PatternSyntax {
  private static final int NO_ESCAPE = -1;

  private PatternSyntax() {}

  /** Returns the LIKE pattern with a backslash as its escape character. */
  static String convertLikeEscape(String pattern, String escapeText) {
    int escape = parseEscape(escapeText);
    StringBuilder result = new StringBuilder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!escaped && character == escape) {
        result.append('\\');
      } else if (!escaped && character == '\\') {
        result.append("\\\\");
      } else {
        result.appendCodePoint(character);
      }
      escaped = !escaped && character == escape;
    }
    return result.toString();
  }

  /** Returns a regular expression that matches the strings that are SIMILAR TO {@code pattern}. */
  static String convertSimilarTo(String pattern, String escapeText) {
    int escape = parseEscape(escapeText);
    StringBuilder result = new StringBuilder("^(?:");
    boolean escaped = false;
    int bracketDepth = 0;
    // The index in result of the first member of the open bracket expression, which may be "]".
    int membersStart = 0;
    for (int character : pattern.codePoints().toArray()) {
      if (escaped && character == '"' && bracketDepth == 0) {
        // The separators of substring(... SIMILAR ...) only divide the pattern into groups.
        result.append(")(?:");
      } else if (escaped) {
        result.append('\\').appendCodePoint(character);
      } else if (character != escape) {
        if (character == '[' && bracketDepth++ == 0) {
          membersStart = result.length() + 1;
        } else if (character == '^'
            && result.length() == membersStart
            && result.charAt(membersStart - 1) == '[') {
          membersStart++;
        } else if (character == ']' && bracketDepth > 0 && result.length() > membersStart) {
          bracketDepth--;
        }
        result.append(
            bracketDepth > 0 && character != '\\'
                ? Character.toString(character)
                : switch (character) {
                  case '%' -> ".*";
                  case '_' -> ".";
                  case '(' -> "(?:";
                  case '\\', '.', '^', '$' -> "\\" + Character.toString(character);
                  default -> Character.toString(character);
                });
      }
      escaped = !escaped && character == escape;
    }
    return result.append(")$").toString();
  }

  private static int parseEscape(String text) {
    if (text.codePointCount(0, text.length()) > 1) {
      throw WharfException.format(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string \"%s\": it must be empty or one character",
          text);
    }
    return text.isEmpty() ? NO_ESCAPE : text.codePointAt(0);
  }
}
