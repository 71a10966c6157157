package io.wharf.exec.cache;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.MorselScheduler;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Range reads of the warehouse's objects from CPU threads. Thread-safe.
 *
 * <p>A read releases the thread's CPU slot only while the store is slow: queueing for a slot again
 * takes longer than a read from the operating system's page cache.
 */
final class StoreReader {
  private static final long SLOW_READ_NANOS = 1_000_000;
  private static final long MAX_SAMPLE_NANOS = 4 * SLOW_READ_NANOS;
  private static final int AVERAGED_READ_COUNT = 8;

  private final ObjectStore store;
  private final AtomicLong averageReadNanos = new AtomicLong();

  StoreReader(ObjectStore store) {
    this.store = store;
  }

  /** Returns a reader that adds the bytes that it reads to {@code byteCounter}. */
  RangeReader open(String name, long size, LongAdder byteCounter) {
    return new RangeReader() {
      @Override
      public String getName() {
        return name;
      }

      @Override
      public long getSize() {
        return size;
      }

      @Override
      public void read(long offset, int length, byte[] target) {
        readInto(name, offset, length, target, byteCounter);
      }
    };
  }

  byte[] read(String name, long offset, long length, LongAdder byteCounter) {
    byte[] content = new byte[Math.toIntExact(length)];
    readInto(name, offset, content.length, content, byteCounter);
    return content;
  }

  private void readInto(
      String name, long offset, int length, byte[] target, LongAdder byteCounter) {
    long average = averageReadNanos.get();
    long nanos =
        average >= SLOW_READ_NANOS
            ? MorselScheduler.callBlocking(() -> timeRead(name, offset, length, target))
            : timeRead(name, offset, length, target);
    averageReadNanos.set(
        average + (Math.min(nanos, MAX_SAMPLE_NANOS) - average) / AVERAGED_READ_COUNT);
    byteCounter.add(length);
  }

  private long timeRead(String name, long offset, int length, byte[] target) {
    long startNanos = System.nanoTime();
    try {
      store.readRange(name, offset, length, target);
    } catch (NoSuchFileException e) {
      throw new WharfException(
          SqlState.UNDEFINED_FILE,
          "object \"%s\" is missing from the store; the statement's snapshot may have expired"
              .formatted(name),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return System.nanoTime() - startNanos;
  }
}
