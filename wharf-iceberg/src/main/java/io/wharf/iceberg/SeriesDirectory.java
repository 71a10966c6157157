package io.wharf.iceberg;

import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * Where the objects of one series of publications are written.
 *
 * @param storeLocation see {@link ObjectStores#getLocation}
 */
record SeriesDirectory(ObjectStore store, String storeLocation, String prefix) {
  String createName(String suffix) {
    return prefix + UUID.randomUUID() + suffix;
  }

  /** Returns the URI of an object or an adopted file. Iceberg does not percent-encode locations. */
  String getUri(String name) {
    String location = ExternalFiles.isLocation(name) ? name : storeLocation + name;
    return location.startsWith("/") ? "file://" + location : location;
  }

  /** Returns the URI from which other engines read {@code file}. */
  String getFileUri(DataFile file) {
    return getUri(file.inlineContent() == null ? file.objectName() : getCopyName(file.id()));
  }

  /** Returns the name of this series' copy of an inline file. */
  String getCopyName(long fileId) {
    return prefix + Long.toHexString(fileId) + ".parquet";
  }

  /** Returns a buffer that the library can fill, for {@link #storeObject}. */
  InMemoryOutputFile createBuffer(String name) {
    return new InMemoryOutputFile(getUri(name));
  }

  void storeObject(String name, byte[] content) throws IOException {
    store.put(name, List.of(ByteBuffer.wrap(content)));
  }
}
