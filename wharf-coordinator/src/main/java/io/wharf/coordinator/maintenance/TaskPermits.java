package io.wharf.coordinator.maintenance;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Limits the background tasks of all tables together. A table without a running task may always
 * start one, so the slow tasks of other tables cannot stall it. Thread-safe.
 */
final class TaskPermits {
  private final IntSupplier limit;

  @GuardedBy("this")
  private final Map<Long, Integer> taskCountsByTableId = new HashMap<>();

  @GuardedBy("this")
  private int taskCount;

  TaskPermits(IntSupplier limit) {
    this.limit = limit;
  }

  <T> T runTask(long tableId, Supplier<T> task) {
    acquirePermit(tableId);
    try {
      return task.get();
    } finally {
      releasePermit(tableId);
    }
  }

  private synchronized void acquirePermit(long tableId) {
    try {
      while (taskCount >= limit.getAsInt() && taskCountsByTableId.containsKey(tableId)) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
    taskCount++;
    taskCountsByTableId.merge(tableId, 1, Integer::sum);
  }

  private synchronized void releasePermit(long tableId) {
    taskCount--;
    taskCountsByTableId.computeIfPresent(tableId, (_, count) -> count == 1 ? null : count - 1);
    notifyAll();
  }
}
