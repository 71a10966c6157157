package io.wharf.tests.differential.combination;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** One line of a script. */
sealed interface Step permits Statement, Step.Action {
  /** A step that is not SQL. */
  record Action(Kind kind, List<String> arguments) implements Step {
    enum Kind {
      /** Gives the present version a number, by which statements name it. */
      MARK,
      /** Sets the threshold of a fast path. */
      THRESHOLD,
      /** Kills the named nodes, and starts them again. */
      RESTART,
      /** Has DuckDB rewrite an exported file, with the given further options of COPY. */
      REWRITE
    }

    @Override
    public String format() {
      return kind.name().toLowerCase(Locale.ROOT) + " " + String.join(" ", arguments);
    }
  }

  String format();

  static String formatScript(List<Step> steps) {
    return steps.stream().map(step -> step.format() + "\n").collect(Collectors.joining());
  }

  /** Skips empty lines, and comments, which start with {@code #}. */
  static List<Step> parseScript(String text) {
    return text.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(Step::parseLine)
        .toList();
  }

  private static Step parseLine(String line) {
    if (Character.isDigit(line.charAt(0))) {
      return Statement.parse(line);
    }
    List<String> words = List.of(line.split(" "));
    return new Action(
        Action.Kind.valueOf(words.getFirst().toUpperCase(Locale.ROOT)),
        words.subList(1, words.size()));
  }
}
