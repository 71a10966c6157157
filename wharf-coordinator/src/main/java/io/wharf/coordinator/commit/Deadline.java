package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The end of a timeout on the monotonic clock. */
record Deadline(Clock clock, long startNanos, long timeoutNanos) {
  /** A {@code timeout} of zero never ends, as with PostgreSQL's {@code lock_timeout}. */
  static Deadline after(Clock clock, Duration timeout) {
    return new Deadline(
        clock,
        clock.getNanos(),
        timeout.isZero() ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(timeout));
  }

  long getRemainingNanos() {
    return timeoutNanos - (clock.getNanos() - startNanos);
  }
}
