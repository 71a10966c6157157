package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProducerLossesTest {
  private static final NodeAddress LOST_NODE = new NodeAddress("worker", 1);
  private static final NodeAddress LIVE_NODE = new NodeAddress("worker", 2);

  @Test
  void failsPendingAndLaterFetchesOfLostNodeOnly() {
    ProducerLosses losses = new ProducerLosses();
    CompletableFuture<String> pending = losses.watchFetch(LOST_NODE, new CompletableFuture<>());
    CompletableFuture<String> other = losses.watchFetch(LIVE_NODE, new CompletableFuture<>());

    losses.markLost(LOST_NODE);

    CompletableFuture<String> later = losses.watchFetch(LOST_NODE, new CompletableFuture<>());
    assertThat(pending.exceptionNow()).isInstanceOf(NodeUnreachableException.class);
    assertThat(later.exceptionNow()).isInstanceOf(NodeUnreachableException.class);
    assertThat(other).isNotDone();
  }
}
