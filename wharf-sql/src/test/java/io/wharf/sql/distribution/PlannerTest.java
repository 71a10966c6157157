package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.FakeSession;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.optimizer.RowLimit;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.DistributedPlan.TableRead;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.Fragment.ToExchanges;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Statistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the shapes of plans on which speed or isolation depends. */
class PlannerTest {
  private static final Statistics STATISTICS =
      new FakeStatistics(
          Map.of(
              "shipments",
              200_000_000L,
              "corrections",
              2_000_000L,
              "customers",
              1_000_000L,
              "hubs",
              500L),
          Map.of(
              "id",
              200_000_000L,
              "customer_id",
              1_000_000L,
              "hub_id",
              500L,
              "ship_date",
              365L,
              "region",
              12L),
          3);

  private final FakeSession session =
      new FakeSession(
          """
          CREATE TABLE shipments (id bigint NOT NULL, customer_id bigint, hub_id integer NOT NULL,
            ship_date date NOT NULL, created_at timestamp, charge numeric(12,2) NOT NULL, note text)
            WITH (partitioning = 'ship_date');
          CREATE TABLE corrections (id bigint NOT NULL, charge numeric(12,2), action integer);
          CREATE TABLE customers (customer_id bigint NOT NULL, region integer);
          CREATE TABLE hubs (hub_id integer NOT NULL, region integer);
          """);

  @Test
  void answersPointQueryWithOneFragment() {
    assertThat(explain("SELECT charge FROM shipments WHERE id = 5 + 2"))
        .containsExactly(
            "Fragment 0 [source]", "To client: charge", "Scan shipments: charge where id = 7");
  }

  @Test
  void limitsRowsBeforeNumberingThem() {
    for (String source :
        List.of("shipments", "(SELECT id FROM shipments UNION ALL SELECT id FROM corrections) u")) {
      assertThat(explain("SELECT id, row_number() OVER () FROM " + source + " LIMIT 3 OFFSET 4"))
          .containsSequence("Limit 3 offset 4", "Sort: row_number")
          .containsSubsequence("Limit 7", "Window: row_number := row_number()", "Limit 7");
    }
  }

  @Test
  void joinsOnInSubqueryWhoseSelectListReadsOuterRow() {
    List<String> lines =
        explain(
            """
      SELECT count(*) FROM hubs h JOIN customers c ON h.region = c.region OR h.hub_id > c.region
      WHERE c.region IN (SELECT CASE WHEN h.region > 3 THEN h.hub_id END
                         FROM corrections WHERE action = h.region)""");

    assertThat(lines).filteredOn(line -> line.startsWith("Scan customers")).hasSize(1);
    assertThat(lines).anyMatch(line -> line.startsWith("Join [inner] on "));
  }

  @Test
  void shufflesStatesOfPercentilesOnlyByComputedKey() {
    String template =
        "SELECT %s, percentile_cont('0.5') WITHIN GROUP (ORDER BY charge) FROM shipments WHERE customer_id IN (%s) GROUP BY 1";
    String customers =
        IntStream.range(0, 400).mapToObj(String::valueOf).collect(Collectors.joining(", "));

    assertThat(explain(template.formatted("hub_id / 2", customers)))
        .anyMatch(line -> line.startsWith("Aggregate [partial]"))
        .anyMatch(line -> line.contains("[hash by"));
    assertThat(explain(template.formatted("hub_id", customers)))
        .noneMatch(line -> line.startsWith("Aggregate [partial]"));
  }

  @Test
  void aggregatesBelowOuterJoinButNotBelowLookup() {
    String template =
        "SELECT region, count(id) FROM hubs %s JOIN shipments USING (hub_id) GROUP BY 1";
    assertThat(explain(template.formatted("LEFT")))
        .anyMatch(line -> line.startsWith("Aggregate [partial] by hub_id"));
    assertThat(explain(template.formatted("INNER")))
        .noneMatch(line -> line.startsWith("Aggregate [partial] by hub_id"));
  }

  @Test
  void answersStarQueryWithTwoFragmentsAndReplicatedDimension() {
    DistributedPlan plan =
        plan(
            "SELECT region, count(*), avg(charge), count(DISTINCT hub_id) FROM hubs JOIN shipments USING (hub_id) GROUP BY 1 ORDER BY 1");

    assertThat(mapAll(plan.fragments(), Fragment::distribution))
        .containsExactly(Distribution.SOURCE, Distribution.SINGLE);
    assertThat(findScan(plan, "hubs").replicated()).isTrue();
    assertThat(
            mapAll(
                ((Aggregate) plan.fragments().getFirst().root()).calls(), AggregateCall::function))
        .containsExactly(AggregateFunction.COUNT, AggregateFunction.SUM, AggregateFunction.COUNT);
  }

