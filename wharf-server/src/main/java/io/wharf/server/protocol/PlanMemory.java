package io.wharf.server.protocol;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapBudget;
import io.wharf.memory.HeapShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the syntax trees and plans of running and queued statements, whose size follows that of
 * their text and parameters. The shortest statements, such as COMMIT, never wait. Thread-safe.
 */
final class PlanMemory {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final PlanMemory LONG_STATEMENTS =
      new PlanMemory(HeapShare.LONG_PLANS.getBytes(), WAIT_TIMEOUT);
  private static final PlanMemory ORDINARY_STATEMENTS =
      new PlanMemory(HeapShare.ORDINARY_PLANS.getBytes(), WAIT_TIMEOUT);

  /** Separate, because a statement waits for it while it holds the memory of its own text. */
  private static final PlanMemory VIEWS =
      new PlanMemory(HeapShare.VIEW_PLANS.getBytes(), WAIT_TIMEOUT);

  /** Separate for the same reason: deferred upserts and second runs precede another statement. */
  private static final PlanMemory EARLIER_WRITES =
      new PlanMemory(HeapShare.EARLIER_WRITE_PLANS.getBytes(), WAIT_TIMEOUT);

  /** Bound while a session holds {@link #EARLIER_WRITES}, for which it must not wait again. */
  private static final ScopedValue<Boolean> HOLDS_EARLIER_WRITES = ScopedValue.newInstance();

  /** A syntax tree or parameter of this size counts as one character of a statement. */
  private static final int RETAINED_BYTES_PER_CHARACTER = 40;

  /**
   * A view's syntax tree is discarded after binding, so its text counts less than a statement's.
   */
  private static final int VIEW_CHARACTERS_PER_CHARACTER = 2;

  static final int MIN_COUNTED_TEXT_LENGTH = 1 << 10;
  private static final int MIN_LONG_TEXT_LENGTH = 64 << 10;
  private static final int HEAP_BYTES_PER_CHARACTER = 100;

  /** A statement that runs alone may be this many times longer than those that run together. */
  private static final int SINGLE_STATEMENT_FACTOR = 4;

  private static final int USER_RESERVE_RATIO = 8;

  private final int sharedTextLength;
  private final Semaphore characters;
  private final Duration timeout;

  /** Used when the shared memory is taken, so that one user cannot block the others' statements. */
  private final LoadingCache<String, Semaphore> reservesByUser;

  /** Bounds the sum of the users' reserves. */
  private final Semaphore reserveCharacters;

  /** The timeout restarts whenever a statement ends, so a queue that moves refuses none. */
  private volatile long lastReleaseNanos = System.nanoTime();

  PlanMemory(long limitBytes, Duration timeout) {
    this.sharedTextLength = Math.clamp(limitBytes / HEAP_BYTES_PER_CHARACTER, 1, Integer.MAX_VALUE);
    this.characters = new Semaphore(sharedTextLength, true);
    this.reserveCharacters = new Semaphore(sharedTextLength / 2, true);
    this.timeout = timeout;
    this.reservesByUser =
        Caffeine.newBuilder()
            .weakValues()
            .build(_ -> new Semaphore(sharedTextLength / USER_RESERVE_RATIO, true));
  }

  /** Long statements have separate memory, so that an ordinary one never waits for them. */
  static PlanMemory getInstance(int textLength) {
    return textLength < MIN_LONG_TEXT_LENGTH ? ORDINARY_STATEMENTS : LONG_STATEMENTS;
  }

  /** Like {@link #runStatement}, for the views that a statement expands. */
  static <T> T callWithViewText(
      String userName, int textLength, Runnable cancellationCheck, Supplier<T> action) {
    return VIEWS.callStatement(
        userName, textLength / VIEW_CHARACTERS_PER_CHARACTER, cancellationCheck, action);
  }

  /**
   * Like {@link #runStatement}, for writes that retain {@code byteCount} bytes. They have been
   * acknowledged, so none is refused for its size.
   */
  static <T> T callWithEarlierWrites(
      String userName, long byteCount, Runnable cancellationCheck, Supplier<T> action) {
    if (HOLDS_EARLIER_WRITES.isBound()) {
      return action.get();
    }
    return EARLIER_WRITES.callStatement(
        userName,
        Math.clamp(byteCount / RETAINED_BYTES_PER_CHARACTER, 0, EARLIER_WRITES.sharedTextLength),
        cancellationCheck,
        () -> ScopedValue.where(HOLDS_EARLIER_WRITES, true).call(action::get));
  }

  private <T> T callStatement(
      String userName, int textLength, Runnable cancellationCheck, Supplier<T> action) {
    List<T> results = new ArrayList<>(1);
    runStatement(userName, textLength, () -> cancellationCheck, () -> results.add(action.get()));
    return results.getFirst();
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
          "out of memory: the statement and its parameters, or its views and columns, count as %d characters, and the coordinator's heap allows %d: divide it, or load its rows with COPY",
          textLength,
          maxTextLength);
    }
    int permitCount = Math.min(textLength, sharedTextLength);
    boolean usesReserve =
        permitCount <= sharedTextLength / USER_RESERVE_RATIO
            && (characters.hasQueuedThreads() || characters.availablePermits() < permitCount);
    Runnable cancellationCheck = cancellationChecks.get();
    Runnable waitCheck = createWaitCheck(textLength, cancellationCheck);
    Runnable budgeted =
        () ->
            HeapBudget.PROCESS.runWithBytes(
                (long) permitCount * HEAP_BYTES_PER_CHARACTER, cancellationCheck, action);
    if (usesReserve) {
      runWithPermits(
          reservesByUser.get(userName),
          permitCount,
          waitCheck,
          () -> runWithPermits(reserveCharacters, permitCount, waitCheck, budgeted));
    } else {
      runWithPermits(characters, permitCount, waitCheck, budgeted);
    }
  }

  private Runnable createWaitCheck(int textLength, Runnable cancellationCheck) {
    long startNanos = System.nanoTime();
    return () -> {
      cancellationCheck.run();
      long nowNanos = System.nanoTime();
      if (Math.min(nowNanos - startNanos, nowNanos - lastReleaseNanos) > timeout.toNanos()) {
        throw WharfException.format(
            SqlState.OUT_OF_MEMORY,
            "out of memory: a statement of %d characters waited %d s for other long statements to end",
            textLength,
            timeout.toSeconds());
      }
    };
  }

  private void runWithPermits(
      Semaphore permits, int permitCount, Runnable waitCheck, Runnable action) {
    Completions.acquirePermits(permits, permitCount, waitCheck);
    try {
      action.run();
    } finally {
      lastReleaseNanos = System.nanoTime();
      permits.release(permitCount);
    }
  }
}
