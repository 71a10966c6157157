package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The partial-result cache and the cache of join tables change no answer. */
class ResultCacheTest {
  private static final int ROUND_COUNT = Integer.getInteger("wharf.resultCache.rounds", 20);
  private static final int ROW_COUNT = 24_000;
  private static final int DAY_COUNT = 4;
  private static final int REPEATS_UNTIL_HIT = 4;

  /** {@code %1$s} is the table with a range of days, and {@code %2$s} the joined table. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT kind, count(*), count(amount), sum(amount), avg(amount), sum(wide) FROM %1$s GROUP BY 1",
          "SELECT count(*), sum(amount) FILTER (WHERE id %% 1000 = 1) FROM %1$s AND kind <> 'k1'",
          "SELECT id, sum(amount) FROM %1$s AND id %% 700 = 3 GROUP BY 1",
          "SELECT day, min(id), max(amount), count(DISTINCT site) FROM %1$s AND amount > 0 GROUP BY 1",
          "SELECT kind, day, sum(amount) FROM %1$s GROUP BY ROLLUP (1, 2)",
          "SELECT site, sum(id) FROM %1$s AND site IN (SELECT site FROM %2$s WHERE region = 'r1') GROUP BY 1",
          "SELECT region, count(*), sum(amount) FROM (SELECT * FROM %1$s) e JOIN %2$s USING (site) GROUP BY 1",
          "SELECT region, count(*) FROM (SELECT * FROM %1$s) e LEFT JOIN %2$s USING (site) GROUP BY 1",
          "SELECT id / 2, sum(amount) FROM %1$s AND id %% 100 < 3 GROUP BY 1");

  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = TestCluster.start(directory, 1, 1);
    connection = cluster.connect(0);
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void answersAreIdenticalWithTheCacheOnAndOffUnderRandomWrites() throws SQLException {
    createEvents("events");
    execute("CREATE TABLE sites (site int, region text)");
    execute("INSERT INTO sites SELECT i, 'r' || i % 3 FROM generate_series(0, 17) s(i)");
    Random random = new Random(1);
    List<String> versions = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      boolean rollsBack = random.nextInt(5) == 0;
      if (rollsBack) {
        connection.setAutoCommit(false);
      } else if (random.nextInt(6) == 0) {
        execute("OPTIMIZE events");
      }
      execute(drawWrite(random));
      assertSameAnswers("events", random);
      if (rollsBack) {
        connection.rollback();
        connection.setAutoCommit(true);
        continue;
      }
      versions.add(queryRows("SELECT max(sequence) FROM system.commits").getFirst());
      if (random.nextInt(4) == 0) {
        assertSameAnswers(
            "events FOR VERSION AS OF " + versions.get(random.nextInt(versions.size())), random);
      }
    }
  }

  /** The table of large files, which are not bundled, gets the same writes. */
  @Test
  void bundlesOfSmallFilesHaveEntriesAndFollowWrites() throws SQLException {
    createEvents("plain");
    execute(
        "CREATE TABLE bundled (id int, day int, site int, kind text, amount numeric(12,2), wide numeric(30)) WITH (partitioning = 'day', auto_compaction = false, target_file_rows = 300)");
    execute("INSERT INTO bundled SELECT * FROM plain");
    assertThat(explainRepeatedly("SELECT kind, sum(amount) FROM bundled GROUP BY 1"))
        .contains("hits: 80 files");
    Random random = new Random(1);
    for (int round = 0; round < ROUND_COUNT / 2; round++) {
      String write = drawWrite(random);
      if (write.contains("events")) {
        execute(write.replace("events", "plain"));
        execute(write.replace("events", "bundled"));
      }
      for (String query : QUERIES.subList(0, 4)) {
        assertThat(queryWithoutViews(query.formatted("bundled WHERE day >= 1")))
            .as(query)
            .isEqualTo(queryRows(query.formatted("plain WHERE day >= 1")));
      }
    }
  }

