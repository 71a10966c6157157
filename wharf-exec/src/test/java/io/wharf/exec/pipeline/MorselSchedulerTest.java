package io.wharf.exec.pipeline;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MorselSchedulerTest {
  private final MorselScheduler scheduler = new MorselScheduler(1);

  static boolean awaitLatch(CountDownLatch latch) {
    try {
      assertThat(latch.await(60, TimeUnit.SECONDS)).isTrue();
      return true;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void blockedJobLendsItsSlot() {
    CountDownLatch released = new CountDownLatch(1);
    CompletableFuture<Boolean> blocked =
        scheduler.submit(
            Priority.INTERACTIVE, () -> MorselScheduler.callBlocking(() -> awaitLatch(released)));
    scheduler.createExecutor(Priority.BACKGROUND).execute(released::countDown);
    assertThat(blocked.join()).isTrue();
  }

  @Test
  void interactiveJobPreemptsRunningBackgroundJob() {
    CountDownLatch started = new CountDownLatch(1);
    AtomicBoolean interactiveRan = new AtomicBoolean();
    CompletableFuture<Boolean> background =
        scheduler.submit(
            Priority.BACKGROUND,
            () -> {
              started.countDown();
              while (!interactiveRan.get()) {
                MorselScheduler.yieldIfPreempted();
              }
              return true;
            });
    awaitLatch(started);
    scheduler.createExecutor(Priority.INTERACTIVE).execute(() -> interactiveRan.set(true));
    assertThat(background.join()).isTrue();
  }

  @Test
  void neverComputesOnMoreThreadsThanSlots() {
    AtomicInteger runningCount = new AtomicInteger();
    IntSupplier measureConcurrency =
        () -> {
          int count = runningCount.incrementAndGet();
          LockSupport.parkNanos(1);
          runningCount.decrementAndGet();
          return count;
        };
    List<CompletableFuture<Integer>> jobs = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      jobs.add(
          scheduler.submit(
              Priority.values()[i % 2],
              () ->
                  measureConcurrency.getAsInt()
                      + MorselScheduler.callBlocking(() -> 0)
                      + measureConcurrency.getAsInt()));
    }
    assertThat(jobs).allMatch(job -> job.join() == 2);
  }

  @Test
  void queueGivesEachLevelFourTimesTheShareOfTheNext() {
    FeedbackQueue<Integer> queue = new FeedbackQueue<>();
    int[] runCounts = new int[3];
    IntStream.range(0, runCounts.length).forEach(level -> queue.add(level, level));
    for (int i = 0; i < 2100; i++) {
      int level = requireNonNull(queue.poll());
      runCounts[level]++;
      queue.add(level, level);
      queue.charge(level, 1000);
    }
    assertThat(runCounts).containsExactly(1600, 400, 100);
  }
}
