package io.wharf.protocol.cache;

import io.wharf.protocol.task.FileDescriptor;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.storage.file.FileVersion;
import java.util.List;

/**
 * Loads into the node's caches what its recent scans of {@code table} would need from {@code
 * files}.
 */
public record WarmFiles(long tableId, List<FileDescriptor> files)
    implements Request<Acknowledgement> {
  public static WarmFiles of(long tableId, List<FileVersion> files) {
    return new WarmFiles(tableId, files.stream().map(FileDescriptor::of).toList());
  }
}
