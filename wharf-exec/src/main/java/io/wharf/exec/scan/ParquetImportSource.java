package io.wharf.exec.scan;

import io.wharf.vector.BatchSource;
import io.wharf.schema.Field;
import java.util.List;
import io.wharf.storage.ObjectStore;
import io.wharf.exec.task.TaskContext;
/** The rows of foreign Parquet files, for COPY FROM. Each file is one morsel. */
public final class ParquetImportSource implements BatchSource {
  /** Creates a source whose batches have one column for each of {@code fields}, of its type. */
  public ParquetImportSource(
      ObjectStore store, List<ObjectStore.ObjectInfo> files, List<Field> fields, TaskContext context) {}

  @Override
  public int getMorselCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Reader openReader() {
    throw new UnsupportedOperationException();
  }
}
