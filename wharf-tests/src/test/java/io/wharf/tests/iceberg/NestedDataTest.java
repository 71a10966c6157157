package io.wharf.tests.iceberg;

import static io.wharf.tests.iceberg.Warehouse.executeInDuckDb;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Lists, maps and structs that other engines write, and read again after Wharf has rewritten them.
 */
class NestedDataTest extends IcebergTestBase {
  private static final String DUCKDB_ROWS =
      """
      SELECT i AS id, CASE WHEN i % 5 > 0 THEN ['t' || i, NULL, 'a "b"'][:i % 4] END AS tags,
        CASE WHEN i % 7 > 0 THEN {'Weight': -0.0::double * i, 'seal': '\\x00\\xFF'::blob, 'total': (i + 0.0000000001)::decimal(38, 10)} END AS parcel,
        MAP {i: [TIMESTAMPTZ '1969-12-31 23:59:59.999999Z', NULL]} AS scans, [{'n': [i]}, NULL, {'n': []}][:i % 4] AS items
      FROM range(20000) t(i)""";
  private static final String COLUMNS =
      """
      (id bigint, tags text[], parcel row("Weight" float8, seal bytea, total numeric(38,10)), scans map(bigint, timestamptz[]), items row(n bigint[])[])""";

  @BeforeAll
  static void setTimeZone() throws SQLException {
    warehouse.execute("SET TIME ZONE 'Asia/Kolkata'");
  }

  @Test
  void exportsAdoptedAndCopiedValuesUnchangedAfterRewrites() throws Exception {
    Path file = writeDuckDbFile();
    warehouse.execute(
        "CREATE TABLE adopted " + COLUMNS + " WITH (auto_compaction = false)",
        "ALTER TABLE adopted ADD FILES '" + file + "'",
        "CREATE TABLE copied " + COLUMNS,
        "COPY copied FROM '" + file + "' (FORMAT parquet)");
    List<String> originalRows = readRows(warehouse.loadTable("adopted"));

    for (String table : List.of("adopted", "copied")) {
      rewriteRows(table);
      Path export = directory.resolve(table + ".parquet");
      warehouse.execute("COPY " + table + " TO '" + export + "' (FORMAT parquet)");
      executeInDuckDb(
          "SELECT error('row ' || id || ' differs') FROM ((FROM '%1$s' EXCEPT ALL FROM '%2$s') UNION ALL (FROM '%2$s' EXCEPT ALL FROM '%1$s'))"
              .formatted(file, export));
      assertThat(readRows(warehouse.loadTable(table))).hasSize(20000).isEqualTo(originalRows);
    }
  }

  @Test
  void copiesIntoPlainJsonbButAdoptsOnlyTheDeclaredStructure() throws Exception {
    Path file = writeDuckDbFile();
    warehouse.execute(
        "CREATE TABLE documents (id bigint, tags jsonb, scans jsonb, items jsonb)",
        "COPY documents FROM '" + file + "' (FORMAT parquet)",
        "CREATE TABLE misspelled (parcel row(weight float8, seal bytea, total numeric(38,10)))");

    assertThat(warehouse.queryRow("SELECT tags, scans, items FROM documents WHERE id = 3"))
        .isEqualTo(
            """
        ["t3", null, "a \\"b\\""] {"3": ["1969-12-31T23:59:59.999999+00:00", null]} [{"n": [3]}, null, {"n": []}]""");
    warehouse.assertPublished("documents");
    warehouse.assertRefused(
        "ALTER TABLE documents ADD FILES '" + file + "' WITH (copied_files = 'add')", "42804");
    warehouse.assertRefused("ALTER TABLE misspelled ADD FILES '" + file + "'", "42804");
    warehouse.assertRefused("COPY misspelled FROM '" + file + "' (FORMAT parquet)", "22023");
  }

