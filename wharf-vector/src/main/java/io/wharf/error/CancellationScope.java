package io.wharf.error;

import io.wharf.thread.BackgroundThreads;
import io.wharf.tuning.RoundTripCounter;
import java.util.function.Supplier;

/**
 * Carries a task's cancellation check to the waits below it, such as the backoff of a store call,
 * whose interfaces know no task. A check throws once its task is canceled, on any thread.
 */
public final class CancellationScope {
  private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

  private CancellationScope() {}

  public static <T> T callWithCheck(Runnable check, Supplier<T> action) {
    return ScopedValue.where(CHECK, check).call(action::get);
  }

  /** Does nothing outside a scope. */
  public static void throwIfCanceled() {
    getCheck().run();
  }

  /** Runs {@code action} on another thread, in the caller's scope and at its priority. */
  public static void startThread(Runnable action) {
    ScopedValue.Carrier carrier = ScopedValue.where(CHECK, getCheck());
    RoundTripCounter counter = RoundTripCounter.getCurrent();
    BackgroundThreads.executeAtCallerPriority(() -> carrier.run(() -> counter.bindAndRun(action)));
  }

  private static Runnable getCheck() {
    return CHECK.orElse(() -> {});
  }
}
