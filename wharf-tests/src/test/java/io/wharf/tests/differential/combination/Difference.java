package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How Wharf departed from the model.
 *
 * @param kind what a shorter script must also show to count as the same failure
 */
record Difference(String kind, String description) {
  private static final String ROW_ID_COLUMN = "_model_row ";
  private static final String CONSTRAINT_VIOLATION_CLASS = "23";

  /** Compares the outcomes of {@code statement}; {@code check} names the comparison. */
  static Optional<Difference> find(
      String check, Statement statement, Outcome expected, Outcome actual) {
    // A procedure of the model reports no row count, and a statement may violate two constraints.
    boolean comparesOnlySuccess =
        statement.modelSql().isEmpty()
            || statement.modelSql().startsWith("CALL")
            || statement.sql().isEmpty();
    if ((comparesOnlySuccess && expected.isSuccess() && actual.isSuccess())
        || Stream.of(expected, actual)
            .allMatch(outcome -> outcome.sqlState().startsWith(CONSTRAINT_VIOLATION_CLASS))) {
      return Optional.empty();
    }
    return removeRowIds(expected)
        .findDifference(actual, statement.flags().contains(Statement.Flag.ORDERED))
        .map(
            description ->
                new Difference(
                    "%s (%s, %s, %s)"
                        .formatted(
                            check,
                            expected.sqlState(),
                            actual.sqlState(),
                            removeRowIds(expected).columns().equals(actual.columns())
                                ? "same columns"
                                : "other columns"),
                    description));
  }

  private static Outcome removeRowIds(Outcome outcome) {
    List<Integer> indexes =
        IntStream.range(0, outcome.columns().size())
            .filter(index -> !outcome.columns().get(index).startsWith(ROW_ID_COLUMN))
            .boxed()
            .toList();
    UnaryOperator<List<String>> project = values -> indexes.stream().map(values::get).toList();
    return new Outcome(
        outcome.sqlState(),
        outcome.message(),
        project.apply(outcome.columns()),
        outcome.rows().stream().map(project).toList(),
        outcome.updateCount());
  }
}
