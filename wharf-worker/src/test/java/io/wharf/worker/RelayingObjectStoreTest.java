package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RelayingObjectStoreTest {
  @Test
  void cancellationEndsTheWaitForUnansweredCall() {
    CompletableFuture<byte[]> reply =
        new CompletableFuture<byte[]>().completeOnTimeout(new byte[0], 30, TimeUnit.SECONDS);
    ObjectStore stalledStore =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public byte[] get(String name) {
            return reply.join();
          }
        };
    WharfException cancellation = new WharfException(SqlState.QUERY_CANCELED, "task was canceled");
    Runnable check =
        () -> {
          throw cancellation;
        };
    try (RpcNode rpc = new RpcNode(new NodeAddress("worker", 0), RpcNode.ANY_WAREHOUSE, "", null)) {
      ObjectStore store = new RelayingObjectStore(stalledStore, rpc, List.of());

      Throwable failure =
          CancellationScope.callWithCheck(check, () -> catchThrowable(() -> store.get("a")));

      assertThat(failure).isSameAs(cancellation);
    }
  }

  @Test
  void fullStoreIsNoDefiniteFailureAfterRelayedPutWithUnknownOutcome() throws IOException {
    try (ServerSocketChannel coordinator =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        RpcNode rpc = new RpcNode(new NodeAddress("worker", 0), RpcNode.ANY_WAREHOUSE, "", null)) {
      ObjectStore fullStore =
          new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public boolean putIfAbsent(String name, byte[] content) throws IOException {
              if (name.equals("relayed")) {
                coordinator.accept().close();
              }
              throw new WharfException(SqlState.DISK_FULL, "the store is full");
            }
          };
      NodeAddress address = new NodeAddress("127.0.0.1", coordinator.socket().getLocalPort());
      ObjectStore relayingStore = new RelayingObjectStore(fullStore, rpc, List.of(address));

      assertThat(catchThrowable(() -> relayingStore.putIfAbsent("direct", new byte[0])))
          .isInstanceOfSatisfying(
              WharfException.class, e -> assertThat(e.getSqlState()).isEqualTo(SqlState.DISK_FULL));
      assertThat(catchThrowable(() -> relayingStore.putIfAbsent("relayed", new byte[0])))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void hedgesPassTwoUnansweredCopiesOfSlotWrite() throws IOException {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    AtomicInteger callCount = new AtomicInteger();
    ObjectStore slowStore =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public boolean putIfAbsent(String name, byte[] content) throws IOException {
            if (callCount.incrementAndGet() <= 2) {
              var _ = release.orTimeout(30, TimeUnit.SECONDS).join();
            }
            return super.putIfAbsent(name, content);
          }
        };

    try (RpcNode rpc = new RpcNode(new NodeAddress("worker", 0), RpcNode.ANY_WAREHOUSE, "", null)) {
      ObjectStore store = new RelayingObjectStore(slowStore, rpc, List.of());

      assertThat(store.putIfAbsent("log/1", new byte[] {7})).isTrue();
      assertThat(callCount).hasValue(3);
      assertThat(store.get("log/1")).containsExactly(7);
    } finally {
      release.complete(true);
    }
  }

  @Test
  void hedgeDelayFollowsTheLatencyAndHedgesHaveBudget() {
    HedgePolicy policy = new HedgePolicy();
    for (int index = 0; index < 1000; index++) {
      policy.recordLatency(TimeUnit.MILLISECONDS.toNanos(index % 50 == 0 ? 2000 : 20));
    }
    assertThat(TimeUnit.NANOSECONDS.toMillis(policy.getDelayNanos())).isBetween(28L, 36L);

    int hedgeCount = 0;
    for (int index = 0; index < 1000; index++) {
      hedgeCount += policy.tryAcquireHedge() ? 1 : 0;
      policy.recordLatency(TimeUnit.SECONDS.toNanos(2));
    }
    assertThat(hedgeCount).isBetween(100, 110);
  }

  @Test
  void doesNotRelayThrottledCall() throws IOException {
    ObjectStore throttledStore =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public byte[] get(String name) {
            return new CompletableFuture<byte[]>()
                .completeOnTimeout(new byte[] {7}, 2, TimeUnit.SECONDS)
                .join();
          }

          @Override
          public boolean isThrottled() {
            return true;
          }
        };
    try (ServerSocketChannel coordinator =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        RpcNode rpc = new RpcNode(new NodeAddress("worker", 0), RpcNode.ANY_WAREHOUSE, "", null)) {
      coordinator.configureBlocking(false);
      NodeAddress address = new NodeAddress("127.0.0.1", coordinator.socket().getLocalPort());

      assertThat(new RelayingObjectStore(throttledStore, rpc, List.of(address)).get("a"))
          .containsExactly(7);
      assertThat(coordinator.accept()).isNull();
    }
  }
}
