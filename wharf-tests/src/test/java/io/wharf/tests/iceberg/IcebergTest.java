package io.wharf.tests.iceberg;

import static io.wharf.tests.iceberg.Warehouse.executeInDuckDb;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Adoption, import and publication, with the Iceberg library as the independent reader. */
class IcebergTest extends IcebergTestBase {
  private static final Path ROOT = Path.of(System.getProperty("wharf.root"));
  private static final Path READERS = ROOT.resolve("wharf-tests/src/test/resources/iceberg");
  private static final String TYPED_COLUMNS =
      "id bigint NOT NULL, small smallint, flag boolean, single real, wide double precision, price numeric(9,2), total numeric(30,4), label text, blob bytea, day date, local timestamp, instant timestamptz";
  private static final String TYPED_VALUES =
      """
      i, i % 100, i % 2 = 0, i / 8.0, CASE WHEN i % 97 = 0 THEN 'NaN'::float8 ELSE i / 4.0 END, i / 100.0, i * 12345678901234567.8901,
      CASE WHEN i % 11 > 0 THEN 'région ' || i % 3 END, '\\x00ff'::bytea, DATE '1969-12-30' + (i % 4)::int,
      TIMESTAMP '1969-12-31 23:00' + i % 2 * INTERVAL '400 days', TIMESTAMPTZ '1969-11-30 23:00Z' + i % 3 * INTERVAL '20 days'""";

  private static final String ADOPTED_ROWS =
      "SELECT i AS ignored, 'name ' || i AS \"Name\", i::int AS id, CASE WHEN i >= 100 THEN 'a/b' WHEN i >= 10 THEN 'tiny' END AS region FROM range(20000) t(i)";
  private static final String ADOPTED_DEFINITION =
      " (id bigint NOT NULL, name text, region text) WITH (partitioning = 'region', auto_compaction = false)";

  @Test
  void importsPositionAndEqualityDeletesBySequenceNumber() throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    DataFile east = source.writeRows("east", 0, 300);
    DataFile unknown = source.writeRows(null, 0, 20);
    source
        .table
        .newAppend()
        .appendFile(east)
        .appendFile(unknown)
        .appendFile(source.writeRows("west", 0, 50))
        .commit();
    // Position deletes reach the rows of their own commit, and equality deletes do not.
    DataFile sameCommit = source.writeRows("east", 0, 10);
    source
        .table
        .newRowDelta()
        .addRows(sameCommit)
        .addDeletes(source.writePositionDeletes(sameCommit, 9))
        .addDeletes(source.writePositionDeletes(east, 1, 299))
        .addDeletes(source.writePositionDeletes(unknown, LongStream.range(0, 20).toArray()))
        .addDeletes(source.writeEqualityDeletes("east", "id", 1L, 2L, 3L))
        .addDeletes(source.writeEqualityDeletes("west", "label", null, "label 1"))
        .commit();
    source
        .table
        .updateSchema()
        .renameColumn("label", "title")
        .addColumn("added", Types.IntegerType.get())
        .commit();

