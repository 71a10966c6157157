package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FetchBudgetTest {
  private static final int SHARE_BYTES = 1 << 20;

  private final FetchBudget budget = new FetchBudget(SHARE_BYTES);

  @Test
  void boundsReadAheadWithoutBlockingAwaitedFetch() {
    assertThat(budget.tryReserveReadAhead(SHARE_BYTES)).isTrue();
    assertThat(budget.tryReserveReadAhead(1)).isFalse();
    assertThat(budget.runFetch(2 * SHARE_BYTES, () -> "pages")).isEqualTo("pages");

    budget.releaseReadAhead(SHARE_BYTES);

    assertThat(budget.tryReserveReadAhead(1)).isTrue();
  }

  @Test
  void fetchWaitsForThoseInFlight() throws InterruptedException {
    CompletableFuture<String> reply = new CompletableFuture<>();
    CompletableFuture<Void> first =
        BlockedCalls.startBlockedCall(() -> budget.runFetch(SHARE_BYTES, reply::join));
    CompletableFuture<Void> second =
        BlockedCalls.startBlockedCall(() -> budget.runFetch(1, () -> "pages"));

    reply.complete("pages");

    assertThat(CompletableFuture.allOf(first, second)).succeedsWithin(Duration.ofMinutes(1));
  }
}
