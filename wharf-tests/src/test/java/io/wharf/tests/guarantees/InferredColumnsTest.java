package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The columns that read_csv and read_parquet infer neither change a value nor drop a row. */
class InferredColumnsTest extends ExternalFileTestBase {
  @ParameterizedTest
  @CsvSource({
    "2026-01-01 10:00:00, 2026-12-31 23:59:59.9999999",
    "2026-01-01 10:00:00, 2026-12-31 23:59:60",
    "2026-01-01 10:00:00Z, 2026-01-01 10:00:00.123456789Z",
    "0.0000000001, 12345678901234567",
    "0.5, 0.12345678901234567",
    "1e+3, 1e+999",
    "F, F",
    "2024.10.15, 2024.1.5",
    "2024.12.1, 2024.2.10"
  })
  void infersTextForValueThatAnotherTypeWouldChange(String first, String second)
      throws IOException {
    Files.writeString(directory.resolve("a.csv"), "k,v\n1,%s\n2,%s\n".formatted(first, second));
    writeFile("in/v=" + first + "/a.parquet", "SELECT 1 AS k");
    writeFile("in/V=" + second + "/a.parquet", "SELECT 2 AS k");

    for (String source : List.of("read_csv('$/a.csv')", "read_parquet('$/in/')")) {
      assertThat(client.queryRows(resolve("SELECT v::text FROM " + source + " ORDER BY k")))
          .containsExactly(first, second);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "59.9138688123, 12345678901234567890123",
    "59.9138688123, 0x10",
    "59.9138688123, 12E3",
    "1.5, 1.234567891E7",
    "true, N",
    "true, 1",
    "1, 0x1F",
    "1, 1_000",
    "1, -007",
    "1, ' +7'",
    "1.5, -01.5",
    "2026-01-01, 20260102",
    "2024.10.15, 2024.11.2",
    "2026-01-01 10:00, 2026-01-01 10:00:00.1234567",
    "2026-01-01 10:00Z, 2026-01-01 10:00:00.1234567Z",
    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11, a0eebc999c0b4ef8bb6d6bb9bd380a11"
  })
  void refusesLaterValueInAnotherForm(String sampled, String later) throws IOException {
    Files.writeString(directory.resolve("a.csv"), "k,v\nx," + sampled);
    Files.writeString(directory.resolve("b.csv"), "k,v\nx," + later);

    assertThat(client.tryExecute(resolve("SELECT * FROM read_csv('$/')"))).isEqualTo("22P02");
  }