  @Test
  void importsStructsWhoseFieldsHaveEvolved() throws Exception {
    Types.StructType item =
        Types.StructType.of(
            required(4, "sku", Types.StringType.get()),
            optional(5, "note", Types.StringType.get()),
            optional(6, "price", Types.DecimalType.of(9, 2)),
            optional(
                7,
                "seen",
                Types.MapType.ofRequired(
                    8, 9, Types.IntegerType.get(), Types.TimestampType.withZone())));
    Table source =
        new HadoopTables(new Configuration())
            .create(
                new Schema(
                    required(1, "id", Types.LongType.get()),
                    required(2, "items", Types.ListType.ofRequired(3, item))),
                directory.toUri().toString());
    GenericRecord element = GenericRecord.create(item);
    element.setField("sku", "a");
    element.setField("note", "dropped");
    element.setField("price", new BigDecimal("1.50"));
    element.setField("seen", Map.of(7, OffsetDateTime.parse("2026-01-02T03:04:05.000006Z")));
    var writer =
        new GenericFileWriterFactory.Builder(source)
            .build()
            .newDataWriter(
                OutputFileFactory.builderFor(source, 0, 0)
                    .format(FileFormat.PARQUET)
                    .build()
                    .newOutputFile(),
                source.spec(),
                null);
    try (writer) {
      for (long id = 0; id < 6; id++) {
        writer.write(
            GenericRecord.create(source.schema())
                .copy("id", id, "items", Collections.nCopies((int) id, element)));
      }
    }
    source.newAppend().appendFile(writer.toDataFile()).commit();
    source
        .updateSchema()
        .deleteColumn("items.note")
        .renameColumn("items.sku", "code")
        .updateColumn("items.price", Types.DecimalType.of(38, 2))
        .commit();
    source.updateSchema().addColumn("items", "note", Types.StringType.get()).commit();

    warehouse.execute(
        "CREATE TABLE imported FROM ICEBERG '"
            + ((HasTableOperations) source).operations().current().metadataFileLocation()
            + "'");
    rewriteRows("imported");

    assertThat(warehouse.queryRow("SELECT items FROM imported WHERE id = 1"))
        .isEqualTo(
            """
        [{"code": "a", "note": null, "seen": {"7": "2026-01-02T03:04:05.000006+00:00"}, "price": 1.50}]""");
    assertThat(readRows(warehouse.loadTable("imported"))).hasSize(6).isEqualTo(readRows(source));
  }

  @Test
  void readsOneFieldOfAnAdoptedStruct() throws Exception {
    warehouse.execute(
        "CREATE TABLE structs " + COLUMNS,
        "ALTER TABLE structs ADD FILES '" + writeDuckDbFile() + "'");
    String query = "SELECT count(parcel.total), max(parcel.total) FROM structs";

    assertThat(warehouse.queryRow(query)).isEqualTo("17142 19998.0000000001");
    try (var connection = warehouse.cluster.connect(0);
        var plan = connection.createStatement().executeQuery("EXPLAIN " + query)) {
      List<String> lines = new ArrayList<>();
      while (plan.next()) {
        lines.add(plan.getString(1).strip());
      }
      assertThat(lines).contains("Scan structs: parcel.total");
    }
  }

  private Path writeDuckDbFile() throws SQLException {
    Path file = directory.resolve("source.parquet");
    executeInDuckDb("COPY (" + DUCKDB_ROWS + ") TO '" + file + "'");
    return file;
  }

  /** Moves every row to a new file, without changing it. */
  private static void rewriteRows(String table) throws SQLException {
    warehouse.execute(
        "UPDATE " + table + " SET id = id WHERE id % 3 = 0",
        "MERGE INTO "
            + table
            + " USING generate_series(1, 20000, 3) s(n) ON id = n WHEN MATCHED THEN UPDATE SET id = n",
        "OPTIMIZE " + table);
  }

  private static List<String> readRows(Table table) throws IOException {
    return Warehouse.readRows(table, table.schema(), Expressions.alwaysTrue());
  }
}
