package io.wharf.iceberg;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionField.Transform;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.type.DateTimes;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One partitioning of a table in Iceberg's terms. Immutable.
 *
 * <p>Iceberg's row group filter takes a column that a file lacks for NULL, whatever its default.
 * The spec of such a file therefore has an identity field for the column, which readers evaluate
 * first.
 */
final class PublishedSpec {
  private static final int FIRST_PARTITION_FIELD_ID = 1000;

  final PartitionSpec spec;

  /** A copy shares its Avro schema, which a new instance would derive and print again. */
  private final PartitionData emptyPartition;

  /** A field of {@code spec}, with its index in a file's partition values and the type of those. */
  private record Component(Transform transform, int index, Type type) {}

  private final List<Component> components = new ArrayList<>();

  /** The columns of the identity fields that follow {@link #components}. */
  private final List<Field> constantFields;

  /**
   * Publishes the table's spec {@code sourceSpecId} as {@code specId}. Equal fields of different
   * specs have one field id.
   */
  PublishedSpec(
      TableDefinition table,
      Schema schema,
      int specId,
      int sourceSpecId,
      List<Field> constantFields) {
    this.constantFields = constantFields;
    List<PartitionField> allFields =
        table.partitionSpecs().specs().stream().flatMap(List::stream).distinct().toList();
    List<PartitionField> fields = table.partitionSpecs().getSpec(sourceSpecId);
    // The library's builder cannot assign field ids.
    ObjectNode specJson = JsonNodeFactory.instance.objectNode().put("spec-id", specId);
    ArrayNode fieldsJson = specJson.putArray("fields");
    // Iceberg allows one period for each column.
    Set<Integer> periodicFieldIds = new HashSet<>();
    for (int index = 0; index < fields.size(); index++) {
      PartitionField field = fields.get(index);
      if (isPublished(table, field)
          && (field.transform() == Transform.IDENTITY
              || field.transform() == Transform.BUCKET
              || periodicFieldIds.add(field.fieldId()))) {
        addField(fieldsJson, table, field, allFields.indexOf(field));
        components.add(
            new Component(
                field.transform(),
                index,
                field.getResultType(table.getField(field.fieldId()).type())));
      }
    }
    for (Field column : constantFields) {
      PartitionField field = new PartitionField(column.id(), Transform.IDENTITY, 0);
      addField(
          fieldsJson,
          table,
          field,
          allFields.contains(field) ? allFields.indexOf(field) : allFields.size() + column.id());
    }
    spec = PartitionSpecParser.fromJson(schema, specJson.toString());
    emptyPartition = new PartitionData(spec.partitionType());
  }

  /**
   * Readers take an identity partition's value for that of each row, but equal intervals and floats
   * can differ. PyIceberg also misreads partitions of intervals, and prunes those of UUIDs wrongly.
   * It hashes a decimal whose unscaled value is -128, -32768 and so on with an additional byte.
   */
  private static boolean isPublished(TableDefinition table, PartitionField field) {
    if (!table.hasField(field.fieldId())) {
      return false;
    }
    return switch (table.getField(field.fieldId()).type().kind()) {
      case INTERVAL -> false;
      case DECIMAL -> field.transform() != Transform.BUCKET;
      case UUID, REAL, DOUBLE -> field.transform() != Transform.IDENTITY;
      default -> true;
    };
  }

  private static void addField(
      ArrayNode fieldsJson, TableDefinition table, PartitionField field, int fieldIndex) {
    fieldsJson
        .addObject()
        .put("source-id", field.fieldId())
        .put("field-id", FIRST_PARTITION_FIELD_ID + fieldIndex)
        .put("name", createName(table, field))
        .put(
            "transform",
            getTransformName(field)
                + (field.bucketCount() > 0 ? "[" + field.bucketCount() + "]" : ""));
  }

  boolean hasIdentityField(Field column) {
    return spec.identitySourceIds().contains(column.id());
  }

  private static String getTransformName(PartitionField field) {
    return field.transform().name().toLowerCase(Locale.ROOT);
  }

  private static String createName(TableDefinition table, PartitionField field) {
    String name = table.getField(field.fieldId()).name();
    if (field.transform() != Transform.IDENTITY) {
      name +=
          "_"
              + getTransformName(field)
              + (field.bucketCount() > 0 ? "_" + field.bucketCount() : "");
      while (table.findField(name) != null) {
        name += "_";
      }
    }
    return name;
  }

  PartitionData convertPartition(DataFile file) {
    PartitionData data = emptyPartition.copy();
    for (int i = 0; i < components.size(); i++) {
      Component component = components.get(i);
      Value value = file.partitionValues().get(component.index());
      if (!value.isNull()) {
        data.set(
            i,
            switch (component.transform()) {
              case IDENTITY, BUCKET, DAY -> IcebergTypes.exportValue(component.type(), value);
              case HOUR ->
                  (int)
                      Math.floorDiv(
                          ((Value.LongValue) value).value(), DateTimes.MICROSECONDS_PER_HOUR);
              case MONTH -> countPeriods(ChronoUnit.MONTHS, value);
              case YEAR -> countPeriods(ChronoUnit.YEARS, value);
            });
      }
    }
    for (int i = 0; i < constantFields.size(); i++) {
      Field field = constantFields.get(i);
      data.set(
          components.size() + i, IcebergTypes.exportValue(field.type(), file.getConstant(field)));
    }
    return data;
  }

  private static int countPeriods(ChronoUnit unit, Value firstDay) {
    return Math.toIntExact(
        unit.between(LocalDate.EPOCH, LocalDate.ofEpochDay(((Value.LongValue) firstDay).value())));
  }

  int comparePartitions(DataFile left, DataFile right) {
    for (Component component : components) {
      Value leftValue = left.partitionValues().get(component.index());
      Value rightValue = right.partitionValues().get(component.index());
      int order =
          leftValue.isNull() || rightValue.isNull()
              ? Boolean.compare(leftValue.isNull(), rightValue.isNull())
              : Ordering.compare(component.type(), leftValue, rightValue);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
