package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks how the calls of all workloads ended, and measures availability. */
final class CallChecker {
  /**
   * A lost connection, a conflict, overload, a lock timeout, an unavailable node or store, or an
   * expired snapshot.
   */
  private static final Pattern EXPECTED_SQL_STATE =
      Pattern.compile("080..|40001|53...|55P03|57P0[13]|58030|72000");

  private static final String CARDINALITY_VIOLATION = "21000";

  private CallChecker() {}

  static boolean isExpectedFailure(String sqlState) {
    return EXPECTED_SQL_STATE.matcher(sqlState).matches();
  }

  static List<Violation> checkOutcomes(Collection<Call> calls) {
    List<Violation> violations = new ArrayList<>();
    for (Call call : calls) {
      if (!hasIntendedResult(call) && !isExpectedFailure(call.sqlState())) {
        violations.add(
            new Violation(
                call.hasSucceeded() ? Promise.P5 : Promise.CLEAN_FAILURES, call.toString()));
      }
    }
    findUnexercisedKinds(calls)
        .forEach(
            kind ->
                violations.add(
                    new Violation(
                        Promise.CLEAN_FAILURES, "no " + kind + " had its intended result")));
    return violations;
  }

  static Set<String> findUnexercisedKinds(Collection<Call> calls) {
    Map<String, Boolean> isExercisedByKind =
        calls.stream()
            .collect(
                Collectors.toMap(Call::kind, CallChecker::hasIntendedResult, Boolean::logicalOr));
    isExercisedByKind.values().removeIf(isExercised -> isExercised);
    return isExercisedByKind.keySet();
  }

  private static boolean hasIntendedResult(Call call) {
    return call.kind().equals(ListWorkload.DUPLICATE_MERGE)
        ? call.sqlState().equals(CARDINALITY_VIOLATION)
        : call.hasSucceeded();
  }

  /** Gaps are between the successes of all coordinators together, up to {@code endNanos}. */
  static Map<String, Object> computeMetrics(
      Collection<Call> calls, long startNanos, long endNanos) {
    Map<String, Object> metrics = new TreeMap<>();
    for (Category category : List.of(Category.WRITE, Category.FRESH_READ, Category.STALE_READ)) {
      String name = category.name().toLowerCase(Locale.ROOT);
      long[] times =
          LongStream.concat(
                  LongStream.of(startNanos, endNanos),
                  calls.stream()
                      .filter(call -> call.category() == category && call.hasSucceeded())
                      .mapToLong(Call::completedNanos))
              .filter(nanos -> nanos <= endNanos)
              .sorted()
              .toArray();
      metrics.put(name + "s", times.length - 2L);
      metrics.put(
          "longest_" + name + "_gap_seconds",
          Call.toSeconds(
              IntStream.range(1, times.length)
                  .mapToLong(index -> times[index] - times[index - 1])
                  .max()
                  .orElseThrow()));
    }
    metrics.put(
        "unknown_outcomes",
        calls.stream().filter(call -> call.outcome() == Outcome.UNKNOWN).count());
    metrics.put(
        "conflicts", calls.stream().filter(call -> call.sqlState().equals("40001")).count());
    metrics.putAll(
        calls.stream()
            .filter(
                call ->
                    call.category() == Category.FRESH_READ
                        && !call.hasSucceeded()
                        && !Call.isConnectionError(call.sqlState()))
            .collect(
                Collectors.groupingBy(
                    call -> "reads_failed_while_connected_" + call.sqlState(),
                    Collectors.counting())));
    return metrics;
  }
}
