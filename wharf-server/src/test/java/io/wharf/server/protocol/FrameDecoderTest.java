package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameDecoderTest {
  private static final int SSL_REQUEST_CODE = 80877103;
  private static final byte[] STARTUP = {0, 0, 0, 8, 0, 3, 0, 0};
  private static final byte[] QUERY = {'Q', 0, 0, 0, 6, ';', 0};

  /** With auto-read off, the bytes stay in the socket, as they do while the event loop is busy. */
  @ParameterizedTest
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(ints = {0, 1, 5, 6, 7})
  void markCoversExactlyTheMessagesThatHaveBegunToArrive(int arrivedByteCount) throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    try (SocketListener listener =
            new SocketListener(
                "test-io",
                1,
                new InetSocketAddress(address, 0),
                channel -> {
                  channel.config().setAutoRead(false);
                  accepted.complete(channel);
                });
        Socket client = new Socket(address, listener.getPort());
        ClientMemory memory = new ClientMemory()) {
      Channel channel = accepted.join();
      InboundQueue queue = new InboundQueue(channel.config());
      FrameDecoder decoder = new FrameDecoder(queue, memory, null, true);
      channel.pipeline().addLast(decoder);
      client.setTcpNoDelay(true);
      // One segment, so the query's bytes have arrived once the first byte has.
      byte[] segment = Arrays.copyOf(STARTUP, STARTUP.length + arrivedByteCount);
      System.arraycopy(QUERY, 0, segment, STARTUP.length, arrivedByteCount);
      client.getOutputStream().write(segment);
      BooleanSupplier hadArrived;
      do {
        hadArrived = decoder.markArrivedMessages(channel);
      } while (queue.getAddedCount() == 0);
      client.getOutputStream().write(QUERY, arrivedByteCount, QUERY.length - arrivedByteCount);
      client.getOutputStream().write(QUERY);
      channel.config().setAutoRead(true);

      queue.take();
      assertThat(hadArrived.getAsBoolean()).as("the start-up message").isTrue();
      queue.take();
      assertThat(hadArrived.getAsBoolean()).as("the first query").isEqualTo(arrivedByteCount > 0);
      queue.take();
      assertThat(hadArrived.getAsBoolean()).as("the second query").isFalse();
    }
  }

  /** The large query takes several TLS records, each of which exceeds the first read's buffer. */
  @ParameterizedTest
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(ints = {2, 30_000})
  void markCoversTheMessagesOfUndecryptedRecords(int bodyLength, @TempDir Path directory)
      throws Exception {
    KeyStore keyStore = TestCertificates.createKeyStore(directory);
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(keyStore);
    SSLContext clientContext = SSLContext.getInstance("TLS");
    clientContext.init(null, trust.getTrustManagers(), null);
    InetAddress address = InetAddress.getLoopbackAddress();
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    try (SocketListener listener =
            new SocketListener(
                "test-io", 1, new InetSocketAddress(address, 0), accepted::complete);
        Socket socket = new Socket(address, listener.getPort());
        ClientMemory memory = new ClientMemory()) {
      Channel channel = accepted.join();
      InboundQueue queue = new InboundQueue(channel.config());
      FrameDecoder decoder =
          new FrameDecoder(queue, memory, TestCertificates.createServerContext(keyStore), true);
      channel.eventLoop().submit(() -> channel.pipeline().addLast(decoder)).sync();
      socket.setTcpNoDelay(true);
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(8).putInt(8).putInt(SSL_REQUEST_CODE).array());
      assertThat(socket.getInputStream().read()).isEqualTo('S');
      OutputStream client =
          clientContext
              .getSocketFactory()
              .createSocket(socket, "localhost", listener.getPort(), true)
              .getOutputStream();
      client.write(STARTUP);
      queue.take();
      channel
          .eventLoop()
          .submit(
              () -> {
                channel.config().setAutoRead(false);
              })
          .sync();
      // A write to a loopback socket returns when the peer's receive buffer has the bytes.
      client.write(
          ByteBuffer.allocate(5 + bodyLength).put((byte) 'Q').putInt(4 + bodyLength).array());
      client.write(QUERY);

      BooleanSupplier hadArrived = decoder.markArrivedMessages(channel);
      client.write(QUERY);
      channel.config().setAutoRead(true);

      for (boolean expected : new boolean[] {true, true, false}) {
        queue.take();
        assertThat(hadArrived.getAsBoolean()).isEqualTo(expected);
      }
    }
  }
}
