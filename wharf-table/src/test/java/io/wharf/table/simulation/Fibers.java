package io.wharf.table.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;

/** Runs blocking code on threads of which only one is awake, in an order that a seed determines. */
final class Fibers {
  private static final long MAX_TICKS = 1_000_000;

  private record Wakeup(long tick, long order, Semaphore permit) {}

  private final PriorityQueue<Wakeup> wakeups =
      new PriorityQueue<>(Comparator.comparingLong(Wakeup::tick).thenComparingLong(Wakeup::order));
  private final Semaphore finished = new Semaphore(0);
  private long tick;
  private long nextOrder;
  private Throwable firstFailure;

  long getTick() {
    return tick;
  }

  void spawn(long delayTicks, Runnable body) {
    Semaphore permit = schedule(delayTicks);
    Thread.startVirtualThread(
        () -> {
          permit.acquireUninterruptibly();
          try {
            body.run();
          } catch (RuntimeException | Error e) {
            fail(e);
          }
          wakeNext();
        });
  }

  void sleep(long ticks) {
    Semaphore permit = schedule(ticks);
    wakeNext();
    permit.acquireUninterruptibly();
    if (tick > MAX_TICKS) {
      fail(new AssertionError("no progress after " + MAX_TICKS + " ticks"));
    }
    if (firstFailure != null) {
      throw new AssertionError("the simulation has failed");
    }
  }

  /** Records a violation where the code under test might catch an exception. */
  void fail(Throwable failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    }
  }

  /** Returns when all fibers have ended, or throws the first failure. */
  void runToCompletion() {
    wakeNext();
    finished.acquireUninterruptibly();
    if (firstFailure != null) {
      throw new AssertionError(firstFailure.toString(), firstFailure);
    }
  }

  private Semaphore schedule(long delayTicks) {
    Semaphore permit = new Semaphore(0);
    wakeups.add(new Wakeup(tick + delayTicks, nextOrder++, permit));
    return permit;
  }

  private void wakeNext() {
    Wakeup next = wakeups.poll();
    if (next == null) {
      finished.release();
    } else {
      tick = next.tick();
      next.permit().release();
    }
  }
}
