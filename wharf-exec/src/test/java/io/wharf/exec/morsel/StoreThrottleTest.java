package io.wharf.exec.morsel;

import static io.wharf.exec.morsel.MorselSchedulerTest.awaitLatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoreThrottleTest {
  private static final int REQUEST_COUNT = 20;

  @ParameterizedTest
  @CsvSource({
    "BACKGROUND, 0, true, 3",
    "BACKGROUND, 0, false, 20",
    "INTERACTIVE, 0, true, 20",
    "INTERACTIVE, 200, true, 20",
    "INTERACTIVE, 2000, true, 3"
  })
  void limitsOnlyBulkJobsBesideShortTasks(
      Priority priority, long usedMillis, boolean hasShortTasks, int expectedConcurrency) {
    AtomicInteger startedCount = new AtomicInteger();
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    CountDownLatch finished = new CountDownLatch(REQUEST_COUNT);
    Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    try (MorselScheduler scheduler = new MorselScheduler(1, 1)) {
      Runnable read =
          () -> {
            if (hasShortTasks) {
              scheduler.recordShortTask(UUID.randomUUID());
            }
            threads.add(Thread.currentThread());
            boolean _ =
                StoreThrottle.callRead(() -> startedCount.incrementAndGet() > 0 && reply.join());
            finished.countDown();
          };
      CpuAccount account = new CpuAccount(CpuAccount.SYSTEM_USER, priority);
      account.charge(TimeUnit.MILLISECONDS.toNanos(usedMillis));
      scheduler
          .createExecutor(account)
          .execute(
              () -> {
                for (int i = 0; i < REQUEST_COUNT; i++) {
                  StoreThrottle.startThread(read);
                }
              });
      while (threads.size() < REQUEST_COUNT
          || startedCount.get() < expectedConcurrency
          || threads.stream().anyMatch(thread -> thread.getState() == Thread.State.RUNNABLE)) {
        Thread.onSpinWait();
      }

      assertThat(startedCount).hasValue(expectedConcurrency);
      reply.complete(true);
      awaitLatch(finished);
    }
  }
}
