package io.wharf.error;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for futures whose failure becomes the caller's. */
public final class Completions {
  private static final long POLL_MILLIS = 50;

  private Completions() {}

  /** Waits for {@code future}. {@code check} runs at intervals, and throws to end the wait. */
  public static <T> T await(Future<T> future, Runnable check) {
    while (true) {
      try {
        return future.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        check.run();
      } catch (ExecutionException | InterruptedException e) {
        throw WharfException.from(e);
      }
    }
  }

  /** Takes permits in order of arrival. If {@code check} throws during the wait, none is kept. */
  public static void acquirePermits(Semaphore semaphore, int permitCount, Runnable check) {
    if (!semaphore.hasQueuedThreads() && semaphore.tryAcquire(permitCount)) {
      return;
    }
    // Repeated timed attempts would each start at the end of the semaphore's queue.
    CompletableFuture<Void> acquisition =
        CompletableFuture.runAsync(
            () -> semaphore.acquireUninterruptibly(permitCount), Thread::startVirtualThread);
    try {
      await(acquisition, check);
    } catch (RuntimeException e) {
      var _ = acquisition.thenRun(() -> semaphore.release(permitCount));
      throw e;
    }
  }

  /**
   * Waits uninterruptibly for {@code future}, and throws its failure as a {@link WharfException}.
   */
  public static <T> T join(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw WharfException.from(e);
    }
  }
}
