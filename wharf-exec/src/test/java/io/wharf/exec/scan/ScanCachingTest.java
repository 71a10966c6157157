package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.DiskCache;
import io.wharf.exec.cache.StoreReader;
import io.wharf.memory.ManagedCache;
import io.wharf.schema.Field;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.index.KeyIndex;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

final class ScanCachingTest {
  private static final List<Field> FIELDS =
      TestWarehouse.createFields(Type.BIGINT, Type.BIGINT, Type.TEXT, Type.TEXT);
  private static final int ROW_COUNT = 200_000;

  private final TestWarehouse warehouse =
      new TestWarehouse(
          TestWarehouse.createTable(FIELDS, List.of(), List.of(), List.of(), ROW_COUNT), 1L << 32);
  private final List<List<Value>> rows =
      IntStream.range(0, ROW_COUNT)
          .mapToObj(
              row ->
                  List.of(
                      Value.of(row),
                      Value.of(Hashing.mix(row)),
                      Value.of("k" + Hashing.mix(-row)),
                      Value.of("c" + Hashing.mix(row) % 500)))
          .toList();
  private final FileVersion file =
      TestWarehouse.commitFile(warehouse.writeRows(rows).getFirst(), 0, new RoaringBitmap());

  private TableScan openScan(ScanService service, Expression filter) {
    return service.openScan(
        TestWarehouse.createScan(FIELDS, filter, List.of(), FIELDS),
        List.of(file),
        Map.of(),
        Map.of(),
        warehouse);
  }

  /** Checks the row that a lookup by one of its values returns. */
  private ScanStatistics lookUpRow(ScanService service, int row, int columnIndex) {
    Variable column = warehouse.variables.get(columnIndex);
    TableScan scan =
        openScan(
            service,
            new Expression.Comparison(
                ComparisonOperator.EQUAL,
                column,
                new Expression.Constant(column.type(), rows.get(row).get(columnIndex))));
    assertThat(TestWarehouse.readRows(scan)).containsExactly(rows.get(row));
    return scan.getStatistics();
  }

  @Test
  void readsOnlyPagesAndThenNothingFromTheStore(@TempDir Path directory) throws IOException {
    Queue<Runnable> fillJobs = new ConcurrentLinkedQueue<>();
    ScanService service =
        new ScanService(
            new StoreReader(
                warehouse.store, true, new DiskCache(directory, "a", 1 << 30), fillJobs::add),
            1 << 30);

    assertThat(lookUpRow(service, 70_000, 0).storeBytes())
        .isBetween(1L, file.file().byteSize() / 8);
    fillJobs.forEach(Runnable::run);
    assertThat(lookUpRow(service, 190_000, 0).storeBytes()).isZero();
  }

