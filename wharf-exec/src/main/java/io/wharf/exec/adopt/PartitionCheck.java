package io.wharf.exec.adopt;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.parquet.ChunkVerifier.BatchCheck;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DecimalWidths;
import io.wharf.vector.Ordering;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a column's values are in the partition that another writer recorded for its file.
 * Scans skip files by that partition.
 */
record PartitionCheck(ParquetColumn column, PartitionField partition, Value expected)
    implements BatchCheck {
  /** {@code fieldIds} has the field of each column of {@code footer}. */
  static Map<ParquetColumn, BatchCheck> createChecks(
      TableDefinition table,
      DataFile.PartitionKey key,
      ParquetFooter footer,
      List<Integer> fieldIds) {
    Map<ParquetColumn, BatchCheck> checks = new HashMap<>();
    List<PartitionField> spec = table.partitionSpecs().getSpec(key.specId());
    for (int index = 0; index < spec.size(); index++) {
      int columnIndex = fieldIds.indexOf(spec.get(index).fieldId());
      if (columnIndex >= 0) {
        ParquetColumn column = footer.getColumns().get(columnIndex);
        checks.merge(
            column,
            new PartitionCheck(column, spec.get(index), key.values().get(index)),
            PartitionCheck::combineChecks);
      }
    }
    return checks;
  }

  static BatchCheck combineChecks(BatchCheck first, BatchCheck second) {
    return (values, rowCount, measured) -> {
      first.checkBatch(values, rowCount, measured);
      second.checkBatch(values, rowCount, measured);
    };
  }

  @Override
  public void checkBatch(ColumnVector values, int rowCount, ColumnStatistics measured) {
    boolean boundsSuffice =
        partition.transform() != PartitionField.Transform.BUCKET
            && measured.nullCount() == 0
            && measured.nanCount() == 0;
    if (boundsSuffice) {
      checkValue(measured.minimum());
      checkValue(measured.maximum());
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      checkValue(values.getValue(row));
    }
  }

  private void checkValue(Value value) {
    if (!isInPartition(value)) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "column \"%s\" has a value outside the %s partition that is recorded for the file: use COPY, which partitions the rows again",
          column.getName(),
          partition.transform());
    }
  }

  private boolean isInPartition(Value value) {
    if (value.isNull() || expected.isNull()) {
      return value.isNull() && expected.isNull();
    }
    Value actual = partition.applyTransform(column.getType(), value);
    Type type = partition.getResultType(column.getType());
    // The table's decimal may be wider than the file's.
    return type.kind() == TypeKind.DECIMAL
        ? DecimalWidths.convertValue(actual, PhysicalType.INT128)
            .equals(DecimalWidths.convertValue(expected, PhysicalType.INT128))
        : Ordering.compare(type, actual, expected) == 0;
  }
}
