package io.wharf.iceberg;

import static io.wharf.schema.NameMapping.NO_FIELD;
import static io.wharf.schema.NameMapping.getFieldIdsByName;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;

/**
 * A table's definition in Iceberg's terms, and the conversion of its files' values. Thread-safe.
 */
final class PublishedSchema {
  final TableDefinition table;
  final Schema schema;

  /** The table's own specs, by spec id. */
  private final List<PublishedSpec> specs;

  private record SpecKey(int sourceSpecId, List<Field> constantFields) {}

  /** The specs of files that lack columns, whose ids follow the table's. Guarded by itself. */
  private final Map<SpecKey, PublishedSpec> derivedSpecs = new LinkedHashMap<>();

  private final List<Field> defaultedFields;

  private final Map<Integer, Type> typesByFieldId = new HashMap<>();

  PublishedSchema(TableDefinition table) {
    this.table = table;
    table.fields().forEach(field -> typesByFieldId.put(field.id(), field.type()));
    schema =
        new Schema(
            table.schemaVersion(), table.fields().stream().map(IcebergTypes::exportField).toList());
    specs =
        IntStream.range(0, table.partitionSpecs().specs().size())
            .mapToObj(specId -> new PublishedSpec(table, schema, specId, specId, List.of()))
            .toList();
    defaultedFields =
        table.fields().stream().filter(field -> !field.initialDefault().isNull()).toList();
  }

  PublishedSpec getSpec(DataFile file) {
    PublishedSpec source = specs.get(file.partitionSpecId());
    List<Field> constantFields =
        listConstantFields(file).stream().filter(field -> !source.hasIdentityField(field)).toList();
    if (constantFields.isEmpty()) {
      return source;
    }
    synchronized (derivedSpecs) {
      int specId = specs.size() + derivedSpecs.size();
      return derivedSpecs.computeIfAbsent(
          new SpecKey(file.partitionSpecId(), constantFields),
          _ -> new PublishedSpec(table, schema, specId, file.partitionSpecId(), constantFields));
    }
  }

  /** Returns the table's specs, and every other one that {@link #getSpec} has returned. */
  List<PublishedSpec> listSpecs() {
    synchronized (derivedSpecs) {
      return Stream.concat(specs.stream(), derivedSpecs.values().stream()).toList();
    }
  }

  /**
   * Returns the columns that {@code file} lacks, and that have a default or a directory's value.
   */
  List<Field> listConstantFields(DataFile file) {
    Adoption adoption = file.adoption();
    if (adoption == null) {
      // Wharf's files have statistics for each of their columns.
      return defaultedFields.stream()
          .filter(field -> PackedStatistics.find(file, field) == null)
          .toList();
    }
    return (adoption.constants().isEmpty() ? defaultedFields : table.fields())
        .stream()
            .filter(
                field ->
                    !field.initialDefault().isNull()
                        || adoption.constants().containsKey(field.id()))
            .filter(field -> !adoption.fieldIds().contains(field.id()))
            .toList();
  }

  /**
   * Returns the value of {@code schema.name-mapping.default}, for adopted files without field ids.
   */
  String formatNameMapping() {
    Map<Integer, List<String>> namesByFieldId = new TreeMap<>();
    getFieldIdsByName(table)
        .forEach(
            (name, fieldId) ->
                namesByFieldId.computeIfAbsent(fieldId, _ -> new ArrayList<>()).add(name));
    // PyIceberg cannot read a file that has a column without an id, so ignored columns get unused
    // ids.
    List<MappedField> fields = new ArrayList<>();
    NameMapping currentNames = MappingUtil.create(schema);
    namesByFieldId.forEach(
        (fieldId, names) -> {
          if (fieldId != NO_FIELD) {
            MappedField current = currentNames.find(fieldId);
            fields.add(
                MappedField.of(fieldId, names, current == null ? null : current.nestedMapping()));
          } else {
            names.forEach(
                name -> fields.add(MappedField.of(table.lastFieldId() + 1 + fields.size(), name)));
          }
        });
    return NameMappingParser.toJson(NameMapping.of(MappedFields.of(fields)));
  }

  /** Orders files by the table's spec and partition, so that a manifest covers few partitions. */
  int comparePartitions(DataFile left, DataFile right) {
    return left.partitionSpecId() == right.partitionSpecId()
        ? specs.get(left.partitionSpecId()).comparePartitions(left, right)
        : Integer.compare(left.partitionSpecId(), right.partitionSpecId());
  }

  Metrics convertStatistics(DataFile file, boolean includesBounds) {
    Map<Integer, Long> valueCounts = new HashMap<>();
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, Long> nanCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    Long rowCount = (long) file.rowCount();
    for (ColumnStatistics column : file.statistics()) {
      Type type = typesByFieldId.get(column.fieldId());
      if (type == null || type.isNested()) {
        continue;
      }
      valueCounts.put(column.fieldId(), rowCount);
      if (column.nullCount() >= 0) {
        nullCounts.put(column.fieldId(), column.nullCount());
      }
      // Iceberg skips a file of only NaN for > and >=, although Spark orders NaN above all numbers.
      if (column.nanCount() >= 0
          && column.nanCount() < rowCount
          && type.getPhysicalType() == PhysicalType.DOUBLE) {
        nanCounts.put(column.fieldId(), column.nanCount());
      }
      // Readers disagree about the order of UUIDs, and about whether NaN exceeds an upper bound.
      // Spark returns the bounds of a bytea, which may be truncated, as its min and max.
      if (includesBounds
          && type.kind() != TypeKind.UUID
          && type.kind() != TypeKind.BYTEA
          && !type.isJson()
          && type.kind() != TypeKind.INTERVAL
          && column.nanCount() == 0
          && !column.minimum().isNull()
          && !column.maximum().isNull()) {
        lowerBounds.put(column.fieldId(), encodeBound(type, column.minimum(), -0.0));
        upperBounds.put(column.fieldId(), encodeBound(type, column.maximum(), 0.0));
      }
    }
    return new Metrics(
        rowCount, null, valueCounts, nullCounts, nanCounts, lowerBounds, upperBounds);
  }

  /** Iceberg orders -0 before +0, so a bound of either sign is replaced by {@code zero}. */
  private static ByteBuffer encodeBound(Type type, Value bound, double zero) {
    if (bound instanceof Value.BytesValue(byte[] bytes)) {
      return ByteBuffer.wrap(bytes);
    }
    Value value =
        bound instanceof Value.DoubleValue(double number) && number == 0
            ? new Value.DoubleValue(zero)
            : bound;
    return Conversions.toByteBuffer(
        IcebergTypes.exportType(type), IcebergTypes.exportValue(type, value));
  }
}
