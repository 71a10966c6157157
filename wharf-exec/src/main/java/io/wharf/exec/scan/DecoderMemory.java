package io.wharf.exec.scan;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.storage.parquet.ColumnChunk;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Reserves the buffers with which the morsels of one source decode another writer's chunks, which
 * may be large and lack a page index. Thread-safe.
 *
 * <p>Invariant: the leases of a process take at most half of its heap. One wide row group can
 * exceed a task's share of the query memory, so they have their own pool. A morsel reserves once,
 * and so never waits while it holds a lease.
 */
final class DecoderMemory {
  private static final MemoryPool POOL =
      new MemoryPool(
          "the decoders of a wide Parquet row group", Runtime.getRuntime().maxMemory() / 2);

  /** How long a source without a lease waits for those of other sources. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long MIN_RESERVED_BYTES = 4 << 20;

  /** A dictionary and a page of the usual size, each fetched, decompressed and decoded. */
  private static final long MAX_DECODED_BYTES = 6 << 20;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A reservation, which {@link #close} releases. */
  interface Lease extends AutoCloseable {
    Lease NONE = () -> {};

    @Override
    void close();
  }

  private final TaskContext context;
  private final AtomicInteger leaseCount = new AtomicInteger();

  DecoderMemory(TaskContext context) {
    this.context = context;
  }

  /** Reserves for reading {@code chunks} together, or fails with 53200. */
  Lease reserveChunks(List<ColumnChunk> chunks) {
    long estimatedBytes = chunks.stream().mapToLong(DecoderMemory::estimateBytes).sum();
    // One column is never refused here, since it cannot be read in smaller groups.
    long byteCount =
        chunks.size() == 1 ? Math.min(estimatedBytes, POOL.getLimitBytes()) : estimatedBytes;
    if (byteCount < MIN_RESERVED_BYTES) {
      return Lease.NONE;
    }
    MemoryReservation memory = POOL.createReservation();
    if (!memory.tryResize(byteCount)) {
      MorselScheduler.callBlocking(() -> awaitMemory(memory, byteCount));
    }
    leaseCount.incrementAndGet();
    return () -> {
      memory.close();
      leaseCount.decrementAndGet();
    };
  }

  private MemoryReservation awaitMemory(MemoryReservation memory, long byteCount) {
    long startNanos = System.nanoTime();
    while (byteCount <= POOL.getLimitBytes() && System.nanoTime() - startNanos < TIMEOUT_NANOS) {
      if (memory.tryResize(byteCount)) {
        return memory;
      }
      if (leaseCount.get() > 0) {
        startNanos = System.nanoTime();
      }
      context.checkCanceled();
      LockSupport.parkNanos(POLL_NANOS);
    }
    memory.resize(byteCount);
    return memory;
  }

  private static long estimateBytes(ColumnChunk chunk) {
    return chunk.estimateFetchedBytes(1)
        + Math.min(
            MAX_DECODED_BYTES, chunk.getStringBytes() + (long) Long.BYTES * chunk.getRowCount());
  }
}