  @Test
  void coldCopyEvictsNothingButReachesTheDisk(@TempDir Path directory) throws IOException {
    ScanService service =
        new ScanService(
            new StoreReader(warehouse.store, true, new DiskCache(directory, "a", 1 << 30), _ -> {}),
            9L * ROW_COUNT);
    service.warmFile(file, FIELDS.subList(1, 2), /* mayEvict= */ true);
    long cachedBytes = service.getCachedBytes();
    assertThat(service.getCache().isFull()).isTrue();

    service.warmFile(file, FIELDS, /* mayEvict= */ false);

    assertThat(service.getCachedBytes()).isEqualTo(cachedBytes);
    assertThat(lookUpRow(service, 190_000, 1).storeBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lookupInWarmedNewFileReadsNothingFromTheStore(boolean hasHotField, @TempDir Path directory)
      throws IOException {
    Queue<Runnable> fillJobs = new ConcurrentLinkedQueue<>();
    ScanService service =
        new ScanService(
            new StoreReader(
                warehouse.store, true, new DiskCache(directory, "a", 1 << 30), fillJobs::add),
            1 << 30);

    service
        .warm(
            List.of(FileVersion.ofNewFile(file.file())),
            FIELDS.subList(0, hasHotField ? 1 : 0),
            Runnable::run,
            () -> 1)
        .join();

    assertThat(fillJobs).as("copies that nobody has waited for").hasSize(hasHotField ? 0 : 1);
    fillJobs.forEach(Runnable::run);
    assertThat(lookUpRow(service, 190_000, 0).storeBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsKeyIndexInMemoryOnlyWithinItsShare(boolean fitsShare, @TempDir Path directory)
      throws IOException {
    TestWarehouse indexed =
        new TestWarehouse(
            TestWarehouse.createTable(FIELDS, List.of(), List.of(), List.of(2), ROW_COUNT),
            1L << 32);
    DataFile indexedFile = indexed.writeRows(rows).getFirst();
    long indexBytes = KeyIndex.computeByteSize(indexedFile);
    DataCache cache =
        new DataCache(
            new StoreReader(indexed.store, true, new DiskCache(directory, "a", 1 << 30), _ -> {}),
            (fitsShare ? 9 : 7) * indexBytes);
    RangeReader _ = cache.loadIndex(indexedFile, new LongAdder());

    LongAdder storeBytes = new LongAdder();
    for (int row = 0; row < ROW_COUNT; row += 999) {
      RoaringBitmap positions = new RoaringBitmap();
      cache.getIndex(indexedFile, 2, 1, storeBytes).addCandidates(Hashing.mix(row), positions);
      assertThat(positions.contains(row)).isTrue();
    }

    assertThat(storeBytes.sum()).isZero();
    assertThat(cache.getRetainedBytes() >= indexBytes).isEqualTo(fitsShare);
  }

  @Test
  void fetchesTheColumnsOfASegmentConcurrentlyAndOnce() {
    CountDownLatch pageReads = new CountDownLatch(3);
    ObjectStore store =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            if (length > ParquetFooter.SMALL_FILE_BYTES) {
              pageReads.countDown();
              try {
                assertThat(pageReads.await(1, TimeUnit.MINUTES))
                    .as("three concurrent reads")
                    .isTrue();
              } catch (InterruptedException e) {
                throw new IOException(e);
              }
            }
            super.readRange(name, offset, length, target);
          }
        };
    TableScan scan =
        openScan(
            new ScanService(new StoreReader(store, true, null, Runnable::run), 1 << 30),
            Expression.TRUE);

    assertThat(TestWarehouse.readRows(scan)).isEqualTo(rows);
    assertThat(scan.getStatistics().storeBytes())
        .isLessThan(file.file().byteSize() + ParquetFooter.SMALL_FILE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void warmsFilesAfterTheTimeoutOnlyForHotFields(boolean hasHotFields) {
    List<FileVersion> files =
        rows.stream()
            .limit(100)
            .map(row -> FileVersion.ofNewFile(warehouse.writeRows(List.of(row)).getFirst()))
            .toList();
    Set<String> readNames = new HashSet<>();
    ObjectStore store =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            readNames.add(name);
            super.readRange(name, offset, length, target);
          }
        };
    List<Runnable> jobs = new ArrayList<>();

    CompletableFuture<Void> warming =
        new ScanService(StoreReader.ofLocalStore(store), 1 << 30)
            .warm(
                files,
                hasHotFields ? FIELDS : List.of(),
                jobs::add,
                () -> readNames.size() < 10 ? 6 : 0);

    assertThat(jobs).hasSize(32);
    jobs.subList(6, 32).forEach(Runnable::run);
    assertThat(readNames).isEmpty();
    jobs.subList(1, 6).forEach(Runnable::run);
    assertThat(readNames).hasSize(10);
    jobs.getFirst().run();
    assertThat(warming).isCompleted();
    assertThat(readNames).hasSize(hasHotFields ? files.size() : 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsDeletionVectorsOfOneObjectInOneRequest(boolean warmsFirst) throws IOException {
    int fileCount = 50;
    List<DataFile> dataFiles =
        IntStream.range(0, fileCount)
            .mapToObj(index -> rows.subList(fileCount * index, fileCount * (index + 1)))
            .map(fileRows -> warehouse.writeRows(fileRows).getFirst())
            .toList();
    List<DeletionVectorReference> vectors =
        PuffinFiles.write(
            warehouse.store,
            "vectors",
            IntStream.range(0, fileCount)
                .mapToObj(index -> new PuffinFiles.Entry("file", RoaringBitmap.bitmapOf(index)))
                .toList());
    // The other files of the object belong to another worker.
    List<Integer> indexes = IntStream.range(0, fileCount).filter(i -> i % 3 == 1).boxed().toList();
    List<FileVersion> files =
        indexes.stream()
            .map(
                i ->
                    new FileVersion(
                        dataFiles.get(i), 0, 1, DeletionVector.of(vectors.get(i)), false))
            .toList();
    AtomicInteger requestCount = new AtomicInteger();
    ObjectStore store =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            requestCount.addAndGet(name.equals("vectors") ? 1 : 0);
            super.readRange(name, offset, length, target);
          }
        };
    ScanService service = new ScanService(new StoreReader(store, true, null, _ -> {}), 1 << 30);

    if (warmsFirst) {
      service.warm(files, FIELDS, Runnable::run, () -> 1).join();
    }
    TableScan scan =
        service.openScan(
            TestWarehouse.createScan(FIELDS, Expression.TRUE, List.of(), FIELDS)
                .withVersion(new ScanVersion.Deleted()),
            files,
            Map.of(),
            Map.of(),
            warehouse);

    assertThat(TestWarehouse.readRows(scan))
        .containsExactlyInAnyOrderElementsOf(
            indexes.stream().map(index -> rows.get(fileCount * index + index)).toList());
    assertThat(requestCount).hasValue(1);
  }

  /** Each request is answered only once all have arrived. 20 files form a bundle, and 6 do not. */
  @ParameterizedTest
  @ValueSource(ints = {6, 20})
  void coldScanOverlapsRequestsForSmallFiles(int fileCount) {
    List<FileVersion> files =
        IntStream.range(0, fileCount)
            .mapToObj(
                index ->
                    TestWarehouse.commitFile(
                        warehouse
                            .writeRows(rows.subList(300 * index, 300 * index + 300))
                            .getFirst(),
                        300L * index,
                        new RoaringBitmap()))
            .toList();
    Phaser requests = new Phaser(fileCount);
    ObjectStore store =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            try {
              requests.awaitAdvanceInterruptibly(requests.arrive(), 1, TimeUnit.MINUTES);
            } catch (InterruptedException | TimeoutException e) {
              throw new IOException(e);
            }
            super.readRange(name, offset, length, target);
          }
        };
    TableScan scan =
        new ScanService(new StoreReader(store, true, null, Runnable::run), 1 << 30)
            .openScan(
                TestWarehouse.createScan(FIELDS, Expression.TRUE, List.of(), FIELDS),
                files,
                Map.of(),
                Map.of(),
                warehouse);

    assertThat(TestWarehouse.readRows(scan))
        .containsExactlyInAnyOrderElementsOf(rows.subList(0, 300 * fileCount));
    assertThat(requests.getPhase()).isEqualTo(1);
  }