  @Test
  void mergesLargeDistinctSetsOnWorkers() {
    DistributedPlan plan = plan("SELECT count(DISTINCT id), max(charge) FROM shipments");

    assertThat(mapAll(plan.fragments(), Fragment::distribution))
        .containsExactly(Distribution.SOURCE, Distribution.EXCHANGE, Distribution.SINGLE);
  }

  @Test
  void aggregatesWholePartitionsWithoutAWindow() {
    assertThat(
            collect(
                plan(
                    "SELECT charge / sum(charge) OVER (), max(id) OVER (PARTITION BY hub_id) FROM shipments"),
                PlanNode.Window.class))
        .isEmpty();
  }

  @Test
  void hashesAJoinOnAlternativeEqualities() {
    assertThat(
            collect(
                plan(
                    "SELECT count(*) FROM shipments s JOIN customers c ON s.customer_id = c.customer_id OR hub_id = region"),
                PlanNode.Join.class))
        .singleElement()
        .satisfies(join -> assertThat(join.keys()).hasSize(2));
  }

  @Test
  void computesAnUnnestedArrayOnce() {
    assertThat(
            String.join(
                "\n",
                explain(
                    "SELECT tag FROM shipments, unnest(string_to_array(note, ',')) tag WHERE tag <> ''")))
        .containsOnlyOnce("string_to_array");
  }

  @Test
  void gathersTimeBucketsOnlyIfTheyAreFew() {
    long microsecondsPerYear = Duration.ofDays(365).toNanos() / 1000;
    FakeStatistics statistics =
        new FakeStatistics(
            Map.of("shipments", 100_000_000L), Map.of("created_at", microsecondsPerYear), 3);
    Map.of(
            "created_at::date, count(*) FROM shipments", 2,
            "date_trunc('hour', created_at), count(*) FROM shipments", 2,
            "CASE WHEN id < 5 THEN 'low' ELSE 'high' END, count(*) FROM shipments", 2,
            "floor(extract(epoch FROM created_at) / 20) * 20, count(*) FROM shipments WHERE created_at < '1970-01-02'",
                2,
            "floor(extract(epoch FROM created_at) / 20) * 20, count(*) FROM shipments", 3)
        .forEach(
            (query, fragmentCount) ->
                assertThat(
                        Planner.plan(
                                session.bindLogical("SELECT " + query + " GROUP BY 1 ORDER BY 1"),
                                List.of(),
                                ExpressionInterpreter::evaluateConstant,
                                statistics,
                                () -> {})
                            .fragments())
                    .as(query)
                    .hasSize(fragmentCount));
  }

  @Test
  void keepsTopRowsBeforeGatheringThem() {
    DistributedPlan plan = plan("SELECT id + 1 FROM shipments ORDER BY charge LIMIT 10 OFFSET 5");

    assertThat(plan.fragments().getFirst().root())
        .isInstanceOfSatisfying(
            Limit.class,
            limit -> {
              assertThat(RowLimit.of(limit)).isEqualTo(new RowLimit(15, 0));
              assertThat(limit.input()).isInstanceOf(Sort.class);
            });
  }

  @Test
  void comparesBareColumnsWithConstants() {
    Map.of(
            "ship_date < timestamp '1970-01-03 12:00'", "ship_date <= '1970-01-03'",
            "ship_date >= timestamp '1970-01-03 12:00'", "ship_date > '1970-01-03'",
            "created_at::date <= date '1970-01-03'", "created_at < '1970-01-04 00:00:00'",
            "2.5 < hub_id", "hub_id >= 3",
            "charge <= 1.005", "charge < 1.01",
            "hub_id IN (1.0, 1.5, 2)", "hub_id IN (1, 2)",
            "NOT (hub_id < 3 OR id = 1)", "hub_id >= 3 AND id <> 1")
        .forEach(
            (predicate, expected) ->
                assertThat(explain("SELECT 1 FROM shipments WHERE " + predicate))
                    .endsWith("Scan shipments where " + expected));
  }

