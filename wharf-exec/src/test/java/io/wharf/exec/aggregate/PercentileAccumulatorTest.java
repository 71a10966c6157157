package io.wharf.exec.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.LongColumn;
import org.junit.jupiter.api.Test;

class PercentileAccumulatorTest {
  @Test
  void mergesGroupsThatOnlyTheOtherAccumulatorHas() {
    GroupIds groups = new GroupIds().setConstant(new int[3], 99, 3, 100);
    PercentileAccumulator other = createAccumulator();
    other.reserveGroups(100);
    other.addInput(
        groups,
        new Batch(
            3,
            LongColumn.ofUnbounded(new long[] {7, -2, 5}, null),
            new DoubleColumn(new double[] {0.5, 0.5, 0.5}, null)));

    PercentileAccumulator merged = createAccumulator();
    merged.addWordsOf(new GroupIds().setConstant(new int[1], 20, 1, 21), other, new int[] {99}, 0);
    ColumnBuilder result = new ColumnBuilder(Type.BIGINT);
    merged.appendResult(20, result);

    assertThat(result.getView().getValue(0)).isEqualTo(Value.of(5));
  }

  private static PercentileAccumulator createAccumulator() {
    return new PercentileAccumulator(AggregateFunction.PERCENTILE_DISC, Type.BIGINT, false);
  }
}
