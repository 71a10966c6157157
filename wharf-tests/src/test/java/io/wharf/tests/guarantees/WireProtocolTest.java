package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a session on the first coordinator, to which it sends protocol messages. */
abstract class WireProtocolTest extends InProcessClusterTest {
  static final short ZERO = 0;
  static final short ONE = 1;

  Socket socket;
  DataOutputStream output;

  @BeforeEach
  void openSocket() throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getClientPort(0));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    writeBody(3 << 16, "user", "wharf", "search_path", getSchemaName(), "");
    readUntil('Z');
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.close();
  }

  void bindPortal(String name, String sql) throws IOException {
    writeMessage('P', "", sql, ZERO);
    writeMessage('B', name, "", ZERO, ZERO, ZERO);
  }

  String executePortal(String name, int rowLimit) throws IOException {
    writeMessage('E', name, rowLimit);
    return sendSync();
  }

  String sendSync() throws IOException {
    writeMessage('S');
    return readUntil('Z');
  }

  String runQuery(String sql) throws IOException {
    writeMessage('Q', sql);
    return readUntil('Z');
  }

  void writeMessage(char type, Object... fields) throws IOException {
    output.write(type);
    writeBody(fields);
  }

  void writeBody(Object... fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(bytes);
    for (Object field : fields) {
      switch (field) {
        case String text -> body.write((text + "\0").getBytes(UTF_8));
        case Short number -> body.writeShort(number);
        case Integer number -> body.writeInt(number);
        default -> body.write((byte[]) field);
      }
    }
    output.writeInt(Integer.BYTES + bytes.size());
    bytes.writeTo(output);
  }

  /**
   * Returns the single-column rows, command tags and SQLSTATEs up to a message of {@code lastType},
   * or to the end of the connection.
   */
  String readUntil(char lastType) throws IOException {
    output.flush();
    DataInputStream input = new DataInputStream(socket.getInputStream());
    StringJoiner results = new StringJoiner(", ");
    int type;
    do {
      type = input.read();
      if (type < 0) {
        assertThat(results.toString()).as("the error that ends the connection").endsWith("55000");
        break;
      }
      String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
      switch (type) {
        case 'D' -> results.add(body.substring(Short.BYTES + Integer.BYTES));
        case 'C' -> results.add(body.trim());
        case 'E' -> results.add(body.substring(body.indexOf("\0C") + 2).substring(0, 5));
        default -> {}
      }
    } while (type != lastType);
    return results.toString();
  }
}
