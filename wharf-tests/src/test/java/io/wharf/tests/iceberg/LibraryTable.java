package io.wharf.tests.iceberg;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;

/** An Iceberg table that the Iceberg library writes. Its rows are (id, region, label, day). */
final class LibraryTable {
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.required(1, "id", Types.LongType.get()),
          Types.NestedField.optional(2, "region", Types.StringType.get()),
          Types.NestedField.optional(3, "label", Types.StringType.get()),
          Types.NestedField.optional(4, "day", Types.DateType.get()));

  final Table table;

  LibraryTable(Path directory, int formatVersion) {
    table =
        new HadoopTables(new Configuration())
            .create(
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).identity("region").month("day").build(),
                Map.of("format-version", Integer.toString(formatVersion)),
                directory.toUri().toString());
  }

  String getMetadataLocation() {
    return ((HasTableOperations) table).operations().current().metadataFileLocation();
  }

  /** Writes the ids from {@code firstId} on. Every fifth label is NULL. */
  DataFile writeRows(String region, long firstId, int rowCount) throws IOException {
    var writer =
        createFactory()
            .build()
            .newDataWriter(
                createNames(FileFormat.PARQUET).newOutputFile(),
                table.spec(),
                createPartition(region));
    try (writer) {
      for (long id = firstId; id < firstId + rowCount; id++) {
        writer.write(createRow(id, region));
      }
    }
    return writer.toDataFile();
  }

  DeleteFile writePositionDeletes(DataFile file, long... positions) throws IOException {
    var writer =
        createFactory()
            .build()
            .newPositionDeleteWriter(
                createNames(FileFormat.PARQUET).newOutputFile(),
                table.specs().get(file.specId()),
                file.partition());
    try (writer) {
      for (long position : positions) {
        writer.write(PositionDelete.<Record>create().set(file.location(), position));
      }
    }
    return writer.toDeleteFile();
  }

  DeleteFile writeVector(DataFile file, long... positions) throws IOException {
    BaseDVFileWriter writer = new BaseDVFileWriter(createNames(FileFormat.PUFFIN), _ -> null);
    try (writer) {
      for (long position : positions) {
        writer.delete(
            file.location(), position, table.specs().get(file.specId()), file.partition());
      }
    }
    return writer.result().deleteFiles().getFirst();
  }

  /** The deletes apply to one region, or to all if the table is no longer partitioned. */
  DeleteFile writeEqualityDeletes(String region, String columnName, Object... values)
      throws IOException {
    Schema keySchema = table.schema().select(columnName);
    var writer =
        createFactory()
            .equalityFieldIds(new int[] {keySchema.findField(columnName).fieldId()})
            .equalityDeleteRowSchema(keySchema)
            .build()
            .newEqualityDeleteWriter(
                createNames(FileFormat.PARQUET).newOutputFile(),
                table.spec(),
                createPartition(region));
    try (writer) {
      for (Object value : values) {
        Record key = GenericRecord.create(keySchema);
        key.set(0, value);
        writer.write(key);
      }
    }
    return writer.toDeleteFile();
  }

  /** Describes a data file with one row. */
  DataFile describeFile(Path file, StructLike partition) throws IOException {
    return DataFiles.builder(table.spec())
        .withPartition(partition)
        .withPath(file.toString())
        .withFileSizeInBytes(Files.size(file))
        .withRecordCount(1)
        .build();
  }

  DeleteFile describeEqualityDeletes(Path file, StructLike partition, int fieldId)
      throws IOException {
    return FileMetadata.deleteFileBuilder(table.spec())
        .ofEqualityDeletes(fieldId)
        .withPartition(partition)
        .withPath(file.toString())
        .withFileSizeInBytes(Files.size(file))
        .withRecordCount(1)
        .build();
  }

  private Record createRow(long id, String region) {
    Record row = GenericRecord.create(table.schema());
    row.set(0, id);
    row.set(1, region);
    row.set(2, id % 5 == 0 ? null : "label " + id % 7);
    row.set(3, LocalDate.of(1969, 11, 1 + (int) (id % 30)));
    return row;
  }

  private PartitionKey createPartition(String region) {
    PartitionKey key = new PartitionKey(table.spec(), table.schema());
    key.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(createRow(0, region)));
    return key;
  }

  private GenericFileWriterFactory.Builder createFactory() {
    return new GenericFileWriterFactory.Builder(table);
  }

  private OutputFileFactory createNames(FileFormat format) {
    return OutputFileFactory.builderFor(table, 0, 0).format(format).build();
  }
}
