package io.wharf.sql.distribution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.sql.binder.FakeSession;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.DistributedPlan.TableRead;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.Statistics;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares distributed plans of random statements with a naive evaluation of their bound plans. */
class PlanEquivalenceTest {
  private static final int STATEMENT_COUNT = 800;
  private static final long[] ESTIMATED_ROW_COUNTS = {5, 50_000, 3_000_000, 1_000_000_000};

  private final FakeSession session = new FakeSession(StatementGenerator.DDL);

  @Test
  void preservesResultsAndReportsSufficientReadSets() {
    IntStream.range(0, STATEMENT_COUNT).forEach(this::checkStatement);
  }

  @Test
  void raisesNoErrorThatTheStatementGuardsAgainst() {
    for (String sql :
        List.of(
            "SELECT * FROM (SELECT 6 / b AS q FROM r WHERE b <> 0) x WHERE q > 2",
            "SELECT * FROM r WHERE (b > 0 AND 6 / b > 2) OR (b < 0 AND 6 / b > 2)",
            "SELECT * FROM r, s WHERE (r.b > s.a AND 6 / r.b > 2) OR (r.c > s.a AND 6 / r.c > 2)",
            "SELECT CASE WHEN a > 9 THEN (SELECT a FROM s) END, coalesce(a, (SELECT a FROM s WHERE s.b <> r.b)) FROM r",
            "SELECT CASE WHEN b <> 0 THEN (SELECT 6 / b) END FROM r",
            "SELECT s.c, sum(6 / r.b) FROM r JOIN s ON r.b > s.b GROUP BY 1",
            "SELECT * FROM (SELECT a, count(b) AS n FROM r GROUP BY a) x WHERE n > 0 AND 6 / n > a")) {
      IntStream.range(0, 20).forEach(seed -> checkStatement(sql, seed, new SplittableRandom(seed)));
    }
  }

  /** Each result is the same for any choice among tied rows, if all copies make one choice. */
  @Test
  void copiesOfCorrelatedSubqueryChooseTheSameTiedRows() {
    for (String firstRow :
        List.of(
            "SELECT c FROM s WHERE s.a <> r.a LIMIT 1",
            "SELECT c FROM s WHERE s.a <> r.a ORDER BY b IS NULL LIMIT 1",
            "SELECT c FROM (SELECT c, row_number() OVER () n FROM s WHERE s.a <> r.a) x WHERE n = 1")) {
      for (String template :
          List.of(
              "SELECT a, (WITH w AS (%s) SELECT count(*) FROM w x, w y WHERE x.c IS NOT DISTINCT FROM y.c) FROM r",
              "SELECT a, (SELECT count(*) FROM (%s) y WHERE (SELECT count(*) FROM t WHERE y.c IS NULL OR t.a > y.c - 9) > 0) FROM r")) {
        IntStream.range(0, 20)
            .forEach(
                seed ->
                    checkStatement(template.formatted(firstRow), seed, new SplittableRandom(seed)));
      }
    }
  }

  @Test
  void preservesResultsOfAggregationBelowJoins() {
    for (String kind : List.of("INNER", "LEFT", "RIGHT", "FULL")) {
      for (String template :
          List.of(
              "SELECT s.c, count(*), count(r.c), sum(r.c), min(r.a) FROM r %s JOIN s ON r.b = s.b GROUP BY 1",
              "SELECT count(*), sum(r.a), max(r.c) FROM r %s JOIN s ON r.b < s.c",
              "SELECT t.c, count(*), sum(r.c) FROM r %s JOIN s ON r.b = s.b JOIN t ON t.a = s.c GROUP BY 1",
              "SELECT DISTINCT coalesce(r.b, s.c) FROM r %s JOIN s ON r.b = s.b")) {
        String sql = template.formatted(kind);
        assertThat(
                IntStream.range(0, 60)
                    .mapToObj(seed -> checkStatement(sql, seed, new SplittableRandom(seed)))
                    .toList())
            .as(sql)
            .anyMatch(plan -> plan.matches("(?s).*Aggregate.*Join.*Aggregate.*"));
      }
      for (String call :
          List.of(
              "count(coalesce(r.c, 1))",
              "sum(r.a) FILTER (WHERE r.c IS NULL)",
              "count(*) FILTER (WHERE r.c IS NULL)")) {
        String sql =
            "SELECT s.c, %s FROM r %s JOIN s ON r.b = s.b GROUP BY 1".formatted(call, kind);
        IntStream.range(0, 30)
            .forEach(seed -> checkStatement(sql, seed, new SplittableRandom(seed)));
      }
    }
  }

