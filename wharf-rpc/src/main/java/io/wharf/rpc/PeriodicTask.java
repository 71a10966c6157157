package io.wharf.rpc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action on a virtual thread, with a delay between runs. A failed run is logged. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final CountDownLatch closed = new CountDownLatch(1);

  private PeriodicTask() {}

  public static PeriodicTask start(String name, Duration delay, Runnable action) {
    PeriodicTask task = new PeriodicTask();
    Thread.ofVirtual().name(name).start(() -> task.repeat(name, delay, action));
    return task;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void repeat(String name, Duration delay, Runnable action) {
    try {
      do {
        try {
          action.run();
        } catch (RuntimeException | Error e) {
          WharfException failure = WharfException.from(e);
          LOGGER.warn(
              "{} failed: {}",
              name,
              failure.getMessage(),
              failure.getSqlState() == SqlState.INTERNAL_ERROR ? e : null);
        }
      } while (!closed.await(delay.toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