    assertImported(source, "positions");
    assertThat(warehouse.queryRow("SELECT count(*), count(*) FILTER (WHERE id = 2) FROM positions"))
        .isEqualTo("339 2");
    warehouse.execute("UPDATE positions SET added = 1 WHERE id < 5");
    warehouse.assertPublished("positions");
  }

  @Test
  void importsVectorsAndGlobalDeletesOnDroppedColumn() throws Exception {
    LibraryTable source = new LibraryTable(directory, 3);
    DataFile east = source.writeRows("east", 0, 9000);
    source.table.newAppend().appendFile(east).appendFile(source.writeRows("west", 0, 40)).commit();
    source.table.newRowDelta().addDeletes(source.writeVector(east, 0, 8999)).commit();
    source.table.updateSpec().removeField("region").removeField("day_month").commit();
    source
        .table
        .newRowDelta()
        .addDeletes(source.writeEqualityDeletes(null, "label", "label 2"))
        .commit();
    source.table.newAppend().appendFile(source.writeRows("north", 0, 10)).commit();
    assertImported(source, "vectors");

    source.table.updateSchema().deleteColumn("label").commit();
    warehouse.execute("CREATE TABLE dropped FROM ICEBERG '" + source.getMetadataLocation() + "'");
    assertThat(warehouse.queryRow("SELECT count(*), sum(id) FROM dropped"))
        .isEqualTo(warehouse.queryRow("SELECT count(*), sum(id) FROM vectors"));
    warehouse.execute("DELETE FROM dropped WHERE id % 10 = 1");
    warehouse.assertPublished("dropped");
  }

  @Test
  void refusesImportOfPublishedCopiesOfInlineFiles() throws Exception {
    warehouse.execute("CREATE TABLE inlined (id bigint)", "INSERT INTO inlined VALUES (1), (2)");
    assertThat(
            warehouse.queryRow(
                "SELECT count(*) FROM system.files WHERE table_name = 'inlined' AND is_inline"))
        .isEqualTo("1");
    String location =
        ((HasTableOperations) warehouse.loadTable("inlined"))
            .operations()
            .current()
            .metadataFileLocation();

    warehouse.assertRefused("CREATE TABLE reimported FROM ICEBERG '" + location + "'", "22023");
  }

  @Test
  void refusesIcebergTablesThatItWouldMisread() throws Exception {
    LibraryTable source = new LibraryTable(directory, 3);
    source
        .table
        .newAppend()
        .appendFile(
            DataFiles.builder(source.table.spec())
                .copy(source.writeRows("east", 0, 1))
                .withFormat(FileFormat.ORC)
                .build())
        .commit();
    warehouse.assertRefused(
        "CREATE TABLE refused FROM ICEBERG '" + source.getMetadataLocation() + "'", "0A000");
    warehouse.assertRefused("CREATE TABLE refused FROM ICEBERG '" + directory + "'", "58P01");
  }

  @Test
  void refusesEqualityDeletesThatDependOnTheDefaultOfADroppedColumn() throws Exception {
    LibraryTable source = createTableWithInitialDefault();
    source.table.newRowDelta().addDeletes(source.writeEqualityDeletes("east", "rank", 7)).commit();
    source.table.updateSchema().deleteColumn("rank").commit();

    warehouse.assertRefused(
        "CREATE TABLE resurrected FROM ICEBERG '" + source.getMetadataLocation() + "'", "0A000");
  }

  @Test
  void refusesEqualityDeletesOnDroppedPartitionColumnThatFileLacks() throws Exception {
    LibraryTable source = createMigratedTable("SELECT 1::bigint AS id");
    source
        .table
        .newRowDelta()
        .addDeletes(source.writeEqualityDeletes("east", "region", "east"))
        .commit();
    source.table.updateSpec().removeField("region").commit();
    source.table.updateSchema().deleteColumn("region").commit();

    warehouse.assertRefused(
        "CREATE TABLE revived FROM ICEBERG '" + source.getMetadataLocation() + "'", "0A000");
  }

  @Test
  void appliesEqualityDeletesToWidenedPartitionValue() throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    source.table.updateSchema().addColumn("zone", Types.DecimalType.of(9, 0)).commit();
    source.table.updateSpec().addField("zone").commit();
    PartitionData partition = new PartitionData(source.table.spec().partitionType());
    partition.set(2, BigDecimal.TEN);
    Path file = directory.resolve("hive.parquet");
    executeInDuckDb("COPY (SELECT 1::bigint AS id) TO '" + file + "' (FIELD_IDS {id: 1})");
    Path deletes = directory.resolve("deletes.parquet");
    executeInDuckDb(
        "COPY (SELECT 10::decimal(9) AS zone) TO '" + deletes + "' (FIELD_IDS {zone: 5})");
    source.table.newAppend().appendFile(source.describeFile(file, partition)).commit();
    source
        .table
        .newRowDelta()
        .addDeletes(source.describeEqualityDeletes(deletes, partition, 5))
        .commit();
    source.table.updateSchema().updateColumn("zone", Types.DecimalType.of(20, 0)).commit();

    warehouse.execute("CREATE TABLE widened FROM ICEBERG '" + source.getMetadataLocation() + "'");
    assertThat(warehouse.queryRow("SELECT count(*) FROM widened")).isEqualTo("0");
  }

  @Test
  void refusesEqualityDeletesThatExceedMemory() throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    DataFile rows = source.writeRows("east", 0, 1);
    Path deletes = directory.resolve("deletes.parquet");
    executeInDuckDb(
        "COPY (FROM range(40000000) t(id)) TO '"
            + deletes
            + "' (FIELD_IDS {id: 1}, PARQUET_VERSION v2)");
    source.table.newAppend().appendFile(rows).commit();
    source
        .table
        .newRowDelta()
        .addDeletes(source.describeEqualityDeletes(deletes, rows.partition(), 1))
        .commit();

    warehouse.assertRefused(
        "CREATE TABLE oversized FROM ICEBERG '" + source.getMetadataLocation() + "'", "53200");
  }

  @Test
  void prefersValuesOfFormerPartitionFieldToMappedColumns() throws Exception {
    LibraryTable source = createMigratedTable("SELECT 1::bigint AS id, 'stale' AS region");
    source.table.updateSpec().removeField("region").commit();

    assertImported(source, "repartitioned");
  }

  @Test
  void refusesMappedStructWhoseFieldWasReplaced() throws Exception {
    LibraryTable source = createMigratedTable("SELECT 1::bigint AS id, {'x': 1, 'y': 2} AS point");
    source
        .table
        .updateSchema()
        .addColumn(
            "point",
            Types.StructType.of(
                Types.NestedField.optional(1, "x", Types.IntegerType.get()),
                Types.NestedField.optional(2, "y", Types.IntegerType.get())))
        .commit();
    String mapping = NameMappingParser.toJson(MappingUtil.create(source.table.schema()));
    source.table.updateSchema().deleteColumn("point.y").commit();
    source.table.updateSchema().addColumn("point", "y", Types.IntegerType.get()).commit();
    source.table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();

    warehouse.assertRefused(
        "CREATE TABLE remapped FROM ICEBERG '" + source.getMetadataLocation() + "'", "0A000");
  }

  @Test
  void prefersPartitionValuesToMappedColumns() throws Exception {
    LibraryTable source = createMigratedTable("SELECT 1::bigint AS id, 'stale' AS region");

    assertImported(source, "migrated");
    assertThat(warehouse.queryRow("SELECT region FROM migrated")).isEqualTo("east");
    warehouse.assertPublished("migrated");
  }

  @Test
  void publishesIdentityPartitionsOfEveryTypeUnderAnyTableName() throws Exception {
    warehouse.execute(
        "CREATE TABLE \"a b+c\" ("
            + TYPED_COLUMNS
            + ", key uuid, clock time) WITH (partitioning = 'small, flag, single, wide, price, total, label, blob, day, local, instant, key, clock')",
        "INSERT INTO \"a b+c\" SELECT "
            + TYPED_VALUES
            + ", gen_random_uuid(), TIME '12:30:01' FROM generate_series(97, 99) s(i)",
        "INSERT INTO \"a b+c\" (id) VALUES (1), (2)",
        "DELETE FROM \"a b+c\" WHERE id = 2");

    Table table = warehouse.loadTable("a b+c");
    warehouse.assertSameRows(table, table.schema(), Expressions.alwaysTrue(), "\"a b+c\"");
  }

  @Test
  void adoptsEachFileOnceAndNeverDeletesIt() throws Exception {
    String addFiles = createAdoptedTable("adopted");
    String totals =
        "SELECT count(*), sum(id), count(name), count(*) FILTER (WHERE region = 'a/b'), count(region) FROM adopted";
    assertThat(warehouse.queryRow(totals)).isEqualTo("20000 199990000 20000 19900 19990");
    long version = warehouse.loadTable("adopted").currentSnapshot().snapshotId();
    List<Path> files = listFiles(directory);

    warehouse.execute(
        "ALTER TABLE adopted RENAME name TO title",
        "DELETE FROM adopted WHERE id < 10 OR id = 500",
        "UPDATE adopted SET title = region WHERE id IN (50, 5000)",
        addFiles);
    warehouse.assertPublished("adopted");
    warehouse.execute("OPTIMIZE adopted", addFiles);
    assertThat(
            warehouse.queryRow("SELECT count(*), max(title) FILTER (WHERE id = 5000) FROM adopted"))
        .isEqualTo("19989 a/b");
    assertThat(
            warehouse.queryRow(
                "SELECT count(*), sum(id) FROM adopted FOR VERSION AS OF " + version))
        .isEqualTo("20000 199990000");

    warehouse.execute("RESTORE TABLE adopted TO VERSION AS OF " + version, addFiles);
    assertThat(warehouse.queryRow(totals.replace("name", "title")))
        .isEqualTo("20000 199990000 20000 19900 19990");
    warehouse.assertPublished("adopted");

    executeInDuckDb(
        "COPY (SELECT [1] AS nested, -1 AS id, 'old name' AS \"Name\") TO '"
            + directory
            + "/late.parquet'");
    warehouse.execute(addFiles);
    assertThat(warehouse.queryRow("SELECT title FROM adopted WHERE id < 0")).isEqualTo("old name");
    warehouse.assertPublished("adopted");
    warehouse.execute("DROP TABLE adopted", "VACUUM RETAIN '0 seconds'");
    assertThat(listFiles(directory)).containsAll(files);
  }

  @Test
  void copiesInt96AsItAdoptsItInAnyTimeZone() throws Exception {
    Path file = directory.resolve("int96.parquet");
    MessageType schema =
        MessageTypeParser.parseMessageType("message m { required int96 instant; }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      int julianDayOfEpoch = 2_440_588;
      writer.write(new SimpleGroup(schema).append("instant", new NanoTime(julianDayOfEpoch, 0)));
    }
    warehouse.execute(
        "CREATE TABLE instants (instant timestamptz)",
        "ALTER TABLE instants ADD FILES '" + file + "'",
        "BEGIN",
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "COPY instants FROM '" + file + "' (FORMAT parquet)",
        "COMMIT");

    assertThat(warehouse.queryRow("SELECT count(*) FROM instants WHERE instant = '1970-01-01Z'"))
        .isEqualTo("2");
  }

  @Test
  void copiesUnannotatedByteArraysAsValidatedText() throws Exception {
    Path file = directory.resolve("bytes.parquet");
    String copy = "COPY words FROM '" + file + "' (FORMAT parquet)";
    executeInDuckDb("COPY (FROM (VALUES (encode('Zoë')), (NULL)) t(word)) TO '" + file + "'");
    warehouse.execute("CREATE TABLE words (word text)", copy);
    assertThat(warehouse.queryRow("SELECT count(*), max(word) FROM words")).isEqualTo("2 Zoë");

    executeInDuckDb("COPY (SELECT '\\xFF'::blob AS word) TO '" + file + "'");
    warehouse.assertRefused(copy, "22021");
  }

  @Test
  void skipsTheFilesOfUncommittedJobs() throws Exception {
    Path file = directory.resolve("part.parquet");
    executeInDuckDb("COPY (SELECT 1 AS id) TO '" + file + "'");
    for (String name : List.of("_temporary", ".spark-staging-7", ".hive-staging_hive_7")) {
      Files.copy(file, Files.createDirectory(directory.resolve(name)).resolve("part.parquet"));
    }
    warehouse.execute(
        "CREATE TABLE committed (id integer)",
        "ALTER TABLE committed ADD FILES '" + directory + "/'");

    assertThat(warehouse.queryRow("SELECT count(*) FROM committed")).isEqualTo("1");
  }

  @Test
  void refusesFilesThatBreakTheTableDefinition() throws Exception {
    warehouse.execute(
        "CREATE TABLE strict (id integer NOT NULL, day date, note text) WITH (partitioning = 'month(day)')");
    Map<String, String> sqlStatesByQuery =
        Map.of(
            "(SELECT NULL::int AS id)", "23502",
            "(SELECT 'no id' AS note)", "23502",
            "(SELECT 1::bigint AS id)", "42804",
            "(SELECT 1 AS other)", "42703",
            "(SELECT 1 AS id, DATE '2026-01-31' + i::int AS day FROM range(2) t(i))", "42P16",
            "(SELECT 1 AS id, [1] AS note)", "42804");
    for (Map.Entry<String, String> refusal : sqlStatesByQuery.entrySet()) {
      executeInDuckDb("COPY " + refusal.getKey() + " TO '" + directory + "/file.parquet'");
      warehouse.assertRefused(
          "ALTER TABLE strict ADD FILES '" + directory + "/'", refusal.getValue());
    }
    executeInDuckDb(
        "COPY (SELECT 1 AS id) TO '" + directory + "/file.parquet' (FIELD_IDS {id: 2})");
    warehouse.assertRefused("ALTER TABLE strict ADD FILES '" + directory + "/'", "42804");
    Files.writeString(directory.resolve("file.parquet"), "not Parquet");
    warehouse.assertRefused("ALTER TABLE strict ADD FILES '" + directory + "/'", "XX001");
    warehouse.execute("INSERT INTO strict VALUES (1)");
    warehouse.assertRefused(
        "ALTER TABLE strict ADD FILES '" + clusterDirectory + "/store/data/'", "22023");
    assertThat(warehouse.queryRow("SELECT count(*) FROM strict")).isEqualTo("1");
  }

  @Test
  void adoptsFilesWithoutStatisticsOnlyIfNoRuleNeedsThem() throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    source
        .table
        .updateProperties()
        .set("write.parquet.stats-enabled.column.label", "false")
        .commit();
    String addFiles =
        " ADD FILES '" + Path.of(URI.create(source.writeRows("east", 1, 5).location())) + "'";
    warehouse.execute(
        "CREATE TABLE unproven (id bigint, region text, label text, day date) WITH (partitioning = 'label')",
        "CREATE TABLE required (id bigint, region text, label text NOT NULL, day date)",
        "CREATE TABLE lenient (LIKE unproven)",
        "ALTER TABLE lenient" + addFiles);
    warehouse.assertRefused("ALTER TABLE unproven" + addFiles, "42P16");
    warehouse.assertRefused("ALTER TABLE required" + addFiles, "23502");
    assertThat(
            warehouse.queryRow(
                "SELECT count(*) FROM lenient WHERE label = 'label 1' OR label IS NULL"))
        .isEqualTo("2");
    warehouse.assertPublished("lenient");
  }

  @Test
  void validatesTransactionsAgainstConcurrentAdoption() throws Exception {
    String addFiles = createAdoptedTable("raced");
    executeInDuckDb("COPY (SELECT -1 AS id) TO '" + directory + "/second.parquet'");
    assertConflicts(addFiles, addFiles);
    executeInDuckDb("COPY (SELECT -2 AS id) TO '" + directory + "/third.parquet'");
    assertConflicts("DELETE FROM raced WHERE id < 0", addFiles);
    assertThat(warehouse.queryRow("SELECT count(*) FROM raced WHERE id < 0")).isEqualTo("2");
  }

  @Test
  void publishesRowsAndPartitionsAfterEachKindOfChange() throws Exception {
    warehouse.execute(
        "CREATE TABLE typed ("
            + TYPED_COLUMNS
            + ", key uuid, clock time) WITH (partitioning = 'month(instant), year(local), flag', auto_compaction = false)");
    assertThat(warehouse.loadTable("typed").newScan().planFiles()).isEmpty();
    for (String statement :
        List.of(
            "INSERT INTO typed SELECT "
                + TYPED_VALUES
                + ", gen_random_uuid(), TIME '12:30:01' FROM generate_series(1, 2000) s(i)",
            "DELETE FROM typed WHERE id % 7 = 0",
            "UPDATE typed SET label = 'changed' WHERE id % 13 = 0",
            "ALTER TABLE typed RENAME label TO title, DROP blob, ADD blob integer",
            "OPTIMIZE typed",
            "MERGE INTO typed USING generate_series(1990, 2010) s(i) ON id = i WHEN MATCHED THEN UPDATE SET blob = 1 WHEN NOT MATCHED THEN INSERT (id) VALUES (i)")) {
      warehouse.execute(statement);
      warehouse.assertPublished("typed");
    }
    Table table = warehouse.loadTable("typed");
    Map<String, Expression> filters =
        Map.of(
            "instant < '1969-12-01Z'", Expressions.lessThan("instant", "1969-12-01T00:00:00+00:00"),
            "instant >= '1970-01-01Z'",
                Expressions.greaterThanOrEqual("instant", "1970-01-01T00:00:00+00:00"),
            "local > '1971-01-01'", Expressions.greaterThan("local", "1971-01-01T00:00:00"),
            "flag IS NULL", Expressions.isNull("flag"),
            "price = 0.05", Expressions.equal("price", new BigDecimal("0.05")),
            "title = 'région 2'", Expressions.equal("title", "région 2"));
    for (Map.Entry<String, Expression> filter : filters.entrySet()) {
      warehouse.assertSameRows(
          table, table.schema(), filter.getValue(), "typed WHERE " + filter.getKey());
    }
  }

  @Test
  void filtersFindDefaultsOfColumnsThatFilesLack() throws Exception {
    warehouse.execute(
        "CREATE TABLE defaulted (id integer) WITH (partitioning = 'bucket(id, 2)', auto_compaction = false)",
        "INSERT INTO defaulted VALUES (1), (2), (3)",
        "ALTER TABLE defaulted ADD channel text DEFAULT 'web'",
        "INSERT INTO defaulted VALUES (4, 'web'), (5, 'app'), (6, NULL)",
        "ALTER TABLE defaulted ADD rank integer DEFAULT 0");
    for (String statement :
        List.of(
            "DELETE FROM defaulted WHERE id IN (1, 5)",
            "INSERT INTO defaulted VALUES (7, 'web', 1)")) {
      warehouse.execute(statement);
      Table table = warehouse.loadTable("defaulted");
      // Iceberg 1.10 applies a residual filter to the missing column as if it were NULL.
      try (var tasks = table.newScan().filter(Expressions.equal("rank", 0)).planFiles()) {
        assertThat(tasks)
            .isNotEmpty()
            .allMatch(task -> task.residual().op() == Expression.Operation.TRUE);
      }
      Map<String, Expression> filters =
          Map.of(
              "channel = 'web'", Expressions.equal("channel", "web"),
              "channel IS NULL", Expressions.isNull("channel"),
              "rank < 1", Expressions.lessThan("rank", 1));
      for (Map.Entry<String, Expression> filter : filters.entrySet()) {
        warehouse.assertSameRows(
            table, table.schema(), filter.getValue(), "defaulted WHERE " + filter.getKey());
      }
    }
  }

  @Test
  void omitsPartitionFieldsThatReadersMisread() throws Exception {
    warehouse.execute(
        "CREATE TABLE omitted WITH (partitioning = 'id, delay, key, zero') AS SELECT 1 AS id, interval '1 day' AS delay, gen_random_uuid() AS key, 0::float8 AS zero");

    assertThat(warehouse.loadTable("omitted").spec().identitySourceIds()).containsExactly(1);
  }

  @Test
  void refusesOnlyPyIcebergUntilFilesHaveTheirColumns() throws Exception {
    createAdoptedTable("hive");
    warehouse.assertPublished("hive");
    assertThat(loadAsPyIceberg("hive")).contains("run OPTIMIZE");
    warehouse.execute("OPTIMIZE hive", "ALTER TABLE hive ADD channel text DEFAULT 'web'");
    assertThat(loadAsPyIceberg("hive")).contains("current-snapshot-id");

    warehouse.execute("ALTER TABLE hive ADD day date DEFAULT '2026-01-01'");
    assertThat(loadAsPyIceberg("hive")).contains("UPDATE");
    warehouse.execute("UPDATE hive SET day = day");
    assertThat(loadAsPyIceberg("hive")).contains("current-snapshot-id");
  }

  private static String loadAsPyIceberg(String tableName) throws Exception {
    URI uri = URI.create(warehouse.getCatalogUri() + "/v1/namespaces/public/tables/" + tableName);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(uri).header("User-Agent", "PyIceberg/0.11.1").build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  @Test
  void publishesImportedRowIdsOnlyAfterRewrite() throws Exception {
    LibraryTable source = new LibraryTable(directory, 3);
    Path file = directory.resolve("rewritten.parquet");
    executeInDuckDb(
        "COPY (SELECT 1::bigint AS id, DATE '1969-11-01' AS day, 1::bigint AS _row_id) TO '"
            + file
            + "' (FIELD_IDS {id: 1, day: 4, _row_id: 2147483540})");
    source
        .table
        .newAppend()
        .appendFile(source.describeFile(file, source.writeRows("east", 0, 1).partition()))
        .commit();
    warehouse.execute(
        "BEGIN",
        "CREATE TABLE numbered FROM ICEBERG '" + source.getMetadataLocation() + "'",
        "ALTER TABLE numbered SET (auto_compaction = false)",
        "COMMIT",
        "INSERT INTO numbered (id) VALUES (2)");

    assertThat(loadAsPyIceberg("numbered")).contains("row ids");
    warehouse.execute("OPTIMIZE numbered");
    assertThat(warehouse.readLineage("numbered").values().stream().map(List::getFirst))
        .containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void compactsTableWithColumnNamedLikeRowId() throws Exception {
    warehouse.execute(
        "CREATE TABLE audit WITH (auto_compaction = false) AS SELECT 1 AS _row_id",
        "INSERT INTO audit VALUES (2)",
        "OPTIMIZE audit");

    try (var tasks = warehouse.loadTable("audit").newScan().planFiles();
        var reader =
            ParquetFileReader.open(
                new LocalInputFile(
                    Path.of(tasks.iterator().next().file().location().replace("file:", ""))))) {
      assertThat(reader.getFileMetaData().getSchema().getFields())
          .extracting(field -> field.getName())
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void preservesLineageThroughUpdateAndCompaction() throws Exception {
    warehouse.execute(
        "CREATE TABLE traced (id integer, note text) WITH (auto_compaction = false)",
        "INSERT INTO traced VALUES (1), (2)",
        "INSERT INTO traced VALUES (3), (4)");
    Map<Object, List<Object>> before = warehouse.readLineage("traced");
    assertThat(before.values().stream().map(List::getFirst))
        .containsExactlyInAnyOrder(0L, 1L, 2L, 3L);
    warehouse.execute("UPDATE traced SET note = 'changed' WHERE id = 3");
    Map<Object, List<Object>> updated = warehouse.readLineage("traced");
    assertThat(updated.get(4)).isEqualTo(before.get(4));
    assertThat(updated.get(3).getFirst()).isEqualTo(before.get(3).getFirst());
    assertThat((Long) updated.get(3).getLast()).isGreaterThan((Long) before.get(3).getLast());
    warehouse.execute("OPTIMIZE traced");
    assertThat(warehouse.readLineage("traced")).isEqualTo(updated);
  }

  @Test
  void rewritesOnlyChangedManifests() throws Exception {
    executeInDuckDb("COPY (SELECT 1 AS id FROM range(2)) TO '" + directory + "/0.parquet'");
    for (int i = 1; i < 2200; i++) {
      Files.copy(directory.resolve("0.parquet"), directory.resolve(i + ".parquet"));
    }
    warehouse.execute(
        "CREATE TABLE many (id integer) WITH (auto_compaction = false)",
        "ALTER TABLE many ADD FILES '" + directory + "/' WITH (copied_files = 'add')");
    List<String> before = listManifests("many");
    warehouse.execute("INSERT INTO many VALUES (2), (3)", "DELETE FROM many WHERE id = 2");
    assertThat(before).hasSize(3);
    assertThat(listManifests("many")).hasSize(5).containsAll(before);
    warehouse.execute("DELETE FROM many WHERE id = 3");
    assertThat(listManifests("many")).isEqualTo(before);
    warehouse.execute("DROP TABLE many");
  }

  @Test
  void keepsPublishedSnapshotThroughVacuum() throws Exception {
    warehouse.execute("CREATE TABLE kept AS SELECT 1 AS id");
    Table published = warehouse.loadTable("kept");
    warehouse.execute(
        "UPDATE kept SET id = 2", "VACUUM kept RETAIN '0 seconds'", "VACUUM RETAIN '0 seconds'");
    assertThat(Warehouse.readRows(published, published.schema(), Expressions.alwaysTrue()))
        .containsExactly("[1]");
  }

  @Test
  void hidesErasedRowsAndEndsOlderPublicationsAtPurge() throws Exception {
    String addFiles = createAdoptedTable("erased");
    String columns =
        " (id bigint NOT NULL, name text, region text) WITH (partitioning = 'region', ";
    warehouse.execute(
        "ALTER TABLE erased SET (erase_key = 'id', unique_key = 'id')",
        "CREATE TABLE barred" + columns + "erase_key = 'id')",
        "ERASE FROM barred WHERE id = 500",
        "CREATE TABLE keyed" + columns + "unique_key = 'region')");
    warehouse.assertRefused(addFiles.replace("TABLE erased", "TABLE barred"), "23514");
    warehouse.assertRefused(addFiles.replace("TABLE erased", "TABLE keyed"), "23505");
    Path oldManifestList =
        Path.of(
            warehouse
                .loadTable("erased")
                .currentSnapshot()
                .manifestListLocation()
                .replace("file:", ""));
    List<Path> adoptedFiles = listFiles(directory);

    warehouse.execute("ERASE FROM erased WHERE id = 500");
    warehouse.assertPublished("erased");
    warehouse.execute("OPTIMIZE erased PURGE");
    warehouse.assertPublished("erased");
    assertThat(oldManifestList).exists();
    warehouse.execute("VACUUM erased", addFiles);

    warehouse.assertPublished("erased");
    assertThat(oldManifestList).doesNotExist();
    assertThat(adoptedFiles).allMatch(Files::exists);
    assertThat(
            warehouse.queryRow(
                "SELECT state, (SELECT count(*) FROM erased) FROM system.erasures WHERE table_name = 'erased'"))
        .isEqualTo("residual 19999");
  }

  @Test
  void publishesLocationThatHoldsNoObject() throws Exception {
    warehouse.execute("CREATE TABLE located AS SELECT 1 AS id");

    assertThat(Path.of(warehouse.loadTable("located").location().replace("file:", "")))
        .doesNotExist();
  }

  @Test
  void disablesVectorizedReaderThatCannotDecodeItsStrings() throws Exception {
    warehouse.execute("CREATE TABLE strings AS SELECT 'a' AS name");

    assertThat(warehouse.loadTable("strings").properties())
        .containsEntry("read.parquet.vectorization.enabled", "false");
  }

  @Test
  void omitsBoundsOfFilesWithErasedRowsUntilPurge() throws Exception {
    warehouse.execute(
        "CREATE TABLE bounded WITH (erase_key = 'id') AS SELECT generate_series(1, 9) AS id",
        "DELETE FROM bounded WHERE id = 1");
    assertThat(listLowerBounds("bounded")).containsExactly(1);

    warehouse.execute("ERASE FROM bounded WHERE id = 1");
    assertThat(listLowerBounds("bounded")).isEmpty();

    warehouse.execute("OPTIMIZE bounded PURGE");
    assertThat(listLowerBounds("bounded")).containsExactly(2);
  }

  @Test
  void publishesMembersWithoutKeysOfTheirDomain() throws Exception {
    warehouse.execute(
        "CREATE ERASE DOMAIN published AS bigint",
        "ERASE FROM DOMAIN published WHERE VALUE = 1",
        "CREATE TABLE joined AS SELECT generate_series(1, 3) AS id");
    assertThat(listLowerBounds("joined")).containsExactly(1);

    warehouse.execute(
        "ALTER TABLE joined SET (erase_key = 'id', erase_domain = 'published')",
        "CREATE TABLE inherited AS TABLE joined");
    assertThat(listLowerBounds("joined")).isEmpty();
    assertThat(listLowerBounds("inherited")).containsExactly(2);
    warehouse.execute("ERASE FROM DOMAIN published WHERE VALUE = 2");

    for (String name : List.of("joined", "inherited")) {
      warehouse.assertPublished(name);
      assertThat(listLowerBounds(name)).isEmpty();
      assertThat(warehouse.loadTable(name).properties()).doesNotContainKey("tombstone_sets");
      warehouse.execute("OPTIMIZE %s PURGE".formatted(name));
      assertThat(listLowerBounds(name)).containsExactly(3);
    }
  }

  private static List<Integer> listLowerBounds(String tableName) throws IOException {
    List<Integer> bounds = new ArrayList<>();
    try (var tasks = warehouse.loadTable(tableName).newScan().includeColumnStats().planFiles()) {
      for (var task : tasks) {
        if (task.file().lowerBounds() != null) {
          task.file()
              .lowerBounds()
              .values()
              .forEach(
                  bound -> bounds.add(Conversions.fromByteBuffer(Types.IntegerType.get(), bound)));
        }
      }
    }
    return bounds;
  }

  @Test
  void servesCatalogReadOnly() throws Exception {
    warehouse.execute("CREATE SCHEMA sales", "CREATE TABLE sales.orders (id integer)");
    TableIdentifier orders = TableIdentifier.of("sales", "orders");
    assertThat(warehouse.catalog.listNamespaces())
        .contains(Namespace.of("public"), Namespace.of("sales"));
    assertThat(warehouse.catalog.listTables(Namespace.of("sales"))).containsExactly(orders);
    assertThat(warehouse.catalog.tableExists(orders)).isTrue();
    assertThat(warehouse.catalog.namespaceExists(Namespace.of("absent"))).isFalse();
    assertThatThrownBy(() -> warehouse.loadTable("absent"))
        .isInstanceOf(NoSuchTableException.class);
    assertThatThrownBy(() -> warehouse.catalog.dropTable(orders, false))
        .isInstanceOfAny(UnsupportedOperationException.class, ForbiddenException.class);
  }

  @Test
  void runsMigrationGuide() throws Exception {
    executeInDuckDb(
        "COPY (SELECT i AS shipment_id, i % 50 AS customer_id, DATE '2026-01-01' + (i % 3)::int AS ship_date FROM range(100) t(i)) TO '"
            + directory
            + "/shipments' (FORMAT parquet, PARTITION_BY ship_date)");
    LibraryTable customers = new LibraryTable(directory.resolve("customers"), 2);
    customers.table.newAppend().appendFile(customers.writeRows("east", 0, 50)).commit();
    String guide =
        Files.readString(ROOT.resolve("docs/guides/migration.md"))
            .replace("s3://lake", directory.toString())
            .replace("current.metadata", "v2.metadata");
    for (Matcher block = Pattern.compile("(?s)```sql\n(.*?);\n```").matcher(guide);
        block.find(); ) {
      warehouse.execute(block.group(1).split(";\n", -1));
    }
    for (Path file : listFiles(directory)) {
      Files.delete(file);
    }
    assertThat(
            warehouse.queryRow("SELECT count(*) FROM shipments JOIN customers ON customer_id = id"))
        .isEqualTo("98");
    warehouse.assertPublished("shipments");
  }

  @Test
  @EnabledIfSystemProperty(named = "wharf.python", matches = ".+")
  void matchesPyIceberg() throws Exception {
    assertReaderMatches(
        "python", System.getProperty("wharf.python"), READERS + "/read_with_pyiceberg.py");
  }

  @Test
  @EnabledIfSystemProperty(named = "wharf.python", matches = ".+")
  void importsFixedPartitionsOfPyIceberg() throws Exception {
    runProcess(
        List.of(
            System.getProperty("wharf.python"),
            READERS + "/write_with_pyiceberg.py",
            directory.toString()));
    warehouse.execute("CREATE TABLE coded FROM ICEBERG '" + directory + "/v1.metadata.json'");

    for (String condition :
        List.of(
            "id = 1 AND code = '\\x616200ff'",
            "id = 2 AND code = '\\x0878797a'",
            "id = 3 AND code IS NULL")) {
      assertThat(warehouse.queryRow("SELECT count(*) FROM coded WHERE " + condition))
          .isEqualTo("1");
    }
  }

  @Test
  void importsFixedPartitionsOfJavaLibrary() throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    source.table.updateSchema().addColumn("code", Types.FixedType.ofLength(2)).commit();
    source.table.updateSpec().addField("code").commit();
    PartitionData partition = new PartitionData(source.table.spec().partitionType());
    partition.set(2, ByteBuffer.wrap(new byte[] {1, -1}));
    Path file = directory.resolve("hive.parquet");
    executeInDuckDb("COPY (SELECT 1::bigint AS id) TO '" + file + "' (FIELD_IDS {id: 1})");
    source.table.newAppend().appendFile(source.describeFile(file, partition)).commit();

    warehouse.execute("CREATE TABLE prefixed FROM ICEBERG '" + source.getMetadataLocation() + "'");
    assertThat(warehouse.queryRow("SELECT id FROM prefixed WHERE code = '\\x01ff'")).isEqualTo("1");
  }

  @Test
  @EnabledIfSystemProperty(named = "wharf.spark.jars", matches = ".+")
  void matchesSpark() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("wharf.spark.java"),
                "-Xmx2g",
                "-cp",
                System.getProperty("wharf.spark.jars") + "/*"));
    for (String name :
        List.of(
            "java.lang",
            "java.lang.invoke",
            "java.nio",
            "java.util",
            "sun.nio.ch",
            "sun.util.calendar")) {
      command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED");
    }
    command.add(READERS + "/ReadWithSpark.java");
    assertReaderMatches("spark", command.toArray(String[]::new));
  }

  /** The reader copies a written, an imported and two adopted tables, all with deleted rows. */
  private void assertReaderMatches(String prefix, String... reader) throws Exception {
    List<String> tableNames =
        List.of(prefix + "_written", prefix + "_adopted", prefix + "_imported", prefix + "_flat");
    createAdoptedTable(tableNames.get(1));
    // These files have their partition column, so PyIceberg may read them in place.
    Path flatDirectory = Files.createDirectory(directory.resolve("flat"));
    for (String condition : List.of("region = 'a/b'", "region = 'tiny'", "region IS NULL")) {
      executeInDuckDb(
          "COPY (FROM (%s) WHERE %s) TO '%s/%d.parquet' (ROW_GROUP_SIZE 4096)"
              .formatted(ADOPTED_ROWS, condition, flatDirectory, listFiles(flatDirectory).size()));
    }
    warehouse.execute(
        "CREATE TABLE " + tableNames.get(3) + ADOPTED_DEFINITION,
        "ALTER TABLE " + tableNames.get(3) + " ADD FILES '" + flatDirectory + "/'",
        "ALTER TABLE " + tableNames.get(3) + " RENAME name TO title");
    LibraryTable source = new LibraryTable(directory.resolve("source"), 2);
    source.table.newAppend().appendFile(source.writeRows("east", 0, 500)).commit();
    source
        .table
        .newRowDelta()
        .addDeletes(source.writeEqualityDeletes("east", "id", 1L, 2L))
        .commit();
    String written = tableNames.getFirst();
    warehouse.execute(
        "CREATE TABLE "
            + tableNames.get(2)
            + " FROM ICEBERG '"
            + source.getMetadataLocation()
            + "'",
        "CREATE TABLE "
            + written
            + " ("
            + TYPED_COLUMNS
            + ") WITH (partitioning = 'day, month(instant)')",
        "INSERT INTO "
            + written
            + " SELECT "
            + TYPED_VALUES
            + " FROM generate_series(1, 200000) s(i)",
        "UPDATE " + written + " SET label = 'changed' WHERE id % 13 = 0",
        "OPTIMIZE " + written,
        "ALTER TABLE " + tableNames.get(1) + " RENAME name TO title");
    for (String tableName : tableNames) {
      warehouse.execute("DELETE FROM " + tableName + " WHERE id % 17 = 0");
      warehouse.loadTable(tableName);
      warehouse.execute("UPDATE " + tableName + " SET id = -id WHERE id % 19 = 0");
    }
    if (prefix.equals("python")) {
      // The catalog refuses PyIceberg a table with values that only directory names have.
      warehouse.execute("OPTIMIZE " + tableNames.get(1));
    }
    Path output = directory.resolve("output");
    List<String> command = new ArrayList<>(List.of(reader));
    command.addAll(List.of(warehouse.getCatalogUri(), output.toString()));
    command.addAll(tableNames);
    runProcess(command);
    for (String tableName : tableNames) {
      String expected = "SELECT * FROM " + tableName;
      String copy = tableName + "_copy";
      warehouse.execute(
          "CREATE TABLE " + copy + " AS " + expected + " WITH NO DATA",
          "COPY " + copy + " FROM '" + output.resolve(tableName) + "/*.parquet' (FORMAT parquet)");
      assertThat(
              warehouse.queryRow(
                  "SELECT count(*) FROM ((%1$s EXCEPT ALL SELECT * FROM %2$s) UNION ALL (SELECT * FROM %2$s EXCEPT ALL %1$s)) d"
                      .formatted(expected, copy)))
          .as(tableName)
          .isEqualTo("0");
    }
  }

  private void runProcess(List<String> command) throws Exception {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String log = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(log.substring(Math.max(0, log.length() - 6000))).isZero();
  }

  /** Adopts a large, a tiny and a NULL partition, and returns the statement that did so. */
  private String createAdoptedTable(String tableName) throws SQLException {
    executeInDuckDb(
        "COPY ("
            + ADOPTED_ROWS
            + ") TO '"
            + directory
            + "/files' (FORMAT parquet, PARTITION_BY region, ROW_GROUP_SIZE 4096)");
    String addFiles = "ALTER TABLE " + tableName + " ADD FILES '" + directory + "/'";
    warehouse.execute("CREATE TABLE " + tableName + ADOPTED_DEFINITION, addFiles);
    return addFiles;
  }

  /** Its one file has the row of {@code query} without field ids, in region "east". */
  private LibraryTable createMigratedTable(String query) throws IOException, SQLException {
    LibraryTable source = new LibraryTable(directory, 2);
    Path file = directory.resolve("hive.parquet");
    executeInDuckDb("COPY (" + query + ") TO '" + file + "'");
    source
        .table
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(source.table.schema())))
        .commit();
    source
        .table
        .newAppend()
        .appendFile(source.describeFile(file, source.writeRows("east", 0, 1).partition()))
        .commit();
    return source;
  }

  /** Its one file is older than column {@code rank}, whose initial default is 7. */
  private LibraryTable createTableWithInitialDefault() throws IOException {
    LibraryTable source = new LibraryTable(directory, 3);
    source.table.newAppend().appendFile(source.writeRows("east", 0, 1)).commit();
    source
        .table
        .updateSchema()
        .addColumn("rank", Types.IntegerType.get(), Expressions.lit(7))
        .commit();
    return source;
  }

  private static void assertImported(LibraryTable source, String tableName) throws Exception {
    warehouse.execute(
        "CREATE TABLE " + tableName + " FROM ICEBERG '" + source.getMetadataLocation() + "'");
    warehouse.assertSameRows(
        source.table, source.table.schema(), Expressions.alwaysTrue(), tableName);
  }

  private static void assertConflicts(String pendingSql, String concurrentSql) throws SQLException {
    try (Connection other = warehouse.cluster.connect(1);
        Statement statement = other.createStatement()) {
      other.setAutoCommit(false);
      statement.execute(pendingSql);
      warehouse.execute(concurrentSql);
      assertThatThrownBy(other::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
    }
  }

  private static List<String> listManifests(String tableName) {
    Table table = warehouse.loadTable(tableName);
    return table.currentSnapshot().allManifests(table.io()).stream()
        .map(ManifestFile::path)
        .toList();
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}
