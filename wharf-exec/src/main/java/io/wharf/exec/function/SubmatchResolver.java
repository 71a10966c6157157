package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.function.RegexNode.Greediness;
import io.wharf.exec.function.RegexNode.Repetition;
import io.wharf.exec.function.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a match's end and groups by PostgreSQL's rules. The whole match is the longest or the
 * shortest, by the pattern's greediness; then each part, from left to right, takes the longest or
 * shortest text that lets the rest match. The libraries instead prefer the first alternative. Not
 * thread-safe.
 */
final class SubmatchResolver {
  private static final int MAX_STATE_COUNT = 1_000_000;
  private static final int MAX_AUTOMATON_COUNT = 1000;

  /** Records the groups of a node that is known to match {@code text[start, end)}. */
  private interface GroupAssigner {
    void assignGroups(String text, int start, int end, int[] bounds);
  }

  /** Divides a text between a head and a tail that are known to match it together. */
  private static final class Splitter {
    private final RegexAutomaton head;
    private final RegexAutomaton reversedTail;
    private final Greediness greediness;
    private final int minHeadLength;
    private final BitSet tailLengths = new BitSet();
    private int split;

    Splitter(
        RegexAutomaton head,
        RegexAutomaton reversedTail,
        Greediness greediness,
        int minHeadLength) {
      this.head = head;
      this.reversedTail = reversedTail;
      this.greediness = greediness;
      this.minHeadLength = minHeadLength;
    }

    /** Returns the end that the head prefers, whether or not the tail matches from there. */
    int findHeadEnd(String text, int start, int end) {
      return findMatchEnd(head, text, start, end, greediness == Greediness.LAZY);
    }

    /** Returns the preferred end of the head within {@code text[start, end)}. */
    int findSplit(String text, int start, int end) {
      tailLengths.clear();
      reversedTail.visitMatches(
          text,
          end,
          start,
          index -> {
            tailLengths.set(end - index);
            return true;
          });
      return findNextSplit(text, start, end);
    }

    /** Repeats the last {@link #findSplit} with a later {@code start}, and reuses its tails. */
    int findNextSplit(String text, int start, int end) {
      split = -1;
      head.visitMatches(
          text,
          start,
          end,
          index -> {
            if (index - start >= minHeadLength && tailLengths.get(end - index)) {
              split = index;
            }
            return split < 0 || greediness != Greediness.LAZY;
          });
      if (split < 0) {
        throw new IllegalStateException("the match [%d, %d) has no split".formatted(start, end));
      }
      return split;
    }
  }

  private final RegexNode root;
  private final boolean isLazy;
  private final boolean choosesEnd;

  /** Reads a text backward, and accepts where a match starts. Null unless {@link #choosesStart}. */
  private final @Nullable RegexAutomaton startAutomaton;

  private int stateCount;
  private int automatonCount;

  /** Null until {@link #findEnd} is called. */
  private @Nullable RegexAutomaton rootAutomaton;

  /** Null until {@link #findGroups} is called. */
  private @Nullable GroupAssigner rootAssigner;

  /** The argument of the current {@link #findGroups} call. */
  private @Nullable MatchResult libraryMatch;

  private SubmatchResolver(RegexNode root, boolean choosesStart) {
    this.root = root;
    isLazy = root.getGreediness() == Greediness.LAZY;
    choosesEnd = choosesStart || root.hasGreediness(Greediness.LAZY);
    RegexNode anyText =
        new Repetition(
            new RegexNode.CharacterClass(_ -> true), 0, RegexNode.UNBOUNDED, Greediness.NONE);
    startAutomaton =
        choosesStart ? new RegexAutomaton(new Sequence(List.of(root, anyText)), false) : null;
  }

  /**
   * Returns null if the libraries' rules give the same result, as they do for repetitions of single
   * characters that are all greedy or all lazy.
   *
   * @param choosesStart whether the libraries cannot even find where a match starts
   */
  static @Nullable SubmatchResolver createIfNeeded(RegexNode root, boolean choosesStart) {
    return choosesStart || root.hasChoice() || root.hasMixedGreediness()
        ? new SubmatchResolver(root, choosesStart)
        : null;
  }

