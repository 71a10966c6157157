package io.wharf.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A complete path-style request. {@code key} is empty if it addresses the bucket. */
record S3Request(
    String method,
    String bucket,
    String key,
    Map<String, String> parameters,
    Headers headers,
    ByteBuffer body) {
  /** Throws if the client disconnects before the end of the body. */
  static S3Request read(HttpExchange exchange) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/", 3);
    Map<String, String> parameters = new HashMap<>();
    for (String parameter :
        Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "").split("&", -1)) {
      String[] pair = parameter.split("=", 2);
      parameters.put(pair[0], pair.length == 2 ? URLDecoder.decode(pair[1], UTF_8) : "");
    }
    Headers headers = exchange.getRequestHeaders();
    String decodedLength = headers.getFirst("x-amz-decoded-content-length");
    InputStream input = exchange.getRequestBody();
    byte[] body =
        decodedLength == null
            ? input.readAllBytes()
            : readChunks(input, Integer.parseInt(decodedLength));
    return new S3Request(
        exchange.getRequestMethod(),
        path[1],
        path.length == 3 ? path[2] : "",
        parameters,
        headers,
        ByteBuffer.wrap(body));
  }

  /** Returns the key qualified by its bucket. */
  String getObjectName() {
    return bucket + "/" + key;
  }

  /**
   * Decodes {@code aws-chunked}: each chunk is its hexadecimal size, a signature, CRLF, data and
   * CRLF.
   */
  private static byte[] readChunks(InputStream encoded, int decodedLength) throws IOException {
    DataInputStream input = new DataInputStream(new BufferedInputStream(encoded));
    byte[] body = new byte[decodedLength];
    int offset = 0;
    while (offset < decodedLength) {
      int size = Integer.parseInt(readLine(input).split(";", 2)[0], 16);
      input.readFully(body, offset, size);
      offset += size;
      readLine(input);
    }
    input.transferTo(OutputStream.nullOutputStream());
    return body;
  }

  private static String readLine(DataInputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.readUnsignedByte(); next != '\n'; next = input.readUnsignedByte()) {
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
