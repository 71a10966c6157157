package io.wharf.server.http;

import io.wharf.coordinator.access.ScramVerifier;
import io.wharf.error.Completions;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Checks the passwords of HTTP requests. A user chooses the iteration count of their verifier, and
 * a virtual thread is never preempted, so expensive checks share one platform thread. Thread-safe.
 */
final class PasswordChecker {
  private static final int MAX_INLINE_ITERATION_COUNT = 4 * ScramVerifier.DEFAULT_ITERATION_COUNT;

  /** A waiting request holds one of the server's connections. */
  private static final int MAX_QUEUED_CHECK_COUNT = 16;

  private static final Executor EXPENSIVE_CHECKS =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_CHECK_COUNT),
          Thread.ofPlatform().daemon().name("http-password-check").factory());

  private PasswordChecker() {}

  /**
   * Returns whether {@code password} is that of {@code verifier}.
   *
   * @throws RejectedExecutionException if too many expensive checks are waiting
   */
  static boolean checkPassword(ScramVerifier verifier, String password) {
    return verifier.iterationCount() <= MAX_INLINE_ITERATION_COUNT
        ? verifier.matches(password)
        : Completions.join(
            CompletableFuture.supplyAsync(() -> verifier.matches(password), EXPENSIVE_CHECKS));
  }
}
