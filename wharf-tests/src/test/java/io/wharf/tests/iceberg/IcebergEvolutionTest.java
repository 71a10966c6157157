package io.wharf.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.guarantees.BucketedSmallWrites;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables whose columns and partitioning have changed, with the Iceberg library as the oracle. */
@ExtendWith(BucketedSmallWrites.class)
class IcebergEvolutionTest extends IcebergTestBase {

  @Test
  void publishesEachSpecWithIcebergsPartitionValues() throws Exception {
    warehouse.execute(
        "CREATE TABLE specs (i int, l bigint, n numeric(9,2), w numeric(30,2), t text, y bytea, u uuid, d date, m time, p timestamp, z timestamptz) WITH (auto_compaction = false)");
    List<String> partitionings =
        List.of(
            "bucket(i, 5), bucket(l, 3)",
            "bucket(n, 7), bucket(w, 7)",
            "bucket(t, 7), bucket(y, 7), bucket(u, 7)",
            "bucket(d, 7), bucket(m, 7), bucket(p, 7), bucket(z, 7)",
            "hour(p), hour(z), bucket(i, 5)");
    for (String partitioning : partitionings) {
      warehouse.execute(
          "ALTER TABLE specs SET (partitioning = '%s')".formatted(partitioning),
          "INSERT INTO specs SELECT i, i * 5000000000, i / 4.0, i * 1e20, 'é' || i, decode(md5(i::text), 'hex'), md5(i::text)::uuid, DATE '1970-01-01' + i, TIME '12:00' + i * INTERVAL '1 s', TIMESTAMP '1970-01-01' + i * INTERVAL '25 min', TIMESTAMPTZ '1970-01-01 05:45+05:45' + i * INTERVAL '25 min' FROM (SELECT nullif(g / 2, 3) AS i FROM generate_series(-8, 8) g) s");
      assertThat(warehouse.loadTable("specs").spec().specId())
          .isEqualTo(1 + partitionings.indexOf(partitioning));
    }

    Table table = warehouse.loadTable("specs");
    assertThat(table.spec().fields().getLast()).isEqualTo(table.specs().get(1).fields().getFirst());
    int rowCount = 0;
    try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
      for (FileScanTask task : tasks) {
        try (CloseableIterable<Record> rows =
            Parquet.read(table.io().newInputFile(task.file()))
                .project(table.schema())
                .createReaderFunc(
                    schema -> GenericParquetReaders.buildReader(table.schema(), schema))
                .build()) {
          for (Record row : rows) {
            PartitionKey expected = new PartitionKey(task.spec(), table.schema());
            expected.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(row));
            for (int index = 0; index < expected.size(); index++) {
              assertThat(task.file().partition().get(index, Object.class))
                  .as("%s of %s", task.spec().fields().get(index), row)
                  .isEqualTo(expected.get(index, Object.class));
            }
            rowCount++;
          }
        }
      }
    }
    assertThat(rowCount).isEqualTo(17 * partitionings.size());
  }

  @Test
  void publishesWidenedColumnsAndInitialDefaults() throws Exception {
    warehouse.execute(
        "CREATE TABLE widened (id int, region int, price numeric(9,2), ratio real) WITH (partitioning = 'region, bucket(id, 2)', auto_compaction = false)",
        "INSERT INTO widened SELECT i, i % 2, -i, i FROM generate_series(1, 40) i",
        "DELETE FROM widened WHERE id = 1");
    int firstSchemaId = warehouse.loadTable("widened").schema().schemaId();
    warehouse.execute(
        "ALTER TABLE widened ALTER id TYPE bigint, ALTER id SET NOT NULL, ALTER price TYPE numeric(38,2), ALTER ratio TYPE float8, SET (partitioning = 'bucket(id, 2)'), DROP region",
        "ALTER TABLE widened ADD label text NOT NULL DEFAULT 'x', ADD fee numeric(5,2) DEFAULT 1.5, ADD flag bool DEFAULT true, ADD day date DEFAULT '2026-01-02', ADD instant timestamptz DEFAULT now()",
        "UPDATE widened SET price = 1e30, fee = NULL WHERE id % 5 = 0");

    warehouse.assertPublished("widened");
    Table table = warehouse.loadTable("widened");
    assertThat(table.schema().schemaId())
        .isGreaterThan(firstSchemaId)
        .isEqualTo(table.currentSnapshot().schemaId());
    warehouse.assertSameRows(
        table, table.schema(), Expressions.equal("id", 7L), "widened WHERE id = 7");
    warehouse.assertSameRows(
        table,
        table.schema(),
        Expressions.lessThan("price", new BigDecimal("-30.00")),
        "widened WHERE price < -30");
  }

  @ParameterizedTest
  @CsvSource({"0, region", "1, day", "2, id"})
  void refusesFileWhoseRowsContradictItsPartition(
      int partitionIndex, String columnName, @TempDir Path directory) throws Exception {
    LibraryTable source = new LibraryTable(directory, 2);
    if (columnName.equals("id")) {
      source.table.updateSpec().addField(Expressions.bucket("id", 2)).commit();
    }
    // Ids 0 and 4 are in bucket 0, and id 3 is not, so the file's bounds reveal nothing.
    DataFile file = source.writeRows("east", 0, 5);
    PartitionData partition =
        new PartitionData(source.table.spec().partitionType()).copyFor(file.partition());
    partition.set(partitionIndex, List.of("west", 7, 0).get(partitionIndex));
    source
        .table
        .newAppend()
        .appendFile(
            DataFiles.builder(source.table.spec()).copy(file).withPartition(partition).build())
        .commit();

    warehouse.assertRefused(
        "CREATE TABLE wrong_%s FROM ICEBERG '%s'"
            .formatted(columnName, source.getMetadataLocation()),
        "XX001");
  }

  @Test
  void importsSpecsAndInitialDefaults(@TempDir Path directory) throws Exception {
    LibraryTable source = new LibraryTable(directory, 3);
    source.table.newAppend().appendFile(source.writeRows("east", 0, 10)).commit();
    source
        .table
        .updateSpec()
        .removeField("region")
        .addField(Expressions.bucket("region", 8))
        .commit();
    source
        .table
        .newAppend()
        .appendFile(source.writeRows("east", 10, 5))
        .appendFile(source.writeRows("west", 20, 5))
        .commit();
    source
        .table
        .updateSchema()
        .addColumn("rank", Types.IntegerType.get(), Expressions.lit(7))
        .commit();

    warehouse.execute(
        "CREATE TABLE imported FROM ICEBERG '" + source.getMetadataLocation() + "'",
        "INSERT INTO imported (id, region, rank) VALUES (30, 'east', 1)");

    assertThat(warehouse.queryRow("SELECT count(*), sum(rank) FROM imported WHERE region = 'east'"))
        .isEqualTo("16 106");
    assertThat(warehouse.queryRow("SELECT reloptions[1] FROM pg_class WHERE relname = 'imported'"))
        .isEqualTo("partitioning=month(day), bucket(region, 8)");
    warehouse.assertPublished("imported");
  }
}
