package io.wharf.error;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for futures whose failure becomes the caller's. */
public final class Completions {
  private Completions() {}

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
