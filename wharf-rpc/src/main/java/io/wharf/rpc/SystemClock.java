package io.wharf.rpc;

import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs timers on a platform thread, so that they fire while all virtual threads compute. */
public final class SystemClock implements Clock {
  public static final Clock INSTANCE = new SystemClock();

  private static final Logger LOGGER = LoggerFactory.getLogger(SystemClock.class);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("wharf-timer").daemon().factory());

  private SystemClock() {}

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public <T> @Nullable T poll(BlockingQueue<T> queue, long timeoutNanos) {
    try {
      return queue.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
  }

  @Override
  public boolean awaitCompletion(Future<?> future, long timeoutNanos) {
    long startNanos = getNanos();
    boolean wasInterrupted = false;
    try {
      while (true) {
        try {
          future.get(timeoutNanos - (getNanos() - startNanos), TimeUnit.NANOSECONDS);
          return true;
        } catch (ExecutionException | CancellationException | TimeoutException e) {
          return future.isDone();
        } catch (InterruptedException e) {
          wasInterrupted = true;
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    Runnable loggedAction =
        () -> {
          try {
            action.run();
          } catch (RuntimeException | Error e) {
            LOGGER.error("a timer action failed", e);
          }
        };
    var _ = timer.schedule(loggedAction, delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
