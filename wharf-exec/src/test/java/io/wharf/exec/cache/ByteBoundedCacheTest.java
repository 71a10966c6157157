package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.Priority;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class ByteBoundedCacheTest {
  private record TextKey(int id) implements ByteBoundedCache.Key<String> {
    @Override
    public Class<String> getValueClass() {
      return String.class;
    }

    @Override
    public long computeRetainedBytes(String text) {
      return text.length();
    }
  }

  private final ByteBoundedCache cache = new ByteBoundedCache(10_000, null);

  /** Returns what a second thread gets for a key while {@code firstLoader} is loading it. */
  private CompletableFuture<String> getDuringLoad(Supplier<String> firstLoader) {
    CompletableFuture<String> result = new CompletableFuture<>();
    Thread second = new Thread(() -> result.complete(cache.get(new TextKey(1), () -> "second")));
    CompletableFuture<String> first =
        CompletableFuture.supplyAsync(
            () ->
                cache.get(
                    new TextKey(1),
                    () -> {
                      second.start();
                      while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                        Thread.onSpinWait();
                      }
                      return firstLoader.get();
                    }),
            Runnable::run);
    assertThat(first).isDone();
    return result;
  }

  @Test
  void sharesConcurrentLoad() {
    assertThat(getDuringLoad(() -> "first").join()).isEqualTo("first");
  }

  @Test
  void queryDoesNotWaitForTheLoadOfABulkJob() {
    try (MorselScheduler scheduler = new MorselScheduler(1, 1)) {
      String result =
          scheduler.submit(Priority.BACKGROUND, () -> getDuringLoad(() -> "first").join()).join();

      assertThat(result).isEqualTo("second");
      assertThat(cache.find(new TextKey(1))).isEqualTo("first");
    }
  }

  @Test
  void doesNotShareFailureOfConcurrentLoad() {
    CompletableFuture<String> result =
        getDuringLoad(
            () -> {
              throw new CancellationException();
            });

    assertThat(result.join()).isEqualTo("second");
  }

  @Test
  void borrowsFreeSpaceUntilItsOwnerNeedsIt() {
    ByteBoundedCache lender = new ByteBoundedCache(32_000, cache);
    for (int id = 0; id < 100; id++) {
      cache.put(new TextKey(id), "x".repeat(800));
    }
    assertThat(cache.getRetainedBytes()).isEqualTo(40_000);

    for (int id = 0; id < 100; id++) {
      lender.put(new TextKey(id), "x".repeat(800));
      assertThat(cache.getRetainedBytes() + lender.getRetainedBytes()).isLessThanOrEqualTo(42_000);
    }
    assertThat(lender.getRetainedBytes()).isEqualTo(32_000);
    assertThat(cache.getRetainedBytes()).isEqualTo(10_000);
  }

  @Test
  void doesNotCacheLoadThatOverlapsPurge() {
    String value =
        cache.get(
            new TextKey(1),
            () -> {
              cache.retainFiles(_ -> false, _ -> false);
              return "erased";
            });

    assertThat(value).isEqualTo("erased");
    assertThat(cache.find(new TextKey(1))).isNull();
    assertThat(cache.get(new TextKey(2), () -> "live")).isSameAs(cache.find(new TextKey(2)));
  }

  @Test
  void staysWithinItsLimit() {
    for (int id = 0; id < 100; id++) {
      assertThat(cache.get(new TextKey(id), () -> "x".repeat(1000))).hasSize(1000);
    }

    assertThat(cache.getRetainedBytes()).isBetween(5000L, 10_000L);
  }
}
