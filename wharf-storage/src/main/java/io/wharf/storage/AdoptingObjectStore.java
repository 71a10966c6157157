package io.wharf.storage;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store whose range reads also accept the locations of adopted files, which it never changes. */
public record AdoptingObjectStore(ObjectStore store, ExternalFiles externalFiles)
    implements ObjectStore {
  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    byte[] range = new byte[length];
    readRange(name, offset, length, range);
    return range;
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    if (!ExternalFiles.isLocation(name)) {
      store.readRange(name, offset, length, target);
      return;
    }
    try {
      externalFiles
          .open(new ExternalFiles.ExternalFile(name, offset + length))
          .read(offset, length, target);
    } catch (NoSuchFileException e) {
      throw new WharfException(
          SqlState.UNDEFINED_FILE,
          "adopted file \"%s\" is missing: it must exist until the table no longer needs it"
              .formatted(name),
          e);
    }
  }

  @Override
  public byte @Nullable [] get(String objectName) throws IOException {
    return store.get(objectName);
  }

  @Override
  public List<ObjectInfo> list(String namePrefix) throws IOException {
    return store.list(namePrefix);
  }

  @Override
  public void put(String objectName, List<ByteBuffer> parts) throws IOException {
    store.put(objectName, parts);
  }

  @Override
  public boolean putIfAbsent(String objectName, byte[] content) throws IOException {
    return store.putIfAbsent(objectName, content);
  }

  @Override
  public void delete(String objectName) throws IOException {
    store.delete(objectName);
  }

  @Override
  public void close() {
    store.close();
  }
}