  boolean choosesStart() {
    return startAutomaton != null;
  }

  boolean choosesEnd() {
    return choosesEnd;
  }

  BitSet findStarts(String text) {
    BitSet starts = new BitSet();
    Objects.requireNonNull(startAutomaton)
        .visitMatches(
            text,
            text.length(),
            0,
            index -> {
              starts.set(index);
              return true;
            });
    return starts;
  }

  /** Returns the preferred end of the matches that begin at {@code start}. */
  int findEnd(String text, int start) {
    if (rootAutomaton == null) {
      rootAutomaton = createAutomaton(root, true);
    }
    return findMatchEnd(rootAutomaton, text, start, text.length(), isLazy);
  }

  /**
   * Returns the start and end of group n at the indexes 2n and 2n + 1, or -1 if it is unmatched.
   *
   * @param libraryMatch a match of exactly {@code text[start, end)} with any valid groups, or null
   */
  int[] findGroups(
      String text, int start, int end, int groupCount, @Nullable MatchResult libraryMatch) {
    if (rootAssigner == null) {
      rootAssigner =
          root instanceof Sequence(List<RegexNode> items) && root.hasGroup()
              ? compileSequence(items, true)
              : compileNode(root);
    }
    this.libraryMatch = libraryMatch;
    int[] bounds = new int[2 * groupCount + 2];
    Arrays.fill(bounds, -1);
    rootAssigner.assignGroups(text, start, end, bounds);
    return bounds;
  }

  private GroupAssigner compileNode(RegexNode node) {
    if (!node.hasGroup()) {
      return (_, _, _, _) -> {};
    }
    return switch (node) {
      case RegexNode.Anchor _, RegexNode.CharacterClass _ ->
          throw new IllegalStateException("a leaf has a group: " + node);
      case RegexNode.Group(int number, RegexNode body) -> {
        GroupAssigner bodyAssigner = compileNode(body);
        yield (text, start, end, bounds) -> {
          bounds[2 * number] = start;
          bounds[2 * number + 1] = end;
          bodyAssigner.assignGroups(text, start, end, bounds);
        };
      }
      case RegexNode.Alternation(List<RegexNode> branches) -> compileAlternation(branches);
      case Sequence(List<RegexNode> items) -> compileSequence(items, false);
      case Repetition repetition ->
          repetition.min() == 0
              ? compileOptionalRepetition(repetition)
              : compileRequiredRepetition(repetition);
    };
  }

  private GroupAssigner compileAlternation(List<RegexNode> branches) {
    List<RegexAutomaton> automata =
        branches.stream().map(branch -> createAutomaton(branch, true)).toList();
    List<GroupAssigner> assigners = branches.stream().map(this::compileNode).toList();
    return (text, start, end, bounds) -> {
      int index = 0;
      while (findMatchEnd(automata.get(index), text, start, end, false) != end) {
        index++;
      }
      assigners.get(index).assignGroups(text, start, end, bounds);
    };
  }

  /**
   * If {@code items} end the root sequence, the library's match proves that the tail matches from
   * an adjacent group's bound. If the head prefers that bound too, the tail need not be scanned.
   */
  private GroupAssigner compileSequence(List<RegexNode> items, boolean isRootSuffix) {
    if (items.size() == 1) {
      return compileNode(items.getFirst());
    }
    int headLength = Math.max(1, countUniformItems(items));
    Sequence head = new Sequence(items.subList(0, headLength));
    Sequence tail = new Sequence(items.subList(headLength, items.size()));
    Splitter splitter = createSplitter(head, tail, head.getGreediness(), 0);
    GroupAssigner headAssigner = compileNode(head);
    GroupAssigner tailAssigner =
        tail.hasGroup() ? compileSequence(tail.items(), isRootSuffix) : compileNode(tail);
    RegexNode lastHeadItem = head.items().getLast();
    RegexNode firstTailItem = tail.items().getFirst();
    return (text, start, end, bounds) -> {
      int split = isRootSuffix ? getLibrarySplit(lastHeadItem, firstTailItem) : -1;
      if (split < 0 || split != splitter.findHeadEnd(text, start, end)) {
        split = splitter.findSplit(text, start, end);
      }
      headAssigner.assignGroups(text, start, split, bounds);
      tailAssigner.assignGroups(text, split, end, bounds);
    };
  }

