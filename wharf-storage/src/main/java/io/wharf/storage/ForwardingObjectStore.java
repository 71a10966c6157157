package io.wharf.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes every call to another store. {@link #getRange} calls {@link #readRange}, and {@link
 * #deleteAll} calls {@link #delete}, so that no call bypasses an override.
 */
public abstract class ForwardingObjectStore implements ObjectStore {
  private final ObjectStore delegate;

  protected ForwardingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    delegate.put(name, parts);
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    return delegate.replaceIfEqual(name, expected, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return delegate.putIfAbsent(name, content);
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    return delegate.get(name);
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    delegate.readRange(name, offset, length, target);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return delegate.list(prefix);
  }

  @Override
  public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    return delegate.listAfter(prefix, startName);
  }

  @Override
  public void delete(String name) throws IOException {
    delegate.delete(name);
  }

  /** For a subclass whose {@link #deleteAll} keeps the batch. */
  protected final void forwardDeleteAll(List<String> names) throws IOException {
    delegate.deleteAll(names);
  }

  @Override
  public void releaseReservedSpace() throws IOException {
    delegate.releaseReservedSpace();
  }

  @Override
  public void removeAbandonedWrites(Duration minimumAge) throws IOException {
    delegate.removeAbandonedWrites(minimumAge);
  }

  @Override
  public List<ObjectInfo> listNoncurrentVersions(String prefix) throws IOException {
    return delegate.listNoncurrentVersions(prefix);
  }

  @Override
  public void deleteNoncurrentVersions(String prefix, Predicate<String> nameFilter)
      throws IOException {
    delegate.deleteNoncurrentVersions(prefix, nameFilter);
  }

  @Override
  public boolean isRemote() {
    return delegate.isRemote();
  }

  @Override
  public OptionalLong estimateClockMillis() {
    return delegate.estimateClockMillis();
  }

  @Override
  public boolean isThrottled() {
    return delegate.isThrottled();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