  void checkStatement(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    checkStatement(new StatementGenerator(random).generateStatement(), seed, random);
  }

  /** Returns the statement and its plan as text. */
  @CanIgnoreReturnValue
  private String checkStatement(String sql, int seed, SplittableRandom random) {
    List<String> description = new ArrayList<>(List.of("seed " + seed, sql));
    try {
      LogicalStatement statement = session.bindLogical(sql);
      DistributedPlan plan =
          Planner.plan(
              statement,
              List.of(),
              ExpressionInterpreter::evaluateConstant,
              generateStatistics(random),
              () -> {});
      description.addAll(PlanPrinter.print(plan));
      DistributedPlanValidator.validate(plan);
      checkExecution(statement, plan, random);
      return String.join("\n", description);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(String.join("\n", description), failure);
    }
  }

  private static void checkExecution(
      LogicalStatement statement, DistributedPlan plan, SplittableRandom random) {
    Map<String, List<List<Value>>> tables = generateTables(random, 0);
    List<List<Value>> expected = new ClusterSimulator(tables).runReference(statement);
    ClusterSimulator cluster = new ClusterSimulator(tables);
    assertThat(cluster.run(plan)).containsExactlyInAnyOrderElementsOf(expected);

    for (TableRead read : plan.reads()) {
      if (read.coveredByDeletes()) {
        assertThat(cluster.getRows(read.scan()))
            .allMatch(row -> cluster.isMarked(row) || !cluster.isInReadSet(read.scan(), row));
      }
    }

    // Replacing every row outside the read set with others outside it must change nothing.
    Map<String, List<List<Value>>> changedTables = generateTables(random, 100);
    tables.forEach(
        (name, rows) -> {
          Predicate<List<Value>> isRead =
              row ->
                  plan.reads().stream()
                      .anyMatch(
                          read ->
                              read.scan().tableName().endsWith(name)
                                  && cluster.isInReadSet(read.scan(), row));
          List<List<Value>> changedRows = requireNonNull(changedTables.get(name));
          changedRows.removeIf(isRead);
          rows.stream().filter(isRead).forEach(changedRows::add);
        });
    assertThat(new ClusterSimulator(changedTables).runReference(statement))
        .as("after changes outside the read set")
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static Map<String, List<List<Value>>> generateTables(
      SplittableRandom random, int firstPosition) {
    Map<String, List<List<Value>>> tables = new HashMap<>();
    Supplier<Value> nullableValue =
        () -> random.nextInt(5) == 0 ? Value.NULL : Value.of(random.nextInt(4));
    for (String name : StatementGenerator.TABLE_NAMES) {
      List<List<Value>> rows = new ArrayList<>();
      for (int remaining = random.nextInt(12) == 0 ? 0 : random.nextInt(2, 6);
          remaining > 0;
          remaining--) {
        rows.add(
            List.of(
                Value.of(firstPosition + remaining),
                Value.of(random.nextInt(4)),
                nullableValue.get(),
                nullableValue.get()));
      }
      tables.put(name, rows);
    }
    return tables;
  }

  /** The estimates are unrelated to the data, so that every join order and distribution occurs. */
  private static Statistics generateStatistics(SplittableRandom random) {
    Map<String, Long> rowCounts = new HashMap<>();
    StatementGenerator.TABLE_NAMES.forEach(
        name ->
            rowCounts.put(name, ESTIMATED_ROW_COUNTS[random.nextInt(ESTIMATED_ROW_COUNTS.length)]));
    return new FakeStatistics(rowCounts, Map.of("a", 1_000_000_000L, "b", 100L), 3);
  }
}
