package io.wharf.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.NameMapping;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.gc.LeaseTime;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One series of publications of one table, each of which reuses the manifests of the last. Not
 * thread-safe, and it must be discarded after a failure.
 *
 * <p>Invariant: everything that a returned publication names outlives the table's {@code
 * publication_retention_seconds}.
 */
final class Publisher {
  /** A lease outlasts the retention by its renewal interval, which is this fraction of it. */
  private static final int RENEWALS_PER_RETENTION = 6;

  /**
   * A table metadata file.
   *
   * @param pyIcebergRefusal null unless PyIceberg would misread the table
   * @param nullCollectionRefusal null unless PyIceberg may read a NULL list or map as empty
   * @param otherReaderRefusal null unless every other reader would misread the table
   */
  record Publication(
      String location,
      String json,
      @Nullable String pyIcebergRefusal,
      @Nullable String nullCollectionRefusal,
      @Nullable String otherReaderRefusal) {}

  private record ReplacedObjects(LeaseTime deletionTime, List<String> names) {}

  private final UUID seriesId = UUID.randomUUID();
  private final SeriesDirectory directory;
  private final Executor executor;
  private final ManifestSet dataManifests = new ManifestSet(ManifestContent.DATA);
  private final ManifestSet deleteManifests = new ManifestSet(ManifestContent.DELETES);
  private final Deque<ReplacedObjects> replacedObjects = new ArrayDeque<>();
  private final InlineFileCopies inlineCopies = new InlineFileCopies();
  private final UuidBoundCheck uuidBounds = new UuidBoundCheck();
  private List<String> rootNames = List.of();
  private LeaseTime leaseExpiry = LeaseTime.ZERO;
  private long leaseSequence;

  /** The last ERASE whose rows were still in the published files, or 0. */
  private long publishedEraseSequence;

  /** All are null before the first publication. */
  private @Nullable TableState publishedTable;

  private @Nullable PublishedSchema publishedSchema;
  private @Nullable Publication publication;

  Publisher(ObjectStore store, String storeLocation, long tableId, Executor executor) {
    this.directory =
        new SeriesDirectory(
            store, storeLocation, PublicationLease.getSeriesPrefix(tableId, seriesId));
    this.executor = executor;
  }

  /**
   * Returns false once a collector may remove the series: its lease is near its expiry, or the
   * watermark has passed it, which lets a purge revoke it.
   */
  boolean isUsable(Snapshot snapshot, TableState table, LeaseTime now) {
    return snapshot.getWatermark(table.getDefinition().id()).snapshotSequence() <= leaseSequence
        && leaseExpiry.hasReached(
            now.addMillis(getRetentionMillis(table) / RENEWALS_PER_RETENTION + 1));
  }

