package io.wharf.bench.history;

import io.wharf.bench.driver.Session.Endpoints;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The clock, the calls and the immediately visible violations of one run. Thread-safe. */
final class Recorder {
  final Endpoints endpoints;
  final Instant startTime = Instant.now();
  final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private final long startNanos = System.nanoTime();

  Recorder(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  int getCoordinatorCount() {
    return endpoints.urls().size();
  }
}
