package io.wharf.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;

/** An HTTP response. */
record S3Reply(int status, Map<String, String> headers, ByteBuffer body) {
  static S3Reply ofStatus(int status) {
    return ofBytes(status, new byte[0]);
  }

  static S3Reply ofBytes(int status, byte[] body) {
    return new S3Reply(status, Map.of(), ByteBuffer.wrap(body));
  }

  static S3Reply ofXml(int status, String rootName, CharSequence children) {
    return ofBytes(
        status, ("<" + rootName + ">" + children + "</" + rootName + ">").getBytes(UTF_8));
  }

  static S3Reply ofError(int status, String code, String message) {
    return ofXml(status, "Error", formatElement("Code", code) + formatElement("Message", message));
  }

  static String formatElement(String name, Object text) {
    return "<"
        + name
        + ">"
        + text.toString().replace("&", "&amp;").replace("<", "&lt;")
        + "</"
        + name
        + ">";
  }

  void send(HttpExchange exchange) throws IOException {
    headers.forEach(exchange.getResponseHeaders()::set);
    exchange.sendResponseHeaders(status, body.hasRemaining() ? body.remaining() : -1);
    // The server copies each write into a per-connection buffer that grows to its size.
    int blockSize = 64 * 1024;
    for (int offset = 0; offset < body.limit(); offset += blockSize) {
      exchange
          .getResponseBody()
          .write(
              body.array(),
              body.arrayOffset() + offset,
              Math.min(blockSize, body.limit() - offset));
    }
  }
}
