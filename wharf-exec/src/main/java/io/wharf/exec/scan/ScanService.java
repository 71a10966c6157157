package io.wharf.exec.scan;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import io.wharf.schema.Field;
import io.wharf.storage.FileVersion;
import java.util.List;
import java.util.Map;
import io.wharf.storage.ObjectStore;
import io.wharf.sql.plan.PlanNode;
import io.wharf.exec.task.TaskContext;
/** A node's access to table data, through its caches. Thread-safe. */
public final class ScanService {
  /** Creates the service, whose caches together retain at most about {@code cacheBytes}. */
  public ScanService(ObjectStore store, long cacheBytes) {}

  /**
   * Returns the rows of {@code files} that {@code scan} selects. The call does no I/O.
   *
   * @param keySets by filter id; a key filter without an entry is not applied
   */
  public TableScan openScan(
      PlanNode.Scan scan, List<FileVersion> files, Map<Integer, KeySet> keySets, TaskContext context) {
    throw new UnsupportedOperationException();
  }

  /** Returns the fields of a table that recent scans on this node kept in the cache. */
  public List<Field> getHotFields(long tableId) {
    throw new UnsupportedOperationException();
  }

  /** Loads the footers, key indexes, deleted rows and {@code fields} of {@code files}. */
  public CompletableFuture<Void> warm(List<FileVersion> files, List<Field> fields, Executor executor) {
    throw new UnsupportedOperationException();
  }

  public long getCachedBytes() {
    throw new UnsupportedOperationException();
  }
}
