package io.wharf.storage.parquet;

import io.wharf.type.Type;
/** A top-level column of a Parquet file. */
public final class ParquetColumn {
  public String getName() { throw new UnsupportedOperationException(); }

  /** Returns the type of the decoded values, or fails with 0A000 for an unsupported column. */
  public Type getType() { throw new UnsupportedOperationException(); }

  public boolean isNullable() { throw new UnsupportedOperationException(); }
}
