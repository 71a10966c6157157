package io.wharf.coordinator.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaggedRowWriterTest {
  @Test
  void findsARenamedFieldByItsId() {
    List<Value> values = new ArrayList<>();
    TaggedRowWriter writer =
        new TaggedRowWriter(
            List.of(createField(2, "charge")), batch -> values.add(batch.getColumn(0).getValue(0)));
    Batch rows =
        new Batch(
            1,
            LongColumn.ofUnbounded(new long[] {5}, null),
            LongColumn.ofUnbounded(new long[] {7}, null));

    writer.writeRows(
        new ChangeScanner.Rows(
            List.of(createField(1, "charge"), createField(2, "price")),
            rows,
            new int[0],
            new int[] {0}),
        new int[] {0},
        0);
    writer.flush();

    assertThat(values).containsExactly(Value.of(7L));
  }

  private static Field createField(int id, String name) {
    return new Field(id, name, Type.BIGINT, true, null, Value.NULL, List.of(), List.of());
  }
}
