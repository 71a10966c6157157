package io.wharf.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.schema.PartitionField.Transform;
import io.wharf.tests.guarantees.BucketedSmallWrites;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog publishes no metadata from which Spark or PyIceberg derives other rows than SQL. */
@ExtendWith(BucketedSmallWrites.class)
class PublishedMetadataTest extends IcebergTestBase {

  @Test
  @EnabledIfSystemProperty(named = "wharf.python", matches = ".+")
  void servesPartitionFieldsOfOneNumericTypeToPyIceberg() throws Exception {
    warehouse.execute(
        "CREATE TABLE charged (id bigint, rate numeric(12,2)) WITH (partitioning = 'rate', auto_compaction = false)",
        "INSERT INTO charged VALUES (1, 0.5), (2, 0.5)",
        "ALTER TABLE charged ADD fee numeric(12,2) DEFAULT 1.25, ADD tax numeric(12,2) DEFAULT -3",
        "DELETE FROM charged WHERE id = 2");

    Warehouse.runPython(
        "read_with_pyiceberg.py", warehouse.getCatalogUri(), directory.toString(), "charged");

    warehouse.execute(
        "CREATE TABLE charged_copy AS TABLE charged WITH NO DATA",
        "COPY charged_copy FROM '%s/charged/rows.parquet' (FORMAT parquet)".formatted(directory));
    assertThat(warehouse.queryRow("SELECT *, count(*) OVER () FROM charged_copy"))
        .isEqualTo("1 0.50 1.25 -3.00 1");
    Table table = warehouse.loadTable("charged");
    warehouse.assertSameRows(
        table, table.schema(), Expressions.equal("tax", new BigDecimal("-3.00")), "charged");
    assertThat(table.currentSnapshot().allManifests(table.io()))
        .hasSize(2)
        .allMatch(
            manifest -> manifest.length() == table.io().newInputFile(manifest.path()).getLength());
  }

  @Test
  void omitsBoundsOfByteStrings() throws Exception {
    warehouse.execute(
        "CREATE TABLE digests AS SELECT 1 AS id, decode(repeat('01', 64), 'hex') AS digest");

    try (var tasks = warehouse.loadTable("digests").newScan().includeColumnStats().planFiles()) {
      DataFile file = tasks.iterator().next().file();
      assertThat(file.lowerBounds()).containsOnlyKeys(1);
      assertThat(file.upperBounds()).containsOnlyKeys(1);
    }
  }

  @Test
  void omitsBucketsOfNumericColumns() throws Exception {
    warehouse.execute(
        "CREATE TABLE bucketed (id integer, charge numeric(9,2)) WITH (partitioning = 'bucket(charge, 3), bucket(id, 3)')",
        "INSERT INTO bucketed VALUES (1, -1.28)");

    assertThat(warehouse.loadTable("bucketed").spec().fields())
        .extracting(PartitionField::sourceId)
        .containsExactly(1);
    warehouse.assertPublished("bucketed");
  }

  /** The catalog omits these buckets, but an import relies on them. */
  @ParameterizedTest
  @CsvSource({"9, 0.25", "9, -1.28", "30, -1.28", "30, 700000000000000000000.00"})
  void computesIcebergsBucketOfNumericValue(int precision, BigDecimal value) {
    Types.DecimalType type = Types.DecimalType.of(precision, 2);
    Type wharfType = Type.decimal(precision, 2);
    var field = new io.wharf.schema.PartitionField(1, Transform.BUCKET, 1 << 16);

    assertThat(
            field.applyTransform(
                wharfType, new TextCodec(ZoneOffset.UTC).parse(wharfType, value.toPlainString())))
        .isEqualTo(Value.of(Transforms.<BigDecimal>bucket(1 << 16).bind(type).apply(value)));
  }

  @Test
  void publishesFileThatWasImportedTwiceOnlyAfterRewrite() throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    DataFile file = source.writeRows("east", 0, 2);
    source.table.newAppend().appendFile(file).commit();
    source.table.newRowDelta().addDeletes(source.writePositionDeletes(file, 0)).commit();
    source.table.newAppend().appendFile(file).commit();
    warehouse.execute(
        "BEGIN",
        "CREATE TABLE repeated FROM ICEBERG '" + source.getMetadataLocation() + "'",
        "ALTER TABLE repeated SET (auto_compaction = false)",
        "COMMIT");

    assertThatThrownBy(() -> warehouse.loadTable("repeated")).hasMessageContaining("twice");
    warehouse.execute("OPTIMIZE repeated");
    warehouse.assertPublished("repeated");
    assertThat(warehouse.queryRow("SELECT count(*), sum(id) FROM repeated")).isEqualTo("3 2");
  }

  @ParameterizedTest
  @CsvSource({"nested_ids, '', '', = 3", "top_level_ids, = 1, = 2, ''"})
  void publishesFileWithPartialFieldIdsOnlyAfterRewrite(
      String tableName, String keyId, String addressId, String zipId) throws Exception {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { optional int64 id %s; optional group address %s { optional int64 zip %s; } }"
                .formatted(keyId, addressId, zipId));
    Path file = directory.resolve("partial.parquet");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      SimpleGroup row = new SimpleGroup(schema);
      row.append("id", 1L).addGroup("address").append("zip", 24103L);
      writer.write(row);
    }
    warehouse.execute(
        "CREATE TABLE %s (id bigint, address row(zip bigint)) WITH (auto_compaction = false)"
            .formatted(tableName),
        "ALTER TABLE %s ADD FILES '%s'".formatted(tableName, file));

    assertThatThrownBy(() -> warehouse.loadTable(tableName)).hasMessageContaining("field ids");
    warehouse.execute("OPTIMIZE " + tableName);
    Table table = warehouse.loadTable(tableName);
    assertThat(Warehouse.readRows(table, table.schema(), Expressions.alwaysTrue()))
        .isEqualTo(List.of("[1, Record(24103)]"));
  }
}
