package io.wharf.worker;

import io.wharf.exec.cache.DataCache;
import io.wharf.memory.HeapGuard;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives up a node's caches, and then its largest tasks, when its heap is nearly full. */
record ReclaimableMemory(DataCache cache, AttemptRegistry attempts)
    implements HeapGuard.Reclaimable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReclaimableMemory.class);

  /** The buffers that a task is assumed to hold beside its reservations. */
  private static final long UNRESERVED_TASK_BYTES = 16 << 20;

  @Override
  public long shrinkCaches(long bytes) {
    return cache.shrinkLimit(bytes);
  }

  @Override
  public void growCaches(long bytes) {
    cache.growLimit(bytes);
  }

  @Override
  public void failLargestTasks(long bytes) {
    List<Map.Entry<Attempt, Long>> sizes =
        attempts.listAttempts().stream()
            .filter(Attempt::isHeavy)
            .map(attempt -> Map.entry(attempt, attempt.getMemoryPool().getReservedBytes()))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    long freedBytes = 0;
    for (int i = 0; i < sizes.size() && freedBytes < bytes; i++) {
      Attempt attempt = sizes.get(i).getKey();
      LOGGER.warn(
          "the heap is nearly full: failing a task of statement {}",
          attempt.getStatement().statementId());
      attempt.failForMemory();
      freedBytes += sizes.get(i).getValue() + UNRESERVED_TASK_BYTES;
    }
  }
}
