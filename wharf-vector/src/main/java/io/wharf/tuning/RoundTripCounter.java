package io.wharf.tuning;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Counts the serial store requests of a statement or a task. Requests that overlap count as one
 * round trip. Thread-safe.
 */
public final class RoundTripCounter {
  private static final ScopedValue<RoundTripCounter> CURRENT = ScopedValue.newInstance();

  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicInteger roundTripCount = new AtomicInteger();
  private final BusyTimer waitTimer = new BusyTimer();

  /** Outside {@link #bindAndCall}, returns a counter that nobody reads. */
  public static RoundTripCounter getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new RoundTripCounter();
  }

  public <T> T bindAndCall(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(action::get);
  }

  public void bindAndRun(Runnable action) {
    ScopedValue.where(CURRENT, this).run(action);
  }

  public void beginRequest() {
    waitTimer.addActivities(1);
    if (runningCount.getAndIncrement() == 0) {
      roundTripCount.incrementAndGet();
    }
  }

  public void endRequest() {
    runningCount.decrementAndGet();
    waitTimer.addActivities(-1);
  }

  /** Returns the time in which a request was in flight, or 0 unless {@link Tracing#IS_ENABLED}. */
  public long getWaitNanos() {
    return waitTimer.getBusyNanos();
  }

  /** Adds round trips that another thread or node made while the caller waited. */
  public void addRoundTrips(int count) {
    roundTripCount.addAndGet(count);
  }

  public int getRoundTripCount() {
    return roundTripCount.get();
  }
}
