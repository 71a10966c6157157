package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.memory.HeapShare;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SentFilesTest {
  private static final int WORKER_COUNT = 300;
  private static final int FILES_PER_LIST = 100;
  private static final int LIST_COUNT = 200;

  @Test
  void hintsOfAllNodesFitIntoTheirShare() {
    SentFiles sent = new SentFiles(new RecentDeletions());
    for (int index = 0; index < LIST_COUNT; index++) {
      sent.acknowledge(
          sent.encode(createList(index)), FileListEncoder.computeNodeLimit(WORKER_COUNT));
      assertThat(sent.encode(createList(index)).newFiles()).isEmpty();
    }

    long hintCount = 0;
    for (int index = 0; index < LIST_COUNT; index++) {
      hintCount += FILES_PER_LIST - sent.encode(createList(index)).newFiles().size();
    }

    assertThat(80 * hintCount * WORKER_COUNT).isLessThan(HeapShare.SENT_FILES.getBytes());
  }

  private static List<FileVersion> createList(long index) {
    return LongStream.range(index * FILES_PER_LIST, (index + 1) * FILES_PER_LIST)
        .mapToObj(
            id ->
                new FileVersion(
                    new DataFile(
                        id,
                        "file",
                        1,
                        100,
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        /* sortFieldIds= */ null),
                    0,
                    1,
                    DeletionVector.EMPTY,
                    true))
        .toList();
  }
}
