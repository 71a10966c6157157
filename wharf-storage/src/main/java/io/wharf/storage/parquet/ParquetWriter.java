package io.wharf.storage.parquet;

import io.wharf.vector.Batch;
import java.nio.ByteBuffer;
import io.wharf.type.ColumnStatistics;
import io.wharf.schema.Field;
import java.util.List;
/** Encodes batches as one Parquet file in memory. Not thread-safe. */
public final class ParquetWriter {
  /** The bytes and the description of a finished file, with statistics for each field. */
  public record WrittenFile(
      List<ByteBuffer> parts, long byteSize, int rowCount, List<ColumnStatistics> statistics) {}

  /** Creates a writer for batches that have one column for each of {@code fields}. */
  public ParquetWriter(List<Field> fields) {}

  /** Appends any number of rows. A NULL in a field that is not nullable fails with 23502. */
  public void append(Batch batch) { throw new UnsupportedOperationException(); }

  public int getRowCount() { throw new UnsupportedOperationException(); }

  public long getRetainedBytes() { throw new UnsupportedOperationException(); }

  public WrittenFile finish() { throw new UnsupportedOperationException(); }
}
