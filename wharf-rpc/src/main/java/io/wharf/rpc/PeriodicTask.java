package io.wharf.rpc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action on its own thread, with a delay between runs. A failed run is logged. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private PeriodicTask() {}

  public static PeriodicTask start(String name, Duration delay, Runnable action) {
    return start(name, delay, action, SystemClock.INSTANCE, Thread.ofVirtual().name(name)::start);
  }

  public static PeriodicTask start(
      String name, Duration delay, Runnable action, Clock clock, Executor executor) {
    PeriodicTask task = new PeriodicTask();
    executor.execute(() -> task.repeat(name, delay, action, clock));
    return task;
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void repeat(String name, Duration delay, Runnable action, Clock clock) {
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
    } while (!clock.awaitCompletion(closed, delay.toNanos()));
  }
}
