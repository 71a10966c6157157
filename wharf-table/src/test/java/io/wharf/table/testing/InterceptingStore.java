package io.wharf.table.testing;

import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Passes every call through an interceptor, which may delay, repeat or fail it. */
public final class InterceptingStore implements ObjectStore {
  /** The method that was called. */
  public enum Operation {
    PUT,
    PUT_IF_ABSENT,
    GET,
    LIST,
    DELETE
  }

  /** The call to the underlying store. */
  public interface Call {
    Object run() throws IOException;
  }

  /** Returns the result that the caller sees. */
  public interface Interceptor {
    Object intercept(Operation operation, String name, Call call) throws IOException;
  }

  private static final Interceptor NONE = (_, _, call) -> call.run();

  private final ObjectStore delegate;
  private Interceptor interceptor = NONE;

  public InterceptingStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  public void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Replaces the interceptor by one that counts reads and listings. */
  public AtomicLong countReads() {
    AtomicLong readCount = new AtomicLong();
    interceptor =
        (operation, _, call) -> {
          if (operation == Operation.GET || operation == Operation.LIST) {
            readCount.incrementAndGet();
          }
          return call.run();
        };
    return readCount;
  }

  public void removeInterceptor() {
    interceptor = NONE;
  }

  /** Intercepts only the next call of kind {@code expected}. */
  public void interceptOnce(Operation expected, Interceptor once) {
    interceptor =
        (operation, name, call) -> {
          if (operation != expected) {
            return call.run();
          }
          removeInterceptor();
          return once.intercept(operation, name, call);
        };
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    interceptor.intercept(
        Operation.PUT,
        name,
        () -> {
          delegate.put(name, parts);
          return true;
        });
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    return (Boolean)
        interceptor.intercept(
            Operation.PUT, name, () -> delegate.replaceIfEqual(name, expected, content));
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return (Boolean)
        interceptor.intercept(
            Operation.PUT_IF_ABSENT, name, () -> delegate.putIfAbsent(name, content));
  }

  @Override
  public byte[] get(String name) throws IOException {
    return (byte[]) interceptor.intercept(Operation.GET, name, () -> delegate.get(name));
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    Object range =
        interceptor.intercept(Operation.GET, name, () -> delegate.getRange(name, offset, length));
    System.arraycopy((byte[]) range, 0, target, 0, length);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    List<?> objects =
        (List<?>) interceptor.intercept(Operation.LIST, prefix, () -> delegate.list(prefix));
    return objects.stream().map(ObjectInfo.class::cast).toList();
  }

  @Override
  public void delete(String name) throws IOException {
    interceptor.intercept(
        Operation.DELETE,
        name,
        () -> {
          delegate.delete(name);
          return true;
        });
  }

  @Override
  public void close() {}
}
