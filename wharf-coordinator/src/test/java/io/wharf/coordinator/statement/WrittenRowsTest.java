package io.wharf.coordinator.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.write.MarkerResult;
import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import io.wharf.worker.protocol.TaskOutput;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class WrittenRowsTest {
  @Test
  void countsInsertedUpdatedAndDeletedRows() {
    assertThat(collectRows(5, 5, 3, 2, 1).rowCount()).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource({"4, 5, 3, 2, 1", "6, 5, 3, 2, 1", "1, 1, 3, 2, 1", "5, 5, 2, 2, 1", "5, 5, 4, 2, 1"})
  void refusesCountsThatDisagree(
      int storedCount, int newCount, int markerCount, int updatedCount, int deletedCount) {
    assertThatThrownBy(
            () -> collectRows(storedCount, newCount, markerCount, updatedCount, deletedCount))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.INTERNAL_ERROR);
  }

  private static WrittenRows collectRows(
      int storedCount, int newCount, int markerCount, int updatedCount, int deletedCount) {
    DataFile file = new DataFile(1, "f", storedCount, 1, List.of(), List.of(), List.of(), null);
    Map<Long, DeletedSet> markers =
        Map.of(2L, DeletedSet.of(RoaringBitmap.bitmapOfRange(0, markerCount)));
    return WrittenRows.collect(
        List.of(new TaskOutput.Written(List.of(file), newCount)),
        List.of(
            new TaskOutput.Marked(
                new MarkerResult(markers, Map.of(), updatedCount, deletedCount), markerCount)));
  }
}