  @ParameterizedTest
  @CsvSource({
    "1, ' -70 ', -70",
    "1.25, 7.500, 7.50",
    "59.9138688123, 0.30000000000000004, 0.30000000000000004",
    "59.9138688123, NaN, NaN",
    "59.9138688123, 1.2345678E7, 12345678",
    "1.25, 1.23456785E7, 12345678.50",
    "1.2345678E7, 1.50, 1.5",
    "true, F, false",
    "2026-01-01, 31/01/2026, 2026-01-31",
    "2026.01.01, 2026.01.05, 2026-01-05",
    "2026/1/1, 31.1.2026, 2026-01-31",
    "2026.1.1 9:00, 2026.1.5 10:00, 2026-01-05 10:00:00",
    "2026-01-01 10:00, 2026-01-01T10:00:00.1234560, 2026-01-01 10:00:00.123456"
  })
  void acceptsLaterValueThatTheTypeKeeps(String sampled, String later, String expected)
      throws IOException {
    Files.writeString(directory.resolve("a.csv"), "k,v\nx," + sampled);
    Files.writeString(directory.resolve("b.csv"), "k,v\ny," + later);

    assertThat(client.query(resolve("SELECT v::text FROM read_csv('$/') WHERE k = 'y'")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "',v\nOslo,True\nBergen,False\n' | Bergen f, Oslo t",
        "',v\n0,12.5\n1,7.2\n' | 0 12.5, 1 7.2",
        "'\"\";\"v\"\n\"1\";\"Oslo\"\n\"2\";\"Bergen\"\n' | 1 Oslo, 2 Bergen",
        "',,v\na,x,1\nb,y,2\n' | a 1, b 2",
        "',id,v\n0,1001,Oslo\n1,1002,Bergen\n' | 0 Oslo, 1 Bergen"
      })
  void readsUnnamedIndexColumn(String content, String expectedRows) throws IOException {
    Files.writeString(directory.resolve("a.csv"), content);

    assertThat(client.query(resolve("SELECT column1, v FROM read_csv('$/a.csv') ORDER BY 1")))
        .isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'Report\nid\n1\n2\n' | list the columns",
        "'Report\n\ncity\nOslo\n' | list the columns",
        "',Report\nid,city\n1,Oslo\n2,Bergen\n' | list the columns",
        "'keys,,values\nid,city,charge\n1,Oslo,5\n' | list the columns",
        "'charge,\nNA,Oslo\n7.2,Bergen\n' | name each column",
        "'charge,\n12.5,0\n7.2,1\n' | name each column",
        "'city,\nOslo,True\nBergen,False\n' | name each column"
      })
  void refusesUncertainHeader(String content, String expectedRemedy) throws IOException {
    Files.writeString(directory.resolve("a.csv"), content);
    String query = resolve("SELECT * FROM read_csv('$/a.csv')");

    assertThat(client.tryExecute(query)).isEqualTo("22P04");
    assertThatThrownBy(() -> client.query(query)).hasMessageContaining(expectedRemedy);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NA", "unknown"})
  void keepsFirstRowBelowSeveralUnnamedColumns(String word) throws IOException {
    Files.writeString(directory.resolve("a.csv"), ",,v\nnorth,x,%s\nnorth,y,2\n".formatted(word));

    assertThat(
            client.query(
                resolve("SELECT v FROM read_csv('$/a.csv', header => true) ORDER BY column2")))
        .isEqualTo(word + ", 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "',,Report\nid,city,charge\n1,Oslo,5\n' | ''",
        "',,Report\n,,First quarter\nid,city,charge\n1,Oslo,5\n' | ''",
        "',,Report\n\nid,city,charge\n1,Oslo,x\n' | ''",
        "',,Report\nid,city,charge\n1,Oslo,x\n' | , header => 'match'"
      })
  void skipsTitleInLaterCellOnlyAboveListedColumns(String content, String options)
      throws IOException {
    Files.writeString(directory.resolve("a.csv"), content);
    String query = resolve("SELECT id, city FROM read_csv('$/a.csv'" + options + ")");

    assertThatThrownBy(() -> client.query(query)).hasMessageContaining("list the columns");
    assertThat(client.query(query + " AS s (id int, city text, charge text)")).isEqualTo("1 Oslo");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "',weight\na,\nb,\nc,pending\nd,4\ne,5\n' | , header => 'match' | 5",
        "',weight\n\nc,pending\nd,4\n' | '' | 2",
        "',,n\nAll,Total,unknown\n1,2,3\n' | '' | 2"
      })
  void takesNoRowBelowUnnamedColumnsForTheHeader(String content, String options, String rowCount)
      throws IOException {
    Files.writeString(directory.resolve("a.csv"), content);
    String query = resolve("SELECT count(*) FROM read_csv('$/a.csv'");

    assertThatThrownBy(() -> client.query(query + options + ")"))
        .hasMessageContaining("add header => true");
    assertThat(client.query(query + ", header => true)")).isEqualTo(rowCount);
  }

