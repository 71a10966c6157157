package io.wharf.exec.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.exec.morsel.MorselSchedulerTest;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.OperatorTestBase;
import io.wharf.exec.pipeline.PlanFixture;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanExecutorTest extends OperatorTestBase {
  private static final Expression NO_OFFSET = new Expression.Constant(Type.BIGINT, Value.NULL);

  @Test
  void runsOneMorselOnTheCallingThread() {
    AtomicReference<Thread> reader = new AtomicReference<>();
    BatchSource source =
        new MorselSource(1, () -> (_, _) -> reader.compareAndSet(null, Thread.currentThread()));
    assertThat(fixture.execute(fixture.createInput(List.of(), source))).isEmpty();
    assertThat(reader).hasValue(Thread.currentThread());
    assertThat(fixture.getSinkCount()).isZero();
  }

  @Test
  void addsDriversWhileTheFirstMorselsAreUnfinished() {
    CountDownLatch started = new CountDownLatch(4);
    BatchSource.Reader reader =
        (_, sink) -> {
          started.countDown();
          MorselSchedulerTest.awaitLatch(started);
          return sink.accept(new Batch(1));
        };
    assertThat(fixture.execute(fixture.createInput(List.of(), new MorselSource(4, () -> reader))))
        .hasSize(4);
  }

  @Test
  void limitStopsItsSourcesAndSkipsLaterUnionInputs() {
    PlanNode endless = createSeries(Long.MIN_VALUE, Long.MAX_VALUE, 1, false);
    PlanNode failing = createSeries(1, 2, 0, false);
    PlanNode union = new PlanNode.UnionAll(List.of(endless, failing), endless.outputs());
    assertThat(
            fixture.execute(new PlanNode.Limit(union, PlanFixture.createConstant(5000), NO_OFFSET)))
        .hasSize(5000);
    fixture.assertFails(failing, PlanFixture.AMPLE_BYTES, SqlState.INVALID_PARAMETER_VALUE);
  }

  @Test
  void refusesNegativeLimit() {
    fixture.assertFails(
        new PlanNode.Limit(createSeries(1, 2, 1, false), PlanFixture.createConstant(-1), NO_OFFSET),
        PlanFixture.AMPLE_BYTES,
        SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
  }

  @Test
  void cancellationReleasesMemoryAndSpillFiles() {
    PlanNode endless = createSeries(0, Long.MAX_VALUE, 1, false);
    List<Variable> values = List.of(endless.outputs().getLast());
    PlanNode other = createSeries(0, Long.MAX_VALUE, 1, false);
    PlanNode.JoinKey key =
        new PlanNode.JoinKey(other.outputs().getLast(), values.getFirst(), false);
    for (PlanNode root :
        List.of(
            new PlanNode.Sort(endless, List.of(new SortKey(values.getFirst(), true, false))),
            new PlanNode.Aggregate(endless, values, List.of(), PlanNode.Step.SINGLE),
            new PlanNode.Join(
                PlanNode.JoinKind.INNER,
                other,
                endless,
                List.of(key),
                Expression.TRUE,
                null,
                values,
                /* unmatchedOnlyOutputs= */ List.of()))) {
      fixture.cancelAfter(400);
      fixture.assertFails(root, 256 << 10, SqlState.QUERY_CANCELED);
      assertThat(fixture.getSpillFileCount()).isOne();
    }
  }

  @Test
  void seriesEndsWithoutOverflow() {
    assertThat(readSeries(createSeries(Long.MAX_VALUE - 2, Long.MAX_VALUE, 2, false)))
        .containsExactly(Long.MAX_VALUE - 2, Long.MAX_VALUE);
    assertThat(readSeries(createSeries(Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, false)))
        .containsExactly(-1, Long.MAX_VALUE);
    assertThat(readSeries(createSeries(2, 1, 1, false))).isEmpty();
  }

  @Test
  void partitionedSeriesGivesEachValueToOneTask() {
    for (int count : new int[] {2, 200_003}) {
      LongStream values = LongStream.empty();
      for (int task = 0; task < 3; task++) {
        fixture.setTask(task, 3);
        values =
            LongStream.concat(values, Arrays.stream(readSeries(createSeries(1, count, 1, true))));
      }
      assertThat(values.toArray()).isEqualTo(LongStream.rangeClosed(1, count).toArray());
    }
  }

  @Test
  void timestampSeriesAddsEachStepToThePreviousValue() {
    long[] expected =
        Stream.of("2027-01-31", "2027-02-28", "2027-03-28")
            .mapToLong(date -> LocalDate.parse(date).toEpochDay() * Intervals.MICROSECONDS_PER_DAY)
            .toArray();
    PlanNode series =
        createSeries(
            new Expression.Constant(Type.TIMESTAMP, Value.of(expected[0])),
            new Expression.Constant(Type.TIMESTAMP, Value.of(expected[2])),
            new Expression.Constant(
                Type.INTERVAL, new Value.Int128Value(Intervals.packHigh(1, 0), 0)),
            false);
    assertThat(readSeries(series)).isEqualTo(expected);
  }

  @Test
  void expandEmitsFilteredRowsOncePerProjection() {
    PlanNode series = createSeries(1, 5, 1, false);
    Variable value = series.outputs().getLast();
    PlanNode filter =
        new PlanNode.Filter(
            series,
            new Expression.Comparison(
                ComparisonOperator.GREATER, value, PlanFixture.createConstant(3)));
    PlanNode expand =
        new PlanNode.Expand(
            filter,
            List.of(List.of(value), List.of(PlanFixture.createConstant(0))),
            List.of(fixture.allocate(Type.BIGINT)));
    assertThat(readSeries(expand)).containsExactly(0, 0, 4, 5);
  }

  @Test
  void seriesDividesRepeatedWideRowByBytes() {
    Value payload = Value.of("x".repeat(Batch.MAX_STRING_BYTES / 2));
    List<Expression> row =
        List.of(
            PlanFixture.createConstant(1),
            PlanFixture.createConstant(16),
            new Expression.Constant(Type.TEXT, payload));
    List<Variable> columns = row.stream().map(value -> fixture.allocate(value.type())).toList();
    PlanNode series =
        new PlanNode.Series(
            new PlanNode.Values(List.of(row), columns),
            columns.get(0),
            columns.get(1),
            columns.get(0),
            fixture.allocate(Type.BIGINT),
            false,
            /* ordered= */ false);

    assertThat(fixture.execute(series)).hasSize(16).allMatch(values -> values.contains(payload));
    assertThat(fixture.getMaxBatchRowCount()).isEqualTo(2);
  }

  private long[] readSeries(PlanNode root) {
    return fixture.execute(root).stream()
        .mapToLong(row -> ((Value.LongValue) row.getLast()).value())
        .sorted()
        .toArray();
  }

  private PlanNode createSeries(long start, long stop, long step, boolean partitioned) {
    return createSeries(
        PlanFixture.createConstant(start),
        PlanFixture.createConstant(stop),
        PlanFixture.createConstant(step),
        partitioned);
  }

  private PlanNode createSeries(
      Expression start, Expression stop, Expression step, boolean partitioned) {
    List<Expression> row = List.of(start, stop, step);
    List<Variable> columns = row.stream().map(value -> fixture.allocate(value.type())).toList();
    return new PlanNode.Series(
        new PlanNode.Values(List.of(row), columns),
        columns.get(0),
        columns.get(1),
        columns.get(2),
        fixture.allocate(start.type()),
        partitioned,
        /* ordered= */ false);
  }
}
