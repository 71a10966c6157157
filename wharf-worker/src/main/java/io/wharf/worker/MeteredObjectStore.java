package io.wharf.worker;

import io.wharf.protocol.admin.NodeReport.StoreCalls;
import io.wharf.protocol.admin.NodeReport.StoreOperation;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.tuning.RoundTripCounter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts and times the calls to a store. Thread-safe. */
final class MeteredObjectStore extends ForwardingObjectStore {
  private interface StoreCall<T extends @Nullable Object> {
    T call() throws IOException;
  }

  private static final class Meter {
    final LongAdder callCount = new LongAdder();
    final LongAdder errorCount = new LongAdder();
    final LongAdder byteCount = new LongAdder();
    final LongAdder totalNanos = new LongAdder();

    <T extends @Nullable Object> T measure(long bytes, StoreCall<T> call) throws IOException {
      long startNanos = System.nanoTime();
      RoundTripCounter roundTrips = RoundTripCounter.getCurrent();
      roundTrips.beginRequest();
      try {
        T result = call.call();
        byteCount.add(bytes);
        return result;
      } catch (IOException | RuntimeException e) {
        errorCount.increment();
        throw e;
      } finally {
        roundTrips.endRequest();
        callCount.increment();
        totalNanos.add(System.nanoTime() - startNanos);
      }
    }

    StoreCalls getCalls() {
      return new StoreCalls(callCount.sum(), errorCount.sum(), byteCount.sum(), totalNanos.sum());
    }
  }

  private final Meter reads = new Meter();
  private final Meter writes = new Meter();
  private final Meter listings = new Meter();
  private final Meter deletions = new Meter();

  MeteredObjectStore(ObjectStore delegate) {
    super(delegate);
  }

  Map<StoreOperation, StoreCalls> getCalls() {
    return Map.of(
        StoreOperation.READ, reads.getCalls(),
        StoreOperation.WRITE, writes.getCalls(),
        StoreOperation.LIST, listings.getCalls(),
        StoreOperation.DELETE, deletions.getCalls());
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    writes.measure(
        parts.stream().mapToLong(ByteBuffer::remaining).sum(),
        () -> {
          super.put(name, parts);
          return true;
        });
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    return writes.measure(content.length, () -> super.replaceIfEqual(name, expected, content));
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return writes.measure(content.length, () -> super.putIfAbsent(name, content));
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    byte[] content = reads.measure(0, () -> Optional.ofNullable(super.get(name))).orElse(null);
    reads.byteCount.add(content == null ? 0 : content.length);
    return content;
  }

  @Override
  public void readRange(String name, long offset, int length, byte[] target) throws IOException {
    reads.measure(
        length,
        () -> {
          super.readRange(name, offset, length, target);
          return true;
        });
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return listings.measure(0, () -> super.list(prefix));
  }

  @Override
  public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
    return listings.measure(0, () -> super.listAfter(prefix, startName));
  }

  @Override
  public void delete(String name) throws IOException {
    deletions.measure(
        0,
        () -> {
          super.delete(name);
          return true;
        });
  }

  @Override
  public void deleteAll(List<String> names) throws IOException {
    deletions.measure(
        0,
        () -> {
          forwardDeleteAll(names);
          return true;
        });
  }
}
