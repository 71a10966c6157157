package io.wharf.exec.adopt;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.FieldNames;
import io.wharf.schema.NameMapping;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the table field that each column of a file holds. Thread-safe. */
final class ColumnMatcher {
  private final TableDefinition table;
  private final FieldNames names;
  private final Map<String, Integer> knownNames;
  private final Map<String, Integer> addedNames = new ConcurrentHashMap<>();

  ColumnMatcher(TableDefinition table) {
    this.table = table;
    this.names = new FieldNames(table);
    this.knownNames = NameMapping.getFieldIdsByName(table);
  }

  Map<String, Integer> getAddedNames() {
    return Map.copyOf(addedNames);
  }

  /**
   * Matches as Iceberg does: by field id, or by the name mapping if the file has no ids. The file's
   * partition values, those of {@code constantFieldIds}, take precedence over the mapping.
   */
  List<Integer> matchByFieldId(
      ParquetFooter footer, Set<Integer> constantFieldIds, List<Integer> remappedFieldIds) {
    boolean hasIds = hasFieldIds(footer);
    for (ParquetColumn column : footer.getColumns()) {
      if (!hasIds
          && remappedFieldIds.contains(findMappedField(column.getName(), constantFieldIds))) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "column \"%s\" has no field ids, and the name of one of its fields was reused: compact the source table first",
            column.getName());
      }
      if (!hasIds && !knownNames.containsKey(column.getName())) {
        addedNames.put(column.getName(), NameMapping.NO_FIELD);
      }
    }
    return footer.getColumns().stream()
        .map(
            column ->
                hasIds ? column.getFieldId() : findMappedField(column.getName(), constantFieldIds))
        .map(
            fieldId ->
                fieldId < 0 || fieldId > table.lastFieldId() ? NameMapping.NO_FIELD : fieldId)
        .toList();
  }

  private int findMappedField(String name, Set<Integer> constantFieldIds) {
    int fieldId = knownNames.getOrDefault(name, NameMapping.NO_FIELD);
    return constantFieldIds.contains(fieldId) ? NameMapping.NO_FIELD : fieldId;
  }

  private boolean isOverridden(int fieldId, Set<Integer> constantFieldIds) {
    return constantFieldIds.contains(fieldId)
        && table
            .partitioning()
            .contains(new PartitionField(fieldId, PartitionField.Transform.IDENTITY, 0));
  }

  /** Matches by name, and refuses a file that Iceberg readers of the table would read otherwise. */
  List<Integer> matchByName(ParquetFooter footer, SourceFile source) {
    boolean hasIds = hasFieldIds(footer);
    List<Integer> fieldIds = new ArrayList<>();
    for (ParquetColumn column : footer.getColumns()) {
      int fieldId = resolveName(column.getName());
      if (fieldId != NameMapping.NO_FIELD && fieldIds.contains(fieldId)) {
        throw WharfException.format(
            SqlState.AMBIGUOUS_COLUMN,
            "columns \"%s\" and \"%s\" match the same table column",
            footer.getColumns().get(fieldIds.indexOf(fieldId)).getName(),
            column.getName());
      }
      if (hasIds && column.getFieldId() != fieldId) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" has Iceberg field id %d, which is not the table's: use CREATE TABLE ... FROM ICEBERG, or COPY",
            column.getName(),
            column.getFieldId());
      }
      if (!hasIds && !knownNames.containsKey(column.getName())) {
        addedNames.put(column.getName(), fieldId);
      }
      fieldIds.add(fieldId);
    }
    Set<Integer> suppliedFieldIds = new HashSet<>(fieldIds);
    suppliedFieldIds.addAll(source.constants().keySet());
    for (ParquetColumn column : footer.getColumns()) {
      if (!hasIds) {
        requireOneMeaning(column.getName(), suppliedFieldIds);
      }
    }
    source.directoryNames().forEach(name -> requireOneMeaning(name, suppliedFieldIds));
    if (names.hasUnknownFormerNames()) {
      for (int index = 0; index < fieldIds.size(); index++) {
        if (fieldIds.get(index) == NameMapping.NO_FIELD) {
          requireAllFields(footer.getColumns().get(index).getName(), suppliedFieldIds);
        } else if (!hasIds && !knownNames.containsKey(footer.getColumns().get(index).getName())) {
          requireFormerHolders(
              footer.getColumns().get(index).getName(), fieldIds.get(index), suppliedFieldIds);
        }
      }
      source.directoryNames().stream()
          .filter(name -> names.findField(name) == null)
          .forEach(name -> requireAllFields(name, suppliedFieldIds));
    }
    fieldIds.replaceAll(
        id -> !hasIds && isOverridden(id, source.partitionFieldIds()) ? NameMapping.NO_FIELD : id);
    return fieldIds;
  }

  /** A reused name means its present column only if the renamed one has values from elsewhere. */
  private void requireOneMeaning(String name, Set<Integer> suppliedFieldIds) {
    Field renamed = names.getFieldsByFormerName().get(name);
    if (renamed != null && !suppliedFieldIds.contains(renamed.id())) {
      throw WharfException.format(
          SqlState.AMBIGUOUS_COLUMN,
          "\"%s\" names a column of the table, but is also the former name of column \"%s\": use COPY",
          name,
          renamed.name());
    }
  }

  /** {@code ignoredName} may be an unrecorded former name of any column that has no values. */
  private void requireAllFields(String ignoredName, Set<Integer> suppliedFieldIds) {
    for (Field field : table.fields()) {
      if (!suppliedFieldIds.contains(field.id())) {
        throw WharfException.format(
            SqlState.AMBIGUOUS_COLUMN,
            "it has \"%1$s\" and lacks column \"%2$s\", whose former names may be unknown: record each former name by renaming its column to it and back, and run ALTER TABLE ... SET (unknown_former_names = false)",
            ignoredName,
            field.name());
      }
    }
  }

  /**
   * A column that was added later may have taken {@code name} from one that has no values. After
   * two unrecorded renames, so may any other column.
   */
  private void requireFormerHolders(String name, int fieldId, Set<Integer> suppliedFieldIds) {
    for (Field field : table.fields()) {
      if ((field.id() < fieldId || names.mayHaveUnrecordedRenames())
          && !suppliedFieldIds.contains(field.id())) {
        throw WharfException.format(
            SqlState.AMBIGUOUS_COLUMN,
            "it has \"%1$s\" and lacks column \"%2$s\", whose former names may be unknown: if that column was never named \"%1$s\", run ALTER TABLE ... SET (unknown_former_names = false); otherwise load the file through a staging table",
            name,
            field.name());
      }
    }
  }

  private int resolveName(String name) {
    Field field = names.findField(name);
    Integer knownId = knownNames.get(name);
    if (field == null) {
      return knownId == null ? NameMapping.NO_FIELD : knownId;
    }
    if (knownId != null && knownId != field.id()) {
      throw WharfException.format(
          SqlState.AMBIGUOUS_COLUMN,
          "in files adopted earlier, \"%s\" is not the table's present column \"%s\": %s",
          name,
          field.name(),
          name.equalsIgnoreCase(field.name())
              ? "use COPY"
              : "rebuild the table, or load the file through a staging table");
    }
    return field.id();
  }

  private static boolean hasFieldIds(ParquetFooter footer) {
    return footer.getColumns().stream()
        .anyMatch(column -> column.getFieldId() != ParquetColumn.NO_FIELD_ID);
  }
}
