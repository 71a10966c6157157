package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Relations that a subquery equates with one outer value must not form a cross product. */
class CorrelatedJoinPlanTest {
  private static final String BOUNDS =
      "SELECT (SELECT min(id) FROM scans WHERE hub_id = hubs.id) AS low, (SELECT max(id) FROM scans WHERE hub_id = hubs.id) AS high";
  private static final List<String> QUERIES =
      List.of(
          "SELECT high - low FROM hubs LEFT JOIN LATERAL (%s) s ON true".formatted(BOUNDS),
          "SELECT (SELECT high - low FROM (%s) s) FROM hubs".formatted(BOUNDS),
          "SELECT id FROM hubs WHERE EXISTS (SELECT FROM (%s) s WHERE low <> high)"
              .formatted(BOUNDS),
          "SELECT (SELECT count(*) FROM scans a, scans b WHERE a.hub_id = hubs.id AND b.hub_id = hubs.id) FROM hubs");

  @Test
  void joinsWithoutKeyOnlyWithSingleRow(@TempDir Path directory) throws IOException, SQLException {
    try (var cluster = new InProcessCluster(directory);
        Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(0) + "/wharf?user=wharf");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE hubs AS SELECT id FROM generate_series(1, 100) id");
      statement.execute(
          "CREATE TABLE scans AS SELECT id, id / 2 AS hub_id FROM generate_series(1, 200) id");
      for (String query : QUERIES) {
        List<String> plan = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery("EXPLAIN " + query)) {
          while (rows.next()) {
            plan.add(rows.getString(1).strip());
          }
        }
        assertThat(plan).anyMatch(line -> line.startsWith("Join"));
        assertThat(plan)
            .as("%s: %s", query, plan)
            .filteredOn(line -> line.startsWith("Join") && !line.contains("] on "))
            .hasSizeLessThanOrEqualTo(Collections.frequency(plan, "Values [rows=1]"));
      }
    }
  }
}
