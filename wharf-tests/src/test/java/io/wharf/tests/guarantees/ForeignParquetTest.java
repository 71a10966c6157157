package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.format.FileCodec;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalTypes;
import org.apache.parquet.format.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** ADD FILES and COPY with the files and directories of other writers. */
class ForeignParquetTest extends ExternalFileTestBase {
  /**
   * The schema that pyarrow stores for the columns s and ns, which are durations in those units.
   */
  private static final String ARROW_SCHEMA =
      "/////6AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABAAAAABAAAANj///8AAAESEAAAABQAAAAEAAAAAAAAAAIAAABucwAAyv///wAAAwAQABQACAAGAAcADAAAABAAEAAAAAAAARIQAAAAGAAAAAQAAAAAAAAAAQAAAHMABgAIAAYABgAAAAAAAAAAAAAA";

  @Test
  void copySkipsHiddenTextFiles() throws IOException {
    for (String name : List.of("a.csv", ".a.csv", "_a.csv")) {
      Files.writeString(directory.resolve(name), "1\n");
    }
    client.execute("CREATE TABLE t (id integer)");
    assertThat(client.execute("COPY t FROM '" + directory + "/*.csv' (FORMAT csv)")).isOne();
  }

  @Test
  void copyRoundsTimestampsToTheColumnsPrecision() throws IOException {
    writeFile("a.parquet", "SELECT TIMESTAMP '2026-01-01 10:00:00.6' AS at");
    client.execute("CREATE TABLE t (at timestamp(0))", formatCopy("a.parquet"));
    assertThat(client.tryExecute(formatAddFiles("", "add"))).isEqualTo("42804");
    assertThat(client.query("SELECT at::text FROM t")).isEqualTo("2026-01-01 10:00:01");
  }

  @Test
  void skipsHiddenFilesAndReadsEveryExtension() throws Exception {
    for (String name :
        List.of(
            "a.parquet",
            "000000_0",
            "b.parq",
            "_k=1/c",
            ".a.parquet",
            "_backup/a.parquet",
            "_tmp.-ext-10000/a.parquet",
            ".Trash/x/a.parquet",
            "d.parquet._COPYING_")) {
      writeFile(".lake/" + name, "SELECT %d AS id".formatted(name.hashCode()));
    }
    Files.createFile(directory.resolve(".lake/_SUCCESS"));
    client.execute("CREATE TABLE t (id integer)", formatAddFiles(".lake/"));

    assertThat(client.queryLong("SELECT count(*) FROM t")).isEqualTo(4);
    assertThat(client.execute(formatCopy(".lake/"))).isEqualTo(4);
    assertThat(client.execute(formatCopy(".lake/**/*.parquet"))).isEqualTo(1);
    assertThat(client.execute(formatCopy(".lake/_back*/*"))).isEqualTo(1);
    assertThat(client.execute(formatCopy(".lake/.a.parquet"))).isEqualTo(1);
    Files.writeString(directory.resolve(".lake/e.orc"), "another format");
    assertThat(client.tryExecute(formatAddFiles(".lake/"))).isEqualTo("XX001");
  }

  @Test
  void partitionDirectoryOverridesColumnOfFile() throws Exception {
    writeFile("region=eu/a.parquet", "SELECT 1 AS id, 'us' AS region");
    client.execute("CREATE TABLE t (id integer, region text)");
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("42P16");

    client.execute(
        "DROP TABLE t",
        "CREATE TABLE t (id integer, region text) WITH (partitioning = 'region')",
        formatAddFiles(""));
    assertThat(client.query("SELECT * FROM t WHERE region = 'eu'")).isEqualTo("1 eu");
    client.execute("OPTIMIZE t");
    assertThat(client.query("SELECT * FROM t")).isEqualTo("1 eu");
  }

  @Test
  void copyRefusesAColumnThatDiffersFromItsDirectory() throws Exception {
    writeFile("region=eu/a.parquet", "SELECT unnest(['eu', 'us']) AS region");
    writeFile("region=us/b.parquet", "SELECT 'us' AS region");
    client.execute("CREATE TABLE t (region text)");
    assertThat(client.tryExecute(formatCopy("*/*"))).isEqualTo("22P04");
    assertThat(client.tryExecute(formatCopy(""))).isEqualTo("22P04");

    client.execute(formatCopy("*/b.parquet"), formatCopy("region=eu/*"));
    assertThat(client.query("SELECT string_agg(region, ',' ORDER BY region) FROM t"))
        .isEqualTo("eu,us,us");
  }

