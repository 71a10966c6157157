package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators' cache of partition states changes no answer. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ExtendWith(BucketedSmallWrites.class)
class RollupCacheTest extends RollupTestBase {
  /** It runs last, because its erasures cause purges in the background, which empty the caches. */
  @Order(Integer.MAX_VALUE)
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
  void fetchesNoRowsForAPlanThatHasNotFoundAnEntry() {
    createEvents("day");
    String query = "SELECT count(kind), sum(wide) FROM events";
    client.execute(query, query);
    double fetchedCount = readMetric("wharf_rollup_fetched_files_total");

    client.execute("DELETE FROM events WHERE id = 1");
    awaitChangedRows();

    assertThat(readMetric("wharf_rollup_fetched_files_total")).isEqualTo(fetchedCount);
    assertCounts(query, DAY_COUNT, 0, 1);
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
    client.execute("ALTER TABLE events SET (auto_compaction = false)");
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

  /** It runs late, because the committer may repeat the purge's eviction a moment later. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aPurgeLeavesNothing() {
    createEvents("day");
    String query = "SELECT kind, count(*) FROM events WHERE id = 7 GROUP BY 1";
    cacheStates(query);
    client.execute("ERASE FROM events WHERE id = 7", "OPTIMIZE events PURGE");
    assertThat(readMetric("wharf_rollup_bytes")).isPositive();

    cluster.connect(1).execute("VACUUM events");
    assertThat(readMetric("wharf_rollup_bytes")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hour(moment), bucket(id, 3)", "month(moment)", "day"})
  void servesFilesOfSeveralPartitionings(String partitioning) {
    createEvents("kind, day(moment)");
    client.execute(
        "ALTER TABLE events SET (partitioning = '%s')".formatted(partitioning),
        insertEvents(ROW_COUNT + 1, 500));
    double initialHitCount = readMetric("wharf_rollup_hits_total");
    for (int round = 0; round < 4; round++) {
      assertSameAnswers(client, "events WHERE moment >= '2020-01-31 00:00Z'");
      client.execute(
          "UPDATE events SET amount = 7, moment = moment + INTERVAL '13 hours' WHERE id % 400 = "
              + round);
      awaitChangedRows();
    }
    assertThat(readMetric("wharf_rollup_hits_total")).isGreaterThan(initialHitCount);
  }
}
