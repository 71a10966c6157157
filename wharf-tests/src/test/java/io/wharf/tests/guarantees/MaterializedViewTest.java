package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.rpc.MessageCodec;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Declared incremental views change no answer. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ExtendWith(BucketedSmallWrites.class)
class MaterializedViewTest extends ViewTestBase {
  private static final int PARTITION_COUNT = DAY_COUNT + 1;

  private static final Map<String, String> DEFINITIONS =
      Map.of(
          "totals",
              "SELECT kind, day, site, moment, count(*), count(amount) a, sum(amount), sum(wide) w, sum(id) i, count(id) n FROM events GROUP BY 1, 2, 3, 4",
          "regions",
              "SELECT region, day, moment, count(*), sum(amount) FROM events JOIN sites USING (site) GROUP BY 1, 2, 3",
          "extremes",
              "SELECT kind, day, moment, min(id), max(amount), approx_count_distinct(site) FROM events WHERE amount > 0 GROUP BY 1, 2, 3",
          "dates", "SELECT moment::date, day, count(*) FROM events GROUP BY 1, 2");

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
    DEFINITIONS.forEach(this::createView);
    double initialHitCount = readMetric("wharf_view_hits_total");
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
      if (round % 3 == 1) {
        DEFINITIONS.keySet().forEach(ViewTestBase::refreshView);
      }
      if (round % 4 > 0) {
        awaitDeltas();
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
    assertThat(readMetric("wharf_view_hits_total")).isGreaterThan(initialHitCount);
  }

  @Test
  void appliesSmallAndLargeCommitsAndIgnoresCompaction() {
    createEvents("day");
    createView("v", "SELECT kind, avg(amount) FROM events GROUP BY 1");
    double filledCount = sumMetric("wharf_view_filled_partitions_total");
    String query = "SELECT kind, avg(amount), count(*) FROM events WHERE day >= 1 GROUP BY 1";
    assertCounts(query, 4, 0);

    client.execute(
        "DELETE FROM events WHERE id IN (1, 2)",
        "UPDATE events SET amount = 5 WHERE id = 3",
        "OPTIMIZE events");
    client.execute(
        "INSERT INTO events (id, day) SELECT -i, 4 + i % 2 FROM generate_series(1, 80000) s(i)");
    awaitDeltas();

    assertCounts(query, 5, 0);
    assertCounts("TABLE v", PARTITION_COUNT + 1, 0);
    assertThat(sumMetric("wharf_view_filled_partitions_total")).isEqualTo(filledCount);
  }

  @Test
  void isIncrementalUnlessItAggregatesTextThatIsCastToADate() {
    client.execute(
        "CREATE TABLE orders AS SELECT 1 AS id, '2026-01-31'::text AS due",
        "CREATE VIEW typed_orders AS SELECT id, due::date FROM orders");
    for (String query :
        List.of(
            "SELECT due::date, count(*) FROM orders GROUP BY 1",
            "SELECT max(due) FROM typed_orders",
            "SELECT count(*) FILTER (WHERE due > '2026-01-01') FROM typed_orders",
            "WITH w AS (TABLE typed_orders) SELECT count(*) FROM w WHERE due > '2026-01-01'")) {
      assertThat(
              client.tryExecute("CREATE MATERIALIZED VIEW v WITH (incremental = true) AS " + query))
          .as(query)
          .isEqualTo("0A000");
    }
    for (String query :
        List.of(
            "SELECT to_date(due, 'YYYY-MM-DD'), count(*) FROM orders GROUP BY 1",
            "SELECT date_trunc('month', to_timestamp(id)), count(*) FROM orders GROUP BY 1",
            "SELECT due::date, count(*) FROM orders GROUP BY due",
            "WITH w AS (TABLE typed_orders) SELECT id, count(*) FROM w GROUP BY 1",
            "SELECT id + '2026-01-01'::text::date, count(*) FROM orders GROUP BY 1")) {
      createView("v", query);
      assertThat(client.query("EXPLAIN " + query)).as(query).contains("covers 1 of 1");
      client.execute("DROP MATERIALIZED VIEW v");
    }
    client.execute("DROP VIEW typed_orders", "DROP TABLE orders");
  }

