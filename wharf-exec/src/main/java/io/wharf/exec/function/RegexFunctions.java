package io.wharf.exec.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.function.RegexTranslator.Dialect;
import io.wharf.text.ArrayText;
import io.wharf.text.TextBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Regular-expression functions on {@link RegexMatcher}, which searches in linear time. The first
 * argument is the string and the second the pattern. An instance caches the last pattern.
 */
final class RegexFunctions {
  private static final long MAX_EXPANDED_LENGTH = 100_000;
  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d*,)?(\\d{1,9}),?\\}");
  private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("^\\(\\?([icnms]+)\\)");

  private String cachedText = "";
  private String cachedFlags = "";

  private final Map<Dialect, RegexMatcher> cachedMatchers = new EnumMap<>(Dialect.class);

  void testMatch(Invocation call) {
    call.returnBoolean(startMatcher(call, call.getString(2, ""), call.getString(0)).hasMatch());
  }

  void testMatchIgnoringCase(Invocation call) {
    call.returnBoolean(startMatcher(call, "i", call.getString(0)).hasMatch());
  }

  void takeSubstring(Invocation call) {
    RegexMatcher matcher = startMatcher(call, "", call.getString(0));
    returnGroup(call, matcher, matcher.find(0), Math.min(matcher.getGroupCount(), 1));
  }

  void takeMatch(Invocation call) {
    String text = call.getString(0);
    RegexMatcher matcher = startMatcher(call, call.getString(4, ""), text);
    int occurrence = getParameter(call, 3, "n", 1);
    int group = getParameter(call, 5, "subexpr", 0);
    boolean found = findFirst(call, matcher, text);
    for (int i = 1; found && i < occurrence; i++) {
      found = findNext(matcher, text);
    }
    returnGroup(call, matcher, found, matcher.getGroupCount() == 0 && group == 1 ? 0 : group);
  }

  /** Returns the groups of the first match, or that match if the pattern has no group. */
  void listGroups(Invocation call) {
    RegexMatcher matcher = startMatcher(call, call.getString(2, ""), call.getString(0));
    if (!matcher.find(0)) {
      call.returnNull();
      return;
    }
    appendGroups(matcher, call.startBuffer());
    call.returnBuffer();
  }

  /** Returns the text of each match's groups, or of only the first without the flag g. */
  void listMatches(Invocation call) {
    String text = call.getString(0);
    String flags = call.getString(2, "");
    RegexMatcher matcher = startMatcher(call, flags.replace("g", ""), text);
    TextBuffer array = call.startBuffer();
    TextBuffer groups = new TextBuffer();
    array.appendByte('{');
    String separator = "";
    for (boolean found = matcher.find(0);
        found;
        found = flags.contains("g") && findNext(matcher, text)) {
      groups.reset();
      appendGroups(matcher, groups);
      array.append(separator);
      ArrayText.appendElement(groups.getData(), 0, groups.getLength(), array);
      separator = ",";
    }
    array.appendByte('}');
    call.returnBuffer();
  }

  /** An empty match does not split at either end of the string, or directly after a match. */
  void splitString(Invocation call) {
    String text = call.getString(0);
    RegexMatcher matcher = startMatcher(call, call.getString(2, ""), text);
    TextBuffer array = call.startBuffer();
    array.appendByte('{');
    int partStart = 0;
    for (boolean found = matcher.find(0); found; found = findNext(matcher, text)) {
      if (matcher.getStart() < text.length() && matcher.getEnd() > partStart) {
        appendElement(text.substring(partStart, matcher.getStart()), array);
        array.appendByte(',');
        partStart = matcher.getEnd();
      }
    }
    appendElement(text.substring(partStart), array);
    array.appendByte('}');
    call.returnBuffer();
  }

  private static void appendGroups(RegexMatcher matcher, TextBuffer array) {
    for (int group = Math.min(matcher.getGroupCount(), 1);
        group <= matcher.getGroupCount();
        group++) {
      array.appendByte(group <= 1 ? '{' : ',');
      appendElement(matcher.getGroup(group), array);
    }
    array.appendByte('}');
  }

  private static void appendElement(@Nullable String text, TextBuffer array) {
    if (text == null) {
      array.append("NULL");
    } else {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      ArrayText.appendElement(bytes, 0, bytes.length, array);
    }
  }

  void countMatches(Invocation call) {
    String text = call.getString(0);
    RegexMatcher matcher = startMatcher(call, call.getString(3, ""), text);
    int count = 0;
    for (boolean found = findFirst(call, matcher, text); found; found = findNext(matcher, text)) {
      count++;
    }
    call.returnLong(count);
  }

  void replaceMatches(Invocation call) {
    String text = call.getString(0);
    String replacement = call.getString(2);
    String flags = call.getString(3, "");
    RegexMatcher matcher = startMatcher(call, flags.replace("g", ""), text);
    TextBuffer result = call.startBuffer();
    int copiedEnd = 0;
    for (boolean found = matcher.find(0);
        found;
        found = flags.contains("g") && findNext(matcher, text)) {
      result.append(text.substring(copiedEnd, matcher.getStart()));
      appendReplacement(replacement, matcher, result);
      copiedEnd = matcher.getEnd();
    }
    result.append(text.substring(copiedEnd));
    call.returnBuffer();
  }

  /**
   * Expands the references to groups (a backslash and a digit) and to the match (a backslash and an
   * ampersand).
   */
  private static void appendReplacement(
      String replacement, RegexMatcher matcher, TextBuffer result) {
    int copiedEnd = 0;
    for (int index = replacement.indexOf('\\');
        index >= 0 && index + 1 < replacement.length();
        index = replacement.indexOf('\\', index + 2)) {
      int group = "&123456789".indexOf(replacement.charAt(index + 1));
      if (group >= 0 || replacement.charAt(index + 1) == '\\') {
        result.append(replacement.substring(copiedEnd, index));
        result.append(
            group < 0
                ? "\\"
                : group <= matcher.getGroupCount()
                    ? Objects.requireNonNullElse(matcher.getGroup(group), "")
                    : "");
        copiedEnd = index + 2;
      }
    }
    result.append(replacement.substring(copiedEnd));
  }

  /** Searches from the 1-based character position in the third argument. */
  private static boolean findFirst(Invocation call, RegexMatcher matcher, String text) {
    int skippedCount = getParameter(call, 2, "start", 1) - 1;
    return skippedCount <= text.codePointCount(0, text.length())
        && matcher.find(text.offsetByCodePoints(0, skippedCount));
  }

  private static boolean findNext(RegexMatcher matcher, String text) {
    int end = matcher.getEnd();
    return end > matcher.getStart()
        ? matcher.find(end)
        : end < text.length() && matcher.find(text.offsetByCodePoints(end, 1));
  }

  /** Returns an optional integer argument, whose default is also its {@code minimum}. */
  private static int getParameter(Invocation call, int index, String name, int minimum) {
    int value = call.getInt(index, minimum);
    if (value < minimum) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "invalid value for parameter \"%s\": %d", name, value);
    }
    return value;
  }

  private static void returnGroup(Invocation call, RegexMatcher matcher, boolean found, int group) {
    String text = found && group <= matcher.getGroupCount() ? matcher.getGroup(group) : null;
    if (text == null) {
      call.returnNull();
    } else {
      call.returnString(text);
    }
  }

  private RegexMatcher startMatcher(Invocation call, String flags, String subject) {
    String text = call.getString(1);
    if (!text.equals(cachedText) || !flags.equals(cachedFlags)) {
      cachedMatchers.clear();
      cachedText = text;
      cachedFlags = flags;
    }
    boolean isAscii = subject.length() == call.getByteCount(0);
    Dialect dialect = isAscii ? Dialect.ASCII : chooseUnicodeDialect(text, subject);
    RegexMatcher matcher = cachedMatchers.get(dialect);
    if (matcher == null) {
      Matcher embedded = EMBEDDED_OPTIONS.matcher(text);
      matcher =
          embedded.find()
              ? compilePattern(text.substring(embedded.end()), flags + embedded.group(1), dialect)
              : compilePattern(text, flags, dialect);
      cachedMatchers.put(dialect, matcher);
    }
    return matcher.reset(subject, isAscii);
  }

  private static Dialect chooseUnicodeDialect(String pattern, String subject) {
    return (pattern.contains("\\y") || pattern.contains("\\Y"))
            && subject.codePoints().anyMatch(point -> point > 0x7F && Character.isAlphabetic(point))
        ? Dialect.UNICODE_BOUNDARIES
        : Dialect.UNICODE;
  }

  private static RegexMatcher compilePattern(String text, String flags, Dialect dialect) {
    int options = Pattern.DOTALL;
    for (int i = 0; i < flags.length(); i++) {
      options =
          switch (flags.charAt(i)) {
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 'n', 'm' -> (options | Pattern.MULTILINE) & ~Pattern.DOTALL;
            case 's' -> (options | Pattern.DOTALL) & ~Pattern.MULTILINE;
            default ->
                throw WharfException.format(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid regular expression option: \"%s\"",
                    flags.charAt(i));
          };
    }
    try {
      requireBoundedExpansion(text);
      if ((options & Pattern.CASE_INSENSITIVE) != 0
          && RegexCaseExpander.needsExpansion(text, dialect)) {
        text = RegexCaseExpander.expand(text);
        options &= ~Pattern.CASE_INSENSITIVE;
      }
      boolean multiline = (options & Pattern.MULTILINE) != 0;
      String translation = RegexTranslator.translate(text, dialect, multiline);
      RegexNode tree = RegexParser.parse(text, dialect, options);
      SubmatchResolver resolver =
          SubmatchResolver.createIfNeeded(tree, dialect == Dialect.UNICODE_BOUNDARIES);
      options |= tree.hasGreediness(RegexNode.Greediness.LAZY) ? 0 : Pattern.LONGEST_MATCH;
      return new RegexMatcher(translation, options, resolver);
    } catch (PatternSyntaxException e) {
      throw new WharfException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getMessage(), e);
    }
  }

  /**
   * Refuses nested repetitions, such as {@code ((a{999}){999}){999}}, that RE2/J would expand until
   * memory runs out.
   */
  private static void requireBoundedExpansion(String text) {
    Deque<Long> groupStarts = new ArrayDeque<>();
    Matcher repetition = REPETITION.matcher(text);
    long length = 0;
    long atomLength = 0;
    int bracketStart = -1;
    for (int i = 0; i < text.length(); i += text.charAt(i) == '\\' ? 2 : 1) {
      char character = text.charAt(i);
      if (bracketStart >= 0) {
        bracketStart =
            character == ']' && i > bracketStart + 1 && text.charAt(i - 1) != ':'
                ? -1
                : bracketStart;
      } else if (character == '{' && repetition.find(i) && repetition.start() == i) {
        length += atomLength * Math.max(Long.parseLong(repetition.group(1)) - 1, 0);
      } else if (character == '(') {
        groupStarts.push(length);
      } else if (character == ')' && !groupStarts.isEmpty()) {
        atomLength = length - groupStarts.pop();
      } else {
        bracketStart = character == '[' ? i : -1;
        atomLength = 1;
        length++;
      }
      if (length > MAX_EXPANDED_LENGTH) {
        throw WharfException.format(
            SqlState.INVALID_REGULAR_EXPRESSION,
            "regular expression expands to more than %d elements",
            MAX_EXPANDED_LENGTH);
      }
    }
  }
}
