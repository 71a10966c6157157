package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.DiskCache;
import io.wharf.exec.cache.StoreReader;
import io.wharf.exec.pipeline.RandomRows;
import io.wharf.schema.Field;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Compares scans of random files with a row-at-a-time filter. */
final class ScanPropertyTest {
  private static final List<Field> FIELDS =
      TestWarehouse.createFields(
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.DOUBLE,
          Type.TEXT,
          Type.TEXT,
          Type.decimal(30, 2),
          Type.BOOLEAN,
          Type.BIGINT);
  private static final int BOOLEAN_INDEX = 7;

  /** The last field is added after the files are written. */
  private static final int STORED_FIELD_COUNT = FIELDS.size() - 1;

  private static final long[] LONG_SPANS = {
    0, 1, 20, 255, 256, 65535, 65536, 0xFFFFFFFFL, 1L << 32, -1
  };
  private static final double[] SPECIAL_DOUBLES = {
    0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 5
  };

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestWarehouse warehouse =
      new TestWarehouse(
          TestWarehouse.createTable(
              FIELDS.subList(0, STORED_FIELD_COUNT),
              List.of(),
              List.of(),
              List.of(2, 4, 6),
              5_000_000),
          1L << 32);
  private final List<FileVersion> files = new ArrayList<>();
  private boolean readsSystemColumns = true;

  /** The values of {@link #FIELDS}, then the file id and the position. */
  private final List<List<Value>> liveRows = new ArrayList<>();

  @Test
  void matchesNaiveFilterOnSmallFiles() throws IOException {
    for (int round = 0; round < 6; round++) {
      files.clear();
      liveRows.clear();
      for (int rowCount :
          new int[] {1, 1, 2, 63, 128, 129, 2048, 2049, 4096 + random.nextInt(6000)}) {
        addFile(rowCount);
      }
      checkRandomScans(60);
    }
  }

  /** The same services see files leave, so they also read bundles of which some files are gone. */
  @Test
  void matchesNaiveFilterOnBundledFiles() throws IOException {
    readsSystemColumns = false;
    for (int i = 0; i < 24; i++) {
      addFile(129 + random.nextInt(200));
    }
    List<ScanService> services = createServices();
    for (int round = 0; round < 5; round++) {
      checkRandomScans(round % 2 == 0 ? 30 : 3, services);
      DataFile removed = files.remove(random.nextInt(files.size())).file();
      liveRows.removeIf(row -> row.get(FIELDS.size()).equals(Value.of(removed.id())));
      warehouse.store.delete(removed.objectName());
      addFile(129);
    }
    TableScan scan =
        services
            .getFirst()
            .openScan(
                TestWarehouse.createScan(FIELDS, Expression.TRUE, List.of(), FIELDS),
                files,
                Map.of(),
                Map.of(),
                warehouse);
    assertThat(scan.getFiles()).hasSizeLessThan(files.size() / 2);
  }

  @Test
  void matchesNaiveFilterOnFilesOfSeveralSegments() throws IOException {
    addFile(CachedFile.MAX_SEGMENT_ROWS + 9000);
    checkRandomScans(16);
  }

  @Test
  void matchesNaiveFilterOnColumnsFromDisk(@TempDir Path directory) throws IOException {
    for (int i = 0; i < 4; i++) {
      addFile(9000 + random.nextInt(3000));
    }
    StoreReader reader =
        new StoreReader(
            warehouse.store, false, new DiskCache(directory, "a", 1 << 30), Runnable::run);
    checkRandomScans(30, List.of(new ScanService(reader, 0)));
  }

