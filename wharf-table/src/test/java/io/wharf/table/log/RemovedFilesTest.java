package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Change;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RemovedFilesTest {
  private TestNode node;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(20);
  }

  @Test
  void smallFilesThatUpdatesEmptyAccumulateIntoABatch() {
    List<DataFile> largeFiles = listFiles();
    node.commitOrThrow(node.prepareInsert(createRows(21, 21)));
    long fileBytes = findOtherFile(largeFiles).byteSize();
    RemovedFiles removed = startRecording(3 * fileBytes);
    List<DataFile> emptiedFiles = new ArrayList<>();
    List<RemovedFiles.Batch> batches = new ArrayList<>();

    for (int update = 0; update < 3; update++) {
      assertThat(batches).isEmpty();
      emptiedFiles.add(findOtherFile(largeFiles));
      node.commitOrThrow(node.prepareIncrement(Filter.ofId(21)));
      node.commitOrThrow(node.prepareDelete(Filter.ofId(1 + update)));
      batches.addAll(runRounds(removed, 2 * RemovedFiles.REPLACED_FILE_ROUND_COUNT));
    }

    assertThat(batches).containsExactly(describeFiles(emptiedFiles));
  }

  @Test
  void rewrittenFilesWaitForEarlierStatements() {
    List<DataFile> inputs = listFiles();
    RemovedFiles removed = startRecording(1);

    node.commitOrThrow(node.prepareCompaction(false));

    assertThat(runRounds(removed, RemovedFiles.REPLACED_FILE_ROUND_COUNT)).isEmpty();
    assertThat(runRounds(removed, RemovedFiles.REPLACED_FILE_ROUND_COUNT))
        .flatMap(RemovedFiles.Batch::fileIds)
        .containsExactlyInAnyOrderElementsOf(describeFiles(inputs).fileIds());
  }

  @Test
  void filesOfADroppedTableAreInTheNextBatch() {
    List<DataFile> files = listFiles();
    RemovedFiles removed = startRecording(1);

    node.commitOrThrow(node.prepareChanges(new Change.DropTable(TestNode.TABLE_ID)));

    assertThat(runRounds(removed, 1)).containsExactly(describeFiles(files));
  }

  private RemovedFiles startRecording(long minBatchBytes) {
    RemovedFiles removed = new RemovedFiles(node.log.getLatest(), minBatchBytes);
    node.log.addListener(removed::recordEntry);
    return removed;
  }

  private static List<RemovedFiles.Batch> runRounds(RemovedFiles removed, int roundCount) {
    return Stream.generate(removed::finishRound)
        .limit(roundCount)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<DataFile> listFiles() {
    return node.getTable().getFiles().stream().map(FileVersion::file).toList();
  }

  private DataFile findOtherFile(List<DataFile> excluded) {
    return listFiles().stream().filter(file -> !excluded.contains(file)).findAny().orElseThrow();
  }

  private static RemovedFiles.Batch describeFiles(List<DataFile> files) {
    return new RemovedFiles.Batch(
        files.stream().map(DataFile::id).toList(),
        files.stream().map(DataFile::objectName).toList());
  }
}
