package io.wharf.storage.index;

import io.wharf.vector.Batch;
import java.nio.ByteBuffer;
import io.wharf.schema.Field;
import java.util.List;
/** Builds the key index of one data file. Not thread-safe. */
public final class KeyIndexWriter {
  /** Files with fewer rows get no index, since scanning the column is as cheap. */
  public static final int MIN_ROW_COUNT = 4096;

  /** The order of {@code fields} is that of {@code DataFile.indexedFieldIds}. */
  public KeyIndexWriter(List<Field> fields) {}

  /** Appends the file's next rows, with one column for each indexed field. */
  public void append(Batch batch) { throw new UnsupportedOperationException(); }

  public long getRetainedBytes() { throw new UnsupportedOperationException(); }

  /** Returns the object's parts, or none if the file gets no index. */
  public List<ByteBuffer> finish() { throw new UnsupportedOperationException(); }
}
