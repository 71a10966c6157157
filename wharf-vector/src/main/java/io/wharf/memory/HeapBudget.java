package io.wharf.memory;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The sum of what the {@link HeapShare}s of statements have reserved. Their limits add up to more
 * than the heap, so each also reserves here, beside the measured metadata. Thread-safe.
 *
 * <p>Invariant: a statement waits only for the large charges of other statements, and never while
 * it holds one. So one statement always makes progress.
 */
public final class HeapBudget {
  /** It has no limit until {@link HeapGuard#start}, since the nodes of a test share a process. */
  public static final HeapBudget PROCESS = new HeapBudget(Long.MAX_VALUE, Duration.ofSeconds(30));

  /** A charge below this part of the limit is counted, but never waits. */
  private static final int SMALL_CHARGE_RATIO = 256;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Bound while a thread is inside {@link #runWithBytes} with a large charge. */
  private static final ScopedValue<Boolean> HOLDS_LARGE_CHARGE = ScopedValue.newInstance();

  private final Duration timeout;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final AtomicLong largeChargeCount = new AtomicLong();
  private volatile long limitBytes;
  private volatile long metadataBytes;

  /** The timeout restarts whenever a large charge ends, so a queue that moves refuses none. */
  private volatile long lastReleaseNanos = System.nanoTime();

  HeapBudget(long limitBytes, Duration timeout) {
    this.limitBytes = limitBytes;
    this.timeout = timeout;
  }

  /** Reserved bytes. One thread uses it at a time, and closes it once. */
  public interface Charge extends AutoCloseable {
    @Override
    void close();
  }

  void setLimitBytes(long bytes) {
    limitBytes = bytes;
  }

  /** Records the heap that the coordinator's snapshots hold, which statements cannot use. */
  public void setMetadataBytes(long bytes) {
    // A warehouse above the limits of this heap must still run the statements that shrink it.
    metadataBytes = Math.min(bytes, limitBytes / 2);
  }

  /** Runs {@code action} with the charge of {@link #awaitBytes}. Its own charges never wait. */
  public void runWithBytes(long bytes, Runnable cancellationCheck, Runnable action) {
    try (Charge _ = awaitBytes(bytes, cancellationCheck)) {
      if (isLarge(bytes)) {
        ScopedValue.where(HOLDS_LARGE_CHARGE, true).run(action);
      } else {
        action.run();
      }
    }
  }

  /** Returns once {@code bytes} fit or no other large charge is left, or throws 53200. */
  public Charge awaitBytes(long bytes, Runnable cancellationCheck) {
    if (!isLarge(bytes) || HOLDS_LARGE_CHARGE.isBound()) {
      return addBytes(bytes);
    }
    long startNanos = System.nanoTime();
    while (!tryAddLargeCharge(bytes)) {
      cancellationCheck.run();
      long nowNanos = System.nanoTime();
      if (Math.min(nowNanos - startNanos, nowNanos - lastReleaseNanos) > timeout.toNanos()) {
        throw WharfException.format(
            SqlState.OUT_OF_MEMORY,
            "out of memory: %d more bytes do not fit beside %d of other statements and %d of metadata, and the coordinator's heap allows %d: retry when fewer statements run",
            bytes,
            reservedBytes.get(),
            metadataBytes,
            limitBytes);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return () -> {
      release(bytes);
      lastReleaseNanos = System.nanoTime();
      largeChargeCount.decrementAndGet();
    };
  }

  /** Counts {@code bytes} even beyond the limit, for a statement that must not wait. */
  public Charge addBytes(long bytes) {
    reservedBytes.addAndGet(bytes);
    return () -> release(bytes);
  }

  boolean tryReserve(long bytes, boolean mayOverdraw) {
    if (reservedBytes.addAndGet(bytes) <= limitBytes - metadataBytes || mayOverdraw) {
      return true;
    }
    release(bytes);
    return false;
  }

  void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
  }

  private boolean isLarge(long bytes) {
    return bytes > limitBytes / SMALL_CHARGE_RATIO;
  }

  private synchronized boolean tryAddLargeCharge(long bytes) {
    boolean isReserved = tryReserve(bytes, /* mayOverdraw= */ largeChargeCount.get() == 0);
    if (isReserved) {
      largeChargeCount.incrementAndGet();
    }
    return isReserved;
  }
}
