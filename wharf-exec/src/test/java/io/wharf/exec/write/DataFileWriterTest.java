package io.wharf.exec.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.scan.ParquetImportSource;
import io.wharf.exec.scan.TestWarehouse;
import io.wharf.schema.Field;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.index.KeyIndexWriter;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

final class DataFileWriterTest {
  private static final List<Field> FIELDS =
      TestWarehouse.createFields(Type.BIGINT, Type.BIGINT, Type.TEXT);
  private static final List<Type> TYPES = FIELDS.stream().map(Field::type).toList();

  private static TestWarehouse createWarehouse(int targetFileRows, long memoryBytes) {
    return new TestWarehouse(
        TestWarehouse.createTable(FIELDS, List.of(1), List.of(2), List.of(3), targetFileRows),
        memoryBytes);
  }

  /** Creates rows with distinct sort keys in no order. Partition 0 is the NULL partition. */
  private static List<List<Value>> createRows(int start, int end, IntFunction<Integer> partitions) {
    return IntStream.range(start, end)
        .mapToObj(
            row ->
                List.of(
                    partitions.apply(row) == 0 ? Value.NULL : Value.of(partitions.apply(row)),
                    Value.of(Hashing.mix(row)),
                    Value.of("text " + row)))
        .toList();
  }

  /**
   * Writes each input on its own thread, and checks that the files hold exactly those rows, sorted.
   */
  private static List<DataFile> writeAndVerify(
      TestWarehouse warehouse, List<List<List<Value>>> inputs) {
    List<DataFile> files;
    try (DataFileWriter writer = warehouse.openWriter(false);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Function<List<List<Value>>, Runnable> createJob =
          rows ->
              () -> {
                BatchSink sink = writer.createSink();
                TestWarehouse.feedRows(TYPES, rows, sink);
                sink.finish();
              };
      inputs.stream()
          .map(rows -> CompletableFuture.runAsync(createJob.apply(rows), threads))
          .toList()
          .forEach(CompletableFuture::join);
      files = writer.finish().join();
    }
    Set<List<Value>> missingRows =
        inputs.stream().flatMap(List::stream).collect(Collectors.toCollection(HashSet::new));
    for (DataFile file : files) {
      List<List<Value>> rows =
          warehouse.readFile(TestWarehouse.commitFile(file, 0, new RoaringBitmap()), FIELDS);
      assertThat(rows.stream().map(row -> row.subList(0, 1)).distinct())
          .containsExactly(file.partitionValues());
      assertThat(rows.stream().mapToLong(row -> ((Value.LongValue) row.get(1)).value()).toArray())
          .isSorted();
      assertThat(rows.stream().allMatch(missingRows::remove))
          .as("every row is expected and written once")
          .isTrue();
      assertThat(requireNonNull(ObjectNames.parse(file.objectName())).startSequence())
          .isEqualTo(TestWarehouse.START_SEQUENCE);
    }
    assertThat(missingRows).isEmpty();
    assertThat(warehouse.getMemoryPool().getReservedBytes()).isZero();
    return files;
  }

  @Test
  void writesOneFilePerPartitionFromSeveralThreads() {
    List<DataFile> files =
        writeAndVerify(
            createWarehouse(1_000_000, 1L << 32),
            List.of(
                createRows(0, 20_000, row -> row % 7),
                createRows(20_000, 40_000, row -> row / 5000 % 7),
                createRows(40_000, 40_001, _ -> 9)));

    assertThat(files)
        .hasSize(8)
        .allMatch(
            file ->
                file.indexedFieldIds().isEmpty()
                    == (file.rowCount() < KeyIndexWriter.MIN_ROW_COUNT));
  }

  @Test
  void rollsFilesAtTargetRowCount() {
    List<DataFile> files =
        writeAndVerify(
            createWarehouse(3000, 1L << 32),
            List.of(createRows(0, 5000, _ -> 1), createRows(5000, 10_000, _ -> 1)));

    assertThat(files)
        .extracting(DataFile::rowCount)
        .containsExactlyInAnyOrder(3000, 3000, 3000, 1000);
  }

  @Test
  void streamsClusteredInputWithoutSplittingPartitions() throws IOException {
    TestWarehouse warehouse = createWarehouse(1_000_000, 8 << 20);
    try (DataFileWriter writer = warehouse.openWriter(false)) {
      BatchSink sink = writer.createSink();
      TestWarehouse.feedRows(TYPES, createRows(0, 420_000, row -> row / 70_000), sink);
      sink.finish();

      assertThat(warehouse.store.list(ObjectNames.DATA_PREFIX)).isNotEmpty();
      assertThat(writer.finish().join()).hasSize(6);
    }
  }

  @Test
  void keepsEveryRowOfScatteredInputUnderMemoryPressure() {
    List<DataFile> files =
        writeAndVerify(
            createWarehouse(1_000_000, 1),
            List.of(
                createRows(0, 120_000, row -> row % 5),
                createRows(120_000, 240_000, row -> row % 5)));

    assertThat(files).hasSizeBetween(6, 30);
  }

