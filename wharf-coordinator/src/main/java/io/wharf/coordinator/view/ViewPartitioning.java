package io.wharf.coordinator.view;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionField.Transform;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * The partitioning by which views divide a table: the finest one in which each file of each spec
 * lies in one partition. It omits buckets and merges hours into days, which would multiply the
 * segments. It depends only on the definition, so all coordinators agree on it. Immutable.
 */
final class ViewPartitioning {
  /** The value of each transform determines those of the later ones. */
  private static final List<Transform> NESTED_TRANSFORMS =
      List.of(Transform.IDENTITY, Transform.HOUR, Transform.DAY, Transform.MONTH, Transform.YEAR);

  final List<PartitionField> fields;
  final TableDefinition table;

  ViewPartitioning(TableDefinition table) {
    this.table = table;
    List<List<PartitionField>> specs = table.partitionSpecs().specs();
    fields =
        table.partitioning().stream()
            .flatMap(
                current ->
                    NESTED_TRANSFORMS.stream()
                        .filter(transform -> transform != Transform.HOUR)
                        .map(transform -> new PartitionField(current.fieldId(), transform, 0))
                        .filter(field -> determines(current, field))
                        .filter(
                            field ->
                                specs.stream().allMatch(spec -> findSourceIndex(spec, field) >= 0))
                        .limit(1))
            .distinct()
            .toList();
  }

  /** Returns the columns that are constant in each partition. */
  List<Field> listIdentityFields() {
    return fields.stream()
        .filter(field -> field.transform() == Transform.IDENTITY)
        .map(field -> table.getField(field.fieldId()))
        .toList();
  }

  /** Values such as 0 and -0 are one group, but may be the values of two partitions. */
  boolean isAmbiguous() {
    return fields.stream()
        .anyMatch(field -> table.getField(field.fieldId()).type().hasUnequalEquivalents());
  }

  /**
   * Returns whether a purge cleared the file's partition values before this node read its entry.
   */
  boolean isRedacted(DataFile file) {
    return file.partitionValues().isEmpty()
        && !table.partitionSpecs().getSpec(file.partitionSpecId()).isEmpty();
  }

  /** Returns the value of each of {@link #fields} in the rows of {@code file}. */
  List<Value> getValues(DataFile file) {
    List<PartitionField> spec = table.partitionSpecs().getSpec(file.partitionSpecId());
    if (spec.equals(fields)) {
      return file.partitionValues();
    }
    List<Value> values = new ArrayList<>(fields.size());
    for (PartitionField field : fields) {
      int index = findSourceIndex(spec, field);
      Type type = spec.get(index).getResultType(table.getField(field.fieldId()).type());
      Value value = file.partitionValues().get(index);
      values.add(value.isNull() ? value : field.applyTransform(type, value));
    }
    return values;
  }

  /** Returns -1 if no field of {@code spec} determines {@code field}. */
  private static int findSourceIndex(List<PartitionField> spec, PartitionField field) {
    for (int index = 0; index < spec.size(); index++) {
      if (determines(spec.get(index), field)) {
        return index;
      }
    }
    return -1;
  }

  private static boolean determines(PartitionField source, PartitionField field) {
    return source.fieldId() == field.fieldId()
        && source.transform() != Transform.BUCKET
        && NESTED_TRANSFORMS.indexOf(source.transform())
            <= NESTED_TRANSFORMS.indexOf(field.transform());
  }
}
