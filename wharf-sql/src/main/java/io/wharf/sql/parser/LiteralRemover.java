package io.wharf.sql.parser;

import io.wharf.error.WharfException;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Removes everything from a statement's text that can hold a value: its literals and comments. */
public final class LiteralRemover {
  private static final String PLACEHOLDER = "?";
  private static final String ELLIPSIS = "...";

  /** The words that can name a column, but without which a statement is hard to recognize. */
  private static final Set<String> COMMON_KEYWORDS =
      Keywords.splitWords(
          """
          alter between by conflict copy delete domain drop erase exists explain grant if insert
          matched merge optimize policy restore revoke role schema set truncate update vacuum values
          view""");

  private LiteralRemover() {}

  /**
   * Returns {@code text} with a placeholder for each literal, and for each list of literals. The
   * result ends before an unterminated or invalid token, so {@code text} may be a prefix.
   *
   * @param isKnownName false for an identifier that may be a string in the wrong quotes
   */
  public static String removeLiterals(String text, Predicate<String> isKnownName, int maxLength) {
    StringBuilder result = new StringBuilder();
    Lexer lexer = new Lexer(text);
    try {
      Token previous = null;
      for (Token token = lexer.readToken();
          token.kind() != Token.Kind.END;
          token = lexer.readToken()) {
        if (result.length() >= maxLength) {
          return result + " " + ELLIPSIS;
        }
        boolean isValue = isValue(token, previous, isKnownName);
        if (!isValue || !tryExtendList(result)) {
          result.append(previous != null && previous.end() < token.start() ? " " : "");
          result.append(isValue ? PLACEHOLDER : text.substring(token.start(), token.end()));
        }
        previous = token;
      }
    } catch (WharfException _) {
      result.append(' ').append(ELLIPSIS);
    }
    return result.toString();
  }

  private static boolean isValue(
      Token token, @Nullable Token previous, Predicate<String> isKnownName) {
    return switch (token.kind()) {
      case STRING, NUMBER -> true;
      case QUOTED_IDENTIFIER -> !isKnownName.test(token.text());
      case WORD ->
          (token.is("true") || token.is("false"))
              ? (previous == null || !previous.is("is"))
              : (token.isIdentifier()
                  && !token.isKeywordIn(COMMON_KEYWORDS)
                  && !isKnownName.test(token.text()));
      case PARAMETER, OPERATOR, PUNCTUATION, END -> false;
    };
  }

  /** Returns false unless {@code result} ends with a placeholder or a list, and a comma. */
  private static boolean tryExtendList(StringBuilder result) {
    String end = result.substring(Math.max(0, result.length() - ELLIPSIS.length() - 1));
    if (end.endsWith(PLACEHOLDER + ",")) {
      result.append(' ').append(ELLIPSIS);
      return true;
    }
    if (end.equals(ELLIPSIS + ",")) {
      result.setLength(result.length() - 1);
      return true;
    }
    return false;
  }
}
