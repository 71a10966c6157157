package io.wharf.exec.function;

import com.google.re2j.Pattern;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.function.RegexNode.Anchor;
import io.wharf.exec.function.RegexNode.Greediness;
import io.wharf.exec.function.RegexTranslator.Dialect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/** Parses the structure of a regular expression. RE2/J validates its escapes and brackets. */
final class RegexParser {
  private static final int MAX_DEPTH = 100;
  private static final java.util.regex.Pattern QUANTIFIER =
      java.util.regex.Pattern.compile(
          "(?:[*+?]|\\{(?<min>0|[1-9]\\d{0,3})(?:,(?<max>0|[1-9]\\d{0,3}|))?\\})(?<lazy>\\?)?");
  static final java.util.regex.Pattern ATOM =
      java.util.regex.Pattern.compile(
          "(?s)\\[\\^?+\\]?+(?:\\[:\\^?\\w+:\\]|\\\\.|[^\\]])*+\\]|\\\\[xpP]\\{[^}]*\\}|\\\\[pP]."
              + "|\\\\x\\p{XDigit}+|\\\\[0-7]{1,3}|\\\\?.");

  private final String pattern;
  private final Dialect dialect;
  private final int options;
  private final Map<String, Pattern> compiledClasses = new HashMap<>();
  private int index;
  private int groupCount;

  private RegexParser(String pattern, Dialect dialect, int options) {
    this.pattern = pattern;
    this.dialect = dialect;
    this.options = options;
  }

  /** {@code options} are those of RE2/J, which tests the characters in {@code dialect}. */
  static RegexNode parse(String pattern, Dialect dialect, int options) {
    return new RegexParser(pattern, dialect, options).parseAlternation(0);
  }

  private RegexNode parseAlternation(int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("more than " + MAX_DEPTH + " nested parentheses");
    }
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> items = new ArrayList<>();
      while (index < pattern.length() && "|)".indexOf(pattern.charAt(index)) < 0) {
        items.add(parseQuantifier(parseAtom(depth)));
      }
      branches.add(new RegexNode.Sequence(items));
    } while (accept("|"));
    if (accept(")") != (depth > 0)) {
      throw createError("parentheses are not balanced");
    }
    return branches.size() == 1 ? branches.getFirst() : new RegexNode.Alternation(branches);
  }

  private RegexNode parseAtom(int depth) {
    if (accept("(")) {
      int number = accept("?:") ? 0 : ++groupCount;
      if (accept("?")) {
        throw createError(
            "\"(?\" can only begin \"(?:\", or the options i, c, n, m and s at the start");
      }
      RegexNode body = parseAlternation(depth + 1);
      return number == 0 ? body : new RegexNode.Group(number, body);
    }
    Matcher atom = ATOM.matcher(pattern).region(index, pattern.length());
    String token = atom.lookingAt() ? atom.group() : pattern.substring(index);
    index += token.length();
    if (token.equals("{") && index < pattern.length() && Character.isDigit(pattern.charAt(index))) {
      throw createError("invalid repetition count");
    }
    if (token.matches("\\\\[1-7]\\d+") && Integer.parseInt(token.substring(1)) <= groupCount) {
      throw createError("backreferences are not supported");
    }
    boolean multiline = (options & Pattern.MULTILINE) != 0;
    return switch (token) {
      case "^" -> multiline ? Anchor.LINE_START : Anchor.TEXT_START;
      case "$" -> multiline ? Anchor.LINE_END : Anchor.TEXT_END;
      case "\\A" -> Anchor.TEXT_START;
      case "\\Z", "\\z" -> Anchor.TEXT_END;
      case "\\y" -> Anchor.WORD_BOUNDARY;
      case "\\Y" -> Anchor.NO_WORD_BOUNDARY;
      case "\\Q" -> throw createError("the escape \\Q is not supported");
      default ->
          new RegexNode.CharacterClass(
              point -> compileClass(token, multiline).matches(Character.toString(point)));
    };
  }

  private Pattern compileClass(String token, boolean multiline) {
    return compiledClasses.computeIfAbsent(
        token, _ -> Pattern.compile(RegexTranslator.translate(token, dialect, multiline), options));
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    Matcher quantifier = QUANTIFIER.matcher(pattern).region(index, pattern.length());
    if (!quantifier.lookingAt()) {
      return atom;
    }
    char symbol = pattern.charAt(index);
    index = quantifier.end();
    Greediness greediness = quantifier.group("lazy") == null ? Greediness.GREEDY : Greediness.LAZY;
    if (symbol != '{') {
      return new RegexNode.Repetition(
          atom, symbol == '+' ? 1 : 0, symbol == '?' ? 1 : RegexNode.UNBOUNDED, greediness);
    }
    int min = Integer.parseInt(quantifier.group("min"));
    String maxText = quantifier.group("max");
    int max =
        maxText == null ? min : maxText.isEmpty() ? RegexNode.UNBOUNDED : Integer.parseInt(maxText);
    return max == 0
        ? new RegexNode.Sequence(List.of())
        : new RegexNode.Repetition(atom, min, max, maxText == null ? Greediness.NONE : greediness);
  }

  private boolean accept(String token) {
    boolean found = pattern.startsWith(token, index);
    index += found ? token.length() : 0;
    return found;
  }

  private static WharfException createError(String cause) {
    return new WharfException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + cause);
  }
}
