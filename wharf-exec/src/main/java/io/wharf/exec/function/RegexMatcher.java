package io.wharf.exec.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskRuntime;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;

/**
 * Searches strings for one pattern, in time linear in their length. A {@link SimplePattern} is
 * first matched by backtracking, with a budget of character reads for each string; RE2/J decides
 * whatever that leaves open. Not thread-safe.
 */
final class RegexMatcher {
  private static final int MAX_READS_PER_CHARACTER = 32;

  private static final int READS_PER_CHECKPOINT = 1 << 14;
  private static final int MAX_READS_PER_CHARACTER_WITHOUT_AUTOMATON = 1 << 14;
  private static final Pattern CHOICE = Pattern.compile("\\||\\)[*+?{]");

  /** After this many exhausted budgets, the pattern is left to RE2/J. */
  private static final int MAX_EXHAUSTION_COUNT = 16;

  private static final class BudgetExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BudgetExhaustedException() {
      super(null, null, false, false);
    }
  }

  private final Matcher automaton;
  private final boolean findsPreferredMatch;

  /** Whether the automaton only validates the pattern, and an exhausted budget is an error. */
  private final boolean onlyBacktracks;

  /** Null unless the pattern is simple, or {@link #onlyBacktracks}. */
  private final java.util.regex.@Nullable Matcher backtracker;

  private String text = "";
  private long remainingReadCount;
  private int exhaustionCount;

  /** The backtracker if it holds the last match; null if the automaton does. */
  private @Nullable MatchResult backtrackedMatch;

  /** Compiles {@code pattern} with the options of RE2/J, or throws its exception. */
  RegexMatcher(String pattern, int options) {
    automaton = Pattern.compile(pattern, options).matcher("");
    SimplePattern simple =
        (options & Pattern.MULTILINE) != 0
            ? null
            : SimplePattern.tryCompile(
                pattern,
                (options & Pattern.CASE_INSENSITIVE) != 0,
                (options & Pattern.LONGEST_MATCH) != 0);
    findsPreferredMatch = simple != null && simple.findsPreferredMatch();
    backtracker = simple == null ? null : simple.pattern().matcher(new CountedText());
    onlyBacktracks = false;
  }

  /**
   * Matches only by {@code jdkPattern}, the form of {@code pattern} with Unicode word boundaries.
   */
  RegexMatcher(String pattern, String jdkPattern, int options) {
    automaton = Pattern.compile(pattern, options).matcher("");
    String flags =
        ((options & Pattern.CASE_INSENSITIVE) != 0 ? "iu" : "")
            + ((options & Pattern.MULTILINE) != 0 ? "m" : "s");
    backtracker =
        java.util.regex.Pattern.compile("(?d" + flags + ")" + jdkPattern)
            .matcher(new CountedText())
            .useTransparentBounds(true)
            .useAnchoringBounds(false);
    findsPreferredMatch = (options & Pattern.LONGEST_MATCH) == 0 || !CHOICE.matcher(pattern).find();
    onlyBacktracks = true;
  }

  /** Starts a string. The two libraries agree on letter case and offsets only in ASCII. */
  RegexMatcher reset(String newText, boolean isAscii) {
    text = newText;
    automaton.reset(newText.length() < READS_PER_CHECKPOINT ? newText : new CancelableText());
    int readsPerCharacter =
        isAscii && exhaustionCount < MAX_EXHAUSTION_COUNT ? MAX_READS_PER_CHARACTER : 0;
    remainingReadCount =
        (onlyBacktracks ? MAX_READS_PER_CHARACTER_WITHOUT_AUTOMATON : readsPerCharacter)
            * (newText.length() + 1L);
    return this;
  }

  boolean hasMatch() {
    return search(0, true);
  }

  /** Finds the first match from the index {@code start} on. */
  boolean find(int start) {
    return search(start, findsPreferredMatch);
  }

  int getStart() {
    return backtrackedMatch == null ? automaton.start() : backtrackedMatch.start();
  }

  int getEnd() {
    return backtrackedMatch == null ? automaton.end() : backtrackedMatch.end();
  }

  int getGroupCount() {
    return automaton.groupCount();
  }

  /** Returns null if the group took no part in the match. */
  @Nullable String getGroup(int group) {
    return backtrackedMatch == null ? automaton.group(group) : backtrackedMatch.group(group);
  }

  private boolean searchByBacktracking(
      java.util.regex.Matcher matcher, int start, boolean acceptsAnyMatch) {
    try {
      if (!matcher.find(start)) {
        return false;
      }
      backtrackedMatch = matcher;
      int matchStart = matcher.start();
      int end = text.length();
      while (!acceptsAnyMatch && !matcher.region(matchStart, end).matches()) {
        end--;
      }
      return true;
    } catch (BudgetExhaustedException | StackOverflowError e) {
      throw new WharfException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "regular expression with a word boundary is too complex for a string of %d characters that is not ASCII"
              .formatted(text.length()),
          e);
    }
  }

  private boolean search(int start, boolean acceptsAnyMatch) {
    if (backtracker != null && onlyBacktracks) {
      return searchByBacktracking(backtracker, start, acceptsAnyMatch);
    }
    if (backtracker != null && remainingReadCount > 0) {
      try {
        if (!backtracker.find(start)) {
          return false;
        }
        // No match from the same start is longer than one that reaches the end.
        if (acceptsAnyMatch || backtracker.end() == text.length()) {
          backtrackedMatch = backtracker;
          return true;
        }
      } catch (BudgetExhaustedException _) {
        exhaustionCount++;
      }
    }
    backtrackedMatch = null;
    return automaton.find(start);
  }

  /** The current string, whose reads are charged to the budget. */
  private final class CountedText extends CancelableText {
    @Override
    public char charAt(int index) {
      if (--remainingReadCount < 0) {
        throw new BudgetExhaustedException();
      }
      return super.charAt(index);
    }
  }

  /** The current string, whose reader can be canceled or preempted. */
  private class CancelableText implements CharSequence {
    private int readCount;

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      if (++readCount % READS_PER_CHECKPOINT == 0) {
        TaskRuntime.checkpointCurrentTask();
      }
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
