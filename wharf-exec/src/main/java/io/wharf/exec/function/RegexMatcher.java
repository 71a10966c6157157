package io.wharf.exec.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.wharf.exec.pipeline.TaskRuntime;
import java.util.BitSet;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;

/**
 * Searches strings for one pattern, in time linear in their length. A {@link SimplePattern} is
 * first matched by backtracking, with a budget of character reads for each string; RE2/J decides
 * whatever that leaves open. A {@link SubmatchResolver} may then choose another end and other
 * groups. Not thread-safe.
 */
final class RegexMatcher {
  private static final int MAX_READS_PER_CHARACTER = 32;

  private static final int READS_PER_CHECKPOINT = 1 << 14;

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

  /** Null unless the pattern is simple. */
  private final java.util.regex.@Nullable Matcher backtracker;

  /** Null if the end and the groups are those that the library finds. */
  private final @Nullable SubmatchResolver resolver;

  /** The resolver's groups of the last match; null until one is read. */
  private int @Nullable [] groupBounds;

  /** The indexes at which matches start; null if the libraries search for them. */
  private @Nullable BitSet matchStarts;

  private int matchStart;
  private int matchEnd;
  private String text = "";
  private long remainingReadCount;
  private int exhaustionCount;

  /** The backtracker if it holds the last match; null if the automaton does. */
  private @Nullable MatchResult backtrackedMatch;

  /** Compiles {@code pattern} with the options of RE2/J, or throws its exception. */
  RegexMatcher(String pattern, int options, @Nullable SubmatchResolver resolver) {
    this.resolver = resolver;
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
  }

  /** Starts a string. The two libraries agree on letter case and offsets only in ASCII. */
  RegexMatcher reset(String newText, boolean isAscii) {
    text = newText;
    automaton.reset(newText.length() < READS_PER_CHECKPOINT ? newText : new CancelableText());
    int readsPerCharacter =
        isAscii && exhaustionCount < MAX_EXHAUSTION_COUNT ? MAX_READS_PER_CHARACTER : 0;
    remainingReadCount = readsPerCharacter * (newText.length() + 1L);
    matchStarts = resolver != null && resolver.choosesStart() ? resolver.findStarts(newText) : null;
    return this;
  }

  boolean hasMatch() {
    return search(0, true);
  }

  /** Finds the first match from the index {@code start} on. */
  boolean find(int start) {
    if (!search(start, findsPreferredMatch)) {
      return false;
    }
    if (matchStarts == null) {
      matchStart = backtrackedMatch == null ? automaton.start() : backtrackedMatch.start();
      matchEnd = backtrackedMatch == null ? automaton.end() : backtrackedMatch.end();
    }
    if (resolver != null && resolver.choosesEnd()) {
      matchEnd = resolver.findEnd(text, matchStart);
    }
    groupBounds = null;
    return true;
  }

  int getStart() {
    return matchStart;
  }

  int getEnd() {
    return matchEnd;
  }

  int getGroupCount() {
    return automaton.groupCount();
  }

  /** Returns null if the group took no part in the match. */
  @Nullable String getGroup(int group) {
    if (group == 0) {
      return text.substring(getStart(), matchEnd);
    }
    if (resolver != null) {
      if (groupBounds == null) {
        MatchResult libraryMatch =
            backtrackedMatch != null && backtrackedMatch.end() == matchEnd
                ? backtrackedMatch
                : null;
        groupBounds =
            resolver.findGroups(text, getStart(), matchEnd, getGroupCount(), libraryMatch);
      }
      int start = groupBounds[2 * group];
      return start < 0 ? null : text.substring(start, groupBounds[2 * group + 1]);
    }
    return backtrackedMatch == null ? automaton.group(group) : backtrackedMatch.group(group);
  }

  private boolean search(int start, boolean acceptsAnyMatch) {
    if (matchStarts != null) {
      matchStart = matchStarts.nextSetBit(start);
      return matchStart >= 0;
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
