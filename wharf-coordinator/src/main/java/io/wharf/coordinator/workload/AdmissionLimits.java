package io.wharf.coordinator.workload;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import java.time.Duration;

/**
 * The bounds of one coordinator's {@link AdmissionQueue}.
 *
 * @param maxRunningCount of all users together
 * @param maxQueuedCount of each user, so that one cannot fill the queue for the others
 */
public record AdmissionLimits(int maxRunningCount, int maxQueuedCount, Duration queueTimeout) {
  private static final long HEAP_BYTES_PER_STATEMENT = 16 << 20;

  public static final AdmissionLimits DEFAULT =
      new AdmissionLimits(
          Math.clamp(HeapShare.HEAP_BYTES / HEAP_BYTES_PER_STATEMENT, 32, 256),
          1000,
          Duration.ofSeconds(30));

  public AdmissionLimits {
    if (maxRunningCount < 1 || maxQueuedCount < 0 || !queueTimeout.isPositive()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--max-running-statements (%d) and --queue-timeout (%d) must be positive, and --max-queued-statements (%d) not negative",
          maxRunningCount,
          queueTimeout.toSeconds(),
          maxQueuedCount);
    }
  }

  /** Returns how many of the slots are kept for short queries. */
  int getShortSlotCount() {
    return maxRunningCount / 4;
  }

  /** Returns the bytes that cursors without a slot may retain together. */
  long getMaxIdleBytes() {
    return maxRunningCount * HEAP_BYTES_PER_STATEMENT / 4;
  }
}
