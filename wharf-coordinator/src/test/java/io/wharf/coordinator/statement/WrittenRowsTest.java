package io.wharf.coordinator.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.write.PositionDeleteResult;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.table.format.FileCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class WrittenRowsTest {
  @Test
  void countsInsertedUpdatedAndDeletedRows() {
    assertThat(collectRows(5, 5, 3, 2, 1).rowCount()).isEqualTo(6);
  }

  @Test
  void unitesPositionsOfTasksThatShareFile() {
    List<TaskOutput.Marked> outputs =
        Stream.of(3, 9)
            .map(
                position ->
                    new TaskOutput.Marked(
                        new PositionDeleteResult(
                            Map.of(2L, DeletionVector.of(RoaringBitmap.bitmapOf(position))),
                            Map.of(),
                            0,
                            1),
                        1))
            .toList();

    assertThat(WrittenRows.collect(List.of(), outputs).positionDeletes())
        .isEqualTo(Map.of(2L, DeletionVector.of(RoaringBitmap.bitmapOf(3, 9))));
  }

  @ParameterizedTest
  @CsvSource({"4, 5, 3, 2, 1", "6, 5, 3, 2, 1", "1, 1, 3, 2, 1", "5, 5, 2, 2, 1", "5, 5, 4, 2, 1"})
  void refusesCountsThatDisagree(
      int storedCount, int newCount, int positionDeleteCount, int updatedCount, int deletedCount) {
    assertThatThrownBy(
            () ->
                collectRows(storedCount, newCount, positionDeleteCount, updatedCount, deletedCount))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.INTERNAL_ERROR);
  }

  private static WrittenRows collectRows(
      int storedCount, int newCount, int positionDeleteCount, int updatedCount, int deletedCount) {
    DataFile file =
        new DataFile(
            1,
            "f",
            storedCount,
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            null,
            null,
            /* sortFieldIds= */ null);
    Map<Long, DeletionVector> positionDeletes =
        Map.of(2L, DeletionVector.of(RoaringBitmap.bitmapOfRange(0, positionDeleteCount)));
    return WrittenRows.collect(
        List.of(new TaskOutput.Written(FileCodec.serializeFiles(List.of(file)), newCount)),
        List.of(
            new TaskOutput.Marked(
                new PositionDeleteResult(positionDeletes, Map.of(), updatedCount, deletedCount),
                positionDeleteCount)));
  }
}
