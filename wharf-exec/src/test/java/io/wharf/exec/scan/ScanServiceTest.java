package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.StoreReader;
import io.wharf.schema.Field;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class ScanServiceTest {
  private static final List<Field> FIELDS =
      TestWarehouse.createFields(Type.BIGINT, Type.BIGINT, Type.TEXT);
  private static final Field ID = FIELDS.get(0);
  private static final Field CUSTOMER = FIELDS.get(1);
  private static final Field TEXT = FIELDS.get(2);
  private static final int CUSTOMER_COUNT = 10_007;

  private final TestWarehouse warehouse =
      new TestWarehouse(
          TestWarehouse.createTable(
              FIELDS, List.of(), List.of(), List.of(CUSTOMER.id()), 5_000_000),
          1L << 32);
  private final ScanService service =
      new ScanService(StoreReader.ofLocalStore(warehouse.store), 1L << 30);

  private FileVersion writeFile(int rowCount, IntFunction<String> texts, int... deletedPositions) {
    List<List<Value>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                row ->
                    List.of(
                        Value.of(row),
                        Value.of(row * 7919L % CUSTOMER_COUNT),
                        Value.of(texts.apply(row))))
            .toList();
    return TestWarehouse.commitFile(
        warehouse.writeRows(rows).getFirst(), 1000, RoaringBitmap.bitmapOf(deletedPositions));
  }

  private static Expression createEquality(Field field, long value) {
    return new Comparison(
        ComparisonOperator.EQUAL,
        TestWarehouse.toVariable(field),
        new Constant(Type.BIGINT, Value.of(value)));
  }

  private TableScan openScan(FileVersion file, Expression filter, Field... outputs) {
    List<Field> columns = Stream.concat(FIELDS.stream(), Stream.of(outputs)).distinct().toList();
    return service.openScan(
        TestWarehouse.createScan(columns, filter, List.of(), List.of(outputs)),
        List.of(file),
        Map.of(),
        Map.of(),
        warehouse);
  }

  private ScanStatistics runScan(FileVersion file, Expression filter, Field... outputs) {
    TableScan scan = openScan(file, filter, outputs);
    assertThat(TestWarehouse.readRows(scan)).hasSize((int) scan.getStatistics().outputRowCount());
    return scan.getStatistics();
  }

  @Test
  void reportsExactPositionsAtEveryBoundary() {
    int rowGroupRows = 1 << 20;
    FileVersion file = writeFile(rowGroupRows + 10, _ -> "", 2046, rowGroupRows + 1);
    for (int pass = 0; pass < 2; pass++) {
      for (int boundary :
          new int[] {
            1, 64, 2048, 8192, 65536, CachedFile.MAX_SEGMENT_ROWS, rowGroupRows, rowGroupRows + 9
          }) {
        for (int id = boundary - 1; id <= boundary; id++) {
          assertThat(
                  TestWarehouse.readRows(
                      openScan(file, createEquality(ID, id), Field.POSITION, Field.ROW_ID)))
              .containsExactly(List.of(Value.of(id), Value.of(1000 + id)));
        }
      }
      assertThat(runScan(file, createEquality(ID, 2046)).outputRowCount()).isZero();
      assertThat(runScan(file, createEquality(ID, rowGroupRows + 1)).outputRowCount()).isZero();
      service.warm(List.of(file), FIELDS, Runnable::run, () -> 1).join();
    }
  }

  @Test
  void adjacentRowRangesReadEachRowOnce() {
    FileVersion file = writeFile(300_000, _ -> "", 5, 200_000);
    for (Expression filter : List.of(Expression.TRUE, createEquality(CUSTOMER, 3))) {
      for (int boundary : new int[] {1, CachedFile.MAX_SEGMENT_ROWS, 150_000, 299_999}) {
        List<List<Value>> rows = new ArrayList<>();
        for (RowRange range :
            List.of(new RowRange(0, boundary), new RowRange(boundary, Integer.MAX_VALUE))) {
          rows.addAll(
              TestWarehouse.readRows(
                  service.openScan(
                      TestWarehouse.createScan(FIELDS, filter, List.of(), List.of(ID)),
                      List.of(file),
                      Map.of(file.file().id(), range),
                      Map.of(),
                      warehouse)));
        }
        assertThat(rows).isEqualTo(TestWarehouse.readRows(openScan(file, filter, ID)));
      }
    }
  }

  @Test
  void ordersNanAboveEqualBounds() {
    List<Field> fields = TestWarehouse.createFields(Type.DOUBLE);
    TestWarehouse doubles =
        new TestWarehouse(
            TestWarehouse.createTable(fields, List.of(), List.of(), List.of(), 1000), 1L << 30);
    Value five = new Value.DoubleValue(5);
    Value nan = new Value.DoubleValue(Double.NaN);
    Variable x = doubles.variables.getFirst();
    Map<Expression, Set<Value>> expectedValues =
        Map.of(
            new Comparison(ComparisonOperator.EQUAL, x, new Constant(Type.DOUBLE, five)),
                Set.of(five),
            new Comparison(ComparisonOperator.NOT_EQUAL, x, new Constant(Type.DOUBLE, five)),
                Set.of(nan),
            new Comparison(
                    ComparisonOperator.GREATER,
                    x,
                    new Constant(Type.DOUBLE, new Value.DoubleValue(100))),
                Set.of(nan),
            new Expression.IsNull(x), Set.of(Value.NULL),
            new Expression.Not(
                    new Expression.InList(
                        x,
                        List.of(
                            new Constant(Type.DOUBLE, new Value.DoubleValue(7)),
                            new Constant(Type.DOUBLE, Value.NULL)))),
                Set.of());
    for (List<Value> values : List.of(List.of(five, Value.NULL, nan), List.of(five, nan))) {
      for (int copyCount : new int[] {1, 100}) {
        List<List<Value>> rows =
            Collections.nCopies(copyCount, values).stream()
                .flatMap(List::stream)
                .map(List::of)
                .toList();
        List<FileVersion> files =
            List.of(
                TestWarehouse.commitFile(
                    doubles.writeRows(rows).getFirst(), 0, new RoaringBitmap()));
        expectedValues.forEach(
            (filter, expected) ->
                assertThat(
                        TestWarehouse.readRows(
                            new ScanService(StoreReader.ofLocalStore(doubles.store), 1 << 20)
                                .openScan(
                                    TestWarehouse.createScan(fields, filter, List.of(), fields),
                                    files,
                                    Map.of(),
                                    Map.of(),
                                    doubles)))
                    .as("%s", filter)
                    .isEqualTo(
                        rows.stream().filter(row -> expected.contains(row.getFirst())).toList()));
      }
    }
  }

  @Test
  void raisesNoErrorForDeletedRows() {
    FileVersion file = writeFile(5000, row -> row == 7 ? "x" : Integer.toString(row % 10), 7);
    Expression filter =
        new Comparison(
            ComparisonOperator.EQUAL,
            new Expression.Cast(TestWarehouse.toVariable(TEXT), Type.BIGINT, true),
            new Constant(Type.BIGINT, Value.of(3)));

    assertThat(runScan(file, filter).outputRowCount()).isEqualTo(500);
    assertThatThrownBy(
            () -> runScan(TestWarehouse.commitFile(file.file(), 0, new RoaringBitmap()), filter))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.INVALID_TEXT_REPRESENTATION);
  }

  @Test
  void scansOnlyTheCandidatesOfTheKeyIndex() {
    ScanStatistics statistics =
        runScan(writeFile(5 * CUSTOMER_COUNT, _ -> ""), createEquality(CUSTOMER, 42), ID);

    assertThat(statistics.outputRowCount()).isEqualTo(5);
    assertThat(statistics.scannedRowCount()).isLessThan(20);
  }

  @Test
  void cachesSparselyReadColumnOnlyWhenItRecurs() {
    FileVersion file = writeFile(50_000, row -> "text " + Hashing.mix(row));
    Expression filter =
        new Comparison(
            ComparisonOperator.LESS,
            TestWarehouse.toVariable(CUSTOMER),
            new Constant(Type.BIGINT, Value.of(100)));

    assertThat(runScan(file, filter, TEXT).storeBytes()).isPositive();
    assertThat(service.getHotFields(1)).containsExactly(CUSTOMER);
    assertThat(runScan(file, filter, TEXT).storeBytes()).isPositive();
    assertThat(service.getHotFields(1)).containsExactlyInAnyOrder(CUSTOMER, TEXT);
    assertThat(runScan(file, filter, TEXT).storeBytes()).isZero();
  }

  @Test
  void cachesColumnAtOnceIfAllOfItsPagesAreDecoded() {
    FileVersion file = writeFile(50_000, row -> "text " + Hashing.mix(row));
    Expression filter =
        new Comparison(
            ComparisonOperator.LESS,
            TestWarehouse.toVariable(CUSTOMER),
            new Constant(Type.BIGINT, Value.of(1000)));

    assertThat(runScan(file, filter, TEXT).outputRowCount()).isBetween(512L, 12_000L);
    assertThat(runScan(file, filter, TEXT).storeBytes()).isZero();
  }

  @Test
  void readsNothingAfterWarming() {
    FileVersion file = writeFile(50_000, row -> "text " + Hashing.mix(row));

    service.warm(List.of(file), FIELDS, Runnable::run, () -> 1).join();

    assertThat(runScan(file, createEquality(CUSTOMER, 42), ID, TEXT).storeBytes()).isZero();
  }

  @Test
  void coalescesTinyFilesIntoOneBatch() {
    List<FileVersion> files = Stream.generate(() -> writeFile(1, _ -> "")).limit(100).toList();
    TableScan scan =
        service.openScan(
            TestWarehouse.createScan(FIELDS, Expression.TRUE, List.of(), FIELDS),
            files,
            Map.of(),
            Map.of(),
            warehouse);
    List<Integer> batchSizes = new ArrayList<>();

    scan.openReader().read(0, batch -> batchSizes.add(batch.rowCount()));

    assertThat(batchSizes).containsExactly(100);
  }

  @Test
  void failsForMissingObject() throws IOException {
    FileVersion file = writeFile(5000, _ -> "");
    warehouse.store.delete(ObjectNames.getIndexName(file.file().objectName()));
    assertThatThrownBy(() -> runScan(file, createEquality(CUSTOMER, 42), ID))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.UNDEFINED_FILE);

    warehouse.store.delete(file.file().objectName());
    assertThatThrownBy(() -> runScan(file, Expression.TRUE, ID))
        .hasMessageContaining(file.file().objectName());
  }

  @Test
  void importsColumnsByNameWithAssignmentCasts() {
    DataFile file = writeFile(3000, row -> "text " + row).file();
    List<RangeReader> inputs =
        List.of(RangeReader.of(warehouse.store, file.objectName(), file.byteSize()));
    Function<Field, List<List<Value>>> importColumn =
        field ->
            TestWarehouse.readRows(
                new ParquetImportSource(inputs, _ -> "", List.of(field), false, warehouse));

    assertThat(
            importColumn.apply(
                new Field(
                    9, "C1", Type.decimal(6, 2), true, null, Value.NULL, List.of(), List.of())))
        .hasSize(3000)
        .endsWith(List.of(Value.of(299_900)));
    assertThatThrownBy(
            () ->
                importColumn.apply(
                    new Field(
                        9, "c1", Type.decimal(3, 0), true, null, Value.NULL, List.of(), List.of())))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
        .hasMessageContainingAll("\"c1\"", file.objectName());
    assertThatThrownBy(
            () ->
                importColumn.apply(
                    new Field(9, "other", Type.TEXT, true, null, Value.NULL, List.of(), List.of())))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.BAD_COPY_FILE_FORMAT)
        .hasMessageContainingAll("\"other\"", file.objectName());
  }
}
