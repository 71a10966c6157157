package io.wharf.exec.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.CompactBatch;
import io.wharf.vector.DictionaryColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows keep their values through builders that keep dictionaries, and through bit fields. */
class CompactRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 60, 900, 1100, 20_000})
  void preservesRowsOfChangingDictionaries(int cardinality) {
    Random random = new Random(cardinality);
    int codedColumnCount = 0;
    for (int trial = 0; trial < 12; trial++) {
      List<Type> types = new ArrayList<>(RandomRows.pickKeyTypes(5, random));
      types.add(Type.TEXT);
      List<List<Value>> rows = RandomRows.generate(types, 6000, cardinality, random);
      BatchBuilder staging = BatchBuilder.createKeepingDictionaries(types);
      BatchBuilder result = BatchBuilder.createKeepingDictionaries(types);
      List<List<Value>> expectedRows = new ArrayList<>();
      int stagedStart = 0;
      List<Batch> batches = RandomRows.toBatches(types, rows, random);
      for (Batch batch : batches) {
        staging.append(random.nextBoolean() ? batch : staging.translateCodes(batch));
        if (random.nextBoolean() && !batch.equals(batches.getLast())) {
          continue;
        }
        int count = staging.getRowCount();
        List<List<Value>> stagedRows = rows.subList(stagedStart, stagedStart + count);
        assertThat(RandomRows.toRows(staging.getView())).isEqualTo(stagedRows);
        codedColumnCount += staging.getView().getColumn(5) instanceof DictionaryColumn ? 1 : 0;

        int[] order = Buffers.createRange(0, count);
        Arrays.setAll(order, index -> count - 1 - index);
        CompactBatch compact = new CompactBatch(staging.getView(), order);
        int split = random.nextInt(count);
        result.appendRange(compact, 0, split);
        result.appendRange(compact, split, count - split);
        expectedRows.addAll(stagedRows.reversed());
        stagedStart += count;
        staging.reset();
      }
      result.appendValues(rows.getFirst());
      expectedRows.add(rows.getFirst());

      assertThat(RandomRows.toRows(result.getView())).isEqualTo(expectedRows);
    }
    assertThat(codedColumnCount).isPositive();
  }
}
