package io.wharf.coordinator.commit;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The end of a timeout on the monotonic clock. */
record Deadline(long startNanos, long timeoutNanos) {
  /** A {@code timeout} of zero never ends, as with PostgreSQL's {@code lock_timeout}. */
  static Deadline after(Duration timeout) {
    return new Deadline(
        System.nanoTime(),
        timeout.isZero() ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(timeout));
  }

  long getRemainingNanos() {
    return timeoutNanos - (System.nanoTime() - startNanos);
  }
}
