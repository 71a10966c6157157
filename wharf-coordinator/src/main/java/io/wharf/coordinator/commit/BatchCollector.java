package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Forms the batches of group commit. Confined to the commit thread.
 *
 * <p>Clients that commit in a loop return just after the next append has begun, so each commit
 * would take two appends. After a large batch, the next one therefore waits for a part of an
 * append's duration, until most of as many submissions have arrived. If they do not come, the
 * clients are independent, and ever fewer batches wait.
 */
final class BatchCollector<T> {
  private static final int MAX_BATCH_SIZE = 256;
  private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double DELAY_PER_APPEND = 0.75;

  /** The shares of the previous batch's size that end a wait, and that justify one. */
  private static final double SUFFICIENT_SHARE = 0.9;

  private static final double USEFUL_SHARE = 0.6;
  private static final int MAX_SKIPPED_COUNT = 64;

  private final BlockingQueue<T> queue;
  private final Clock clock;
  private final boolean isStoreRemote;
  private int previousSize;
  private int queuedCount;
  private long appendNanos;
  private long appendEndNanos;
  private int backoffCount;
  private int remainingSkippedCount;

  BatchCollector(BlockingQueue<T> queue, Clock clock, boolean isStoreRemote) {
    this.queue = queue;
    this.clock = clock;
    this.isStoreRemote = isStoreRemote;
  }

  /** Records the end of a batch, before its clients learn of it. */
  void recordBatch(int size, long durationNanos) {
    previousSize = size;
    queuedCount = queue.size();
    appendNanos = durationNanos;
    appendEndNanos = clock.getNanos();
  }

  /** Returns the next batch, which is empty if nothing arrives for some time. */
  List<T> collectBatch() {
    List<T> batch = new ArrayList<>();
    if (isStoreRemote && FastPath.COMMIT_DELAY.admits(previousSize)) {
      if (remainingSkippedCount > 0) {
        remainingSkippedCount--;
      } else {
        FastPath.COMMIT_DELAY.recordUse();
        awaitReturningClients(batch);
      }
    }
    previousSize = 0;
    if (batch.isEmpty()) {
      tryAddNext(batch, IDLE_POLL_NANOS);
    }
    queue.drainTo(batch, MAX_BATCH_SIZE - batch.size());
    return batch;
  }

  private void awaitReturningClients(List<T> batch) {
    double expectedSize = Math.min(MAX_BATCH_SIZE, queuedCount + SUFFICIENT_SHARE * previousSize);
    long delayEndNanos =
        appendEndNanos + Math.min(MAX_DELAY_NANOS, (long) (DELAY_PER_APPEND * appendNanos));
    boolean hasTime = true;
    while (hasTime && batch.size() < expectedSize) {
      hasTime = tryAddNext(batch, Math.max(0, delayEndNanos - clock.getNanos()));
    }
    // Independent clients arrive at the same rate during an append and after it.
    int arrivalCount = batch.size() - queuedCount;
    double steadyCount =
        (double) queuedCount * (clock.getNanos() - appendEndNanos) / Math.max(1, appendNanos);
    boolean isUseful =
        (hasTime || arrivalCount >= USEFUL_SHARE * previousSize)
            && arrivalCount > 2 * steadyCount + 1;
    backoffCount = isUseful ? 0 : Math.min(2 * backoffCount + 1, MAX_SKIPPED_COUNT);
    remainingSkippedCount = backoffCount;
  }

  private boolean tryAddNext(List<T> batch, long timeoutNanos) {
    T next = clock.poll(queue, timeoutNanos);
    return next != null && batch.add(next);
  }
}
