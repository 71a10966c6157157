package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.table.model.Change;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Deletes scattered rows in a process with a small heap. Data files and vectors are only named. */
class BoundedHistoryTest {
  private static final int ROWS_PER_FILE = 5_000_000;
  private static final int FILES_PER_DELETE = 300;

  @Test
  void servesAndRestartsInSmallHeap(@TempDir Path directory) throws Exception {
    String expected = "live rows: " + (1000L * ROWS_PER_FILE - 1000L * FILES_PER_DELETE);

    assertThat(runProcess(directory, 1000)).contains(expected);
    assertThat(runProcess(directory, 0)).contains(expected);
  }

  /** The arguments are a store directory, a file count and a delete count. */
  public static void main(String[] arguments) throws IOException {
    int fileCount = Integer.parseInt(arguments[1]);
    int deleteCount = Integer.parseInt(arguments[2]);
    SplittableRandom random = new SplittableRandom(1);
    TestNode node =
        new TestNode(new DirectoryObjectStore(Path.of(arguments[0])), random, new AtomicLong(1));
    if (deleteCount > 0) {
      createTable(node, fileCount);
    }
    AtomicLong readCount = node.store.countReads();
    Checkpointer checkpointer = new Checkpointer(node.log);
    int[] deletedCounts = new int[fileCount];
    for (int count = 1; count <= deleteCount; count++) {
      Map<Long, DeletionVector> positionDeletes = new HashMap<>();
      while (positionDeletes.size() < FILES_PER_DELETE) {
        int index = random.nextInt(fileCount);
        positionDeletes.computeIfAbsent(
            index + 1L,
            _ ->
                DeletionVector.of(
                    RoaringBitmap.bitmapOf(
                        (int) (deletedCounts[index]++ * 999_983L % ROWS_PER_FILE))));
      }
      node.clockMillis.addAndGet(720);
      node.commitOrThrow(
          node.prepareChanges(new Change.WriteRows(TABLE_ID, 1, List.of(), positionDeletes)));
      if (count % 250 == 0) {
        compactDeletionVectors(node);
        checkpointer.writeIfDue();
        node.summaries.writeIfDue();
      }
      if (count % 5000 == 0) {
        readCount.set(0);
        node.collector.collectExpired(Duration.ofHours(20));
        System.gc();
        System.out.printf(
            "deletes %d, fence %d, collection reads %d, live heap %d MiB%n",
            count,
            node.log.getLatest().getWarehouseWatermark().snapshotSequence(),
            readCount.get(),
            ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
      }
    }
    System.out.println("live rows: " + node.getTable().getLiveRowCount());
  }

  private static String runProcess(Path directory, int deleteCount) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                BoundedHistoryTest.class.getName(),
                directory.toString(),
                "1000",
                Integer.toString(deleteCount))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static void createTable(TestNode node, int fileCount) {
    List<DataFile> files =
        LongStream.rangeClosed(1, fileCount)
            .mapToObj(
                id ->
                    new DataFile(
                        id,
                        ObjectNames.create(TABLE_ID, 0, ObjectNames.Kind.PARQUET),
                        ROWS_PER_FILE,
                        1,
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        /* sortFieldIds= */ null))
            .toList();
    node.commitOrThrow(
        node.prepareChanges(
            new Change.CreateTable(FakeEngine.defineTable(TABLE_ID, "t", 1)),
            new Change.WriteRows(TABLE_ID, 1, files, Map.of())));
  }

  private static void compactDeletionVectors(TestNode node) {
    String name =
        ObjectNames.create(TABLE_ID, node.log.getLatest().getSequence(), ObjectNames.Kind.PUFFIN);
    Change[] folds =
        node.getTable().listFilesToFold().stream()
            .map(
                file ->
                    new Change.Fold(
                        TABLE_ID,
                        file.file().id(),
                        file.deleted(),
                        new DeletionVectorReference(
                            name, file.file().id(), 1, file.deleted().cardinality())))
            .toArray(Change[]::new);
    if (folds.length > 0) {
      node.commitOrThrow(node.prepareChanges(folds));
    }
  }
}
