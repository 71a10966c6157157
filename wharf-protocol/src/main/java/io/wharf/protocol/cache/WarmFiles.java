package io.wharf.protocol.cache;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.storage.file.FileVersion;
import java.util.List;

/**
 * Loads into the node's caches what its recent scans of {@code table} would need from {@code
 * files}.
 *
 * @param timeoutNanos how long the sender waits. The node then loads one file at a time, or none if
 *     it has not scanned the table, which leaves the store to the change's commit
 */
public record WarmFiles(long tableId, List<FileDescriptor> files, long timeoutNanos)
    implements Request<Acknowledgement> {
  public static WarmFiles of(long tableId, List<FileVersion> files, long timeoutNanos) {
    return new WarmFiles(tableId, files.stream().map(FileDescriptor::of).toList(), timeoutNanos);
  }
}
