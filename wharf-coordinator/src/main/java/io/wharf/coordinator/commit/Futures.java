package io.wharf.coordinator.commit;

import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Combines futures. */
final class Futures {
  private Futures() {}

  /** Returns a future that succeeds with the first of {@code futures}, or fails if all fail. */
  static CompletableFuture<Void> anySuccess(List<CompletableFuture<Void>> futures) {
    if (futures.isEmpty()) {
      return CompletableFuture.failedFuture(new NoSuchElementException("futures is empty"));
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    AtomicInteger remainingCount = new AtomicInteger(futures.size());
    for (CompletableFuture<Void> future : futures) {
      var _ =
          future.whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  result.complete(null);
                } else if (remainingCount.decrementAndGet() == 0) {
                  result.completeExceptionally(failure);
                }
              });
    }
    return result;
  }
}
