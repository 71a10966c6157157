package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchPages;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Request;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExchangeClientTest {
  private static final NodeAddress COORDINATOR = new NodeAddress("coordinator", 1);
  private static final NodeAddress PRODUCER = new NodeAddress("producer", 1);
  private static final NodeAddress READER = new NodeAddress("reader", 1);
  private static final List<byte[]> PAGES = List.of(new byte[] {1});

  private final Map<List<Object>, Function<Object, ?>> handlers = new ConcurrentHashMap<>();

  /** By caller, the reply that replaces the producer's. */
  private final Map<NodeAddress, Supplier<CompletableFuture<?>>> faults = new ConcurrentHashMap<>();

  private final List<ExchangeClient> clients =
      List.of(startNode(READER), startNode(COORDINATOR), startNode(PRODUCER));

  @AfterEach
  void closeClients() {
    clients.forEach(ExchangeClient::close);
  }

  @Test
  void relaysWhileLinkDropsPacketsAndNoLongerAfterward() {
    faults.put(READER, CompletableFuture::new);
    assertThat(fetchPages().join()).isEqualTo(PAGES);

    faults.put(COORDINATOR, ExchangeClientTest::refuseCall);
    faults.remove(READER);
    while (fetchPages().exceptionally(_ -> List.of()).join().isEmpty()) {
      SystemClock.INSTANCE.sleep(10_000_000);
    }
  }

  @Test
  void relaysAfterRefusalAndFailsIfCoordinatorIsRefusedToo() {
    faults.put(READER, ExchangeClientTest::refuseCall);
    assertThat(fetchPages().join()).isEqualTo(PAGES);

    faults.put(COORDINATOR, ExchangeClientTest::refuseCall);
    assertThatThrownBy(fetchPages()::join).hasCauseInstanceOf(NodeUnreachableException.class);
  }

  private static CompletableFuture<?> refuseCall() {
    return CompletableFuture.failedFuture(new NodeUnreachableException(PRODUCER, "refused", false));
  }

  private CompletableFuture<List<byte[]>> fetchPages() {
    return clients
        .getFirst()
        .fetchPages(
            PRODUCER,
            new FetchPages(new AttemptId(new UUID(0, 1), 0), 0, 0, 1, false),
            COORDINATOR);
  }

  private ExchangeClient startNode(NodeAddress address) {
    Transport transport = new FakeTransport(address);
    transport.register(FetchPages.class, _ -> PAGES);
    return new ExchangeClient(transport, SystemClock.INSTANCE, 1 << 20);
  }

  private final class FakeTransport implements Transport {
    private final NodeAddress address;

    FakeTransport(NodeAddress address) {
      this.address = address;
    }

    @Override
    public NodeAddress getAddress() {
      return address;
    }

    @Override
    public <Q extends Request<R>, R> void register(Class<Q> requestClass, Function<Q, R> handler) {
      handlers.put(
          List.of(address, requestClass), request -> handler.apply(requestClass.cast(request)));
    }

    @Override
    public <Q extends Request<R>, R> void registerNonBlocking(
        Class<Q> requestClass, Function<Q, R> handler) {
      register(requestClass, handler);
    }

    @Override
    @SuppressWarnings("unchecked") // register() ties a handler's result type to its request's R.
    public <R> CompletableFuture<R> call(NodeAddress target, Request<R> request) {
      Supplier<CompletableFuture<?>> fault = faults.get(address);
      return fault != null && target.equals(PRODUCER)
          ? (CompletableFuture<R>) fault.get()
          : CompletableFuture.supplyAsync(
              () -> (R) handlers.get(List.of(target, request.getClass())).apply(request),
              Thread::startVirtualThread);
    }

    @Override
    public <R> CompletableFuture<R> callNonBlocking(NodeAddress target, Request<R> request) {
      return call(target, request);
    }
  }
}
