package io.wharf.exec.morsel;

import static io.wharf.exec.morsel.MorselSchedulerTest.awaitLatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeadlineOrderTest {
  /** Every start in these tests is before the arrival of its tasks. */
  private static final long ORIGIN_NANOS = System.nanoTime() - Duration.ofSeconds(5).toNanos();

  private final MorselScheduler scheduler = new MorselScheduler(1, 1);

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void olderStatementRunsFirstWhateverTheOrderOfArrival() {
    assertThat(
            listServiceOrder(
                List.of(
                    Map.entry("third", createAccount(300, 100, 10)),
                    Map.entry("first", createAccount(100, 100, 15)),
                    Map.entry("second", createAccount(200, 100, 12)))))
        .containsExactly("first", "second", "third");
  }

  @Test
  void lookupPassesOlderWideStatements() {
    assertThat(
            listServiceOrder(
                List.of(
                    Map.entry("shuffle", createAccount(0, 100, 10)),
                    Map.entry("narrow lookup", createAccount(1000, 1, 15)),
                    Map.entry("wide lookup", createAccount(2000, 100, 1)))))
        .containsExactly("narrow lookup", "wide lookup", "shuffle");
  }

  @Test
  void wideStatementThatFindsFewRowsIsALookupForLonger() {
    assertThat(
            listServiceOrder(
                List.of(
                    Map.entry("shuffle", createAccount(0, 100, 10)),
                    Map.entry("selective scan", createAccount(500, 100, 60, 1)),
                    Map.entry("lookup", createAccount(1000, 100, 15, 1)))))
        .containsExactly("lookup", "shuffle", "selective scan");
  }

  @Test
  void backlogOfLongStatementsDemotesNoLookup() {
    CpuAccount lookup = createAccount(0, 1, 0, 1);
    CpuAccount scan = createAccount(0, 1, 0, 100_000);

    for (CpuAccount account : List.of(lookup, scan)) {
      account.demoteUnlessLookup();
      account.charge(Duration.ofMillis(20).toNanos());
    }

    assertThat(lookup.getLevel()).isZero();
    assertThat(scan.isBulk()).isTrue();
  }

  @Test
  void lookupsCannotStarveAnOldStatement() {
    assertThat(
            listServiceOrder(
                List.of(
                    Map.entry("lookup", createAccount(4000, 1, 0)),
                    Map.entry("shuffle", createAccount(0, 100, 10)))))
        .containsExactly("shuffle", "lookup");
  }

  @Test
  void oldStatementLosesItsPrecedenceOnceItIsNotSmall() {
    assertThat(
            listServiceOrder(
                List.of(
                    Map.entry("merge", createAccount(0, 100, 30)),
                    Map.entry("shuffle", createAccount(2000, 100, 10)))))
        .containsExactly("shuffle", "merge");
  }

  @Test
  void longQueueCostsABoundedNumberOfComparisons() {
    AtomicLong comparisonCount = new AtomicLong();
    FeedbackQueue<Integer> queue =
        new FeedbackQueue<>(
            (left, right) -> {
              comparisonCount.incrementAndGet();
              return left.compareTo(right);
            });
    IntStream.range(0, 20_000).forEach(entry -> queue.add(0, entry));

    IntStream.range(0, 20_000).forEach(entry -> assertThat(queue.poll()).isEqualTo(entry));

    assertThat(comparisonCount)
        .hasValueLessThan((long) Math.pow(FeedbackQueue.MAX_ORDERED_ENTRY_COUNT, 2));
  }

  private static CpuAccount createAccount(int startMillis, int taskCount, int usedMillis) {
    return createAccount(startMillis, taskCount, usedMillis, 100_000);
  }

  private static CpuAccount createAccount(
      int startMillis, int taskCount, int usedMillis, int rowCount) {
    CpuAccount account =
        new CpuAccount(
            "dashboard",
            Priority.INTERACTIVE,
            ORIGIN_NANOS + Duration.ofMillis(startMillis).toNanos(),
            _ -> {});
    account.recordStage(taskCount);
    account.recordSourceRows(rowCount);
    account.charge(Duration.ofMillis(usedMillis).toNanos());
    return account;
  }

  /** Queues a job of each account while the only slot is taken. */
  private List<String> listServiceOrder(List<Map.Entry<String, CpuAccount>> accountsByName) {
    List<String> names = new CopyOnWriteArrayList<>();
    CountDownLatch queued = new CountDownLatch(1);
    scheduler.schedule(createAccount(0, 1, 0), () -> awaitLatch(queued));
    List<CompletableFuture<Void>> jobs =
        accountsByName.stream()
            .map(
                entry ->
                    CompletableFuture.runAsync(
                        () -> names.add(entry.getKey()),
                        scheduler.createExecutor(entry.getValue())))
            .toList();
    queued.countDown();
    jobs.forEach(CompletableFuture::join);
    return names;
  }
}
