package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The cluster, tables and random statements of the tests of materialized views. */
abstract class ViewTestBase {
  static final int ROUND_COUNT = Integer.getInteger("wharf.views.rounds", 8);
  static final int SEED = Integer.getInteger("wharf.views.seed", 1);
  static final int ROW_COUNT = 30_000;
  static final int DAY_COUNT = 5;

  /** {@code %1$s} is the table with a range of rows, and {@code %2$s} the joined table. */
  static final List<String> QUERIES =
      List.of(
          "SELECT kind, count(*), count(amount), sum(amount), avg(amount), sum(wide) FROM %1$s GROUP BY 1",
          "SELECT count(*), sum(amount) FILTER (WHERE id %% 1000 = 1) FROM %1$s AND kind <> 'k1'",
          "SELECT count(*) FROM %1$s",
          "SELECT DISTINCT kind FROM %1$s",
          "SELECT kind, min(id), max(amount) FROM %1$s AND amount > 0 GROUP BY 1",
          "SELECT moment::date, count(*) FROM %1$s GROUP BY 1",
          "SELECT day, id, sum(amount) FROM %1$s AND id %% 701 = 3 GROUP BY 1, 2",
          "SELECT day, min(id), max(amount), count(DISTINCT site) FROM %1$s AND amount > 0 GROUP BY 1",
          "SELECT kind, day, sum(amount) FROM %1$s GROUP BY ROLLUP (1, 2)",
          "SELECT moment::date, sum(id::float8) FROM %1$s GROUP BY 1",
          "SELECT site, sum(id) FROM %1$s AND site IN (SELECT site FROM %2$s WHERE region <> 'r1') GROUP BY 1",
          "SELECT region, count(*), sum(amount) FROM (SELECT * FROM %1$s) e JOIN %2$s USING (site) GROUP BY 1",
          "SELECT region, count(*) FROM (SELECT * FROM %1$s) e LEFT JOIN %2$s USING (site) GROUP BY 1",
          "SELECT region, count(id) FROM (SELECT * FROM %1$s) e FULL JOIN %2$s USING (site) GROUP BY 1",
          "SELECT site, sum(n) FROM (SELECT site, id n FROM %1$s UNION ALL SELECT site, 1 FROM %2$s) u GROUP BY 1");

  static final List<String> RANGES =
      List.of(
          "true",
          "day >= 1",
          "(day IN (0, 3) OR day IS NULL)",
          "moment >= TIMESTAMPTZ '2020-02-01 00:00Z'",
          "moment > TIMESTAMPTZ '2020-01-31 00:00Z' AND moment <= TIMESTAMPTZ '2020-02-01 00:00Z'");

  static InProcessCluster cluster;
  SqlClient client;

  /** A transaction on an old snapshot, which may have writes of its own. */
  record Reader(SqlClient client, int endRound) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connect() {
    client = cluster.connect(0);
  }

  @AfterEach
  void dropTables() throws IOException {
    cluster.reset();
    SqlClient session = cluster.connect(0);
    session
        .queryRows("SELECT matviewname FROM pg_matviews")
        .forEach(name -> session.execute("DROP MATERIALIZED VIEW " + name));
    cluster
        .connect(0)
        .execute(
            "SET LOCAL wharf.ignore_erasures = on; DROP TABLE IF EXISTS events",
            "SET LOCAL wharf.ignore_erasures = on; DROP TABLE IF EXISTS sites");
  }

  void createEvents(String partitioning) {
    client.execute(
        """
        CREATE TABLE events (id int, day int, moment timestamptz, site int, kind text,
          amount numeric(12,2), wide numeric(30)) WITH (erase_key = 'id'%s)
        """
            .formatted(partitioning.isEmpty() ? "" : ", partitioning = '" + partitioning + "'"),
        insertEvents(1, ROW_COUNT),
        "CREATE TABLE sites AS SELECT i AS site, 'r' || i % 3 AS region FROM generate_series(0, 17) s(i)");
  }

  static String insertEvents(int firstId, int rowCount) {
    return """
    INSERT INTO events (id, day, moment, site, kind, amount, wide)
    SELECT i, CASE WHEN i %% 1013 > 0 THEN i %% %d END,
      TIMESTAMPTZ '2020-01-30 00:00Z' + i %% 13 * INTERVAL '8 hours', i %% 19,
      CASE WHEN i %% 5000 = 7 THEN 'rare' ELSE 'k' || nullif(i %% 4, 0) END,
      CASE WHEN i %% 3 > 0 THEN (i %% 977 - 400) * 0.25 END, (i %% 11 - 5) * 9223372036854775808
    FROM generate_series(%d, %d) s(i)
    """
        .formatted(DAY_COUNT, firstId, firstId + rowCount - 1);
  }