  /** Other engines rely on a file's partition, on required columns and on its own statistics. */
  private static void requireTrustedFiles(TableState table) {
    if (table.hasUntrustedFiles()) {
      DataFile file = table.listUntrustedFiles().getFirst().file();
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot publish table \"%s\", because file \"%s\" %s",
          table.getDefinition().name(),
          file.objectName(),
          file.adoption() == null
              ? "has rows of another partition: UPDATE its rows, which moves them"
              : "has statistics that are wrong or not yet checked: wait for the check, or run OPTIMIZE");
    }
  }

  /** Writes a lease unless the last one covers the retention, and returns whether it did. */
  boolean renewLease(TableState table, long sequence, LeaseTime now) throws IOException {
    long retentionMillis = getRetentionMillis(table);
    if (leaseExpiry.hasReached(now.addMillis(retentionMillis))) {
      return false;
    }
    leaseSequence = sequence;
    leaseExpiry = now.addMillis(retentionMillis + retentionMillis / RENEWALS_PER_RETENTION);
    directory.storeObject(
        new PublicationLease(table.getDefinition().id(), sequence, leaseExpiry, seriesId)
            .getObjectName(),
        new byte[0]);
    return true;
  }

  @SuppressWarnings(
      "ReferenceEquality") // Snapshots share the state of a table that did not change.
  Publication publish(Snapshot snapshot, TableState table, LeaseTime now) throws IOException {
    while (!replacedObjects.isEmpty()
        && now.hasReached(replacedObjects.getFirst().deletionTime())) {
      for (String name : replacedObjects.removeFirst().names()) {
        directory.store().delete(name);
      }
    }
    requireTrustedFiles(table);
    long eraseSequence =
        snapshot.getErasures(table.getDefinition().id()).stream()
            .filter(ErasureBatch::isInLiveFiles)
            .mapToLong(ErasureBatch::lastSequence)
            .max()
            .orElse(0);
    if (publication != null && table == publishedTable && eraseSequence == publishedEraseSequence) {
      return publication;
    }
    Set<Long> erasedFileIds =
        eraseSequence == 0
            ? Set.of()
            : table.listFilesWithErasedRows(eraseSequence).stream()
                .map(version -> version.file().id())
                .collect(Collectors.toSet());
    // Reused manifests name the spec ids that the schema has assigned.
    if (publishedSchema == null || !publishedSchema.table.equals(table.getDefinition())) {
      publishedSchema = new PublishedSchema(table.getDefinition());
    }
    ManifestEncoder encoder =
        new ManifestEncoder(directory, publishedSchema, snapshot.getSequence(), erasedFileIds);
    List<FileVersion> files = table.getFiles();
    ReaderLimits.requireDistinctPaths(publishedSchema, files);
    String uuidRefusal = uuidBounds.findRefusal(publishedSchema, files, directory.store());
    List<String> replacedNames = new ArrayList<>(rootNames);
    replacedNames.addAll(inlineCopies.update(files, directory));
    replacedNames.addAll(dataManifests.update(files, encoder, executor));
    replacedNames.addAll(
        deleteManifests.update(
            files.stream().filter(file -> file.deleted().cardinality() > 0).toList(),
            encoder,
            executor));
    replacedObjects.addLast(
        new ReplacedObjects(now.addMillis(getRetentionMillis(table) + 1), replacedNames));
    List<ManifestEncoder.StoredManifest> manifests = new ArrayList<>(dataManifests.listManifests());
    manifests.addAll(deleteManifests.listManifests());
    String listName = encoder.writeManifestList(manifests);
    String metadataName = directory.createName(".metadata.json");
    String json = formatMetadata(snapshot, table, encoder.schema(), listName);
    directory.storeObject(metadataName, json.getBytes(UTF_8));
    rootNames = List.of(listName, metadataName);
    publishedTable = table;
    publishedEraseSequence = eraseSequence;
    publication =
        new Publication(
            directory.getUri(metadataName),
            json,
            ReaderLimits.findPyIcebergRefusal(encoder.schema(), files),
            ReaderLimits.findNullCollectionRefusal(encoder.schema(), files),
            uuidRefusal);
    return publication;
  }

  private String formatMetadata(
      Snapshot snapshot, TableState table, PublishedSchema schema, String listName)
      throws IOException {
    TableDefinition definition = table.getDefinition();
    ObjectNode snapshotJson =
        JsonNodeFactory.instance
            .objectNode()
            .put("snapshot-id", snapshot.getSequence())
            .put("sequence-number", snapshot.getSequence())
            .put("timestamp-ms", snapshot.getTimestampMillis())
            .put("manifest-list", directory.getUri(listName))
            .put("schema-id", schema.schema.schemaId())
            .put("first-row-id", 0)
            .put("added-rows", table.getNextRowId());
    snapshotJson.putObject("summary").put("operation", "overwrite");
    Map<String, String> properties = new HashMap<>(Map.of(TableProperties.GC_ENABLED, "false"));
    // The vectorized reader of Iceberg 1.10 cannot decode DELTA_LENGTH_BYTE_ARRAY.
    properties.put(TableProperties.PARQUET_VECTORIZATION_ENABLED, "false");
    if (!NameMapping.getFieldIdsByName(definition).isEmpty()) {
      properties.put(TableProperties.DEFAULT_NAME_MAPPING, schema.formatNameMapping());
    }
    String json =
        TableMetadataParser.toJson(
            TableMetadata.buildFromEmpty(ManifestEncoder.FORMAT_VERSION)
                .assignUUID(
                    UUID.nameUUIDFromBytes(
                            (snapshot.getWarehouseId() + "/" + definition.id()).getBytes(UTF_8))
                        .toString())
                .setLocation(directory.getUri(PublicationLease.getLocation(definition.id())))
                .setCurrentSchema(schema.schema, definition.lastFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                .setProperties(properties)
                .setBranchSnapshot(
                    SnapshotParser.fromJson(snapshotJson.toString()), SnapshotRef.MAIN_BRANCH)
                .build());
    // The builder renumbers schemas and specs, whose ids must be the same in every publication.
    ObjectMapper mapper = JsonMapper.shared();
    ObjectNode metadata = (ObjectNode) mapper.readTree(json);
    metadata
        .put("current-schema-id", schema.schema.schemaId())
        .put("default-spec-id", definition.partitionSpecs().currentId())
        .put(
            "last-partition-id",
            schema.listSpecs().stream()
                .mapToInt(
                    published ->
                        published.spec.fields().stream()
                            .mapToInt(field -> field.fieldId())
                            .max()
                            .orElse(0))
                .reduce(metadata.get("last-partition-id").asInt(), Math::max));
    metadata.putArray("schemas").add(mapper.readTree(SchemaParser.toJson(schema.schema)));
    ArrayNode specs = metadata.putArray("partition-specs");
    for (PublishedSpec published : schema.listSpecs()) {
      specs.add(mapper.readTree(PartitionSpecParser.toJson(published.spec)));
    }
    return metadata.toString();
  }

  private static long getRetentionMillis(TableState table) {
    return TimeUnit.SECONDS.toMillis(
        table.getDefinition().getProperty(TableProperty.PUBLICATION_RETENTION_SECONDS));
  }
}
