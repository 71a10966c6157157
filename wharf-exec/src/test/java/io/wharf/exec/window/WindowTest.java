package io.wharf.exec.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.aggregate.ReferenceAggregates;
import io.wharf.exec.pipeline.OperatorTestBase;
import io.wharf.exec.pipeline.PlanFixture;
import io.wharf.exec.pipeline.RandomRows;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.sql.plan.WindowCall.BoundKind;
import io.wharf.sql.plan.WindowCall.Unit;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WindowTest extends OperatorTestBase {
  private static final int PARTITION = 0;
  private static final int KEY = 1;
  private static final int TEXT = 2;
  private static final int OFFSET = 3;
  private static final int PRECEDING_KEY = 4;
  private static final int FOLLOWING_KEY = 5;
  private static final List<Type> TYPES =
      List.of(Type.INTEGER, Type.INTEGER, Type.TEXT, Type.BIGINT, Type.INTEGER, Type.INTEGER);

  private final Random random = new Random(4);

  @ParameterizedTest
  @EnumSource
  void matchesReferenceForEveryFrame(Unit unit) {
    for (BoundKind start : BoundKind.values()) {
      for (BoundKind end : BoundKind.values()) {
        if (start.compareTo(end) <= 0) {
          checkRandomWindow(unit, start, end, 400, 1 + random.nextInt(3), PlanFixture.AMPLE_BYTES);
        }
      }
    }
  }

  /** The last case has too little memory, so the filter passes most rows through. */
  @ParameterizedTest
  @CsvSource({"1, 50, 100000", "7, 50, 100000", "3, 3000, 100000", "7, 3000, 100"})
  void keepsEveryRowWithinRankLimit(int limit, int cardinality, long memoryKibibytes) {
    for (Type type : RandomRows.KEY_TYPES) {
      List<Type> types = List.of(Type.INTEGER, type);
      List<List<Value>> rows = RandomRows.generate(types, 20_000, cardinality, random);
      PlanNode input = fixture.createInput(types, rows, random);
      List<SortKey> ordering =
          List.of(
              new SortKey(input.outputs().get(KEY), random.nextBoolean(), random.nextBoolean()));
      Comparator<List<Value>> order =
          RandomRows.createComparator(SortColumn.resolve(ordering, input.outputs()));
      PlanNode.Window window =
          new PlanNode.Window(
              input,
              input.outputs().subList(0, 1),
              ordering,
              /* tieBreakers= */ List.of(),
              List.of(),
              /* rankLimit= */ 0);
      List<List<Value>> kept = fixture.execute(window.toRankFilter(limit), memoryKibibytes << 10);
      PlanFixture.assertSameRows(
          selectLeadingRows(kept, order, limit), selectLeadingRows(rows, order, limit));
      if (cardinality == 50 && type.equals(Type.INTEGER)) {
        assertThat(kept).hasSizeLessThan(rows.size() / 2);
      }
    }
  }

  private static List<List<Value>> selectLeadingRows(
      List<List<Value>> rows, Comparator<List<Value>> order, int rankLimit) {
    List<List<Value>> leading = new ArrayList<>();
    for (List<List<Value>> partition :
        rows.stream().sorted(order).collect(Collectors.groupingBy(List::getFirst)).values()) {
      List<Value> last = partition.get(Math.min(rankLimit, partition.size()) - 1);
      partition.stream().takeWhile(row -> order.compare(row, last) <= 0).forEach(leading::add);
    }
    return leading;
  }

  @Test
  void evaluatesPartitionsThatSpanBatchesOfSpilledRuns() {
    checkRandomWindow(
        Unit.ROWS, BoundKind.PRECEDING, BoundKind.CURRENT_ROW, 12_000, 400, 640 << 10);
    assertThat(fixture.getSpillFileCount()).isOne();
  }

  /** Evaluation in memory is the oracle here, since the reference takes quadratic time. */
  @ParameterizedTest
  @CsvSource({
    "ROWS, PRECEDING, FOLLOWING, 2500, CURRENT_ROW",
    "RANGE, UNBOUNDED_PRECEDING, CURRENT_ROW, 2, NO_OTHERS",
    "GROUPS, PRECEDING, UNBOUNDED_FOLLOWING, 1500, TIES"
  })
  void evaluatesPartitionThatExceedsMemory(
      Unit unit, BoundKind start, BoundKind end, int offset, WindowCall.Exclusion exclusion) {
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < 70_000; index++) {
      // Peers are identical rows. Two small partitions surround the large one.
      int key = index * 2 / 3;
      rows.add(
          List.of(
              Value.of(key < 100 ? 0 : key < 46_000 ? 1 : 2),
              Value.of(key),
              key % 7 == 0 ? Value.NULL : Value.of("t" + key * 37 % 101),
              Value.of(offset),
              Value.of(key - offset),
              Value.of(key + offset)));
    }
    PlanNode input = fixture.createInput(TYPES, rows, random);
    List<Variable> columns = input.outputs();
    WindowCall.Frame frame =
        new WindowCall.Frame(
            unit, createBound(unit, start, columns), createBound(unit, end, columns), exclusion);
    boolean isBounded =
        start != BoundKind.UNBOUNDED_PRECEDING && end != BoundKind.UNBOUNDED_FOLLOWING;
    List<WindowCall> calls =
        createCalls(columns, frame).stream()
            .filter(
                call ->
                    switch (call) {
                      case WindowCall.Aggregated aggregated ->
                          aggregated.call().function() != AggregateFunction.STRING_AGG;
                      case WindowCall.Builtin builtin ->
                          isBounded || !builtin.function().name().contains("_VALUE");
                    })
            .toList();
    PlanNode window =
        new PlanNode.Window(
            input,
            List.of(columns.get(PARTITION)),
            List.of(new SortKey(columns.get(KEY), false, false)),
            /* tieBreakers= */ List.of(),
            calls,
            /* rankLimit= */ 0);
    PlanFixture.assertSameRows(
        fixture.execute(window, 32 << 20), fixture.execute(window, 1L << 30));
  }

  /** The oracle has enough memory. Some peer groups end with a block, and others inside one. */
  @ParameterizedTest
  @CsvSource({
    "RANGE, UNBOUNDED_PRECEDING, CURRENT_ROW, NO_OTHERS, false",
    "GROUPS, CURRENT_ROW, UNBOUNDED_FOLLOWING, CURRENT_ROW, false",
    "RANGE, CURRENT_ROW, CURRENT_ROW, NO_OTHERS, true"
  })
  void evaluatesPeerGroupsThatExceedMemory(
      Unit unit,
      BoundKind start,
      BoundKind end,
      WindowCall.Exclusion exclusion,
      boolean isPartitioned) {
    int[] groupSizes = {
      3, 40 * Batch.MAX_ROWS - 3, 3 * Batch.MAX_ROWS, 1, 150_000, 5_000, 9, 20_000
    };
    List<List<Value>> rows = new ArrayList<>();
    for (int key = 0; key < groupSizes.length; key++) {
      for (int index = 0; index < groupSizes[key]; index++) {
        rows.add(List.of(Value.of(7), Value.of(key), Value.of(rows.size() * 31 % 1009)));
      }
    }
    PlanNode input =
        fixture.createInput(List.of(Type.INTEGER, Type.INTEGER, Type.INTEGER), rows, random);
    List<Variable> columns = input.outputs();
    WindowCall.Frame frame =
        new WindowCall.Frame(
            unit, new WindowCall.Bound(start, null), new WindowCall.Bound(end, null), exclusion);
    List<WindowCall> calls = new ArrayList<>();
    for (WindowFunction function : List.of(WindowFunction.RANK, WindowFunction.CUME_DIST)) {
      calls.add(createBuiltin(function, List.of(), frame));
    }
    for (AggregateFunction function : List.of(AggregateFunction.SUM, AggregateFunction.BIT_XOR)) {
      calls.add(
          new WindowCall.Aggregated(
              ReferenceAggregates.createCall(
                  fixture, function, columns.subList(2, 3), false, null, List.of()),
              frame));
    }
    PlanNode window =
        new PlanNode.Window(
            input,
            columns.subList(0, isPartitioned ? 1 : 0),
            List.of(new SortKey(columns.get(KEY), false, false)),
            /* tieBreakers= */ List.of(),
            calls,
            /* rankLimit= */ 0);
    PlanNode oracle =
        new PlanNode.Window(
            input,
            columns.subList(0, 1),
            List.of(new SortKey(columns.get(KEY), false, false)),
            List.of(),
            calls,
            0);
    PlanFixture.assertSameRows(
        fixture.execute(window, 24 << 20), fixture.execute(oracle, 1L << 30));
  }

  /** One partition by a constant is the oracle. The rows around 90,000 are peers. */
  @Test
  void evaluatesLargeUnpartitionedWindowInParallel() {
    List<List<Value>> rows =
        IntStream.range(0, 150_000)
            .map(index -> index / 15_000 == 6 ? 90_000 : index)
            .mapToObj(key -> List.<Value>of(Value.of(7), Value.of(key)))
            .toList();
    PlanNode input = fixture.createInput(List.of(Type.INTEGER, Type.INTEGER), rows, random);
    List<Variable> constant = input.outputs().subList(0, 1);
    List<Variable> key = input.outputs().subList(1, 2);
    WindowCall.Frame frame = WindowCall.Frame.DEFAULT;
    List<WindowCall> calls =
        List.of(
            createBuiltin(WindowFunction.RANK, List.of(), frame),
            createBuiltin(WindowFunction.NTILE, constant, frame),
            createBuiltin(WindowFunction.LAG, key, frame),
            new WindowCall.Aggregated(
                ReferenceAggregates.createCall(
                    fixture, AggregateFunction.SUM, key, false, null, List.of()),
                frame));
    List<SortKey> ordering = List.of(new SortKey(key.getFirst(), false, false));
    PlanFixture.assertSameRows(
        fixture.execute(new PlanNode.Window(input, List.of(), ordering, List.of(), calls, 0)),
        fixture.execute(new PlanNode.Window(input, constant, ordering, List.of(), calls, 0)));
  }

  @Test
  void sumsSlidingFloatsWithoutCancellation() {
    IntToDoubleFunction values = index -> index == 10 ? 1e30 : index;
    List<List<Value>> rows =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    List.of(
                        Value.of(index / 40),
                        Value.of(index),
                        Value.of(3),
                        index / 5 == 4
                            ? Value.NULL
                            : new Value.DoubleValue(values.applyAsDouble(index))))
            .toList();
    PlanNode input =
        fixture.createInput(
            List.of(Type.INTEGER, Type.INTEGER, Type.BIGINT, Type.DOUBLE), rows, random);
    List<Variable> columns = input.outputs();
    WindowCall call =
        new WindowCall.Aggregated(
            ReferenceAggregates.createCall(
                fixture, AggregateFunction.AVG, columns.subList(3, 4), false, null, List.of()),
            new WindowCall.Frame(
                Unit.ROWS,
                new WindowCall.Bound(BoundKind.PRECEDING, columns.get(2)),
                new WindowCall.Bound(BoundKind.CURRENT_ROW, null),
                WindowCall.Exclusion.NO_OTHERS));
    List<SortKey> ordering = List.of(new SortKey(columns.get(1), false, false));
    assertThat(
            fixture.execute(
                new PlanNode.Window(
                    input, columns.subList(0, 1), ordering, List.of(), List.of(call), 0)))
        .hasSize(100)
        .allSatisfy(
            row -> {
              int last = (int) readLong(row, 1);
              OptionalDouble expected =
                  IntStream.rangeClosed(Math.max(last / 40 * 40, last - 3), last)
                      .filter(index -> index / 5 != 4)
                      .mapToDouble(values)
                      .average();
              assertThat(row.getLast())
                  .isEqualTo(
                      expected.isEmpty()
                          ? Value.NULL
                          : new Value.DoubleValue(expected.getAsDouble()));
            });
  }

  /** The second case has one partition with most rows, which hashing cannot divide. */
  @ParameterizedTest
  @CsvSource({"1000, 0", "1000, 190000"})
  void numbersRowsOfBucketsThatSpill(int partitionCount, int frequentRowCount) {
    List<List<Value>> rows = new ArrayList<>();
    List<List<Value>> expected = new ArrayList<>();
    int[] rowCounts = new int[partitionCount];
    for (int index = 0; index < 200_000; index++) {
      int partition = index < frequentRowCount ? 0 : index % partitionCount;
      rows.add(List.of(Value.of(partition), Value.of(index)));
      expected.add(List.of(Value.of(partition), Value.of(index), Value.of(++rowCounts[partition])));
    }
    PlanNode input = fixture.createInput(List.of(Type.INTEGER, Type.INTEGER), rows, random);
    List<SortKey> ordering = List.of(new SortKey(input.outputs().getLast(), false, false));
    WindowCall call = createBuiltin(WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
    PlanFixture.assertSameRows(
        fixture.execute(
            new PlanNode.Window(
                input, input.outputs().subList(0, 1), ordering, List.of(), List.of(call), 0),
            2 << 20),
        expected);
    assertThat(fixture.getSpillFileCount()).isGreaterThan(1);
  }

  @Test
  void aggregatesUnorderedPartitionThatExceedsMemory() {
    int rowCount = 150_000;
    PlanNode input =
        fixture.createInput(
            List.of(Type.BIGINT),
            LongStream.range(0, rowCount)
                .mapToObj(index -> List.<Value>of(Value.of(index)))
                .toList(),
            random);
    WindowCall call =
        new WindowCall.Aggregated(
            ReferenceAggregates.createCall(
                fixture, AggregateFunction.COUNT, input.outputs(), false, null, List.of()),
            WindowCall.Frame.DEFAULT);
    List<List<Value>> rows =
        fixture.execute(
            new PlanNode.Window(
                input,
                List.of(),
                List.of(),
                /* tieBreakers= */ List.of(),
                List.of(call),
                /* rankLimit= */ 0),
            3 << 20);
    assertThat(rows).hasSize(rowCount).allMatch(row -> readLong(row, 1) == rowCount);
  }

  @Test
  void numbersRowsWithoutBufferingThem() {
    List<Type> types = List.of(Type.TEXT);
    PlanNode input =
        fixture.createInput(types, RandomRows.generate(types, 20_000, 9, random), random);
    WindowCall call = createBuiltin(WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
    List<List<Value>> rows =
        fixture.execute(
            new PlanNode.Window(
                input,
                List.of(),
                List.of(),
                /* tieBreakers= */ List.of(),
                List.of(call),
                /* rankLimit= */ 0),
            1024);
    assertThat(rows.stream().mapToLong(row -> readLong(row, 1)).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, 20_000).toArray());
  }

  @Test
  void numbersPartitionsThatExceedMemory() {
    List<List<Value>> rows =
        LongStream.range(0, 150_000)
            .mapToObj(index -> List.<Value>of(Value.of(index % 3)))
            .toList();
    PlanNode input = fixture.createInput(List.of(Type.BIGINT), rows, random);
    WindowCall call = createBuiltin(WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
    PlanNode window =
        new PlanNode.Window(
            input,
            input.outputs(),
            List.of(),
            /* tieBreakers= */ List.of(),
            List.of(call),
            /* rankLimit= */ 0);
    assertThat(
            fixture.execute(window, 2 << 20).stream()
                .mapToLong(row -> 3 * (readLong(row, 1) - 1) + readLong(row, 0))
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, 150_000).toArray());
  }

  private void checkRandomWindow(
      Unit unit,
      BoundKind start,
      BoundKind end,
      int rowCount,
      int partitionCount,
      long memoryBytes) {
    boolean descending = random.nextBoolean();
    int offset = 1 + random.nextInt(random.nextBoolean() ? 4 : 150);
    int step = descending ? -offset : offset;
    List<List<Value>> rows = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      // Peers are identical rows, so their order cannot change the result.
      int key = random.nextInt(200);
      int partition = random.nextInt(partitionCount);
      boolean isNull = key < 5;
      rows.add(
          List.of(
              partition == 1 ? Value.NULL : Value.of(partition),
              isNull ? Value.NULL : Value.of(key),
              isNull || key % 7 == 0 ? Value.NULL : Value.of("t" + key * 37 % 101),
              Value.of(offset),
              isNull ? Value.NULL : Value.of(key - step),
              isNull ? Value.NULL : Value.of(key + step)));
    }
    PlanNode input = fixture.createInput(TYPES, rows, random);
    List<Variable> columns = input.outputs();
    WindowCall.Frame frame =
        new WindowCall.Frame(
            unit,
            createBound(unit, start, columns),
            createBound(unit, end, columns),
            WindowCall.Exclusion.NO_OTHERS);
    List<SortKey> ordering =
        List.of(new SortKey(columns.get(KEY), descending, random.nextBoolean()));
    List<WindowCall> calls = createCalls(columns, frame);
    Comparator<List<Value>> order =
        RandomRows.createComparator(SortColumn.resolve(ordering, columns));
    List<List<Value>> expected = new ArrayList<>();
    for (List<List<Value>> partition :
        rows.stream()
            .sorted(order)
            .collect(Collectors.groupingBy(row -> row.get(PARTITION)))
            .values()) {
      Reference reference = new Reference(columns, partition, order);
      for (int row = 0; row < partition.size(); row++) {
        expected.add(reference.computeRow(calls, row));
      }
    }
    PlanNode window =
        new PlanNode.Window(
            input,
            List.of(columns.get(PARTITION)),
            ordering,
            /* tieBreakers= */ List.of(),
            calls,
            /* rankLimit= */ 0);
    PlanFixture.assertSameRows(fixture.execute(window, memoryBytes), expected);
  }

  private static WindowCall.Bound createBound(Unit unit, BoundKind kind, List<Variable> columns) {
    return new WindowCall.Bound(
        kind,
        switch (kind) {
          case PRECEDING -> columns.get(unit == Unit.RANGE ? PRECEDING_KEY : OFFSET);
          case FOLLOWING -> columns.get(unit == Unit.RANGE ? FOLLOWING_KEY : OFFSET);
          default -> null;
        });
  }

  private List<WindowCall> createCalls(List<Variable> columns, WindowCall.Frame frame) {
    Variable key = columns.get(KEY);
    Variable text = columns.get(TEXT);
    Variable offset = columns.get(OFFSET);
    List<WindowCall> calls = new ArrayList<>();
    for (WindowFunction function : WindowFunction.values()) {
      List<Variable> arguments =
          switch (function) {
            case NTILE -> List.of(offset);
            case LAG, LAG_IGNORE_NULLS -> List.of(text, offset, text);
            case LEAD,
                FIRST_VALUE,
                LAST_VALUE,
                LEAD_IGNORE_NULLS,
                FIRST_VALUE_IGNORE_NULLS,
                LAST_VALUE_IGNORE_NULLS ->
                List.of(text);
            case NTH_VALUE, NTH_VALUE_IGNORE_NULLS -> List.of(text, offset);
            default -> List.of();
          };
      calls.add(createBuiltin(function, arguments, frame));
    }
    new TreeMap<>(
            Map.of(
                AggregateFunction.COUNT, List.<Variable>of(),
                AggregateFunction.AVG, List.of(key),
                AggregateFunction.MAX, List.of(text),
                AggregateFunction.STRING_AGG, List.of(text, text)))
        .forEach(
            (function, arguments) ->
                calls.add(
                    new WindowCall.Aggregated(
                        ReferenceAggregates.createCall(
                            fixture, function, arguments, false, null, List.of()),
                        frame)));
    return calls;
  }

  private WindowCall createBuiltin(
      WindowFunction function, List<Variable> arguments, WindowCall.Frame frame) {
    Type type = function.resolve(Expressions.getTypes(arguments)).resultType();
    return new WindowCall.Builtin(fixture.allocate(type), function, arguments, frame);
  }

  private static long readLong(List<Value> row, int column) {
    return ((Value.LongValue) row.get(column)).value();
  }

  /** Evaluates one sorted partition by testing every row for membership in every frame. */
  private static final class Reference {
    private final List<Variable> columns;
    private final List<List<Value>> rows;
    private final Comparator<List<Value>> order;
    private final int[] denseRanks;
    private final int offset;

    Reference(List<Variable> columns, List<List<Value>> rows, Comparator<List<Value>> order) {
      this.columns = columns;
      this.rows = rows;
      this.order = order;
      offset = (int) readLong(rows.getFirst(), OFFSET);
      denseRanks = new int[rows.size()];
      for (int row = 1; row < rows.size(); row++) {
        denseRanks[row] = denseRanks[row - 1] + (rows.get(row).equals(rows.get(row - 1)) ? 0 : 1);
      }
    }

    List<Value> computeRow(List<WindowCall> calls, int row) {
      WindowCall.Frame frame = calls.getFirst().frame();
      List<List<Value>> members =
          IntStream.range(0, rows.size())
              .filter(
                  other ->
                      compareToBound(frame.unit(), frame.start().kind(), row, other) >= 0
                          && compareToBound(frame.unit(), frame.end().kind(), row, other) <= 0)
              .mapToObj(rows::get)
              .toList();
      List<Value> result = new ArrayList<>(rows.get(row));
      for (WindowCall call : calls) {
        result.add(
            switch (call) {
              case WindowCall.Builtin builtin -> computeBuiltin(builtin.function(), row, members);
              case WindowCall.Aggregated aggregated ->
                  ReferenceAggregates.compute(aggregated.call(), columns, members);
            });
      }
      return result;
    }

    private int compareToBound(Unit unit, BoundKind kind, int row, int other) {
      int direction = kind.compareTo(BoundKind.CURRENT_ROW);
      if (Math.abs(direction) == 2) {
        return -direction;
      }
      Value boundary =
          rows.get(row).get(direction == 0 ? KEY : direction < 0 ? PRECEDING_KEY : FOLLOWING_KEY);
      return switch (unit) {
        case ROWS -> other - row - direction * offset;
        case GROUPS -> denseRanks[other] - denseRanks[row] - direction * offset;
        case RANGE -> order.compare(rows.get(other), List.of(Value.NULL, boundary));
      };
    }

    private Value computeBuiltin(WindowFunction function, int row, List<List<Value>> members) {
      return switch (function) {
        case ROW_NUMBER -> Value.of(row + 1);
        case RANK -> Value.of(countRowsBelow(denseRanks[row]) + 1);
        case DENSE_RANK -> Value.of(denseRanks[row] + 1);
        case PERCENT_RANK ->
            new Value.DoubleValue(
                rows.size() == 1 ? 0 : countRowsBelow(denseRanks[row]) / (rows.size() - 1.0));
        case CUME_DIST ->
            new Value.DoubleValue(countRowsBelow(denseRanks[row] + 1) / (double) rows.size());
        case NTILE ->
            Value.of(
                IntStream.range(0, rows.size()).map(i -> i % offset + 1).sorted().toArray()[row]);
        case LAG -> readText(rows, row < offset ? row : row - offset);
        case LEAD -> readText(rows, row + 1);
        case FIRST_VALUE -> readText(members, 0);
        case LAST_VALUE -> readText(members, members.size() - 1);
        case NTH_VALUE -> readText(members, offset - 1);
        case LAG_IGNORE_NULLS -> {
          List<List<Value>> preceding = removeNullTexts(rows.subList(0, row));
          yield preceding.size() < offset
              ? readText(rows, row)
              : readText(preceding, preceding.size() - offset);
        }
        case LEAD_IGNORE_NULLS -> readText(removeNullTexts(rows.subList(row + 1, rows.size())), 0);
        case FIRST_VALUE_IGNORE_NULLS -> readText(removeNullTexts(members), 0);
        case LAST_VALUE_IGNORE_NULLS -> readText(removeNullTexts(members).reversed(), 0);
        case NTH_VALUE_IGNORE_NULLS -> readText(removeNullTexts(members), offset - 1);
      };
    }

    private static List<List<Value>> removeNullTexts(List<List<Value>> source) {
      return source.stream().filter(row -> !row.get(TEXT).isNull()).toList();
    }

    private int countRowsBelow(int denseRank) {
      return (int) Arrays.stream(denseRanks).filter(rank -> rank < denseRank).count();
    }

    private static Value readText(List<List<Value>> source, int row) {
      return row >= 0 && row < source.size() ? source.get(row).get(TEXT) : Value.NULL;
    }
  }
}
