package io.wharf.exec.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.cache.StoreReader;
import io.wharf.exec.pipeline.SingleTaskContext;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.ScanService;
import io.wharf.exec.scan.TestWarehouse;
import io.wharf.memory.MemoryPool;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.table.PositionMap;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

final class FileRewriterTest {
  private static final List<Field> WRITTEN_FIELDS =
      TestWarehouse.createFields(Type.BIGINT, Type.TEXT, Type.TEXT);

  /** The table after its third column is dropped and a fourth is added. */
  private static final TableDefinition TABLE =
      TestWarehouse.createTable(
          List.of(
              WRITTEN_FIELDS.get(0),
              WRITTEN_FIELDS.get(1),
              new Field(4, "added", Type.DOUBLE, true, null, Value.NULL, List.of(), List.of())),
          List.of(),
          List.of(1),
          List.of(1),
          5000);

  private static final List<Field> READ_FIELDS =
      Stream.concat(TABLE.fields().stream(), Stream.of(Field.ROW_ID, Field.LAST_UPDATED_SEQUENCE))
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestWarehouse warehouse =
      new TestWarehouse(
          TestWarehouse.createTable(WRITTEN_FIELDS, List.of(), List.of(), List.of(), 1_000_000),
          1L << 30);
  private final FileRewriter rewriter =
      new FileRewriter(
          new ScanService(StoreReader.ofLocalStore(warehouse.store), 1 << 26),
          TABLE,
          null,
          warehouse.getWriteContext());

  /** Writes a file in which the rows at odd positions store the row id {@code -position}. */
  private FileVersion writeInput(int rowCount, int deletedCount, long firstRowId) {
    List<List<Value>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                row ->
                    List.of(
                        Value.of(random.nextLong(3000)),
                        Value.of("text " + random.nextInt()),
                        Value.of("dropped"),
                        row % 2 == 0 ? Value.NULL : Value.of(-row)))
            .toList();
    return TestWarehouse.commitFile(
        warehouse.writeRows(rows).getFirst(),
        firstRowId,
        RoaringBitmap.bitmapOfUnordered(random.ints(deletedCount, 0, rowCount).toArray()));
  }

  @Test
  void inheritsLineageForRowsThatStoreNone() {
    for (int rowCount : new int[] {2, 300}) {
      assertThat(
              warehouse.readFile(
                  writeInput(rowCount, 0, 100), List.of(Field.ROW_ID, Field.LAST_UPDATED_SEQUENCE)))
          .isEqualTo(
              IntStream.range(0, rowCount)
                  .mapToObj(
                      row ->
                          List.of(
                              Value.of(row % 2 == 0 ? 100 + row : -row),
                              Value.of(TestWarehouse.START_SEQUENCE + 1)))
                  .toList());
    }
  }

  @Test
  void mapsEveryLiveRowToAnIdenticalRow() throws IOException {
    List<FileVersion> inputs =
        List.of(
            writeInput(1, 0, 0),
            writeInput(9000, 900, 10),
            writeInput(1, 1, 10_000),
            writeInput(100, 10, 20_000),
            writeInput(3000, 0, 30_000));
    for (boolean sorting : new boolean[] {false, true}) {
      RewriteResult result = rewriter.rewrite(inputs, sorting).join();

      Map<Long, List<List<Value>>> outputRows = new LinkedHashMap<>();
      for (DataFile output : result.outputs()) {
        outputRows.put(
            output.id(),
            warehouse.readFile(
                new FileVersion(output, 1_000_000, 99, DeletionVector.EMPTY, true), READ_FIELDS));
        assertThat(output.statistics()).extracting(ColumnStatistics::fieldId).doesNotContain(3);
      }
      PositionMap map =
          PositionMap.deserialize(
              "map", requireNonNull(warehouse.store.get(result.positionMapName())));
      List<List<Value>> inputRows = new ArrayList<>();
      for (FileVersion input : inputs) {
        Iterator<List<Value>> rows = warehouse.readFile(input, READ_FIELDS).iterator();
        for (int position :
            RoaringBitmap.flip(input.deleted().inlinePositions(), 0L, input.file().rowCount())) {
          inputRows.add(rows.next());
          Map<Long, RoaringBitmap> translated = new HashMap<>();
          map.translate(input.file().id(), RoaringBitmap.bitmapOf(position), translated);
          Map.Entry<Long, RoaringBitmap> location = translated.entrySet().iterator().next();
          assertThat(
                  requireNonNull(outputRows.get(location.getKey()))
                      .get(location.getValue().first()))
              .isEqualTo(inputRows.getLast());
        }
      }
      if (sorting) {
        inputRows.sort(Comparator.comparingLong(row -> ((Value.LongValue) row.getFirst()).value()));
      }
      assertThat(result.outputs()).hasSize(3);
      assertThat(outputRows.values().stream().flatMap(List::stream).toList()).isEqualTo(inputRows);
    }
  }

  @Test
  void rewritesAFileThatIsLargerThanItsMemory(@TempDir Path spillDirectory) {
    List<List<Value>> rows = new ArrayList<>();
    for (int row = 0; row < 300; row++) {
      byte[] bytes = new byte[100_000];
      random.nextBytes(bytes);
      rows.add(List.of(Value.of(row), Value.of(HexFormat.of().formatHex(bytes)), Value.NULL));
    }
    FileVersion input =
        TestWarehouse.commitFile(
            warehouse.writeRows(rows).getFirst(), 0, RoaringBitmap.bitmapOf(0));
    MemoryPool pool = new MemoryPool("rewrite", 8 << 20);
    TaskContext task =
        new SingleTaskContext(pool) {
          @Override
          public Path getSpillDirectory() {
            return spillDirectory;
          }
        };
    assertThat(input.file().byteSize()).isGreaterThan(3 * pool.getLimitBytes());

    RewriteResult result =
        new FileRewriter(
                new ScanService(StoreReader.ofLocalStore(warehouse.store), 1 << 26),
                TABLE,
                null,
                new WriteContext(warehouse.store, 1, Runnable::run, task))
            .rewrite(List.of(input), false)
            .join();

    assertThat(result.outputs()).hasSize(1);
    assertThat(
            warehouse.readFile(
                TestWarehouse.commitFile(result.outputs().getFirst(), 0, new RoaringBitmap()),
                WRITTEN_FIELDS))
        .isEqualTo(rows.subList(1, rows.size()));
    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void writesNoFileIfEveryRowIsDeleted() {
    assertThat(rewriter.rewrite(List.of(writeInput(1, 1, 0)), true).join().outputs()).isEmpty();
  }

  @Test
  void foldsStoredAndInlinePositions() throws IOException {
    FileVersion file = writeInput(1000, 100, 0);
    DeletionVectorReference stored =
        requireNonNull(rewriter.compactDeletionVectors(List.of(file)).get(file.file().id()));
    int position = (int) file.deleted().inlinePositions().nextAbsentValue(0);
    DeletionVector deleted =
        new DeletionVector(
            stored.cardinality() + 1, List.of(stored), RoaringBitmap.bitmapOf(position));

    Map<Long, DeletionVectorReference> folded =
        rewriter.compactDeletionVectors(List.of(new FileVersion(file.file(), 0, 1, deleted, true)));

    assertThat(
            PuffinFiles.read(warehouse.store, requireNonNull(folded.get(file.file().id())))
                .toArray())
        .isEqualTo(
            RoaringBitmap.or(file.deleted().inlinePositions(), RoaringBitmap.bitmapOf(position))
                .toArray());
  }
}
