package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.KeyValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load stores the values of its files, or is refused. */
class LoadedValuesTest extends ExternalFileTestBase {
  @AfterEach
  void resetTimeZone() {
    client.execute("SET TimeZone = 'UTC'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          text[]                | ['abc'::blob]                          | v[1]
          row(city varchar(3))  | {'city': 'abc'::blob}                  | (v).city
          row(city text)        | map(['city'::blob], ['abc'::blob])     | (v).city
          map(text, text)       | {'city': 'abc'::blob}                  | v ->> 'city'
          map(text, text[])     | map(['k'::blob], [['abc'::blob]])      | v -> 'k' ->> 0
          """)
  void copiesNestedBytesAsText(String type, String value, String expression) throws IOException {
    writeFile("a.parquet", "SELECT " + value + " AS v");
    client.execute("CREATE TABLE t (v " + type + ")", formatCopy(""));

    assertThat(client.query("SELECT " + expression + " FROM t")).isEqualTo("abc");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          text[]              | [unhex('ff')]                              | 22021
          row(delay interval) | {'delay': 5000::bigint}                    | 42804
          row(code bytea)     | {'code': 12}                               | 42804
          row(day date)       | {'day': '2026-01-01 02:00:00Z'::timestamptz} | 42804
          """)
  void refusesNestedConversionThatChangesValues(String type, String value, String sqlState)
      throws IOException {
    writeFile("a.parquet", "SELECT " + value + " AS v");
    client.execute("SET TimeZone = 'America/New_York'", "CREATE TABLE t (v " + type + ")");

    assertThat(client.tryExecute(formatCopy(""))).isEqualTo(sqlState);
  }

  @Test
  void copiesListOfJsonIntoJsonArray() throws IOException {
    writeFile("a.parquet", "SELECT ['{\"a\": 1}'::json, NULL] AS v");
    client.execute("CREATE TABLE t (v jsonb[])", formatCopy(""));

    assertThat(client.query("SELECT v[1] ->> 'a', v[2] FROM t")).isEqualTo("1 null");
  }

  @ParameterizedTest
  @CsvSource({
    "date, 1582-10-04, 1582-10-15",
    "timestamptz, 1899-12-31 00:00:00Z, 1900-01-01 00:00:00Z"
  })
  void refusesOnlyEarlyValuesOfHybridCalendar(String type, String early, String late)
      throws IOException {
    for (String name : new String[] {"early", "late"}) {
      editFooter(
          writeFile(
              name, "SELECT '%s'::%s AS v".formatted(name.equals("early") ? early : late, type)),
          footer ->
              footer.addToKey_value_metadata(new KeyValue("org.apache.spark.legacyDateTime")));
    }
    client.execute(
        "CREATE TABLE t (v " + type + ")", formatCopy("late"), formatAddFiles("late", "add"));

    assertThat(client.tryExecute(formatCopy("early"))).isEqualTo("22008");
    assertThat(client.tryExecute(formatAddFiles("early"))).isEqualTo("22008");
    assertThat(client.queryLong("SELECT count(*) FROM t WHERE v = '" + late + "'")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"run[1]/", "run[1]/*.parquet", "run[1]/a.parquet", "r*\\[1]/*"})
  void loadsDirectoryWhoseNameHasBrackets(String pattern) throws IOException {
    writeFile("run[1]/a.parquet", "SELECT 1 AS v");
    writeFile("run1/a.parquet", "SELECT 2 AS v");
    client.execute(
        "CREATE TABLE t (v integer)", formatCopy(pattern), formatAddFiles(pattern, "add"));

    assertThat(client.query("TABLE t")).isEqualTo("1, 1");
  }

  @Test
  void parsesInstantOfDirectoryInSessionZone() throws IOException {
    writeFile("v=2026-01-01 09%3A00%3A00/a.parquet", "SELECT 1 AS id");
    client.execute(
        "SET TimeZone = 'Asia/Tokyo'",
        "CREATE TABLE t (id integer, v timestamptz) WITH (partitioning = 'v')",
        formatCopy(""),
        formatAddFiles("", "add"));

    assertThat(client.queryLong("SELECT count(*) FROM t WHERE v = '2026-01-01Z'")).isEqualTo(2);
  }

  @Test
  void refusesFileThatIsLinkedIntoSecondPartition() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("v=2"), writeFile("v=1/a.parquet", "SELECT 1 AS id").getParent());
    client.execute("CREATE TABLE t (id integer, v integer) WITH (partitioning = 'v')");

    assertThat(client.tryExecute(formatCopy(""))).isEqualTo("22023");
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("22023");
    client.execute(formatAddFiles("v=1/"));
    assertThat(client.tryExecute(formatAddFiles("v=2/"))).isEqualTo("22023");
  }

  @Test
  void refusesCodecThatScansCannotRead() throws IOException {
    editFooter(
        writeFile("a.parquet", "SELECT 1 AS v"),
        footer -> getFirstChunk(footer).setCodec(CompressionCodec.LZO));
    client.execute("CREATE TABLE t (v integer)");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("0A000");
  }
}
