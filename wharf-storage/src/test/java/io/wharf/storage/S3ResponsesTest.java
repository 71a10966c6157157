package io.wharf.storage;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.wharf.error.SqlState;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Responses that MinIO does not give, from a scripted server. */
class S3ResponsesTest {
  private static final byte[] ERROR_BODY = "<Error></Error>".getBytes(StandardCharsets.UTF_8);

  private final List<Integer> clientPorts = new CopyOnWriteArrayList<>();
  private final Queue<Integer> statusCodes = new ConcurrentLinkedQueue<>();
  private final Queue<String> waitingPaths = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestHeaders().containsKey("Expect")) {
              waitingPaths.add(exchange.getRequestURI().getPath());
            }
            exchange.getRequestBody().readAllBytes();
            clientPorts.add(exchange.getRemoteAddress().getPort());
            int statusCode = Objects.requireNonNullElse(statusCodes.poll(), 200);
            exchange.sendResponseHeaders(statusCode, statusCode == 412 ? ERROR_BODY.length : -1);
            if (statusCode == 412) {
              exchange.getResponseBody().write(ERROR_BODY);
            }
          }
        });
    server.start();
    store =
        new S3ObjectStore(
            "bucket", "", S3ObjectStoreTest.createOptions(server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void learnsTheClockFromAResponse() throws IOException {
    assertThat(store.estimateClockMillis()).isEmpty();
    long startMillis = System.currentTimeMillis();

    store.put("object", List.of());

    // The header has whole seconds.
    assertThat(store.estimateClockMillis().orElseThrow())
        .isBetween(startMillis - 1000, System.currentTimeMillis() + 1000);
  }

  @Test
  void retriesAConflictUntilThereIsAWinner() throws IOException {
    statusCodes.addAll(List.of(409, 409, 200, 409, 412));

    assertThat(store.putIfAbsent("log/1", new byte[1])).isTrue();
    assertThat(store.putIfAbsent("log/2", new byte[1])).isFalse();
  }

  @Test
  void onlyLargePutWaitsForTheServerBeforeItsBody() throws IOException {
    store.putIfAbsent("log/1", new byte[4 << 10]);
    store.putIfAbsent("log/2", new byte[256 << 10]);

    assertThat(waitingPaths).containsExactly("/bucket/log/2");
  }

  @Test
  void doesNotReuseTheConnectionOfRefusedPut() throws IOException {
    statusCodes.addAll(List.of(200, 412, 200));

    assertThat(store.putIfAbsent("log/1", new byte[1])).isTrue();
    assertThat(store.putIfAbsent("log/1", new byte[1])).isFalse();
    assertThat(store.putIfAbsent("log/2", new byte[1])).isTrue();

    assertThat(clientPorts).hasSize(3);
    assertThat(clientPorts.get(1)).isEqualTo(clientPorts.get(0)).isNotEqualTo(clientPorts.get(2));
  }

  @Test
  void reportsEndlessConflictsAsAnUnknownOutcome() {
    statusCodes.addAll(Collections.nCopies(100, 409));

    assertThatThrownBy(() -> store.putIfAbsent("log/1", new byte[1]))
        .isInstanceOf(IOException.class);
  }

  @Test
  void reportsFullStoreUnlessEarlierAttemptMayHaveWritten() {
    statusCodes.addAll(List.of(507, 507, 500, 507));

    assertFailsWith(SqlState.DISK_FULL, () -> store.put("data/1", List.of(ByteBuffer.allocate(1))));
    assertFailsWith(SqlState.DISK_FULL, () -> store.putIfAbsent("log/1", new byte[1]));
    assertThatThrownBy(() -> store.putIfAbsent("log/1", new byte[1]))
        .isInstanceOf(IOException.class);
  }

  @Test
  void anExportRecognizesTheObjectOfItsOwnEarlierAttempt() throws IOException {
    try (ExternalFiles files =
            new ExternalFiles(S3ObjectStoreTest.createOptions(server.getAddress().getPort()));
        MemoryReservation memory = new MemoryPool("test", 1 << 20).createReservation()) {
      ExportFiles exports = new ExportFiles(files, URI.create("s3://bucket/store"));
      String location = "s3://bucket/a.csv";

      // Every object that this server returns is empty.
      statusCodes.addAll(List.of(500, 412, 200));
      exports.create(location, null, memory, _ -> {});
      assertThat(statusCodes).isEmpty();

      statusCodes.addAll(List.of(500, 412, 200));
      assertFailsWith(
          SqlState.DUPLICATE_FILE,
          () -> exports.create(location, null, memory, output -> output.write(1)));
      statusCodes.add(412);
      assertFailsWith(
          SqlState.DUPLICATE_FILE, () -> exports.create(location, null, memory, _ -> {}));
    }
  }

  @Test
  void theStartUpCheckRefusesAServerThatIgnoresConditions() {
    assertFailsWith(SqlState.CONFIG_FILE_ERROR, () -> ObjectStores.verifyPutIfAbsent(store));
  }
}