  @Test
  void entriesSurviveDeletesAndServeOtherRangesOfPartitions() throws SQLException {
    createEvents("ranges");
    String query = "SELECT kind, sum(amount) FROM ranges WHERE day >= %d GROUP BY 1";
    assertThat(explainRepeatedly(query.formatted(0)))
        .contains("hits: 4 files, updated for deletes: 0");

    execute("DELETE FROM ranges WHERE id IN (1, 2)");

    assertThat(explain(query.formatted(2)))
        .contains("hits: 2 files, updated for deletes: 1", "rows: 1, matched: 1");
  }

  @Test
  void olderSnapshotUsesNoEntryWithLaterDeletes() throws SQLException {
    createEvents("older");
    String query = "SELECT count(*), sum(id % 2) FROM older";
    try (Connection writer = cluster.connect(0);
        Statement statement = writer.createStatement()) {
      connection.setAutoCommit(false);
      execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      assertThat(explainRepeatedly(query)).contains("hits: 4 files");

      statement.execute("DELETE FROM older WHERE id = 1");
      statement.execute("BEGIN; CREATE TABLE discarded (id int); " + query + "; ROLLBACK");

      assertThat(queryWithoutViews(query)).containsExactly(ROW_COUNT + "|" + ROW_COUNT / 2);
      assertThat(explain(query)).contains("hits: 3 files");
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  @Test
  void bypassesVolatileFunctionsTheTimeAndLargeResults() throws SQLException {
    createEvents("bypassed");
    for (String query :
        List.of(
            "SELECT count(*) FROM bypassed WHERE random() < 0.5",
            "SELECT count(CAST(CASE WHEN id > 5 THEN 'now' END AS timestamp)) FROM bypassed",
            "SELECT count(age(DATE '2020-01-01' + day)) FROM bypassed",
            "SELECT id, count(*) FROM bypassed GROUP BY 1")) {
      assertThat(explainRepeatedly(query)).as(query).doesNotContain("result cache");
    }
  }

  @Test
  void countsEachRowOnceWhenEntriesAreAbandonedMidway() throws SQLException {
    createEvents("abandoned");
    String query = "SELECT count(*), count(DISTINCT id::bigint * 1000003) FROM abandoned";
    for (int i = 0; i < REPEATS_UNTIL_HIT; i++) {
      assertThat(queryRows(query)).containsExactly(ROW_COUNT + "|" + ROW_COUNT);
    }
    assertThat(explain(query)).doesNotContain("result cache");
  }

  @Test
  void timeZonesDoNotShareEntries() throws SQLException {
    execute(
        "CREATE TABLE instants AS SELECT TIMESTAMPTZ '2020-01-01 00:00Z' + i * INTERVAL '1 ms' AS instant FROM generate_series(1, 5000) s(i)");
    String query = "SELECT max(extract(hour FROM instant))::int FROM instants";
    execute("SET TIME ZONE 'UTC'");
    assertThat(explainRepeatedly(query)).contains("result cache hits");

    execute("SET TIME ZONE 'Asia/Tokyo'");

    assertThat(queryRows(query)).containsExactly("9");
    execute("RESET TIME ZONE");
  }

  @Test
  void joinsShareEntriesUntilTheJoinedTableChanges() throws SQLException {
    createEvents("joined");
    execute(
        "CREATE TABLE names AS SELECT i AS site, 'n' || i % 2 AS name FROM generate_series(0, 17) s(i)");
    String query = "SELECT name, count(*) FROM joined JOIN names USING (site) GROUP BY 1";
    assertThat(explainRepeatedly(query)).contains("hits: 4 files", "scanned files: 5, rows: 0,");

    execute("DELETE FROM names WHERE site = 3");

    assertThat(explain(query)).contains("scanned files: 5,").doesNotContain("result cache");
  }

  @Test
  void aSmallFileWithManyGroupsDoesNotDisableTheOthers() throws SQLException {
    createEvents("mixed");
    execute("INSERT INTO mixed (day, site) SELECT 9, i FROM generate_series(1, 4000) s(i)");
    String query = "SELECT site, count(*) FROM mixed GROUP BY 1";
    for (int i = 0; i < 3; i++) {
      assertThat(explainRepeatedly(query)).contains("hits: 4 files");
    }
  }

  private static void createEvents(String name) throws SQLException {
    execute(
        "CREATE TABLE "
            + name
            + " (id int, day int, site int, kind text, amount numeric(12,2), wide numeric(30)) WITH (partitioning = 'day', auto_compaction = false)");
    execute(
        """
        INSERT INTO %s SELECT i, i %% %d, i %% 19, CASE WHEN i %% 5000 = 7 THEN 'rare' ELSE 'k' || nullif(i %% 7, 0) END,
          CASE WHEN i %% 3 > 0 THEN (i %% 977 - 400) * 0.25 END, (i %% 11 - 5) * 9223372036854775808
        FROM generate_series(1, %d) s(i)
        """
            .formatted(name, DAY_COUNT, ROW_COUNT));
  }

  private static String drawWrite(Random random) {
    String rows =
        switch (random.nextInt(5)) {
          case 0 -> "id = " + (700 * random.nextInt(ROW_COUNT / 700) + 3);
          case 1 -> "id % 1000 = 1 AND amount IS NOT NULL AND day = " + random.nextInt(DAY_COUNT);
          case 2 -> "id % 5000 = 7 AND id > " + random.nextInt(ROW_COUNT);
          case 3 ->
              "id < " + random.nextInt(ROW_COUNT / 4) + " AND day = " + random.nextInt(DAY_COUNT);
          default -> "id % 211 = " + random.nextInt(211);
        };
    return switch (random.nextInt(8)) {
      case 0 ->
          "UPDATE sites SET region = 'r"
              + random.nextInt(4)
              + "' WHERE site = "
              + random.nextInt(18);
      case 1 -> "DELETE FROM sites WHERE site = " + random.nextInt(18);
      case 2, 3 -> "UPDATE events SET amount = amount + 1, kind = 'k2' WHERE " + rows;
      case 4 -> "INSERT INTO events SELECT * FROM events WHERE " + rows;
      default -> "DELETE FROM events WHERE " + rows;
    };
  }

  /** A volatile filter keeps the joined table of the expected answer out of the cache as well. */
  private static void assertSameAnswers(String table, Random random) throws SQLException {
    String rows = table + " WHERE day >= " + random.nextInt(DAY_COUNT - 1);
    for (String query : QUERIES) {
      execute("SET wharf.result_cache = off");
      List<String> expected =
          queryRows(query.formatted(rows, "(SELECT * FROM sites WHERE random() < 2) s"));
      execute("SET wharf.result_cache = on");
      String cachedQuery = query.formatted(rows, "sites");
      assertThat(queryWithoutViews(cachedQuery)).as(cachedQuery).isEqualTo(expected);
    }
  }

  private static String explainRepeatedly(String query) throws SQLException {
    for (int i = 1; i < REPEATS_UNTIL_HIT; i++) {
      explain(query);
    }
    return explain(query);
  }

  private static String explain(String query) throws SQLException {
    return String.join("\n", queryWithoutViews("EXPLAIN ANALYZE " + query));
  }

  /** An uncommitted change keeps automatic views from answering instead. */
  private static List<String> queryWithoutViews(String query) throws SQLException {
    boolean autoCommit = connection.getAutoCommit();
    connection.setAutoCommit(false);
    execute("SAVEPOINT unchanged; CREATE TABLE uncommitted (id int)");
    List<String> rows = queryRows(query);
    execute("ROLLBACK TO unchanged");
    connection.setAutoCommit(autoCommit);
    return rows;
  }

  private static void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static List<String> queryRows(String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    Collections.sort(rows);
    return rows;
  }
}
