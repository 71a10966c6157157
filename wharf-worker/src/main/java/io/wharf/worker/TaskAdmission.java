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
 * <p>Invariant: a task counts only for its lease, so long or stalled tasks cannot exclude others.
 */
final class TaskAdmission {
  private static final long HEAP_BYTES_PER_TASK_THREAD = 64 << 20;
  private static final int MIN_TASK_COUNT = 16;

  private final Semaphore permits;
  private final Duration lease;

  TaskAdmission(int maxTaskCount, Duration lease) {
    this.permits = new Semaphore(maxTaskCount, true);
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
    var _ =
        end.completeOnTimeout(false, lease.toNanos(), TimeUnit.NANOSECONDS)
            .thenRun(permits::release);
    try {
      return task.get();
    } finally {
      end.complete(true);
    }
  }
}
