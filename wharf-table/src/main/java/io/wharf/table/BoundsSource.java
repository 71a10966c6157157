package io.wharf.table;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.PhysicalType;
import org.jspecify.annotations.Nullable;

/** What the {@link FileIndex} can prune files by. Equal sources share their cached bounds. */
sealed interface BoundsSource {
  /** Returns null if the values in {@code file} are unknown. */
  @Nullable ColumnStatistics findStatistics(DataFile file);

  /** A column, with bounds in the representation {@code physicalType}. */
  record Column(int fieldId, PhysicalType physicalType) implements BoundsSource {
    @Override
    public @Nullable ColumnStatistics findStatistics(DataFile file) {
      return PackedStatistics.find(file, fieldId, physicalType);
    }
  }

  /** The partition value at {@code index}, which only the files of one spec have. */
  record PartitionValue(int specId, int index) implements BoundsSource {
    @Override
    public @Nullable ColumnStatistics findStatistics(DataFile file) {
      return file.partitionSpecId() == specId
              && index < file.partitionValues().size()
              && file.hasTrustedStatistics()
          ? ColumnStatistics.ofConstant(0, file.partitionValues().get(index), file.rowCount())
          : null;
    }
  }
}
