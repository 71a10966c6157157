package io.wharf.exec.morsel;

import java.util.function.Supplier;

/**
 * Keeps a cache closed to the tasks that began before its last purge, which may hold erased rows
 * that they had already read. Thread-safe.
 */
public final class PurgeFence {
  private static final ScopedValue<Long> TASK_START_NANOS = ScopedValue.newInstance();

  private volatile boolean isRaised;
  private volatile long purgeNanos;

  /**
   * Runs {@code action} for a task that began at the {@link System#nanoTime} {@code startNanos}.
   */
  public static <T> T callInTask(long startNanos, Supplier<T> action) {
    return ScopedValue.where(TASK_START_NANOS, startNanos).call(action::get);
  }

  public static void runInTask(long startNanos, Runnable action) {
    ScopedValue.where(TASK_START_NANOS, startNanos).run(action);
  }

  /** Returns {@code action} as a part of the caller's task, for another thread. */
  public static <T> Supplier<T> bindToCurrentTask(Supplier<T> action) {
    if (!TASK_START_NANOS.isBound()) {
      return action;
    }
    long startNanos = TASK_START_NANOS.get();
    return () -> callInTask(startNanos, action);
  }

  /** Call it before the eviction, so that a writer either sees the fence or loses its entry. */
  public void recordPurge() {
    purgeNanos = System.nanoTime();
    isRaised = true;
  }

  public boolean rejectsCurrentTask() {
    return isRaised && TASK_START_NANOS.isBound() && TASK_START_NANOS.get() - purgeNanos <= 0;
  }
}
