package io.wharf.error;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The first failure of steps that must all be attempted. Thread-safe. */
public final class DeferredFailure {
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

  /** Runs {@code step}, and records its failure instead of throwing it. */
  public void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      recordFailure(e);
    }
  }

  public void recordFailure(Exception failure) {
    firstFailure.compareAndSet(null, failure);
  }

  public void throwIfFailed() {
    Exception failure = firstFailure.get();
    if (failure != null) {
      throw WharfException.from(failure);
    }
  }
}
