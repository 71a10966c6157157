package io.wharf.server.protocol;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds what one connection retains: received messages, prepared statements and portals.
 * Thread-safe.
 *
 * <p>Invariant: no reservation waits without a timeout, because only a client may be able to
 * release this memory.
 */
final class ClientMemory implements AutoCloseable {
  private static final MemoryPool PROCESS_POOL =
      new MemoryPool("clients", HeapShare.CLIENTS.getBytes());
  private static final long USER_LIMIT_BYTES = PROCESS_POOL.getLimitBytes() / 8 * 7;
  private static final LoadingCache<String, MemoryPool> POOLS_BY_USER =
      Caffeine.newBuilder()
          .weakValues()
          .build(userName -> PROCESS_POOL.createChild(userName, USER_LIMIT_BYTES));

  /** What reservations that can wait leave to messages and portals, which cannot. */
  private static final long HEADROOM_BYTES = PROCESS_POOL.getLimitBytes() / 4;

  private static final Object WAITERS_LOCK = new Object();

  /** The charges of {@link #awaitBytes} that have not been released. */
  private static final AtomicInteger AWAITED_CHARGE_COUNT = new AtomicInteger();

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_UNCHARGED_BYTES = 64 << 10;

  /**
   * Small objects may exceed a full pool, since drivers also prepare BEGIN, COMMIT and ROLLBACK.
   */
  private static final int MAX_OVERDRAFT_BYTES = 32 << 10;

  private static final int MAX_OVERDRAWING_OBJECT_BYTES = 1 << 10;

  private MemoryReservation reservation = PROCESS_POOL.createReservation();
  private long chargedBytes;
  private boolean isClosed;

  /** Moves the connection's charges to the pool of its authenticated user. */
  synchronized void setUser(String userName) {
    MemoryReservation userReservation = POOLS_BY_USER.get(userName).createReservation();
    userReservation.resize(reservation.getBytes());
    reservation.close();
    reservation = userReservation;
  }

  /** Like {@link #reserveBytes}, for a kind of object of which a connection has only a few. */
  MemoryCharge reserveBytesIfLarge(long byteCount) {
    return byteCount > MAX_UNCHARGED_BYTES ? reserveBytes(byteCount) : MemoryCharge.NONE;
  }

  /**
   * Like {@link #reserveBytes}, but retries until {@code check} throws or the timeout ends. Until
   * then it also waits for other such charges that would leave less than {@link #HEADROOM_BYTES}.
   */
  MemoryCharge awaitBytes(long byteCount, Runnable check) {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (true) {
      boolean isLastAttempt = byteCount > USER_LIMIT_BYTES || System.nanoTime() - deadlineNanos > 0;
      try {
        synchronized (WAITERS_LOCK) {
          if (isLastAttempt
              || AWAITED_CHARGE_COUNT.get() == 0
              || PROCESS_POOL.getReservedBytes() + byteCount + HEADROOM_BYTES <= USER_LIMIT_BYTES) {
            return countAwaitedCharge(reserveBytes(byteCount));
          }
        }
      } catch (WharfException e) {
        if (isLastAttempt) {
          throw e;
        }
      }
      check.run();
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  private static MemoryCharge countAwaitedCharge(MemoryCharge charge) {
    AWAITED_CHARGE_COUNT.incrementAndGet();
    AtomicInteger unreleasedCount = new AtomicInteger(1);
    return () -> {
      charge.release();
      AWAITED_CHARGE_COUNT.addAndGet(-unreleasedCount.getAndSet(0));
    };
  }

  /** Throws 53200 if {@code byteCount} bytes do not fit. */
  synchronized MemoryCharge reserveBytes(long byteCount) {
    long totalBytes = chargedBytes + byteCount;
    boolean mayOverdraw =
        byteCount <= MAX_OVERDRAWING_OBJECT_BYTES
            && totalBytes - reservation.getBytes() <= MAX_OVERDRAFT_BYTES;
    if (isClosed || !(reservation.tryResize(totalBytes) || mayOverdraw)) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: %d more bytes of messages, prepared statements, portals and buffered values exceed the coordinator's limit of %d, or %d for one user; this session holds %d: retry later, or DEALLOCATE statements",
          byteCount,
          PROCESS_POOL.getLimitBytes(),
          USER_LIMIT_BYTES,
          chargedBytes);
    }
    chargedBytes = totalBytes;
    AtomicLong unreleasedBytes = new AtomicLong(byteCount);
    return () -> releaseBytes(unreleasedBytes.getAndSet(0));
  }

  private synchronized void releaseBytes(long byteCount) {
    chargedBytes -= byteCount;
    reservation.resize(Math.min(reservation.getBytes(), chargedBytes));
  }

  /** Releases all charges. */
  @Override
  public synchronized void close() {
    isClosed = true;
    reservation.close();
  }
}
