package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.FileList;
import io.wharf.rpc.NodeAddress;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class FileDirectoryTest {
  private static final NodeAddress COORDINATOR = new NodeAddress("localhost", 1);

  private final AtomicInteger fetchedCount = new AtomicInteger();

  private static List<FileVersion> createFiles(int fileCount, DeletionVector deleted) {
    List<ColumnStatistics> statistics =
        List.of(ColumnStatistics.ofConstant(1, new Value.LongValue(7), 10));
    return IntStream.rangeClosed(1, fileCount)
        .mapToObj(
            id ->
                new DataFile(
                    id,
                    "file-" + id,
                    10,
                    100,
                    0,
                    List.of(),
                    statistics,
                    List.of(),
                    null,
                    null,
                    /* sortFieldIds= */ null))
        .map(file -> new FileVersion(file, 10 * file.id(), 1, deleted, true))
        .toList();
  }

  private List<FileVersion> resolveFiles(
      FileDirectory directory, List<FileVersion> files, long... addedPositions) {
    FileList list =
        new FileList(
            files.stream().mapToLong(version -> version.file().id()).toArray(),
            files.stream()
                .mapToLong(version -> FileList.computeVersionTag(version.deleted()))
                .toArray(),
            Map.of(),
            Map.of(),
            addedPositions);
    return directory.resolve(
        list,
        COORDINATOR,
        indexes -> {
          assertThat(indexes.length).isBetween(1, FileDirectory.FILES_PER_FETCH);
          fetchedCount.addAndGet(indexes.length);
          return Arrays.stream(indexes).mapToObj(files::get).map(FileDescriptor::of).toList();
        },
        indexes -> FileList.encodeInlinePositions(files, indexes));
  }

  @Test
  void concurrentTasksShareLargeFetches() {
    FileDirectory directory = new FileDirectory(1L << 30);
    List<FileVersion> files = createFiles(5 * FileDirectory.FILES_PER_FETCH, DeletionVector.EMPTY);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.generate(
              () -> CompletableFuture.supplyAsync(() -> resolveFiles(directory, files), threads))
          .limit(8)
          .toList()
          .forEach(task -> assertThat(task.join()).isEqualTo(files));
    }
    // A task that starts when only the last fetch is missing takes no lock.
    assertThat(fetchedCount.get()).isLessThanOrEqualTo(12 * FileDirectory.FILES_PER_FETCH);
  }

  @Test
  void fetchesNoDescriptorAfterChangeOfManyKnownFiles() {
    FileDirectory directory = new FileDirectory(1L << 30);
    List<FileVersion> oldest = createFiles(3000, DeletionVector.of(RoaringBitmap.bitmapOf(4)));
    List<FileVersion> known = createFiles(3000, DeletionVector.of(RoaringBitmap.bitmapOf(4, 5)));
    List<FileVersion> changed =
        createFiles(3010, DeletionVector.of(RoaringBitmap.bitmapOf(1, 4, 5, 9)));
    assertThat(resolveFiles(directory, known)).isEqualTo(known);

    assertThat(resolveFiles(directory, changed)).isEqualTo(changed);
    assertThat(fetchedCount).hasValue(3010);
    assertThat(resolveFiles(directory, oldest)).isEqualTo(oldest);
  }

  @Test
  void resolvesMoreFilesThanItCaches() {
    List<FileVersion> files = createFiles(3000, DeletionVector.EMPTY);
    assertThat(resolveFiles(new FileDirectory(10_000), files)).isEqualTo(files);
  }

  @Test
  void derivesVersionOnlyFromSufficientPositions() {
    FileDirectory directory = new FileDirectory(1L << 30);
    List<FileVersion> first = createFiles(1, DeletionVector.of(RoaringBitmap.bitmapOf(4)));
    List<FileVersion> second = createFiles(1, DeletionVector.of(RoaringBitmap.bitmapOf(2, 4)));
    List<FileVersion> third = createFiles(1, DeletionVector.of(RoaringBitmap.bitmapOf(2, 4, 7)));
    List<FileVersion> fifth =
        createFiles(1, DeletionVector.of(RoaringBitmap.bitmapOf(1, 2, 4, 7, 8)));

    assertThat(resolveFiles(directory, first)).isEqualTo(first);
    assertThat(resolveFiles(directory, third, 7, 7, 4, 2)).isEqualTo(third);
    assertThat(resolveFiles(directory, second, 2)).isEqualTo(second);
    assertThat(fetchedCount).hasValue(1);
    assertThat(resolveFiles(directory, fifth, 8, 7)).isEqualTo(fifth);
    assertThat(fetchedCount).hasValue(2);
  }

  @Test
  void derivesNoVersionFromOneWithOtherStoredVectors() {
    FileDirectory directory = new FileDirectory(1L << 30);
    DeletionVector replaced = DeletionVector.of(new DeletionVectorReference("replaced", 4, 30, 2));
    DeletionVector folded = DeletionVector.of(new DeletionVectorReference("folded", 4, 30, 3));
    List<FileVersion> known =
        createFiles(1, replaced.union(DeletionVector.of(RoaringBitmap.bitmapOf(4))));
    List<FileVersion> changed =
        createFiles(1, folded.union(DeletionVector.of(RoaringBitmap.bitmapOf(7))));

    assertThat(resolveFiles(directory, known)).isEqualTo(known);
    assertThat(resolveFiles(directory, changed, 7)).isEqualTo(changed);
  }

  @Test
  void distinguishesTheVersionsOfAFile() {
    FileDirectory directory = new FileDirectory(1L << 30);
    List<FileVersion> older = createFiles(3, DeletionVector.EMPTY);
    List<FileVersion> newer = createFiles(3, DeletionVector.of(RoaringBitmap.bitmapOf(4)));
    for (List<FileVersion> files : List.of(newer, older, newer, older)) {
      assertThat(resolveFiles(directory, files)).isEqualTo(files);
    }
    assertThat(fetchedCount).hasValue(6);
  }
}
