package io.wharf.rpc;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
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
