package io.wharf.storage.parquet;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static io.wharf.storage.parquet.ParquetAssertions.assertSameValues;
import static io.wharf.storage.parquet.ParquetAssertions.load;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.Ranges;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalInputFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetInteroperabilityTest {
  /** Other engines have no lossless interval. */
  private static final List<Type> PORTABLE_TYPES =
      RandomTable.TYPES.stream().filter(type -> !type.equals(Type.INTERVAL)).toList();

  private static DuckDbOracle duckDb;
  @TempDir Path directory;

  @BeforeAll
  static void openDuckDb() throws SQLException {
    duckDb = new DuckDbOracle();
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 700, 9000, 17_000})
  void otherEnginesReadOurFiles(int rowCount) throws Exception {
    RandomTable table =
        RandomTable.create(new SplittableRandom(rowCount), RandomTable.TYPES, rowCount);

    assertOtherEnginesRead(table, save(table));
  }

  @Test
  void otherEnginesReadAppendedRowGroups() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    RandomTable table = RandomTable.create(random, RandomTable.TYPES, 20_000);
    List<Batch> batches = table.toBatches(random);
    ParquetWriter file = new ParquetWriter(table.fields());
    ParquetWriter secondHalf = new ParquetWriter(table.fields());
    batches.subList(0, batches.size() / 2).forEach(file::append);
    batches.subList(batches.size() / 2, batches.size()).forEach(secondHalf::append);
    file.appendRowGroups(secondHalf);

    assertOtherEnginesRead(
        table,
        Files.write(directory.resolve("parts.parquet"), Ranges.concatenate(file.finish().parts())));
  }

  private static void assertOtherEnginesRead(RandomTable table, Path path) throws Exception {

    ParquetJavaOracle parquetJava = ParquetJavaOracle.read(path);
    for (int i = 0; i < table.fields().size(); i++) {
      Field field = table.fields().get(i);
      assertThat(parquetJava.schema().getType(i).getId().intValue()).isEqualTo(field.id());
      assertSameValues(
          field + " in parquet-java",
          parquetJava.getColumn(field.name(), field.type()),
          table.columns().get(i));
      assertSameValues(
          field + " in DuckDB",
          duckDb.readColumn(path, field.name(), field.type()),
          table.columns().get(i));
    }
  }

  @Test
  void parquetJavaReadsOurStatisticsAndPageIndexes() throws IOException {
    List<Value> values =
        IntStream.range(10_000, 20_000).mapToObj(row -> Value.of("v" + row)).toList();
    Path path =
        save(
            new RandomTable(
                List.of(
                    new Field(1, "name", Type.TEXT, false, null, Value.NULL, List.of(), List.of())),
                List.of(values),
                values.size()));

    try (ParquetFileReader file = ParquetFileReader.open(new LocalInputFile(path))) {
      ColumnChunkMetaData chunk = file.getRowGroups().getFirst().getColumns().getFirst();
      assertThat(chunk.getStatistics().maxAsString()).isEqualTo("v19999");
      assertThat(file.readOffsetIndex(chunk).getFirstRowIndex(1)).isEqualTo(8192);
      assertThat(UTF_8.decode(file.readColumnIndex(chunk).getMinValues().get(1)).toString())
          .isEqualTo("v18192");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "V1, snappy",
    "V2, zstd",
    "V1, gzip",
    "V2, lz4_raw",
    "V1, brotli",
    "V2, uncompressed"
  })
  void readsDuckDbFiles(String version, String codec) throws Exception {
    RandomTable table =
        RandomTable.create(new SplittableRandom(codec.hashCode()), PORTABLE_TYPES, 5000);
    Path copy = directory.resolve("duckdb.parquet");
    duckDb.execute(
        "COPY (FROM '%s') TO '%s' (PARQUET_VERSION %s, COMPRESSION '%s', ROW_GROUP_SIZE 2048)"
            .formatted(save(table), copy, version, codec));

    ParquetFooter footer = ParquetFooter.read(load(copy));
    for (Field field : table.fields()) {
      ParquetColumn column = footer.findColumn(field.name());
      assertThat(column.getType()).isEqualTo(field.type());
      // DuckDB's dictionaries merge the two zeros, so its own reading is the reference.
      ParquetAssertions.assertColumn(
          load(copy),
          footer,
          column,
          duckDb.readColumn(copy, field.name(), field.type()),
          new ColumnReader());
    }
  }

  @ParameterizedTest
  @CsvSource({"PARQUET_1_0, SNAPPY, false", "PARQUET_2_0, ZSTD, false", "PARQUET_2_0, GZIP, true"})
  void readsParquetJavaFiles(
      WriterVersion version, CompressionCodecName codec, boolean byteStreamSplit)
      throws IOException {
    RandomTable table =
        RandomTable.create(new SplittableRandom(codec.ordinal()), PORTABLE_TYPES, 5000);
    Path copy = directory.resolve("parquet-java.parquet");
    ParquetJavaOracle.read(save(table))
        .write(
            copy,
            builder ->
                builder
                    .withWriterVersion(version)
                    .withCompressionCodec(codec)
                    .withByteStreamSplitEncoding(byteStreamSplit)
                    .withPageRowCountLimit(700)
                    .withDictionaryPageSize(2000));

    ParquetAssertions.assertTable(load(copy), table);
  }

  @Test
  void convertsForeignTypes() throws Exception {
    RangeReader input =
        writeQuery(
            """
            SELECT -5::TINYINT, 255::UTINYINT, 65535::USMALLINT, 4294967295::UINTEGER,
              18446744073709551615::UBIGINT, TIMESTAMP_MS '1970-01-01 00:00:01.5',
              TIMESTAMP_NS '1969-12-31 23:59:59.999999001', INTERVAL '14 months 3 days 2 seconds'
            """);
    ParquetFooter footer = ParquetFooter.read(input);

    assertThat(footer.getColumns())
        .extracting(ParquetColumn::getType)
        .containsExactly(
            Type.SMALLINT,
            Type.SMALLINT,
            Type.INTEGER,
            Type.BIGINT,
            Type.decimal(20, 0),
            Type.TIMESTAMP,
            Type.TIMESTAMP,
            Type.INTERVAL);
    List<Value> expected =
        List.of(
            Value.of(-5),
            Value.of(255),
            Value.of(65535),
            Value.of(4294967295L),
            new Value.Int128Value(0, -1),
            Value.of(1_500_000),
            Value.of(-1),
            new Value.Int128Value(Intervals.packHigh(14, 3), 2_000_000));
    for (int i = 0; i < expected.size(); i++) {
      ParquetAssertions.assertColumn(
          input, footer, footer.getColumns().get(i), List.of(expected.get(i)), new ColumnReader());
    }
  }

  @Test
  void exportsDistinctStringsAsPlain() {
    ColumnBuilder strings = new ColumnBuilder(Type.TEXT);
    IntStream.range(0, 1000).forEach(index -> strings.appendValue(Value.of("value " + index)));
    ParquetWriter writer =
        ParquetWriter.createForExport(
            List.of(Field.create(1, "c", Type.TEXT, true)), new UUID(1, 2));
    writer.append(new Batch(1000, strings.getView()));
    ParquetFooter footer = ParquetFooter.read(ParquetAssertions.load(writer.finish()));
    LeafChunk chunk = (LeafChunk) footer.getRowGroups().getFirst().getChunk(footer.findColumn("c"));

    assertThat(chunk.allowsEncoding(Encoding.DELTA_LENGTH_BYTE_ARRAY)).isFalse();
  }

  @Test
  void refusesMapsWithNestedKeysByNameAndReadsTheOthers() throws Exception {
    RangeReader input =
        writeQuery("SELECT MAP {[1]: 2} AS tags, {'a': 1, 'b': MAP {[2]: 3}} AS address, 7 AS id");
    ParquetFooter footer = ParquetFooter.read(input);

    assertFailsWith(SqlState.FEATURE_NOT_SUPPORTED, () -> footer.findColumn("tags").getType())
        .hasMessageContaining("\"tags\"");
    assertFailsWith(
        SqlState.FEATURE_NOT_SUPPORTED,
        () -> footer.getRowGroups().getFirst().getChunk(footer.findColumn("address")));
    assertThat(ParquetAssertions.readColumn(input, footer, footer.findColumn("id")))
        .containsExactly(Value.of(7));
  }

  @Test
  void refusesValuesThatTheSqlTypeCannotHold() throws Exception {
    RangeReader input = writeQuery("SELECT DATE 'infinity' AS day, 'a' || chr(0) AS name");
    ParquetFooter footer = ParquetFooter.read(input);

    assertFailsWith(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            () -> ParquetAssertions.readColumn(input, footer, footer.findColumn("day")))
        .hasMessageContaining("\"day\"");
    assertFailsWith(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        () -> ParquetAssertions.readColumn(input, footer, footer.findColumn("name")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"V1", "V2"})
  void damagedFilesWithoutChecksumsFailOnlyWithASqlState(String version) throws Exception {
    SplittableRandom random = new SplittableRandom(3);
    Path copy = directory.resolve("duckdb.parquet");
    duckDb.execute(
        "COPY (FROM '%s') TO '%s' (PARQUET_VERSION %s, COMPRESSION 'uncompressed')"
            .formatted(save(RandomTable.create(random, PORTABLE_TYPES, 20)), copy, version));
    byte[] original = Files.readAllBytes(copy);

    int errorCount = 0;
    for (int attempt = 0; attempt < 3000; attempt++) {
      byte[] content = original.clone();
      content[random.nextInt(content.length)] = (byte) random.nextInt();
      RangeReader input = RangeReader.of("damaged.parquet", content);
      try {
        ParquetFooter footer = ParquetFooter.read(input);
        footer.getColumns().forEach(column -> ParquetAssertions.readColumn(input, footer, column));
      } catch (WharfException _) {
        errorCount++;
      }
    }
    assertThat(errorCount).isPositive();
  }

  private RangeReader writeQuery(String query) throws Exception {
    Path path = directory.resolve("query.parquet");
    duckDb.execute("COPY (%s) TO '%s'".formatted(query, path));
    return load(path);
  }

  private Path save(RandomTable table) throws IOException {
    return Files.write(
        directory.resolve("wharf.parquet"),
        Ranges.concatenate(table.write(new SplittableRandom(0)).parts()));
  }
}
