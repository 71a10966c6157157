package io.wharf.exec.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.scan.TestWarehouse;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class PositionDeleteWriterTest {
  private final TestWarehouse warehouse =
      new TestWarehouse(
          TestWarehouse.createTable(
              TestWarehouse.createFields(Type.INTEGER, Type.BIGINT, Type.BIGINT),
              List.of(),
              List.of(),
              List.of(),
              10),
          1 << 20);

  private static List<Value> createMarker(RowOperation operation, long fileId, int position) {
    return List.of(Value.of(operation.getCode()), Value.of(fileId), Value.of(position));
  }

  private PositionDeleteResult writePositionDeletes(List<List<List<Value>>> rowsBySink) {
    List<Variable> inputs = warehouse.variables;
    PositionDeleteWriter writer =
        new PositionDeleteWriter(
            new Fragment.ToPositionDeletes(
                warehouse.table, inputs.get(0), inputs.get(1), inputs.get(2)),
            inputs,
            warehouse.getWriteContext());
    rowsBySink.forEach(
        rows -> TestWarehouse.feedRows(Expressions.getTypes(inputs), rows, writer.createSink()));
    return writer.finish();
  }

  @Test
  void returnsFewMarkersInlineByOperation() throws IOException {
    PositionDeleteResult result =
        writePositionDeletes(
            List.of(
                List.of(
                    createMarker(RowOperation.UPDATE, 1, 5),
                    createMarker(RowOperation.NONE, 2, 5),
                    createMarker(RowOperation.INSERT, 1, 5)),
                List.of(
                    createMarker(RowOperation.DELETE, 1, 6),
                    createMarker(RowOperation.DELETE, 1, 0))));

    assertThat(result)
        .isEqualTo(
            new PositionDeleteResult(
                Map.of(1L, DeletionVector.of(RoaringBitmap.bitmapOf(0, 5, 6))),
                Map.of(2L, DeletionVector.of(RoaringBitmap.bitmapOf(5))),
                1,
                2));
    assertThat(warehouse.store.list("")).isEmpty();
  }

  @Test
  void storesLargeBitmapsInOneObject() throws IOException {
    int[] positions = IntStream.range(0, 20_000).map(i -> i * 37).toArray();

    PositionDeleteResult result =
        writePositionDeletes(
            LongStream.of(1, 2)
                .mapToObj(
                    fileId ->
                        Arrays.stream(positions)
                            .mapToObj(
                                position -> createMarker(RowOperation.DELETE, fileId, position))
                            .toList())
                .toList());

    assertThat(warehouse.store.list("")).hasSize(1);
    assertThat(result.positionDeletes()).hasSize(2);
    for (DeletionVector positionDeletes : result.positionDeletes().values()) {
      assertThat(positionDeletes.storedVectors()).hasSize(1);
      assertThat(PuffinFiles.read(warehouse.store, positionDeletes).toArray()).isEqualTo(positions);
    }
  }

  @Test
  void addsConsecutivePositionsAsRanges() {
    List<List<Value>> rows = new ArrayList<>();
    for (int position = 0; position < 600; position++) {
      RowOperation operation = position < 200 ? RowOperation.NONE : RowOperation.UPDATE;
      rows.add(createMarker(operation, position < 400 ? 1 : 2, position));
    }

    PositionDeleteResult result = writePositionDeletes(List.of(rows));

    assertThat(result.updatedRowCount()).isEqualTo(400);
    assertThat(result.positionDeletes())
        .isEqualTo(
            Map.of(
                1L, DeletionVector.of(RoaringBitmap.bitmapOfRange(200, 400)),
                2L, DeletionVector.of(RoaringBitmap.bitmapOfRange(400, 600))));
    rows.addFirst(createMarker(RowOperation.DELETE, 2, 599));
    assertThatThrownBy(() -> writePositionDeletes(List.of(rows)))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CARDINALITY_VIOLATION);
  }

  @Test
  void refusesRowThatIsMatchedTwiceByAnyOperations() {
    List<RowOperation> operations =
        List.of(RowOperation.NONE, RowOperation.UPDATE, RowOperation.DELETE);
    for (RowOperation firstOperation : operations) {
      for (RowOperation secondOperation : operations) {
        List<Value> first = createMarker(firstOperation, 1, 5);
        List<Value> second = createMarker(secondOperation, 1, 5);
        for (List<List<List<Value>>> rowsBySink :
            List.of(List.of(List.of(first, second)), List.of(List.of(first), List.of(second)))) {
          assertThatThrownBy(() -> writePositionDeletes(rowsBySink))
              .hasFieldOrPropertyWithValue("sqlState", SqlState.CARDINALITY_VIOLATION);
        }
      }
    }
  }
}
