package io.wharf.sql.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.binder.FakeSession;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.DistributedPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks what moves between 300 workers. No string column has a distinct count. */
class LargeClusterPlannerTest {
  private static final FakeStatistics STATISTICS =
      new FakeStatistics(
          Map.of("orders", 3_000_000_000L, "accounts", 30_000_000L, "stores", 500L),
          Map.of("account_id", 30_000_000L, "store_id", 500L, "balance", 1_000_000L),
          300);

  private final FakeSession session =
      new FakeSession(
          """
          CREATE TABLE orders (account_id bigint, store_id integer, amount numeric(12,2), ratio float8, note text);
          CREATE TABLE accounts (account_id bigint, tier text, balance integer);
          CREATE TABLE stores (store_id integer, region text);
          CREATE TABLE bucketed (account_id bigint);
          CREATE TABLE sliced (account_id bigint, store_id integer, note text);
          """);

  @Test
  void replicatesLargeDimensionOnlyIfItMayBePacked() {
    String template =
        "SELECT %s, count(*) FROM orders JOIN accounts USING (account_id) WHERE %s GROUP BY 1";
    assertThat(explain(template.formatted("tier", "true"))).contains("accounts [replicated]");
    assertThat(explain(template.formatted("balance", "true"))).doesNotContain("[replicated]");
    assertThat(explain(template.formatted("tier", "store_id < 50"))).doesNotContain("[replicated]");
  }

  @Test
  void splitsDistinctCountOnlyBesideCallsWhoseResultIsTheirState() {
    String template = "SELECT count(DISTINCT account_id), %s FROM orders";
    assertThat(explain(template.formatted("max(note)"))).contains("account_id_range");
    assertThat(explain(template.formatted("max_by(note::bytea, store_id)")))
        .doesNotContain("account_id_range");
  }

  @Test
  void gathersFewGroupsThroughRelays() {
    assertThat(
            explain("SELECT region, count(*) FROM orders JOIN stores USING (store_id) GROUP BY 1"))
        .doesNotContain("[hash");
  }

  @Test
  void findsTopGroupsByThresholdsOnlyForManyGroupsAndAnAdditiveMeasure() {
    String template =
        "SELECT %s, %s FROM orders WHERE store_id < 2 GROUP BY 1 ORDER BY 2 %s, 1 LIMIT %d";
    assertThat(explain(template.formatted("account_id", "sum(amount)", "DESC", 20)))
        .contains("TopKeys [partial] 20");
    assertThat(
            List.of(
                template.formatted("account_id", "sum(amount)", "ASC", 20),
                template.formatted("account_id", "sum(amount)", "DESC", 5000),
                template.formatted("account_id", "sum(ratio)", "DESC", 20),
                template.formatted("account_id", "avg(amount)", "DESC", 20),
                template.formatted("account_id", "count(DISTINCT amount)", "DESC", 20),
                template.formatted("store_id", "sum(amount)", "DESC", 20)))
        .noneMatch(sql -> explain(sql).contains("TopKeys"));
  }

  @Test
  void readsSlicesOnlyByAStoredKeyOfManyValues() {
    String template = "SELECT %s, count(*) FROM sliced GROUP BY 1 ORDER BY 2 DESC LIMIT 5";
    assertThat(explainSliced(template.formatted("account_id"), 60_000_000))
        .contains("[300 bucket slices of account_id]")
        .doesNotContain("[hash", "TopKeys");
    assertThat(List.of("store_id", "note", "account_id + 1"))
        .noneMatch(key -> explainSliced(template.formatted(key), 60_000_000).contains("slices"));
  }

  @Test
  void splitsLargeSetsOfSlicesSoThatTheyCanSpill() {
    String sql = "SELECT store_id, count(DISTINCT account_id) FROM sliced GROUP BY 1";
    assertThat(explainSliced(sql, 60_000_000)).contains("Aggregate [disjoint] by store_id:");
    assertThat(explainSliced(sql, 6_000_000_000L))
        .contains("Aggregate [disjoint] by store_id, account_id_range:")
        .contains("Aggregate [intermediate] by store_id:");
  }

  private String explainSliced(String sql, long rowCount) {
    return formatPlan(
        createPlan(
            sql, new FakeStatistics(Map.of("sliced", rowCount), STATISTICS.distinctCounts(), 300)));
  }

  @Test
  void replicatesResidualOnlyToFewWorkers() {
    String sql = "SELECT count(DISTINCT account_id) FROM bucketed";
    Map<String, Long> rowCounts = Map.of("bucketed", 3_000_000_000L);
    assertThat(formatPlan(createPlan(sql, new FakeStatistics(rowCounts, Map.of(), 32))))
        .contains("[replicated] [files without a bucket]");
    assertThat(formatPlan(createPlan(sql, new FakeStatistics(rowCounts, Map.of(), 33))))
        .contains("[300 buckets of account_id]", "[bucket by")
        .doesNotContain("[replicated]");
  }

  private String explain(String sql) {
    DistributedPlan plan = createPlan(sql, STATISTICS);
    DistributedPlanValidator.validate(plan);
    return formatPlan(plan);
  }

  private DistributedPlan createPlan(String sql, FakeStatistics statistics) {
    return Planner.plan(
        session.bindLogical(sql),
        List.of(),
        ExpressionInterpreter::evaluateConstant,
        statistics,
        () -> {});
  }

  private static String formatPlan(DistributedPlan plan) {
    return String.join("\n", PlanPrinter.print(plan));
  }
}
