package io.wharf.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.testports.TestPorts;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RpcNodeTest {
  sealed interface Shape {}

  record Empty() implements Shape {}

  record Leaf(Value value, Type type, RoaringBitmap bitmap, @Nullable String label, boolean isOpen)
      implements Shape {
    public int getDerivedValue() {
      return 1;
    }
  }

  record Branch(List<Shape> children, Leaf first, Map<Integer, UUID> ids, ZoneId zone)
      implements Shape {}

  record Echo(Shape shape) implements Request<Shape> {}

  record EchoLongs(long[] values) implements Request<long[]> {}

  record Divide(int divisor) implements Request<Integer> {}

  interface OtherVersion {
    record Divide(int dividend) implements Request<Integer> {}
  }

  private final List<RpcNode> nodes = new ArrayList<>();

  @AfterEach
  void closeNodes() {
    nodes.forEach(RpcNode::close);
  }

  @Test
  void carriesShortAndLongArrays() throws IOException {
    RpcNode server = startNode("secret");
    server.register(EchoLongs.class, EchoLongs::values);
    RpcNode client = startNode("secret");
    for (int length : new int[] {0, 2047, 2048}) {
      long[] values = new Random(length).longs(length).toArray();
      assertThat(client.call(server.getAddress(), new EchoLongs(values)).join()).isEqualTo(values);
    }
  }

  /** The accepted socket stands for a connection to a process whose machine lost power. */
  @Test
  void callsRestartedPeerOnNewConnection() throws IOException {
    RpcNode client = startNode("");
    ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    NodeAddress address = new NodeAddress("127.0.0.1", listener.getLocalPort());
    try (listener) {
      listener.setSoTimeout(60_000);
      client.notify(address, new Divide(1));
      try (Socket stale = listener.accept()) {
        client.discardConnections(address);
        client.notify(address, new Divide(1));

        try (Socket fresh = listener.accept()) {
          assertThat(fresh.getPort()).isNotEqualTo(stale.getPort());
        }
      }
    }
  }

  @Test
  void callOfClosedNodeFails() throws IOException {
    RpcNode server = startNode("");
    RpcNode client = startNode("");
    client.close();

    assertThat(client.call(server.getAddress(), new Divide(1)))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(NodeUnreachableException.class);
  }

  @Test
  void discardedConnectionCompletesItsPendingCall() throws IOException {
    RpcNode server = startNode("");
    CompletableFuture<Integer> quotient = new CompletableFuture<>();
    server.register(Divide.class, _ -> quotient.join());
    RpcNode client = startNode("");
    CompletableFuture<Integer> reply = client.call(server.getAddress(), new Divide(1));

    client.discardConnections(server.getAddress());
    quotient.complete(7);

    assertThat(reply.join()).isEqualTo(7);
  }

  @Test
  void nonBlockingCallCarriesRepliesOfAnySize() throws IOException {
    RpcNode server = startNode("");
    server.register(EchoLongs.class, EchoLongs::values);
    RpcNode client = startNode("");
    for (int length : new int[] {1, 100_000}) {
      long[] values = new Random(length).longs(length).toArray();
      assertThat(client.callNonBlocking(server.getAddress(), new EchoLongs(values)).join())
          .isEqualTo(values);
    }
  }

  @Test
  void preservesRecordsAndSealedInterfaces() throws IOException {
    RpcNode server = startNode("secret");
    server.register(Echo.class, Echo::shape);
    Leaf leaf =
        new Leaf(Value.of("é"), Type.decimal(20, 2), RoaringBitmap.bitmapOf(1, 70_000), null, true);
    Leaf nan =
        new Leaf(new Value.DoubleValue(Double.NaN), Type.DOUBLE, new RoaringBitmap(), "a", false);
    Leaf absent = new Leaf(Value.NULL, Type.TEXT, new RoaringBitmap(), "", false);
    Shape shape =
        new Branch(
            List.of(new Empty(), nan, absent),
            leaf,
            Map.of(7, new UUID(1, 2)),
            ZoneId.of("Asia/Tokyo"));

    assertThat(startNode("secret").call(server.getAddress(), new Echo(shape)).join())
        .isEqualTo(shape);
  }

  @Test
  void reportsSqlStateOfFailedHandler() throws IOException {
    RpcNode server = startNode("");
    server.register(
        Divide.class,
        _ -> {
          throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
        });

    assertThatThrownBy(startNode("").call(server.getAddress(), new Divide(0))::join)
        .cause()
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
  }

  @Test
  void refusesPeerWithDifferentSecret() throws IOException {
    RpcNode server = startNode("secret");
    AtomicInteger callCount = new AtomicInteger();
    server.register(Divide.class, _ -> callCount.incrementAndGet());

    assertThatThrownBy(startNode("other").call(server.getAddress(), new Divide(1))::join)
        .cause()
        .isInstanceOf(NodeUnreachableException.class);
    assertThat(callCount).hasValue(0);
  }

  @Test
  void requiresSecretOutsideLoopback() throws IOException {
    RpcNode node = startNode("");

    assertThatThrownBy(() -> node.listen(new InetSocketAddress(0)))
        .hasMessageContaining("node secret is required");
  }

  @Test
  void failsPendingCallWhenPeerStops() throws Exception {
    RpcNode server = startNode("");
    CountDownLatch started = new CountDownLatch(1);
    server.register(
        Divide.class,
        _ -> {
          started.countDown();
          return new CompletableFuture<Integer>().join();
        });
    CompletableFuture<Integer> reply = startNode("").call(server.getAddress(), new Divide(1));
    started.await();

    server.close();

    assertThatThrownBy(reply::join).cause().isInstanceOf(NodeUnreachableException.class);
  }

  @Test
  void refusesNodeOfAnotherWarehouse() throws IOException {
    RpcNode server = startNode("", new UUID(0, 1));
    server.register(Divide.class, Divide::divisor);
    RpcNode client = startNode("", new UUID(0, 2));

    assertThatThrownBy(() -> client.call(server.getAddress(), new Divide(1)).join())
        .hasMessageContaining("the peer serves warehouse " + new UUID(0, 1));
  }

  @Test
  void refusesRequestWhoseRecordDiffers() throws IOException {
    RpcNode server = startNode("");
    server.register(Divide.class, Divide::divisor);

    assertThatThrownBy(
            () -> startNode("").call(server.getAddress(), new OtherVersion.Divide(1)).join())
        .hasMessageContaining("runs another version");
  }

  private RpcNode startNode(String secret) throws IOException {
    return startNode(secret, new UUID(1, 1));
  }

  private RpcNode startNode(String secret, UUID warehouseId) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = TestPorts.reserveRange(1);
    RpcNode node =
        new RpcNode(new NodeAddress(loopback.getHostAddress(), port), warehouseId, secret, null);
    nodes.add(node);
    node.listen(new InetSocketAddress(loopback, port));
    return node;
  }
}
