package io.wharf.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request is repeated unless its response is complete. Each test must use all its responses. */
class S3IncompleteResponsesTest {
  private static final String TRUNCATED = "HTTP/1.1 200 OK\r\nConnection: close\r\n";
  private static final String EMPTY = TRUNCATED + "Content-Length: 0\r\n\r\n";
  private static final String MISSING_BODY = TRUNCATED + "Content-Length: 9\r\n";
  private static final String MISSING_CHUNKS = TRUNCATED + "Transfer-Encoding: chunked\r\n";
  private static final String LAST_PAGE = "<IsTruncated>false</IsTruncated>";

  private final Queue<String> responses = new ConcurrentLinkedQueue<>();
  private ServerSocket server;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::serveRequests);
    store = new S3ObjectStore("bucket", "", S3ObjectStoreTest.createOptions(server.getLocalPort()));
  }

  @AfterEach
  void stopServer() throws IOException {
    store.close();
    server.close();
    assertThat(responses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {TRUNCATED, EMPTY})
  void repeatsListings(String incomplete) throws IOException {
    responses.add(incomplete);
    addResult(LAST_PAGE + "<Contents><Key>a</Key><Size>1</Size></Contents>");
    assertThat(store.list("")).containsExactly(new ObjectStore.ObjectInfo("a", 1));

    responses.add(incomplete);
    addResult(LAST_PAGE);
    store.removeAbandonedWrites(Duration.ZERO);

    addResult("<Status>Enabled</Status>");
    responses.add(incomplete);
    addResult(LAST_PAGE);
    store.deleteNoncurrentVersions("");
  }

  @Test
  void repeatsTruncatedPageWithoutContinuationToken() throws IOException {
    addResult("<IsTruncated>true</IsTruncated>");
    addResult(LAST_PAGE);

    assertThat(store.list("")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {TRUNCATED, MISSING_BODY, MISSING_CHUNKS})
  void repeatsReadOfWholeObject(String incomplete) throws IOException {
    responses.add(incomplete);
    addResult("");
    assertThat(store.get("a")).isNotEmpty();
  }

  @Test
  void repeatsRequestForVersioning() throws IOException {
    responses.add(TRUNCATED);
    addResult("<Status>Enabled</Status>");
    addResult(LAST_PAGE);
    store.deleteNoncurrentVersions("");
  }

  @ParameterizedTest
  @ValueSource(strings = {TRUNCATED, EMPTY})
  void repeatsCompletionOfUpload(String incomplete) throws IOException {
    String part = TRUNCATED + "ETag: \"1\"\r\nContent-Length: 0\r\n\r\n";
    addResult("<UploadId>1</UploadId>");
    responses.addAll(List.of(part, part, incomplete));
    addResult("<ETag>1</ETag>");

    store.put("a", List.of(ByteBuffer.allocate(17 << 20)));
  }

  @Test
  void repeatsCopyWithEmptyReplyOrErrorInItsBody() throws IOException {
    for (int count = 0; count < 3; count++) {
      responses.add(EMPTY);
      addBody("<Error><Code>InternalError</Code></Error>");
    }
    addResult("<ETag>1</ETag>");

    store.copyObject("a", "b");
  }

  @Test
  void repeatsDeletionOfKeyWithTransientError() throws IOException {
    addResult("<Deleted><Key>a</Key></Deleted><Error><Key>b</Key><Code>SlowDown</Code></Error>");
    addResult("<Error><Key>b</Key><Code>InternalError</Code></Error>");
    addResult("<Deleted><Key>b</Key></Deleted>");

    store.deleteAll(List.of("a", "b"));
  }

  @Test
  void sendsLaterBatchAfterRefusedKey() {
    addResult("<Error><Key>0</Key><Code>AccessDenied</Code></Error>");
    addResult("<Deleted><Key>1000</Key></Deleted>");

    assertThatThrownBy(
            () ->
                store.deleteAll(IntStream.rangeClosed(0, 1000).mapToObj(String::valueOf).toList()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("s3://bucket/0: AccessDenied");
  }

  private void addResult(String elements) {
    addBody("<Result>" + elements + "</Result>");
  }

  private void addBody(String body) {
    responses.add(TRUNCATED + "Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  private void serveRequests() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        skipRequest(socket);
        socket.getOutputStream().write(responses.remove().getBytes(ISO_8859_1));
      } catch (IOException _) {
        // The client or the test has closed its socket.
      }
    }
  }

  private static void skipRequest(Socket socket) throws IOException {
    BufferedReader input =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    long bodyLength = 0;
    for (String line = input.readLine(); !line.isEmpty(); line = input.readLine()) {
      String header = line.toLowerCase(Locale.ROOT);
      if (header.startsWith("content-length:")) {
        bodyLength = Long.parseLong(header.substring(header.indexOf(':') + 1).trim());
      } else if (header.startsWith("expect:")) {
        socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
      }
    }
    assertThat(input.skip(bodyLength)).isEqualTo(bodyLength);
  }
}
