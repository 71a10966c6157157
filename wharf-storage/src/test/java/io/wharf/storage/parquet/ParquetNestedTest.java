package io.wharf.storage.parquet;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.Ranges;
import io.wharf.text.ArrayText;
import io.wharf.text.JsonText;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random lists, maps and structs pass from Wharf through parquet-java or DuckDB, and back. */
class ParquetNestedTest {
  /** A type, and the texts of its values. */
  private record Scalar(Type type, List<String> texts) {}

  private static final List<Scalar> SCALARS =
      List.of(
          new Scalar(
              Type.TEXT, List.of("", "NULL", "null", "a \"b\" \\", "{[,:]}", "é\n\u0001😀", "zz")),
          new Scalar(Type.BIGINT, List.of("0", "-9223372036854775808", "9007199254740993")),
          new Scalar(Type.DATE, List.of("2026-01-02", "0044-03-15 BC", "12345-01-01")),
          new Scalar(Type.BOOLEAN, List.of("true", "false")),
          new Scalar(Type.REAL, List.of("0.1", "-0", "NaN", "1e-45")),
          new Scalar(
              Type.DOUBLE, List.of("0.30000000000000004", "-0", "-Infinity", "1.7e308", "5e-324")),
          new Scalar(Type.decimal(9, 2), List.of("0", "-9999999.99")),
          new Scalar(
              Type.decimal(38, 10), List.of("1.5", "9999999999999999999999999999.9999999999")),
          new Scalar(Type.BYTEA, List.of("", "\\x00ff5c22")),
          new Scalar(Type.TIME, List.of("00:00", "23:59:59.999999")),
          new Scalar(Type.TIMESTAMP, List.of("1969-12-31 23:59:59.999999", "0044-03-15 12:00 BC")),
          new Scalar(
              Type.TIMESTAMPTZ, List.of("2026-07-01 12:00:00.000001+02", "0044-03-15 12:00+00 BC")),
          new Scalar(Type.UUID, List.of("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")));

  private static final int KEY_TYPE_COUNT = 4;

  @TempDir Path directory;

  @Test
  void preservesArraysOfEveryScalar() throws Exception {
    for (Scalar scalar : SCALARS) {
      assertPreserved(scalar.type().getListType(), 300, new SplittableRandom(1));
    }
  }

  @Test
  void preservesEveryScalarInRowsOfSeveralPages() throws Exception {
    Type row = createRow(SCALARS.stream().map(Scalar::type).toList());
    assertPreserved(row.getListType(), 2 * ParquetWriter.PAGE_ROWS + 1, new SplittableRandom(2));
  }

  @Test
  void preservesRandomTypes() throws Exception {
    SplittableRandom random = new SplittableRandom(3);
    for (int index = 0; index < 30; index++) {
      assertPreserved(createType(1 + index % 4, random), 1 + random.nextInt(400), random);
    }
  }

  @Test
  void readsStructFieldsByIdAfterRenamesAndDrops() throws Exception {
    Path path = directory.resolve("evolved.parquet");
    Type stored =
        createRow(List.of(Type.REAL, Type.INTEGER.getListType(), Type.TEXT)).getListType();
    writeColumn(
        path,
        Field.create(1, "c", stored, true),
        List.of(
            Value.of(
                "[{\"f0\": 0.1, \"f1\": [1, 2], \"f2\": \"a\"}, null, {\"f0\": null, \"f1\": [], \"f2\": \"b\"}]")));
    Type evolved = createRow(List.of(Type.TEXT, Type.BOOLEAN, Type.DOUBLE)).getListType();
    Field field =
        new Field(1, "c", evolved, true, null, Value.NULL, List.of(2, 6, 7, 3), List.of());
    RangeReader input = ParquetAssertions.load(path);
    ParquetFooter footer = ParquetFooter.read(input);
    ParquetColumn column = footer.findColumn("c");
    ColumnReader reader = new ColumnReader();
    reader.open(input, footer.getRowGroups().getFirst().getChunk(column), field);

    assertThat(column.isReadableAs(field, false)).isTrue();
    assertThat(column.isReadableAs(field, true)).isFalse();
    assertThat(reader.readRange(0, 1).getValue(0))
        .hasToString(
            "[{\"f0\": \"a\", \"f1\": null, \"f2\": 0.10000000149011612}, null, {\"f0\": \"b\", \"f1\": null, \"f2\": null}]");
  }

