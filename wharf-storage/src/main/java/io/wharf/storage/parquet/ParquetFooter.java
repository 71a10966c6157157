package io.wharf.storage.parquet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import io.wharf.storage.RangeReader;
/** The schema and layout of one Parquet file. Immutable and thread-safe. */
public final class ParquetFooter {
  /** An object of at most this size is best fetched whole, and read as a loaded object. */
  public static final int SMALL_FILE_BYTES = 64 * 1024;

  /** Reads the footer, usually with one range read. It does not retain {@code input}. */
  public static ParquetFooter read(RangeReader input) { throw new UnsupportedOperationException(); }

  public long getRowCount() { throw new UnsupportedOperationException(); }

  /** Returns the top-level columns, including those that cannot be read. */
  public List<ParquetColumn> getColumns() { throw new UnsupportedOperationException(); }

  /** Returns null if no column has {@code fieldId}. */
  public @Nullable ParquetColumn findColumn(int fieldId) { throw new UnsupportedOperationException(); }

  /** Prefers an exact match to one that ignores case. Returns null if there is neither. */
  public @Nullable ParquetColumn findColumn(String name) { throw new UnsupportedOperationException(); }

  public List<RowGroup> getRowGroups() { throw new UnsupportedOperationException(); }

  /** Returns an estimate that includes the page indexes, which chunks load on demand. */
  public long getRetainedBytes() { throw new UnsupportedOperationException(); }
}
