package io.wharf.worker;

import io.wharf.memory.HeapGuard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives up a node's caches, and then its largest tasks, when its heap is nearly full. */
record ReclaimableMemory(CacheRegistry caches, AttemptRegistry attempts)
    implements HeapGuard.Reclaimable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReclaimableMemory.class);

  /** The buffers that a task is assumed to hold beside its reservations. */
  private static final long UNRESERVED_TASK_BYTES = 16 << 20;

  record TaskSize<T>(T task, String userName, long bytes) {}

  @Override
  public long shrinkCaches(long bytes) {
    return caches.shrinkLimits(bytes);
  }

  @Override
  public void growCaches(long bytes) {
    caches.growLimits(bytes);
  }

  @Override
  public void failLargestTasks(long bytes) {
    List<TaskSize<Attempt>> sizes =
        attempts.listAttempts().stream()
            .filter(Attempt::isHeavy)
            .map(
                attempt ->
                    new TaskSize<>(
                        attempt,
                        attempt.getStatement().userName(),
                        attempt.getMemoryPool().getReservedBytes() + UNRESERVED_TASK_BYTES))
            .toList();
    for (Attempt attempt : selectTasksToFail(sizes, bytes)) {
      LOGGER.warn(
          "the heap is nearly full: failing a task of statement {}",
          attempt.getStatement().statementId());
      attempt.failForMemory();
    }
  }

  /** Takes the largest task of the user who holds the most, until {@code bytes} are freed. */
  static <T> List<T> selectTasksToFail(List<TaskSize<T>> sizes, long bytes) {
    List<TaskSize<T>> remaining = new ArrayList<>(sizes);
    Map<String, Long> bytesByUser = new HashMap<>();
    sizes.forEach(size -> bytesByUser.merge(size.userName(), size.bytes(), Long::sum));
    List<T> selected = new ArrayList<>();
    for (long freedBytes = 0; freedBytes < bytes && !remaining.isEmpty(); ) {
      TaskSize<T> largest =
          Collections.max(
              remaining,
              Comparator.<TaskSize<T>>comparingLong(
                      size -> bytesByUser.getOrDefault(size.userName(), 0L))
                  .thenComparingLong(TaskSize::bytes));
      remaining.remove(largest);
      selected.add(largest.task());
      bytesByUser.merge(largest.userName(), -largest.bytes(), Long::sum);
      freedBytes += largest.bytes();
    }
    return selected;
  }
}
