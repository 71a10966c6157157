package io.wharf.exec.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import org.junit.jupiter.api.Test;

final class BatchesTest {
  @Test
  void copyForCacheStoresNoValueInNullRow() {
    boolean[] nulls = {false, true, false};
    long[] numbers = {1, 42, 3};
    ColumnVector[] columns = {
      LongColumn.ofUnbounded(numbers, nulls),
      new DoubleColumn(new double[] {1, 42, 3}, nulls),
      new Int128Column(numbers, numbers, nulls),
      new FlatBytesColumn(
          "asecretb".getBytes(UTF_8), new int[] {0, 1, 7}, new int[] {1, 7, 8}, nulls)
    };

    Batch copy = Batches.copyWithoutDictionaries(new Batch(3, columns));

    assertThat(((LongColumn) copy.getColumn(0)).values()).containsExactly(1, 0, 3);
    assertThat(((DoubleColumn) copy.getColumn(1)).values()).containsExactly(1, 0, 3);
    assertThat(((Int128Column) copy.getColumn(2)).high()).containsExactly(1, 0, 3);
    assertThat(((Int128Column) copy.getColumn(2)).low()).containsExactly(1, 0, 3);
    assertThat(((FlatBytesColumn) copy.getColumn(3)).data()).asString(UTF_8).isEqualTo("ab");
    assertThat(numbers).containsExactly(1, 42, 3);
    for (int index = 0; index < columns.length; index++) {
      for (int row = 0; row < 3; row++) {
        assertThat(copy.getColumn(index).getValue(row)).isEqualTo(columns[index].getValue(row));
      }
    }
  }
}