  /** A change of the definition empties {@code versions}, to which the table may be restored. */
  static String drawStatement(Random random, List<Long> versions) {
    String rows =
        switch (random.nextInt(5)) {
          case 0 -> "id = " + (701 * random.nextInt(ROW_COUNT / 701) + 3);
          case 1 -> "id % 1000 = 1 AND amount IS NOT NULL AND id > " + random.nextInt(ROW_COUNT);
          case 2 -> "id % 5000 = 7 AND id > " + random.nextInt(ROW_COUNT);
          case 3 ->
              "id < %d AND day = %d"
                  .formatted(random.nextInt(ROW_COUNT / 2), random.nextInt(DAY_COUNT));
          default -> "id % 211 = " + random.nextInt(211);
        };
    return switch (random.nextInt(24)) {
      case 0 ->
          "UPDATE sites SET region = 'r%d' WHERE site = %d"
              .formatted(random.nextInt(4), random.nextInt(18));
      case 1 -> "INSERT INTO sites VALUES (%d, 'r2')".formatted(random.nextInt(19));
      case 2, 3, 4 -> "UPDATE events SET amount = amount + 1 WHERE " + rows;
      case 5, 6 ->
          "UPDATE events SET day = %d, kind = 'k2', moment = moment + INTERVAL '24 hours' WHERE %s"
              .formatted(random.nextInt(DAY_COUNT + 2), rows);
      case 7, 8, 9 -> insertEvents(random.nextInt(ROW_COUNT), 1 + random.nextInt(300));
      case 10 -> insertEvents(ROW_COUNT, 17_000);
      case 11 -> "ERASE FROM events WHERE id IN (SELECT id FROM events WHERE " + rows + ")";
      case 12, 13 -> "OPTIMIZE events";
      case 14, 15 ->
          "RESTORE TABLE events TO VERSION AS OF " + versions.get(random.nextInt(versions.size()));
      case 16 ->
          "MERGE INTO events e USING (SELECT DISTINCT id FROM events WHERE %s) s ON e.id = s.id + 1 WHEN MATCHED AND e.site < 5 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = NULL WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id + 1)"
              .formatted(rows);
      case 17 -> {
        versions.clear();
        yield random.nextBoolean()
            ? "ALTER TABLE events DROP wide; ALTER TABLE events ADD wide numeric(30)"
            : "TRUNCATE events; " + insertEvents(1, ROW_COUNT);
      }
      default -> "DELETE FROM events WHERE " + rows;
    };
  }

  static void assertSameAnswers(SqlClient session, String rows) {
    QUERIES.forEach(template -> assertSameAnswer(session, template.formatted(rows, "sites")));
  }

  static void assertSameAnswer(SqlClient session, String query) {
    session.execute("SET wharf.result_cache = off");
    List<String> expected = session.queryRows(query);
    session.execute("SET wharf.result_cache = on");
    assertThat(session.queryRows(query)).as(query).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Declares the view {@code name}, and waits until both coordinators have all of its segments. */
  void createView(String name, String query) {
    client.execute(
        "CREATE MATERIALIZED VIEW %s WITH (incremental = true) AS %s".formatted(name, query));
    refreshView(name);
  }

  static void refreshView(String name) {
    for (int index = 0; index < 2; index++) {
      try (SqlClient session = cluster.connect(index)) {
        session.execute("REFRESH MATERIALIZED VIEW " + name);
      }
    }
  }

  static long countSegments(int coordinatorIndex) {
    try (SqlClient session = cluster.connect(coordinatorIndex)) {
      return session.queryLong(
          "SELECT coalesce(sum(covered_partition_count), 0) FROM system.materialized_views");
    }
  }

  /** A query would wait only briefly for them. */
  static void awaitDeltas() {
    Concurrency.waitUntil(
        "no delta is being computed", () -> sumMetric("wharf_view_pending_writes") == 0);
  }

  void assertCounts(String query, int coveredCount, int scannedCount) {
    assertThat(explain(query))
        .containsPattern(
            "materialized view \\S+: %d partitions with \\d+ deltas, scanned: %d"
                .formatted(coveredCount, scannedCount));
    assertSameAnswer(client, query);
  }

  static double sumMetric(String name) {
    return readMetric(0, name) + readMetric(1, name);
  }

  String explain(String query) {
    return client.query("EXPLAIN ANALYZE " + query);
  }

  static double readMetric(String name) {
    return readMetric(0, name);
  }

  static double readMetric(int coordinatorIndex, String name) {
    return cluster
        .getMonitoring(coordinatorIndex)
        .metrics()
        .scrape()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  void restartCoordinators() throws IOException {
    cluster.killNode("coordinator-0");
    cluster.killNode("coordinator-1");
    cluster.restartNodes();
    client = cluster.connect(0);
  }
}
