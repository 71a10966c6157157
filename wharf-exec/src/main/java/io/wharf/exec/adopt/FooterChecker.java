package io.wharf.exec.adopt;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.NameMapping;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Proves from a footer that a file's rows are valid rows of a table, and belong to one partition.
 */
final class FooterChecker {
  private final TableDefinition table;
  private final SourceFile source;
  private final ParquetFooter footer;
  private final List<Integer> fieldIds;
  private final Set<Integer> nullFieldIds = new HashSet<>();
  private final Map<Integer, Value> constants = new HashMap<>();
  private final List<Integer> widenedColumnIndexes = new ArrayList<>();

  /** {@code fieldIds} has the field of each of the file's columns. */
  FooterChecker(
      TableDefinition table, SourceFile source, ParquetFooter footer, List<Integer> fieldIds) {
    this.table = table;
    this.source = source;
    this.footer = footer;
    this.fieldIds = new ArrayList<>(fieldIds);
    for (int index = 0; index < fieldIds.size(); index++) {
      if (footer.getColumns().get(index).hasNullType()) {
        nullFieldIds.add(this.fieldIds.set(index, NameMapping.NO_FIELD));
      }
    }
  }

  /** Returns the file's columns that the table reads, or fails if one has an incompatible type. */
  List<ParquetColumn> listAdoptedColumns() {
    List<ParquetColumn> columns = new ArrayList<>();
    for (Field field : table.fields()) {
      int columnIndex = fieldIds.indexOf(field.id());
      if (columnIndex >= 0) {
        ParquetColumn column = footer.getColumns().get(columnIndex);
        if (!column.isReadableAs(field, source.entry() == null)) {
          throw WharfException.format(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" is stored as %s, which cannot be read in place as %s: change the table's type, or use COPY",
              field.name(),
              column.getType(),
              field.type());
        }
        columns.add(column);
      }
    }
    return columns;
  }

