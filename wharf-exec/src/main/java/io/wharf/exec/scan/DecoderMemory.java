package io.wharf.exec.scan;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.storage.parquet.ColumnChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Reserves the buffers with which the morsels of one source decode the chunks of a wide scan, or
 * another writer's, which may be large and lack a page index. One wide row group can exceed a
 * task's share of the query memory, so the leases of a process have their own limit. Thread-safe.
 *
 * <p>Invariant: an estimate only delays a morsel. If no other lease is about to end, because there
 * is none or their consumers are idle, a morsel exceeds the limit. The measured heap then decides
 * whether it fails.
 */
final class DecoderMemory {
  private static final long HEAP_BYTES = HeapShare.HEAP_BYTES;
  private static final long LIMIT_BYTES = HeapShare.PARQUET_DECODERS.getBytes();

  /** The limit for a source that has a lease, so that one idle cursor leaves room for others. */
  private static final long PARALLEL_LIMIT_BYTES = LIMIT_BYTES / 2;

  /** What must be free for an overdraft, so that it fails before {@link HeapGuard} fails others. */
  private static final long HEADROOM_BYTES = HEAP_BYTES / 16;

  private static final long MAX_FETCHED_BYTES = HEAP_BYTES / 4 * 3;
  private static final long MIN_RESERVED_BYTES = 4 << 20;

  /** A lease that has read nothing for this long is idle if its task waits for a client. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this wait, only another overdraft delays a morsel, so small leases cannot starve it. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The granted leases of the process, and the lock for granting one. */
  private static final List<Lease> LEASES = new ArrayList<>();

  private final TaskContext context;

  DecoderMemory(TaskContext context) {
    this.context = context;
  }

  /** Waits for the memory to read {@code chunks} together. */
  Lease reserveChunks(List<ColumnChunk> chunks) {
    return reserveChunks(chunks, 0);
  }

  /** Like {@link #reserveChunks(List)}, for a caller that also buffers {@code prefetchedBytes}. */
  Lease reserveChunks(List<ColumnChunk> chunks, long prefetchedBytes) {
    long fetchedBytes = chunks.stream().mapToLong(chunk -> chunk.estimateFetchedBytes(1)).sum();
    if (fetchedBytes > MAX_FETCHED_BYTES) {
      throw createRefusal(fetchedBytes);
    }
    Lease lease =
        new Lease(
            fetchedBytes
                + prefetchedBytes
                + chunks.stream().mapToLong(ColumnChunk::estimateDecodedPageBytes).sum());
    return lease.isNegligible() || lease.tryAcquire(/* hasTimedOut= */ false)
        ? lease
        : MorselScheduler.callBlocking(() -> awaitLease(lease));
  }

  private static WharfException createRefusal(long byteCount) {
    return WharfException.format(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the decoders of a wide Parquet row group could not reserve about %d bytes in a heap of %d: write smaller row groups, or give the workers more memory",
        byteCount,
        HEAP_BYTES);
  }

  private Lease awaitLease(Lease lease) {
    long startNanos = System.nanoTime();
    while (!lease.tryAcquire(System.nanoTime() - startNanos > TIMEOUT_NANOS)) {
      context.checkCanceled();
      LockSupport.parkNanos(POLL_NANOS);
    }
    return lease;
  }

  /** The reservation of one morsel, which {@link #close} releases. */
  final class Lease implements AutoCloseable {
    private final DecoderMemory source = DecoderMemory.this;
    private final long byteCount;
    private boolean isOverdraft;
    private volatile long lastReadNanos;

    private Lease(long byteCount) {
      this.byteCount = byteCount;
    }

    /** Precedes each read of a column. Fails with 53200 if an overdraft has filled the heap. */
    void startRead() {
      lastReadNanos = System.nanoTime();
      if (!isOverdraft) {
        return;
      }
      try {
        HeapGuard.requireSpace(HEADROOM_BYTES);
      } catch (WharfException e) {
        throw e.getSqlState() == SqlState.OUT_OF_MEMORY ? createRefusal(byteCount) : e;
      }
    }

    @Override
    public void close() {
      if (!isNegligible()) {
        synchronized (LEASES) {
          LEASES.remove(this);
        }
      }
    }

    private boolean isNegligible() {
      return byteCount < MIN_RESERVED_BYTES;
    }

    private boolean isIdle(long nowNanos) {
      long idleNanos = nowNanos - lastReadNanos;
      return idleNanos > TIMEOUT_NANOS || (idleNanos > IDLE_NANOS && context.isWaitingForClient());
    }

    private boolean tryAcquire(boolean hasTimedOut) {
      synchronized (LEASES) {
        long nowNanos = System.nanoTime();
        long totalBytes = byteCount;
        boolean isParallel = false;
        boolean mayOverdraw = true;
        for (Lease other : LEASES) {
          totalBytes += other.byteCount;
          isParallel |= other.source == source;
          mayOverdraw &= other.isIdle(nowNanos) || (hasTimedOut && !other.isOverdraft);
        }
        isOverdraft = totalBytes > LIMIT_BYTES;
        if (isParallel ? totalBytes > PARALLEL_LIMIT_BYTES : isOverdraft && !mayOverdraw) {
          return false;
        }
        lastReadNanos = nowNanos;
        LEASES.add(this);
        return true;
      }
    }
  }
}
