package io.wharf.exec.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.pipeline.OperatorTestBase;
import io.wharf.exec.pipeline.PlanFixture;
import io.wharf.exec.pipeline.RandomRows;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BatchBuilder;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SortTest extends OperatorTestBase {
  private final Random random = new Random(3);

  @Test
  void rowSorterIsStableAndMatchesReference() {
    for (int round = 0; round < 60; round++) {
      List<Type> types =
          round == 0 ? List.of(Type.INTERVAL) : RandomRows.pickKeyTypes(1 + round % 3, random);
      List<List<Value>> rows =
          RandomRows.generate(
              types, random.nextInt(3000), 1 + random.nextInt(round % 2 == 0 ? 2000 : 30), random);
      List<SortColumn> keys =
          IntStream.range(0, types.size())
              .mapToObj(
                  i -> new SortColumn(i, types.get(i), random.nextBoolean(), random.nextBoolean()))
              .toList();
      BatchBuilder builder = new BatchBuilder(types);
      rows.forEach(builder::appendValues);
      int[] expected =
          IntStream.range(0, rows.size())
              .boxed()
              .sorted(Comparator.comparing(rows::get, RandomRows.createComparator(keys)))
              .mapToInt(Integer::intValue)
              .toArray();
      assertThat(RowSorter.sort(builder.getView(), keys)).isEqualTo(expected);
    }
  }

  @Test
  void topNMatchesReferenceForAnyCountAndOffset() {
    for (int round = 0; round < 24; round++) {
      checkRandomSort(
          8000,
          random.nextInt(round % 2 == 0 ? 30 : 9000),
          (long) random.nextInt(2) * random.nextInt(3000),
          PlanFixture.AMPLE_BYTES);
    }
  }

  @Test
  void truncatesLargeLimitBeforeItSpills() {
    for (int round = 0; round < 3; round++) {
      checkRandomSort(200_000, 100, 17_000, 32 << 20);
    }
    assertThat(fixture.getSpillFileCount()).isZero();
  }

  @Test
  void sortsSpilledRuns() {
    checkRandomSort(100_000, Long.MAX_VALUE, 1, 64 << 10);
    checkRandomSort(100_000, 100, 60_000, 64 << 10);
    checkRandomSort(300_000, Long.MAX_VALUE, 1, 16 << 20);
    assertThat(fixture.getSpillFileCount()).isPositive();
  }

  @Test
  void sortsResidentRunsByRange() {
    checkRandomSort(150_000, Long.MAX_VALUE, 1, PlanFixture.AMPLE_BYTES);
    checkRandomSort(150_000, 100, 90_000, PlanFixture.AMPLE_BYTES);
    assertThat(fixture.getSpillFileCount()).isZero();
  }

  /** The first key is constant in long stretches, and the others are nearly in order. */
  @Test
  void sortsClusteredRowsByRange() {
    List<List<Value>> rows =
        IntStream.range(0, 120_000)
            .mapToObj(
                row ->
                    List.of(
                        Value.of(row % 9973 == 0 ? 1 : row / 25_000 % 3),
                        Value.of(random.nextInt(500) == 0 ? random.nextInt(400) : row / 300),
                        Value.of(random.nextInt(4))))
            .toList();
    for (int round = 0; round < 6; round++) {
      checkSort(
          List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT),
          rows,
          Long.MAX_VALUE,
          1,
          PlanFixture.AMPLE_BYTES);
    }
  }

  private void checkRandomSort(int rowCount, long count, long offset, long memoryBytes) {
    List<Type> types = RandomRows.pickKeyTypes(2, random);
    List<List<Value>> rows = RandomRows.generate(types, rowCount, 1 + random.nextInt(500), random);
    checkSort(types, rows, count, offset, memoryBytes);
  }

  private void checkSort(
      List<Type> types, List<List<Value>> rows, long count, long offset, long memoryBytes) {
    PlanNode input = fixture.createInput(types, rows, random);
    List<SortKey> keys =
        input.outputs().stream()
            .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
            .toList();
    PlanNode limit =
        new PlanNode.Limit(
            new PlanNode.Sort(input, keys),
            PlanFixture.createConstant(count),
            PlanFixture.createConstant(offset));
    List<List<Value>> expected =
        rows.stream()
            .sorted(RandomRows.createComparator(SortColumn.resolve(keys, input.outputs())))
            .skip(offset)
            .limit(count)
            .map(RandomRows::normalize)
            .toList();
    assertThat(fixture.execute(limit, memoryBytes).stream().map(RandomRows::normalize).toList())
        .isEqualTo(expected);
    assertThat(fixture.getSinkCount()).isLessThanOrEqualTo(1);
  }
}
