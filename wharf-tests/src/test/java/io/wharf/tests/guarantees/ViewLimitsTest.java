package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view stays within the coordinator's memory and its owner's limits, and harms no statement. */
class ViewLimitsTest {
  private static final long QUERY_MEMORY_BYTES = 48 << 20;

  /** The states of 100,000 groups exceed half of the operator memory. */
  private static final String SUMS =
      IntStream.range(0, 12)
          .mapToObj(index -> "sum(charge) FILTER (WHERE hub >= %1$d) AS s%1$d".formatted(index))
          .collect(Collectors.joining(", "));

  /** With 300,000 rates of one carrier, its join takes hours. */
  private static final String JOIN_QUERY =
      "SELECT s.hub, max(s.id * r.id::numeric) FROM shipments s JOIN rates r USING (carrier) GROUP BY 1";

  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, QUERY_MEMORY_BYTES);
    client = cluster.connect(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void readThatExceedsTheMemoryScansAndReleasesIt() {
    client.execute(
        "CREATE TABLE shipments WITH (partitioning = 'day') AS SELECT i / 10000 AS day, i % 10000 AS hub, i AS charge FROM generate_series(0, 99999) i",
        "CREATE MATERIALIZED VIEW v AS SELECT day, hub, " + SUMS + " FROM shipments GROUP BY 1, 2",
        "REFRESH MATERIALIZED VIEW v");
    String template =
        "SELECT day, hub, "
            + SUMS
            + " FROM shipments WHERE day < %d GROUP BY 1, 2 ORDER BY s0 DESC LIMIT 3";
    String large = template.formatted(10);
    assertThat(client.query("EXPLAIN " + large)).contains("covers 10 of 10");
    assertThat(client.query("EXPLAIN ANALYZE " + large)).doesNotContain("materialized view");
    ViewTestBase.assertSameAnswer(client, large);
    client.execute("SET wharf.result_cache = on");
    // Together they would exceed the pool.
    for (int run = 0; run < 10; run++) {
      assertThat(client.query("EXPLAIN ANALYZE " + template.formatted(1)))
          .contains("materialized view public.v: 1 partitions");
      assertThat(client.queryRows(template.formatted(1))).hasSize(3);
    }
  }

  @Test
  void deltaThatExceedsTheMemoryIsNotKept() {
    client.execute(
        "CREATE TABLE shipments (day int, hub int, charge int) WITH (partitioning = 'day')",
        "CREATE MATERIALIZED VIEW v AS SELECT hub, " + SUMS + " FROM shipments GROUP BY 1",
        "REFRESH MATERIALIZED VIEW v",
        "INSERT INTO shipments SELECT 1, i, i FROM generate_series(1, 100000) i");
    String query = "SELECT sum(charge) FILTER (WHERE hub >= 1) FROM shipments";
    assertThat(client.query("EXPLAIN ANALYZE " + query))
        .doesNotContain("materialized view public.v: 1 partitions");
    assertThat(client.queryLong(query)).isEqualTo(5_000_050_000L);
    awaitFailure("v", "out of memory");
  }

  @Test
  void buildMayTakeMostOfTheMaintenanceMemory() {
    client.execute(
        "CREATE TABLE shipments AS SELECT i % 200000 AS hub, i::bigint AS charge, i * 0.25 AS weight FROM generate_series(1, 400000) i",
        "CREATE MATERIALIZED VIEW v AS SELECT hub, sum(charge) AS charge, sum(weight) AS weight FROM shipments GROUP BY 1");
    refreshOnBothCoordinators();
    assertThat(client.queryLong("SELECT row_count FROM system.materialized_views"))
        .isEqualTo(200_000);
  }

  @Test
  void startLoadsOnlyTheStoredObjectsThatFit() throws IOException {
    client.execute(
        "CREATE TABLE shipments WITH (partitioning = 'day') AS SELECT i % 30 AS day, md5(i::text) || md5('a' || i) AS label FROM generate_series(1, 240000) i",
        "CREATE MATERIALIZED VIEW v AS SELECT label, count(*) FROM shipments GROUP BY 1");
    refreshOnBothCoordinators();
    // Each call stores at least one further partition.
    IntStream.range(0, 30).forEach(_ -> cluster.storeViews());

    cluster.killNode("coordinator-0");
    cluster.killNode("coordinator-1");
    cluster.restartNodes();
    refreshOnBothCoordinators();

    assertThat(List.of(0, 1))
        .anyMatch(
            index ->
                !cluster
                    .getMonitoring(index)
                    .metrics()
                    .scrape()
                    .contains("wharf_view_filled_partitions_total 0"));
    assertThat(cluster.connect(0).queryLong("SELECT row_count FROM system.materialized_views"))
        .isEqualTo(240_000);
  }

  @Test
  void capturedRowsFailNoDelete() {
    client.execute(
        "CREATE TABLE events AS SELECT i % 4 AS kind, repeat(md5(i::text), 100) AS payload FROM generate_series(1, 40000) i",
        "CREATE MATERIALIZED VIEW v AS SELECT kind, sum(length(payload)) FROM events GROUP BY 1",
        "REFRESH MATERIALIZED VIEW v",
        "SET temp_file_limit = '1MB'");
    assertThat(client.execute("DELETE FROM events WHERE kind < 3")).isEqualTo(30_000);
    assertThat(client.queryLong("SELECT sum(length(payload)) FROM events")).isEqualTo(32_000_000);
  }

  @Test
  void slowPlanningDelaysNoOtherRole() {
    SqlClient analyst = createAnalyst();
    String digests =
        IntStream.range(0, 3000)
            .mapToObj(index -> "md5(repeat('x', %d))".formatted(20_000_000 + index))
            .collect(Collectors.joining(", "));
    analyst.execute(
        "CREATE TABLE analyst.notes AS SELECT 'a' AS note",
        "CREATE MATERIALIZED VIEW analyst.slow AS SELECT count(*) FROM analyst.notes WHERE note NOT IN ("
            + digests
            + ")",
        "SET statement_timeout = '1s'");
    assertThat(analyst.tryExecute("REFRESH MATERIALIZED VIEW analyst.slow")).isEqualTo("57014");
    assertViewIsBuilt();
    client.execute("DROP MATERIALIZED VIEW analyst.slow");
  }

  @Test
  void slowBuildDelaysNoOtherRoleAndEndsWithItsView() {
    SqlClient analyst = createAnalyst();
    createJoinedTables(1);
    analyst.execute(
        "CREATE MATERIALIZED VIEW analyst.slow AS " + JOIN_QUERY, "SET statement_timeout = '2s'");
    assertThat(analyst.tryExecute("REFRESH MATERIALIZED VIEW analyst.slow")).isEqualTo("57014");
    assertViewIsBuilt();
    analyst.execute(
        "SET statement_timeout = '1min'",
        "DROP MATERIALIZED VIEW analyst.slow",
        "CREATE MATERIALIZED VIEW analyst.fast AS SELECT carrier, count(*) FROM rates GROUP BY 1",
        "REFRESH MATERIALIZED VIEW analyst.fast");
  }

  @Test
  void buildHasTheRunTimeLimitOfItsOwner() {
    createAnalyst().close();
    createJoinedTables(1);
    client.execute(
        "ALTER USER analyst SET wharf.max_run_time = '1s'",
        "BEGIN",
        "CREATE MATERIALIZED VIEW analyst.slow AS " + JOIN_QUERY,
        "ALTER MATERIALIZED VIEW analyst.slow OWNER TO analyst",
        "COMMIT");
    awaitFailure("slow", "wharf.max_run_time");
    client.execute("DROP MATERIALIZED VIEW analyst.slow");
  }

  @Test
  void writeWithoutReservationStopsWaitingBesideAnotherWriter() {
    createAnalyst().close();
    createJoinedTables(2);
    client.execute(
        "CREATE MATERIALIZED VIEW slow AS " + JOIN_QUERY,
        "REFRESH MATERIALIZED VIEW slow",
        "SET statement_timeout = '1min'");
    CompletableFuture<String> update =
        client.startExecution("UPDATE shipments SET carrier = 1 WHERE id > 0");
    Concurrency.waitUntil(
        "the UPDATE's deltas are being computed",
        () -> cluster.getMonitoring(0).metrics().scrape().contains("wharf_view_pending_writes 1"));
    cluster.connect(1).execute("INSERT INTO shipments VALUES (0, 2, 0)");
    assertThat(update.join()).isEqualTo(SqlClient.SUCCESS);
    client.execute("DROP MATERIALIZED VIEW slow");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cachedQueriesNeedNoStoreOnTheirCoordinator(boolean isStalled) {
    String viewQuery =
        "SELECT region, sum(charge) FROM shipments JOIN hubs USING (hub) GROUP BY 1 ORDER BY 1";
    String filterQuery =
        "SELECT max(charge) FROM shipments JOIN hubs USING (hub) WHERE region = 'r1'";
    client.execute(
        "CREATE TABLE shipments AS SELECT i % 5000 AS hub, i % 7 AS charge FROM generate_series(1, 1200000) i",
        "CREATE TABLE hubs AS SELECT i AS hub, 'r' || i % 50 AS region, md5(i::text) AS name FROM generate_series(0, 4999) i",
        "CREATE MATERIALIZED VIEW v AS SELECT hub, sum(charge) FROM shipments GROUP BY 1");
    List<String> expected = client.queryRows(viewQuery);
    SqlClient other = cluster.connect(1);
    other.execute("REFRESH MATERIALIZED VIEW v", "SET statement_timeout = '1min'");
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    AtomicInteger failedReadCount = new AtomicInteger();
    cluster.setInterceptor(
        call -> {
          if (call.nodeName().equals("coordinator-1") && call.objectName().endsWith(".parquet")) {
            failedReadCount.incrementAndGet();
            if (!isStalled) {
              throw new IOException("connection refused");
            }
            recovery.join();
          }
          return call.action().call();
        });
    try {
      if (isStalled) {
        assertThat(other.queryLong(filterQuery)).isEqualTo(6);
        assertThat(failedReadCount).hasPositiveValue();
      }
      assertThat(other.queryRows(viewQuery)).isEqualTo(expected);
      assertThat(failedReadCount).hasPositiveValue();
    } finally {
      recovery.complete(null);
    }
  }

  @Test
  void uncachedTableFailsNoQueryOfACachedOne() throws IOException {
    String template =
        "SELECT region, sum(charge) FROM shipments JOIN %s USING (hub) GROUP BY 1 ORDER BY 1";
    client.execute(
        "CREATE TABLE shipments AS SELECT i % 5000 AS hub, i % 7 AS charge FROM generate_series(1, 300000) i",
        "CREATE TABLE hubs AS SELECT i AS hub, 'r' || i % 5 AS region, md5(i::text) AS name FROM generate_series(0, 4999) i",
        "CREATE TABLE depots AS SELECT * FROM hubs",
        "CREATE MATERIALIZED VIEW v AS SELECT hub, sum(charge) FROM shipments GROUP BY 1");
    SqlClient other = cluster.connect(1);
    other.execute("REFRESH MATERIALIZED VIEW v");
    List<String> expected = other.queryRows(template.formatted("hubs"));
    // Another aggregation with the same rows, which the result cache cannot answer.
    String cachedQuery = template.formatted("hubs").replace("region", "lower(region)");
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet")) {
            throw new IOException("connection refused");
          }
          return call.action().call();
        });
    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));
    cluster.restartNodes();
    assertThat(other.tryExecute(template.formatted("depots"))).isEqualTo("58030");
    // After an IOException, a worker would read the coordinator's cache.
    cluster.setInterceptor(
        call -> {
          if (call.objectName().endsWith(".parquet")) {
            throw new IllegalStateException(call.nodeName() + " read " + call.objectName());
          }
          return call.action().call();
        });
    assertThat(other.queryRows(cachedQuery)).isEqualTo(expected);
  }

  private void refreshOnBothCoordinators() {
    List.of(0, 1).forEach(index -> cluster.connect(index).execute("REFRESH MATERIALIZED VIEW v"));
  }

  private SqlClient createAnalyst() {
    client.execute("CREATE USER analyst", "CREATE SCHEMA analyst AUTHORIZATION analyst");
    return cluster.connect(0, "user=analyst");
  }

  /** All rates are of carrier 1. */
  private void createJoinedTables(int shipmentCarrier) {
    client.execute(
        "CREATE TABLE shipments AS SELECT i AS id, %d AS carrier, i %% 1000 AS hub FROM generate_series(1, 310000) i"
            .formatted(shipmentCarrier),
        "CREATE TABLE rates AS SELECT i AS id, 1 AS carrier FROM generate_series(1, 300000) i",
        "GRANT SELECT ON shipments, rates TO analyst");
  }

  private void assertViewIsBuilt() {
    client.execute(
        "CREATE TABLE charges AS SELECT 1 AS charge",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(charge) FROM charges",
        "SET statement_timeout = '50s'",
        "REFRESH MATERIALIZED VIEW total");
    assertThat(
            client.queryLong(
                "SELECT covered_partition_count FROM system.materialized_views WHERE name = 'total'"))
        .isOne();
  }

  /** Only the leader scans, and any coordinator may be the leader. */
  private void awaitFailure(String viewName, String text) {
    List<SqlClient> sessions = List.of(client, cluster.connect(1));
    String query =
        "SELECT count(*) FROM system.materialized_views WHERE name = '%s' AND failure LIKE '%%%s%%'"
            .formatted(viewName, text);
    Concurrency.waitUntil(
        "the failure of view " + viewName + " contains " + text,
        () -> sessions.stream().anyMatch(session -> session.queryLong(query) == 1));
  }
}
