package io.wharf.table.gc;

import io.wharf.storage.ObjectStore;
import io.wharf.table.model.GcWatermark;
import java.util.List;

/**
 * The objects that one collection deleted, or would delete in a dry run.
 *
 * @param watermark the watermark of the collected table, or of the warehouse
 */
public record CollectionReport(GcWatermark watermark, List<ObjectStore.ObjectInfo> objects) {
  public long getByteCount() {
    return objects.stream().mapToLong(ObjectStore.ObjectInfo::size).sum();
  }
}