  /** Returns the library's index between two items of the root sequence, or -1 if it is unknown. */
  private int getLibrarySplit(RegexNode left, RegexNode right) {
    if (libraryMatch == null) {
      return -1;
    }
    if (left instanceof RegexNode.Group group) {
      return libraryMatch.end(group.number());
    }
    return right instanceof RegexNode.Group group ? libraryMatch.start(group.number()) : -1;
  }

  /** Counts the leading items that have no group and agree in greediness. They form one part. */
  private static int countUniformItems(List<RegexNode> items) {
    boolean hasGreedy = false;
    boolean hasLazy = false;
    int count = 0;
    for (RegexNode item : items) {
      hasGreedy |= item.hasGreediness(Greediness.GREEDY);
      hasLazy |= item.hasGreediness(Greediness.LAZY);
      if (item.hasGroup() || (hasGreedy && hasLazy)) {
        break;
      }
      count++;
    }
    return count;
  }

  /** The iterations before the last form one part, and only the last sets groups. */
  private GroupAssigner compileRequiredRepetition(Repetition repetition) {
    Splitter splitter =
        createSplitter(
            repetition.removeOneIteration(), repetition.body(), repetition.getGreediness(), 0);
    GroupAssigner bodyAssigner = compileNode(repetition.body());
    return (text, start, end, bounds) ->
        bodyAssigner.assignGroups(text, splitter.findSplit(text, start, end), end, bounds);
  }

  /**
   * Each iteration is a nonempty part with the body's greediness, and only the last sets groups.
   */
  private GroupAssigner compileOptionalRepetition(Repetition repetition) {
    RegexNode body = repetition.body();
    Greediness greediness = body.getGreediness();
    List<Splitter> splitters = new ArrayList<>();
    Repetition remainder = repetition;
    do {
      remainder = remainder.removeOneIteration();
      splitters.add(createSplitter(body, remainder, greediness, 1));
    } while (remainder.max() > 0 && remainder.max() != RegexNode.UNBOUNDED);
    RegexAutomaton bodyAutomaton = createAutomaton(body, true);
    GroupAssigner bodyAssigner = compileNode(body);
    return (text, start, end, bounds) -> {
      if (start == end
          && (greediness == Greediness.LAZY
              || findMatchEnd(bodyAutomaton, text, start, end, true) < 0)) {
        return;
      }
      int lastStart = start;
      for (int index = start, count = 0; index < end; count++) {
        lastStart = index;
        index =
            count < splitters.size()
                ? splitters.get(count).findSplit(text, index, end)
                : splitters.getLast().findNextSplit(text, index, end);
      }
      bodyAssigner.assignGroups(text, lastStart, end, bounds);
    };
  }

  private Splitter createSplitter(
      RegexNode head, RegexNode tail, Greediness greediness, int minLength) {
    return new Splitter(
        createAutomaton(head, true), createAutomaton(tail, false), greediness, minLength);
  }

  private static int findMatchEnd(
      RegexAutomaton automaton, String text, int start, int limit, boolean prefersShortest) {
    int[] end = {-1};
    automaton.visitMatches(
        text,
        start,
        limit,
        index -> {
          end[0] = index;
          return !prefersShortest;
        });
    return end[0];
  }

  private RegexAutomaton createAutomaton(RegexNode node, boolean isForward) {
    RegexAutomaton automaton = new RegexAutomaton(node, isForward);
    stateCount += automaton.getStateCount();
    if (stateCount > MAX_STATE_COUNT || ++automatonCount > MAX_AUTOMATON_COUNT) {
      throw WharfException.format(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "regular expression is too complex: its groups need more than %d automata or %d states",
          MAX_AUTOMATON_COUNT,
          MAX_STATE_COUNT);
    }
    return automaton;
  }
}
