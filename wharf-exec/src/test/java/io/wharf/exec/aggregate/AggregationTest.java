package io.wharf.exec.aggregate;

import static io.wharf.sql.function.AggregateFunction.AVG;
import static io.wharf.sql.function.AggregateFunction.COUNT;
import static io.wharf.sql.function.AggregateFunction.MAX;
import static io.wharf.sql.function.AggregateFunction.MIN;
import static io.wharf.sql.function.AggregateFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.wharf.error.SqlState;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.OperatorTestBase;
import io.wharf.exec.pipeline.PlanFixture;
import io.wharf.exec.pipeline.RandomRows;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Decimals;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AggregationTest extends OperatorTestBase {
  private static final List<Type> VALUE_TYPES =
      List.of(
          Type.INTEGER, Type.BIGINT, RandomRows.WIDE_DECIMAL, Type.TEXT, Type.DOUBLE, Type.BOOLEAN);

  private final Random random = new Random(1);

  @Test
  void matchesReferenceInOneStepAndInTwo() {
    for (int round = 0; round < 36; round++) {
      int rowCount = round % 9 == 0 ? round / 9 : 6000;
      checkRandomAggregation(
          round % 4,
          rowCount,
          1 + random.nextInt(round % 3 == 0 ? 3000 : 9),
          PlanFixture.AMPLE_BYTES);
      assertThat(fixture.getSpillFileCount()).isZero();
    }
  }

  @Test
  void matchesReferenceWhenPartitionsSpillRecursively() {
    for (int keyCount = 1; keyCount <= 2; keyCount++) {
      checkRandomAggregation(keyCount, 12_000, 8000, 512 << 10);
      assertThat(fixture.getSpillFileCount()).isGreaterThan(1);
    }
  }

  @Test
  void mergesLargeResultsOfSeveralDriversInMemory() {
    int groupCount = 100_000;
    PlanNode input =
        createLongInput(200, row -> Hashing.mix(row % groupCount), row -> row / groupCount);
    List<List<Value>> rows =
        fixture.execute(group(input, 1, List.of(createCall(COUNT, input, 1, true))));
    assertThat(rows).hasSize(groupCount);
    assertThat(rows.stream().mapToLong(row -> ((Value.LongValue) row.get(1)).value()).sum())
        .isEqualTo(200L * Batch.MAX_ROWS);
    assertThat(fixture.getSpillFileCount()).isZero();
  }

  @Test
  void matchesReferenceWhenRowsBypassThePartialStep() {
    List<Type> types = Lists.concatenate(List.of(Type.BIGINT), VALUE_TYPES);
    List<List<Value>> rows = new ArrayList<>();
    for (List<Value> values : RandomRows.generate(VALUE_TYPES, 30_000, 1000, random)) {
      rows.add(Lists.concatenate(List.of(Value.of(random.nextInt(40_000))), values));
    }
    PlanNode input = fixture.createInput(types, rows, random);
    List<AggregateCall> calls =
        createCalls(input.outputs().subList(1, types.size())).stream()
            .filter(call -> RowStates.isSupported(group(input, 1, List.of(call))))
            .toList();
    assertThat(calls).extracting(AggregateCall::function).contains(COUNT, SUM, MIN, MAX);
    checkAgainstReference(group(input, 1, calls), rows, true, PlanFixture.AMPLE_BYTES);
  }

  @Test
  void matchesReferenceWhenClusteredKeysTurnRandom() {
    List<List<Value>> rows =
        IntStream.range(0, 900_000)
            .mapToObj(
                row -> List.<Value>of(Value.of(row < 800_000 ? row / 2 : random.nextInt(9000))))
            .toList();
    PlanNode input = fixture.createInput(List.of(Type.BIGINT), rows, random);
    checkAgainstReference(
        group(input, 1, List.of(createCall(COUNT, input, 0, false))),
        rows,
        true,
        PlanFixture.AMPLE_BYTES);
  }

  @Test
  void countsDistinctValuesWithDeclaredBounds() {
    LongUnaryOperator values = row -> Hashing.mix(row) % 300_000 + row / 8192 * 40_000;
    BatchSource.Reader reader =
        (morsel, sink) -> {
          long first = (long) morsel * Batch.MAX_ROWS;
          long[] longs = LongStream.range(first, first + Batch.MAX_ROWS).map(values).toArray();
          return sink.accept(
              new Batch(
                  longs.length,
                  Batches.computeBounds(LongColumn.ofUnbounded(longs, null), longs.length)));
        };
    PlanNode input = fixture.createInput(List.of(Type.BIGINT), new MorselSource(40, () -> reader));
    assertThat(fixture.execute(split(group(input, 0, List.of(createCall(COUNT, input, 0, true))))))
        .containsExactly(
            List.of(
                Value.of(LongStream.range(0, 40 * Batch.MAX_ROWS).map(values).distinct().count())));
  }

  @Test
  void spillsDeferredInput() {
    int groupCount = 300_000;
    PlanNode input =
        createLongInput(400, row -> Hashing.mix(row % groupCount), row -> row / groupCount);
    List<List<Value>> rows =
        fixture.execute(group(input, 1, List.of(createCall(COUNT, input, 1, false))), 32 << 20);
    assertThat(rows).hasSize(groupCount);
    assertThat(rows.stream().mapToLong(row -> ((Value.LongValue) row.get(1)).value()).sum())
        .isEqualTo(400L * Batch.MAX_ROWS);
    assertThat(fixture.getSpillFileCount()).isPositive();
  }

  @Test
  void separatesKeysWhoseHashTagsCollide() {
    Map<Integer, Long> keysByTag = new HashMap<>();
    List<List<Value>> rows = new ArrayList<>();
    for (long key = 0; rows.size() < 8; key += 1L << 30) {
      Long other = keysByTag.put((int) Hashing.mix(key), key);
      if (other != null) {
        Stream.of(key, other, other, key).forEach(value -> rows.add(List.of(Value.of(value))));
      }
    }
    PlanNode input = fixture.createInput(List.of(Type.BIGINT), rows, random);
    assertThat(fixture.execute(group(input, 1, List.of(createCall(COUNT, input, 0, false)))))
        .hasSize(4)
        .allMatch(row -> row.get(1).equals(Value.of(2)));
  }

  @Test
  void countsDistinctValuesOfEveryDensity() {
    List<LongUnaryOperator> distributions =
        List.of(
            row -> row,
            row -> -row * 70,
            row -> Hashing.mix(row) % 50_000,
            row -> row % 100 == 0 ? Hashing.mix(row) : Long.MAX_VALUE - row % 9000,
            row -> row % 2 == 0 ? Long.MIN_VALUE + row : row / 4);
    for (LongUnaryOperator values : distributions) {
      PlanNode input = createLongInput(40, row -> 0, values);
      long expected = LongStream.range(0, 40 * Batch.MAX_ROWS).map(values).distinct().count();
      assertThat(
              fixture.execute(split(group(input, 0, List.of(createCall(COUNT, input, 1, true))))))
          .containsExactly(List.of(Value.of(expected)));
    }
  }

  @Test
  void countsDistinctValuesOfManyGroupsAcrossBuffers() {
    PlanNode input = createLongInput(200, row -> row % 1000, row -> row % 300_000 * 7);
    PlanNode.Aggregate counts =
        group(input, 1, List.of(createCall(AggregateFunction.COUNT, input, 1, true)));
    for (PlanNode plan : List.of(counts, split(counts))) {
      assertThat(fixture.execute(plan))
          .hasSize(1000)
          .allMatch(row -> row.getLast().equals(Value.of(300)));
    }
  }

  @Test
  void estimatesDistinctCountsWithinFivePercent() {
    PlanNode input = createLongInput(50, row -> 0, row -> row / 2);
    AggregateCall call = createCall(AggregateFunction.APPROX_COUNT_DISTINCT, input, 1, false);
    Value estimate = fixture.execute(split(group(input, 0, List.of(call)))).getFirst().getFirst();
    assertThat(((Value.LongValue) estimate).value()).isCloseTo(51_200, within(2560L));
  }

  /** The rows are (y, x) = (1, 1), (2, 3), (4, 5), (9, 7), each plus 1e8. */
  @ParameterizedTest
  @CsvSource({
    "SUM, 1, 400000016",
    "AVG, 1, 100000004",
    "VAR_POP, 1, 9.5",
    "VAR_SAMP, 1, 12.6666667",
    "STDDEV_POP, 1, 3.0822070",
    "STDDEV_SAMP, 1, 3.5590261",
    "COVAR_POP, 2, 6.5",
    "COVAR_SAMP, 2, 8.6666667",
    "CORR, 2, 0.9431191",
    "REGR_SLOPE, 2, 1.3",
    "REGR_R2, 2, 0.8894737",
    "REGR_SXX, 2, 20",
    "REGR_SYY, 2, 38",
    "REGR_SXY, 2, 26",
    "REGR_AVGX, 2, 100000004"
  })
  void computesStatisticsWithoutCancellation(
      AggregateFunction function, int arity, double expected) {
    PlanNode input =
        createDoubleInput(1e8 + 1, 1e8 + 1, 1e8 + 2, 1e8 + 3, 1e8 + 4, 1e8 + 5, 1e8 + 9, 1e8 + 7);
    AggregateCall call =
        ReferenceAggregates.createCall(
            fixture, function, input.outputs().subList(0, arity), false, null, List.of());
    Value result = fixture.execute(split(group(input, 0, List.of(call)))).getFirst().getFirst();
    assertThat(((Value.DoubleValue) result).value()).isCloseTo(expected, within(1e-6));
  }

  @ParameterizedTest
  @CsvSource({
    "PERCENTILE_CONT, 0.5, 3",
    "PERCENTILE_CONT, 1, 9",
    "PERCENTILE_DISC, 0.5, 2",
    "PERCENTILE_DISC, 0, 1",
    "PERCENTILE_DISC, 0.51, 4"
  })
  void computesPercentiles(AggregateFunction function, double fraction, double expected) {
    PlanNode input = createDoubleInput(9, fraction, 2, fraction, 1, fraction, 4, fraction);
    List<SortKey> ordering = List.of(new SortKey(input.outputs().getFirst(), false, false));
    AggregateCall call =
        ReferenceAggregates.createCall(fixture, function, input.outputs(), false, null, ordering);
    assertThat(fixture.execute(group(input, 0, List.of(call))))
        .containsExactly(List.of(new Value.DoubleValue(expected)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5000, Integer.MAX_VALUE})
  void selectsSeveralPercentilesOfAGroupThatExceedsMemory(int cardinality) {
    double[] values =
        random.ints(600_000, 0, cardinality).mapToDouble(value -> (value - 1) / 7.0).toArray();
    List<List<Value>> rows =
        Arrays.stream(values)
            .mapToObj(value -> List.<Value>of(new Value.DoubleValue(value)))
            .toList();
    Arrays.sort(values);
    double[] fractions = {0.5, 0, 1, 0.333, 0.99999};
    PlanNode source = fixture.createInput(List.of(Type.DOUBLE), rows, random);
    Variable column = source.outputs().getFirst();
    List<Assignment> assignments = new ArrayList<>(List.of(new Assignment(column, column)));
    List<AggregateCall> calls = new ArrayList<>();
    List<Value> expected = new ArrayList<>();
    for (double fraction : fractions) {
      Variable argument = fixture.allocate(Type.DOUBLE);
      assignments.add(
          new Assignment(
              argument, new Expression.Constant(Type.DOUBLE, new Value.DoubleValue(fraction))));
      calls.add(
          ReferenceAggregates.createCall(
              fixture,
              AggregateFunction.PERCENTILE_CONT,
              List.of(column, argument),
              false,
              null,
              List.of(new SortKey(column, false, false))));
      double position = fraction * (values.length - 1);
      double lower = values[(int) position];
      double upper = values[(int) Math.ceil(position)];
      expected.add(new Value.DoubleValue(lower + (upper - lower) * (position % 1)));
    }
    PlanNode.Aggregate node = group(new PlanNode.Project(source, assignments), 0, calls);

    for (PlanNode plan : List.of(node, split(node))) {
      assertThat(fixture.execute(plan)).containsExactly(expected);
      assertThat(fixture.getSpillFileCount()).isZero();
      assertThat(fixture.execute(plan, 1 << 20)).containsExactly(expected);
      assertThat(fixture.getSpillFileCount()).isPositive();
    }
  }

  @Test
  void averagesIntervals() {
    List<List<Value>> rows =
        List.of(
            List.of(new Value.Int128Value(Intervals.packHigh(1, 0), 10)),
            List.of(new Value.Int128Value(Intervals.packHigh(0, 2), 20)));
    PlanNode input = fixture.createInput(List.of(Type.INTERVAL), rows, random);
    assertThat(fixture.execute(split(group(input, 0, List.of(createCall(AVG, input, 0, false))))))
        .containsExactly(List.of(new Value.Int128Value(Intervals.packHigh(0, 16), 15)));
  }

  @Test
  void refusesSumsOutOfRange() {
    Type type = Type.decimal(38, 0);
    List<Value> largest = List.of(Decimals.toValue(type, new BigDecimal("9".repeat(38))));
    for (int rowCount : new int[] {2, 4}) {
      PlanNode input =
          fixture.createInput(List.of(type), Collections.nCopies(rowCount, largest), random);
      fixture.assertFails(
          group(input, 0, List.of(createCall(SUM, input, 0, false))),
          PlanFixture.AMPLE_BYTES,
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    }
  }

  private void checkRandomAggregation(
      int keyCount, int rowCount, int cardinality, long memoryBytes) {
    List<Type> types = Lists.concatenate(RandomRows.pickKeyTypes(keyCount, random), VALUE_TYPES);
    List<List<Value>> rows = RandomRows.generate(types, rowCount, cardinality, random);
    PlanNode input = fixture.createInput(types, rows, random);
    List<AggregateCall> calls = createCalls(input.outputs().subList(keyCount, types.size()));
    checkAgainstReference(group(input, keyCount, calls), rows, false, memoryBytes);
    List<AggregateCall> decomposable =
        calls.stream()
            .filter(call -> call.function().isDecomposable(call.argumentTypes(), call.distinct()))
            .toList();
    checkAgainstReference(group(input, keyCount, decomposable), rows, true, memoryBytes);
  }

  private void checkAgainstReference(
      PlanNode.Aggregate node, List<List<Value>> rows, boolean split, long memoryBytes) {
    Map<List<Value>, List<List<Value>>> groups = new HashMap<>();
    if (node.keys().isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (List<Value> row : rows) {
      groups
          .computeIfAbsent(
              RandomRows.normalize(row.subList(0, node.keys().size())), _ -> new ArrayList<>())
          .add(row);
    }
    List<List<Value>> expected = new ArrayList<>();
    groups.forEach(
        (key, members) ->
            expected.add(
                Lists.concatenate(
                    key,
                    node.calls().stream()
                        .map(
                            call ->
                                ReferenceAggregates.compute(call, node.input().outputs(), members))
                        .toList())));
    PlanFixture.assertSameRows(fixture.execute(split ? split(node) : node, memoryBytes), expected);
  }

  private List<AggregateCall> createCalls(List<Variable> values) {
    List<AggregateCall> calls = new ArrayList<>();
    Map<AggregateFunction, List<Variable>> argumentsByFunction = new TreeMap<>();
    Stream.of(COUNT, MIN, MAX).forEach(function -> argumentsByFunction.put(function, values));
    Stream.of(SUM, AVG)
        .forEach(function -> argumentsByFunction.put(function, values.subList(0, 3)));
    argumentsByFunction.put(AggregateFunction.BIT_XOR, values.subList(0, 2));
    argumentsByFunction.put(AggregateFunction.BOOL_AND, values.subList(5, 6));
    argumentsByFunction.forEach(
        (function, arguments) -> {
          for (Variable argument : arguments) {
            calls.add(
                ReferenceAggregates.createCall(
                    fixture,
                    function,
                    List.of(argument),
                    random.nextInt(3) == 0,
                    random.nextInt(4) == 0 ? values.getLast() : null,
                    List.of()));
          }
        });
    Variable text = values.get(3);
    List<SortKey> ordering = List.of(new SortKey(text, random.nextBoolean(), false));
    calls.add(ReferenceAggregates.createCall(fixture, COUNT, List.of(), false, null, List.of()));
    calls.add(
        ReferenceAggregates.createCall(
            fixture, AggregateFunction.MODE, List.of(text), false, null, ordering));
    calls.add(
        ReferenceAggregates.createCall(
            fixture,
            AggregateFunction.STRING_AGG,
            List.of(text, text),
            random.nextBoolean(),
            null,
            ordering));
    return calls;
  }

  private AggregateCall createCall(
      AggregateFunction function, PlanNode input, int column, boolean distinct) {
    return ReferenceAggregates.createCall(
        fixture, function, List.of(input.outputs().get(column)), distinct, null, List.of());
  }

  private static PlanNode.Aggregate group(PlanNode input, int keyCount, List<AggregateCall> calls) {
    return new PlanNode.Aggregate(
        input, input.outputs().subList(0, keyCount), calls, PlanNode.Step.SINGLE);
  }

  private PlanNode split(PlanNode.Aggregate node) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    for (AggregateCall call : node.calls()) {
      Variable state = fixture.allocate(Accumulators.getStateType(call));
      partialCalls.add(
          new AggregateCall(
              state,
              call.function(),
              call.arguments(),
              call.argumentTypes(),
              call.distinct(),
              call.filter(),
              call.ordering()));
      finalCalls.add(call.withState(state));
    }
    PlanNode partial =
        new PlanNode.Aggregate(node.input(), node.keys(), partialCalls, PlanNode.Step.PARTIAL);
    return new PlanNode.Aggregate(partial, node.keys(), finalCalls, PlanNode.Step.FINAL);
  }

  private PlanNode createDoubleInput(double... pairs) {
    List<List<Value>> rows = new ArrayList<>();
    for (int i = 0; i < pairs.length; i += 2) {
      rows.add(List.of(new Value.DoubleValue(pairs[i]), new Value.DoubleValue(pairs[i + 1])));
    }
    return fixture.createInput(List.of(Type.DOUBLE, Type.DOUBLE), rows, random);
  }

  private PlanNode createLongInput(
      int batchCount, LongUnaryOperator keys, LongUnaryOperator values) {
    BatchSource.Reader reader =
        (morsel, sink) -> {
          long first = (long) morsel * Batch.MAX_ROWS;
          Function<LongUnaryOperator, ColumnVector> createColumn =
              mapping ->
                  LongColumn.ofUnbounded(
                      LongStream.range(first, first + Batch.MAX_ROWS).map(mapping).toArray(), null);
          return sink.accept(
              new Batch(Batch.MAX_ROWS, createColumn.apply(keys), createColumn.apply(values)));
        };
    return fixture.createInput(
        List.of(Type.BIGINT, Type.BIGINT), new MorselSource(batchCount, () -> reader));
  }
}
