package io.wharf.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** An object store on the heap, for tests and simulation. */
public final class MemoryObjectStore implements ObjectStore {
  private final ConcurrentNavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final boolean isRemote;

  public MemoryObjectStore() {
    this(false);
  }

  /** With {@code isRemote}, its users choose the algorithms for a cloud store. */
  public MemoryObjectStore(boolean isRemote) {
    this.isRemote = isRemote;
  }

  @Override
  public boolean isRemote() {
    return isRemote;
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) {
    objects.put(name, Ranges.concatenate(parts));
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) {
    byte[] current = objects.get(name);
    return Arrays.equals(current, expected) && objects.replace(name, current, content.clone());
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) {
    return objects.putIfAbsent(name, content.clone()) == null;
  }

  @Override
  public byte @Nullable [] get(String name) {
    byte[] content = objects.get(name);
    return content == null ? null : content.clone();
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    byte[] content = objects.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    RangeReader.of(name, content).read(offset, length, target);
  }

  @Override
  public List<ObjectInfo> list(String prefix) {
    return objects.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .map(entry -> new ObjectInfo(entry.getKey(), entry.getValue().length))
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }

  @Override
  public void close() {}
}
