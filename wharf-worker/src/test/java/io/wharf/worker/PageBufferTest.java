package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.TaskOutput;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PageBufferTest {
  private static final byte[] LARGE_PAGE = new byte[8 << 20];

  private final PageBuffer buffer = PageBuffer.createForClient();

  @Test
  void producerWaitsForSlowClient() throws InterruptedException {
    buffer.addPage(0, LARGE_PAGE);
    CompletableFuture<Void> producer =
        BlockedCalls.startBlockedCall(() -> buffer.addPage(0, LARGE_PAGE));

    assertThat(buffer.readNextPages(0).pages()).hasSize(1);

    assertThat(producer).succeedsWithin(Duration.ofMinutes(1));
    buffer.finish(null);
    TaskOutput.Results last = buffer.readNextPages(1);
    assertThat(last.pages()).hasSize(1);
    assertThat(last.finished()).isTrue();
  }

  @Test
  void repeatsReadUntilItIsAcknowledged() {
    byte[] lastPage = new byte[64];
    buffer.addPage(0, LARGE_PAGE);
    assertThat(buffer.readNextPages(0).pages()).singleElement().isSameAs(LARGE_PAGE);
    buffer.addPage(0, lastPage);
    buffer.finish(null);

    TaskOutput.Results repeated = buffer.readNextPages(0);
    assertThat(repeated.pages()).singleElement().isSameAs(LARGE_PAGE);
    assertThat(repeated.finished()).isFalse();
    for (int repetition = 0; repetition < 2; repetition++) {
      TaskOutput.Results last = buffer.readNextPages(1);
      assertThat(last.pages()).singleElement().isSameAs(lastPage);
      assertThat(last.finished()).isTrue();
    }
    assertThatThrownBy(() -> buffer.readNextPages(0))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.INTERNAL_ERROR);
  }

  @Test
  void waitingReadAndItsRepetitionGetSamePages() throws InterruptedException {
    Runnable read =
        () -> assertThat(buffer.readNextPages(0).pages()).singleElement().isSameAs(LARGE_PAGE);
    CompletableFuture<Void> first = BlockedCalls.startBlockedCall(read);
    CompletableFuture<Void> second = BlockedCalls.startBlockedCall(read);

    buffer.addPage(0, LARGE_PAGE);

    assertThat(CompletableFuture.allOf(first, second)).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void numbersExchangePagesByBucketAndThenByArrival() {
    buffer.addPage(2, new byte[] {1});
    buffer.addPage(0, new byte[] {2, 2});
    buffer.addPage(2, new byte[] {3});

    ExchangeOutput output = buffer.finishExchange(3, 3);

    assertThat(output.pageOffsets()).containsExactly(0, 1, 1, 3);
    assertThat(output.byteOffsets()).containsExactly(0, 2, 2, 4);
    assertThat(output.inlinePages()).isEmpty();
    assertThat(buffer.readPages(1, 3)).containsExactly(new byte[] {1}, new byte[] {3});
  }

  @Test
  void cancellationEndsWaitingProducer() throws InterruptedException {
    buffer.addPage(0, LARGE_PAGE);
    CompletableFuture<Void> producer =
        BlockedCalls.startBlockedCall(() -> buffer.addPage(0, LARGE_PAGE));

    buffer.finish(new CancellationException());

    assertThatThrownBy(producer::join).hasCauseInstanceOf(CancellationException.class);
    assertThatThrownBy(() -> buffer.readNextPages(0))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
  }
}