  @Test
  void copyParsesStringsAndDirectoryNames() throws Exception {
    String key = "00000000-0000-0000-0000-000000000007";
    writeFile("region=a/a.parquet", "SELECT '2026-01-02' AS shipped, '" + key + "' AS id");
    client.execute("CREATE TABLE t (shipped date, id uuid, region text)", formatCopy("*/*"));
    assertThat(client.query("SELECT * FROM t")).isEqualTo("2026-01-02 " + key + " a");

    writeFile("region=b/a.parquet", "SELECT 'soon' AS shipped, '" + key + "' AS id");
    assertThat(client.tryExecute(formatCopy("*/*"))).isEqualTo("22007");
  }

  @Test
  void nullTypeLoadsIntoAnyColumn() throws Exception {
    editFooter(
        writeFile("a.parquet", "SELECT 1 AS id, NULL::integer AS shipped"),
        footer ->
            footer
                .getSchema()
                .getLast()
                .setConverted_type(null)
                .setLogicalType(LogicalTypes.UNKNOWN));
    client.execute(
        "CREATE TABLE t (id integer, shipped date)", formatAddFiles(""), formatCopy("*"));

    assertThat(client.query("SELECT count(id), count(shipped) FROM t")).isEqualTo("2 0");
  }

  @Test
  void copyConvertsArrowDurations() throws Exception {
    Path file = writeFile("a.parquet", "SELECT -90::bigint AS s, 1500000::bigint AS ns");
    client.execute("CREATE TABLE t (s interval, ns interval)");
    assertThat(client.tryExecute(formatCopy("*"))).isEqualTo("42804");

    editFooter(
        file,
        footer ->
            footer.addToKey_value_metadata(new KeyValue("ARROW:schema").setValue(ARROW_SCHEMA)));
    client.execute(formatCopy("*"));
    assertThat(client.query("SELECT s::text, ns::text FROM t"))
        .isEqualTo("-00:01:30 00:00:00.0015");
  }

  @ParameterizedTest
  @CsvSource({
    "infinity, date, date, 22003",
    "infinity, timestamp, timestamp, 22008",
    "infinity, timestamp_ns, timestamp, 22008",
    "-infinity, timestamp_ns, timestamp, 22008"
  })
  void refusesInfinity(String value, String storedType, String type, String sqlState)
      throws Exception {
    writeFile("a.parquet", "SELECT 1 AS id, '%s'::%s AS v".formatted(value, storedType));
    client.execute("CREATE TABLE t (id integer, v " + type + ")");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo(sqlState);
    assertThat(client.tryExecute(formatCopy("*"))).isEqualTo(sqlState);
    client.execute("ALTER TABLE t DROP COLUMN v", formatAddFiles(""));
    assertThat(client.query("SELECT * FROM t")).isEqualTo("1");
  }

  @Test
  void refusesToAdoptWrongStatistics() throws Exception {
    client.execute("CREATE TABLE t (id bigint)");
    List<Consumer<Statistics>> defects =
        List.of(
            statistics -> statistics.setMax_value(statistics.getMin_value()),
            statistics -> statistics.setMin_value(statistics.getMax_value()),
            statistics -> statistics.setNull_count(0));
    for (Consumer<Statistics> defect : defects) {
      editFooter(
          writeFile("a.parquet", "SELECT nullif(i, 5) AS id FROM range(200000) r(i)"),
          footer -> defect.accept(getFirstChunk(footer).getStatistics()));
      assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("XX001");
    }

    client.execute(formatCopy("*"));
    assertThat(client.query("SELECT count(*), count(id) FROM t")).isEqualTo("200000 199999");
  }

  @Test
  void adoptsNarrowDecimalsIntoWideColumns() throws Exception {
    String query =
        "SELECT (i - 1.25)::decimal(9,2) AS a, i::decimal(18,2) AS b FROM range(%d) r(i)";
    writeFile("small.parquet", query.formatted(2));
    writeFile("large.parquet", query.formatted(1000));
    client.execute("CREATE TABLE t (a numeric(38,2), b numeric(20,2))", formatAddFiles(""));
    String totals = "SELECT sum(a), max(b), count(*) FROM t WHERE a < 0";

    assertThat(cluster.connect(1).query(totals)).isEqualTo("-3.00 1.00 4");
    client.execute("OPTIMIZE t");
    assertThat(client.query(totals)).isEqualTo("-3.00 1.00 4");
  }

