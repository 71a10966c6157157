package io.wharf.worker;

import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the tasks that a worker runs at once; the others wait in order of arrival. A task that
 * waits for the store keeps its threads and their buffers, which no pool accounts for. Thread-safe.
 *
 * <p>Invariant: a task always holds a permit. After its lease it exchanges that for a permit of a
 * long task, so long or stalled tasks delay others only once those are all taken.
 */
final class TaskAdmission {
  private static final long HEAP_BYTES_PER_TASK_THREAD = 64 << 20;
  private static final int MIN_TASK_COUNT = 16;
  private static final int LONG_TASKS_PER_PERMIT = 8;

  private final Semaphore permits;
  private final Semaphore longTaskPermits;
  private final Duration lease;

  TaskAdmission(int maxTaskCount, Duration lease) {
    this.permits = new Semaphore(maxTaskCount, true);
    this.longTaskPermits = new Semaphore(LONG_TASKS_PER_PERMIT * maxTaskCount);
    this.lease = lease;
  }

  static TaskAdmission create(int threadCount) {
    long taskCount = Runtime.getRuntime().maxMemory() / threadCount / HEAP_BYTES_PER_TASK_THREAD;
    return new TaskAdmission(
        Math.clamp(taskCount, MIN_TASK_COUNT, Integer.MAX_VALUE), Duration.ofMillis(200));
  }

  <T> T run(Supplier<T> task) {
    try {
      permits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<Boolean> isExchanged =
        end.completeOnTimeout(false, lease.toNanos(), TimeUnit.NANOSECONDS)
            .thenApply(hasEnded -> !hasEnded && tryExchangePermit());
    try {
      return task.get();
    } finally {
      end.complete(true);
      (isExchanged.join() ? longTaskPermits : permits).release();
    }
  }

  private boolean tryExchangePermit() {
    boolean isAcquired = longTaskPermits.tryAcquire();
    if (isAcquired) {
      permits.release();
    }
    return isAcquired;
  }
}
