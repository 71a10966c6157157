package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.type.TypeKind;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Statistics;

/**
 * Keeps a chunk's bounds in its key-value metadata if Iceberg's Java reader would skip matching
 * rows by them. That reader compares UUIDs as signed numbers, and takes a maximum to cover NaN.
 */
final class HiddenBounds {
  private static final String MINIMUM_KEY = "wharf.min";
  private static final String MAXIMUM_KEY = "wharf.max";

  private HiddenBounds() {}

  /** Returns whether the statistics of {@code chunk} have bounds of UUIDs. */
  static boolean hasVisibleUuids(ColumnFormat format, ColumnMetaData chunk) {
    Statistics statistics = chunk.getStatistics();
    return format.type().kind() == TypeKind.UUID
        && statistics != null
        && statistics.isSetMin_value()
        && statistics.isSetMax_value();
  }

  static void hideBounds(ColumnFormat format, ColumnMetaData chunk) {
    Statistics statistics = requireNonNull(chunk.getStatistics());
    if (hasVisibleUuids(format, chunk)
        || (statistics.getNan_count() > 0 && statistics.isSetMax_value())) {
      chunk.addToKey_value_metadata(
          new KeyValue(MINIMUM_KEY).setValue(HexFormat.of().formatHex(statistics.getMin_value())));
      chunk.addToKey_value_metadata(
          new KeyValue(MAXIMUM_KEY).setValue(HexFormat.of().formatHex(statistics.getMax_value())));
      statistics.unsetMin_value();
      statistics.unsetMax_value();
    }
  }

  /** Returns {@code statistics} with the bounds that {@link #hideBounds} has moved, if any. */
  static Statistics restoreBounds(ColumnMetaData chunk, Statistics statistics) {
    Statistics restored = statistics;
    for (KeyValue entry :
        Objects.requireNonNullElse(chunk.getKey_value_metadata(), List.<KeyValue>of())) {
      if (MINIMUM_KEY.equals(entry.getKey())) {
        restored = restored.deepCopy().setMin_value(HexFormat.of().parseHex(entry.getValue()));
      } else if (MAXIMUM_KEY.equals(entry.getKey())) {
        restored = restored.deepCopy().setMax_value(HexFormat.of().parseHex(entry.getValue()));
      }
    }
    return restored;
  }
}
