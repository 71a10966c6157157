package io.wharf.exec.cache;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.index.KeyIndex;

/**
 * An immutable object of the warehouse, or an adopted file.
 *
 * @param version distinguishes the files that were adopted from one location at different times
 */
public record ObjectVersion(String name, long version, long size) {
  static ObjectVersion ofFile(DataFile file) {
    return new ObjectVersion(file.objectName(), file.id(), file.byteSize());
  }

  static ObjectVersion ofKeyIndex(DataFile file) {
    return new ObjectVersion(
        ObjectNames.getIndexName(file.objectName()), file.id(), KeyIndex.computeByteSize(file));
  }

  DiskCache.Entry openEntry(DiskCache cache) {
    return cache.openEntry(name, Long.toString(version));
  }
}
