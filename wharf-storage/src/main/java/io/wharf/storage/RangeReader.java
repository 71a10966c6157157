package io.wharf.storage;

import java.io.IOException;

/** Random access to one immutable object, possibly through a cache. Thread-safe. */
public interface RangeReader {
  /** Returns the name that error messages use. */
  String getName();

  long getSize();

  /** Stores exactly {@code length} bytes at the start of {@code target}. */
  void read(long offset, int length, byte[] target) throws IOException;

  /**
   * Returns whether reading bytes [startOffset, endOffset) would send a request to a remote store.
   */
  default boolean needsNetwork(long startOffset, long endOffset) {
    return false;
  }

  /** Copies a remote range to a local cache in one request, if there is one with free space. */
  default void prefetch(long offset, int length) throws IOException {}

  /** Returns the offset beyond which a read at {@code offset} should not fetch unneeded bytes. */
  default long getReadAheadLimit(long offset) {
    return getSize();
  }

  static RangeReader of(ObjectStore store, String name, long size) {
    return new StoredObject(store, name, size);
  }

  static RangeReader of(String name, byte[] content) {
    return new LoadedObject(name, content);
  }

  /** An object that is read from its store at each call. */
  record StoredObject(ObjectStore store, String name, long size) implements RangeReader {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void read(long offset, int length, byte[] target) throws IOException {
      store.readRange(name, offset, length, target);
    }
  }

  /** An object that is held in memory. */
  record LoadedObject(String name, byte[] content) implements RangeReader {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getSize() {
      return content.length;
    }

    @Override
    public void read(long offset, int length, byte[] target) throws IOException {
      if (offset < 0 || offset > content.length - length) {
        throw Ranges.createPastEndError(name, offset, length);
      }
      System.arraycopy(content, (int) offset, target, 0, length);
    }
  }
}
