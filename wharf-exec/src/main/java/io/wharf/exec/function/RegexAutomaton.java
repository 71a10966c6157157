package io.wharf.exec.function;

import io.wharf.exec.function.RegexNode.Anchor;
import io.wharf.exec.pipeline.TaskRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists every match of a {@link RegexNode} that starts, or ends, at a given index, which the
 * libraries cannot. It is an NFA whose DFA states are built on demand. Not thread-safe.
 */
final class RegexAutomaton {
  private static final int MAX_CACHED_BYTES = 1 << 17;
  private static final int STEPS_PER_CHECKPOINT = 1 << 14;
  private static final int ASCII_COUNT = 128;
  private static final int ACCEPTING_INDEX = 0;

  /** An NFA state. {@code condition} is an anchor, a character class, or null for none. */
  private record NfaState(@Nullable RegexNode condition, List<Integer> successors) {}

  private static final class DfaState {
    final BitSet members;
    final boolean isAccepting;

    /** By ASCII character, for positions at which no anchor holds. */
    final @Nullable DfaState[] plainSuccessors = new DfaState[ASCII_COUNT];

    final Map<Integer, DfaState> otherSuccessors = new HashMap<>();

    DfaState(BitSet members) {
      this.members = members;
      isAccepting = members.get(ACCEPTING_INDEX);
    }
  }

  private final boolean isForward;
  private final List<NfaState> nfaStates = new ArrayList<>();
  private final List<Anchor> anchors = new ArrayList<>();
  private final int initialIndex;
  private final Map<BitSet, DfaState> dfaStates = new HashMap<>();
  private final Map<Integer, DfaState> initialStates = new HashMap<>();
  private int cachedBytes;
  private int stepCount;

  RegexAutomaton(RegexNode node, boolean isForward) {
    this.isForward = isForward;
    initialIndex = compileNode(node, addState(null, List.of()));
  }

  int getStateCount() {
    return nfaStates.size();
  }

  /**
   * Passes {@code visitor} the other end of each match from {@code origin} toward {@code limit},
   * shortest first, until it returns false.
   */
  void visitMatches(String text, int origin, int limit, IntPredicate visitor) {
    DfaState state =
        initialStates.computeIfAbsent(
            getAnchorMask(text, origin),
            mask -> computeClosure(new ArrayDeque<>(List.of(initialIndex)), mask));
    int index = origin;
    while ((!state.isAccepting || visitor.test(index))
        && index != limit
        && !state.members.isEmpty()) {
      if (++stepCount % STEPS_PER_CHECKPOINT == 0) {
        TaskRuntime.checkpointCurrentTask();
      }
      int point = isForward ? text.codePointAt(index) : text.codePointBefore(index);
      index += isForward ? Character.charCount(point) : -Character.charCount(point);
      int anchorMask = getAnchorMask(text, index);
      int key = anchorMask * (Character.MAX_CODE_POINT + 1) + point;
      DfaState next =
          key < ASCII_COUNT ? state.plainSuccessors[key] : state.otherSuccessors.get(key);
      if (next == null) {
        next = computeSuccessor(state, point, anchorMask);
        if (key < ASCII_COUNT) {
          state.plainSuccessors[key] = next;
        } else {
          state.otherSuccessors.put(key, next);
          cachedBytes += 64;
        }
      }
      state = next;
    }
  }

  private int getAnchorMask(String text, int index) {
    int mask = 0;
    for (int bit = 0; bit < anchors.size(); bit++) {
      mask |= anchors.get(bit).holdsAt(text, index) ? 1 << bit : 0;
    }
    return mask;
  }

  private DfaState computeSuccessor(DfaState state, int point, int anchorMask) {
    TaskRuntime.checkpointCurrentTask();
    if (cachedBytes > MAX_CACHED_BYTES) {
      dfaStates.clear();
      initialStates.clear();
      cachedBytes = 0;
    }
    Deque<Integer> pending = new ArrayDeque<>();
    for (int member : state.members.stream().toArray()) {
      if (nfaStates.get(member).condition() instanceof RegexNode.CharacterClass characters
          && characters.isMember().test(point)) {
        pending.addAll(nfaStates.get(member).successors());
      }
    }
    return computeClosure(pending, anchorMask);
  }

  /** Returns the state of the NFA states that {@code pending} reach without a character. */
  private DfaState computeClosure(Deque<Integer> pending, int anchorMask) {
    BitSet members = new BitSet();
    while (!pending.isEmpty()) {
      int member = pending.pop();
      NfaState state = nfaStates.get(member);
      if (!members.get(member)
          && (state.condition() == null
              || (state.condition() instanceof Anchor anchor
                  && (anchorMask & (1 << anchors.indexOf(anchor))) != 0))) {
        pending.addAll(state.successors());
      }
      members.set(member);
    }
    cachedBytes +=
        dfaStates.containsKey(members) ? 0 : ASCII_COUNT * Long.BYTES + members.size() / Byte.SIZE;
    return dfaStates.computeIfAbsent(members, DfaState::new);
  }

  /** Returns the index of a state that matches {@code node} and continues at {@code next}. */
  private int compileNode(RegexNode node, int next) {
    return switch (node) {
      case Anchor anchor -> {
        if (!anchors.contains(anchor)) {
          anchors.add(anchor);
        }
        yield addState(anchor, List.of(next));
      }
      case RegexNode.CharacterClass _ -> addState(node, List.of(next));
      case RegexNode.Alternation(List<RegexNode> branches) ->
          addState(null, branches.stream().map(branch -> compileNode(branch, next)).toList());
      case RegexNode.Repetition repetition -> compileRepetition(repetition, next);
      case RegexNode.Sequence _, RegexNode.Group _ -> {
        int first = next;
        for (RegexNode item : isForward ? node.getChildren().reversed() : node.getChildren()) {
          first = compileNode(item, first);
        }
        yield first;
      }
    };
  }

  private int compileRepetition(RegexNode.Repetition repetition, int next) {
    int first = next;
    int requiredCount = repetition.min();
    if (repetition.max() == RegexNode.UNBOUNDED) {
      int loop = addState(null, List.of());
      int body = compileNode(repetition.body(), loop);
      nfaStates.set(loop, new NfaState(null, List.of(body, next)));
      first = requiredCount > 0 ? body : loop;
      requiredCount--;
    } else {
      for (int count = repetition.min(); count < repetition.max(); count++) {
        first = addState(null, List.of(compileNode(repetition.body(), first), next));
      }
    }
    for (int count = 0; count < requiredCount; count++) {
      first = compileNode(repetition.body(), first);
    }
    return first;
  }

  private int addState(@Nullable RegexNode condition, List<Integer> successors) {
    nfaStates.add(new NfaState(condition, successors));
    return nfaStates.size() - 1;
  }
}
