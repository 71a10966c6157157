package io.wharf.iceberg;

import io.wharf.schema.FieldNames;
import io.wharf.schema.TableProperty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/** The renames in an Iceberg table's schema history, as {@link FieldNames} stores them. */
final class SourceFormerNames {
  private SourceFormerNames() {}

  static Map<String, String> createProperties(TableMetadata metadata) {
    Map<String, Set<Integer>> holderIdsByName = new HashMap<>();
    for (Schema schema : metadata.schemas()) {
      for (Types.NestedField column : schema.columns()) {
        holderIdsByName
            .computeIfAbsent(column.name(), _ -> new LinkedHashSet<>())
            .add(column.fieldId());
      }
    }
    Types.StructType current = metadata.schema().asStruct();
    Map<String, String> properties = new HashMap<>();
    holderIdsByName.forEach(
        (name, holderIds) -> {
          List<String> renamedIds = new ArrayList<>();
          for (int id : holderIds) {
            Types.NestedField column = current.field(id);
            if (column == null && !renamedIds.isEmpty()) {
              // The name may mean this dropped column or a renamed one, as after DROP COLUMN.
              properties.put(TableProperty.UNKNOWN_FORMER_NAMES.name(), "true");
              renamedIds.clear();
            } else if (column != null && !column.name().equals(name)) {
              renamedIds.add(String.valueOf(id));
            }
          }
          if (!renamedIds.isEmpty()) {
            properties.put(FieldNames.FORMER_NAME_PREFIX + name, renamedIds.removeFirst());
          }
          if (!renamedIds.isEmpty()) {
            properties.put(FieldNames.LATER_HOLDERS_PREFIX + name, String.join(",", renamedIds));
          }
        });
    return Map.copyOf(properties);
  }
}
