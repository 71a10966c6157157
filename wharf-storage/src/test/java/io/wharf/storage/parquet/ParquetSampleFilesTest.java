package io.wharf.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads the files that bin/test writes with pyarrow, Polars and fastparquet, and those of
 * apache/parquet-testing if the environment variable WHARF_PARQUET_TESTING names a copy of its data
 * directory.
 */
@Tag("tools")
class ParquetSampleFilesTest {
  /** DuckDB cannot read this file, so parquet-java is its reference. */
  private static final String PARQUET_JAVA_FILE = "byte_stream_split_extended.gzip.parquet";

  /** DuckDB misreads the last value of this file. Its description gives the right one. */
  private static final String SPARK_FILE = "int96_from_spark.parquet";

  private static final Value LAST_SPARK_VALUE = Value.of(9_089_380_393_200_000_000L);

  /** DuckDB cannot read a map without values. */
  private static final String KEY_ONLY_MAP_FILE = "map_no_value.parquet";

  @TempDir static Path directory;

  @TestFactory
  List<DynamicTest> everyColumnEqualsTheReference() throws IOException {
    String tools =
        System.getenv().getOrDefault("WHARF_TOOLS", System.getProperty("wharf.root") + "/.tools");
    return createTests(listFiles(Path.of(tools, "parquet-samples"), Integer.MAX_VALUE));
  }

  @TestFactory
  List<DynamicTest> everyColumnOfParquetTestingEqualsTheReference() throws IOException {
    String samples = System.getenv().getOrDefault("WHARF_PARQUET_TESTING", "");
    assumeTrue(
        !samples.isEmpty(),
        "set WHARF_PARQUET_TESTING to the data directory of apache/parquet-testing");
    return createTests(listFiles(Path.of(samples), 1));
  }

  private static List<DynamicTest> createTests(List<Path> files) {
    return files.stream()
        .map(path -> DynamicTest.dynamicTest(path.getFileName().toString(), () -> assertFile(path)))
        .toList();
  }

  private static List<Path> listFiles(Path directory, int maxDepth) throws IOException {
    assertThat(directory).as("the sample files, which bin/test writes").isDirectory();
    try (Stream<Path> paths = Files.walk(directory, maxDepth)) {
      List<Path> files =
          paths.filter(path -> path.toString().endsWith(".parquet")).sorted().toList();
      assertThat(files).as("Parquet files in %s", directory).isNotEmpty();
      return files;
    }
  }

  private static void assertFile(Path path) throws Exception {
    RangeReader input = ParquetAssertions.load(path);
    ParquetFooter footer = ParquetFooter.read(input);
    ParquetJavaOracle parquetJava =
        PARQUET_JAVA_FILE.equals(input.getName()) ? ParquetJavaOracle.read(path) : null;
    try (DuckDbOracle duckDb = new DuckDbOracle()) {
      for (ParquetColumn column : footer.getColumns()) {
        if (column.getType().isNested()) {
          assertCopyEqualsOriginal(path, column, duckDb);
        } else {
          List<Value> expected =
              parquetJava != null
                  ? parquetJava.getColumn(column.getName(), column.getType())
                  : duckDb.readColumn(path, column.getName(), column.getType());
          if (SPARK_FILE.equals(input.getName())) {
            expected.set(expected.size() - 1, LAST_SPARK_VALUE);
          }
          ParquetAssertions.assertColumn(input, footer, column, expected, new ColumnReader());
        }
      }
    }
  }

  /** Wharf reads and writes the column, and DuckDB prints both files. */
  private static void assertCopyEqualsOriginal(Path path, ParquetColumn column, DuckDbOracle duckDb)
      throws Exception {
    RangeReader input = ParquetAssertions.load(path);
    ParquetFooter footer = ParquetFooter.read(input);
    List<Value> values = ParquetAssertions.readColumn(input, footer, column);
    ParquetAssertions.assertColumn(input, footer, column, values, new ColumnReader());
    if (KEY_ONLY_MAP_FILE.equals(input.getName())) {
      assertThat(values.getFirst())
          .hasToString(
              column.getType().isArray() ? "{1,2,3}" : "{\"1\": null, \"2\": null, \"3\": null}");
      return;
    }
    Path copy = Files.createTempFile(directory, "copy", ".parquet");
    ParquetNestedTest.writeColumn(
        copy, Field.create(1, column.getName(), column.getType(), true), values);
    assertThat(duckDb.readColumn(copy, column.getName(), Type.JSONB))
        .as(column.getName())
        .isEqualTo(duckDb.readColumn(path, column.getName(), Type.JSONB));
  }
}
