package io.wharf.iceberg;

import io.wharf.storage.Ranges;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;

/**
 * Writes the manifests of one publication, whose snapshot id and sequence number are both {@code
 * sequence}. Every entry states its sequence numbers and first row id, so it inherits nothing.
 *
 * @param erasedFileIds the files that may hold an erased row, whose bounds are not published
 */
record ManifestEncoder(
    SeriesDirectory directory, PublishedSchema schema, long sequence, Set<Long> erasedFileIds) {
  static final int FORMAT_VERSION = 3;
  private static final int CONCURRENT_VECTOR_READS = 16;

  /** The library declares the fields optional that version 1 lacks. */
  private static final Schema LIST_SCHEMA =
      new Schema(
          ManifestFile.schema().columns().stream()
              .filter(field -> field.fieldId() <= ManifestFile.FIRST_ROW_ID.fieldId())
              .map(
                  field ->
                      Set.of("partitions", "key_metadata", "first_row_id").contains(field.name())
                          ? field
                          : field.asRequired())
              .toList());

  /**
   * A stored manifest, and the objects that only it needs.
   *
   * @param byteSize replaces the length in {@code description}, which predates {@link
   *     PartitionTypeNames}
   */
  record StoredManifest(ManifestFile description, long byteSize, List<String> objectNames) {}

  /** All {@code files} have one partition spec. */
  StoredManifest writeManifest(ManifestContent content, List<FileVersion> files) {
    try {
      return content == ManifestContent.DATA
          ? writeDataManifest(files)
          : writeDeleteManifest(files);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StoredManifest writeDataManifest(List<FileVersion> files) throws IOException {
    PublishedSpec partitioning = schema.getSpec(files.getFirst().file());
    String name = directory.createName("-data.avro");
    InMemoryOutputFile buffer = directory.createBuffer(name);
    var writer = ManifestFiles.write(FORMAT_VERSION, partitioning.spec, buffer, sequence);
    DataFiles.Builder entry = DataFiles.builder(partitioning.spec).withFormat(FileFormat.PARQUET);
    try (writer) {
      for (FileVersion version : files) {
        DataFile file = version.file();
        ReaderLimits.requirePublishable(schema, file, directory.store());
        entry
            .withPath(directory.getFileUri(file))
            .withFileSizeInBytes(file.byteSize())
            .withPartition(partitioning.convertPartition(file))
            .withMetrics(schema.convertStatistics(file, !erasedFileIds.contains(file.id())))
            .withFirstRowId(version.firstRowId());
        writer.existing(
            entry.build(), version.dataSequence(), version.dataSequence(), version.dataSequence());
      }
    }
    return new StoredManifest(writer.toManifestFile(), storeManifest(name, buffer), List.of(name));
  }

  /** Returns the size of the stored object. */
  private long storeManifest(String name, InMemoryOutputFile buffer) throws IOException {
    byte[] content = PartitionTypeNames.renameRepeatedTypes(buffer.toByteArray());
    directory.storeObject(name, content);
    return content.length;
  }

  /**
   * The manifest has its own Puffin file, because PyIceberg applies every vector in such a file.
   */
  private StoredManifest writeDeleteManifest(List<FileVersion> files) throws IOException {
    PublishedSpec partitioning = schema.getSpec(files.getFirst().file());
    String puffinName = directory.createName(".puffin");
    boolean readsStore = files.stream().anyMatch(file -> !file.deleted().storedVectors().isEmpty());
    List<PuffinFiles.Entry> entries =
        (readsStore
                ? files.stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_VECTOR_READS, this::readVector))
                : files.stream().map(this::readVector))
            .toList();
    PuffinFiles.EncodedObject puffin = PuffinFiles.encodeObject(puffinName, entries);
    directory.store().put(puffinName, puffin.parts());
    long puffinSize = Ranges.computeSize(puffin.parts());
    String name = directory.createName("-deletes.avro");
    InMemoryOutputFile buffer = directory.createBuffer(name);
    ManifestWriter<DeleteFile> writer =
        ManifestFiles.writeDeleteManifest(FORMAT_VERSION, partitioning.spec, buffer, sequence);
    FileMetadata.Builder entry =
        FileMetadata.deleteFileBuilder(partitioning.spec)
            .ofPositionDeletes()
            .withFormat(FileFormat.PUFFIN)
            .withPath(directory.getUri(puffinName))
            .withFileSizeInBytes(puffinSize);
    try (writer) {
      for (int i = 0; i < files.size(); i++) {
        DeletionVectorReference vector = puffin.references().get(i);
        entry
            .withPartition(partitioning.convertPartition(files.get(i).file()))
            .withReferencedDataFile(entries.get(i).dataFileName())
            .withRecordCount(vector.cardinality())
            .withContentOffset(vector.offset())
            .withContentSizeInBytes(vector.length());
        writer.existing(entry.build(), sequence, sequence, sequence);
      }
    }
    return new StoredManifest(
        writer.toManifestFile(), storeManifest(name, buffer), List.of(name, puffinName));
  }

  private PuffinFiles.Entry readVector(FileVersion version) {
    try {
      return new PuffinFiles.Entry(
          directory.getFileUri(version.file()),
          PuffinFiles.read(directory.store(), version.deleted()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the name of the new list. The library's own list writer is not public. */
  String writeManifestList(List<StoredManifest> manifests) throws IOException {
    String name = directory.createName("-list.avro");
    InMemoryOutputFile buffer = directory.createBuffer(name);
    try (FileAppender<GenericRecord> writer =
        InternalData.write(FileFormat.AVRO, buffer)
            .schema(LIST_SCHEMA)
            .named("manifest_file")
            .meta(
                Map.of(
                    "snapshot-id",
                    Long.toString(sequence),
                    "sequence-number",
                    Long.toString(sequence),
                    "first-row-id",
                    "0",
                    "format-version",
                    Integer.toString(FORMAT_VERSION)))
            .build()) {
      manifests.forEach(manifest -> writer.add(describeManifest(manifest)));
    }
    directory.storeObject(name, buffer.toByteArray());
    return name;
  }

  private static GenericRecord describeManifest(StoredManifest stored) {
    ManifestFile manifest = stored.description();
    GenericRecord row = GenericRecord.create(LIST_SCHEMA);
    row.setField("manifest_path", manifest.path());
    row.setField("manifest_length", stored.byteSize());
    row.setField("partition_spec_id", manifest.partitionSpecId());
    row.setField("content", manifest.content().id());
    row.setField("sequence_number", manifest.snapshotId());
    row.setField("min_sequence_number", manifest.minSequenceNumber());
    row.setField("added_snapshot_id", manifest.snapshotId());
    row.setField("added_files_count", manifest.addedFilesCount());
    row.setField("existing_files_count", manifest.existingFilesCount());
    row.setField("deleted_files_count", manifest.deletedFilesCount());
    row.setField("added_rows_count", manifest.addedRowsCount());
    row.setField("existing_rows_count", manifest.existingRowsCount());
    row.setField("deleted_rows_count", manifest.deletedRowsCount());
    row.setField("partitions", manifest.partitions());
    // Readers ignore the entries' first row ids unless the manifest has one.
    row.setField(
        "first_row_id", manifest.content() == ManifestContent.DATA ? Long.valueOf(0) : null);
    return row;
  }
}
