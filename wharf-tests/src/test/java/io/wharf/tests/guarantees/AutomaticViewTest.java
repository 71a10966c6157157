package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Automatic views change no answer, and neither their queries nor commits cause scans. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AutomaticViewTest extends ViewTestBase {
  /** More uses than a plan needs to become hot. */
  private static final int USE_COUNT = 17;

  private static final int PARTITION_COUNT = DAY_COUNT + 1;

  private static final String QUERY =
      "SELECT kind, count(*), sum(amount), avg(wide) FROM events WHERE site = %d GROUP BY 1";

  /** The first changes more rows of a partition than a small write may. */
  private static final List<String> LARGE_WRITES =
      List.of(
          insertEvents(ROW_COUNT, 90_000),
          "UPDATE events SET amount = amount + 1, site = (site + 1) % 19 WHERE id % 3 > 0",
          "MERGE INTO events e USING (SELECT DISTINCT id FROM events) s ON e.id = s.id + 9 WHEN MATCHED AND e.site < 2 THEN DELETE WHEN MATCHED THEN UPDATE SET day = 4 - day WHEN NOT MATCHED THEN INSERT (id, site) VALUES (s.id + 9, 3)",
          "DELETE FROM events WHERE id > " + ROW_COUNT);

  @BeforeEach
  void awaitEmptyCaches() {
    Concurrency.waitUntil("dropped tables are released", () -> sumMetric("wharf_view_bytes") == 0);
  }

  /** It runs last, because its erasures cause purges in the background, which empty the caches. */
  @Order(Integer.MAX_VALUE)
  @ParameterizedTest
  @ValueSource(strings = {"day", "kind, month(moment)", ""})
  void answersAreIdenticalWithTheCacheOnAndOff(String partitioning) {
    createEvents(partitioning);
    Random random = new Random(SEED + partitioning.length());
    List<SqlClient> clients = List.of(client, cluster.connect(1));
    Random warmUpRandom = new Random(SEED);
    String range = RANGES.get(random.nextInt(RANGES.size()));
    Concurrency.waitUntil(
        "the other coordinator has entries",
        () -> {
          String rows = drawRows(warmUpRandom, range);
          QUERIES.forEach(query -> client.execute(query.formatted(rows, "sites")));

          return countSegments(1) >= (partitioning.isEmpty() ? 6 : 24);
        });
    for (int round = 0; round < ROUND_COUNT; round++) {
      try (SqlClient reader = cluster.connect(random.nextInt(2))) {
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM sites");
        List<Long> versions = new ArrayList<>();
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
          versions.add(client.queryLong("SELECT max(sequence) FROM system.commits"));
          runInRandomTransaction(
              clients.get(random.nextInt(2)), drawStatement(random, versions), random);
        }
        if (round % 2 == 0) {
          runInRandomTransaction(
              clients.get(random.nextInt(2)),
              LARGE_WRITES.get(round / 2 % LARGE_WRITES.size()),
              random);
        }
        for (String query : QUERIES) {
          SqlClient session = random.nextInt(3) == 0 ? reader : clients.get(random.nextInt(2));
          assertSameAnswer(session, query.formatted(drawRows(random, range), "sites"));
        }
      }
    }
  }

  @Test
  void oneScanOfEachPartitionServesAllValuesAndCoordinators() {
    createEvents("day");
    double filledCount = sumMetric("wharf_view_filled_partitions_total");
    String query =
        "SELECT kind, sum(amount) FROM events WHERE day >= %d AND site IN (%d, 2) GROUP BY 1";
    IntStream.range(0, USE_COUNT).forEach(site -> client.execute(query.formatted(3, 3 + site % 5)));
    awaitSegments(PARTITION_COUNT);

    assertHitsWithRightAnswers(query.formatted(0, 18));
    assertThat(sumMetric("wharf_view_filled_partitions_total"))
        .isEqualTo(filledCount + PARTITION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "floor(extract(epoch FROM moment AT TIME ZONE 'UTC') / 60) * 60",
        "round(site / 7.0 * day, 2)",
        "site / 7.0"
      })
  void groupsByInexactArithmetic(String key) {
    createEvents("day");
    String query =
        "SELECT " + key + ", count(*), sum(amount / 3) FROM events WHERE kind = 'k1' GROUP BY 1";
    IntStream.range(0, 2 * USE_COUNT).forEach(_ -> assertSameAnswer(client, query));
  }

  @Test
  void rejectsAColumnWithManyValues() {
    createEvents("");
    client.execute(insertEvents(ROW_COUNT + 1, 100_000), "OPTIMIZE events");
    String lookup = "SELECT count(*), sum(amount), avg(wide) FROM events WHERE id = %d";
    IntStream.range(0, USE_COUNT).forEach(id -> client.execute(lookup.formatted(id + 1)));

    // Views are filled in the order in which they became hot.
    IntStream.range(0, USE_COUNT).forEach(site -> client.execute(QUERY.formatted(site)));
    awaitSegments(1);

    assertThat(
            client.query("SELECT count(*), sum(row_count) < 1000 FROM system.materialized_views"))
        .isEqualTo("1 t");
    assertSameAnswer(client, lookup.formatted(100));
  }

  @Test
  void aPlanThatReadsEachPartitionRarelyDoesNotBecomeHot() {
    createEvents("day");
    double filledCount = sumMetric("wharf_view_filled_partitions_total");
    for (int use = 0; use < 2 * USE_COUNT; use++) {
      client.execute("SELECT sum(id) FROM events WHERE day = " + use % DAY_COUNT);
    }

    IntStream.range(0, USE_COUNT).forEach(site -> client.execute(QUERY.formatted(site)));
    awaitSegments(PARTITION_COUNT);

    assertHitsWithRightAnswers(QUERY.formatted(18));
    assertThat(sumMetric("wharf_view_filled_partitions_total"))
        .isEqualTo(filledCount + PARTITION_COUNT);
  }

  @Test
  void aSmallWriteDoesNotWaitForItsDeltas() {
    createAutomaticView();
    // Without compaction, no file is inline, so the deltas need a read from the store.
    client.execute("ALTER TABLE events SET (auto_compaction = false)");
    CompletableFuture<Void> blockedRead = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    cluster.setInterceptor(
        call -> {
          if (call.nodeName().startsWith("coordinator")
              && call.objectName().endsWith(".parquet")
              && !call.writes(".parquet")) {
            blockedRead.complete(null);
            release.join();
          }
          return call.action().call();
        });
    try {
      client.execute(insertEvents(ROW_COUNT + 1, 2000));

      Concurrency.waitUntil("the deltas wait for a read", blockedRead::isDone);
      assertThat(readMetric("wharf_view_pending_writes")).isPositive();
      assertSameAnswer(client, QUERY.formatted(3));
    } finally {
      release.complete(null);
    }
  }

  @Test
  void survivesARestartWithoutAScan() throws IOException {
    createAutomaticView();
    cluster.storeViews();

    restartCoordinators();

    awaitSegments(PARTITION_COUNT);
    assertHitsWithRightAnswers(QUERY.formatted(3));
    assertThat(sumMetric("wharf_view_filled_partitions_total")).isZero();
  }

  @Test
  void smallWritesShareTheirRows() {
    createAutomaticView();
    double fetchedCount = sumMetric("wharf_view_late_writes_total");
    for (String write :
        List.of(
            "DELETE FROM events WHERE id % 101 = 3",
            "UPDATE events SET site = 3, day = 1 WHERE id % 103 = 4",
            "DELETE FROM events WHERE id % 107 = 3 RETURNING id",
            insertEvents(ROW_COUNT + 1, 100))) {
      commitWhenPrepared(write);
      assertHitsWithRightAnswers(QUERY.formatted(3));
    }
    assertThat(sumMetric("wharf_view_late_writes_total")).isEqualTo(fetchedCount);
  }

  @Test
  void aDeleteReturnsItsRowsFromItsOwnTasks() {
    createAutomaticView();
    double scannedCount = sumMetric("wharf_view_scanned_files_total");

    commitWhenPrepared("DELETE FROM events WHERE id % 101 = 3");
    assertThat(sumMetric("wharf_view_scanned_files_total")).isEqualTo(scannedCount);

    commitWhenPrepared("DELETE FROM events WHERE id = 22 RETURNING id");
    assertThat(sumMetric("wharf_view_scanned_files_total")).isEqualTo(scannedCount + 1);
  }

  @Test
  void aDeleteInManySmallFilesOfOnePartitionIsNotPrepared() {
    createAutomaticView();
    client.execute("ALTER TABLE events SET (auto_compaction = false)");
    commitWhenPrepared(
        "INSERT INTO events (id, day, site) VALUES (-1, 1, 3), (-2, 1, 3);".repeat(70));
    assertSameAnswer(client, QUERY.formatted(3));
    double scannedCount = sumMetric("wharf_view_scanned_files_total");

    commitWhenPrepared("DELETE FROM events WHERE id = -1 RETURNING id");

    assertThat(sumMetric("wharf_view_scanned_files_total")).isEqualTo(scannedCount);
    assertSameAnswer(cluster.connect(1), QUERY.formatted(3));
  }

  @Test
  void aLongBatchPreparesOnlyItsFirstWrites() {
    createAutomaticView();
    double scannedCount = sumMetric("wharf_view_scanned_files_total");

    client.execute("BEGIN");
    for (int count = 0; count < 30; count++) {
      client.execute("INSERT INTO events (id, day, site) VALUES (1, 1, 3)");
    }
    awaitDeltas();

    assertThat(sumMetric("wharf_view_scanned_files_total")).isEqualTo(scannedCount + 16);
    client.execute("COMMIT");
    assertSameAnswer(cluster.connect(1), QUERY.formatted(3));
  }

  @Test
  void largeWritesCauseNoScanAfterTheirCommit() {
    createAutomaticView();
    double filledCount = sumMetric("wharf_view_filled_partitions_total");
    for (String write : LARGE_WRITES) {
      commitWhenPrepared(write);
      assertHitsWithRightAnswers(QUERY.formatted(3));
    }
    assertThat(sumMetric("wharf_view_filled_partitions_total")).isEqualTo(filledCount);
  }

  @Test
  void preparedWritesSurviveARewriteOfTheirFiles() {
    createAutomaticView();
    for (String write : LARGE_WRITES) {
      client.execute(insertEvents(1, 10), "BEGIN", write);
      cluster.connect(1).execute("OPTIMIZE events");
      client.execute("COMMIT");
      assertSameAnswer(client, QUERY.formatted(3));
    }
  }

  @Test
  void aRowThatOnlyALiftedFilterExcludesRaisesNoError() {
    createEvents("day");
    String query = "SELECT sum(100 / id) FROM events WHERE site = %d";
    IntStream.range(0, USE_COUNT).forEach(site -> client.execute(query.formatted(site)));
    awaitSegments(PARTITION_COUNT);

    client.execute(
        "INSERT INTO events (id, day, site) SELECT 0, 1, 1 FROM generate_series(1, 1000)");

    assertThat(client.tryExecute(query.formatted(1))).isEqualTo("22012");
    Concurrency.waitUntil(
        "the view is rejected",
        () -> {
          assertSameAnswer(client, query.formatted(2));
          return countSegments(0) + countSegments(1) == 0;
        });
  }

  /** It runs late, because the committer may repeat the purge's eviction a moment later. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aPurgeLeavesNothingOfAViewWithConstants() throws IOException {
    createEvents("day");
    IntStream.range(0, USE_COUNT)
        .forEach(_ -> client.execute("SELECT count(*) FROM events WHERE id = 7"));
    awaitSegments(PARTITION_COUNT);
    commitWhenPrepared(LARGE_WRITES.getFirst());
    client.execute("BEGIN", "DELETE FROM events WHERE id = 7", "ROLLBACK");
    cluster.storeViews();
    assertThat(cluster.store.list("views/")).isNotEmpty();

    client.execute("ERASE FROM events WHERE id = 7", "OPTIMIZE events PURGE", "VACUUM events");

    assertThat(sumMetric("wharf_view_bytes")).isZero();
    assertThat(cluster.store.list("views/")).isEmpty();
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aViewSurvivesAPurgeIfLiveRowsHaveItsConstants() throws IOException {
    createEvents("day");
    String query =
        "SELECT site, sum(CASE WHEN amount > wide THEN 1 ELSE 0 END) FROM events WHERE kind = 'k1' GROUP BY 1";
    IntStream.range(0, USE_COUNT).forEach(_ -> client.execute(query));
    awaitSegments(PARTITION_COUNT);
    cluster.storeViews();
    client.execute("ERASE FROM events WHERE id = 5");
    awaitDeltas();
    client.execute("OPTIMIZE events PURGE");
    cluster.storeViews();
    // A background round may store the view just before the purge deletes its chains.
    AtomicBoolean isStoring = new AtomicBoolean();
    cluster.setInterceptor(
        call -> {
          boolean listsChains =
              call.methodName().equals("list") && call.objectName().equals("views/");
          String threadName = Thread.currentThread().getName();
          if (listsChains && threadName.startsWith("purge completion")) {
            throw new IOException("a second completion would delete the chain after VACUUM");
          }
          if (listsChains && !threadName.equals("view storage") && !isStoring.getAndSet(true)) {
            cluster.storeViews();
            isStoring.set(false);
          }
          return call.action().call();
        });

    client.execute("VACUUM events");

    isStoring.set(true);
    assertCounts(query, PARTITION_COUNT, 0);
    cluster.storeViews();
    assertThat(cluster.store.list("views/"))
        .anyMatch(object -> object.name().endsWith("-0.literal"));
    cluster.removeInterceptor();

    client.execute("ERASE FROM events WHERE id IN (SELECT id FROM events WHERE kind = 'k1')");
    awaitDeltas();
    client.execute("OPTIMIZE events PURGE", "VACUUM events");

    assertThat(sumMetric("wharf_view_bytes")).isZero();
    assertThat(cluster.store.list("views/")).isEmpty();
  }

  private static String drawRows(Random random, String range) {
    return "events WHERE %s AND site %s AND kind = 'k%d'"
        .formatted(
            range,
            random.nextBoolean()
                ? "= " + random.nextInt(20)
                : "IN (%d, %d, NULL)".formatted(random.nextInt(20), random.nextInt(20)),
            1 + random.nextInt(3));
  }

  /** The transaction may also have a prepared write that it rolls back. */
  private static void runInRandomTransaction(SqlClient session, String statement, Random random) {
    if (random.nextBoolean() || !statement.matches("(?s)(INSERT|UPDATE|DELETE|MERGE).*")) {
      session.execute(statement);
      return;
    }
    session.execute(
        "BEGIN",
        statement,
        "SAVEPOINT s",
        "DELETE FROM events WHERE id % 89 = " + random.nextInt(3));
    session.execute(random.nextBoolean() ? "ROLLBACK TO s" : "RELEASE s", "COMMIT");
  }

  private void createAutomaticView() {
    createEvents("day");
    IntStream.range(0, USE_COUNT).forEach(site -> client.execute(QUERY.formatted(site)));
    awaitSegments(PARTITION_COUNT);
  }

  private static void awaitSegments(int entryCount) {
    Concurrency.waitUntil(
        "both coordinators have all entries",
        () -> countSegments(0) + countSegments(1) == 2L * entryCount);
  }

  /** The write itself would wait only briefly. */
  private void commitWhenPrepared(String write) {
    client.execute("BEGIN", write);
    Concurrency.waitUntil(
        "the write is prepared", () -> readMetric("wharf_view_pending_writes") == 0);
    client.execute("COMMIT");
  }

  private static void assertHitsWithRightAnswers(String query) {
    for (int index = 0; index < 2; index++) {
      try (SqlClient session = cluster.connect(index)) {
        assertThat(session.query("EXPLAIN ANALYZE " + query))
            .containsPattern("materialized view .* scanned: 0");
        assertSameAnswer(session, query);
      }
    }
  }
}
