package io.wharf.coordinator.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share an operation. Invariant: a caller gets the result of a round that
 * started after its call, which is what makes a read barrier valid for it.
 */
final class RequestCoalescer {
  private static final int MAX_CONCURRENT_ROUNDS = 4;

  private final Supplier<CompletableFuture<Void>> operation;

  @GuardedBy("this")
  private int runningCount;

  /** The round that starts when a running one ends, or null if no caller waits for one. */
  @GuardedBy("this")
  private @Nullable CompletableFuture<Void> nextRound;

  /** {@code operation} must not block or throw. */
  RequestCoalescer(Supplier<CompletableFuture<Void>> operation) {
    this.operation = operation;
  }

  CompletableFuture<Void> requestRound() {
    synchronized (this) {
      if (runningCount == MAX_CONCURRENT_ROUNDS) {
        if (nextRound == null) {
          nextRound = new CompletableFuture<>();
        }
        return nextRound;
      }
      runningCount++;
    }
    CompletableFuture<Void> round = new CompletableFuture<>();
    runRound(round);
    return round;
  }

  private void runRound(CompletableFuture<Void> round) {
    var _ =
        operation
            .get()
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    round.complete(null);
                  } else {
                    round.completeExceptionally(failure);
                  }
                  startNextRound();
                });
  }

  private void startNextRound() {
    CompletableFuture<Void> round;
    synchronized (this) {
      round = nextRound;
      nextRound = null;
      if (round == null) {
        runningCount--;
        return;
      }
    }
    runRound(round);
  }
}
