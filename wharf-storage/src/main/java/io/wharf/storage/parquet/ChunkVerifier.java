package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.Arrays;
import java.util.List;

/**
 * Checks that another writer's column chunk decodes, and that the statistics of the chunk and of
 * its pages describe its values. Scans skip rows by those statistics. Not thread-safe.
 */
public final class ChunkVerifier {
  private static final ColumnStatistics UNKNOWN_STATISTICS =
      new ColumnStatistics(
          0,
          Value.NULL,
          Value.NULL,
          ColumnStatistics.UNKNOWN_COUNT,
          ColumnStatistics.UNKNOWN_COUNT,
          null);

  private final ColumnReader reader = new ColumnReader();
  private final RangeReader input;
  private final Runnable batchListener;

  /** A further check of each batch of a chunk. It throws to fail the verification. */
  public interface BatchCheck {
    BatchCheck NONE = (_, _, _) -> {};

    /** {@code measured} has the exact bounds and counts of the batch, unless it is nested. */
    void checkBatch(ColumnVector values, int rowCount, ColumnStatistics measured);
  }

  /** {@code batchListener} runs before each batch of rows, and may throw to cancel the check. */
  public ChunkVerifier(RangeReader input, Runnable batchListener) {
    this.input = input;
    this.batchListener = batchListener;
  }

  /** Fails as a scan would, or with XX001 if a statistic is wrong. */
  public void verifyChunk(ColumnChunk chunk, BatchCheck check) {
    reader.open(input, chunk);
    switch (chunk) {
      case LeafChunk flat -> verifyStatistics(flat, check);
      case NestedChunk nested -> decodeRows(nested, check);
    }
  }

  private void decodeRows(NestedChunk chunk, BatchCheck check) {
    int rowCount = chunk.getRowCount();
    int batchRowCount =
        Math.clamp(
            (long) Batch.MAX_STRING_BYTES * rowCount / Math.max(1, chunk.getStringBytes()),
            1,
            Batch.MAX_ROWS);
    for (int row = 0; row < rowCount; row += batchRowCount) {
      batchListener.run();
      int count = Math.min(batchRowCount, rowCount - row);
      check.checkBatch(reader.readRange(row, count), count, UNKNOWN_STATISTICS);
    }
  }

  private void verifyStatistics(LeafChunk chunk, BatchCheck check) {
    PageIndex pages = chunk.getPageIndex(input);
    StatisticsUnion actual = new StatisticsUnion(chunk.getFormat().type(), 0);
    for (int page = 0; page < pages.getPageCount(); page++) {
      int rowCount = pages.getRowCount(page);
      if (rowCount > 0) {
        ColumnStatistics measured = measureRows(chunk, pages.getFirstRow(page), rowCount, check);
        requireConsistent(chunk, pages.getStatistics(page), measured);
        actual.add(measured, rowCount);
        requireBounds(chunk, chunk.getStatistics(), measured);
      }
    }
    requireConsistent(chunk, chunk.getStatistics(), actual.build());
  }

  private ColumnStatistics measureRows(
      LeafChunk chunk, int firstRow, int rowCount, BatchCheck check) {
    Type type = chunk.getFormat().type();
    ColumnStatistics total = ColumnStatistics.ofConstant(0, Value.NULL, 0);
    for (int row = firstRow; row < firstRow + rowCount; ) {
      batchListener.run();
      // A read within one page copies no string.
      int count =
          Math.min(Batch.MAX_ROWS, Math.min(firstRow + rowCount, reader.findPageEnd(row)) - row);
      ColumnVector values = reader.readRange(row, count);
      ColumnStatistics measured = measureBatch(type, values, count);
      check.checkBatch(values, count, measured);
      total = Bounds.unite(type, List.of(total, measured));
      row += count;
    }
    return total;
  }

  private static ColumnStatistics measureBatch(Type type, ColumnVector column, int rowCount) {
    int minimumRow = -1;
    int maximumRow = -1;
    long nullCount = 0;
    long nanCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (column.isNull(row)) {
        nullCount++;
      } else if (column instanceof DoubleColumn doubles && Double.isNaN(doubles.values()[row])) {
        nanCount++;
      } else if (minimumRow < 0) {
        minimumRow = row;
        maximumRow = row;
      } else if (isLess(type, column, row, minimumRow)) {
        minimumRow = row;
      } else if (isLess(type, column, maximumRow, row)) {
        maximumRow = row;
      }
    }
    return new ColumnStatistics(
        0,
        minimumRow < 0 ? Value.NULL : column.getValue(minimumRow),
        maximumRow < 0 ? Value.NULL : column.getValue(maximumRow),
        nullCount,
        nanCount,
        null);
  }

  private static boolean isLess(Type type, ColumnVector column, int left, int right) {
    return switch (column) {
      case LongColumn longs -> longs.values()[left] < longs.values()[right];
      case DoubleColumn doubles -> doubles.values()[left] < doubles.values()[right];
      case Int128Column wide ->
          Ordering.compare(type, wide.getValue(left), wide.getValue(right)) < 0;
      case BytesColumn strings ->
          Arrays.compareUnsigned(
                  strings.data(),
                  strings.getStart(left),
                  strings.getEnd(left),
                  strings.data(),
                  strings.getStart(right),
                  strings.getEnd(right))
              < 0;
    };
  }

  private void requireConsistent(
      LeafChunk chunk, ColumnStatistics declared, ColumnStatistics actual) {
    requireBounds(chunk, declared, actual);
    if (declared.nullCount() >= 0 && declared.nullCount() != actual.nullCount()) {
      throw createError(chunk, "NULL count");
    }
    if (declared.nanCount() >= 0 && declared.nanCount() != actual.nanCount()) {
      throw createError(chunk, "NaN count");
    }
  }

  private void requireBounds(LeafChunk chunk, ColumnStatistics declared, ColumnStatistics actual) {
    Type type = chunk.getFormat().type();
    if (!areOrdered(type, declared.minimum(), actual.minimum())) {
      throw createError(chunk, "minimum");
    }
    if (!areOrdered(type, actual.maximum(), declared.maximum())) {
      throw createError(chunk, "maximum");
    }
  }

  private static boolean areOrdered(Type type, Value lower, Value upper) {
    return lower.isNull() || upper.isNull() || Ordering.compare(type, lower, upper) <= 0;
  }

  private WharfException createError(LeafChunk chunk, String statisticName) {
    return WharfException.format(
        SqlState.DATA_CORRUPTED,
        "%s declares a %s that its values contradict: use COPY, which ignores statistics",
        chunk.describe(input),
        statisticName);
  }
}
