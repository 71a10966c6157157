package io.wharf.worker.protocol;

import io.wharf.storage.DeletedSet;
import io.wharf.storage.FileVersion;
import java.util.List;
import java.util.Map;

/**
 * The files of one scan of one task. A file's descriptor is sent once to each node, and its deleted
 * set once for each change; after that, 16 bytes name both.
 *
 * @param versionTags for each of {@code fileIds}, its {@link #computeVersionTag}
 * @param newFiles descriptors that the node may lack, and all that are not committed
 * @param newDeletedSets by file id, the deleted sets that the node may lack, of files that it knows
 */
public record FileList(
    long[] fileIds,
    long[] versionTags,
    List<FileVersion> newFiles,
    Map<Long, DeletedSet> newDeletedSets) {
  /** Identifies a committed deleted set of one file, and the objects that store it. */
  public static long computeVersionTag(DeletedSet deleted) {
    return ((long) deleted.cardinality() << 32)
        | Integer.toUnsignedLong(deleted.storedVectors().hashCode());
  }
}