  @Test
  void refusesNestedNanoseconds() throws Exception {
    Path path = directory.resolve("nanoseconds.parquet");
    try (DuckDbOracle duckDb = new DuckDbOracle()) {
      duckDb.execute(
          "COPY (SELECT [TIMESTAMP_NS '2026-01-01 00:00:00.000001'] AS exact, [TIMESTAMP_NS '2026-01-01 00:00:00.000000001'] AS inexact) TO '"
              + path
              + "'");
    }
    RangeReader input = ParquetAssertions.load(path);
    ParquetFooter footer = ParquetFooter.read(input);

    assertThat(ParquetAssertions.readColumn(input, footer, footer.findColumn("exact")))
        .containsExactly(Value.of("{\"2026-01-01 00:00:00.000001\"}"));
    assertFailsWith(
        SqlState.DATETIME_FIELD_OVERFLOW,
        () -> ParquetAssertions.readColumn(input, footer, footer.findColumn("inexact")));
  }

  private void assertPreserved(Type type, int rowCount, SplittableRandom random) throws Exception {
    TextCodec codec = new TextCodec(ZoneOffset.UTC);
    List<Value> values = new ArrayList<>();
    while (values.size() < rowCount) {
      String text = type.isArray() ? createArray(type, random) : createJson(type, random);
      values.add(text.equals("null") ? Value.NULL : codec.parse(type, text));
    }
    Path files = Files.createTempDirectory(directory, "files");
    Path original = files.resolve("wharf.parquet");
    writeColumn(original, Field.create(1, "c", type, true), values);
    for (WriterVersion version : WriterVersion.values()) {
      ParquetJavaOracle.read(original)
          .write(
              files.resolve(version + ".parquet"),
              options -> options.withWriterVersion(version).withPageRowCountLimit(100));
    }
    try (DuckDbOracle duckDb = new DuckDbOracle()) {
      duckDb.execute(
          "COPY (FROM '%s') TO '%s'".formatted(original, files.resolve("duckdb.parquet")));
    }
    try (Stream<Path> paths = Files.list(files)) {
      for (Path path : paths.toList()) {
        RangeReader input = ParquetAssertions.load(path);
        ParquetFooter footer = ParquetFooter.read(input);
        assertThat(footer.findColumn("c").getType()).isEqualTo(type);
        ParquetAssertions.assertColumn(
            input, footer, footer.findColumn("c"), values, new ColumnReader());
      }
    }
  }

  static void writeColumn(Path path, Field field, List<Value> values) throws IOException {
    ColumnBuilder column = new ColumnBuilder(field.type());
    values.forEach(column::appendValue);
    ParquetWriter writer = new ParquetWriter(List.of(field));
    writer.append(new Batch(values.size(), column.getView()));
    Files.write(path, Ranges.concatenate(writer.finish().parts()));
  }

  private static Type createType(int depth, SplittableRandom random) {
    return switch (depth == 0 ? 0 : 1 + random.nextInt(3)) {
      case 0 -> SCALARS.get(random.nextInt(SCALARS.size())).type();
      case 1 -> createType(depth - 1, random).getListType();
      case 2 ->
          Type.map(
              SCALARS.get(random.nextInt(KEY_TYPE_COUNT)).type(), createType(depth - 1, random));
      default ->
          createRow(
              List.of(
                  createType(random.nextInt(depth), random),
                  createType(depth - 1, random),
                  createType(0, random)));
    };
  }

  private static Type createRow(List<Type> types) {
    return Type.row(
        IntStream.range(0, types.size())
            .mapToObj(index -> new Type.Member("f" + index, types.get(index)))
            .toList());
  }

  private static String createArray(Type type, SplittableRandom random) {
    return random.nextInt(6) == 0
        ? "null"
        : ArrayText.format(
            Stream.generate(
                    () ->
                        random.nextInt(5) == 0 ? null : createScalar(type.getElementType(), random))
                .limit(random.nextInt(4))
                .toList());
  }

  private static String createJson(Type type, SplittableRandom random) {
    if (random.nextInt(6) == 0) {
      return "null";
    }
    if (!type.isNested()) {
      return quote(createScalar(type, random));
    }
    List<Type.Member> children = type.getChildren();
    Stream<String> members =
        type.variant() == Type.Variant.ROW
            ? children.stream()
                .map(field -> quote(field.name()) + ":" + createJson(field.type(), random))
            : Stream.generate(
                    () ->
                        (type.isList()
                                ? ""
                                : quote(createScalar(children.getFirst().type(), random)) + ":")
                            + createJson(children.getLast().type(), random))
                .limit(random.nextInt(4));
    return members.collect(
        Collectors.joining(",", type.isList() ? "[" : "{", type.isList() ? "]" : "}"));
  }

  private static String createScalar(Type type, SplittableRandom random) {
    List<String> texts =
        SCALARS.stream()
            .filter(scalar -> scalar.type().equals(type))
            .findFirst()
            .orElseThrow()
            .texts();
    return texts.get(random.nextInt(texts.size()));
  }

  private static String quote(String text) {
    return new String(JsonText.quote(text), UTF_8);
  }
}
