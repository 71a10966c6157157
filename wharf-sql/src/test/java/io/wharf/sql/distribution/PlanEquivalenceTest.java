package io.wharf.sql.distribution;

import java.util.stream.IntStream;
import io.wharf.sql.binder.FakeSession;
import java.util.ArrayList;
import io.wharf.sql.plan.DistributedPlan;
import java.util.HashMap;
import java.util.List;
import io.wharf.sql.plan.LogicalStatement;
import java.util.Map;
import io.wharf.sql.explain.PlanPrinter;
import java.util.function.Predicate;
import java.util.SplittableRandom;
import io.wharf.sql.plan.Statistics;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import io.wharf.type.Value;
import static org.assertj.core.api.Assertions.assertThat;
import static java.util.Objects.requireNonNull;
import io.wharf.sql.plan.DistributedPlan.TableRead;

/** Compares distributed plans of random statements with a naive evaluation of their bound plans. */
class PlanEquivalenceTest {
  private static final int STATEMENT_COUNT = Integer.getInteger("wharf.statementCount", 600);
  private static final long[] ESTIMATED_ROW_COUNTS = {5, 50_000, 3_000_000, 1_000_000_000};

  private final FakeSession session = new FakeSession(StatementGenerator.DDL);

  @Test
  void preservesResultsAndReportsSufficientReadSets() {
    IntStream.range(0, STATEMENT_COUNT).forEach(this::checkStatement);
  }

  void checkStatement(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String sql = new StatementGenerator(random).generateStatement();
    List<String> description = new ArrayList<>(List.of("seed " + seed, sql));
    try {
      LogicalStatement statement = session.bindLogical(sql);
      DistributedPlan plan = Planner.plan(statement, List.of(), ExpressionInterpreter::evaluateConstant, generateStatistics(random));
      description.addAll(PlanPrinter.print(plan));
      PlanValidator.validate(plan);
      checkExecution(statement, plan, random);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(String.join("\n", description), failure);
    }
  }

  private static void checkExecution(LogicalStatement statement, DistributedPlan plan, SplittableRandom random) {
    Map<String, List<List<Value>>> tables = generateTables(random, 0);
    List<List<Value>> expected = new ClusterSimulator(tables).runReference(statement);
    ClusterSimulator cluster = new ClusterSimulator(tables);
    assertThat(cluster.run(plan)).containsExactlyInAnyOrderElementsOf(expected);

    for (TableRead read : plan.reads()) {
      if (read.coveredByMarkers()) {
        assertThat(cluster.getRows(read.scan())).allMatch(row -> cluster.isMarked(row) || !cluster.isInReadSet(read.scan(), row));
      }
    }

    // Replacing every row outside the read set with others outside it must change nothing.
    Map<String, List<List<Value>>> changedTables = generateTables(random, 100);
    tables.forEach((name, rows) -> {
      Predicate<List<Value>> isRead = row -> plan.reads().stream().anyMatch(read -> read.scan().tableName().endsWith(name) && cluster.isInReadSet(read.scan(), row));
      List<List<Value>> changedRows = requireNonNull(changedTables.get(name));
      changedRows.removeIf(isRead);
      rows.stream().filter(isRead).forEach(changedRows::add);
    });
    assertThat(new ClusterSimulator(changedTables).runReference(statement)).as("after changes outside the read set").containsExactlyInAnyOrderElementsOf(expected);
  }

  private static Map<String, List<List<Value>>> generateTables(SplittableRandom random, int firstPosition) {
    Map<String, List<List<Value>>> tables = new HashMap<>();
    Supplier<Value> nullableValue = () -> random.nextInt(5) == 0 ? Value.NULL : Value.of(random.nextInt(4));
    for (String name : StatementGenerator.TABLE_NAMES) {
      List<List<Value>> rows = new ArrayList<>();
      for (int remaining = random.nextInt(12) == 0 ? 0 : random.nextInt(2, 6); remaining > 0; remaining--) {
        rows.add(List.of(Value.of(firstPosition + remaining), Value.of(random.nextInt(4)), nullableValue.get(), nullableValue.get()));
      }
      tables.put(name, rows);
    }
    return tables;
  }

  /** The estimates are unrelated to the data, so that every join order and distribution occurs. */
  private static Statistics generateStatistics(SplittableRandom random) {
    Map<String, Long> rowCounts = new HashMap<>();
    StatementGenerator.TABLE_NAMES.forEach(name -> rowCounts.put(name, ESTIMATED_ROW_COUNTS[random.nextInt(ESTIMATED_ROW_COUNTS.length)]));
    return new FakeStatistics(rowCounts, Map.of("a", 1_000_000_000L, "b", 100L));
  }
}
