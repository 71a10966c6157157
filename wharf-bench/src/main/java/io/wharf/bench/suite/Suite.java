package io.wharf.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** Tables and the statements to run on them. Equal scale factors give equal data. */
public interface Suite {
  void generateTables(SuiteFiles files, double scaleFactor);

  /** Returns the statements by name, in the order of execution. */
  Map<String, String> getStatements();

  /** Returns DuckDB's form of the statements that have one, by name. */
  default Map<String, String> getDuckDbStatements() {
    return Map.of();
  }

  static String readResource(String name) {
    try (InputStream input = requireNonNull(Suite.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