  private void addFile(int rowCount) throws IOException {
    List<IntFunction<Value>> generators =
        IntStream.range(0, STORED_FIELD_COUNT).mapToObj(this::createGenerator).toList();
    List<List<Value>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(row -> generators.stream().map(values -> values.apply(row)).toList())
            .toList();
    DataFile file = warehouse.writeRows(rows).getFirst();
    double deletedShare = new double[] {0, 0.001, 0.02, 0.5, 0.99}[random.nextInt(5)];
    int deletedRunStart = random.nextInt(4 * rowCount);
    RoaringBitmap inline = new RoaringBitmap();
    RoaringBitmap stored = new RoaringBitmap();
    for (int position = 0; position < rowCount; position++) {
      if (random.nextDouble() < deletedShare
          || (position >= deletedRunStart && position < deletedRunStart + rowCount / 3)) {
        (position / 1000 % 2 == 0 && random.nextBoolean() ? inline : stored).add(position);
      } else {
        List<Value> row = new ArrayList<>(rows.get(position));
        row.addAll(List.of(Value.NULL, Value.of(file.id()), Value.of(position)));
        liveRows.add(row);
      }
    }
    List<DeletionVectorReference> vectors =
        PuffinFiles.write(
            warehouse.store,
            file.objectName() + ".puffin",
            List.of(new PuffinFiles.Entry(file.objectName(), stored)));
    files.add(
        new FileVersion(
            file,
            0,
            1,
            new DeletionVector(inline.getCardinality() + stored.getCardinality(), vectors, inline),
            true));
  }

  private IntFunction<Value> createGenerator(int columnIndex) {
    double nullShare = new double[] {0, 0, 0, 0.01, 0.5, 1}[random.nextInt(6)];
    long span = LONG_SPANS[random.nextInt(LONG_SPANS.length)];
    long base =
        span == -1
            ? Long.MIN_VALUE
            : new long[] {0, -span / 2, Long.MIN_VALUE, Long.MAX_VALUE - span}[random.nextInt(4)];
    int distinctCount = new int[] {1, 5, 256, 300, 1_000_000}[random.nextInt(5)];
    boolean special = random.nextBoolean();
    IntFunction<Value> values =
        switch (columnIndex) {
          case 0 -> row -> Value.of(3L * row);
          case 1, 2 ->
              row ->
                  Value.of(
                      base
                          + (row % 50 == 0
                              ? 0
                              : row % 50 == 1
                                  ? span
                                  : Long.remainderUnsigned(
                                      random.nextLong(), span == -1 ? -1 : span + 1)));
          case 3 ->
              _ ->
                  new Value.DoubleValue(
                      special && random.nextInt(9) == 0
                          ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
                          : random.nextInt(distinctCount) - 2.5);
          case 4, 5 ->
              _ ->
                  Value.of(
                      (special ? "é".repeat(40) : "")
                          + Integer.toString(random.nextInt(distinctCount), 36).replace("0", ""));
          case 6 ->
              _ -> new Value.Int128Value(random.nextInt(3) - 1, random.nextInt(distinctCount) - 2);
          default -> _ -> Value.of(special || random.nextBoolean());
        };
    return row -> random.nextDouble() < nullShare ? Value.NULL : values.apply(row);
  }

  /** Returns a service whose cache is warm, and one whose cache is too small. */
  private List<ScanService> createServices() {
    ScanService warmService = new ScanService(StoreReader.ofLocalStore(warehouse.store), 1L << 30);
    warmService.warm(files, FIELDS, Runnable::run, () -> 1).join();
    return List.of(
        warmService, new ScanService(StoreReader.ofLocalStore(warehouse.store), 300_000));
  }

  private void checkRandomScans(int scanCount) {
    checkRandomScans(scanCount, createServices());
  }

