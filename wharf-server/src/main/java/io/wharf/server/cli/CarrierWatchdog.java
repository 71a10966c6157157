package io.wharf.server.cli;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds carrier threads while no virtual thread can run.
 *
 * <p>A virtual thread pins its carrier while it loads or initializes a class, or waits for another
 * thread to do so. If all carriers wait for a lock whose owner is unmounted, the JVM adds none, and
 * the node hangs forever. See journal/bugs/pinned-carriers.md.
 */
final class CarrierWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(CarrierWatchdog.class);
  private static final long TICK_MILLIS = 250;

  /** Counting ticks instead of time keeps a pause of the process from adding carriers. */
  private static final int STARVATION_TICK_COUNT = 4;

  private static final int RESTORE_TICK_COUNT = 40;
  private static final int MAX_SIGNAL_TASK_COUNT = 1 << 14;

  /** The default of {@code jdk.virtualThreadScheduler.maxPoolSize}. */
  private static final int MAX_PARALLELISM = 256;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int normalParallelism = scheduler.getParallelism();

  private CarrierWatchdog() {}

  /** Monitors the scheduler of virtual threads until the process exits. */
  static void start() {
    Thread.ofPlatform()
        .daemon()
        .name("carrier-watchdog")
        .start(new CarrierWatchdog()::monitorScheduler);
  }

  private void monitorScheduler() {
    try {
      for (long normalTickCount = 0; ; normalTickCount++) {
        if (addCarriersUntilThreadRuns()) {
          normalTickCount = 0;
          int parallelism = scheduler.getParallelism();
          // The lock of the log may have an unmounted owner too, so this thread must not take it.
          Thread.startVirtualThread(
              () ->
                  LOG.warn("no virtual thread could run: raised the carriers to {}", parallelism));
        } else if (normalTickCount == RESTORE_TICK_COUNT) {
          scheduler.setParallelism(normalParallelism);
        }
        Thread.sleep(TICK_MILLIS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether a new virtual thread needed more carriers to run. */
  private boolean addCarriersUntilThreadRuns() throws InterruptedException {
    CountDownLatch hasRun = new CountDownLatch(1);
    Thread.startVirtualThread(hasRun::countDown);
    boolean hasAddedCarriers = false;
    for (long tick = 1; !hasRun.await(TICK_MILLIS, TimeUnit.MILLISECONDS); tick++) {
      int parallelism = scheduler.getParallelism();
      if (tick >= STARVATION_TICK_COUNT && parallelism < MAX_PARALLELISM) {
        raiseParallelism(Math.min(4 * parallelism, MAX_PARALLELISM), hasRun);
        hasAddedCarriers = true;
      }
    }
    return hasAddedCarriers;
  }

  /**
   * The pool creates a carrier only for a task that finds its queue empty, or fills it. That
   * carrier then creates the others.
   */
  private void raiseParallelism(int parallelism, CountDownLatch hasRun) {
    int poolSize = scheduler.getPoolSize();
    scheduler.setParallelism(parallelism);
    for (int count = 0;
        count < MAX_SIGNAL_TASK_COUNT
            && scheduler.getPoolSize() <= poolSize
            && hasRun.getCount() > 0;
        count++) {
      Thread.startVirtualThread(hasRun::countDown);
    }
  }
}
