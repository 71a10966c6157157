package io.wharf.exec.morsel;

import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the store requests of bulk jobs while short statements arrive. Thread-safe.
 *
 * <p>A request costs CPU time outside the scheduler's slots, on the carrier threads that RPC
 * handlers need, and its bytes queue on the network before their messages. A blocked job lends its
 * slot to the next one, so without a limit hundreds of requests run at once.
 */
public final class StoreThrottle {
  /** Fewer than the carrier threads of a node with one core. */
  private static final int READS_PER_SLOT = 3;

  private static final int WRITES_PER_SLOT = 2;
  private static final long CONTENTION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_DELAY_MILLIS = 30;
  private static final ScopedValue<StoreThrottle> INHERITED = ScopedValue.newInstance();

  private final Semaphore readPermits;
  private final Semaphore writePermits;
  private final BooleanSupplier isShortLaneFull;
  private volatile long contentionEndNanos = System.nanoTime();

  StoreThrottle(int slotCount, BooleanSupplier isShortLaneFull) {
    this.readPermits = new Semaphore(READS_PER_SLOT * slotCount, true);
    this.writePermits = new Semaphore(WRITES_PER_SLOT * slotCount, true);
    this.isShortLaneFull = isShortLaneFull;
  }

  void recordShortTask() {
    contentionEndNanos = System.nanoTime() + CONTENTION_NANOS;
  }

  /** Returns whether a short task has ended within the last seconds. */
  public boolean isContended() {
    return System.nanoTime() - contentionEndNanos < 0;
  }

  /** Waits for a bounded time while short tasks occupy all cores. */
  public void yieldToShortTasks() {
    for (int i = 0; i < MAX_DELAY_MILLIS && isShortLaneFull.getAsBoolean(); i++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  /** Runs {@code action} on another thread, whose requests count as the caller's. */
  public static void startThread(Runnable action) {
    StoreThrottle throttle = findCurrent();
    CancellationScope.startThread(
        throttle == null ? action : () -> ScopedValue.where(INHERITED, throttle).run(action));
  }

  public static <T> T callRead(Supplier<T> request) {
    StoreThrottle throttle = findCurrent();
    return throttle == null ? request.get() : throttle.call(throttle.readPermits, request);
  }

  public static <T> T callWrite(Supplier<T> request) {
    StoreThrottle throttle = findCurrent();
    return throttle == null ? request.get() : throttle.call(throttle.writePermits, request);
  }

  /** Returns whether the caller works for a bulk job. */
  public static boolean isBulkJob() {
    return findCurrent() != null;
  }

  /** Returns null unless the caller works for a bulk job. */
  private static @Nullable StoreThrottle findCurrent() {
    return INHERITED.isBound() ? INHERITED.get() : MorselScheduler.findStoreThrottle();
  }

  private <T> T call(Semaphore permits, Supplier<T> request) {
    if (!isContended()) {
      return request.get();
    }
    return MorselScheduler.callBlocking(
        () -> {
          Completions.acquirePermits(permits, 1, CancellationScope::throwIfCanceled);
          try {
            yieldToShortTasks();
            return request.get();
          } finally {
            permits.release();
          }
        });
  }
}
