package io.wharf.bench;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/** The results of a scenario. Any error invalidates the metrics. */
final class Report {
  private static final int MAX_PRINTED_ERROR_COUNT = 10;

  final Map<String, Object> metrics = new LinkedHashMap<>();
  final List<String> errors = new ArrayList<>();

  void addToCounter(String name, long increment) {
    metrics.merge(name, increment, (total, _) -> (Long) total + increment);
  }

  /** Prints the results, also writes them to {@code jsonFile}, and returns the exit code. */
  int publishResults(Optional<Path> jsonFile) {
    print();
    metrics.put("errors", errors);
    jsonFile.ifPresent(
        file -> new JsonMapper().writerWithDefaultPrettyPrinter().writeValue(file, metrics));
    return errors.isEmpty() ? 0 : 1;
  }

  private void print() {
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
