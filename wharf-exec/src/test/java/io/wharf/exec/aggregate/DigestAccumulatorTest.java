package io.wharf.exec.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.DoubleColumn;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestAccumulatorTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.5, 0.95})
  void mergesStatesOfValuesAndOfDigestsInAnyOrder(double fraction) {
    int[] valueCounts = new Random(1).ints(2000, 1, 700).toArray();
    assertThat(mergeUniformValues(fraction, valueCounts)).isCloseTo(fraction, within(0.005));
  }

  @Test
  void mergesADigestWhenTheBufferIsAlmostFull() {
    for (int valueCount = 1; valueCount <= 512; valueCount++) {
      assertThat(mergeUniformValues(0.5, 512, 512, 512, valueCount, 600))
          .isCloseTo(0.5, within(0.05));
    }
  }

  /** Returns the percentile of one merged state for each of {@code valueCounts}. */
  private static double mergeUniformValues(double fraction, int... valueCounts) {
    Random random = new Random(1);
    GroupIds group = new GroupIds().set(new int[1], 1, 1);
    DoubleColumn fractions = new DoubleColumn(new double[] {fraction}, null);
    DigestAccumulator total = new DigestAccumulator();
    total.reserveGroups(1);
    for (int valueCount : valueCounts) {
      DigestAccumulator partial = new DigestAccumulator();
      partial.reserveGroups(1);
      for (double value : random.doubles(valueCount).toArray()) {
        partial.addInput(
            group, new Batch(1, new DoubleColumn(new double[] {value}, null), fractions));
      }
      ColumnBuilder state = new ColumnBuilder(Type.BYTEA);
      partial.appendState(0, state);
      total.addStates(group, state.getView());
    }
    ColumnBuilder result = new ColumnBuilder(Type.DOUBLE);
    total.appendResult(0, result);
    return ((DoubleColumn) result.getView()).values()[0];
  }
}
