package io.wharf.storage.parquet;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/** What the statistics of several sets of rows prove about all of them. Not thread-safe. */
public final class StatisticsUnion {
  private final Type type;
  private final int fieldId;
  private final List<ColumnStatistics> parts = new ArrayList<>();
  private boolean hasBounds = true;
  private boolean hasNullCount = true;
  private boolean hasNanCount = true;

  public StatisticsUnion(Type type, int fieldId) {
    this.type = type;
    this.fieldId = fieldId;
  }

  public void add(ColumnStatistics part, long rowCount) {
    boolean isAllNull = part.nullCount() == rowCount;
    hasBounds &= isAllNull || !(part.minimum().isNull() || part.maximum().isNull());
    hasNullCount &= part.nullCount() >= 0;
    hasNanCount &= part.nanCount() >= 0;
    parts.add(
        isAllNull || !hasBounds
            ? new ColumnStatistics(
                fieldId, Value.NULL, Value.NULL, part.nullCount(), part.nanCount(), null)
            : part);
  }

  /** Returns the union of at least one part. */
  public ColumnStatistics build() {
    ColumnStatistics union = Bounds.unite(type, parts);
    return new ColumnStatistics(
        fieldId,
        hasBounds ? union.minimum() : Value.NULL,
        hasBounds ? union.maximum() : Value.NULL,
        hasNullCount ? union.nullCount() : ColumnStatistics.UNKNOWN_COUNT,
        hasNanCount ? union.nanCount() : ColumnStatistics.UNKNOWN_COUNT,
        null);
  }
}
