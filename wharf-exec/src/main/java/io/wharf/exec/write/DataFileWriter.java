package io.wharf.exec.write;

import io.wharf.vector.BatchSink;
import java.util.concurrent.CompletableFuture;
import io.wharf.storage.DataFile;
import io.wharf.sql.plan.Fragment;
import java.util.List;
import io.wharf.sql.expression.Variable;
/** Writes one task's new rows to data files. */
public final class DataFileWriter implements AutoCloseable {
  /** Creates a writer of batches whose columns are {@code inputs}. */
  public DataFileWriter(Fragment.ToDataFiles destination, List<Variable> inputs, WriteContext context) {}

  /** Returns a sink for one thread. */
  public BatchSink createSink() {
    throw new UnsupportedOperationException();
  }

  /** Writes the remaining rows and returns all files. Called once, after every sink has finished. */
  public CompletableFuture<List<DataFile>> finish() {
    throw new UnsupportedOperationException();
  }

  /** Releases the writer's memory, after success or failure. */
  @Override
  public void close() {}
}