  @Test
  void fullScanFetchesEachChunkInOneRequest(@TempDir Path directory) throws IOException {
    Queue<Long> endOffsets = new ConcurrentLinkedQueue<>();
    ObjectStore store =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            if (length > ParquetFooter.SMALL_FILE_BYTES) {
              endOffsets.add(offset + length);
            }
            super.readRange(name, offset, length, target);
          }
        };
    TableScan scan =
        openScan(
            new ScanService(
                new StoreReader(store, true, new DiskCache(directory, "a", 1 << 30), _ -> {}),
                1 << 30),
            Expression.TRUE);

    assertThat(TestWarehouse.readRows(scan)).isEqualTo(rows);
    assertThat(endOffsets).as("the three large chunks, each of two segments").hasSize(3);
    assertThat(scan.getStatistics().storeBytes())
        .isLessThan(file.file().byteSize() + ParquetFooter.SMALL_FILE_BYTES);
  }

  @Test
  void purgeDiscardsColumnsThatWaitForTheDisk(@TempDir Path directory) throws IOException {
    Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();
    StoreReader reader =
        new StoreReader(warehouse.store, false, new DiskCache(directory, "a", 1 << 30), jobs::add);
    assertThat(TestWarehouse.readRows(openScan(new ScanService(reader, 0), Expression.TRUE)))
        .isEqualTo(rows);
    assertThat(jobs).hasSize(1);

    reader.invalidate(new ManagedCache.Purge(1, _ -> false, _ -> false, _ -> false));
    jobs.forEach(Runnable::run);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void repeatedLookupsScanOnlyTheBlocksOfTheirKey() {
    ScanService service = new ScanService(StoreReader.ofLocalStore(warehouse.store), 1 << 30);
    for (int columnIndex : new int[] {1, 2}) {
      assertThat(lookUpRow(service, 5, columnIndex).scannedRowCount()).isEqualTo(ROW_COUNT);
      for (int row = 0; row < 4; row++) {
        lookUpRow(service, row, columnIndex);
      }
      for (int row = ROW_COUNT - 1; row >= 0; row -= 127) {
        assertThat(lookUpRow(service, row, columnIndex).scannedRowCount())
            .isLessThan(ROW_COUNT / 10);
      }
    }
  }

  @Test
  void loadsColumnsThatExceedMemoryWithoutDecodingThemAgain(@TempDir Path directory)
      throws IOException {
    ScanService service =
        new ScanService(
            new StoreReader(
                warehouse.store, false, new DiskCache(directory, "a", 1 << 30), Runnable::run),
            0);
    assertThat(TestWarehouse.readRows(openScan(service, Expression.TRUE))).isEqualTo(rows);

    TableScan scan = openScan(service, Expression.TRUE);
    assertThat(TestWarehouse.readRows(scan)).isEqualTo(rows);
    assertThat(scan.getStatistics().storeBytes())
        .as("bytes of footers")
        .isLessThan(ParquetFooter.SMALL_FILE_BYTES);
  }

  @Test
  void readsUncachedColumnsOnlyForTheRowsThatSurviveTheWholeScan() {
    ScanService service = new ScanService(StoreReader.ofLocalStore(warehouse.store), 1 << 30);
    SortKey key = new SortKey(warehouse.variables.get(1), false, false);
    FastPath.DEFERRED_TOP_ROWS.setThreshold(1);
    try {
      DeferredRows.Source source =
          (DeferredRows.Source)
              ScanThresholds.selectFirstRows(openScan(service, Expression.TRUE), key, 3);

      assertThat(TestWarehouse.readRows(source)).isEmpty();
      assertThat(TestWarehouse.readRows(source.deferredRows().openSurvivors()))
          .containsExactlyInAnyOrderElementsOf(
              rows.stream()
                  .sorted(Comparator.comparingLong(row -> ((Value.LongValue) row.get(1)).value()))
                  .limit(3)
                  .toList());
    } finally {
      FastPath.DEFERRED_TOP_ROWS.setThreshold(FastPath.DEFERRED_TOP_ROWS.getDefaultThreshold());
    }
  }

  @Test
  void thresholdsSkipSegmentsAndMaterializeOnlyTheFirstRows() {
    ScanService service = new ScanService(StoreReader.ofLocalStore(warehouse.store), 1 << 30);
    SortKey key = new SortKey(warehouse.variables.getFirst(), true, false);
    TableScan top = openScan(service, Expression.TRUE);
    assertThat(TestWarehouse.readRows(ScanThresholds.selectFirstRows(top, key, 3)))
        .isEqualTo(rows.subList(ROW_COUNT - 3, ROW_COUNT));
    assertThat(top.getStatistics().storeBytes()).isLessThan(file.file().byteSize() / 4);

    TableScan maximum = openScan(service, Expression.TRUE);
    assertThat(TestWarehouse.readRows(ScanThresholds.selectExtrema(maximum, List.of(key), false)))
        .containsExactly(rows.getLast());
    assertThat(maximum.getStatistics().scannedRowCount()).isLessThan(ROW_COUNT / 2);
  }
}
