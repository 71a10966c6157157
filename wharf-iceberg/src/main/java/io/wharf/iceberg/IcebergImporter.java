package io.wharf.iceberg;

import io.wharf.coordinator.adopt.TableImporter;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.adopt.SourceFile;
import io.wharf.schema.Field;
import io.wharf.schema.NameMapping;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionField.Transform;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.text.TextCodec;
import io.wharf.type.DateTimes;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Reads the current snapshot of an Iceberg table. The library's scan planning decides which deletes
 * apply to each file, by partition and sequence number.
 */
public final class IcebergImporter implements TableImporter {
  private static final int MAX_FORMAT_VERSION = 3;
  private static final Pattern BUCKET_TRANSFORM = Pattern.compile("bucket\\[(\\d+)]");
  private static final Set<String> OTHER_TRANSFORMS =
      Set.of("identity", "hour", "day", "month", "year");

  /** A delete file applies to all earlier data files, so the pairs can outweigh everything else. */
  private static final int BYTES_PER_DELETE_PAIR = 4;

  /** A live file. The library's task would retain a second array of its deletes. */
  private record PlannedFile(
      ContentFile<?> file, PartitionSpec spec, List<SourceFile.Deletes> deletes) {}

  @Override
  public SourceTable readTable(
      String location,
      TableDefinition target,
      ExternalFiles externalFiles,
      LongConsumer memoryReserver) {
    ExternalFileIo io = new ExternalFileIo(externalFiles);
    try {
      TableMetadata metadata = TableMetadataParser.read(io, location);
      if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "format version %d is not supported",
            metadata.formatVersion());
      }
      List<PlannedFile> tasks = new ArrayList<>();
      // The tasks share the instances of their delete files.
      IdentityHashMap<DeleteFile, SourceFile.Deletes> converted = new IdentityHashMap<>();
      try (CloseableIterable<FileScanTask> plan =
          new BaseTable(new StaticTableOperations(metadata, io), target.name())
              .newScan()
              .planFiles()) {
        for (FileScanTask task : plan) {
          memoryReserver.accept((long) BYTES_PER_DELETE_PAIR * task.deletes().size());
          tasks.add(
              new PlannedFile(
                  task.file(),
                  task.spec(),
                  task.deletes().stream()
                      .map(file -> converted.computeIfAbsent(file, IcebergImporter::convertDeletes))
                      .toList()));
        }
      }
      TableDefinition table = convertDefinition(metadata, target, convertSpecs(metadata, tasks));
      // An equality delete may name a column that has been dropped since.
      List<Integer> defaultedFieldIds =
          metadata.schemas().stream()
              .flatMap(schema -> schema.columns().stream())
              .filter(column -> column.initialDefault() != null)
              .map(Types.NestedField::fieldId)
              .distinct()
              .toList();
      List<Integer> remappedFieldIds = listRemappedFieldIds(metadata);
      return new SourceTable(
          table,
          tasks.stream()
              .map(
                  task ->
                      convertFile(
                          table, metadata.schema(), task, defaultedFieldIds, remappedFieldIds))
              .toList());
    } catch (IOException | RuntimeException e) {
      WharfException failure = WharfException.from(e);
      throw new WharfException(
          failure.getSqlState() == SqlState.INTERNAL_ERROR
              ? SqlState.DATA_CORRUPTED
              : failure.getSqlState(),
          "cannot import the Iceberg table whose metadata file is \"%s\": %s"
              .formatted(location, failure.getMessage()),
          e);
    }
  }

  private static TableDefinition convertDefinition(
      TableMetadata metadata, TableDefinition target, PartitionSpecs specs) {
    List<Field> fields =
        metadata.schema().columns().stream().map(IcebergImporter::convertField).toList();
    Map<String, Integer> fieldIdsByName = new HashMap<>();
    String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping != null) {
      for (MappedField field : NameMappingParser.fromJson(mapping).asMappedFields().fields()) {
        field
            .names()
            .forEach(
                name ->
                    fieldIdsByName.put(
                        name, Objects.requireNonNullElse(field.id(), NameMapping.NO_FIELD)));
      }
    }
    return NameMapping.addNames(
        new TableDefinition(
            target.id(),
            target.schemaName(),
            target.name(),
            0,
            fields,
            metadata.lastColumnId(),
            specs,
            List.of(),
            List.of(),
            SourceFormerNames.createProperties(metadata)),
        fieldIdsByName);
  }

  private static List<Integer> listRemappedFieldIds(TableMetadata metadata) {
    String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping == null) {
      return List.of();
    }
    var mappedFields = NameMappingParser.fromJson(mapping);
    return metadata.schema().columns().stream()
        .filter(column -> isRemapped(column, mappedFields.find(column.fieldId())))
        .map(Types.NestedField::fieldId)
        .toList();
  }

  /** Returns whether {@code mapped} gives the name of a part of {@code field} to another id. */
  private static boolean isRemapped(Types.NestedField field, @Nullable MappedField mapped) {
    if (mapped == null || mapped.nestedMapping() == null || !field.type().isNestedType()) {
      return false;
    }
    for (Types.NestedField part : field.type().asNestedType().fields()) {
      Integer mappedId = mapped.nestedMapping().id(part.name());
      if ((mappedId != null && mappedId != part.fieldId())
          || isRemapped(part, mapped.nestedMapping().field(part.fieldId()))) {
        return true;
      }
    }
    return false;
  }

  private static Field convertField(Types.NestedField column) {
    Type type = IcebergTypes.importType(column);
    Value writeDefault = IcebergTypes.importValue(type, column.writeDefault());
    return new Field(
        column.fieldId(),
        column.name(),
        type,
        column.isOptional(),
        writeDefault.isNull()
            ? null
            : "'"
                + new TextCodec(ZoneOffset.UTC).format(type, writeDefault).replace("'", "''")
                + "'",
        IcebergTypes.importValue(type, column.initialDefault()),
        IcebergTypes.streamDescendants(column).map(Types.NestedField::fieldId).toList(),
        List.of());
  }

  /** Returns the current spec and those of the live files. */
  private static PartitionSpecs convertSpecs(TableMetadata metadata, List<PlannedFile> tasks) {
    return new PartitionSpecs(
        Stream.concat(Stream.of(metadata.spec()), tasks.stream().map(PlannedFile::spec))
            .distinct()
            .map(spec -> List.copyOf(convertSpec(spec, metadata.schema()).keySet()))
            .distinct()
            .toList(),
        0);
  }

  /**
   * Returns the index in {@code spec} of each field that has an equivalent, on a top-level column
   * of {@code schema}.
   */
  private static Map<PartitionField, Integer> convertSpec(PartitionSpec spec, Schema schema) {
    Map<PartitionField, Integer> indexes = new LinkedHashMap<>();
    for (int i = 0; i < spec.fields().size(); i++) {
      int fieldId = spec.fields().get(i).sourceId();
      String name = spec.fields().get(i).transform().toString();
      if (schema.asStruct().field(fieldId) == null) {
        continue;
      }
      Matcher bucket = BUCKET_TRANSFORM.matcher(name);
      if (bucket.matches()) {
        indexes.put(
            new PartitionField(fieldId, Transform.BUCKET, Integer.parseInt(bucket.group(1))), i);
      } else if (OTHER_TRANSFORMS.contains(name)) {
        indexes.put(
            new PartitionField(fieldId, Transform.valueOf(name.toUpperCase(Locale.ROOT)), 0), i);
      }
    }
    return indexes;
  }

  private static SourceFile convertFile(
      TableDefinition table,
      Schema schema,
      PlannedFile task,
      List<Integer> defaultedFieldIds,
      List<Integer> remappedFieldIds) {
    Map<PartitionField, Integer> indexes = convertSpec(task.spec(), schema);
    List<Value> values = new ArrayList<>();
    Map<Integer, Value> constants = new HashMap<>();
    indexes.forEach(
        (partition, index) -> {
          values.add(
              convertPartitionValue(
                  partition.transform(),
                  table.getField(partition.fieldId()).type(),
                  task.file().partition().get(index, Object.class)));
          if (partition.transform() == Transform.IDENTITY) {
            constants.put(partition.fieldId(), values.getLast());
          }
        });
    Stream<Integer> omittedFieldIds =
        task.spec().fields().stream()
            .filter(field -> field.transform().isIdentity())
            .map(org.apache.iceberg.PartitionField::sourceId)
            .filter(fieldId -> !constants.containsKey(fieldId));
    return new SourceFile(
        locateFile(task.file(), FileFormat.PARQUET),
        constants,
        Set.copyOf(constants.keySet()),
        Set.of(),
        new SourceFile.IcebergEntry(
            task.file().location(),
            table.partitionSpecs().specs().indexOf(List.copyOf(indexes.keySet())),
            values,
            Stream.concat(defaultedFieldIds.stream(), omittedFieldIds).toList(),
            remappedFieldIds,
            task.deletes()));
  }

  /** Iceberg counts periods from 1970. */
  private static Value convertPartitionValue(
      Transform transform, Type type, @Nullable Object stored) {
    if (stored == null) {
      return Value.NULL;
    }
    return switch (transform) {
      case IDENTITY -> IcebergTypes.importValue(type, stored);
      case HOUR -> Value.of((Integer) stored * DateTimes.MICROSECONDS_PER_HOUR);
      case DAY, BUCKET -> Value.of((Integer) stored);
      case MONTH -> Value.of(LocalDate.EPOCH.plusMonths((Integer) stored).toEpochDay());
      case YEAR -> Value.of(LocalDate.EPOCH.plusYears((Integer) stored).toEpochDay());
    };
  }

  private static SourceFile.Deletes convertDeletes(DeleteFile file) {
    if (file.format() == FileFormat.PUFFIN) {
      return new SourceFile.VectorDeletes(
          locateFile(file, FileFormat.PUFFIN),
          file.contentOffset(),
          Math.toIntExact(file.contentSizeInBytes()),
          Math.toIntExact(file.recordCount()));
    }
    return file.content() == FileContent.EQUALITY_DELETES
        ? new SourceFile.EqualityDeletes(
            locateFile(file, FileFormat.PARQUET), List.copyOf(file.equalityFieldIds()))
        : new SourceFile.PositionDeletes(locateFile(file, FileFormat.PARQUET));
  }

  private static ExternalFile locateFile(ContentFile<?> file, FileFormat expectedFormat) {
    if (file.format() != expectedFormat) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "file \"%s\" has format %s, and only Parquet is supported",
          file.location(),
          file.format());
    }
    return new ExternalFile(
        ExternalFileIo.normalizeLocation(file.location()), file.fileSizeInBytes(), null);
  }
}
