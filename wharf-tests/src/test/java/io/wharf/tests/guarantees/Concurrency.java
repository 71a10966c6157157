package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Threads and waits for tests. */
final class Concurrency {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Concurrency() {}

  static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("wait until " + description)
          .isLessThan(TIMEOUT);
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** Runs {@code action} for each index on its own thread. */
  static CompletableFuture<Void> startThreads(int threadCount, IntConsumer action) {
    return CompletableFuture.allOf(
        IntStream.range(0, threadCount)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> action.accept(index), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Repeats {@code action} until {@code work} has ended, and then joins {@code work}. */
  static void repeatDuring(CompletableFuture<?> work, Runnable action) {
    do {
      action.run();
    } while (!work.isDone());
    work.join();
  }
}
