package io.wharf.bench.history;

import io.wharf.bench.driver.Session.Endpoints;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The clock, the calls and the immediately visible violations of one run. Thread-safe. */
final class Recorder {
  final Endpoints endpoints;
  final Instant startTime = Instant.now();
  final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  final Queue<CauseChecker.TracedCall> tracedCalls = new ConcurrentLinkedQueue<>();
  final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private final Map<Mechanism, Long> useCounts = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();

  Recorder(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  void recordUseIf(Mechanism mechanism, boolean isUsed) {
    if (isUsed) {
      useCounts.merge(mechanism, 1L, Long::sum);
    }
  }

  long getUseCount(Mechanism mechanism) {
    return useCounts.getOrDefault(mechanism, 0L);
  }

  List<Mechanism> findUnusedMechanisms() {
    return Arrays.stream(Mechanism.values())
        .filter(mechanism -> getUseCount(mechanism) == 0)
        .toList();
  }

  int getCoordinatorCount() {
    return endpoints.urls().size();
  }
}
