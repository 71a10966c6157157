package io.wharf.worker;

import io.wharf.error.WharfException;
import io.wharf.worker.protocol.ExchangePages;
import io.wharf.worker.protocol.RunTask;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Queues the tasks that have large exchange inputs or key sets, so that a few run in memory instead
 * of all of them spilling. Other tasks never wait. Thread-safe.
 *
 * <p>Invariant: a task counts only for its lease, so a long one cannot exclude others.
 */
final class BulkTaskQueue {
  private static final int MIN_INPUT_MEBIBYTES = 6;
  private static final int MEMORY_PER_INPUT_BYTE = 4;

  /** Dense keys are serialized in one byte each. */
  private static final int KEY_SET_EXPANSION = Long.BYTES;

  private static final int MIN_CONCURRENT_TASKS = 4;
  private static final Duration LEASE = Duration.ofSeconds(10);
  private static final Duration CANCELLATION_INTERVAL = Duration.ofMillis(500);

  private final Semaphore mebibytes;
  private final int maxTaskMebibytes;

  BulkTaskQueue(long memoryBytes) {
    maxTaskMebibytes = Math.clamp((memoryBytes >> 20) / MIN_CONCURRENT_TASKS, 1, 1 << 24);
    mebibytes = new Semaphore(MIN_CONCURRENT_TASKS * maxTaskMebibytes, true);
  }

  <T> T runTask(RunTask task, BooleanSupplier isCanceled, Supplier<T> action) {
    long inputMebibytes = computeInputBytes(task) >> 20;
    if (inputMebibytes < MIN_INPUT_MEBIBYTES) {
      return action.get();
    }
    int permitCount = (int) Math.min(MEMORY_PER_INPUT_BYTE * inputMebibytes, maxTaskMebibytes);
    try {
      while (!mebibytes.tryAcquire(
          permitCount, CANCELLATION_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
        if (isCanceled.getAsBoolean()) {
          throw new CancellationException();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        end.completeOnTimeout(false, LEASE.toNanos(), TimeUnit.NANOSECONDS)
            .thenRun(() -> mebibytes.release(permitCount));
    try {
      return action.get();
    } finally {
      end.complete(true);
    }
  }

  private static long computeInputBytes(RunTask task) {
    long bytes = 0;
    for (ExchangePages input : task.inputs().values()) {
      bytes += Arrays.stream(input.byteCounts()).sum();
    }
    for (byte[] keySet : task.keySets().values()) {
      bytes += (long) KEY_SET_EXPANSION * keySet.length;
    }
    return bytes;
  }
}
