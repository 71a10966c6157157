package io.wharf.rpc;

import io.wharf.error.Completions;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Monotonic time and timers: the machine's, or a simulation's. Thread-safe. */
public interface Clock {

  /** Returns a reading whose differences from others are elapsed nanoseconds. */
  long getNanos();

  /** Runs {@code action}, which is short and never blocks, after {@code delay}. */
  void schedule(Duration delay, Runnable action);

  /** Removes the head of {@code queue}, or returns null if it stays empty until the timeout. */
  <T> @Nullable T poll(BlockingQueue<T> queue, long timeoutNanos);

  /**
   * Returns whether {@code future} succeeded or failed in time. An interrupt does not end the wait.
   */
  boolean awaitCompletion(Future<?> future, long timeoutNanos);

  /** Like {@link CompletableFuture#join}, but throws a {@link io.wharf.error.WharfException}. */
  default <T> T join(CompletableFuture<T> future) {
    awaitCompletion(future, Long.MAX_VALUE);
    return Completions.join(future);
  }

  default void sleep(long durationNanos) {
    awaitCompletion(new CompletableFuture<>(), durationNanos);
  }

  /** Runs {@code action} every {@code interval}, until it returns false. */
  default void repeat(Duration interval, BooleanSupplier action) {
    schedule(
        interval,
        () -> {
          boolean continues = true;
          try {
            continues = action.getAsBoolean();
          } finally {
            if (continues) {
              repeat(interval, action);
            }
          }
        });
  }
}
