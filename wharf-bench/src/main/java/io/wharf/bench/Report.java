package io.wharf.bench;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The results of a scenario. Any error invalidates the metrics. */
final class Report {
  private static final int MAX_PRINTED_ERROR_COUNT = 10;

  final Map<String, Object> metrics = new LinkedHashMap<>();
  final List<String> errors = new ArrayList<>();

  void addToCounter(String name, long increment) {
    metrics.merge(name, increment, (total, _) -> (Long) total + increment);
  }

  void print() {
    metrics.forEach(
        (name, value) -> {
          if (value instanceof Double number) {
            System.out.printf("%-36s %14.2f%n", name, number);
          } else if (value instanceof Long number) {
            System.out.printf("%-36s %11d%n", name, number);
          }
        });
    errors.stream()
        .limit(MAX_PRINTED_ERROR_COUNT)
        .forEach(error -> System.err.println("error: " + error));
  }
}
