package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.protocol.task.TaskOutput;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResultStreamTest {
  private static final byte[] LARGE_PAGE = new byte[8 << 20];

  private final ResultStream stream = new ResultStream();

  @Test
  void producerWaitsForSlowClient() throws InterruptedException {
    stream.addPage(LARGE_PAGE);
    CompletableFuture<Void> producer =
        BlockedCalls.startBlockedCall(() -> stream.addPage(LARGE_PAGE));

    assertThat(stream.takePages().pages()).hasSize(1);

    assertThat(producer).succeedsWithin(Duration.ofMinutes(1));
    stream.finish(null);
    TaskOutput.Results last = stream.takePages();
    assertThat(last.pages()).hasSize(1);
    assertThat(last.finished()).isTrue();
  }

  @Test
  void cancellationEndsWaitingProducer() throws InterruptedException {
    stream.addPage(LARGE_PAGE);
    CompletableFuture<Void> producer =
        BlockedCalls.startBlockedCall(() -> stream.addPage(LARGE_PAGE));

    stream.finish(new CancellationException());

    assertThatThrownBy(producer::join).hasCauseInstanceOf(CancellationException.class);
    assertThatThrownBy(stream::takePages)
        .hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
  }
}
