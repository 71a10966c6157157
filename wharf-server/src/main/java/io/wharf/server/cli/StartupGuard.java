package io.wharf.server.cli;

import io.wharf.coordinator.Coordinator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Logs the stop of a coordinator whose process exits during its start-up, by a signal or an error.
 * Its incarnation has replaced the previous one, so a successor on a new host needs that entry.
 */
final class StartupGuard {
  private static final long START_TIMEOUT_SECONDS = 10;

  private final CompletableFuture<Coordinator> started = new CompletableFuture<>();
  private volatile boolean isReleased;

  Coordinator startCoordinator(Supplier<Coordinator> start) {
    Runtime.getRuntime().addShutdownHook(new Thread(this::logStop));
    try {
      Coordinator coordinator = start.get();
      started.complete(coordinator);
      return coordinator;
    } finally {
      started.cancel(false);
    }
  }

  /** Leaves the stop to the {@link NodeLifecycle}, which drains the node first. */
  void release() {
    isReleased = true;
  }

  private void logStop() {
    if (!isReleased) {
      started
          .orTimeout(START_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .thenAccept(coordinator -> coordinator.getCommits().logStop())
          .exceptionally(_ -> null)
          .join();
    }
  }
}
