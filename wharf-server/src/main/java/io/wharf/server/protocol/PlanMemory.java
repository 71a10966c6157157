package io.wharf.server.protocol;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the syntax trees and plans of long statements, whose size follows that of their text.
 * Short statements never wait. Thread-safe.
 */
final class PlanMemory {
  /** Shared by all sessions of the process. */
  static final PlanMemory INSTANCE =
      new PlanMemory(Runtime.getRuntime().maxMemory() / 4, Duration.ofSeconds(30));

  private static final int MIN_COUNTED_TEXT_LENGTH = 64 << 10;
  private static final int HEAP_BYTES_PER_CHARACTER = 100;

  /** A statement that runs alone may be this many times longer than those that run together. */
  private static final int SINGLE_STATEMENT_FACTOR = 4;

  private static final int USER_RESERVE_RATIO = 8;

  private final int sharedTextLength;
  private final Semaphore characters;
  private final Duration timeout;

  /** Used when the shared memory is taken, so that one user cannot block the others' statements. */
  private final LoadingCache<String, Semaphore> reservesByUser;

  /** The timeout restarts whenever a statement ends, so a queue that moves refuses none. */
  private volatile long lastReleaseNanos = System.nanoTime();

  PlanMemory(long limitBytes, Duration timeout) {
    this.sharedTextLength = Math.clamp(limitBytes / HEAP_BYTES_PER_CHARACTER, 1, Integer.MAX_VALUE);
    this.characters = new Semaphore(sharedTextLength, true);
    this.timeout = timeout;
    this.reservesByUser =
        Caffeine.newBuilder()
            .weakValues()
            .build(_ -> new Semaphore(sharedTextLength / USER_RESERVE_RATIO, true));
  }

  /**
   * Runs {@code action} once a statement of {@code textLength} characters fits, or throws 53200.
   *
   * @param cancellationChecks gives a long statement the check that throws if it is canceled while
   *     it waits
   */
  void runStatement(
      String userName, int textLength, Supplier<Runnable> cancellationChecks, Runnable action) {
    if (textLength < MIN_COUNTED_TEXT_LENGTH) {
      action.run();
      return;
    }
    long maxTextLength = (long) SINGLE_STATEMENT_FACTOR * sharedTextLength;
    if (textLength > maxTextLength) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the statement has %d characters, and the coordinator's heap allows %d: divide it, or load its rows with COPY",
          textLength,
          maxTextLength);
    }
    int permitCount = Math.min(textLength, sharedTextLength);
    boolean usesReserve =
        permitCount <= sharedTextLength / USER_RESERVE_RATIO
            && (characters.hasQueuedThreads() || characters.availablePermits() < permitCount);
    Semaphore permits = usesReserve ? reservesByUser.get(userName) : characters;
    Runnable cancellationCheck = cancellationChecks.get();
    long startNanos = System.nanoTime();
    Completions.acquirePermits(
        permits,
        permitCount,
        () -> {
          cancellationCheck.run();
          long nowNanos = System.nanoTime();
          if (Math.min(nowNanos - startNanos, nowNanos - lastReleaseNanos) > timeout.toNanos()) {
            throw WharfException.format(
                SqlState.OUT_OF_MEMORY,
                "out of memory: a statement of %d characters waited %d s for other long statements to end",
                textLength,
                timeout.toSeconds());
          }
        });
    try {
      action.run();
    } finally {
      lastReleaseNanos = System.nanoTime();
      permits.release(permitCount);
    }
  }
}
