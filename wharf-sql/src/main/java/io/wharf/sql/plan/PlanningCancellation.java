package io.wharf.sql.plan;

import java.util.function.Supplier;

/**
 * Lets the traversals and the constant folding of one statement's binding and planning end at its
 * cancellation. Unlike a {@link io.wharf.error.CancellationScope}, it interrupts no store call,
 * whose result other statements may share.
 */
public final class PlanningCancellation {
  private static final int POLLS_PER_CHECK = 256;
  private static final ScopedValue<PlanningCancellation> CURRENT = ScopedValue.newInstance();

  private final Runnable check;
  private int pollCount;

  private PlanningCancellation(Runnable check) {
    this.check = check;
  }

  /** {@code check} throws once the statement is canceled. */
  public static <T> T callWithCheck(Runnable check, Supplier<T> action) {
    return ScopedValue.where(CURRENT, new PlanningCancellation(check)).call(action::get);
  }

  /** Like {@link #pollCancellation}, for a loop whose iterations are slow. */
  public static void checkCancellation() {
    if (CURRENT.isBound()) {
      CURRENT.get().check.run();
    }
  }

  /** Does nothing outside {@link #callWithCheck}. */
  @SuppressWarnings(
      "ThreadPriorityCheck") // A virtual thread is never preempted, so other sessions run only if
  // it yields.
  public static void pollCancellation() {
    if (CURRENT.isBound() && ++CURRENT.get().pollCount % POLLS_PER_CHECK == 0) {
      CURRENT.get().check.run();

      if (CURRENT.get().pollCount % (POLLS_PER_CHECK * POLLS_PER_CHECK) == 0) {
        Thread.yield();
      }
    }
  }
}
