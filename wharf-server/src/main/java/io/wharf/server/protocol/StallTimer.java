package io.wharf.server.protocol;

import java.time.Duration;

/** Measures how long a connection's threads have been waiting for the client. Thread-safe. */
final class StallTimer {
  private static final Duration MIN_STALL_DURATION = Duration.ofSeconds(1);

  private int waiterCount;
  private long startNanos;

  synchronized void beginWait() {
    if (waiterCount++ == 0) {
      startNanos = System.nanoTime();
    }
  }

  synchronized void endWait() {
    waiterCount--;
    startNanos = System.nanoTime();
  }

  synchronized boolean isStalled() {
    return waiterCount > 0 && System.nanoTime() - startNanos > MIN_STALL_DURATION.toNanos();
  }
}
