package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators' cache of partition states changes no answer. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RollupCacheTest {
  private static final int ROUND_COUNT = Integer.getInteger("wharf.rollupCache.rounds", 8);
  private static final int SEED = Integer.getInteger("wharf.rollupCache.seed", 1);
  private static final int ROW_COUNT = 30_000;
  private static final int DAY_COUNT = 5;

  /** {@code %1$s} is the table with a range of rows, and {@code %2$s} the joined table. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT kind, count(*), count(amount), sum(amount), avg(amount), sum(wide) FROM %1$s GROUP BY 1",
          "SELECT count(*), sum(amount) FILTER (WHERE id %% 1000 = 1) FROM %1$s AND kind <> 'k1'",
          "SELECT count(*) FROM %1$s",
          "SELECT DISTINCT kind FROM %1$s",
          "SELECT day, id, sum(amount) FROM %1$s AND id %% 701 = 3 GROUP BY 1, 2",
          "SELECT day, min(id), max(amount), count(DISTINCT site) FROM %1$s AND amount > 0 GROUP BY 1",
          "SELECT kind, day, sum(amount) FROM %1$s GROUP BY ROLLUP (1, 2)",
          "SELECT moment::date, sum(id::float8) FROM %1$s GROUP BY 1",
          "SELECT site, sum(id) FROM %1$s AND site IN (SELECT site FROM %2$s WHERE region <> 'r1') GROUP BY 1",
          "SELECT region, count(*), sum(amount) FROM (SELECT * FROM %1$s) e JOIN %2$s USING (site) GROUP BY 1",
          "SELECT region, count(*) FROM (SELECT * FROM %1$s) e LEFT JOIN %2$s USING (site) GROUP BY 1",
          "SELECT region, count(id) FROM (SELECT * FROM %1$s) e FULL JOIN %2$s USING (site) GROUP BY 1",
          "SELECT site, sum(n) FROM (SELECT site, id n FROM %1$s UNION ALL SELECT site, 1 FROM %2$s) u GROUP BY 1");

  private static final List<String> RANGES =
      List.of(
          "true",
          "day >= 1",
          "(day IN (0, 3) OR day IS NULL)",
          "moment >= TIMESTAMPTZ '2020-02-01 00:00Z'",
          "moment > TIMESTAMPTZ '2020-01-31 00:00Z' AND moment <= TIMESTAMPTZ '2020-02-01 00:00Z'");

  private static InProcessCluster cluster;
  private SqlClient client;

  /** A transaction on an old snapshot, which may have writes of its own. */
  private record Reader(SqlClient client, int endRound) {}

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
    cluster.connect(0).execute("DROP TABLE IF EXISTS events", "DROP TABLE IF EXISTS sites");
  }

  @ParameterizedTest
  @ValueSource(strings = {"day", "day(moment)", "kind, month(moment)", ""})
  void answersAreIdenticalWithTheCacheOnAndOff(String partitioning) {
    createEvents(partitioning);
    Random random = new Random(SEED + partitioning.length());
    List<SqlClient> clients = List.of(client, cluster.connect(1));
    List<Reader> readers = new ArrayList<>();
    List<Long> versions = new ArrayList<>();
    String usualRange = RANGES.get(random.nextInt(RANGES.size()));
    for (int use = 0; use < 2; use++) {
      clients.forEach(session -> assertSameAnswers(session, "events WHERE " + usualRange));
    }
    double initialHitCount = readMetric("wharf_rollup_hits_total");
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
        versions.add(client.queryLong("SELECT max(sequence) FROM system.commits"));
        clients.get(random.nextInt(2)).execute(drawStatement(random, versions));
      }
      if (random.nextInt(3) == 0) {
        SqlClient reader = cluster.connect(random.nextInt(4) / 3);
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM sites");
        if (random.nextInt(4) == 0) {
          reader.execute("DELETE FROM events WHERE id % 97 = 1");
        }
        readers.add(new Reader(reader, round + random.nextInt(4)));
      }
      if (round % 4 > 0) {
        awaitChangedRows();
      }
      String rows = "events WHERE " + usualRange;
      assertSameAnswers(client, rows);
      if (random.nextBoolean()) {
        try (SqlClient other = cluster.connect(random.nextInt(2))) {
          if (random.nextInt(4) == 0) {
            other.execute("SET TIME ZONE 'Asia/Tokyo'");
          }
          assertSameAnswers(
              other,
              random.nextBoolean()
                  ? rows
                  : "events WHERE " + RANGES.get(random.nextInt(RANGES.size())));
        }
      }
      for (Reader reader : readers) {
        if (reader.endRound() == round) {
          assertSameAnswers(reader.client(), rows);
          reader.client().close();
        }
      }
    }
    assertThat(readMetric("wharf_rollup_hits_total")).isGreaterThan(initialHitCount);
  }

  @Test
  void appliesSmallCommitsAndScansOnlyMissingPartitions() {
    createEvents("day");
    String query = "SELECT kind, sum(amount) FROM events WHERE day >= %d GROUP BY 1";
    assertThat(explain(query.formatted(2))).doesNotContain("rollup cache");
    assertCounts(query.formatted(2), 0, 0, 3);
    assertCounts(query.formatted(1), 3, 0, 1);

    client.execute("DELETE FROM events WHERE id IN (1, 2)");
    client.execute("UPDATE events SET amount = 5 WHERE id = 3", "OPTIMIZE events");
    awaitChangedRows();

    assertCounts(query.formatted(1), 4, 3, 0);
    assertCounts(query.formatted(1), 4, 0, 0);

    client.execute("INSERT INTO events (id, day) SELECT -i, 4 FROM generate_series(1, 20000) s(i)");

    assertCounts(query.formatted(1), 3, 0, 1);
  }

  @Test
  void rescansAMaximumOnlyIfARemovedRowPassesTheFilter() {
    createEvents("day");
    String query = "SELECT max(id) FROM events WHERE id < 100 AND day = 4";
    cacheStates(query);

    client.execute("DELETE FROM events WHERE id = 104");
    awaitChangedRows();
    assertCounts(query, 1, 1, 0);

    client.execute("DELETE FROM events WHERE id = 99");
    assertCounts(query, 0, 0, 1);
    assertThat(client.queryLong(query)).isEqualTo(94);
  }

  @Test
  void raisesErrorsOnlyForRowsOfTheSnapshot() {
    createEvents("day");
    String query = "SELECT sum(100 / id) FROM events";
    cacheStates(query);
    long expected = client.queryLong(query);

    client.execute("INSERT INTO events (id, day) VALUES (0, 1)", "DELETE FROM events WHERE id = 0");
    assertThat(client.queryLong(query)).isEqualTo(expected);

    client.execute("INSERT INTO events (id, day) VALUES (0, 1)");
    assertThat(client.tryExecute(query)).isEqualTo("22012");
  }

  @Test
  void anOldSnapshotNeitherSeesNorReplacesANewerEntry() {
    createEvents("day");
    String query = "SELECT count(*) FROM events WHERE id <= 100";
    cacheStates(query);
    SqlClient reader = cluster.connect(0);
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM sites");

    client.execute("DELETE FROM events WHERE id <= 10");

    assertThat(client.queryLong(query)).isEqualTo(90);
    assertThat(reader.queryLong(query)).isEqualTo(100);
    assertCounts(query, DAY_COUNT + 1, 0, 0);
  }

  @Test
  void scansAPartitionWhoseChangedRowsCouldNotBeFetched() {
    createEvents("day");
    String query = "SELECT sum(id) FROM events WHERE id < 3";
    cacheStates(query);
    double discardedCount = readMetric("wharf_rollup_discarded_changes_total");
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet") && !call.writes(".parquet")) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "injected failure");
          }
          return call.action().call();
        });

    client.execute("INSERT INTO events (id, day) VALUES (-10, 1), (-20, 1)");
    Concurrency.waitUntil(
        "the fetch has failed",
        () -> readMetric("wharf_rollup_discarded_changes_total") > discardedCount);
    cluster.removeInterceptor();

    assertCounts(query, DAY_COUNT, 0, 1);
    assertThat(client.queryLong(query)).isEqualTo(-27);
  }

  @Test
  void stopsAdmittingAPlanWhoseGroupsHaveFewRows() {
    createEvents("day");
    String query = "SELECT id, count(*) FROM events WHERE site = %d GROUP BY 1";
    client.execute(query.formatted(1), query.formatted(1), query.formatted(2));

    assertThat(explain(query.formatted(1))).doesNotContain("rollup cache");
    assertThat(explain(query.formatted(2))).doesNotContain("rollup cache");
  }

  @Test
  void joinsUseEntriesUntilTheJoinedTableChanges() {
    createEvents("day");
    String query = "SELECT count(*) FROM events JOIN sites USING (site) WHERE id % 1000 < 19";
    cacheStates(query);
    long expected = client.queryLong(query);
    SqlClient reader = cluster.connect(0);
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM sites");

    client.execute("INSERT INTO sites SELECT * FROM sites");
    cacheStates(query);

    assertThat(client.queryLong(query)).isEqualTo(2 * expected);
    assertThat(reader.queryLong(query)).isEqualTo(expected);
  }

  @Test
  void bypassesTheSettingUncommittedWritesVolatileFunctionsAndTimeTravel() {
    createEvents("day");
    String query = "SELECT count(*) FROM events";
    cacheStates(query);
    String version = client.query("SELECT max(sequence) FROM system.commits");
    for (String suffix : List.of(" WHERE random() < 0.5", " FOR VERSION AS OF " + version)) {
      client.execute(query + suffix, query + suffix);
      assertThat(explain(query + suffix)).doesNotContain("rollup cache");
    }

    client.execute("BEGIN", "DELETE FROM events WHERE id = 1");
    assertThat(client.queryLong(query)).isEqualTo(ROW_COUNT - 1);

    client.execute("ROLLBACK", "SET wharf.result_cache = off");
    assertThat(explain(query)).doesNotContain("rollup cache");
  }

  @Test
  void aDroppedTableLeavesNothing() {
    createEvents("day");
    cacheStates("SELECT kind, count(*) FROM events GROUP BY 1");
    assertThat(readMetric("wharf_rollup_bytes")).isPositive();

    client.execute("DELETE FROM events WHERE id = 8", "DROP TABLE events");

    Concurrency.waitUntil("the cache is empty", () -> readMetric("wharf_rollup_bytes") == 0);
  }

  /** It runs last, because the committer may repeat the purge's eviction a moment later. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aPurgeLeavesNothing() {
    createEvents("day");
    String query = "SELECT kind, count(*) FROM events WHERE id = 7 GROUP BY 1";
    cacheStates(query);
    client.execute("ERASE FROM events WHERE id = 7", "OPTIMIZE events PURGE");
    assertThat(readMetric("wharf_rollup_bytes")).isPositive();

    cluster.connect(1).execute("VACUUM events");
    assertThat(readMetric("wharf_rollup_bytes")).isZero();
  }

  private void createEvents(String partitioning) {
    client.execute(
        """
        CREATE TABLE events (id int, day int, moment timestamptz, site int, kind text,
          amount numeric(12,2), wide numeric(30)) WITH (erase_key = 'id'%s)
        """
            .formatted(partitioning.isEmpty() ? "" : ", partitioning = '" + partitioning + "'"),
        insertEvents(1, ROW_COUNT),
        "CREATE TABLE sites AS SELECT i AS site, 'r' || i % 3 AS region FROM generate_series(0, 17) s(i)");
  }

  private static String insertEvents(int firstId, int rowCount) {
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
  private static String drawStatement(Random random, List<Long> versions) {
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

  private static void assertSameAnswers(SqlClient session, String rows) {
    for (String template : QUERIES) {
      String query = template.formatted(rows, "sites");
      session.execute("SET wharf.result_cache = off");
      List<String> expected = session.queryRows(query);
      session.execute("SET wharf.result_cache = on");
      assertThat(session.queryRows(query)).as(query).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private void cacheStates(String query) {
    client.execute(query, query);
    assertThat(explain(query)).contains("updated for changes: 0, scanned: 0");
  }

  /** A query would wait only briefly for them. */
  private static void awaitChangedRows() {
    Concurrency.waitUntil("no fetch runs", () -> readMetric("wharf_rollup_fetches") == 0);
  }

  private void assertCounts(String query, int hitCount, int updatedCount, int scannedCount) {
    assertThat(explain(query))
        .contains(
            "rollup cache hits: %d partitions, updated for changes: %d, scanned: %d"
                .formatted(hitCount, updatedCount, scannedCount));
  }

  private String explain(String query) {
    return client.query("EXPLAIN ANALYZE " + query);
  }

  private static double readMetric(String name) {
    return cluster
        .getMonitoring(0)
        .metrics()
        .scrape()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }
}
