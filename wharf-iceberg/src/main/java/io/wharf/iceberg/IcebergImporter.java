package io.wharf.iceberg;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.adopt.TableImporter;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.adopt.SourceFile;
import io.wharf.schema.Field;
import io.wharf.schema.NameMapping;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionField.Transform;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;

/**
 * Reads the current snapshot of an Iceberg table. The library's scan planning decides which deletes
 * apply to each file, by partition and sequence number.
 */
public final class IcebergImporter implements TableImporter {
  private static final int MAX_FORMAT_VERSION = 3;
  private static final int HOURS_PER_DAY = 24;

  @Override
  public SourceTable readTable(
      String location, TableDefinition target, ExternalFiles externalFiles) {
    ExternalFileIo io = new ExternalFileIo(externalFiles);
    try {
      TableMetadata metadata = TableMetadataParser.read(io, location);
      if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "format version %d is not supported",
            metadata.formatVersion());
      }
      List<FileScanTask> tasks = new ArrayList<>();
      try (CloseableIterable<FileScanTask> plan =
          new BaseTable(new StaticTableOperations(metadata, io), target.name())
              .newScan()
              .planFiles()) {
        plan.forEach(tasks::add);
      }
      TableDefinition table =
          convertDefinition(metadata, target, choosePartitioning(metadata, tasks));
      // An equality delete may name a column that has been dropped since.
      List<Integer> defaultedFieldIds =
          metadata.schemas().stream()
              .flatMap(schema -> schema.columns().stream())
              .filter(column -> column.initialDefault() != null)
              .map(Types.NestedField::fieldId)
              .distinct()
              .toList();
      return new SourceTable(
          table, tasks.stream().map(task -> convertFile(table, task, defaultedFieldIds)).toList());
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
      TableMetadata metadata, TableDefinition target, List<PartitionField> partitioning) {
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
            partitioning,
            List.of(),
            List.of(),
            Map.of()),
        fieldIdsByName);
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
        IcebergTypes.streamDescendants(column).map(Types.NestedField::fieldId).toList());
  }

  /** Returns the current partition fields that Wharf supports and that every live file has. */
  private static List<PartitionField> choosePartitioning(
      TableMetadata metadata, List<FileScanTask> tasks) {
    Set<PartitionField> fields = new LinkedHashSet<>(convertSpec(metadata.spec()).keySet());
    tasks.stream()
        .map(FileScanTask::spec)
        .distinct()
        .forEach(spec -> fields.retainAll(convertSpec(spec).keySet()));
    return List.copyOf(fields);
  }

  /** Returns the index in {@code spec} of each field that has an equivalent. Hours become days. */
  private static Map<PartitionField, Integer> convertSpec(PartitionSpec spec) {
    Map<PartitionField, Integer> indexes = new LinkedHashMap<>();
    for (int i = 0; i < spec.fields().size(); i++) {
      Transform transform =
          switch (spec.fields().get(i).transform().toString()) {
            case "identity" -> Transform.IDENTITY;
            case "hour", "day" -> Transform.DAY;
            case "month" -> Transform.MONTH;
            case "year" -> Transform.YEAR;
            default -> null;
          };
      if (transform != null) {
        indexes.put(new PartitionField(spec.fields().get(i).sourceId(), transform), i);
      }
    }
    return indexes;
  }

  private static SourceFile convertFile(
      TableDefinition table, FileScanTask task, List<Integer> defaultedFieldIds) {
    Map<PartitionField, Value> values = new HashMap<>();
    Map<Integer, Value> constants = new HashMap<>();
    convertSpec(task.spec())
        .forEach(
            (partition, index) -> {
              Object stored = task.file().partition().get(index, Object.class);
              if (partition.transform() != Transform.IDENTITY) {
                values.put(
                    partition,
                    stored == null
                        ? Value.NULL
                        : Value.of(
                            findFirstDate(
                                task.spec().fields().get(index).transform().toString(),
                                (Integer) stored)));
              } else if (table.fields().stream()
                  .anyMatch(field -> field.id() == partition.fieldId())) {
                Value value =
                    IcebergTypes.importValue(table.getField(partition.fieldId()).type(), stored);
                values.put(partition, value);
                constants.put(partition.fieldId(), value);
              }
            });
    return new SourceFile(
        locateFile(task.file(), FileFormat.PARQUET),
        constants,
        Set.copyOf(constants.keySet()),
        new SourceFile.IcebergEntry(
            task.file().location(),
            table.partitioning().stream()
                .map(partition -> requireNonNull(values.get(partition)))
                .toList(),
            defaultedFieldIds,
            task.deletes().stream().map(IcebergImporter::convertDeletes).toList()));
  }

  /** Returns the first day of the period that starts {@code ordinal} periods after 1970 began. */
  private static long findFirstDate(String period, int ordinal) {
    return switch (period) {
      case "hour" -> Math.floorDiv(ordinal, HOURS_PER_DAY);
      case "month" -> LocalDate.EPOCH.plusMonths(ordinal).toEpochDay();
      case "year" -> LocalDate.EPOCH.plusYears(ordinal).toEpochDay();
      default -> ordinal;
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
        ExternalFileIo.normalizeLocation(file.location()), file.fileSizeInBytes());
  }
}