  @Test
  void exportsParquetIntervalsWithoutLoss() throws Exception {
    Path file = directory.resolve("a.parquet");
    exportValue("interval '1 month 2 days 3.004 seconds'", file);
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      assertThat(duckDb.query("SELECT typeof(v), v::text FROM '" + file + "'"))
          .isEqualTo("INTERVAL 1 month 2 days 00:00:03.004");
    }
    Path other = directory.resolve("b.parquet");
    for (String value : List.of("-1 day", "-1 second", "1 microsecond", "1200 hours")) {
      assertThatThrownBy(() -> exportValue("interval '" + value + "'", other))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22008"));
    }

    exportValue("interval '-1 day'::text", other);
    client.execute("CREATE TABLE t (v interval)", formatCopy("*"));
    assertThat(client.queryRows("SELECT v::text FROM t"))
        .containsExactlyInAnyOrder("-1 days", "1 mon 2 days 00:00:03.004");
  }

  @Test
  void copiesStreamThatExceedsHalfOfQueryMemory() throws Exception {
    Path file =
        writeFile(
            "a.parquet", "SELECT i AS id, sha256(i::text) AS ignored FROM range(700000) r(i)");
    assertThat(Files.size(file)).isGreaterThan(QUERY_MEMORY_BYTES / 2);
    client.execute("CREATE TABLE t (id bigint)");
    try (InputStream input = Files.newInputStream(file)) {
      client
          .getConnection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN (FORMAT parquet)", input);
    }

    assertThat(client.query("SELECT count(*), sum(id) FROM t")).isEqualTo("700000 244999650000");
  }

  @Test
  void ignoresStatisticsOfEarlierAdoptionsUntilTheyPassVerification() throws Exception {
    Path wrongFile =
        writeFile("a.parquet", "SELECT i AS id, 1.5 AS price FROM range(1, 20001) r(i)");
    writeFile("b.parquet", "SELECT i AS id, 2.5 AS price FROM range(20001, 40001) r(i)");
    client.execute(
        "CREATE TABLE t (id bigint, price numeric(30, 1)) WITH (auto_compaction = false)",
        formatAddFiles(""));
    CommitService commits = cluster.getCommits();
    TableState table = commits.getFreshSnapshot().findTable("public", "t");
    client.execute("TRUNCATE t");
    editFooter(
        wrongFile,
        footer -> {
          var bounds = getFirstChunk(footer).getStatistics();
          bounds.setMax_value(bounds.getMin_value());
        });
    List<DataFile> files = new ArrayList<>();
    for (FileVersion version : table.getFiles()) {
      DataFile file = version.file();
      if (file.objectName().equals(wrongFile.toString())) {
        file =
            file.withVerification(
                Adoption.Verification.PASSED,
                Adoption.Verification.PASSED,
                List.of(ColumnStatistics.ofConstant(1, Value.of(1), file.rowCount())));
      }
      var stored =
          FileCodec.encodeFile(file).toBuilder()
              .setByteSize(Files.size(Path.of(file.objectName())));
      stored.getAdoptionBuilder().clearVerification();
      files.add(FileCodec.decodeFile(stored.build()));
    }
    TableDefinition definition = table.getDefinition();
    assertThat(
            MaintenanceCommits.tryCommit(
                commits,
                commits.getFreshSnapshot(),
                "ALTER TABLE",
                new Change.WriteRows(definition.id(), definition.schemaVersion(), files, Map.of())))
        .isTrue();
    String query = "SELECT count(*), sum(id) FROM t WHERE id IN (1, 7, 30000)";
    assertThat(client.query(query)).isEqualTo("3 30008");

    Supplier<TableState> currentTable = () -> commits.getFreshSnapshot().findTable(definition.id());
    Concurrency.waitUntil(
        "both files are verified",
        () ->
            currentTable.get().getFiles().stream()
                .noneMatch(
                    version ->
                        version.file().adoption().verification() == Adoption.Verification.PENDING));

    assertThat(client.query(query)).isEqualTo("3 30008");
    assertThat(client.queryLong("SELECT count(*) FROM t WHERE price > 2")).isEqualTo(20000);
    for (FileVersion version : currentTable.get().getFiles()) {
      DataFile file = version.file();
      if (file.objectName().equals(wrongFile.toString())) {
        assertThat(file.adoption().verification()).isEqualTo(Adoption.Verification.FAILED);
      } else {
        assertThat(file).isEqualTo(table.findFile(file.id()).file());
      }
    }
    assertThat(client.execute("DELETE FROM t WHERE id = 7")).isEqualTo(1);

    client.execute(
        "ALTER TABLE t ADD fee integer DEFAULT 5", "UPDATE t SET price = 0 WHERE id = 8");
    assertThat(client.query("SELECT id, fee FROM t WHERE id IN (8, 9) ORDER BY id"))
        .isEqualTo("8 5, 9 5");
  }

  @Test
  void distrustsNotNullAndPartitionThatWrongStatisticsImplied() throws Exception {
    Path path = writeFile("a.parquet", "FROM (VALUES (1, 1), (2, 1), (3, 1)) r(id, part)");
    client.execute(
        "CREATE TABLE t (id integer NOT NULL, part integer) WITH (partitioning = 'part', erase_key = 'id', auto_compaction = false)",
        formatAddFiles(""));
    CommitService commits = cluster.getCommits();
    TableState table = commits.getFreshSnapshot().findTable("public", "t");
    client.execute("TRUNCATE t", "ERASE FROM t WHERE id = 4");
    writeFile("a.parquet", "FROM (VALUES (1, 1), (NULL, 1), (3, 2), (4, 1)) r(id, part)");
    editFooter(
        path,
        footer ->
            footer
                .getRow_groups()
                .getFirst()
                .getColumns()
                .forEach(
                    column -> {
                      var bounds = column.getMeta_data().getStatistics();
                      bounds.setNull_count(0).setMax_value(bounds.getMin_value());
                    }));
    var stored =
        FileCodec.encodeFile(table.getFiles().getFirst().file()).toBuilder()
            .setId(DataFile.createId())
            .setRowCount(4)
            .setByteSize(Files.size(path));
    stored.getAdoptionBuilder().clearVerification();
    TableDefinition definition = table.getDefinition();
    MaintenanceCommits.tryCommit(
        commits,
        commits.getFreshSnapshot(),
        "ALTER TABLE",
        new Change.WriteRows(
            definition.id(),
            definition.schemaVersion(),
            List.of(FileCodec.decodeFile(stored.build())),
            Map.of()));

    assertThat(client.query("SELECT count(id), count(*) FROM t")).isEqualTo("3 4");
    assertThat(client.query("SELECT 1 WHERE 7 NOT IN (SELECT id FROM t)")).isEmpty();
    assertThat(
            client.query(
                "SELECT part FROM t WHERE part + 10 NOT IN (SELECT id FROM t) AND part > 0"))
        .isEmpty();
    assertThat(loadPublishedTable()).contains("statistics that are wrong");
    assertThat(client.execute("DELETE FROM t WHERE id IS NULL")).isOne();
    client.execute("ERASE FROM t LIKE t", "OPTIMIZE t");
    assertThat(loadPublishedTable()).contains("rows of another partition");
    client.execute("UPDATE t SET part = part");

    assertThat(loadPublishedTable()).contains("current-snapshot-id");
    assertThat(client.query("SELECT * FROM t ORDER BY id")).isEqualTo("1 1, 3 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeat('é', 40)",
        "repeat(chr(1114111), 9)",
        "''::text",
        "NULL::integer",
        "true",
        "'NaN'::float8",
        "-0.0::float8",
        "0.1::real",
        "1.5::numeric(30, 1)",
        "gen_random_uuid()",
        "'a '::char(4)",
        "decode(repeat('ff', 40), 'hex')",
        "now()"
      })
  void trustsPartitionsOfOwnFiles(String value) {
    client.execute(
        "CREATE TABLE t WITH (partitioning = 'v, month(created)') AS SELECT %s AS v, '1969-12-31 23:59Z'::timestamptz AS created"
            .formatted(value));

    assertThat(cluster.getCommits().getFreshSnapshot().findTable("public", "t").hasUntrustedFiles())
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"bigint|4000000000::uinteger", "timestamp|'2026-03-01'::timestamp_ns"})
  void publishesTypesThatIcebergLacksOnlyAfterRewrite(String type, String value)
      throws IOException {
    writeFile("a.parquet", "SELECT " + value + " AS v");
    client.execute("CREATE TABLE t (v " + type + ")", formatAddFiles(""));

    assertThat(loadPublishedTable()).contains("a column type that Iceberg lacks");
    client.execute("OPTIMIZE t");
    assertThat(loadPublishedTable()).contains("current-snapshot-id");
  }

  private static void exportValue(String expression, Path file) throws IOException, SQLException {
    try (OutputStream output = Files.newOutputStream(file)) {
      client
          .getConnection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT " + expression + " AS v) TO STDOUT (FORMAT parquet)", output);
    }
  }
}
