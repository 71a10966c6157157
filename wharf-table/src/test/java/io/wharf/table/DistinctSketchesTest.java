package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.DistinctSketch;
import io.wharf.storage.file.DataFile;
import io.wharf.table.model.Change;
import io.wharf.table.testing.TestNode;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DistinctSketchesTest {
  private static final int FIELD_ID = 1;

  private TestNode node;
  private long nextFileId = 100;

  @BeforeEach
  void createNode() throws IOException {
    node = TestNode.create(2);
    node.commitOrThrow(node.prepareChanges(new Change.Truncate(TestNode.TABLE_ID)));
  }

  @Test
  void keepsOnlyTheUnionAndStoresItInCheckpoints() throws IOException {
    addFile(sketchRange(0, 3000));
    addFile(sketchRange(1000, 4000));

    TableState table = restoreTable();
    DistinctSketch union = table.findColumnStatistics(FIELD_ID).distinctSketch();
    assertThat(union).isEqualTo(sketchRange(0, 4000));
    assertThat(union.estimateDistinctCount()).isBetween(3000.0, 5000.0);
    assertThat(table.getFiles())
        .allMatch(file -> file.file().statistics().getFirst().distinctSketch() == null);
  }

  @Test
  void hasNoEstimateAfterFileWithoutSketch() throws IOException {
    addFile(sketchRange(0, 10));
    addFile(null);
    addFile(sketchRange(0, 10));

    assertThat(restoreTable().findColumnStatistics(FIELD_ID).distinctSketch()).isNull();
  }

  @Test
  void restoresTheStatisticsOfManyFilesInParallel() throws IOException {
    int fileCount = 2 * TableEditor.MIN_PARALLEL_FILE_COUNT;
    addFiles(
        IntStream.rangeClosed(1, fileCount)
            .mapToObj(
                value ->
                    new ColumnStatistics(
                        FIELD_ID, Value.of(value), Value.of(value + 1), 1, 0, null))
            .toList());

    TableState table = restoreTable();

    assertThat(table.findColumnStatistics(FIELD_ID))
        .isEqualTo(
            new ColumnStatistics(
                FIELD_ID, Value.of(1), Value.of(fileCount + 1), fileCount, 0, null));
    assertThat(table.getFiles())
        .isEqualTo(node.getTable().getFiles())
        .allMatch(file -> file.equals(table.findFile(file.file().id())));
  }

  private TableState restoreTable() {
    return node.restoreCheckpoint().findTable(TestNode.TABLE_ID);
  }

  private void addFile(DistinctSketch sketch) throws IOException {
    addFiles(List.of(new ColumnStatistics(FIELD_ID, Value.of(0), Value.of(1), 0, 0, sketch)));
  }

  private DataFile createFile(ColumnStatistics column) {
    long id = nextFileId++;
    return new DataFile(
        id,
        "file" + id,
        1,
        1,
        0,
        List.of(),
        List.of(column),
        List.of(),
        null,
        null,
        /* sortFieldIds= */ null);
  }

  private void addFiles(List<ColumnStatistics> columns) throws IOException {
    List<DataFile> files = columns.stream().map(this::createFile).toList();
    node.commitOrThrow(
        node.prepareChanges(new Change.WriteRows(TestNode.TABLE_ID, 1, files, Map.of())));
  }

  private static DistinctSketch sketchRange(int start, int end) {
    DistinctSketch.Builder builder = new DistinctSketch.Builder();
    for (int value = start; value < end; value++) {
      byte[] text = Integer.toString(value).getBytes(StandardCharsets.UTF_8);
      builder.add(text, 0, text.length);
    }
    return builder.build();
  }
}