  @Test
  void reportsSkippedTitle() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "Report,\nid,city\n1,Oslo\n");

    assertThat(client.collectNotices(resolve("SELECT id FROM read_csv('$/a.csv')")))
        .anyMatch(notice -> notice.contains("skipped the title"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "k,v\n"})
  void infersFromFirstFileWithRows(String firstContent) throws IOException {
    Files.writeString(directory.resolve("a.csv"), firstContent);
    Files.writeString(directory.resolve("b.csv"), "k,v\nx,9\ny,10\n");

    assertThat(client.query(resolve("SELECT max(v) FROM read_csv('$/')"))).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM read_parquet('$/a.parquet')",
        "INSERT INTO t SELECT (SELECT max(v) FROM read_parquet('$/a.parquet'))",
        "INSERT INTO t SELECT v::timestamp FROM read_parquet('$/a.parquet')",
        "INSERT INTO t VALUES ('2026-01-15 12:00'); DELETE FROM t WHERE EXISTS (TABLE t EXCEPT SELECT v FROM read_parquet('$/a.parquet'))",
        "INSERT INTO t SELECT v AT TIME ZONE 'UTC' FROM read_parquet('$/a.parquet')",
        "WITH s (w) AS (SELECT v FROM read_parquet('$/a.parquet')) INSERT INTO t SELECT w FROM s",
        "WITH i AS (INSERT INTO t SELECT v FROM read_parquet('$/a.parquet') RETURNING v) SELECT count(*) FROM i",
        "INSERT INTO t VALUES ('2026-01-15 12:00'); MERGE INTO t USING read_parquet('$/a.parquet') s ON t.v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.v)",
        "INSERT INTO t VALUES ('2026-01-15 12:00'), ('2026-01-15 13:00'); DELETE FROM t WHERE v NOT IN (SELECT v FROM read_parquet('$/a.parquet'))"
      })
  void storesInt96InTimestampColumnAsCopyDoes(String script) throws IOException {
    writeInt96();

    client.execute(
        "CREATE TABLE t (v timestamp)",
        "BEGIN",
        "SET LOCAL TimeZone = 'Europe/Oslo'",
        resolve(script));

    assertThat(client.query("SELECT v::text FROM t")).isEqualTo("2026-01-15 12:00:00");
  }

  @Test
  void refusesInt96ThatEitherTypeWouldShift() throws IOException {
    writeInt96();
    client.execute(
        "CREATE TABLE t (v timestamp, w timestamptz)",
        "BEGIN",
        "SET LOCAL TimeZone = 'Europe/Oslo'");

    client.execute(resolve("INSERT INTO t SELECT now(), v FROM read_parquet('$/a.parquet')"));
    assertThat(client.query("SELECT w = '2026-01-15 12:00+00' FROM t")).isEqualTo("t");
    assertThat(
            client.tryExecute(
                resolve(
                    "INSERT INTO t SELECT v, date_trunc('day', v) FROM read_parquet('$/a.parquet')")))
        .isEqualTo("42804");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v, v FROM s",
        "SELECT v, v::timestamptz(3) FROM s WHERE v < now() AND v = timestamptz '2026-01-15 12:00Z'",
        "SELECT v, (SELECT max(i) FROM (SELECT v::timestamptz AS i) d) FROM s",
        "SELECT v, w::text::timestamptz FROM s",
        "SELECT v, date_trunc('day', w) + interval '13 hours' FROM s",
        "SELECT v, w FROM s WHERE w = '2026-01-15 13:00+01' AND extract(hour FROM w) = 13",
        "SELECT v, w FROM s WHERE v - interval '1 hour' < w"
      })
  void keepsInstantBesideInt96InTimestampColumn(String query) throws IOException {
    writeInt96();
    writeInt96("b.parquet", "w");
    client.execute(
        "CREATE TABLE t (v timestamp, w timestamptz)",
        "BEGIN",
        "SET LOCAL TimeZone = 'Europe/Oslo'");

    client.execute(
        resolve(
            "WITH s AS (SELECT v, w FROM read_parquet('$/a.parquet') a, read_parquet('$/b.parquet') b) INSERT INTO t "
                + query));

    assertThat(client.query("SELECT v::text, w::text FROM t"))
        .isEqualTo("2026-01-15 12:00:00 2026-01-15 13:00:00+01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v FROM s WHERE v = '2026-01-15 08:00-04'",
        "v FROM s WHERE v = '2026-01-15 21:00 Asia/Tokyo'",
        "v FROM s WHERE v = '2026-01-15 12:00'",
        "v FROM s WHERE v BETWEEN '2026-01-15 11:30' AND '2026-01-15 08:30-04'",
        "v FROM s WHERE v IN ('2026-01-15 08:00-04', '2026-01-15 09:00-04')",
        "v FROM s WHERE v = ANY ('{2026-01-15 08:00-04, NULL}')",
        "v FROM s WHERE '2026-01-15 08:00-04' IN (SELECT v FROM s)",
        "v FROM s WHERE v = '2026-01-15 08:00-04' AND '2026-01-15 08:00-04' LIKE '%-04'",
        "coalesce(v, '2026-01-01 00:00Z') FROM s",
        "v FROM s WHERE extract(hour FROM v AT TIME ZONE 'Asia/Tokyo') = 21",
        "v FROM s WHERE extract(hour FROM v AT TIME ZONE 'UTC') = 12",
        "v FROM s WHERE v AT TIME ZONE 'UTC' = timestamptz '2026-01-15 12:00Z'"
      })
  void keepsOffsetsAndZonesBesideInt96InTimestampColumn(String query) throws IOException {
    writeInt96();
    client.execute("CREATE TABLE t (v timestamp)", "BEGIN", "SET LOCAL TimeZone = 'Europe/Oslo'");

    client.execute(
        resolve(
            "WITH s AS (SELECT v FROM read_parquet('$/a.parquet')) INSERT INTO t SELECT " + query));

    assertThat(client.query("SELECT v::text FROM t")).isEqualTo("2026-01-15 12:00:00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v - interval '1 hour' = '2026-01-15 07:00-04'",
        "extract(hour FROM date_trunc('hour', v) AT TIME ZONE 'Asia/Tokyo') = 21",
        "ARRAY[v] = '{2026-01-15 08:00-04}'"
      })
  void refusesValueComputedFromInt96AsInstant(String condition) throws IOException {
    writeInt96();
    client.execute("CREATE TABLE t (v timestamp)", "BEGIN", "SET LOCAL TimeZone = 'Europe/Oslo'");

    assertThat(
            client.tryExecute(
                resolve(
                    "INSERT INTO t SELECT v FROM read_parquet('$/a.parquet') WHERE " + condition)))
        .isEqualTo("42804");
  }

  @Test
  void storedInt96HasNoInstantInReturning() throws IOException {
    writeInt96();
    client.execute("CREATE TABLE t (v timestamp)", "BEGIN", "SET LOCAL TimeZone = 'Europe/Oslo'");

    assertThat(
            client.tryExecute(
                resolve(
                    "INSERT INTO t SELECT v FROM read_parquet('$/a.parquet') RETURNING v::timestamptz")))
        .isEqualTo("42804");
  }

  @Test
  void skipsErasedKeyOfRowThatItsInstantSelects() throws IOException {
    writeInt96();
    client.execute(
        "CREATE TABLE t (id int, v timestamp) WITH (erase_key = 'id')",
        "ERASE FROM t WHERE id = 2026",
        "BEGIN",
        "SET LOCAL TimeZone = 'Europe/Oslo'");

    client.execute(
        resolve(
            "INSERT INTO t SELECT extract(year FROM v), v FROM read_parquet('$/a.parquet') WHERE v = timestamptz '2026-01-15 12:00Z'"));

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("0");
  }

  private void writeInt96() throws IOException {
    writeInt96("a.parquet", "v");
  }

  private void writeInt96(String fileName, String columnName) throws IOException {
    // The 12 bytes of noon on Julian day 2461056, which is January 15, 2026.
    ByteBuffer noon = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN);
    noon.putLong(12 * 3_600_000_000_000L).putInt(2_461_056);
    // DuckDB writes no INT96, but an interval has the same width.
    editFooter(
        writeFile(
            fileName,
            "SELECT to_months(%d) + to_days(%d) + to_milliseconds(%d) AS %s"
                .formatted(noon.getInt(0), noon.getInt(4), noon.getInt(8), columnName)),
        footer -> {
          SchemaElement column = footer.getSchema().getLast().setType(Type.INT96);
          column.unsetConverted_type();
          column.unsetLogicalType();
          getFirstChunk(footer).setType(Type.INT96).unsetStatistics();
        });
  }

  @Test
  void readsInt96AsInstant() throws IOException {
    writeInt96();

    client.execute(
        "CREATE TABLE t (v timestamptz)",
        "BEGIN",
        "SET LOCAL TimeZone = 'Europe/Oslo'",
        resolve("INSERT INTO t SELECT * FROM read_parquet('$/a.parquet')"));

    assertThat(client.query("SELECT v = '2026-01-15 12:00+00' FROM t")).isEqualTo("t");
  }

  @Test
  void readsDurationsInTheirUnits() throws IOException {
    writeDurations("in/a.parquet", 5, TimeUnit.SECOND);
    writeDurations("in/b.parquet", 5000, TimeUnit.MILLISECOND);
    String query = resolve("SELECT DISTINCT v::text FROM read_parquet('$/in/')");

    assertThat(client.query(query)).isEqualTo("00:00:05");

    writeDurations("in/b.parquet", 1500, TimeUnit.NANOSECOND);
    assertThat(client.tryExecute(query)).isEqualTo("22008");
    writeFile("in/a.parquet", "SELECT 5::bigint AS v");
    assertThat(client.tryExecute(query)).isEqualTo("42804");
  }

  @Test
  void readsNestedDurationsOnlyAsDeclaredColumn() throws IOException {
    writeDurations("a.parquet", "[5::bigint]", TimeUnit.SECOND);

    assertThat(client.tryExecute(resolve("SELECT v FROM read_parquet('$/a.parquet')")))
        .isEqualTo("42804");
    assertThat(client.query(resolve("SELECT v[1] FROM read_parquet('$/a.parquet') s (v bigint[])")))
        .isEqualTo("5");
  }

  @Test
  void truncatesNanosecondsOnlyForDeclaredColumn() throws IOException {
    writeFile("a.parquet", "SELECT TIMESTAMP_NS '2026-01-01 10:00:00.123456789' AS v");
    writeFile("b.parquet", "SELECT TIMESTAMP_NS '2026-01-01 10:00:00.123456' AS v");

    assertThat(client.tryExecute(resolve("SELECT v FROM read_parquet('$/a.parquet')")))
        .isEqualTo("22008");
    for (String source : List.of("('$/a.parquet') s (v timestamp)", "('$/b.parquet')")) {
      assertThat(client.query(resolve("SELECT v::text FROM read_parquet" + source)))
          .isEqualTo("2026-01-01 10:00:00.123456");
    }
  }

  private void writeDurations(String name, long value, short unit) throws IOException {
    writeDurations(name, value + "::bigint", unit);
  }

  /** {@code expression} is a bigint, or a list of them. */
  private void writeDurations(String name, String expression, short unit) throws IOException {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int fieldName = builder.createString("v");
    int type = Duration.createDuration(builder, unit);
    int field =
        Field.createField(
            builder, fieldName, true, org.apache.arrow.flatbuf.Type.Duration, type, 0, 0, 0);
    if (expression.startsWith("[")) {
      int children = Field.createChildrenVector(builder, new int[] {field});
      field =
          Field.createField(
              builder, fieldName, true, org.apache.arrow.flatbuf.Type.List, 0, 0, children, 0);
    }
    int fields = Schema.createFieldsVector(builder, new int[] {field});
    int schema = Schema.createSchema(builder, (short) 0, fields, 0, 0);
    builder.finishSizePrefixed(
        Message.createMessage(builder, (short) 0, MessageHeader.Schema, schema, 0, 0));
    String encoded = Base64.getEncoder().encodeToString(builder.sizedByteArray());
    editFooter(
        writeFile(name, "SELECT %s AS v".formatted(expression)),
        footer -> footer.addToKey_value_metadata(new KeyValue("ARROW:schema").setValue(encoded)));
  }

  private String resolve(String sql) {
    return sql.replace("$", directory.toString());
  }
}