  private void checkRandomScans(int scanCount, List<ScanService> services) {
    List<Field> columns =
        readsSystemColumns
            ? Stream.concat(FIELDS.stream(), Stream.of(Field.FILE_ID, Field.POSITION)).toList()
            : FIELDS;
    for (int i = 0; i < scanCount; i++) {
      Expression filter =
          Expressions.combineConjuncts(
              Stream.generate(() -> createPredicate(2)).limit(random.nextInt(3)).toList());
      int[] keyIndexes =
          random
              .ints(random.nextInt(4) == 0 ? 1 + random.nextInt(2) : 0, 0, STORED_FIELD_COUNT)
              .toArray();
      List<List<Value>> keyRows =
          Stream.generate(this::pickRow).limit(new int[] {1, 3, 2000}[random.nextInt(3)]).toList();
      Set<List<Value>> keys =
          keyRows.stream()
              .map(row -> normalizeKey(row, keyIndexes))
              .filter(key -> !key.contains(Value.NULL))
              .collect(Collectors.toSet());
      int[] outputIndexes =
          IntStream.concat(
                  random.ints(2, 0, FIELDS.size()).distinct(),
                  IntStream.range(FIELDS.size(), columns.size()))
              .toArray();
      List<List<Value>> expected =
          liveRows.stream()
              .filter(row -> NaiveEvaluator.evaluate(filter, row).equals(Value.TRUE))
              .filter(row -> keyIndexes.length == 0 || keys.contains(normalizeKey(row, keyIndexes)))
              .map(row -> selectElements(row, outputIndexes))
              .toList();
      List<Variable> keyVariables = selectElements(warehouse.variables, keyIndexes);
      PlanNode.Scan scan =
          TestWarehouse.createScan(
              columns,
              filter,
              List.of(new PlanNode.DynamicFilter(0, keyVariables, /* allowsSampling= */ false)),
              selectElements(columns, outputIndexes));
      Map<Integer, KeySet> keySets =
          keyIndexes.length == 0
              ? Map.of()
              : Map.of(0, KeySetTest.buildKeySet(keyVariables, warehouse.variables, keyRows));
      for (ScanService service :
          List.of(
              new ScanService(
                  new StoreReader(warehouse.store, i % 2 == 0, null, Runnable::run), 1L << 30),
              services.getFirst(),
              services.getLast())) {
        List<List<Value>> actual =
            TestWarehouse.readRows(service.openScan(scan, files, Map.of(), keySets, warehouse));
        assertThat(actual.size())
            .as("row count of %s with keys %s", filter, keyVariables)
            .isEqualTo(expected.size());
        assertThat(haveSameRows(actual, expected))
            .as("rows of %s with keys %s", filter, keyVariables)
            .isTrue();
      }
    }
  }

  private static boolean haveSameRows(List<List<Value>> actual, List<List<Value>> expected) {
    return actual.equals(expected) || countRows(actual).equals(countRows(expected));
  }

  private static Map<List<Value>, Long> countRows(List<List<Value>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static <T> List<T> selectElements(List<T> list, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(list::get).toList();
  }

  private static List<Value> normalizeKey(List<Value> row, int[] keyIndexes) {
    return RandomRows.normalize(selectElements(row, keyIndexes));
  }

  private List<Value> pickRow() {
    return liveRows.get(random.nextInt(liveRows.size()));
  }

  private Expression createPredicate(int depth) {
    return createPredicate(depth, random.nextInt(FIELDS.size()));
  }

  private Expression createPredicate(int depth, int columnIndex) {
    Variable column = TestWarehouse.toVariable(FIELDS.get(columnIndex));
    Supplier<Expression> constants = () -> new Constant(column.type(), pickValue(columnIndex));
    ComparisonOperator operator =
        ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
    return switch (random.nextInt(depth == 0 ? 8 : 13)) {
      case 0, 1 -> new Comparison(operator, column, constants.get());
      case 2 -> new Comparison(operator, constants.get(), column);
      case 3 -> new Comparison(ComparisonOperator.EQUAL, column, constants.get());
      case 4, 5 ->
          new Expression.InList(
              column, Stream.generate(constants).limit(random.nextBoolean() ? 2 : 20).toList());
      case 6 -> columnIndex == BOOLEAN_INDEX ? column : new Expression.IsNull(column);
      case 7 ->
          new Comparison(
              operator,
              new Expression.Coalesce(List.of(column, constants.get()), column.type()),
              constants.get());
      case 8, 9 -> new Expression.Not(createPredicate(depth - 1, columnIndex));
      case 10 ->
          new Expression.And(
              List.of(
                  createPredicate(depth - 1, columnIndex),
                  createPredicate(depth - 1, columnIndex)));
      case 11 ->
          new Expression.Or(
              List.of(
                  createPredicate(depth - 1, columnIndex),
                  createPredicate(depth - 1, columnIndex)));
      default -> new Expression.Or(List.of(createPredicate(depth - 1), createPredicate(depth - 1)));
    };
  }

  private Value pickValue(int columnIndex) {
    Value value = pickRow().get(columnIndex);
    value = value.isNull() ? pickRow().get(columnIndex) : value;
    return switch (value) {
      case Value.LongValue(long number)
          when columnIndex != BOOLEAN_INDEX && random.nextInt(4) == 0 ->
          Value.of(number + random.nextInt(3) - 1);
      case Value.DoubleValue _ when random.nextBoolean() ->
          new Value.DoubleValue(SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]);
      default -> value;
    };
  }
}
