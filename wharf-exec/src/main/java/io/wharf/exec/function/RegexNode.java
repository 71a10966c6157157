package io.wharf.exec.function;

import java.util.List;
import java.util.function.IntPredicate;

/** A node of a regular expression's syntax tree. */
sealed interface RegexNode {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Whether a node prefers its longest or its shortest match. */
  enum Greediness {
    NONE,
    GREEDY,
    LAZY
  }

  /** A property of a position between two characters. */
  enum Anchor implements RegexNode {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY;

    boolean holdsAt(String text, int index) {
      return switch (this) {
        case TEXT_START -> index == 0;
        case TEXT_END -> index == text.length();
        case LINE_START -> index == 0 || text.charAt(index - 1) == '\n';
        case LINE_END -> index == text.length() || text.charAt(index) == '\n';
        case WORD_BOUNDARY ->
            (index > 0 && isWordCharacter(text.codePointBefore(index)))
                != (index < text.length() && isWordCharacter(text.codePointAt(index)));
        case NO_WORD_BOUNDARY -> !WORD_BOUNDARY.holdsAt(text, index);
      };
    }

    private static boolean isWordCharacter(int point) {
      return Character.isAlphabetic(point) || point == '_' || (point >= '0' && point <= '9');
    }
  }

  /** One code point that satisfies {@code isMember}. */
  record CharacterClass(IntPredicate isMember) implements RegexNode {}

  record Sequence(List<RegexNode> items) implements RegexNode {}

  record Alternation(List<RegexNode> branches) implements RegexNode {}

  record Group(int number, RegexNode body) implements RegexNode {}

  /** {@code quantifier} is NONE for a fixed count. {@code max} may be {@link #UNBOUNDED}. */
  record Repetition(RegexNode body, int min, int max, Greediness quantifier) implements RegexNode {
    Repetition removeOneIteration() {
      return new Repetition(
          body, Math.max(min - 1, 0), max == UNBOUNDED ? max : max - 1, quantifier);
    }
  }

  default List<RegexNode> getChildren() {
    return switch (this) {
      case Anchor _, CharacterClass _ -> List.of();
      case Sequence sequence -> sequence.items();
      case Alternation alternation -> alternation.branches();
      case Group group -> List.of(group.body());
      case Repetition repetition -> List.of(repetition.body());
    };
  }

  /** Returns the greediness of the outermost, leftmost quantifier or alternation. */
  default Greediness getGreediness() {
    Greediness greediness = getOwnGreediness();
    for (RegexNode child : getChildren()) {
      greediness = greediness == Greediness.NONE ? child.getGreediness() : greediness;
    }
    return greediness;
  }

  default boolean hasGreediness(Greediness greediness) {
    return getOwnGreediness() == greediness
        || getChildren().stream().anyMatch(child -> child.hasGreediness(greediness));
  }

  default boolean hasMixedGreediness() {
    return hasGreediness(Greediness.GREEDY) && hasGreediness(Greediness.LAZY);
  }

  default boolean hasGroup() {
    return this instanceof Group || getChildren().stream().anyMatch(RegexNode::hasGroup);
  }

  /** Returns whether the tree has an alternation, or repeats more than single characters. */
  default boolean hasChoice() {
    return this instanceof Alternation
        || (this instanceof Repetition repetition && !(repetition.body() instanceof CharacterClass))
        || getChildren().stream().anyMatch(RegexNode::hasChoice);
  }

  private Greediness getOwnGreediness() {
    return this instanceof Repetition repetition
        ? repetition.quantifier()
        : this instanceof Alternation ? Greediness.GREEDY : Greediness.NONE;
  }
}
