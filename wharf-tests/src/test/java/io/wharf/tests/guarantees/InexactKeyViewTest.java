package io.wharf.tests.guarantees;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that groups by an inexact value uses a view, also after rows have been deleted. */
class InexactKeyViewTest extends ViewTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"a * 100.0 / b", "a / 3.0 / b * b", "a / 3.0 / b * b - 1"})
  void viewGroupsByTheKey(String key) {
    assertViewIsUsed("SELECT %s AS q, sum(amount) FROM events GROUP BY 1".formatted(key), key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a * 100.0 / b", "a / 3.0 / b * b"})
  void viewGroupsByTheOperands(String key) {
    assertViewIsUsed("SELECT a, b, sum(amount) FROM events GROUP BY 1, 2", key);
  }

  private void assertViewIsUsed(String definition, String key) {
    client.execute(
        "CREATE TABLE events WITH (partitioning = 'day') AS SELECT i AS id, i % 5 AS day, nullif(i % 13, 12) AS a, 1 + i % 7 AS b, i AS amount FROM generate_series(1, 30000) i",
        "INSERT INTO events VALUES (0, 0, 100, 3, 1)");
    createView("v", definition);
    String query = "SELECT %s AS q, sum(amount) FROM events GROUP BY 1".formatted(key);
    assertCounts(query, 5, 0);
    client.execute("DELETE FROM events WHERE id < 200");
    awaitDeltas();
    assertCounts(query, 5, 0);
    assertCounts("SELECT q * 1e15, sum FROM (%s) s".formatted(query), 5, 0);
  }
}