  /** Describes the file, which has at least one row. */
  DataFile createDataFile() {
    if (footer.getRowCount() > Integer.MAX_VALUE) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "it has %d rows, and the limit is %d",
          footer.getRowCount(),
          Integer.MAX_VALUE);
    }
    if (table.fields().stream().noneMatch(field -> fieldIds.contains(field.id()))
        && (source.entry() == null
            || fieldIds.stream().allMatch(id -> id == NameMapping.NO_FIELD))) {
      throw WharfException.format(
          SqlState.UNDEFINED_COLUMN,
          "none of its columns %s is a column of table \"%s\"",
          footer.getColumns().stream().map(ParquetColumn::getName).toList(),
          table.name());
    }
    Map<Integer, ColumnStatistics> statistics = new LinkedHashMap<>();
    table.fields().forEach(field -> statistics.put(field.id(), checkField(field)));
    List<Value> partitionValues =
        source.entry() != null
            ? source.entry().partitionValues()
            : PartitionSpecs.removeBuckets(table.partitioning()).stream()
                .map(
                    partition ->
                        derivePartitionValue(
                            partition, requireNonNull(statistics.get(partition.fieldId()))))
                .toList();
    return new DataFile(
        DataFile.createId(),
        source.file().location(),
        (int) footer.getRowCount(),
        source.file().size(),
        getPartitionSpecId(),
        partitionValues,
        table.fields().stream()
            .map(
                field ->
                    ParquetFooter.truncateBounds(
                        field.type(), requireNonNull(statistics.get(field.id()))))
            .toList(),
        List.of(),
        new Adoption(
            fieldIds,
            Map.copyOf(constants),
            List.copyOf(widenedColumnIndexes),
            Adoption.Verification.PASSED,
            verifyForIceberg(footer, listAdoptedColumns())),
        null,
        /* sortFieldIds= */ null);
  }

  /**
   * Returns the {@link Adoption#icebergVerification} of a file whose table reads {@code columns}.
   */
  static Adoption.Verification verifyForIceberg(ParquetFooter footer, List<ParquetColumn> columns) {
    return footer.findColumn(Field.ROW_ID.id()) != null
            || hasPartialFieldIds(footer, columns)
            || columns.stream()
                .anyMatch(column -> column.hasNonIcebergType() || footer.mayHaveEndOfDay(column))
        ? Adoption.Verification.FAILED
        : Adoption.Verification.PASSED;
  }

  /** Iceberg's readers ignore the name mapping once any field of a file has an id. */
  private static boolean hasPartialFieldIds(ParquetFooter footer, List<ParquetColumn> columns) {
    return streamFieldIds(footer.getColumns()).anyMatch(id -> id != ParquetColumn.NO_FIELD_ID)
        && streamFieldIds(columns).anyMatch(id -> id == ParquetColumn.NO_FIELD_ID);
  }

  private static IntStream streamFieldIds(List<ParquetColumn> columns) {
    return columns.stream()
        .flatMapToInt(
            column ->
                IntStream.concat(
                    IntStream.of(column.getFieldId()), streamFieldIds(column.getChildren())));
  }

  private int getPartitionSpecId() {
    return source.entry() != null
        ? source.entry().partitionSpecId()
        : table.partitionSpecs().getUnbucketedId();
  }

  private ColumnStatistics checkField(Field field) {
    int columnIndex = fieldIds.indexOf(field.id());
    ColumnStatistics statistics;
    if (columnIndex < 0) {
      statistics =
          ColumnStatistics.ofConstant(field.id(), resolveConstant(field), footer.getRowCount());
    } else {
      ParquetColumn column = footer.getColumns().get(columnIndex);
      statistics = footer.computeStatistics(column, field.id());
      if (column.needsWidening(field.type())) {
        widenedColumnIndexes.add(columnIndex);
        statistics = statistics.convertTo(field.type().getPhysicalType());
      }
      if (source.entry() == null && source.partitionFieldIds().contains(field.id())) {
        requireDirectoryValue(field, statistics);
      }
    }
    if (!field.nullable() && statistics.nullCount() != 0) {
      throw WharfException.format(
          SqlState.NOT_NULL_VIOLATION,
          "column \"%s\" is NOT NULL, but %s",
          field.name(),
          statistics.nullCount() < 0
              ? "the footer has no count of its NULLs"
              : "has " + statistics.nullCount() + " NULLs");
    }
    return statistics;
  }

  /** Spark reads the directory's value of a column that the file also has, so both must agree. */
  private void requireDirectoryValue(Field field, ColumnStatistics statistics) {
    ColumnStatistics expected =
        ColumnStatistics.ofConstant(
            field.id(), requireNonNull(source.constants().get(field.id())), footer.getRowCount());
    if (statistics.nullCount() != expected.nullCount()
        || !statistics.minimum().equals(expected.minimum())
        || !statistics.maximum().equals(expected.maximum())) {
      throw WharfException.format(
          SqlState.INVALID_TABLE_DEFINITION,
          "its footer does not prove that column \"%s\" has the value in its directory's name: partition the table by that column to use the directory's value, or name that directory to use the file's",
          field.name());
    }
  }

  /** Iceberg has a constant for each file only in a partition column. */
  private Value resolveConstant(Field field) {
    Value value = source.constants().get(field.id());
    if (value == null && nullFieldIds.contains(field.id()) && !field.initialDefault().isNull()) {
      constants.put(field.id(), Value.NULL);
      return Value.NULL;
    }
    if (value == null || (value.isNull() && field.initialDefault().isNull())) {
      return field.initialDefault();
    }
    if (!table
        .partitionSpecs()
        .getSpec(getPartitionSpecId())
        .contains(new PartitionField(field.id(), PartitionField.Transform.IDENTITY, 0))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "only its directory or partition has the value of column \"%s\", so the table must be partitioned by that column",
          field.name());
    }
    constants.put(field.id(), value);
    return value;
  }

  private Value derivePartitionValue(PartitionField partition, ColumnStatistics statistics) {
    Field field = table.getField(partition.fieldId());
    if (statistics.nullCount() == footer.getRowCount()) {
      return Value.NULL;
    }
    if (statistics.nullCount() < 0
        || statistics.nanCount() != 0
        || statistics.minimum().isNull()
        || statistics.maximum().isNull()) {
      throw WharfException.format(
          SqlState.INVALID_TABLE_DEFINITION,
          "its footer has no complete statistics for partition column \"%s\": use an unpartitioned table, or COPY",
          field.name());
    }
    Value value = partition.applyTransform(field.type(), statistics.minimum());
    if (statistics.nullCount() > 0
        || !value.equals(partition.applyTransform(field.type(), statistics.maximum()))) {
      throw WharfException.format(
          SqlState.INVALID_TABLE_DEFINITION,
          "its rows belong to several partitions of column \"%s\": use a coarser partitioning, or COPY",
          field.name());
    }
    return value;
  }
}