  @Test
  void servesCoarserGroupsFiltersOnKeysAndLaterJoins() {
    createEvents("day");
    createView("v", "SELECT site, kind, avg(amount) FROM events WHERE id > 5 GROUP BY 1, 2");
    client.execute("INSERT INTO sites VALUES (3, 'r9')");

    for (String query :
        List.of(
            "SELECT sum(amount) FROM events WHERE id > 5",
            "SELECT site % 2, day, count(*) FROM events WHERE kind LIKE 'k%' AND id > 5 GROUP BY 1, 2",
            "SELECT region, avg(amount) FROM events JOIN sites USING (site) WHERE id > 5 AND region > kind GROUP BY 1",
            "SELECT upper(region), count(*) FROM events e LEFT JOIN sites s ON e.site = s.site AND region <> 'r1' WHERE id > 5 GROUP BY 1",
            "SELECT count(*) FROM events WHERE id > 5 AND site IN (SELECT site FROM sites WHERE region = 'r0')")) {
      assertCounts(query, PARTITION_COUNT, 0);
    }
  }

  @Test
  void findsGroupsByTheValueOfAKey() {
    createEvents("day");
    createView("v", "SELECT site, kind, moment, count(*) FROM events GROUP BY 1, 2, 3");
    client.execute("UPDATE events SET kind = 'new', site = 77 WHERE id < 9");
    awaitDeltas();

    for (String filter :
        List.of(
            "kind = 'k1'",
            "kind = 'new'",
            "site = 3::bigint AND kind > 'k1'",
            "site = 77",
            "site = 78")) {
      assertCounts(
          "SELECT kind, site, count(*) FROM events WHERE " + filter + " GROUP BY 1, 2",
          PARTITION_COUNT,
          0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT count(*) FROM events WHERE id > 5|materialized view public.v covers 6 of 6 partitions",
        "SELECT count(*) FROM events|it has a filter that the query lacks",
        "SELECT max(amount) FROM events WHERE id > 5|it lacks an aggregate",
        "SELECT site, count(*) FROM events WHERE id > 5 GROUP BY 1|it does not group by a key",
        "SELECT count(*) FROM events WHERE id > 5 AND site = 1|it does not group by a column that the query filters"
      })
  void explainNamesTheViewOrWhyItIsNotUsed(String query, String expected) {
    createEvents("day");
    createView("v", "SELECT kind, sum(amount) FROM events WHERE id > 5 GROUP BY 1");

    assertThat(client.query("EXPLAIN " + query)).contains(expected);
  }

  @Test
  void scansOnlyTheEdgesOfARangeAndWhatTheViewExcludes() {
    createEvents("day(moment)");
    createView(
        "v", "SELECT kind, count(*) FROM events WHERE moment >= '2020-01-31 00:00Z' GROUP BY 1");

    assertCounts(
        "SELECT count(*) FROM events WHERE moment BETWEEN '2020-01-31 05:00Z' AND '2020-02-02 05:00Z'",
        1,
        2);
    assertCounts("SELECT count(*) FROM events", 4, 1);
  }

  @Test
  void rescansAMaximumOnlyIfARemovedRowHadIt() {
    createEvents("day");
    String query = "SELECT day, max(id) FROM events WHERE id < 100 GROUP BY 1";
    createView("v", query);
    double filledCount = sumMetric("wharf_view_filled_partitions_total");

    client.execute("DELETE FROM events WHERE id IN (104, 89)");
    awaitDeltas();
    assertCounts(query, PARTITION_COUNT, 0);
    client.execute("DELETE FROM events WHERE id = 99");

    assertThat(client.queryRows(query)).contains("4 94");
    Concurrency.waitUntil(
        "the partition is scanned again",
        () -> sumMetric("wharf_view_filled_partitions_total") == filledCount + 1);
    assertThat(client.queryRows(query)).contains("4 94");
  }

  @Test
  void raisesErrorsOnlyForRowsOfTheSnapshotAndFailsNoWrite() {
    createEvents("day");
    String query = "SELECT sum(100 / id) FROM events";
    createView("v", query);
    long expected = client.queryLong(query);

    client.execute("INSERT INTO events (id, day) VALUES (0, 1)", "DELETE FROM events WHERE id = 0");
    assertThat(client.queryLong(query)).isEqualTo(expected);
    client.execute("INSERT INTO events (id, day) VALUES (0, 1)");
    assertThat(client.tryExecute(query)).isEqualTo("22012");
  }

  @Test
  void aFilterRaisesNoErrorForARemovedGroup() {
    createEvents("day");
    createView("v", "SELECT site, count(*) FROM events GROUP BY 1");

    client.execute("DELETE FROM events WHERE site = 0");

    assertSameAnswer(client, "SELECT count(*) FROM events WHERE 100 / site > 7");
  }

  @Test
  void anOldSnapshotSeesNoNewerStates() {
    createEvents("day");
    String query = "SELECT count(*) FROM events WHERE id <= 100";
    createView("v", query);
    SqlClient reader = cluster.connect(0);
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM sites");

    for (int id = 1; id <= 80; id++) {
      client.execute("DELETE FROM events WHERE id = " + id);
      assertThat(client.queryLong(query)).isEqualTo(100 - id);
      assertThat(reader.queryLong(query)).isEqualTo(100);
    }
  }

  @Test
  void scansAPartitionWhoseDeltaCouldNotBeComputed() {
    createEvents("day");
    // Without compaction, no file is inline, so the delta needs a read from the store.
    client.execute("ALTER TABLE events SET (auto_compaction = false)");
    String query = "SELECT sum(id) FROM events WHERE id < 3";
    createView("v", query);
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet") && !call.writes(".parquet")) {
            hasFailed.set(true);
            throw new WharfException(SqlState.DATA_CORRUPTED, "injected failure");
          }
          return call.action().call();
        });

    client.execute("INSERT INTO events (id, day) SELECT -1, 1 FROM generate_series(1, 2000)");
    awaitDeltas();
    cluster.removeInterceptor();

    assertThat(hasFailed).isTrue();
    assertThat(client.queryLong(query)).isEqualTo(-1997);
    assertThat(cluster.connect(1).queryLong(query)).isEqualTo(-1997);
  }

  @Test
  void joinsUseSegmentsUntilTheJoinedTableChanges() {
    createEvents("day");
    String query = "SELECT count(*) FROM events JOIN sites USING (site) WHERE id % 1000 < 19";
    createView("v", query);
    assertCounts(query, PARTITION_COUNT, 0);
    long expected = client.queryLong(query);
    SqlClient reader = cluster.connect(0);
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM sites");

    client.execute("INSERT INTO sites SELECT * FROM sites");

    assertThat(client.queryLong(query)).isEqualTo(2 * expected);
    refreshView("v");
    assertCounts(query, PARTITION_COUNT, 0);
    assertThat(reader.queryLong(query)).isEqualTo(expected);
  }

  @Test
  void bypassesTheSettingUncommittedWritesVolatileFunctionsAndTimeTravel() {
    createEvents("day");
    String query = "SELECT count(*) FROM events";
    createView("v", query);
    String version = client.query("SELECT max(sequence) FROM system.commits");

    for (String suffix : List.of(" WHERE random() < 0.5", " FOR VERSION AS OF " + version)) {
      assertThat(explain(query + suffix)).doesNotContain("materialized view");
    }
    client.execute("BEGIN", "DELETE FROM events WHERE id = 1");
    assertThat(client.queryLong("TABLE v")).isEqualTo(ROW_COUNT - 1);
    client.execute("ROLLBACK", "SET wharf.result_cache = off");
    assertThat(explain(query)).doesNotContain("materialized view");
  }

  @Test
  void aWarmQueryReadsNoTableOrViewObject() {
    createEvents("day");
    createView("v", DEFINITIONS.get("totals"));
    List<String> names = new CopyOnWriteArrayList<>();
    cluster.setInterceptor(
        call -> {
          if (call.methodName().startsWith("get") && call.objectName().matches("(data|views)/.*")) {
            names.add(call.objectName());
          }
          return call.action().call();
        });

    assertThat(client.queryLong("SELECT count(*) FROM events")).isEqualTo(ROW_COUNT);

    assertThat(names).isEmpty();
  }

  @Test
  void aRestartAppliesStoredDeltasAndLaterCommits() throws IOException {
    createEvents("day");
    createView("v", DEFINITIONS.get("regions"));
    cluster.storeViews();
    client.execute("DELETE FROM events WHERE id % 50 = 1");
    cluster.storeViews();
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("put") && call.objectName().startsWith("views/")) {
            throw new IOException("injected failure");
          }
          return call.action().call();
        });
    client.execute("UPDATE events SET amount = 1, day = 2 WHERE id % 70 = 1", "OPTIMIZE events");

    restartCoordinators();

    Concurrency.waitUntil(
        "the view is loaded", () -> countSegments(0) + countSegments(1) == 2 * PARTITION_COUNT);
    assertCounts("TABLE v", PARTITION_COUNT, 0);
    assertThat(sumMetric("wharf_view_filled_partitions_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"damage", "delete", "UPDATE sites SET region = 'r7' WHERE site = 2"})
  void aRestartIgnoresUnusableSegments(String fault) throws IOException {
    createEvents("day");
    createView("v", DEFINITIONS.get("regions"));
    for (int id = 1; id <= 3; id++) {
      cluster.storeViews();
      client.execute("DELETE FROM events WHERE id = " + id);
    }
    cluster.storeViews();
    String name = cluster.store.list("views/").get(1).name();
    cluster.setInterceptor(
        call ->
            call.objectName().startsWith("views/") && call.methodName().matches("put|delete.*")
                ? null
                : call.action().call());
    switch (fault) {
      case "damage" -> {
        byte[] content = cluster.store.getExisting(name);
        content[content.length / 2] ^= 1;
        cluster.store.put(name, List.of(ByteBuffer.wrap(content)));
      }
      case "delete" -> cluster.store.delete(name);
      default -> client.execute(fault);
    }

    restartCoordinators();

    assertSameAnswer(client, "TABLE v");
    refreshView("v");
    assertCounts("TABLE v", PARTITION_COUNT, 0);
  }

  @Test
  void aDroppedTableOrViewLeavesNothing() throws IOException {
    createEvents("day");
    createView("v", "SELECT kind, count(*) FROM events GROUP BY 1");
    createView("w", "SELECT count(*) FROM sites");
    cluster.storeViews();
    assertThat(cluster.store.list("views/")).hasSizeGreaterThan(1);

    client.execute(
        "DELETE FROM events WHERE id = 8", "DROP TABLE events", "DROP MATERIALIZED VIEW w");

    Concurrency.waitUntil("the views are released", () -> sumMetric("wharf_view_bytes") == 0);
    cluster.storeViews();
    assertThat(cluster.store.list("views/")).isEmpty();
  }

  @Test
  void needsThePrivilegesOfAViewAndOfItsOwner() {
    createEvents("day");
    createView("v", "SELECT count(*) FROM events");
    client.execute("CREATE USER viewer", "GRANT CREATE ON SCHEMA public TO viewer");
    SqlClient viewer = cluster.connect(0, "user=viewer");
    assertThat(viewer.tryExecute("TABLE v")).isEqualTo("42501");
    client.execute("GRANT SELECT ON v, sites TO viewer");
    viewer.execute("CREATE MATERIALIZED VIEW copied AS TABLE sites");
    client.execute("REVOKE SELECT ON sites FROM viewer");

    assertThat(viewer.queryLong("TABLE v")).isEqualTo(ROW_COUNT);
    assertThat(viewer.tryExecute("SELECT count(*) FROM events")).isEqualTo("42501");
    assertThat(viewer.tryExecute("REFRESH MATERIALIZED VIEW v")).isEqualTo("42501");
    assertThat(viewer.query("SELECT name FROM system.materialized_views")).isEqualTo("copied");
    assertThat(client.tryExecute("REFRESH MATERIALIZED VIEW copied")).isEqualTo("42501");
  }

  /** It runs late, because the committer may repeat the purge's eviction a moment later. */
  @ParameterizedTest
  @ValueSource(strings = {"events", "sites"})
  @Order(Integer.MAX_VALUE - 1)
  void aPurgeLeavesNoErasedValueInASegment(String table) throws IOException {
    createEvents("day");
    client.execute(
        "ALTER TABLE sites SET (erase_key = 'site')",
        "UPDATE events SET kind = 'secret-events' WHERE id = 7",
        "UPDATE sites SET region = 'secret-sites' WHERE site = 7");
    createView(
        "v", "SELECT kind, region, count(*) FROM events JOIN sites USING (site) GROUP BY 1, 2");
    cluster.storeViews();
    assertThat(readStoredKeys()).contains("secret-" + table);
    double filledCount = sumMetric("wharf_view_filled_partitions_total");

    client.execute(
        "ERASE FROM %s WHERE %s = 7".formatted(table, table.equals("events") ? "id" : "site"));
    awaitDeltas();
    cluster.storeViews();
    client.execute("OPTIMIZE " + table + " PURGE", "VACUUM " + table);

    assertThat(readStoredKeys()).doesNotContain("secret-" + table);
    refreshView("v");
    cluster.storeViews();
    assertThat(readStoredKeys()).contains("rare").doesNotContain("secret-" + table);
    assertCounts("TABLE v", PARTITION_COUNT, 0);
    if (table.equals("events")) {
      assertThat(sumMetric("wharf_view_filled_partitions_total")).isEqualTo(filledCount);
    }
  }

  /** Returns the uncompressed pages of all stored segments. */
  private static String readStoredKeys() throws IOException {
    StringBuilder text = new StringBuilder();
    for (ObjectStore.ObjectInfo object : cluster.store.list("views/")) {
      byte[] content = cluster.store.get(object.name());
      if (content != null) {
        MessageCodec.decode(
                Arrays.copyOfRange(content, 4, content.length - 4),
                ViewMessages.StoredSegment.class)
            .partitions()
            .stream()
            .flatMap(
                partition ->
                    Stream.concat(
                        Stream.ofNullable(partition.removed()), Stream.of(partition.added())))
            .flatMap(states -> states.pages().stream())
            .forEach(
                page ->
                    text.append(new String(Zstd.decompress(page), StandardCharsets.ISO_8859_1)));
      }
    }
    return text.toString();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hour(moment), bucket(id, 3)", "month(moment)", "day"})
  void servesFilesOfSeveralPartitionings(String partitioning) {
    createEvents("kind, day(moment)");
    createView("v", DEFINITIONS.get("totals"));
    client.execute(
        "ALTER TABLE events SET (partitioning = '%s')".formatted(partitioning),
        insertEvents(ROW_COUNT + 1, 500));
    refreshView("v");
    double initialHitCount = readMetric("wharf_view_hits_total");

    for (int round = 0; round < 4; round++) {
      assertSameAnswers(client, "events WHERE moment >= '2020-01-31 00:00Z'");
      client.execute(
          "UPDATE events SET amount = 7, moment = moment + INTERVAL '13 hours' WHERE id % 400 = "
              + round);
      awaitDeltas();
    }
    assertThat(readMetric("wharf_view_hits_total")).isGreaterThan(initialHitCount);
  }
}
