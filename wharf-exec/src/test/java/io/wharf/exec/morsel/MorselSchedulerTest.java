package io.wharf.exec.morsel;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public class MorselSchedulerTest {
  private final MorselScheduler scheduler = new MorselScheduler(1, 1);

  public static boolean awaitLatch(CountDownLatch latch) {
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
    scheduler.createExecutor(Priority.INTERACTIVE).execute(released::countDown);
    assertThat(blocked.join()).isTrue();
  }

  @Test
  void interactiveJobRunsBesideBackgroundJobThatNeverYields() {
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch interactiveRan = new CountDownLatch(1);
    CompletableFuture<Boolean> background =
        scheduler.submit(
            Priority.BACKGROUND,
            () -> {
              started.countDown();
              return awaitLatch(interactiveRan);
            });
    awaitLatch(started);
    scheduler.createExecutor(Priority.INTERACTIVE).execute(interactiveRan::countDown);
    assertThat(background.join()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void bulkJobPausesBesideShorterJobWithoutStarving(int usedMillis) {
    CpuAccount account = new CpuAccount("dashboard", Priority.INTERACTIVE);
    account.charge(TimeUnit.MILLISECONDS.toNanos(usedMillis));
    AtomicInteger checkpointCount = new AtomicInteger();
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Thread> longThread = new CompletableFuture<>();
    CompletableFuture<Boolean> longJob =
        scheduler.submit(
            Priority.BACKGROUND,
            () -> {
              longThread.complete(Thread.currentThread());
              while (!stopped.get()) {
                MorselScheduler.yieldIfPreempted();
                checkpointCount.incrementAndGet();
              }
              return true;
            });
    Thread thread = longThread.join();
    scheduler
        .createExecutor(account)
        .execute(
            () -> {
              while (thread.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
              }
              int pausedCount = checkpointCount.get();
              while (checkpointCount.get() == pausedCount) {
                Thread.onSpinWait();
              }
              stopped.set(true);
            });
    assertThat(longJob.join()).isTrue();
  }

  @Test
  void jobPreemptsLongerOneOfItsLane() {
    AtomicBoolean secondRan = new AtomicBoolean();
    Executor executor = scheduler.createExecutor(Priority.BACKGROUND);
    CompletableFuture<Void> first =
        CompletableFuture.runAsync(
            () -> {
              executor.execute(() -> secondRan.set(true));
              while (!secondRan.get()) {
                MorselScheduler.yieldIfPreempted();
              }
            },
            executor);
    first.join();
    assertThat(secondRan).isTrue();
  }

  @Test
  void restrictsLongJobsOnlyAfterShortTasksOfTwoStatements() {
    try (MorselScheduler wide = new MorselScheduler(3, 1)) {
      CountDownLatch released = new CountDownLatch(1);
      CompletableFuture<Boolean> blocker =
          wide.submit(Priority.BACKGROUND, () -> awaitLatch(released));
      UUID statementId = UUID.randomUUID();
      wide.recordShortTask(statementId);
      wide.recordShortTask(statementId);
      assertThat(wide.submit(Priority.BACKGROUND, () -> true).join()).isTrue();

      // Each attempt holds only until the contention expires.
      CpuAccount account = new CpuAccount(CpuAccount.SYSTEM_USER, Priority.BACKGROUND);
      while (!wide.isSaturated(account)) {
        wide.recordShortTask(UUID.randomUUID());
        wide.recordShortTask(UUID.randomUUID());
        wide.schedule(account, () -> {});
      }
      CompletableFuture<Boolean> queued = wide.submit(Priority.BACKGROUND, () -> true);
      assertThat(wide.submit(Priority.INTERACTIVE, () -> true).join()).isTrue();
      released.countDown();
      assertThat(blocker.join() && queued.join()).isTrue();
    }
  }

  @Test
  void restrictsNoLongJobsWithoutBulkWork() {
    try (MorselScheduler wide = new MorselScheduler(3, 1)) {
      CpuAccount account = new CpuAccount("analyst", Priority.INTERACTIVE);
      account.charge(TimeUnit.MILLISECONDS.toNanos(100));
      CountDownLatch released = new CountDownLatch(1);
      for (int i = 0; i < 3; i++) {
        wide.schedule(account, () -> awaitLatch(released));
        wide.recordShortTask(UUID.randomUUID());
        wide.recordShortTask(UUID.randomUUID());
      }

      assertThat(wide.isSaturated(account)).isFalse();
      released.countDown();
    }
  }

  @Test
  void mediumStatementGetsAllSlotsBesideRestrictedBulkJobs() {
    try (MorselScheduler wide = new MorselScheduler(3, 1)) {
      CountDownLatch released = new CountDownLatch(1);
      CpuAccount bulk = new CpuAccount(CpuAccount.SYSTEM_USER, Priority.BACKGROUND);
      while (!wide.isSaturated(bulk)) {
        wide.schedule(bulk, () -> awaitLatch(released));
        wide.recordShortTask(UUID.randomUUID());
        wide.recordShortTask(UUID.randomUUID());
      }
      CpuAccount medium = new CpuAccount("dashboard", Priority.INTERACTIVE);
      medium.charge(TimeUnit.MILLISECONDS.toNanos(100));
      CountDownLatch started = new CountDownLatch(3);
      for (int i = 0; i < 3; i++) {
        wide.schedule(
            medium,
            () -> {
              started.countDown();
              awaitLatch(released);
            });
      }

      awaitLatch(started);
      released.countDown();
    }
  }

  @Test
  void laneNeverComputesOnMoreThreadsThanSlots() {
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
              Priority.BACKGROUND,
              () ->
                  measureConcurrency.getAsInt()
                      + MorselScheduler.callBlocking(() -> 0)
                      + measureConcurrency.getAsInt()));
    }
    assertThat(jobs).allMatch(job -> job.join() == 2);
  }

  @Test
  void threadsThatWaitForSlotsLimitParallelJobs() throws InterruptedException {
    int jobCount =
        (int)
            Math.ceilDiv(
                Runtime.getRuntime().maxMemory(), MorselScheduler.HEAP_BYTES_PER_QUEUED_THREAD);
    Executor executor = scheduler.createExecutor(Priority.BACKGROUND);
    CountDownLatch slotTaken = new CountDownLatch(1);
    CountDownLatch checked = new CountDownLatch(1);
    assertThat(scheduler.hasMemoryForMoreJobs()).isTrue();
    for (int index = 0; index < jobCount; index++) {
      executor.execute(() -> MorselScheduler.callBlocking(() -> awaitLatch(slotTaken)));
    }
    executor.execute(
        () -> {
          slotTaken.countDown();
          awaitLatch(checked);
        });

    while (scheduler.hasMemoryForMoreJobs()) {
      Thread.sleep(1);
    }
    checked.countDown();

    assertThat(CompletableFuture.supplyAsync(scheduler::hasMemoryForMoreJobs, executor).join())
        .isTrue();
  }

  @Test
  void idleThreadDoesNotRetainItsLastJob() throws InterruptedException {
    WeakReference<int[]> buffer = runJobWithBuffer();

    for (int attempt = 0; attempt < 50 && !buffer.refersTo(null); attempt++) {
      Thread.sleep(20);
      System.gc();
    }

    assertThat(buffer.get()).isNull();
  }

  private WeakReference<int[]> runJobWithBuffer() {
    int[] buffer = new int[1];
    CountDownLatch finished = new CountDownLatch(1);
    scheduler
        .createExecutor(Priority.INTERACTIVE)
        .execute(
            () -> {
              buffer[0]++;
              finished.countDown();
            });
    awaitLatch(finished);
    return new WeakReference<>(buffer);
  }

  @Test
  void blockedJobResumesBeforeQueuedJobsStart() {
    Executor executor = scheduler.createExecutor(Priority.BACKGROUND);
    CountDownLatch secondStarted = new CountDownLatch(1);
    CountDownLatch unblocked = new CountDownLatch(1);
    CompletableFuture<Thread> firstThread = new CompletableFuture<>();
    CompletableFuture<Boolean> firstResumed = new CompletableFuture<>();
    executor.execute(
        () -> {
          firstThread.complete(Thread.currentThread());
          MorselScheduler.callBlocking(
              () -> {
                awaitLatch(secondStarted);
                unblocked.countDown();
                return true;
              });
          firstResumed.complete(true);
        });
    CountDownLatch thirdQueued = new CountDownLatch(1);
    executor.execute(
        () -> {
          awaitLatch(thirdQueued);
          secondStarted.countDown();
          awaitLatch(unblocked);
          // A pool thread that waits for a slot parks on itself.
          while (!firstThread.join().equals(LockSupport.getBlocker(firstThread.join()))) {
            Thread.onSpinWait();
          }
        });
    CompletableFuture<Boolean> third =
        CompletableFuture.supplyAsync(firstResumed::isDone, executor);
    thirdQueued.countDown();
    assertThat(third.join()).isTrue();
  }

  @Test
  void queueGivesUsersEqualTimeWhateverTheirEntryCounts() {
    FairShareQueue<String> queue = new FairShareQueue<>((_, _) -> 0);
    IntStream.range(0, 100).forEach(_ -> queue.add("analyst", 0, "analyst", false));
    queue.add("dashboard", 0, "dashboard", false);
    List<String> served = new ArrayList<>();

    for (int i = 0; i < 20; i++) {
      String userName = requireNonNull(queue.poll());
      served.add(userName);
      queue.charge(userName, 0, 1000);
      queue.add(userName, 0, userName, false);
    }

    assertThat(served).filteredOn("dashboard"::equals).hasSize(10);
  }

  @Test
  void statementGetsItsTurnBesideManyThatNeverEnd() {
    AtomicBoolean lastRan = new AtomicBoolean();
    List<CompletableFuture<Boolean>> jobs = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      jobs.add(
          scheduler.submit(
              Priority.BACKGROUND,
              () -> {
                while (!lastRan.get()) {
                  MorselScheduler.yieldIfPreempted();
                }
                return true;
              }));
    }

    scheduler.createExecutor(Priority.BACKGROUND).execute(() -> lastRan.set(true));

    assertThat(jobs).allMatch(CompletableFuture::join);
  }

  @Test
  void queueGivesEachLevelFourTimesTheShareOfTheNext() {
    FeedbackQueue<Integer> queue = new FeedbackQueue<>((_, _) -> 0);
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
