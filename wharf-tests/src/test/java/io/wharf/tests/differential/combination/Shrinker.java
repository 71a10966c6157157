package io.wharf.tests.differential.combination;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes steps, and parts of statements, while a script still fails in the same way. */
final class Shrinker {
  private static final Pattern NESTING =
      Pattern.compile("«.*?»|'[^']*'|(\\(|\\bCASE\\b)|(\\)|\\bEND\\b)");

  private final Function<List<Step>, Optional<Failure>> runner;
  private int remainingRunCount;
  private Failure shortest;

  private Shrinker(
      Failure failure, Function<List<Step>, Optional<Failure>> runner, int maxRunCount) {
    this.shortest = failure;
    this.runner = runner;
    this.remainingRunCount = maxRunCount;
  }

  static Failure shrink(
      Failure failure, Function<List<Step>, Optional<Failure>> runner, int maxRunCount) {
    Shrinker shrinker = new Shrinker(failure, runner, maxRunCount);
    shrinker.removeMatches(
        step ->
            step instanceof Statement statement
                && statement.isQuery()
                && statement.sql().equals(statement.modelSql()));
    for (Step.Action.Kind kind : Step.Action.Kind.values()) {
      shrinker.removeMatches(step -> step instanceof Step.Action action && action.kind() == kind);
    }
    shrinker.removeRanges();
    shrinker.simplifyStatements();
    shrinker.removeRanges();
    return shrinker.shortest;
  }

  private void removeMatches(Predicate<Step> filter) {
    List<Step> steps = new ArrayList<>(shortest.steps());
    if (steps.subList(0, steps.size() - 1).removeIf(filter)) {
      tryScript(steps);
    }
  }

  /** The last step always stays. Later steps go first, because they depend on earlier ones. */
  private void removeRanges() {
    for (int length = Integer.highestOneBit(shortest.steps().size() / 2); length > 0; length /= 2) {
      for (int end = shortest.steps().size() - 1;
          end > 0;
          end = Math.min(end - length, shortest.steps().size() - 1)) {
        List<Step> steps = new ArrayList<>(shortest.steps());
        steps.subList(Math.max(0, end - length), end).clear();
        tryScript(steps);
      }
    }
  }

  /** Replaces expressions in parentheses and CASE expressions with NULL, the longest first. */
  private void simplifyStatements() {
    for (int index = shortest.steps().size() - 1; index >= 0; index--) {
      if (index < shortest.steps().size()
          && shortest.steps().get(index) instanceof Statement statement
          && statement.sql().equals(statement.modelSql())) {
        String sql = statement.sql();
        for (String expression : listNestedTexts(sql)) {
          String simpler = sql.replace(expression, "NULL");
          List<Step> steps = new ArrayList<>(shortest.steps());
          if (index < steps.size() && !simpler.equals(sql)) {
            steps.set(index, statement.withSql(simpler, simpler));
            sql = tryScript(steps) ? simpler : sql;
          }
        }
      }
    }
  }

  /** Omits the arguments of calls, and texts that are too short to be worth a run. */
  private static List<String> listNestedTexts(String sql) {
    List<String> texts = new ArrayList<>();
    Deque<Integer> starts = new ArrayDeque<>();
    for (Matcher token = NESTING.matcher(sql); token.find(); ) {
      if (token.group(1) != null) {
        starts.push(token.start());
      } else if (token.group(2) != null) {
        int start = starts.pop();
        if (start > 0 && !Character.isLetter(sql.charAt(start - 1)) && token.end() - start > 30) {
          texts.add(sql.substring(start, token.end()));
        }
      }
    }
    texts.sort(Comparator.comparingInt(String::length).reversed());
    return texts;
  }

  private boolean tryScript(List<Step> steps) {
    if (remainingRunCount-- <= 0) {
      return false;
    }
    Optional<Failure> failure =
        runner
            .apply(steps)
            .filter(found -> found.difference().kind().equals(shortest.difference().kind()));
    failure.ifPresent(found -> shortest = found);
    return failure.isPresent();
  }
}