  /** Without spilling, the 200 partitions get more than 400 files. */
  @Test
  void spillsSmallPartitionsThatStillReceiveRows(@TempDir Path directory) {
    List<DataFile> files =
        writeAndVerify(
            createSpillingWarehouse(directory),
            List.of(
                createRows(0, 300_000, row -> row % 200),
                createRows(300_000, 600_000, row -> row % 200)));

    assertThat(files).hasSize(200);
  }

  @Test
  void writesCompleteSmallPartitionsInsteadOfSpillingThem() {
    List<DataFile> files =
        writeAndVerify(
            createWarehouse(1_000_000, 8 << 20),
            List.of(createRows(0, 600_000, row -> row / 20_000 * 10 + row % 10)));

    assertThat(files).hasSize(300);
  }

  @Test
  void writesSmallerFilesIfSpillingFails(@TempDir Path directory) {
    List<DataFile> files =
        writeAndVerify(
            createSpillingWarehouse(directory.resolve("missing")),
            List.of(createRows(0, 600_000, row -> row % 200)));

    assertThat(files).hasSizeGreaterThan(400);
  }

  private static TestWarehouse createSpillingWarehouse(Path directory) {
    return new TestWarehouse(createWarehouse(1_000_000, 1).table, 8 << 20) {
      @Override
      public Path getSpillDirectory() {
        return directory;
      }
    };
  }

  @ParameterizedTest
  @CsvSource({"300, 1000000, 2", "255, 1000000, 1", "300, 9000, 1"})
  void separatesUpdatedRowsFromDistantKeys(int highRowCount, long firstHighKey, int fileCount) {
    List<List<Value>> rows =
        LongStream.concat(
                LongStream.range(0, highRowCount).map(row -> firstHighKey + row),
                LongStream.range(0, 5000))
            .mapToObj(key -> List.of(Value.of(1), Value.of(key), Value.of("text"), Value.of(key)))
            .toList();

    assertThat(createWarehouse(1_000_000, 1L << 32).writeRows(rows))
        .extracting(DataFile::rowCount)
        .isEqualTo(fileCount == 1 ? List.of(rows.size()) : List.of(5000, highRowCount));
  }

  @Test
  void refusesNullInRequiredColumn() {
    List<Field> fields =
        List.of(new Field(1, "id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of()));
    TestWarehouse warehouse =
        new TestWarehouse(
            TestWarehouse.createTable(fields, List.of(), List.of(), List.of(), 10), 1 << 20);

    assertThatThrownBy(
            () -> warehouse.writeRows(List.of(List.of(Value.of(1)), List.of(Value.NULL))))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.NOT_NULL_VIOLATION)
        .hasMessageContaining("\"id\"");
  }

  /** Row 0 is no inversion. The others are within a batch, and at the start of one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 777, Batch.MAX_ROWS, 2 * Batch.MAX_ROWS})
  void sortsRowsWithOneInversion(int invertedRow) {
    List<List<Value>> rows =
        IntStream.range(0, 3 * Batch.MAX_ROWS)
            .mapToObj(
                row ->
                    List.<Value>of(
                        Value.of(1),
                        Value.of(row < invertedRow ? row + 1_000_000 : row),
                        Value.of("text")))
            .toList();

    assertThat(writeAndVerify(createWarehouse(1_000_000, 1L << 32), List.of(rows))).hasSize(1);
  }

  @Test
  void importsRemoteFileWithFewRequestsForEachColumn() {
    TestWarehouse warehouse = createWarehouse(1_000_000, 1L << 32);
    DataFile file = warehouse.writeRows(createRows(0, 200_000, _ -> 1)).getFirst();
    RangeReader stored = RangeReader.of(warehouse.store, file.objectName(), file.byteSize());
    AtomicInteger requestCount = new AtomicInteger();
    RangeReader remote =
        new RangeReader() {
          @Override
          public String getName() {
            return stored.getName();
          }

          @Override
          public long getSize() {
            return stored.getSize();
          }

          @Override
          public boolean needsNetwork(long startOffset, long endOffset) {
            return true;
          }

          @Override
          public void read(long offset, int length, byte[] target) throws IOException {
            requestCount.incrementAndGet();
            stored.read(offset, length, target);
          }
        };

    List<List<Value>> rows =
        TestWarehouse.readRows(
            new ParquetImportSource(List.of(remote), _ -> "", FIELDS, false, warehouse));

    assertThat(rows)
        .isEqualTo(
            warehouse.readFile(TestWarehouse.commitFile(file, 0, new RoaringBitmap()), FIELDS));
    // Two reads of the footer, and each chunk's offset index, dictionary and pages.
    assertThat(requestCount.get())
        .isLessThanOrEqualTo(
            2 + 3 * FIELDS.size() * ParquetFooter.read(stored).getRowGroups().size());
  }
}