  @Test
  void extractsJoinKeyAndTablePredicatesFromDisjunction() {
    DistributedPlan plan =
        plan(
            "SELECT 1 FROM shipments s, hubs h WHERE (s.hub_id = h.hub_id AND region = 1 AND id = 2) OR (s.hub_id = h.hub_id AND region = 3 AND id = 4)");

    assertThat(collect(plan, Join.class).getFirst().keys()).hasSize(1);
    assertThat(DomainExtractor.extract(findScan(plan, "hubs"))).containsOnlyKeys(2);
    assertThat(DomainExtractor.extract(findScan(plan, "shipments"))).containsOnlyKeys(1);
  }

  @Test
  void defersConstantErrorInUnselectedBranch() {
    assertThat(String.join("\n", explain("SELECT CASE WHEN id < 0 THEN 1 / 0 END FROM shipments")))
        .contains("fail('division by zero')");
    assertRejected("SELECT id + 1 / 0 FROM shipments", SqlState.DIVISION_BY_ZERO);
    assertRejected("SELECT id FROM shipments LIMIT -1", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
  }

  @Test
  void decorrelatesWithHashJoinsOnly() {
    for (String predicate :
        List.of(
            "customer_id NOT IN (SELECT action FROM corrections)",
            "charge > (SELECT avg(charge) FROM corrections c WHERE c.id = s.id)",
            "NOT EXISTS (SELECT FROM corrections c WHERE c.id = s.id AND c.action <> s.hub_id)",
            "1 = (SELECT action FROM corrections c WHERE c.id = s.id ORDER BY charge LIMIT 1)")) {
      DistributedPlan plan = plan("SELECT id FROM shipments s WHERE " + predicate);

      assertThat(collect(plan, Scan.class))
          .filteredOn(scan -> scan.tableName().endsWith("shipments"))
          .hasSize(1);
      // The one keyless join of NOT IN has a single build row.
      assertThat(collect(plan, Join.class)).filteredOn(join -> !join.keys().isEmpty()).hasSize(1);
    }
  }

  @Test
  void evaluatesVolatileCteOnce() {
    DistributedPlan plan =
        plan(
            "WITH w AS (SELECT hub_id, random() r FROM hubs) SELECT * FROM w a JOIN w b USING (hub_id)");

    assertThat(collect(plan, Scan.class)).hasSize(1);
    assertThat(((ToExchanges) plan.fragments().getFirst().destination()).exchanges()).hasSize(2);
  }

  @Test
  void refusesToCopyCorrelatedSubqueryWhoseCopiesCouldDiffer() {
    String template =
        "SELECT (WITH w(x) AS (SELECT %s FROM customers WHERE region = h.hub_id) SELECT count(*) FROM w a JOIN w b USING (x)) FROM hubs h";
    for (String value : List.of("region * random()", "sum(region::float8)", "any_value(region)")) {
      assertRejected(template.formatted(value), SqlState.FEATURE_NOT_SUPPORTED);
    }
    assertThat(collect(plan(template.formatted("sum(region) OVER ()")), Scan.class)).hasSize(3);
  }

  @Test
  void neverReplicatesOrPushesVolatilePredicate() {
    Scan hubs =
        findScan(
            plan(
                "SELECT id FROM shipments JOIN (SELECT * FROM hubs WHERE random() < 0.5) h USING (hub_id)"),
            "hubs");

    assertThat(hubs.replicated()).isFalse();
    assertThat(hubs.filter()).isEqualTo(Expression.TRUE);
  }

  @Test
  void filtersProbeScanOnlyBySelectiveBuildSide() {
    String join = "SELECT count(*) FROM shipments JOIN customers USING (customer_id)";

    assertThat(findScan(plan(join), "shipments").dynamicFilters()).isEmpty();
    assertThat(findScan(plan(join + " WHERE region = 1"), "shipments").dynamicFilters()).hasSize(1);
  }

  @Test
  void narrowsMergeTargetByKeysOfOneEvaluationOfTheSource() {
    DistributedPlan plan =
        plan(
            "MERGE INTO shipments t USING corrections s ON t.id = s.id WHEN MATCHED AND action = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET charge = s.charge"
                + " WHEN NOT MATCHED AND action = 2 THEN INSERT VALUES (s.id, 1, 1, date '2026-01-01', NULL, s.charge)");

    assertThat(plan.reads()).hasSize(2);
    assertThat(plan.reads().getLast().scan().dynamicFilters()).hasSize(1);
    assertThat(mapAll(plan.reads(), TableRead::coveredByDeletes)).containsExactly(false, true);
    assertThat(
            mapAll(plan.fragments(), fragment -> fragment.destination().getClass().getSimpleName()))
        .containsExactly(
            "ToExchanges", "ToExchanges", "ToExchanges", "ToPositionDeletes", "ToDataFiles");
  }

  @Test
  void updatesWithoutShuffleOnlyIfMostRowsChangeAndKeepTheirPartitions() {
    for (String sql :
        List.of(
            "UPDATE shipments SET charge = charge + 1",
            "UPDATE customers SET region = 1",
            "UPDATE shipments SET charge = 0 WHERE hub_id IN (SELECT hub_id FROM hubs)")) {
      assertThat(plan(sql).fragments().getLast().destination())
          .as(sql)
          .isInstanceOf(Fragment.ToUpdates.class);
    }
    for (String sql :
        List.of(
            "UPDATE shipments SET ship_date = ship_date + 1",
            "UPDATE shipments SET charge = 0 WHERE hub_id IN (1, 2, 3, 4, 5)",
            "UPDATE hubs SET region = 1")) {
      assertThat(plan(sql).fragments().getLast().destination())
          .as(sql)
          .isInstanceOf(Fragment.ToDataFiles.class);
    }
  }

  @Test
  void readsWholeTargetWhenUnmatchedRowsMatter() {
    for (String sql :
        List.of(
            "MERGE INTO shipments t USING corrections s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE",
            "DELETE FROM shipments WHERE id NOT IN (SELECT id FROM corrections)")) {
      Scan target = findScan(plan(sql), "shipments");

      assertThat(target.dynamicFilters()).isEmpty();
      assertThat(target.filter()).isEqualTo(Expression.TRUE);
    }
  }

  @Test
  void coversReadSetByMarkersOnlyIfEveryReadRowIsMarked() {
    assertThat(
            plan("UPDATE shipments SET charge = charge + 1 WHERE id = 3")
                .reads()
                .getFirst()
                .coveredByDeletes())
        .isTrue();
    assertThat(
            plan("DELETE FROM shipments WHERE id = 3 AND random() < 0.5")
                .reads()
                .getFirst()
                .coveredByDeletes())
        .isFalse();
  }

  @Test
  void omitsExchangeFiltersForConstantOperation() {
    Fragment changes =
        plan("UPDATE shipments SET charge = 1 WHERE id = 3 RETURNING id").fragments().getFirst();

    assertThat(((ToExchanges) changes.destination()).exchanges())
        .hasSize(3)
        .allMatch(exchange -> exchange.filter().equals(Expression.TRUE));
  }

  @Test
  void partitionsOnlyLargeSeries() {
    assertThat(
            collect(plan("SELECT sum(g) FROM generate_series(1, 10000000) g"), Series.class)
                .getFirst()
                .partitioned())
        .isTrue();
    assertThat(plan("SELECT sum(g) FROM generate_series(1, 10) g").fragments()).hasSize(1);
  }

  @Test
  void ordersLongJoinChainWithoutCrossProducts() {
    int tableCount = 30;
    String from =
        IntStream.range(0, tableCount)
            .mapToObj(index -> "hubs h" + index * 7 % tableCount)
            .collect(Collectors.joining(", "));
    String where =
        IntStream.range(1, tableCount)
            .mapToObj(index -> "h" + index + ".region = h" + (index - 1) + ".hub_id")
            .collect(Collectors.joining(" AND "));

    assertThat(collect(plan("SELECT 1 FROM " + from + " WHERE " + where), Join.class))
        .hasSize(tableCount - 1)
        .noneMatch(join -> join.keys().isEmpty());
  }

  @Test
  void keepsPlanSmallForManySubqueriesThatCopyTheOuterQuery() {
    int subqueryCount = 40;
    String subqueries =
        IntStream.range(0, subqueryCount)
            .mapToObj(
                index ->
                    "(SELECT count(*) FROM customers c WHERE c.region < h.region + " + index + ")")
            .collect(Collectors.joining(", "));

    assertThat(collect(plan("SELECT " + subqueries + " FROM hubs h"), Scan.class))
        .hasSizeLessThan(4 * subqueryCount);
  }

  @Test
  void keepsDynamicFilterOfTargetWhenSubqueryNeedsOuterRows() {
    for (String condition : List.of("true", "h.hub_id = t.hub_id")) {
      DistributedPlan plan =
          plan(
              "MERGE INTO shipments t USING corrections c ON t.id = c.id WHEN MATCHED THEN"
                  + " UPDATE SET charge = (SELECT sum(100 / region) FROM hubs h WHERE "
                  + condition
                  + ")");

      assertThat(collect(plan, Scan.class))
          .filteredOn(scan -> scan.tableName().endsWith("shipments"))
          .singleElement()
          .satisfies(scan -> assertThat(scan.dynamicFilters()).hasSize(1));
    }
  }

  @Test
  void prunesScansBelowBarriers() {
    for (String sql :
        List.of(
            "WITH s AS MATERIALIZED (SELECT * FROM shipments) SELECT id FROM s WHERE hub_id = 7",
            "SELECT * FROM (SELECT hub_id, (SELECT sum(1 / charge) FROM shipments s WHERE s.hub_id = h.hub_id) FROM hubs h) v WHERE hub_id = 7")) {
      assertThat(explain(sql))
          .filteredOn(line -> line.startsWith("Scan"))
          .isNotEmpty()
          .allMatch(line -> line.matches(".* where hub_id(#\\d+)? = 7"));
    }
  }

  @Test
  void pushesBoundsButNoFailingConditionIntoAJoinBelowABarrier() {
    assertThat(
            explain(
                "WITH s AS MATERIALIZED (SELECT * FROM shipments JOIN hubs USING (hub_id))"
                    + " SELECT id FROM s WHERE customer_id + 1 >= 10 AND note::integer = 7 AND id = 5"))
        .filteredOn(line -> line.startsWith("Scan shipments"))
        .singleElement()
        .asString()
        .contains("customer_id >= 9", "id = 5")
        .doesNotContain("= 7");
  }

  @Test
  void pushesNoConditionWithASizeOrRangeLimitBelowABarrier() {
    for (String condition :
        List.of(
            "upper(CASE WHEN charge > 5 THEN 'long' ELSE '' END) = ''",
            "btrim(note) = ''",
            "CASE WHEN charge > 5 THEN 'long' ELSE note END = ''",
            "CASE WHEN charge > 5 THEN square END = 1")) {
      assertThat(
              explain(
                  "WITH s AS MATERIALIZED (SELECT *, id * id AS square FROM shipments JOIN hubs USING (hub_id))"
                      + " SELECT id FROM s WHERE "
                      + condition))
          .as(condition)
          .filteredOn(line -> line.startsWith("Scan shipments"))
          .singleElement()
          .asString()
          .doesNotContain("where");
    }
  }

  @Test
  void stopsJoinOrderingWhenCanceled() {
    String tables =
        IntStream.range(0, 100)
            .mapToObj(index -> "hubs h" + index)
            .collect(Collectors.joining(", "));
    LogicalStatement statement = session.bindLogical("SELECT 1 FROM " + tables);
    AtomicInteger checkCount = new AtomicInteger();
    // The passes before JoinOrderer check a few times for each table, and it checks for each pair.
    Runnable cancellationCheck =
        () -> {
          if (checkCount.incrementAndGet() == 3000) {
            throw new WharfException(SqlState.QUERY_CANCELED, "canceled");
          }
        };

    assertThatThrownBy(
            () ->
                Planner.plan(
                    statement,
                    List.of(),
                    ExpressionInterpreter::evaluateConstant,
                    STATISTICS,
                    cancellationCheck))
        .hasMessage("canceled")
        .hasStackTraceContaining("JoinOrderer");
  }

  private DistributedPlan plan(String sql) {
    Supplier<DistributedPlan> planner =
        () ->
            Planner.plan(
                session.bindLogical(sql),
                List.of(),
                ExpressionInterpreter::evaluateConstant,
                STATISTICS,
                () -> {});
    DistributedPlan plan = planner.get();
    DistributedPlanValidator.validate(plan);
    assertThat(planner.get()).as("a second plan of the same statement").isEqualTo(plan);
    return plan;
  }

  private List<String> explain(String sql) {
    return mapAll(PlanPrinter.print(plan(sql)), String::strip);
  }

  private void assertRejected(String sql, SqlState expected) {
    assertThatThrownBy(() -> plan(sql))
        .isInstanceOfSatisfying(
            WharfException.class, failure -> assertThat(failure.getSqlState()).isEqualTo(expected));
  }

  private static Scan findScan(DistributedPlan plan, String tableName) {
    return collect(plan, Scan.class).stream()
        .filter(scan -> scan.tableName().endsWith(tableName))
        .findFirst()
        .orElseThrow();
  }

  private static <T extends PlanNode> List<T> collect(DistributedPlan plan, Class<T> nodeClass) {
    return plan.fragments().stream()
        .flatMap(fragment -> PlanNodes.collect(fragment.root(), nodeClass).stream())
        .toList();
  }
}
