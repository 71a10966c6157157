package io.wharf.coordinator.monitoring;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.worker.NodeReporter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Whether a coordinator should get new connections. Thread-safe. */
public final class Readiness {
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(1);

  private final CommitService commits;
  private final NodeReporter reporter;

  @GuardedBy("this")
  private CompletableFuture<?> barrier = CompletableFuture.completedFuture(true);

  Readiness(CommitService commits, NodeReporter reporter) {
    this.commits = commits;
    this.reporter = reporter;
  }

  /**
   * Returns within a second why the coordinator is not ready, or nothing if it is. Clients without
   * a login read the text, so it names no address.
   */
  public Optional<String> findProblem() {
    if (reporter.isDraining()) {
      return Optional.of("draining");
    }
    if (commits.defersToPeer()) {
      return Optional.of("suspended for most of the time");
    }
    boolean isFresh =
        requestBarrier()
            .copy()
            .orTimeout(BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .handle((_, failure) -> failure == null)
            .join();
    if (!isFresh) {
      return Optional.of("cannot learn the newest snapshot");
    }
    return commits.isListed() ? Optional.empty() : Optional.of("not in the coordinator list");
  }

  /** Concurrent checks share a barrier, which takes up to 10 s to fail. */
  private synchronized CompletableFuture<?> requestBarrier() {
    if (barrier.isDone()) {
      barrier =
          CompletableFuture.supplyAsync(commits::getFreshSnapshot, Thread::startVirtualThread);
    }
    return barrier;
  }
}
