package io.wharf.server.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A client for message sequences that drivers do not send. */
final class RawClient implements AutoCloseable {
  final Socket socket;
  private final DataInputStream input;

  RawClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  static RawClient connect(int port) throws IOException {
    RawClient client = new RawClient(port);
    client.send('\0', 3 << 16, "user", "wharf", "");
    assertThat(client.readUntil("Z")).startsWith("RK");
    return client;
  }

  /** Encodes a message. The type 0 has no type byte. */
  static byte[] encode(char type, Object... fields) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(body);
    for (Object field : fields) {
      switch (field) {
        case String text -> output.write((text + "\0").getBytes(UTF_8));
        case Character character -> output.write(character);
        case Short number -> output.writeShort(number);
        case Integer number -> output.writeInt(number);
        default -> output.write((byte[]) field);
      }
    }
    byte[] message =
        ByteBuffer.allocate(body.size() + 5)
            .put((byte) type)
            .putInt(body.size() + 4)
            .put(body.toByteArray())
            .array();
    return Arrays.copyOfRange(message, type == 0 ? 1 : 0, message.length);
  }

  void send(char type, Object... fields) throws IOException {
    socket.getOutputStream().write(encode(type, fields));
  }

  /**
   * Returns the types of the messages up to one of {@code lastTypes} or the end, with each error's
   * SQLSTATE in brackets.
   */
  String readUntil(String lastTypes) throws IOException {
    StringBuilder types = new StringBuilder();
    for (int type = input.read(); type >= 0; type = input.read()) {
      String body = new String(input.readNBytes(input.readInt() - 4), UTF_8);
      types.append((char) type);
      if (type == 'E') {
        types
            .append('[')
            .append(body, body.indexOf("\0C") + 2, body.indexOf("\0C") + 7)
            .append(']');
      }
      if (lastTypes.indexOf(type) >= 0) {
        break;
      }
    }
    return types.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
